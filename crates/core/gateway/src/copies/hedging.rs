//! Gives up on the attempt that a copy waits for, because its worker has failed or its holder has moved to another shard.

use tidewater_policy::failover::Failure;
use tidewater_types::NodeId;

use super::{Context, Copies};
use crate::dispatch::Dispatch;
use crate::hedges::Attempt;
use crate::pending::{Copy, Stage, Ticket};

impl Copies {
    pub fn worker_failed(&mut self, worker: NodeId, failure: Failure, cx: &mut Context) {
        // It may have turned these away for a batch that was cut off with it.
        let NodeId::Worker(_, shard) = worker else { return };
        let is_parked = |copy: &Copy| {
            copy.stage == Stage::Parked && copy.hedges.is_in_doubt() && cx.routes.shard(copy.holder) == shard
        };
        for ticket in self.pending.select(is_parked) {
            self.pending.get(ticket).expect("just selected").duplicate = false;
            self.hold(ticket, cx);
        }
        for ticket in self.pending.select(|copy| copy.stage == Stage::Sent(worker)) {
            // If a slow worker's batch has reached the next worker, it will most likely be committed.
            self.pending.get(ticket).expect("just selected").insist = failure == Failure::Gone;
            self.try_elsewhere(ticket, cx);
        }
    }

    /// Keeps a queue for each shard that has workers. If holders have just moved from this many shards `before`, what they
    /// had sent is sent again, so that no later message overtakes it.
    pub fn deal(&mut self, before: Option<u8>, cx: &mut Context) {
        for shard in self.queues.len()..cx.routes.workers.len() {
            self.queues.push(Dispatch::new(shard as u8, self.queues[0].serial));
        }
        let Some(before) = before else { return };
        self.unknown_keys.note_dealt(cx.now.mono_us);
        self.queues.iter_mut().for_each(Dispatch::clear);
        let is_to_send = |copy: &Copy| match copy.stage {
            Stage::Sent(_) => copy.holder.shard(before) != cx.routes.shard(copy.holder),
            stage => stage == Stage::Held,
        };
        self.pending.select(is_to_send).into_iter().for_each(|ticket| self.try_elsewhere(ticket, cx));
    }

    /// Waits for the copy's spare if that is at a good worker of its shard, and otherwise makes a new attempt.
    fn try_elsewhere(&mut self, ticket: Ticket, cx: &mut Context) {
        let copy = self.pending.get(ticket).expect("the caller found it");
        let Stage::Sent(worker) = copy.stage else { return self.hold(ticket, cx) };
        copy.hedges.abandon(Attempt { worker, serial: copy.serial });
        if let Some(spare) = copy.hedges.take_spare() {
            if cx.routes.workers_of(copy.holder).peers.is_good(spare.worker) {
                return Self::wait_for(spare, ticket, copy, cx);
            }
            copy.hedges.abandon(spare);
        }
        self.tally.resent += 1;
        self.hold(ticket, cx);
    }

    pub(super) fn wait_for(
        Attempt { worker, serial }: Attempt,
        ticket: Ticket,
        copy: &mut Copy,
        cx: &mut Context,
    ) {
        (copy.stage, copy.since_us, copy.serial) = (Stage::Sent(worker), cx.now.mono_us, serial);
        cx.routes.workers_of(copy.holder).adopt(cx.now.mono_us, worker, ticket);
    }
}
