//! The notice of a cut in leverage: open positions keep the maintenance margin of the old terms for an hour.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::UnixMillis;

use crate::limits::MARGIN_NOTICE_MS;

/// Leverages above the terms', each with the time at which its notice ends. The highest is first, and ends first.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct OldLeverages(Vec<(u16, UnixMillis)>);

impl OldLeverages {
    #[inline]
    pub fn highest(&self) -> Option<u16> {
        self.0.first().map(|&(leverage, _)| leverage)
    }

    /// Follows a change of the terms' leverage.
    pub fn replace(&mut self, old: u16, new: u16, now: UnixMillis) {
        self.0.push((old, now.saturating_add(MARGIN_NOTICE_MS)));
        self.0.retain(|&(leverage, _)| leverage > new);
    }

    pub fn any_ends(&self, now: UnixMillis) -> bool {
        self.0.first().is_some_and(|&(_, until)| now >= until)
    }

    pub fn end(&mut self, now: UnixMillis) {
        self.0.retain(|&(_, until)| now < until);
    }
}
