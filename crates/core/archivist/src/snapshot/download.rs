//! Fetches a snapshot from the first peer that has one, a window of chunks at a time.

use std::io::{self, Read, Write};

use bytes::{Buf, Bytes};
use tidewater_policy::failover::UsualWait;
use tidewater_types::machine::Context;
use tidewater_types::peer::{StateOffer, ToExecutor};
use tidewater_types::{Micros, NodeId};

use super::server::CHUNK_BYTES;

const WINDOW_BYTES: u64 = 8 << 20;
const ASK_AGAIN_US: Micros = 20_000;
/// How long a server may be silent, beyond a few round trips. It doubles whenever all have been.
const PATIENCE_US: Micros = 400_000;
/// How long a server may promise a snapshot. It may be far behind itself, or have a slow disk.
const PROMISE_US: Micros = 15_000_000;

/// A whole snapshot file, not yet checked.
#[derive(Clone, Default)]
pub struct Downloaded(std::collections::VecDeque<Bytes>);

impl Downloaded {
    /// Returns the length.
    pub fn write_to(mut self, output: &mut dyn Write) -> io::Result<u64> {
        io::copy(&mut self, output)
    }
}

impl From<Vec<u8>> for Downloaded {
    fn from(file: Vec<u8>) -> Self {
        Self([file.into()].into())
    }
}

impl Read for Downloaded {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(chunk) = self.0.front_mut() else { return Ok(0) };
        let length = chunk.reader().read(buffer)?;
        self.0.pop_front_if(|chunk| chunk.is_empty());
        Ok(length)
    }
}

enum Stage {
    /// Go to the next server at this time.
    Leaving(Micros),
    /// Ask this server at this time.
    Waiting(Micros),
    Asked,
    Reading {
        index: u64,
        length: u64,
        requested: u64,
        received: u64,
        file: Downloaded,
    },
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
                    StateOffer::Ready { index, length } => Stage::Reading {
                        index,
                        length,
                        requested: 0,
                        received: 0,
                        file: Downloaded::default(),
                    },
                    StateOffer::Soon if now_us < self.arrived_us + PROMISE_US => {
                        Stage::Waiting(now_us + ASK_AGAIN_US)
                    }
                    StateOffer::Soon | StateOffer::Nothing => leaving,
                };
            }
            (
                ToExecutor::StateChunk { index: of, offset, bytes },
                Stage::Reading { index, length, received, file, .. },
            ) if (of, offset) == (*index, *received) => {
                *received += bytes.len() as u64;
                let (is_whole, is_short) = (*received >= *length, bytes.len() < CHUNK_BYTES);
                file.0.push_back(bytes);
                if is_whole || is_short {
                    let file = std::mem::take(file);
                    self.stage = leaving;
                    return is_whole.then_some(file);
                }
            }
            _ => return None,
        }
        self.heard_us = now_us;
        None
    }

    /// Asks for a snapshot with `request`, or for more of it. Returns when to call again.
    pub fn poll(&mut self, request: ToExecutor, context: &mut Context) -> Micros {
        let now_us = context.now_us;
        let is_silent = now_us >= self.heard_us + self.wait.patience_us();
        let leaves = match self.stage {
            Stage::Leaving(at_us) => now_us >= at_us,
            _ => is_silent || !context.links.contains(&self.source_peers[self.at]),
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
        let snapshot_server = self.source_peers[self.at];
        match &mut self.stage {
            Stage::Leaving(at_us) => return *at_us,
            Stage::Waiting(at_us) if now_us < *at_us => return *at_us,
            Stage::Waiting(_) => {
                context.out.send(snapshot_server, request);
                (self.stage, self.heard_us) = (Stage::Asked, now_us);
            }
            Stage::Asked => {}
            Stage::Reading { index, length, requested, received, .. } => {
                while *requested < (*length).min(*received + WINDOW_BYTES) {
                    context
                        .out
                        .send(snapshot_server, ToExecutor::ReadState { index: *index, offset: *requested });
                    *requested += CHUNK_BYTES as u64;
                }
            }
        }
        self.heard_us + self.wait.patience_us()
    }

    pub fn describe(&self) -> String {
        match &self.stage {
            Stage::Reading { length, received, .. } => {
                format!("a snapshot from {}: {received} of {length} bytes", self.source_peers[self.at])
            }
            _ => "a peer to offer a snapshot".to_owned(),
        }
    }
}
