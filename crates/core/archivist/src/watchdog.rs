//! Tells the executor when its archivist has stopped reading, as on a disk that hangs. Reads are then refused at once, so that
//! gateways ask another node.

use std::collections::VecDeque;

use tidewater_types::machine::Outbox;
use tidewater_types::peer::{ANSWER_TIMEOUT_US, ToGateway};
use tidewater_types::{Micros, NodeId};

const PATIENCE_US: Micros = 1_000_000;
/// So many blocks must have been sealed meanwhile, so a pause of the whole process or venue does not count.
const PATIENCE_BLOCKS: u64 = 16;
const MOST_REMEMBERED: usize = 64 << 10;

/// What to tell a gateway whose read cannot be done here.
pub type Refusal = (NodeId, ToGateway);

#[derive(Default)]
pub struct Watchdog {
    /// The archivist's count, with when it last rose and the blocks since.
    beats: u64,
    beat_us: Micros,
    blocks: u64,
    /// The time since then, once that is too long.
    stuck_us: Option<Micros>,
    /// For the reads that may be unanswered, each with when its gateway gives up.
    asked: VecDeque<(Micros, Refusal)>,
}

impl Watchdog {
    pub fn note_block(&mut self) {
        self.blocks += 1;
    }

    /// Says whether the read may go to the archivist, and refuses it if not.
    pub fn admit(&mut self, refusal: Refusal, out: &mut Outbox) -> bool {
        if self.is_stuck() {
            out.send(refusal.0, refusal.1);
        } else if self.asked.len() < MOST_REMEMBERED {
            self.asked.push_back((self.beat_us + PATIENCE_US + ANSWER_TIMEOUT_US, refusal));
        }
        !self.is_stuck()
    }

    pub fn poll(&mut self, beats: u64, now_us: Micros, out: &mut Outbox) {
        if std::mem::replace(&mut self.beats, beats) != beats {
            (self.beat_us, self.blocks) = (now_us, 0);
        }
        let silent_us = now_us - self.beat_us;
        self.stuck_us = (silent_us >= PATIENCE_US && self.blocks >= PATIENCE_BLOCKS).then_some(silent_us);
        while self.asked.pop_front_if(|(until_us, _)| *until_us <= now_us).is_some() {}
        if self.is_stuck() {
            // A gateway passes over the second answer to a question.
            self.asked.drain(..).for_each(|(_, (gateway, refusal))| out.send(gateway, refusal));
        }
    }

    pub fn is_stuck(&self) -> bool {
        self.stuck_us.is_some()
    }

    /// For longer than any reader waits, so the operator should know.
    pub fn is_hung(&self) -> bool {
        self.stuck_us >= Some(ANSWER_TIMEOUT_US)
    }
}
