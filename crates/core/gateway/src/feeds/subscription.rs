//! One subscription: its cursor, its right to read, and what it makes of each block.

use tidewater_feeds::{CachedBlock, Need};
use tidewater_types::block::Record;
use tidewater_types::client::{Topic, Update};
use tidewater_types::login::Generation;
use tidewater_types::margin::MarginView;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{Entry, Height, HolderId, MarketId, SenderId, UnixMillis};

use crate::ConnectionId;
use crate::limits::CURSOR_EVERY_BLOCKS;

/// What a client asked for.
pub struct Interest {
    pub connection: ConnectionId,
    pub id: u32,
    pub asker: SenderId,
    pub holder: HolderId,
    pub generation: Generation,
    pub topic: Topic,
    pub from: Option<Height>,
}

impl Interest {
    pub fn identity(&self) -> Identity {
        Identity { sender: self.asker, holder: self.holder }
    }
}

/// An agent's right to read an account, as it stood once block `height` had run.
struct Grant {
    height: Height,
    expires: Option<UnixMillis>,
}

pub struct Subscription {
    pub interest: Interest,
    /// The next block to read.
    pub next: Height,
    /// The first block to tell the client of. Earlier ones are read only to watch for a revocation.
    first: Height,
    /// The newest block that the client has been told of.
    pub told: Option<Height>,
    grant: Option<Grant>,
    /// Read, and yet to be sent.
    margin: Option<Box<MarginView>>,
    /// The last block that the newest of those held in full.
    margin_as_of: Height,
    /// The query of its last check.
    pub query: Option<u64>,
}

/// What a subscription made of a block.
pub enum Step {
    Send(Update),
    Skip,
    /// The block may have ended its right to read, or changed the margin. It waits for [`Subscription::check`] to be answered.
    Recheck,
}

impl Subscription {
    /// `seen` is the newest block of which its connection may have been shown a part.
    pub fn new(interest: Interest, published: Height, seen: Height) -> Self {
        let now = match interest.topic {
            Topic::Book(_) | Topic::Depth(_) => published.max(seen),
            _ => Height(published.0 + 1),
        };
        let oldest = if matches!(interest.topic, Topic::Margin(_)) { now } else { Height(1) };
        let first = interest.from.unwrap_or(now).max(oldest);
        Self {
            interest,
            next: first,
            first,
            told: None,
            grant: None,
            margin: None,
            margin_as_of: Height(0),
            query: None,
        }
    }

    pub fn need(&self) -> Need {
        Need::of(self.interest.topic)
    }

    /// Whether it can sleep until a block has something for its topic.
    pub fn may_sleep(&self) -> bool {
        self.need() == Need::Index && self.told.is_some()
    }

    /// Where the client should resume. 0 tells one that still lacks its snapshot to start afresh.
    pub fn cursor(&self) -> Height {
        if self.wants_snapshot() { Height(0) } else { self.next.max(self.first) }
    }

    /// Whether its next update shows a book or tickers as they stand, and not a block.
    pub fn reads_state(&self) -> bool {
        matches!(self.interest.topic, Topic::Tickers(_) | Topic::FullTickers(_) | Topic::Depth(_))
            || self.wants_snapshot()
    }

    fn wants_snapshot(&self) -> bool {
        matches!(self.interest.topic, Topic::Book(_)) && self.interest.from.is_none() && self.told.is_none()
    }

    /// The query whose answer says that the topic exists and that the asker may read it. Markets are numbered in
    /// order, and `listed` is the last that is known to exist.
    pub fn check(&self, listed: Option<MarketId>) -> Option<Query> {
        match self.interest.topic.basis() {
            Topic::Book(market) | Topic::Trades(market) | Topic::Tickers(Some(market)) => {
                (Some(market) > listed).then_some(Query::Book { market, depth: 1 })
            }
            _ if let Topic::Margin(account) = self.interest.topic => Some(Query::Margin { account }),
            Topic::Account(account) => Some(Query::Account { account }),
            _ => None,
        }
    }

