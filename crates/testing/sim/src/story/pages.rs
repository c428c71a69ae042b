//! Reads the past through the gateways. Each page by time must be a plain filter of all the rows.

use rand::Rng;
use tidewater_types::query::market::{MarketAnswer, MarketQuery};
use tidewater_types::query::past::{Cursor, Lines, Page, PastAnswer, PastQuery, Span};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{AccountId, MarketId};

use super::Story;
use crate::scenario::pick;
use crate::world::Failure;

const ACCOUNT: AccountId = AccountId(1);

type Listing = fn(Span) -> Query;

const TRADES: [Listing; 2] = [
    |span| Query::Market(MarketQuery::Trades { market: MarketId(0), span }),
    |span| Query::Market(MarketQuery::Trades { market: MarketId(1), span }),
];
const OF_THE_ACCOUNT: [Listing; 3] = [
    |span| Query::Past(PastQuery::Fills { account: ACCOUNT, span }),
    |span| Query::Past(PastQuery::Orders { account: ACCOUNT, span }),
    |span| Query::Past(PastQuery::Ledger { account: ACCOUNT, lines: Lines::All, span }),
];

impl Story<'_> {
    /// Tries so many `spans` of each listing. No client may trade meanwhile, but the venue can still add rows, as when it closes
    /// a position. Only a block that is sealed after a read began may be missing from it.
    pub(super) fn check_pages(&mut self, spans: usize) -> Result<(), Failure> {
        self.check_trades()?;
        for listing in TRADES.into_iter().chain(OF_THE_ACCOUNT) {
            let sealed = self.world.witness.newest.height;
            let all = self.read(listing, Span::default())?;
            let times = Vec::from_iter(all.iter().map(|it| self.world.witness.header_at(it.height).time));
            for _ in (0..spans).filter(|_| !all.is_empty()) {
                let random = &mut self.world.random;
                let [since, until] = [(); 2].map(|()| {
                    Some(pick(random, &times) + random.random_range(0..2))
                        .filter(|_| random.random_ratio(3, 4))
                });
                let (newest_first, limit) = (random.random(), random.random_range(5..100));
                let span = Span { since, until, after: None, newest_first, limit };
                let mut read = self.read(listing, span)?;
                if newest_first {
                    read.reverse();
                }
                let expected = self.within(&all, span);
                if read == expected {
                    continue;
                }
                let later = self.read(listing, Span::default())?;
                let added = later.strip_prefix(&all[..]).unwrap_or_default();
                let has_grown = added.first().is_some_and(|it| it.height > sealed);
                if !(has_grown && read.starts_with(&expected) && self.within(&later, span).starts_with(&read))
                {
                    return Err(format!("{:?} gave {read:?}, and not {expected:?}", listing(span)));
                }
            }
        }
        Ok(())
    }

    /// The markets' trades must be the blocks' fills. They are read again if a block added some meanwhile.
    fn check_trades(&mut self) -> Result<(), Failure> {
        loop {
            let before = self.world.witness.fills.len();
            let mut trades =
                [self.read(TRADES[0], Span::default())?, self.read(TRADES[1], Span::default())?].concat();
            trades.sort_unstable();
            if let Some(last) = trades.last() {
                self.wait_for("the last trade's block", |world, _| {
                    world.witness.newest.height >= last.height
                })?;
            }
            let fills = &self.world.witness.fills;
            if trades == *fills {
                return Ok(());
            }
            let are_fills = trades.is_sorted_by(|a, b| a < b) && trades.iter().all(|it| fills.contains(it));
            if !(are_fills && trades.starts_with(&fills[..before])) {
                return Err(format!("the trades are {trades:?}, and the blocks have {fills:?}"));
            }
        }
    }

    /// Those of `rows` whose blocks are dated in `span`.
    fn within(&self, rows: &[Cursor], span: Span) -> Vec<Cursor> {
        let times = span.since.unwrap_or(0)..span.until.unwrap_or(u64::MAX);
        let is_within = |row: &Cursor| times.contains(&self.world.witness.header_at(row.height).time);
        rows.iter().copied().filter(is_within).collect()
    }

    /// The rows of every page of `span`.
    fn read(&mut self, listing: Listing, mut span: Span) -> Result<Vec<Cursor>, Failure> {
        let mut read = Vec::new();
        loop {
            let (rows, more) = match self.ask(listing(span))? {
                Answer::Market(MarketAnswer::Trades(page)) => cursors(page),
                Answer::Past(PastAnswer::Fills(page)) => cursors(page),
                Answer::Past(PastAnswer::Orders(page)) => cursors(page),
                Answer::Past(PastAnswer::Ledger(page)) => cursors(page),
                other => Err(format!("{:?} got {other:?}", listing(span))),
            }?;
            read.extend(rows);
            if !more {
                return Ok(read);
            }
            span.after = read.last().copied();
        }
    }

    pub(super) fn ask(&mut self, query: Query) -> Result<Answer, Failure> {
        self.world.clients.answer = None;
        self.wait_for("a page", |world, _| {
            let clients = &mut world.clients;
            clients
                .answer
                .take_if(|it| matches!(it, Answer::Error(QueryError::Busy | QueryError::Unavailable)));
            if clients.answer.is_none() && clients.is_idle() {
                clients.query(query.clone());
            }
            clients.answer.is_some()
        })?;
        Ok(self.world.clients.answer.take().expect("just waited for"))
    }
}

fn cursors<T>(page: Page<T>) -> Result<(Vec<Cursor>, bool), Failure> {
    let rows = page.rows.iter().map(|row| row.cursor).collect();
    if page.incomplete { Err("a page says that it is incomplete".into()) } else { Ok((rows, page.more)) }
}
