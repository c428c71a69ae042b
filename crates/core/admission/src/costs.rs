//! What each holder's messages have lately cost, against their list price. It is shown, and decides nothing.

use tidewater_types::peer::Bill;
use tidewater_types::{Class, HolderId, Micros};

use crate::recent::Recent;
use crate::window::Periods;

const PERIOD_US: Micros = 1_000_000;

pub struct Costs {
    percents: Recent<(HolderId, Class), u32>,
    periods: Periods,
}

impl Costs {
    pub fn new() -> Self {
        Self { percents: Recent::default(), periods: Periods::new(PERIOD_US) }
    }

    pub fn roll(&mut self, now_us: Micros) {
        self.percents.end_periods(self.periods.roll(now_us));
    }

    pub fn note(&mut self, Bill { holder, class, listed, extra, .. }: Bill) {
        let percent = 100 + 100 * u64::from(extra) / u64::from(listed.max(1));
        *self.percents.entry((holder, class), |_| {}) = percent.try_into().unwrap_or(u32::MAX);
    }

    pub fn percent(&self, holder: HolderId, class: Class) -> u32 {
        self.percents.get((holder, class)).map_or(100, |(&percent, _)| percent)
    }
}
