//! How many bytes of heavy batches may lack a certificate: as many as get one in a round.
//!
//! While certificates take less than a round, the window grows by itself. When they take longer it shrinks, until the queues
//! on the way, wherever they are, hold one round's worth.

use std::collections::VecDeque;

use tidewater_policy::timers::Timers;
use tidewater_types::Micros;

/// The least rate that the window allows, about 300,000 packed cancels a second. So a burst need not wait for it to grow, and
/// a delay that is no queue, as on a busy host, cannot shut it.
const TRUSTED_BYTES_PER_US: u64 = 8;
/// The same once disks are seen to be the queue. Light batches wait for the same syncs.
const SLOW_DISKS_BYTES_PER_US: u64 = 1;
/// After so long with no heavy batch, no delay is of their making.
const IDLE_US: Micros = 1_000_000;

struct Flying {
    seq: u64,
    left_us: Micros,
    /// The lane's totals as it left.
    certified_bytes: u64,
    left_bytes: u64,
}

pub struct Window {
    /// As measured before the heavy batches began. A later figure would grow with the queue that it is to bound.
    round_us: Micros,
    uncertified: VecDeque<Flying>,
    left_bytes: u64,
    certified_bytes: u64,
    certified_us: Micros,
    /// What gets certified in a round, going by the last certificate.
    round_bytes: u64,
    /// The batches that this worker's own disk has yet to sync, and when each left.
    unsynced: VecDeque<(u64, Micros)>,
    /// A certificate has been overdue, and this worker's syncs have been slow ever since.
    are_disks_slow: bool,
}

impl Window {
    pub fn new(timers: &Timers) -> Self {
        Self {
            round_us: timers.certificate_us,
            uncertified: VecDeque::new(),
            left_bytes: 0,
            certified_bytes: 0,
            certified_us: 0,
            round_bytes: 0,
            unsynced: VecDeque::new(),
            are_disks_slow: false,
        }
    }

    pub fn has_room(&self) -> bool {
        let least_per_us = if self.are_disks_slow { SLOW_DISKS_BYTES_PER_US } else { TRUSTED_BYTES_PER_US };
        self.left_bytes - self.certified_bytes < self.round_bytes.max(least_per_us * self.round_us)
    }

    /// When the last certificate came.
    pub fn certified_us(&self) -> Micros {
        self.certified_us
    }

    /// The bytes and the length of a round.
    pub fn last_round(&self) -> (u64, Micros) {
        (self.round_bytes, self.round_us)
    }

    pub fn note_left(&mut self, now_us: Micros, seq: u64, bytes: u64) {
        self.left_bytes += bytes;
        let Self { certified_bytes, left_bytes, .. } = *self;
        self.uncertified.push_back(Flying { seq, left_us: now_us, certified_bytes, left_bytes });
        self.unsynced.push_back((seq, now_us));
    }

    /// The lane is certified up to one batch, and on this worker's disk up to another.
    pub fn follow(&mut self, now_us: Micros, certified: u64, synced: u64, timers: &Timers) {
        if let Some(&(oldest, left_us)) = self.unsynced.front() {
            if now_us > left_us + self.round_us / 4 {
                self.are_disks_slow |=
                    self.uncertified.front().is_some_and(|it| now_us > it.left_us + self.round_us);
            } else if oldest <= synced {
                self.are_disks_slow = false;
            }
        }
        while self.unsynced.pop_front_if(|(seq, _)| *seq <= synced).is_some() {}
        while let Some(batch) = self.uncertified.pop_front_if(|it| it.seq <= certified) {
            let took_us = (now_us - batch.left_us).max(1);
            self.round_bytes = (batch.left_bytes - batch.certified_bytes) * self.round_us / took_us;
            (self.certified_bytes, self.certified_us) = (batch.left_bytes, now_us);
        }
        if self.uncertified.is_empty() && now_us > self.certified_us + IDLE_US {
            (self.round_us, self.are_disks_slow) = (timers.certificate_us, false);
        }
    }
}
