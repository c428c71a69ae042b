//! The time that an executor's work takes, for stories in which it can be overloaded. In all others it takes none.
//!
//! Whatever passes between it and a gateway is charged by its length, so a new kind of question is never free.

use std::mem;

use tidewater_types::peer::{Message, ToPrimary};
use tidewater_types::{Micros, NodeId, codec};

/// So many bytes of a question cost as much as running an entry, since each key in it is looked up.
const ASKED_BYTES_PER_ENTRY: f64 = 40.0;
const SENT_BYTES_PER_ENTRY: f64 = 800.0;

#[derive(Clone, Default)]
pub struct Effort {
    /// How long it takes to run one entry.
    pub entry_us: f64,
    /// The work since the last poll.
    entries: f64,
    cost_done: u64,
}

impl Effort {
    pub(super) fn note_received(&mut self, from: NodeId, message: &Message) {
        if self.entry_us > 0.0 && matches!(from, NodeId::Gateway(_)) {
            self.entries += codec::encode(message).len() as f64 / ASKED_BYTES_PER_ENTRY;
        }
    }

    pub(super) fn note_sent(&mut self, message: &Message) {
        match message {
            Message::Primary(ToPrimary::Executed { done, .. }) => {
                self.entries += done.cost.saturating_sub(mem::replace(&mut self.cost_done, done.cost)) as f64;
            }
            Message::Gateway(_) if self.entry_us > 0.0 => {
                self.entries += codec::encode(message).len() as f64 / SENT_BYTES_PER_ENTRY;
            }
            _ => {}
        }
    }

    /// How long it is busy after this poll.
    pub(super) fn take_us(&mut self) -> Micros {
        (mem::take(&mut self.entries) * self.entry_us) as Micros
    }
}
