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
    /// Tries so many `spans` of each listing. Nobody may trade meanwhile.
    pub(super) fn check_pages(&mut self, spans: usize) -> Result<(), Failure> {
        let mut trades =
            [self.read(TRADES[0], Span::default())?, self.read(TRADES[1], Span::default())?].concat();
        trades.sort_unstable();
        if trades != self.world.witness.fills {
            return Err(format!(
                "the trades are {trades:?}, and the blocks have {:?}",
                self.world.witness.fills
            ));
        }
        for listing in TRADES.into_iter().chain(OF_THE_ACCOUNT) {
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
                let is_within = |time| (since.unwrap_or(0)..until.unwrap_or(u64::MAX)).contains(time);
                let rows = all.iter().zip(&times).filter(|(_, time)| is_within(*time));
                let mut expected = Vec::from_iter(rows.map(|(&cursor, _)| cursor));
                if newest_first {
                    expected.reverse();
                }
                let read = self.read(listing, span)?;
                if read != expected {
                    return Err(format!("{:?} gave {read:?}, and not {expected:?}", listing(span)));
                }
            }
        }
        Ok(())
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
