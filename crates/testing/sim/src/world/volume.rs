//! The device under all of a replica's folders, which may write only so fast.

use tidewater_types::Micros;

/// A longer write takes turns with those of the replica's other nodes. A real archive syncs in pieces of this size.
const PIECE_BYTES: u64 = 128 << 10;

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

    /// Begins a write. Returns how long its first piece takes, and how many bytes are then left.
    pub(super) fn write(&mut self, now_us: Micros, bytes: u64) -> (Micros, u64) {
        if now_us >= self.capped_until_us || bytes == 0 {
            return (0, 0);
        }
        let piece_bytes = bytes.min(PIECE_BYTES);
        self.free_us = self.free_us.max(now_us) + piece_bytes * 1_000_000 / self.bytes_per_s;
        (self.free_us.min(self.capped_until_us) - now_us, bytes - piece_bytes)
    }
}
