//! Holds an emulated path's messages until they are due.

use std::collections::VecDeque;
use std::io;

use borsh::BorshDeserialize;
use tidewater_types::Micros;
use tidewater_types::peer::Message;

/// Past this, the path takes no more from its socket until some is delivered.
const MAX_HELD_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(crate) struct DelayLine {
    /// Each message with its due time and size, in the order sent.
    held: VecDeque<(Micros, usize, Message)>,
    held_bytes: usize,
}

impl DelayLine {
    /// `frame` holds a due time and a message.
    pub(crate) fn push(&mut self, frame: &[u8]) -> io::Result<()> {
        let (due_us, message) = <(Micros, Message)>::try_from_slice(frame)?;
        self.held_bytes += frame.len();
        self.held.push_back((due_us, frame.len(), message));
        Ok(())
    }

    pub(crate) fn pop_due(&mut self, now_us: Micros) -> Option<Message> {
        let (_, size, message) = self.held.pop_front_if(|(due_us, ..)| *due_us <= now_us)?;
        self.held_bytes -= size;
        Some(message)
    }

    pub(crate) fn next_due_us(&self) -> Option<Micros> {
        self.held.front().map(|&(due_us, ..)| due_us)
    }

    pub(crate) fn has_room(&self) -> bool {
        self.held_bytes < MAX_HELD_BYTES
    }
}
