//! A link's cancels with keys from the future, which run while the clock is unconfirmed.
//!
//! Such a key is kept like any other, until the clock has passed its deadline. So it runs once, and keeps its outcome.

use tidewater_types::{Entry, UnixMillis};

use crate::Engine;
use crate::clock::KEY_LEAD_MS;

impl Engine {
    #[cold]
    pub(super) fn may_be_early(&self, entry: &Entry) -> bool {
        self.controls.awaits_clock() && entry.action.may_be_early() && self.access.is_link(entry.sender)
    }

    /// A key from after this time overtakes nothing. The clock was confirmed short of it, so its maker's was wrong.
    pub(crate) fn latest_heeded(&self) -> UnixMillis {
        if self.controls.awaits_clock() {
            UnixMillis::MAX
        } else {
            self.clock.now().saturating_add(KEY_LEAD_MS)
        }
    }
}
