//! An executor and its archivist as one machine, for the simulator and for tests.

use tidewater_archivist::Archivist;
use tidewater_types::machine::{Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::Message;
use tidewater_types::{Micros, NodeId};

use crate::Executor;

/// Polls each in turn. A node gives each a thread.
pub struct OnOneThread {
    pub executor: Executor,
    pub archivist: Archivist,
    /// The archivist does not run before this time, as if its thread were stuck.
    pub archivist_stuck_until_us: Micros,
}

impl From<(Executor, Archivist)> for OnOneThread {
    fn from((executor, archivist): (Executor, Archivist)) -> Self {
        Self { executor, archivist, archivist_stuck_until_us: 0 }
    }
}

impl Machine for OnOneThread {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        self.executor.handle_message(now, from, message, out);
    }

    fn handle_link(&mut self, now: Now, peer: NodeId, up: bool, out: &mut Outbox) {
        self.executor.handle_link(now, peer, up, out);
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let again_us = self.executor.poll(now, out)?;
        if now.mono_us < self.archivist_stuck_until_us {
            return Ok(again_us.min(self.archivist_stuck_until_us));
        }
        let its_us = self.archivist.poll(now.mono_us).unwrap_or(Micros::MAX);
        Ok(if self.archivist.hand_back() { now.mono_us } else { again_us.min(its_us) })
    }

    fn status(&self, now: Now) -> Status {
        self.executor.status(now).join(self.archivist.status())
    }
}
