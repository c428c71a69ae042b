//! When a message reached its gateway, by the venue's clock.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::UnixMillis;

/// Messages that arrive within one tick count as simultaneous.
pub const TICK_MS: u64 = 2;

/// The low 16 bits of the number of a tick. They repeat after 131 s, long after any key's deadline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp(pub u16);

impl Stamp {
    pub fn at(time: UnixMillis) -> Self {
        Self((time / TICK_MS) as u16)
    }

    /// The start of the tick with this stamp that is nearest to `near`.
    #[inline]
    pub fn time(self, near: UnixMillis) -> UnixMillis {
        let ahead = self.0.wrapping_sub(Self::at(near).0) as i16;
        (near / TICK_MS).saturating_add_signed(ahead.into()).saturating_mul(TICK_MS)
    }
}
