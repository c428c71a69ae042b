//! Fetches a snapshot from the first peer that has one, a window of chunks at a time.

use tidewater_policy::failover::UsualWait;
use tidewater_types::machine::Context;
use tidewater_types::peer::{StateOffer, ToExecutor};
use tidewater_types::{Micros, NodeId};

use crate::transfer::{Arrival, Downloaded, Transfer};

const ASK_AGAIN_US: Micros = 20_000;
/// How long a server may be silent, beyond a few round trips. It doubles whenever all have been.
const PATIENCE_US: Micros = 400_000;
/// How long a server may promise a snapshot. It may be far behind itself, or have a slow disk.
const PROMISE_US: Micros = 15_000_000;

enum Stage {
    /// Go to the next server at this time.
    Leaving(Micros),
    /// Ask this server at this time.
    Waiting(Micros),
    Asked,
    /// The snapshot at the anchor with this index.
    Reading(u64, Transfer),
}

pub struct Download {
    source_peers: Vec<NodeId>,
    at: usize,
    stage: Stage,
    wait: UsualWait,
    arrived_us: Micros,
    heard_us: Micros,
}

impl Download {
    pub fn new(source_peers: Vec<NodeId>, round_trip_us: Micros) -> Self {
        let wait = UsualWait::new(0, PATIENCE_US + 4 * round_trip_us);
        Self {
            at: source_peers.len() - 1,
            source_peers,
            stage: Stage::Leaving(0),
            wait,
            arrived_us: 0,
            heard_us: 0,
        }
    }

    /// Drops what has come so far.
    pub fn forget(&mut self) {
        self.stage = Stage::Leaving(0);
    }

    /// Returns the file once its last chunk is here. If that is of no use, the next server is tried.
    pub fn handle_message(
        &mut self,
        from: NodeId,
        message: ToExecutor,
        now_us: Micros,
    ) -> Option<Downloaded> {
        if from != self.source_peers[self.at] {
            return None;
        }
        let leaving = Stage::Leaving(now_us + ASK_AGAIN_US);
        match (message, &mut self.stage) {
            (ToExecutor::StateOffer(offer), Stage::Asked) => {
                self.stage = match offer {
                    StateOffer::Ready { index, length } => {
                        Stage::Reading(index, Transfer::new(length, self.wait.patience_us(), now_us))
                    }
                    StateOffer::Soon if now_us < self.arrived_us + PROMISE_US => {
                        Stage::Waiting(now_us + ASK_AGAIN_US)
                    }
                    StateOffer::Soon | StateOffer::Nothing => leaving,
                };
            }
            (ToExecutor::StateChunk { index: of, offset, bytes }, Stage::Reading(index, transfer))
                if of == *index =>
            {
                match transfer.receive(now_us, offset, bytes) {
                    Arrival::More => {}
                    Arrival::Failed => self.stage = leaving,
                    Arrival::Whole(file) => {
                        self.stage = leaving;
                        return Some(file);
                    }
                }
            }
            _ => return None,
        }
        self.heard_us = now_us;
        None
    }

    pub fn link_up(&mut self, peer: NodeId) {
        if let Stage::Reading(_, transfer) = &mut self.stage
            && peer == self.source_peers[self.at]
        {
            transfer.resume();
        }
    }

    /// Asks for a snapshot with `request`, or for more of it. Returns when to call again.
    pub fn poll(&mut self, request: ToExecutor, context: &mut Context) -> Micros {
        let (now_us, server) = (context.now_us, self.source_peers[self.at]);
        let is_linked = context.links.contains(&server);
        if let Stage::Reading(index, transfer) = &mut self.stage
            && is_linked
        {
            let read = |offset, length| ToExecutor::ReadState { index: *index, offset, length };
            transfer.request(now_us, |offset, length| context.out.send(server, read(offset, length)));
        }
        let is_silent = now_us >= self.deadline_us();
        let leaves = match &self.stage {
            Stage::Leaving(at_us) => now_us >= *at_us,
            Stage::Reading(_, transfer) if transfer.received > 0 => is_silent,
            _ => is_silent || !is_linked,
        };
        if leaves {
            if is_silent
                && !matches!(self.stage, Stage::Leaving(_))
                && context.next_linked(&self.source_peers, self.at) <= Some(self.at)
            {
                self.wait.back_off();
            }
            self.stage = Stage::Leaving(now_us + ASK_AGAIN_US);
            if let Some(at) = context.next_linked(&self.source_peers, self.at) {
                (self.at, self.stage, self.arrived_us) = (at, Stage::Waiting(now_us), now_us);
            }
        }
        match self.stage {
            Stage::Leaving(at_us) => return at_us,
            Stage::Waiting(at_us) if now_us < at_us => return at_us,
            Stage::Waiting(_) => {
                context.out.send(self.source_peers[self.at], request);
                (self.stage, self.heard_us) = (Stage::Asked, now_us);
            }
            Stage::Asked | Stage::Reading(..) => {}
        }
        self.deadline_us()
    }

    fn deadline_us(&self) -> Micros {
        match &self.stage {
            Stage::Reading(_, transfer) => transfer.deadline_us(),
            _ => self.heard_us + self.wait.patience_us(),
        }
    }

    /// How long the server has taken, with the time that it may be silent.
    pub fn taken_us(&self, now_us: Micros) -> Micros {
        now_us - self.arrived_us + self.wait.patience_us()
    }

    pub fn describe(&self) -> String {
        match &self.stage {
            Stage::Reading(_, Transfer { length, received, .. }) => {
                format!("a snapshot from {}: {received} of {length} bytes", self.source_peers[self.at])
            }
            _ => "a peer to offer a snapshot".to_owned(),
        }
    }
}
