//! A node's way to and from other replicas' sites, which all of its links share.

use tidewater_types::Micros;

/// A packet that would wait longer is dropped.
const BUFFER_US: f64 = 20_000.0;

/// One direction of it. Packets pass in the order that they come.
#[derive(Clone, Default)]
pub struct Port {
    bytes_per_us: f64,
    capped_until_us: Micros,
    free_us: f64,
}

impl Port {
    pub fn cap(&mut self, bytes_per_s: u64, until_us: Micros) {
        (self.bytes_per_us, self.capped_until_us) = (bytes_per_s as f64 / 1e6, until_us);
    }

    pub fn is_capped(&self, now_us: Micros) -> bool {
        now_us < self.capped_until_us
    }

    /// How long a packet takes to get through, unless the queue is full.
    pub fn pass(&mut self, now_us: Micros, bytes: u64) -> Option<Micros> {
        if !self.is_capped(now_us) {
            return Some(0);
        }
        let wait_us = (self.free_us - now_us as f64).max(0.0);
        (wait_us <= BUFFER_US).then(|| {
            let takes_us = wait_us + bytes as f64 / self.bytes_per_us;
            self.free_us = now_us as f64 + takes_us;
            takes_us as Micros
        })
    }
}
