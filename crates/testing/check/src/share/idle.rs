//! Test 2: in every 100 ms within 2 s either side, all that was offered fitted in half the capacity.

use tidewater_types::Micros;

use super::{CONTEXT_US, TENTH_US, running_totals};
use crate::capacity::Capacity;
use crate::records::Offer;
use crate::run::CONTEXT_SECONDS;

/// The windows move in steps of 1 ms.
pub(super) struct IdleTest {
    start_us: Micros,
    /// Cost in each millisecond, from 2 s before the second being judged to 2 s after it.
    offered: Vec<u64>,
}

impl IdleTest {
    const CONTEXT_MS: usize = CONTEXT_SECONDS * 1000;
    const WINDOW_MS: usize = 100;

    pub fn new(start_us: Micros) -> Self {
        Self { start_us, offered: vec![0; 2 * Self::CONTEXT_MS + 1000] }
    }

    pub fn count(&mut self, offer: &Offer) {
        self.offered[((offer.sent_us + CONTEXT_US - self.start_us) / 1000) as usize] += u64::from(offer.cost);
    }

    pub fn finish(self, capacity: &Capacity) -> impl Fn(Micros) -> bool + use<> {
        let offered = running_totals(self.offered.into_iter());
        let windows = offered.windows(Self::WINDOW_MS + 1).map(|totals| totals[Self::WINDOW_MS] - totals[0]);
        let busy = running_totals(windows.zip(0..).map(|(offered, ms): (u64, u64)| {
            let start_us = (self.start_us + ms * 1000).saturating_sub(CONTEXT_US);
            u64::from(2.0 * offered as f64 > capacity.total(start_us..start_us + TENTH_US))
        }));
        move |sent_us| {
            let first = ((sent_us - self.start_us) / 1000) as usize;
            busy[first] == busy[first + 2 * Self::CONTEXT_MS - Self::WINDOW_MS + 2]
        }
    }
}
