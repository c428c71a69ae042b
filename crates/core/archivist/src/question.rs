//! A client's query, as a gateway passes it on.

use tidewater_types::block::BlockHeader;
use tidewater_types::login::Generation;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Indexing, Message, Repair, ToExecutor, ToGateway};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{Height, Micros, NodeId};

pub struct Question {
    /// Or the executor that has passed it on.
    pub gateway: NodeId,
    pub id: u64,
    pub asker: Identity,
    pub generation: Generation,
    pub connection: u64,
    pub query: Query,
    /// By then the gateway no longer waits for it.
    pub until_us: Micros,
}

impl Question {
    pub fn answer(self, answer: Answer, out: &mut Outbox) {
        out.send(self.gateway, self.reply(answer));
    }

    pub(crate) fn reply(&self, answer: Answer) -> Message {
        match self.gateway {
            NodeId::Executor(_) => to_peer(Indexing::Answer { id: self.id, answer }),
            _ => ToGateway::Answer { id: self.id, answer }.into(),
        }
    }
}

pub(crate) fn to_peer(message: Indexing) -> Message {
    ToExecutor::Repair(Repair::Index(Box::new(message))).into()
}

/// Blocks are found by their numbers, so the one found may be of another epoch than the one asked for.
pub fn header_at(height: Height, found: BlockHeader) -> Result<BlockHeader, QueryError> {
    match found.height.cmp(&height) {
        std::cmp::Ordering::Equal => Ok(found),
        std::cmp::Ordering::Less => Err(QueryError::NotFound),
        std::cmp::Ordering::Greater => Err(QueryError::EpochEnded),
    }
}
