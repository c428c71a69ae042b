//! An executor's part in an upgrade while trading.

use tidewater_runner::Chore;
use tidewater_types::machine::{Halt, Outbox};
use tidewater_types::peer::ToPrimary;
use tidewater_types::seal::Rules;
use tidewater_types::{NodeId, release};

use super::Executor;

impl Executor {
    /// Call it after each poll, and run the result on another thread.
    pub fn take_chore(&mut self) -> Option<Chore> {
        self.runner.engine.take_chore()
    }

    /// Call it after each seal. A replay outruns any copy, and nobody waits for its pause at the switch.
    pub(super) fn prepare_next_rules(&mut self, out: &mut Outbox) {
        if self.runner.anchor.next_rules.is_some() && self.feed.is_caught_up() {
            self.runner.engine.copy_ahead();
            if let Some(replica) = self.replica {
                out.send(NodeId::Primary(replica), ToPrimary::Prepared(self.prepared_rules()));
            }
        }
    }

    pub(super) fn prepared_rules(&self) -> Rules {
        let engine = &self.runner.engine;
        self.runner.anchor.next_rules.filter(|_| engine.is_copied()).unwrap_or(engine.rules())
    }

    /// Shuts older releases out once an upgrade is final, and stops if this is one.
    pub(super) fn require_rules(&mut self, out: &mut Outbox) -> Result<(), Halt> {
        let required = self.runner.anchor.required_rules();
        if required > self.required_rules {
            release::can_run(required).map_err(|error| Halt::Unsafe(error.to_string()))?;
            self.required_rules = required;
            out.require(required);
        }
        Ok(())
    }
}
