//! How many bytes of heavy batches may lack a certificate: as many as get one in a round.
//!
//! While certificates take less than a round, the window grows by itself. When they take longer it shrinks, until the queues
//! on the way, wherever they are, hold one round's worth.

use std::collections::VecDeque;

use tidewater_policy::timers::Timers;
use tidewater_types::Micros;

/// The least rate that the window allows, about 300,000 packed cancels a second. So a burst need not wait for it to grow, and
/// a delay that is no queue, as on a busy host, cannot shut it.
const TRUSTED_BYTES_PER_MS: u64 = 8_000;
/// Syncs are slow once a batch has been waiting for one for this part of the last round. A busy host delays one now and then.
const SLOW_PART: f64 = 0.4;
/// The most of a gap between two looks that counts. The rest is a stall of this process.
const LONGEST_LOOK_US: Micros = 10_000;
/// The same once disks are seen to be the queue. Light batches wait for the same syncs.
const SLOW_DISKS_BYTES_PER_MS: u64 = 1_000;
/// A round is then at most this much longer than the quickest certificate.
const SLOW_DISKS_QUEUE_US: Micros = 15_000;
/// The quickest is taken to get a microsecond slower in so many.
const FORGOTTEN_EVERY: Micros = 200;
/// Syncs may be quick only because the window has been small. So while they are, both of those double in each such time.
const QUICK_SYNCS_US: Micros = 100_000;
const MOST_DOUBLINGS: u64 = 5;
/// After so long with no heavy batch, no delay is of their making.
const IDLE_US: Micros = 1_000_000;

struct Flying {
    seq: u64,
    left_us: Micros,
    /// The lane's totals as it left.
    certified_bytes: u64,
    left_bytes: u64,
}

/// A certificate has been overdue while this worker's own sync was slow.
#[derive(Clone, Copy)]
struct SlowDisks {
    /// When its last slow sync since then was.
    seen_us: Micros,
    doublings: u64,
}

pub struct Window {
    /// It follows the primary's round trips, so a longer route gets a larger window. But those include syncs, so it stands
    /// still while heavy batches may be slowing the disks. It would grow with the queue that it is to bound.
    round_us: Micros,
    uncertified: VecDeque<Flying>,
    left_bytes: u64,
    certified_bytes: u64,
    certified_us: Micros,
    /// What gets certified in a round, going by the last certificate.
    round_bytes: u64,
    /// The least that a certificate has lately taken.
    quickest_us: Micros,
    /// The batches that this worker's own disk has yet to sync, and when each left.
    unsynced: VecDeque<(u64, Micros)>,
    /// The part of the time for which the oldest of those has lately been overdue, and when that was last looked at.
    overdue_part: (f64, Micros),
    slow_disks: Option<SlowDisks>,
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
            quickest_us: timers.certificate_us,
            unsynced: VecDeque::new(),
            overdue_part: (0.0, 0),
            slow_disks: None,
        }
    }

    pub fn has_room(&self) -> bool {
        self.left_bytes - self.certified_bytes < self.round_bytes.max(self.least_bytes())
    }

    fn least_bytes(&self) -> u64 {
        let per_ms =
            self.slow_disks.map_or(TRUSTED_BYTES_PER_MS, |it| SLOW_DISKS_BYTES_PER_MS << it.doublings);
        per_ms.min(TRUSTED_BYTES_PER_MS) * self.round_us / 1_000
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

    fn are_syncs_slow(&mut self, now_us: Micros) -> bool {
        let is_overdue =
            self.unsynced.front().is_some_and(|&(_, left_us)| now_us > left_us + self.round_us / 4);
        let (part, looked_us) = self.overdue_part;
        let span_us = (now_us - looked_us).min(if is_overdue { LONGEST_LOOK_US } else { Micros::MAX });
        let kept = (-(span_us as f64) / self.round_us as f64).exp();
        self.overdue_part = (kept * part + (1.0 - kept) * f64::from(is_overdue), now_us);
        is_overdue && self.overdue_part.0 > SLOW_PART
    }

    /// The lane is certified up to one batch, and on this worker's disk up to another.
    pub fn follow(&mut self, now_us: Micros, certified: u64, synced: u64, timers: &Timers) {
        let is_overdue = self.uncertified.front().is_some_and(|it| now_us > it.left_us + self.round_us);
        let is_slow = self.are_syncs_slow(now_us);
        let seen_us = self.slow_disks.map(|it| it.seen_us);
        let seen_us = if is_slow && (is_overdue || seen_us.is_some()) { Some(now_us) } else { seen_us };
        self.slow_disks = seen_us
            .map(|seen_us| SlowDisks { seen_us, doublings: (now_us - seen_us) / QUICK_SYNCS_US })
            .filter(|it| it.doublings < MOST_DOUBLINGS);
        while self.unsynced.pop_front_if(|(seq, _)| *seq <= synced).is_some() {}
        while let Some(batch) = self.uncertified.pop_front_if(|it| it.seq <= certified) {
            let took_us = (now_us - batch.left_us).max(1);
            self.quickest_us = took_us.min(self.quickest_us + (now_us - self.certified_us) / FORGOTTEN_EVERY);
            let round_us = match self.slow_disks {
                Some(it) => self.round_us.min(self.quickest_us + (SLOW_DISKS_QUEUE_US << it.doublings)),
                None => self.round_us,
            };
            self.round_bytes = (batch.left_bytes - batch.certified_bytes) * round_us / took_us;
            (self.certified_bytes, self.certified_us) = (batch.left_bytes, now_us);
        }
        let is_idle = self.uncertified.is_empty() && now_us > self.certified_us + IDLE_US;
        if is_idle || self.slow_disks.is_none() && self.overdue_part.0 < SLOW_PART {
            self.round_us = timers.certificate_us;
        }
    }
}