    /// Takes the answer to [`Self::check`].
    pub fn checked(&mut self, answer: Answer) -> Result<(), QueryError> {
        let asker = self.interest.asker;
        match answer {
            Answer::Book(_) => {}
            Answer::Margin(view) => (self.margin_as_of, self.margin) = (view.height, Some(view.into())),
            Answer::Account(view) if asker == view.owner || asker.reads_all() => {}
            Answer::Account(view) => {
                let grant =
                    view.grants.iter().find(|grant| grant.agent == asker).ok_or(QueryError::Forbidden)?;
                self.grant = Some(Grant { height: view.height, expires: grant.expires });
                // A cursor ahead of the view must not jump over the block that revokes it, nor repeat
                // what lies between.
                self.first = self.first.max(self.next);
                self.next = self.next.min(Height(view.height.0 + 1));
            }
            Answer::Error(error) => return Err(error),
            _ => return Err(QueryError::Unavailable),
        }
        Ok(())
    }

    /// Reads block `next`, which must have all that [`Self::need`] says. Also returns a measure of
    /// the work that it took.
    pub fn read(&mut self, block: &CachedBlock) -> (Step, usize) {
        let CachedBlock { source, header, .. } = *block;
        let (topic, height) = (self.interest.topic, header.height);
        let index = || block.index.as_ref().expect("the cache gave what was needed");
        let cursor_is_fresh = self.told.is_some_and(|told| height.0 < told.0 + CURSOR_EVERY_BLOCKS);
        let own = match topic.basis() {
            Topic::Account(account) => index().account(account, self.interest.asker),
            _ => Vec::new(),
        };
        if self.may_have_lost_grant(block, &own) {
            return (Step::Recheck, own.len());
        }
        let (records, update) = match topic {
            Topic::Blocks => {
                let block = block.whole().expect("the cache gave what was needed");
                (1 + block.body.len() / 256, Update::Block { source, block })
            }
            Topic::Book(market) => {
                let levels = index().levels(market);
                (levels.len(), Update::Levels(levels))
            }
            Topic::Trades(market) => {
                let trades = index().trades(market);
                (trades.len(), Update::Trades(trades))
            }
            Topic::Account(_) => (own.len(), Update::Account(own)),
            Topic::Fills(account) => {
                let fills = index().fills(account, header);
                (fills.len(), Update::Fills(fills))
            }
            // The view that opened the feed may be from before its first block.
            Topic::Margin(_) => match self.margin.take().filter(|view| view.height >= height) {
                Some(view) => (1 + own.len(), Update::Margin(view)),
                None if cursor_is_fresh && (own.is_empty() || height <= self.margin_as_of) => {
                    self.next = Height(height.0 + 1);
                    return (Step::Skip, own.len());
                }
                None => return (Step::Recheck, own.len()),
            },
            Topic::Headers => (1, Update::Header { source, header }),
            Topic::Tickers(_) | Topic::FullTickers(_) | Topic::Depth(_) => {
                unreachable!("these read no block")
            }
        };
        self.next = Height(height.0 + 1);
        if height < self.first || records == 0 && cursor_is_fresh {
            return (Step::Skip, records);
        }
        self.told = Some(height);
        (Step::Send(update), records)
    }

    /// The engine alone decides what a grant or a revocation did, so any that names the asker counts.
    fn may_have_lost_grant(&self, block: &CachedBlock, records: &[Record]) -> bool {
        let Some(grant) = self.grant.as_ref().filter(|grant| block.header.height > grant.height) else {
            return false;
        };
        grant.expires.is_some_and(|expires| block.header.time >= expires)
            || records.iter().any(|record| match record {
                Record::Ran { entry: Entry { action, .. }, .. } => {
                    let revoked = action.revocation().map(|(_, agent)| agent);
                    revoked.or(action.delegation().map(|it| it.agent)) == Some(self.interest.asker)
                }
                _ => false,
            })
    }
}
