//! Estimates how long a connection's input lay in its socket. The kernel does not say when each byte came, so each is taken to
//! have come halfway between the last look that did not find it and the first that did.

use std::collections::VecDeque;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};

use nix::libc;
use tidewater_types::Micros;

/// Looks that are remembered. Input beyond them is found by a later one.
const MOST_LOOKS: usize = 256;

#[derive(Default)]
pub struct Unread {
    looked_us: Micros,
    /// The input that no look has counted came between these times.
    came_us: Range<Micros>,
    /// For a socket that one read did not empty: the bytes that each look found, and when they came.
    found: VecDeque<(usize, Range<Micros>)>,
    found_bytes: usize,
}

impl Unread {
    /// The socket was empty at `since_us`, and now is not.
    pub fn notice(&mut self, since_us: Micros, now_us: Micros) {
        (self.looked_us, self.came_us) = (now_us, since_us..now_us);
    }

    /// No input that waits came before this.
    pub fn since_us(&self) -> Micros {
        self.found.front().map_or(self.came_us.start, |(_, came_us)| came_us.start)
    }

    /// Returns when the bytes of a read came, on average. It left `waiting_bytes` in the socket.
    pub fn read(&mut self, now_us: Micros, read_bytes: usize, waiting_bytes: usize) -> Micros {
        if self.found.is_empty() && waiting_bytes == 0 {
            return middle(&self.came_us);
        }
        let new_bytes = (read_bytes + waiting_bytes).saturating_sub(self.found_bytes);
        if self.found.len() < MOST_LOOKS {
            let came_us = if self.found.is_empty() { self.came_us.clone() } else { self.looked_us..now_us };
            self.found.extend((new_bytes > 0).then_some((new_bytes, came_us)));
            (self.found_bytes, self.looked_us) = (self.found_bytes + new_bytes, now_us);
        }
        let (mut taken_bytes, mut sum_us) = (0, 0);
        while taken_bytes < read_bytes
            && let Some((bytes, came_us)) = self.found.front_mut()
        {
            let part = (*bytes).min(read_bytes - taken_bytes);
            (*bytes, taken_bytes) = (*bytes - part, taken_bytes + part);
            sum_us += part as Micros * now_us.saturating_sub(middle(came_us));
            self.found.pop_front_if(|(bytes, _)| *bytes == 0);
        }
        self.found_bytes -= taken_bytes;
        if waiting_bytes == 0 {
            (self.found, self.found_bytes) = Default::default();
        }
        self.came_us = self.looked_us..now_us;
        now_us - sum_us / taken_bytes.max(1) as Micros
    }
}

fn middle(span_us: &Range<Micros>) -> Micros {
    span_us.start.midpoint(span_us.end)
}

/// What the kernel holds of a socket's input.
#[allow(unsafe_code)]
pub fn waiting_bytes(socket: &impl AsRawFd) -> usize {
    let (socket, mut bytes): (RawFd, libc::c_int) = (socket.as_raw_fd(), 0);
    // SAFETY: the kernel writes one `c_int`, and only during the call. If it fails, it writes nothing.
    unsafe { libc::ioctl(socket, libc::FIONREAD, &raw mut bytes) };
    bytes.try_into().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_connections_input_came_halfway_through_the_time_that_nobody_looked() {
        let mut unread = Unread::default();
        unread.notice(1_000, 3_000);
        assert_eq!(unread.read(7_000, 40, 0), 2_000);
    }

    #[test]
    fn input_that_comes_faster_than_it_is_read_waits_longer_and_longer() {
        // 300 bytes come in each millisecond for 50 ms, and 100 are read.
        let mut unread = Unread::default();
        unread.notice(0, 1_000);
        for ms in 1..=150 {
            let came_us = unread.read(1_000 * ms, 100, 300 * ms.min(50) as usize - 100 * ms as usize);
            assert!(came_us.abs_diff(1_000 * ms / 3) <= 500, "{came_us} at {ms} ms");
            let next_came_us = 1_000 * ms / 3;
            assert!(
                ms == 150 || (next_came_us.saturating_sub(1_000)..=next_came_us).contains(&unread.since_us())
            );
        }
        unread.notice(200_000, 200_000);
        assert_eq!(unread.read(201_000, 100, 0), 200_000);
    }
}
