//! The time that an executor's or a worker's work takes, for stories in which it can be overloaded. In all others it takes none.
//!
//! Whatever passes between an executor and a gateway is charged by its length, so a new kind of question is never free.

use std::mem;

use tidewater_types::machine::{Command, Outbox};
use tidewater_types::peer::{Message, ToPrimary};
use tidewater_types::{Micros, NodeId, codec};

/// So many bytes of a question cost as much as running an entry, since each key in it is looked up.
const ASKED_BYTES_PER_ENTRY: f64 = 40.0;
const SENT_BYTES_PER_ENTRY: f64 = 800.0;

#[derive(Clone, Default)]
pub struct Effort {
    /// How long it takes to run one entry.
    pub entry_us: f64,
    /// How long a worker takes to read one byte.
    pub byte_us: f64,
    /// The work since the last poll.
    entries: f64,
    bytes: f64,
    cost_done: u64,
    /// What it says leaves no sooner, since it speaks of work that ends then.
    pub(super) done_us: Micros,
    /// How long it was busy after the last poll.
    pub(super) turn_us: Micros,
}

impl Effort {
    pub(super) fn note_received(&mut self, from: NodeId, message: &Message) {
        if self.byte_us > 0.0 && !matches!(from, NodeId::Primary(_)) {
            self.bytes += codec::encode(message).len() as f64;
        }
        if self.entry_us > 0.0 && matches!(from, NodeId::Gateway(_)) {
            self.entries += codec::encode(message).len() as f64 / ASKED_BYTES_PER_ENTRY;
        }
    }

    /// Takes the output of a poll, before any of it is sent.
    pub(super) fn note_poll(&mut self, now_us: Micros, outbox: &Outbox) {
        for command in &outbox.0 {
            if let Command::Send(_, Message::Primary(ToPrimary::Executed { done, .. })) = command {
                self.entries += done.cost.saturating_sub(mem::replace(&mut self.cost_done, done.cost)) as f64;
            }
        }
        self.done_us = now_us + (self.entries * self.entry_us + self.bytes * self.byte_us) as Micros;
    }

    pub(super) fn note_sent(&mut self, message: &Message) {
        if self.entry_us > 0.0 && matches!(message, Message::Gateway(_)) {
            self.entries += codec::encode(message).len() as f64 / SENT_BYTES_PER_ENTRY;
        }
    }

    /// How long it is busy after this poll.
    pub(super) fn take_us(&mut self) -> Micros {
        self.turn_us = (mem::take(&mut self.entries) * self.entry_us
            + mem::take(&mut self.bytes) * self.byte_us) as Micros;
        self.turn_us
    }
}
