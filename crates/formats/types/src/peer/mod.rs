//! What nodes send each other, grouped by the role that receives it.

mod executor;
mod gateway;
mod indexing;
mod primary;
mod refused;
mod relay;
mod worker;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::executor::*;
pub use self::gateway::*;
pub use self::indexing::Indexing;
pub use self::primary::*;
pub use self::refused::Refused;
pub use self::relay::*;
pub use self::worker::*;
use crate::batch::LaneKind;
use crate::packed::PackedBatch;
pub use crate::replay::{Replay, Step};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Primary(ToPrimary),
    Worker(ToWorker),
    Executor(ToExecutor),
    Gateway(ToGateway),
    /// From a primary or a worker that cannot read its log, to its like on another replica.
    AskReady,
    /// The answer, from one that is ready.
    Ready,
    /// The answer from one that is not, and has found nothing missing from its log. Any other says nothing.
    LogIsWhole,
}

/// A batch of orders up to this size rides in the cancel lane's packet. A larger one must not, since a burst of
/// them would fill the connection's congestion window.
const SMALL_BATCH_BYTES: usize = 1 << 10;
const SHORT_RUN_ANCHORS: usize = 1_024;

impl Message {
    /// Bulk messages travel on a link's second connection, so that nothing urgent waits behind them.
    /// Order holds within each connection only.
    pub fn is_bulk(&self) -> bool {
        match self {
            Self::Worker(ToWorker::Batch { batch: PackedBatch(batch), .. }) => {
                match batch.lane.kind {
                    LaneKind::Cancels => false,
                    LaneKind::Orders => batch.body.len() > SMALL_BATCH_BYTES,
                    // Many small ones may leave their author's queue at once.
                    LaneKind::Heavy => true,
                }
            }
            // The last, short run must not be overtaken by the vertices that follow on from it.
            Self::Primary(ToPrimary::Anchors { anchors, .. }) => anchors.len() > SHORT_RUN_ANCHORS,
            Self::Worker(ToWorker::Fetched { .. })
            | Self::Executor(
                ToExecutor::Fetched { .. }
                | ToExecutor::Replay { .. }
                | ToExecutor::ReplaysEnded
                | ToExecutor::StateChunk { .. }
                | ToExecutor::Repair(_),
            )
            | Self::Gateway(
                ToGateway::Block(_)
                | ToGateway::Cut(..)
                | ToGateway::BlocksEnded { .. }
                | ToGateway::Answer { .. }
                | ToGateway::View { .. },
            ) => true,
            _ => false,
        }
    }

    /// Whether it may wait a pace to share a packet. A primary relays every worker's demand to every
    /// other, so packets of their own would grow with the square of the shards.
    pub fn can_wait(&self) -> bool {
        matches!(self, Self::Worker(ToWorker::Demand(..)))
    }
}
