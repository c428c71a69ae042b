//! Stale fills: those whose maker had sent a cancel, within its share, before the taker sent its order.

use std::sync::atomic::{AtomicU64, Ordering};

use tidewater_types::Micros;

use crate::run::Run;

/// For each fill, when the maker's cancel and the taker's order were first sent.
pub(crate) struct StaleFills(Vec<[AtomicU64; 2]>);

const NEVER: Micros = Micros::MAX;

impl StaleFills {
    pub fn new(fills: u32) -> Self {
        Self((0..fills).map(|_| [NEVER, NEVER].map(AtomicU64::new)).collect())
    }

    pub fn cancel_sent(&self, fill: u32, sent_us: Micros) {
        self.0[fill as usize][0].store(sent_us, Ordering::Relaxed);
    }

    pub fn take_sent(&self, fill: u32, sent_us: Micros) {
        self.0[fill as usize][1].store(sent_us, Ordering::Relaxed);
    }

    /// The stale fills of the measured time whose cancel had at least this head start.
    pub fn count(&self, run: &Run, head_start_us: Micros) -> u64 {
        let times = self.0.iter().map(|times| times.each_ref().map(|time| time.load(Ordering::Relaxed)));
        let stale = |&[cancel_us, take_us]: &[Micros; 2]| {
            run.is_measured(take_us) && cancel_us < take_us && take_us - cancel_us >= head_start_us
        };
        times.filter(stale).count() as u64
    }
}
