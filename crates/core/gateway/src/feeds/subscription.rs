//! One subscription: its cursor, its right to read, and what it makes of each block.

use tidewater_types::block::{Block, Record};
use tidewater_types::client::{Topic, Update};
use tidewater_types::login::Generation;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{Action, Entry, Height, HolderId, SenderId, UnixMillis};

use super::cache::{CachedBlock, Need};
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
    /// The query of its last check.
    pub query: Option<u64>,
}

/// What a subscription made of a block.
pub enum Step {
    Send(Update),
    Skip,
    /// The block may have ended its right to read. It waits for [`Subscription::check`] to be answered.
    Recheck,
}

impl Subscription {
    pub fn new(interest: Interest, published: Height) -> Self {
        let first = interest.from.unwrap_or(Height(published.0 + 1)).max(Height(1));
        Self { interest, next: first, first, told: None, grant: None, query: None }
    }

    pub fn need(&self) -> Need {
        match self.interest.topic {
            Topic::Headers | Topic::Tickers(_) | Topic::FullTickers(_) => Need::Header,
            Topic::Blocks => Need::Body,
            Topic::Book(_) | Topic::Trades(_) | Topic::Account(_) => Need::Index,
        }
    }

    /// Whether it can sleep until a block has something for its topic.
    pub fn may_sleep(&self) -> bool {
        self.need() == Need::Index && self.told.is_some()
    }

    /// Where the client should resume. 0 tells one that still lacks its snapshot to start afresh.
    pub fn cursor(&self) -> Height {
        if self.wants_snapshot() { Height(0) } else { self.next.max(self.first) }
    }

    fn wants_snapshot(&self) -> bool {
        matches!(self.interest.topic, Topic::Book(_)) && self.interest.from.is_none() && self.told.is_none()
    }

    /// The query whose answer says that the topic exists and that the asker may read it.
    pub fn check(&self) -> Option<Query> {
        match self.interest.topic {
            Topic::Headers | Topic::Blocks | Topic::Tickers(None) | Topic::FullTickers(None) => None,
            Topic::Book(market)
            | Topic::Trades(market)
            | Topic::Tickers(Some(market))
            | Topic::FullTickers(Some(market)) => {
                Some(Query::Book { market, depth: if self.wants_snapshot() { u16::MAX } else { 1 } })
            }
            Topic::Account(account) => Some(Query::Account { account }),
        }
    }

    /// Takes the answer to [`Self::check`], and returns the snapshot to send first, if any.
    pub fn checked(&mut self, answer: Answer) -> Result<Option<(Height, Update)>, QueryError> {
        let asker = self.interest.asker;
        match answer {
            Answer::Book(view) if self.wants_snapshot() => {
                (self.next, self.told) = (Height(view.height.0 + 1), Some(view.height));
                self.first = self.next;
                return Ok(Some((view.height, Update::BookSnapshot(view))));
            }
            Answer::Book(_) => {}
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
        Ok(None)
    }

    /// Reads block `next`, which must have all that [`Self::need`] says. Also returns a measure of
    /// the work that it took.
    pub fn read(&mut self, block: &CachedBlock) -> (Step, usize) {
        let CachedBlock { source, header, .. } = *block;
        let (topic, height) = (self.interest.topic, header.height);
        let (records, update) = match (topic, &block.body, &block.index) {
            (Topic::Headers, ..) => (1, Update::Header { source, header }),
            (Topic::Blocks, Some(body), _) => {
                (1 + body.len() / 256, Update::Block { source, block: Block { header, body: body.clone() } })
            }
            (Topic::Book(market), _, Some(index)) => index.levels(market),
            (Topic::Trades(market), _, Some(index)) => index.trades(market),
            (Topic::Account(account), Some(body), Some(index)) => {
                index.account(body, account, self.interest.asker)
            }
            _ => unreachable!("the cache gave less than was needed"),
        };
        if matches!(&update, Update::Account(records) if self.may_have_lost_grant(block, records)) {
            return (Step::Recheck, records);
        }
        self.next = Height(height.0 + 1);
        let cursor_is_fresh = self.told.is_some_and(|told| height.0 < told.0 + CURSOR_EVERY_BLOCKS);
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
                Record::Ran { entry: Entry { action: Action::GrantWithin(grant), .. }, .. } => {
                    grant.agent == self.interest.asker
                }
                Record::Ran { entry, .. } => matches!(
                    entry.action,
                    Action::Grant { agent, .. } | Action::Revoke { agent, .. } if agent == self.interest.asker
                ),
                _ => false,
            })
    }
}
