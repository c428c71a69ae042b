//! Reads kept blocks for the operator, to find what became of anyone's key.

use anyhow::{Result, bail};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tidewater_client::Error;
use tidewater_types::admin::{AdminAnswer, AdminQuery};
use tidewater_types::block::{Block, BlockHeader, OrderRef, Record};
use tidewater_types::query::past::{Cursor, Page, PastAnswer, PastQuery, Span};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{Effect, Entry, Epoch, Fate, Height, Key, Outcome};

use crate::commands::trade::session::Session;

const BLOCKS_AT_ONCE: usize = 8;

/// The answer to a query that lists blocks.
pub(super) async fn listed(session: &Session, query: PastQuery) -> Result<Page<()>, Error> {
    match session.sender.query(Query::Past(query)).await? {
        Answer::Past(PastAnswer::Blocks(page)) => Ok(page),
        _ => Err(Error::WrongAnswer),
    }
}

/// `None` for one that is not kept.
async fn block(session: &Session, height: Height) -> Result<Option<Block>, Error> {
    match session.sender.block(height).await {
        Err(Error::Query(QueryError::TooOld)) => Ok(None),
        block => Ok(Some(block?)),
    }
}

/// Asks about the block that had this height while it was open. An epoch that began then, up to `newest`, has given it another.
async fn as_sealed<T>(
    mut height: Height,
    newest: Epoch,
    ask: impl AsyncFn(Height) -> Result<T, Error>,
) -> Result<T> {
    loop {
        match ask(height).await {
            Err(Error::Query(QueryError::EpochEnded)) if height.epoch() < newest => {
                height = height.in_epoch(height.epoch().next());
            }
            found => return Ok(found?),
        }
    }
}

/// All that `list` has of a span that is read newest first, below a height that the engine `noted` while its block was open.
pub(super) async fn listed_before(
    noted: Option<Height>,
    newest: Epoch,
    span: Span,
    list: impl AsyncFn(Span) -> Result<Page<()>, Error>,
) -> Result<Page<()>> {
    let after = async |cursor| list(Span { after: Some(cursor), ..span }).await;
    let mut all = match noted {
        Some(height) => {
            as_sealed(height, newest, async |height| after(Cursor { height, place: 0 }).await).await?
        }
        None => list(span).await?,
    };
    while let Some(last) = all.rows.last().filter(|_| all.more) {
        let page = after(last.cursor).await?;
        all.more = page.more && !page.rows.is_empty();
        all.incomplete |= page.incomplete;
        all.rows.extend(page.rows);
    }
    Ok(all)
}

/// For heights that the engine noted before their blocks were sealed.
pub(super) fn noted_blocks(
    session: &Session,
    heights: impl Iterator<Item = Height>,
    newest: Epoch,
) -> impl Stream<Item = Result<Option<Block>>> {
    stream::iter(heights)
        .map(move |height| as_sealed(height, newest, move |height| block(session, height)))
        .buffered(BLOCKS_AT_ONCE)
}

pub(super) fn blocks(
    session: &Session,
    heights: impl Iterator<Item = Height>,
) -> impl Stream<Item = Result<Option<Block>>> {
    stream::iter(heights).map(|height| block(session, height)).buffered(BLOCKS_AT_ONCE).err_into()
}

/// A message that ran, and its block.
#[derive(Clone)]
pub(super) struct Ran {
    pub entry: Entry,
    pub effect: Effect,
    pub header: BlockHeader,
}

fn runs_in(block: &Block, key: Key) -> Result<Vec<Ran>> {
    let mut found = Vec::new();
    for record in block.known_records() {
        if let Record::Ran { entry, effect, .. } = record?
            && entry.key == key
        {
            found.push(Ran { entry, effect, header: block.header });
        }
    }
    Ok(found)
}

/// Every sender's message that ran with this key, and the key's fate for any other sender.
pub(super) async fn find_all(session: &Session, key: Key) -> Result<(Vec<Ran>, Fate)> {
    let Page { rows, more, mut incomplete } = listed(session, PastQuery::KeyBlocks { key }).await?;
    let mut blocks = Box::pin(blocks(session, rows.iter().map(|row| row.cursor.height)));
    let mut found = Vec::new();
    while let Some(block) = blocks.try_next().await? {
        match block {
            Some(block) => found.extend(runs_in(&block, key)?),
            None => incomplete = true,
        }
    }
    let fate = match (incomplete, more) {
        (true, _) => Fate::TooOld,
        (_, true) => Fate::Unseen,
        _ => Fate::NeverRan,
    };
    Ok((found, fate))
}

/// One sender's message, or else its fate.
pub(super) async fn find(session: &Session, OrderRef { sender, key }: OrderRef) -> Result<Result<Ran, Fate>> {
    let Some(AdminAnswer::Fate(fate)) = session.admin(AdminQuery::Fate { sender, key }).await? else {
        return Ok(Err(Fate::Unseen));
    };
    let found = match fate {
        Fate::Ran { outcome, .. } if outcome.height <= session.sender.header(None).await?.height => {
            block(session, outcome.height).await?.map_or(Ok(Vec::new()), |block| runs_in(&block, key))?
        }
        // Its block may be kept, though its fate is not.
        Fate::TooOld => find_all(session, key).await?.0,
        _ => Vec::new(),
    };
    Ok(found.into_iter().find(|ran| ran.entry.sender == sender).ok_or(fate))
}

/// The fate of a key, whoever sent it.
pub async fn fate(session: &Session, key: Key) -> Result<Fate> {
    let own = session.sender.fate(key).await?;
    if matches!(own, Fate::Ran { .. } | Fate::Committed { .. }) {
        return Ok(own);
    }
    let (found, otherwise) = find_all(session, key).await?;
    Ok(match &found[..] {
        [] => otherwise,
        [ran] => Fate::Ran {
            content: ran.entry.action.fingerprint(),
            outcome: Outcome { height: ran.header.height, effect: ran.effect },
        },
        _ => {
            bail!("{} senders each ran a message with this key: `operator trace` shows them all", found.len())
        }
    })
}

#[cfg(test)]
mod tests {
    use tidewater_types::query::past::Row;

    use super::*;

    #[tokio::test]
    async fn blocks_are_listed_before_one_that_was_open_when_an_epoch_began() {
        let sealed = [Height(3), Height(5), Height(9).in_epoch(Epoch(2)), Height(12).in_epoch(Epoch(3))];
        // Like the index, it refuses a cursor that no block has. A page has one row.
        let list = async |span: Span| {
            let after = sealed.iter().position(|&it| Some(it) == span.after.map(|it| it.height));
            let before = &sealed[..after.ok_or(Error::Query(QueryError::EpochEnded))?];
            let row =
                before.last().map(|&height| Row { cursor: Cursor { height, place: 0 }, time: 0, item: () });
            Ok(Page { rows: Vec::from_iter(row), more: before.len() > 1, incomplete: before.len() == 1 })
        };
        let page = listed_before(Some(Height(9)), Epoch(3), Span::default(), &list).await.unwrap();
        assert_eq!(Vec::from_iter(page.rows.iter().map(|row| row.cursor.height)), [Height(5), Height(3)]);
        assert!(page.incomplete);
        assert!(listed_before(Some(Height(10)), Epoch(3), Span::default(), &list).await.is_err());
    }
}
