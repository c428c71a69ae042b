//! One reader's place in a series of blocks, and the window that holds its sender to the reader's pace.

use std::collections::VecDeque;

use tidewater_types::Height;

/// Nothing more is sent to a reader that has not acknowledged this much.
const WINDOW_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Stream {
    /// `None` once it has ended.
    pub next: Option<Height>,
    /// The height and size of each item that is not acknowledged.
    sent: VecDeque<(Height, usize)>,
    sent_bytes: usize,
}

impl Stream {
    /// Starts, restarts or ends it. What was sent counts against the window until it is acknowledged, since it may
    /// still be waiting in the link.
    pub fn restart(&mut self, from: Option<Height>) {
        self.next = from.map(|from| from.max(Height(1)));
    }

    /// The next item, if the window has room.
    pub fn due(&self) -> Option<Height> {
        self.next.filter(|_| self.sent_bytes < WINDOW_BYTES)
    }

    pub fn note_sent(&mut self, height: Height, bytes: usize) {
        self.sent.push_back((height, bytes));
        self.sent_bytes += bytes;
        self.next = Some(Height(height.0 + 1));
    }

    pub fn acknowledge(&mut self, height: Height) {
        while let Some((sent, bytes)) = self.sent.pop_front_if(|(sent, _)| *sent <= height) {
            self.sent_bytes -= bytes;
            // A restart may have asked for it again while it was on its way.
            self.next = self.next.map(|next| if next == sent { Height(sent.0 + 1) } else { next });
        }
    }
}
