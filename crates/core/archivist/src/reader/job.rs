//! What each kind of read does, on the reader's thread.

use std::sync::{Arc, Mutex, PoisonError};

use tidewater_archive::Piece;
use tidewater_engine::FrozenAudit;
use tidewater_past::{Blocks, Index};
use tidewater_types::admin::{AdminAnswer, AdminQuery};
use tidewater_types::block::{Block, OrderRef};
use tidewater_types::orders::QuoteSlot;
use tidewater_types::peer::{Message, Notice, Repair, Replay, ToExecutor, ToGateway};
use tidewater_types::query::past::{PastAnswer, PastQuery, Which};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{Fate, Height, Key, Micros, NodeId, SenderId, panics};

use crate::history::View;
use crate::transfer::Loans;
use crate::{Question, certificates, header_at};

const INDEX_STEP_BYTES: usize = 4 << 20;
/// A question waits for an index that is no further behind. At 800,000 messages a second that is about a second's work.
const AWAITED_BLOCKS: u64 = 64;

pub enum ReadJob {
    /// With what the engine knows of the key that it names, and the number of the newest block when it came.
    Query(Question, Option<Fate>, u64),
    Audit(Question, Box<FrozenAudit>),
    /// With the time at which the gateway will have given up.
    LookUp(NodeId, Vec<(SenderId, Key)>, Micros),
    /// With its offset and length, and when it was asked for.
    Chunk(NodeId, Piece, (u64, u32), Micros),
    Block(Height),
    Replay(Height),
    Index {
        awaited: u64,
        /// It then files nothing, and only follows the store's spans.
        is_resting: bool,
    },
}

/// What was read for a stream.
pub enum Loaded {
    Block(Height, Result<Block, QueryError>),
    Replay(Height, Result<Arc<Replay>, QueryError>),
}

pub enum Done {
    /// With the size of the message.
    Send(NodeId, Message, usize),
    Fates {
        gateway: NodeId,
        found: Vec<Notice>,
        lacking: Vec<(SenderId, Key)>,
    },
    Loaded(Loaded),
    /// The index has come nearer to the question's block, and others get their turns before it goes on.
    Early,
    Indexed {
        last: u64,
        whole_from: u64,
        local_from: u64,
        needs_from: u64,
        written: u64,
        has_more: bool,
    },
}

/// A node that does not read the store must not call gone what the others find there.
fn unless_stored<T>(view: &View, read: Result<T, QueryError>) -> Result<T, QueryError> {
    read.map_err(|error| {
        if error == QueryError::TooOld && view.is_stored_elsewhere { QueryError::Unavailable } else { error }
    })
}

impl Done {
    fn indexed(index: &Index, has_more: bool) -> Self {
        Self::Indexed {
            has_more,
            last: index.last(),
            whole_from: index.whole_from(),
            local_from: index.local_from(),
            needs_from: index.needs_from(),
            written: index.written(),
        }
    }
}

impl ReadJob {
    /// It comes back if it may yet succeed.
    pub fn run(self, view: &mut View, index: &mut Index, loans: &Mutex<Loans>) -> (Done, Option<Self>) {
        let failure = self.failure();
        panics::read(|| self.serve(view, index, loans)).unwrap_or_else(|| {
            // What it had begun to ask of the store goes with it.
            view.stored = None;
            (failure.unwrap_or_else(|| Done::indexed(index, false)), None)
        })
    }

    /// Its result if it panics. `None` for a turn of the index, which speaks for itself.
    fn failure(&self) -> Option<Done> {
        Some(match *self {
            Self::Query(Question { gateway, id, .. }, ..) | Self::Audit(Question { gateway, id, .. }, _) => {
                let answer = Answer::Error(QueryError::FAILED_BETWEEN_NODES);
                Done::Send(gateway, ToGateway::Answer { id, answer }.into(), 0)
            }
            Self::LookUp(gateway, ref keys, _) => {
                Done::Fates { gateway, found: Vec::new(), lacking: keys.clone() }
            }
            // The peer turns to another.
            Self::Chunk(..) => Done::Early,
            Self::Block(height) => Done::Loaded(Loaded::Block(height, Err(QueryError::Unavailable))),
            Self::Replay(height) => Done::Loaded(Loaded::Replay(height, Err(QueryError::Unavailable))),
            Self::Index { .. } => return None,
        })
    }

