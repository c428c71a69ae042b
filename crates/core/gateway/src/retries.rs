//! Bounds the copies that use no share: each waits for a look-up, and admission never refuses it.

use tidewater_types::HolderId;

use crate::Map;
use crate::limits::{MAX_OVERDUE_PER_HOLDER, MAX_RETRIES};

/// Why a copy waits for a look-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Retry {
    /// It came after its key's deadline.
    Overdue,
    /// A batch already holds its key.
    Batched,
}

#[derive(Default)]
pub struct Retries {
    waiting: Map<(HolderId, Retry), u32>,
    total: u32,
}

impl Retries {
    /// Takes a place, if the holder has fewer than are left. However many holders flood, there is then
    /// always room for one that has fewer than they do.
    pub fn enter(&mut self, holder: HolderId, retry: Retry) -> bool {
        let left = MAX_RETRIES - self.total;
        let most = if retry == Retry::Overdue { left.min(MAX_OVERDUE_PER_HOLDER) } else { left };
        let waiting = self.waiting.entry((holder, retry)).or_default();
        let fits = *waiting < most;
        *waiting += u32::from(fits);
        self.total += u32::from(fits);
        fits
    }

    pub fn leave(&mut self, holder: HolderId, retry: Retry) {
        *self.waiting.get_mut(&(holder, retry)).expect("it entered") -= 1;
        self.total -= 1;
    }
}
