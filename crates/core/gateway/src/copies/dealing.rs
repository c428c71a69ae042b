//! Moves copies to their holders' new shards.

use super::{Context, Copies};
use crate::dispatch::Dispatch;
use crate::pending::{Attempt, Copy, Stage};

impl Copies {
    /// Keeps a queue for each shard that has workers. If holders have just moved from this many shards `before`, what they
    /// had sent is sent again, as in a failover, so that no later message overtakes it. The engine runs a key only once.
    pub fn deal(&mut self, before: Option<u8>, cx: &mut Context) {
        for shard in self.queues.len()..cx.routes.workers.len() {
            self.queues.push(Dispatch::new(shard as u8, self.queues[0].serial));
        }
        let Some(before) = before else { return };
        self.queues.iter_mut().for_each(Dispatch::clear);
        let is_to_send = |copy: &Copy| match copy.stage {
            Stage::Sent(_) => copy.holder.shard(before) != cx.routes.shard(copy.holder),
            stage => stage == Stage::Held,
        };
        for ticket in self.pending.select(is_to_send) {
            let copy = self.pending.get(ticket).expect("just selected");
            if let Stage::Sent(worker) = copy.stage {
                let is_alone = copy.spare.take().is_none() && !copy.in_doubt;
                (copy.in_doubt, copy.abandoned) =
                    (true, is_alone.then_some(Attempt { worker, serial: copy.serial }));
                self.tally.resent += 1;
            }
            self.hold(ticket, cx);
        }
    }
}