    fn serve(self, view: &mut View, index: &mut Index, loans: &Mutex<Loans>) -> (Done, Option<Self>) {
        let send = |to, message: Message| {
            let bytes = borsh::object_length(&message).unwrap_or(0);
            Done::Send(to, message, bytes)
        };
        let may_pass =
            |error: Option<&QueryError>| matches!(error, Some(QueryError::Unavailable | QueryError::Busy));
        let mut has_failed = false;
        let done = match self {
            Self::Query(ref question @ Question { gateway, asker, ref query, .. }, fate, asked_at) => {
                let filed = index.last();
                let mut found = answer(view, index, asker.sender, query.clone(), fate);
                let is_catching_up = (filed + 1..view.newest().height.number()).contains(&index.last());
                if is_catching_up && matches!(found, Err(QueryError::Busy)) {
                    if asked_at <= index.last() {
                        view.end_at(Height(index.last()));
                        found = answer(view, index, asker.sender, query.clone(), fate);
                    } else if asked_at <= index.last() + AWAITED_BLOCKS {
                        return (Done::Early, Some(self));
                    }
                }
                let answer = unless_stored(view, found);
                has_failed = may_pass(answer.as_ref().err());
                send(gateway, question.reply(answer.unwrap_or_else(Answer::Error)))
            }
            Self::Audit(Question { gateway, id, .. }, audit) => {
                let answer = Answer::Audit(audit.gather());
                return (send(gateway, ToGateway::Answer { id, answer }.into()), None);
            }
            Self::LookUp(gateway, ref keys, _) => {
                let (mut found, mut lacking) = (Vec::new(), Vec::new());
                for &(sender, key) in keys {
                    match view.fate(sender, key) {
                        Ok(fate) => found.push(Notice { sender, key, fate }),
                        Err(_) => lacking.push((sender, key)),
                    }
                }
                Done::Fates { gateway, found, lacking }
            }
            Self::Chunk(peer, piece, chunk @ (offset, _), now_us) => {
                let (piece, mut loans) = (piece.name(), loans.lock().unwrap_or_else(PoisonError::into_inner));
                let bytes = loans.read(&*view.sound.files, (peer, &piece), chunk, now_us);
                send(peer, ToExecutor::Repair(Repair::Chunk { piece, offset, bytes }).into())
            }
            Self::Block(height) => {
                Done::Loaded(Loaded::Block(height, unless_stored(view, view.block(height))))
            }
            Self::Replay(height) => Done::Loaded(Loaded::Replay(height, view.replay(height))),
            Self::Index { awaited, is_resting } => {
                let has_more =
                    index.advance(view, if is_resting { 0 } else { INDEX_STEP_BYTES }) && !is_resting;
                index.write_through(awaited);
                index.give_way(view.newest().height);
                Done::indexed(index, has_more)
            }
        };
        has_failed |= match &done {
            Done::Loaded(Loaded::Block(_, Err(error)) | Loaded::Replay(_, Err(error))) => {
                may_pass(Some(error))
            }
            Done::Fates { lacking, .. } => !lacking.is_empty(),
            _ => false,
        };
        (done, has_failed.then_some(self))
    }
}

fn answer(
    view: &View,
    index: &mut Index,
    asker: SenderId,
    query: Query,
    fate: Option<Fate>,
) -> Result<Answer, QueryError> {
    match query {
        Query::Fate { key } => view.fate(asker, key).map(Answer::Fate),
        Query::Admin(AdminQuery::Fate { sender, key }) => {
            Ok(Answer::Admin(AdminAnswer::Fate(view.fate(sender, key)?)))
        }
        Query::Header { height: Some(height) } => header_at(height, view.header(height)?).map(Answer::Header),
        Query::Block { height } => {
            let block = view.block(height)?;
            header_at(height, block.header).map(|_| Answer::Block(block))
        }
        Query::Fills { account, from } => index.fills_from(view, account, from),
        Query::Past(
            asked @ (PastQuery::Certificate { sender, key } | PastQuery::FullCertificate { sender, key }),
        ) => {
            let sender = sender.unwrap_or(asker);
            let fate = fate.map_or_else(|| view.fate(sender, key), Ok)?;
            let (certificate, waited_ms) = certificates::of_key(view, sender, key, fate)?;
            Ok(Answer::Past(match asked {
                PastQuery::Certificate { .. } => PastAnswer::Certificate(certificate),
                _ => PastAnswer::FullCertificate { certificate, waited_ms },
            }))
        }
        Query::Past(PastQuery::Certificates { height }) => {
            header_at(height, view.searched_replay(height)?.header)?;
            Ok(Answer::Past(PastAnswer::Certificates(certificates::of_block(view, height)?)))
        }
        Query::Past(
            asked @ (PastQuery::OrderStates { account, which: Which::Named(name), span }
            | PastQuery::FullOrders { account, which: Which::Named(name), span }),
        ) => {
            if QuoteSlot::of(name.key).is_some() {
                return Err(QueryError::NotFound);
            }
            let height = match fate.map_or_else(|| view.fate(name.sender, name.key), Ok)? {
                Fate::Ran { outcome, .. } if outcome.height <= view.newest().height => Some(outcome.height),
                Fate::Ran { .. } | Fate::Committed { .. } => return Err(QueryError::Busy),
                Fate::Unseen | Fate::NeverRan => None,
                Fate::TooOld => Some(index.block_of_copied(view, account, name)?.ok_or(QueryError::TooOld)?),
            };
            let page = index.orders_in(view, height, (account, Which::Named(name), span))?;
            Ok(Answer::Past(match asked {
                PastQuery::FullOrders { .. } => PastAnswer::FullOrders(page),
                _ => PastAnswer::OrderStates(page.map(|it| it.state)),
            }))
        }
        Query::Details { key } => match fate.map_or_else(|| view.fate(asker, key), Ok)? {
            Fate::Ran { outcome, .. } => {
                let details = view.block(outcome.height)?.details(OrderRef { sender: asker, key });
                details.map(Answer::Details).map_err(|_| QueryError::Unavailable)
            }
            Fate::TooOld => Err(QueryError::TooOld),
            Fate::Committed { .. } | Fate::Unseen | Fate::NeverRan => Err(QueryError::NotFound),
        },
        Query::Market(query) => index.market_data(view, query).map(Answer::Market),
        Query::Past(query) => index.answer(view, query).map(Answer::Past),
        _ => Err(QueryError::NotFound),
    }
}
