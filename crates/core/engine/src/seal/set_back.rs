//! What each owner does when the [clock](crate::clock) is set back.

use tidewater_types::peer::ClockOrder;

use crate::Engine;
use crate::clock::SetBack;
use crate::fences::Fences;

impl Engine {
    /// Where the open block leaves the clock, if that is in the past.
    pub(super) fn set_back_due(&self) -> Option<SetBack> {
        self.clock.way_back().filter(|_| self.block.begins_epoch())
    }

    /// Call only between blocks, when no key is queued.
    pub(super) fn set_back(&mut self, back: SetBack) {
        self.clock.set_back(back, self.keys.times());
        self.controls.set_back(back);
        self.keys.set_back(back.to, self.clock.set_backs());
        self.markets.set_back(back);
        self.access.set_back(back);
        self.fences = Fences::default();
        self.books.advance(back.to);
    }

    /// How many times the clock has been set back. The archive files keys by that and their creation times.
    pub fn set_backs(&self) -> u32 {
        self.clock.set_backs()
    }

    /// What the primary should do with the clock. The operator's command is given only once.
    pub fn take_clock_order(&mut self) -> Option<ClockOrder> {
        self.clock.take_order()
    }
}
