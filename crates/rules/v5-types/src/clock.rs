//! What nodes tell each other of the venue's clock. It never goes back.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Epoch, Micros};

/// The longest leap that a start makes by itself. If it was wrong, easing it away takes twice as long.
pub const LONGEST_LEAP_MS: u64 = 300_000;

/// How the venue's clock stands to the replicas' wall clocks. Each seal states it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClockState {
    /// It keeps pace with real time.
    #[default]
    Steady,
    /// A cold start found them too far ahead to follow. Only cancels and exits run, until the operator confirms the
    /// leap or they come back.
    Unconfirmed,
    /// It is ahead of them, and runs at half speed until it no longer is.
    Easing,
}

impl ClockState {
    /// How far the clock moves in this much real time.
    #[inline]
    pub fn pace(self, real_us: Micros) -> Micros {
        if self == Self::Easing { real_us / 2 } else { real_us }
    }
}

/// What a clock read. It may have stood still before a cold start, and a restore undoes what it did. So readings
/// compare only if they have the same `epoch` and `start`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reading {
    pub epoch: Epoch,
    /// The number of the term of that epoch's last cold start, or 0.
    pub start: u64,
    pub state: ClockState,
    /// In Unix microseconds.
    pub time_us: Micros,
}
