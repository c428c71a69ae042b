//! The venue's clock, which anchors move and which never goes back, and timers on it.

mod spent;
mod timers;

use tidewater_types::key::KEY_FUTURE_MS;
pub use tidewater_types::key::KEY_LEAD_MS;
use tidewater_types::peer::ClockOrder;
use tidewater_types::{Height, Key, Rejection, UnixMillis};

use self::spent::Spent;
pub use self::timers::Timers;
use crate::store::{Visit, Whole};

pub struct Clock {
    // State. A snapshot has the time in its header.
    now: UnixMillis,
    spent: Spent,

    /// Not state: the block in which the operator has asked for the clock to be set.
    command: Option<Height>,
}

impl Clock {
    pub fn at(now: UnixMillis) -> Self {
        Self { now, spent: Spent::default(), command: None }
    }

    pub fn sections(&mut self, visit: &mut Visit) {
        visit("spent", &mut Whole(&mut self.spent));
    }

    #[inline(always)]
    pub fn now(&self) -> UnixMillis {
        self.now
    }

    #[inline]
    pub fn advance(&mut self, time: UnixMillis) {
        self.now = self.now.max(time);
    }

    /// Whether the key is from before older rules set the clock back. It can no longer run.
    #[inline(always)]
    pub fn is_spent(&self, key: Key) -> bool {
        self.spent.contains(key)
    }

    pub fn check_not_future(&self, key: Key) -> Result<(), Rejection> {
        let is_future = key.created() > self.now.saturating_add(KEY_FUTURE_MS);
        if is_future { Err(Rejection::KeyInFuture) } else { Ok(()) }
    }

    /// A key from the future overtakes nothing. Older rules may have left one.
    pub fn is_overtaken(&self, key: Key, newest: Key) -> bool {
        key < newest && self.check_not_future(newest).is_ok()
    }

    pub fn set_backs(&self) -> u32 {
        self.spent.set_backs
    }

    pub fn ask_to_be_set(&mut self, height: Height) {
        self.command = Some(height);
    }

    /// The operator's command is given only once.
    pub fn take_order(&mut self) -> Option<ClockOrder> {
        self.command
            .take()
            .map(ClockOrder::Set)
            .or_else(|| self.spent.end_after(self.now).map(ClockOrder::SkipTo))
    }
}
