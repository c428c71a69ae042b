//! An executor's part in an upgrade while trading.

use tidewater_types::machine::{Halt, Outbox};
use tidewater_types::peer::ToPrimary;
use tidewater_types::seal::Rules;
use tidewater_types::{NodeId, release};

use super::Executor;

impl Executor {
    /// Call it after each seal. The engine changes its rules in place, so it is ready for those announced once it has caught up.
    pub(super) fn prepare_next_rules(&mut self, out: &mut Outbox) {
        if let (Some(rules), Some(replica)) = (self.runner.anchor.next_rules, self.replica)
            && self.feed.is_caught_up()
        {
            out.send(NodeId::Primary(replica), ToPrimary::Prepared(rules));
        }
    }

    pub(super) fn prepared_rules(&self) -> Rules {
        self.runner.anchor.next_rules.unwrap_or(self.runner.engine.rules())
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
