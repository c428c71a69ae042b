//! Stale fills: those whose maker had sent a cancel, within its share, before the taker sent its order.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use tidewater_types::Micros;

use crate::run::Run;

pub(crate) struct StaleFills {
    /// For each fill, when the maker's cancel and the taker's order were first sent.
    sent_us: Vec<[AtomicU64; 2]>,
    /// The head start of each that was stale by arrival at the gateways.
    by_arrival_ms: Mutex<Vec<u64>>,
}

const NEVER: Micros = Micros::MAX;

impl StaleFills {
    pub fn new(fills: u32) -> Self {
        let sent_us = (0..fills).map(|_| [NEVER, NEVER].map(AtomicU64::new)).collect();
        Self { sent_us, by_arrival_ms: Mutex::default() }
    }

    pub fn overtaken(&self, head_start_ms: u64) {
        self.by_arrival_ms.lock().expect("no holder panics").push(head_start_ms);
    }

    pub fn count_by_arrival(&self, least_ms: u64) -> u64 {
        self.by_arrival_ms.lock().expect("no holder panics").iter().filter(|&&ms| ms >= least_ms).count()
            as u64
    }

    pub fn cancel_sent(&self, fill: u32, sent_us: Micros) {
        self.sent_us[fill as usize][0].store(sent_us, Ordering::Relaxed);
    }

    pub fn take_sent(&self, fill: u32, sent_us: Micros) {
        self.sent_us[fill as usize][1].store(sent_us, Ordering::Relaxed);
    }

    /// The stale fills of the measured time whose cancel had at least this head start.
    pub fn count(&self, run: &Run, head_start_us: Micros) -> u64 {
        let times =
            self.sent_us.iter().map(|times| times.each_ref().map(|time| time.load(Ordering::Relaxed)));
        let stale = |&[cancel_us, take_us]: &[Micros; 2]| {
            run.is_measured(take_us) && cancel_us < take_us && take_us - cancel_us >= head_start_us
        };
        times.filter(stale).count() as u64
    }
}
