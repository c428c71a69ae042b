//! A row's place in its table.

/// It differs between replicas, so it must decide nothing. Outside `store` it therefore has no number, order,
/// hash or encoding: it can only be kept, compared with another, and used to reach its row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Slot(pub(super) u32);

/// No row, or no guess.
pub const NONE: Slot = Slot(u32::MAX);

impl Default for Slot {
    fn default() -> Self {
        NONE
    }
}

/// Rows that are never removed, and are numbered from 0 as they are added. Every replica has them in that order.
pub trait Numbered {}

/// What reaches a row of type `T`.
pub trait Address<T>: Copy {
    fn slot(self) -> Slot;
}

impl<T> Address<T> for Slot {
    #[inline(always)]
    fn slot(self) -> Slot {
        self
    }
}

impl<T: Numbered> Address<T> for u32 {
    #[inline(always)]
    fn slot(self) -> Slot {
        Slot(self)
    }
}
