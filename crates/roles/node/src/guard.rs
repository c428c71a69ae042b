//! Limits what a gateway may tell other nodes. A gateway faces the internet, so its key may be stolen, and
//! the checks that it makes itself then count for nothing.
//!
//! Any gateway speaks for traders, and reads whole blocks and their headers, from which it makes their feeds. Only a private
//! one speaks for the operator, the oracle and the reader. None takes part in replication.

use tidewater_config::ClusterFile;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Message, ToExecutor, ToGateway, ToWorker};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{Entry, GatewayId, NodeId};

pub(crate) struct Guard {
    pub private: Vec<GatewayId>,
    /// Messages that were dropped or cut down.
    pub violations: u64,
}

impl Guard {
    pub(crate) fn new(cluster: &ClusterFile) -> Self {
        Self { private: cluster.gateway_ids().filter(|&id| cluster.is_private(id)).collect(), violations: 0 }
    }

    /// Says whether the machine may see `message`, which may first lose some of its copies.
    #[inline]
    pub(crate) fn admit(&mut self, from: NodeId, message: &mut Message, out: &mut Outbox) -> bool {
        let NodeId::Gateway(gateway) = from else { return true };
        let is_private = self.private.binary_search(&gateway).is_ok();
        let is_allowed = match message {
            Message::Worker(ToWorker::Submit { copies, .. }) => {
                let before = copies.len();
                copies.retain(|copy| is_private || is_a_traders(&copy.entry));
                if copies.len() < before {
                    self.report(gateway);
                }
                true
            }
            // A worker looks at who sent each of its other messages.
            Message::Worker(_) => true,
            Message::Executor(
                ToExecutor::Query { id, asker, query, .. }
                | ToExecutor::ConfirmAndQuery { id, asker, query, .. },
            ) if !is_private
                && asker.sender.is_privileged()
                && !matches!(query, Query::Block { .. } | Query::Header { .. }) =>
            {
                out.send(from, ToGateway::Answer { id: *id, answer: Answer::Error(QueryError::Forbidden) });
                false
            }
            Message::Executor(message) => is_for_gateways(message),
            Message::Primary(_)
            | Message::Gateway(_)
            | Message::AskReady
            | Message::Ready
            | Message::LogIsWhole => false,
        };
        if !is_allowed {
            self.report(gateway);
        }
        is_allowed
    }

    #[cold]
    fn report(&mut self, gateway: GatewayId) {
        self.violations += 1;
        // Ever more seldom, so that a thief cannot fill the log.
        if self.violations.is_power_of_two() {
            tracing::error!(
                %gateway,
                so_far = self.violations,
                "a gateway exceeded its authority: its key is stolen, or its cluster file differs from this one"
            );
        }
    }
}

/// An action without a class bypasses admission, so it is kept out whoever is named as its sender.
#[inline]
fn is_a_traders(entry: &Entry) -> bool {
    !entry.sender.is_privileged() && entry.action.class().is_some()
}

/// Every variant is named, so that a new one must be placed.
fn is_for_gateways(message: &ToExecutor) -> bool {
    use ToExecutor as E;
    match message {
        E::Attach(_)
        | E::Shadow(_)
        | E::Identify(_)
        | E::LookUp(_)
        | E::Trace(_)
        | E::Probe { .. }
        | E::Recheck(_)
        | E::Query { .. }
        | E::Confirm { .. }
        | E::ConfirmAndQuery { .. }
        | E::StreamBlocks(_)
        | E::Follow(_)
        | E::BlocksTaken(_) => true,
        E::Committed { .. }
        | E::ReadIndex { .. }
        | E::NeedSnapshot { .. }
        | E::StoreSnapshot { .. }
        | E::InputAwaited(_)
        | E::Repair(_)
        | E::Batches(_)
        | E::Borrow { .. }
        | E::PackedBatches(_)
        | E::Fetched { .. }
        | E::StreamReplays(_)
        | E::ResumeReplays(_)
        | E::Replay { .. }
        | E::Reached(..)
        | E::ReplaysEnded
        | E::NeedState { .. }
        | E::NeedOldState(_)
        | E::NeedHeader(_)
        | E::HeaderOffer(..)
        | E::DiskLow(_)
        | E::StateOffer(_)
        | E::ReadState { .. }
        | E::StateChunk { .. } => false,
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::login::Generation;
    use tidewater_types::venue::Identity;
    use tidewater_types::{Height, HolderId, SenderId};

    use super::*;

    #[test]
    fn a_public_gateway_may_fetch_what_its_feeds_are_made_from() {
        let mut guard = Guard { private: Vec::new(), violations: 0 };
        let (asker, height) = (Identity { sender: SenderId::OPERATOR, holder: HolderId(0) }, Height(1));
        let admitted =
            [Query::Block { height }, Query::Header { height: Some(height) }, Query::Audit].map(|query| {
                let query =
                    ToExecutor::Query { id: 1, asker, generation: Generation::ENDLESS, connection: 0, query };
                guard.admit(NodeId::Gateway(GatewayId(0)), &mut query.into(), &mut Outbox::default())
            });
        assert_eq!((admitted, guard.violations), ([true, true, false], 1));
    }

    #[test]
    fn a_public_gateway_reads_no_more_by_asking_for_a_confirmation() {
        let mut guard = Guard { private: Vec::new(), violations: 0 };
        let (asker, generation) =
            (Identity { sender: SenderId::OPERATOR, holder: HolderId(0) }, Generation::ENDLESS);
        let query =
            ToExecutor::ConfirmAndQuery { id: 1, asker, generation, connection: 0, query: Query::Audit };
        assert!(!guard.admit(NodeId::Gateway(GatewayId(0)), &mut query.into(), &mut Outbox::default()));
    }
}
