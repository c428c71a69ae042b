//! The venue's clock, which anchors move, and timers on it.

mod set_back;
mod timers;

use std::ops::Range;

use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::peer::ClockOrder;
use tidewater_types::{Epoch, Key, Rejection, UnixMillis};

use self::set_back::Times;
pub use self::set_back::{KEY_LEAD_MS, SetBack};
pub use self::timers::Timers;
use crate::store::{Visit, Whole};

pub struct Clock {
    // State. A snapshot has the time in its header.
    now: UnixMillis,
    times: Times,

    // Of the open block.
    /// The time of the newest anchor, which may be before `now`.
    offered: UnixMillis,
    /// The epoch in which the operator has asked for the clock to be set.
    command: Option<Epoch>,
}

impl Clock {
    pub fn at(now: UnixMillis) -> Self {
        Self { now, times: Times::default(), offered: UnixMillis::MAX, command: None }
    }

    pub fn sections(&mut self, visit: &mut Visit) {
        visit("times", &mut Whole(&mut self.times));
    }

    #[inline(always)]
    pub fn now(&self) -> UnixMillis {
        self.now
    }

    #[inline]
    pub fn advance(&mut self, time: UnixMillis) {
        self.times.advance(self.now, time);
        (self.now, self.offered) = (self.now.max(time), time);
    }

    /// Whether the key is from before the clock was set back. It can no longer run.
    #[inline(always)]
    pub fn is_spent(&self, key: Key) -> bool {
        self.times.is_spent(key)
    }

    pub fn check_not_future(&self, key: Key) -> Result<(), Rejection> {
        let is_future = key.created() > self.now.saturating_add(KEY_FUTURE_MS);
        if is_future { Err(Rejection::KeyInFuture) } else { Ok(()) }
    }

    /// A key from the future overtakes nothing. One can be left over from before the clock was corrected.
    pub fn is_overtaken(&self, key: Key, newest: Key) -> bool {
        key < newest && self.check_not_future(newest).is_ok()
    }

    /// The way back to the newest anchor's time, if that is in the past.
    pub fn way_back(&self) -> Option<SetBack> {
        (self.offered < self.now).then_some(SetBack { from: self.now, to: self.offered })
    }

    /// `remembered` are the creation times of the keys that are about to be forgotten, in order.
    pub fn set_back(&mut self, back: SetBack, remembered: impl Iterator<Item = Range<UnixMillis>>) {
        self.now = back.to;
        self.times.set_back(back, remembered);
    }

    pub fn set_backs(&self) -> u32 {
        self.times.set_backs
    }

    pub fn ask_to_be_set(&mut self, epoch: Epoch) {
        self.command = Some(epoch);
    }

    /// The operator's command is given only once.
    pub fn take_order(&mut self) -> Option<ClockOrder> {
        self.command.take().map(ClockOrder::Set).or_else(|| self.times.order(self.now))
    }
}
