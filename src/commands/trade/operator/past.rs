//! Reads kept blocks for the operator: its own actions, and what became of anyone's key.

use anyhow::{Context, Result};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use serde_json::json;
use tidewater_client::Error;
use tidewater_json as json;
use tidewater_types::action::Operation;
use tidewater_types::admin::{Admin, AdminAnswer, AdminQuery};
use tidewater_types::block::{Block, BlockHeader, Record};
use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::query::QueryError;
use tidewater_types::{
    Action, Effect, Entry, Epoch, Fate, Height, Key, Outcome, PublicKey, Rejection, SenderId, UnixMillis,
};

use crate::commands::table::print_while_read;
use crate::commands::trade::history::utc;
use crate::commands::trade::session::{Session, explain};

const BLOCKS_AT_ONCE: usize = 8;

pub async fn log(session: &Session, since: Option<Timestamp>, until: Option<Timestamp>) -> Result<()> {
    let millis = |time: Timestamp| time.as_millisecond().max(0) as UnixMillis;
    let (mut since, until) = (since.map_or(0, millis), until.map_or(UnixMillis::MAX, millis));
    let (newest, catalog) = (session.sender.header(None).await?.height, session.catalog().await?);
    // The key that was replaced last, unless that was before `since`.
    let mut replaced = None;
    while let Some(AdminAnswer::Activity(mut page)) = session.admin(AdminQuery::Activity { since }).await? {
        page.retain(|it| it.time < until && it.height <= newest);
        let Some(last) = page.last() else { break };
        since = last.time + 1;
        let fetch = |it| async move { session.sender.block(it).await.with_context(|| format!("block {it}")) };
        let mut blocks =
            stream::iter(&page).map(|it| fetch(it.height)).buffered(BLOCKS_AT_ONCE).zip(stream::iter(&page));
        while let Some((block, activity)) = blocks.next().await {
            let mut signer = activity.public_key;
            for record in block?.records() {
                let Record::Ran { entry: Entry { sender: SenderId::OPERATOR, key, action }, effect, .. } =
                    record?
                else {
                    continue;
                };
                // The key in force may do any operation.
                let is_by_ended_key = matches!(
                    (&action, effect),
                    (Action::Operate(_), Effect::Rejected(Rejection::NotAuthorised))
                );
                let by = if is_by_ended_key { replaced } else { Some(signer) };
                let (time, by) = (utc(activity.time), by.map(|key: PublicKey| hex::encode(key.0)));
                let what = json!(json::Action::describe(&action, &catalog).ok());
                let outcome = json::Outcome::describe(Outcome { height: activity.height, effect }, &catalog)?;
                let line = if session.venue.json {
                    json!({ "time": time, "by": by, "key": json::Key(key), "action": what, "outcome": outcome }).to_string()
                } else {
                    format!(
                        "{time}  block {}  by {:.16}  {what}  {}",
                        outcome.height,
                        by.as_deref().unwrap_or("a replaced key"),
                        explain(&outcome.effect)
                    )
                };
                if !print_while_read(line)? {
                    return Ok(());
                }
                if let (Action::Operate(operation), Effect::Done) = (action, effect)
                    && let Operation::Admin(Admin::ReplaceKey { sender: SenderId::OPERATOR, public_key }) =
                        *operation
                {
                    replaced = Some(std::mem::replace(&mut signer, public_key));
                }
            }
        }
    }
    Ok(())
}

/// The header of the block with this number, in whichever epoch it was made. `None` if it is not kept.
async fn header(session: &Session, number: u64, newest: Height) -> Result<Option<BlockHeader>> {
    for epoch in (0..=newest.epoch().0).rev().map(Epoch) {
        match session.sender.header(Some(Height(number).in_epoch(epoch))).await {
            Err(Error::Query(QueryError::NotFound | QueryError::TooOld | QueryError::EpochEnded)) => {}
            header => return Ok(Some(header?)),
        }
    }
    Ok(None)
}

/// The number of the first kept block that was sealed at `time` or later.
pub(super) async fn first_from(session: &Session, time: UnixMillis, newest: Height) -> Result<u64> {
    let (mut low, mut high) = (1, newest.number() + 1);
    while low < high {
        let middle = low.midpoint(high);
        let is_later = header(session, middle, newest).await?.is_some_and(|header| header.time >= time);
        (low, high) = if is_later { (low, middle) } else { (middle + 1, high) };
    }
    Ok(low)
}

/// The blocks with these numbers. `None` for one that is not kept.
pub(super) fn blocks(
    session: &Session,
    numbers: impl Iterator<Item = u64>,
    newest: Height,
) -> impl Stream<Item = Result<Option<Block>>> {
    let fetch = move |number| async move {
        let Some(header) = header(session, number, newest).await? else { return Ok(None) };
        Ok(Some(session.sender.block(header.height).await?))
    };
    stream::iter(numbers).map(fetch).buffered(BLOCKS_AT_ONCE)
}

/// A message that ran, and its block.
pub(super) struct Ran {
    pub entry: Entry,
    pub effect: Effect,
    pub header: BlockHeader,
}

/// Looks for a key of any sender in the blocks that it could have run in, the likeliest first.
pub(super) async fn find(session: &Session, key: Key) -> Result<Result<Ran, Fate>> {
    let newest = session.sender.header(None).await?;
    let from = async |time| first_from(session, time, newest.height).await;
    let (earliest, made) =
        (from(key.created().saturating_sub(KEY_FUTURE_MS)).await?, from(key.created()).await?);
    // The block that was open at the deadline is sealed after it.
    let last = from(key.deadline() + 1).await?;
    let numbers =
        (made..=last.min(newest.height.number())).chain((earliest.saturating_sub(1).max(1)..made).rev());
    let (mut blocks, mut has_gap) = (Box::pin(blocks(session, numbers, newest.height)), false);
    while let Some(block) = blocks.try_next().await? {
        has_gap |= block.is_none();
        for record in block.iter().flat_map(Block::records) {
            if let (Record::Ran { entry, effect, .. }, Some(block)) = (record?, &block)
                && entry.key == key
            {
                return Ok(Ok(Ran { entry, effect, header: block.header }));
            }
        }
    }
    Ok(Err(match (has_gap, last > newest.height.number()) {
        (true, _) => Fate::TooOld,
        (_, true) => Fate::Unseen,
        _ => Fate::NeverRan,
    }))
}

/// The fate of a key, whoever sent it.
pub async fn fate(session: &Session, key: Key) -> Result<Fate> {
    let own = session.sender.fate(key).await?;
    if matches!(own, Fate::Ran { .. } | Fate::Committed { .. }) {
        return Ok(own);
    }
    Ok(find(session, key).await?.map_or_else(
        |fate| fate,
        |ran| Fate::Ran {
            content: ran.entry.action.fingerprint(),
            outcome: Outcome { height: ran.header.height, effect: ran.effect },
        },
    ))
}
