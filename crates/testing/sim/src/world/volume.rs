//! The device under all of a replica's folders, which may write only so fast.

use tidewater_types::Micros;

#[derive(Default)]
pub struct Volume {
    bytes_per_s: u64,
    capped_until_us: Micros,
    free_us: Micros,
}

impl Volume {
    pub fn cap(&mut self, bytes_per_s: u64, until_us: Micros) {
        (self.bytes_per_s, self.capped_until_us) = (bytes_per_s, until_us);
    }

    /// How long a write takes, behind those of the replica's other nodes.
    pub(super) fn write(&mut self, now_us: Micros, bytes: u64) -> Micros {
        if now_us >= self.capped_until_us || bytes == 0 {
            return 0;
        }
        self.free_us = self.free_us.max(now_us) + bytes * 1_000_000 / self.bytes_per_s;
        self.free_us.min(self.capped_until_us) - now_us
    }
}
