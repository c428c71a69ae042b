//! `operator log`: the operator's own actions, read from kept blocks.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, stream};
use jiff::Timestamp;
use serde_json::json;
use tidewater_json as json;
use tidewater_types::action::Operation;
use tidewater_types::admin::{Activity, Admin, AdminAnswer, AdminQuery};
use tidewater_types::block::Record;
use tidewater_types::query::past::{MOST_ROWS, PastQuery, Span};
use tidewater_types::{Action, Effect, Entry, Outcome, SenderId, UnixMillis};

use super::signers::Signers;
use super::{named_keys, past};
use crate::commands::table::{print_while_read, remark};
use crate::commands::trade::history::utc;
use crate::commands::trade::session::{Session, explain};

/// The blocks in which the operator acted within these times, in the order that they ran, whether some may be missing,
/// and its keys. The engine lists them, but for those of the first rules.
pub(super) async fn activities(
    session: &Session,
    since: UnixMillis,
    until: UnixMillis,
) -> Result<(Vec<Activity>, bool, Signers)> {
    // Read first, so that a later replacement of it is among the activities.
    let Some(AdminAnswer::Sender(operator)) =
        session.admin(AdminQuery::Sender { sender: SenderId::OPERATOR }).await?
    else {
        bail!("the venue does not know its operator");
    };
    let newest = session.sender.header(None).await?.height;
    let (mut all, mut next) = (BTreeMap::new(), 0);
    while let Some(AdminAnswer::Activity(page)) = session.admin(AdminQuery::Activity { since: next }).await?
        && let Some(last) = page.last()
    {
        next = last.time + 1;
        // A block that was open when an epoch began may be listed under both of its heights.
        page.into_iter().for_each(|it| _ = all.entry(it.height.number()).or_insert(it));
    }
    // The first rules could not replace a key.
    let first = all.values().next().copied();
    let public_key = first.map_or(operator.public_key, |it| it.public_key);
    let noted = first.map(|it| it.height).filter(|&height| height <= newest);
    let span =
        Span { since: Some(since), until: Some(until), after: None, newest_first: true, limit: MOST_ROWS };
    let list = |span| past::listed(session, PastQuery::OperatorBlocks { span });
    let older = past::listed_before(noted, newest.epoch(), span, list).await?;
    for row in &older.rows {
        let (height, time) = (row.cursor.height, row.time);
        all.entry(height.number()).or_insert(Activity { height, time, public_key });
    }
    let old_keys_until = match session.admin(AdminQuery::OldKeysUntil).await? {
        Some(AdminAnswer::OldKeysUntil(height)) => Some(height),
        _ => None,
    };
    let signers = Signers::new(all.values().map(|it| it.public_key), old_keys_until);
    let wanted = all.into_values().filter(|it| (since..until).contains(&it.time) && it.height <= newest);
    Ok((wanted.collect(), older.incomplete, signers))
}

pub async fn run(session: &Session, since: Option<Timestamp>, until: Option<Timestamp>) -> Result<()> {
    let millis = |time: Timestamp| time.as_millisecond().max(0) as UnixMillis;
    let (since, until) = (since.map_or(0, millis), until.map_or(UnixMillis::MAX, millis));
    let (activities, mut incomplete, signers) = activities(session, since, until).await?;
    let catalog = session.catalog().await?;
    let mut named = Vec::new();
    let epoch = session.sender.header(None).await?.height.epoch();
    let blocks = past::noted_blocks(session, activities.iter().map(|it| it.height), epoch);
    let mut blocks = Box::pin(blocks.zip(stream::iter(&activities)));
    while let Some((block, activity)) = blocks.next().await {
        let Some(block) = block.with_context(|| format!("block {}", activity.height))? else {
            incomplete = true;
            continue;
        };
        let mut in_force = activity.public_key;
        for record in block.records_if_known() {
            let Some(record) = record? else {
                remark(format_args!(
                    "Block {} has a record of a later release, which is left out.",
                    block.header.height
                ));
                continue;
            };
            let Record::Ran { entry: Entry { sender, key, action }, effect, .. } = record else {
                continue;
            };
            let by = match sender {
                SenderId::OPERATOR => {
                    signers.of(activity.height, in_force, &action, effect).map(|key| hex::encode(key.0))
                }
                _ if sender.operates() => {
                    // A venue that is yet to finish its upgrade has none, and cannot be asked.
                    if named.is_empty() {
                        named = session.sender.operator_keys().await?;
                    }
                    Some(named_keys::name_of(&named, sender))
                }
                _ => continue,
            };
            let (time, newest) = (utc(activity.time), hex::encode(in_force.0));
            let what = json!(json::Action::describe(&action, &catalog).ok());
            let outcome = json::Outcome::describe(Outcome { height: block.header.height, effect }, &catalog)?;
            let line = if session.venue.json {
                let key = json::Key(key);
                json!({ "time": time, "sender": sender, "by": by, "in_force": newest, "key": key, "action": what, "outcome": outcome })
                    .to_string()
            } else {
                format!(
                    "{time}  block {}  by {}  {what}  {}",
                    outcome.height,
                    by.map_or_else(
                        || format!("an unknown key, with {newest:.16} in force"),
                        |by| if sender == SenderId::OPERATOR { format!("{by:.16}") } else { by }
                    ),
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
                in_force = public_key;
            }
        }
    }
    if incomplete {
        remark("some blocks of this span were not kept, so actions may be missing");
    }
    Ok(())
}
