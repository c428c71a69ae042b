//! Follows a sample of a connection's replies through its backlog.

use std::collections::VecDeque;

use tidewater_gateway::Gateway;
use tidewater_net::mono_us;
use tidewater_types::{Class, Micros};

#[derive(Default)]
pub struct TimedReplies {
    written_bytes: usize,
    /// Each is in the socket once so many bytes are.
    waiting: VecDeque<(usize, Class, Micros)>,
}

impl TimedReplies {
    pub fn push(&mut self, backlog_bytes: usize, class: Class, since_us: Micros) {
        self.waiting.push_back((self.written_bytes + backlog_bytes, class, since_us));
    }

    #[inline]
    pub fn written(&mut self, bytes: usize, gateway: &mut Gateway) {
        self.written_bytes += bytes;
        let mut now_us = None;
        while let Some((_, class, since_us)) =
            self.waiting.pop_front_if(|(end, ..)| *end <= self.written_bytes)
        {
            gateway.note_reply_time(class, now_us.get_or_insert_with(mono_us).saturating_sub(since_us));
        }
    }
}
