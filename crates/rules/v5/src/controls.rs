//! When the venue trades: the operator's stop, full disks, an unconfirmed leap of the clock, and the reopening after an outage.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::Record;
use tidewater_types::clock::ClockState;
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::seal::Seal;
use tidewater_types::{HolderId, Key, MarketId, Rejection, UnixMillis};

use crate::block::OpenBlock;
use crate::clock::Clock;
use crate::limits::{LIQUIDATION_PAUSE_MS, MAX_REOPENING_MS, MIN_REOPENING_MS};

/// Something that the operator sets. Of two messages that set it, the one with the greater key stands.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Setting {
    Stop,
    Reopening,
    Halt(MarketId),
    Terms(MarketId),
    Weight(HolderId),
    Capacity,
    Budgets,
    Tiers(MarketId),
    Fees(HolderId),
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Controls {
    stopped: bool,
    disks_full: bool,
    /// As the last seal had it.
    capacity: Option<u32>,
    /// The time of the last block in which makers could cancel. `None` before the first.
    traded_at: Option<UnixMillis>,
    reopening_until: UnixMillis,
    /// The venue has been closed since the last seal that found the venue open.
    was_closed: bool,
    liquidates_from: UnixMillis,
    /// The keys that decided settings, for as long as a smaller key can still run.
    decided: BTreeMap<Setting, Key>,
    /// The last seal found the clock [unconfirmed](ClockState::Unconfirmed).
    awaits_clock: bool,
}

impl Controls {
    /// The first step of a seal.
    pub fn follow_seal(&mut self, seal: &Seal, now: UnixMillis, block: &mut OpenBlock) {
        // A cold start's block does not end the gap, but takes from before it may be waiting to run there.
        let traded_at = if seal.trading { self.traded_at.replace(now) } else { self.traded_at };
        let gap_ms = traded_at.map(|before| now - before).filter(|&it| it > seal.outage_after_ms());
        let outage_ms = gap_ms.unwrap_or(0).max(seal.blocked_ms.into());
        if outage_ms > 0 {
            let until = now.saturating_add(outage_ms.clamp(MIN_REOPENING_MS, MAX_REOPENING_MS));
            self.reopening_until = self.reopening_until.max(until);
            // What the operator said before this outage was about another.
            let decided = self.decided.entry(Setting::Reopening).or_default();
            *decided = Key::new(now.saturating_sub(outage_ms), 0).max(*decided);
        }
        if std::mem::replace(&mut self.capacity, seal.capacity) != seal.capacity {
            block.record(&Record::Capacity { per_s: seal.capacity });
        }
        (self.disks_full, self.awaits_clock) = (seal.disks_full, seal.clock == ClockState::Unconfirmed);
        let is_closed = self.check_open().is_err();
        if std::mem::replace(&mut self.was_closed, is_closed) && !is_closed {
            self.liquidates_from = now.saturating_add(LIQUIDATION_PAUSE_MS);
        }
        // What is queued for this seal runs even if its deadline has passed since the last.
        let sealed = block.parent().time;
        self.decided.retain(|_, key| {
            key.deadline() >= sealed && key.created() <= now.saturating_add(KEY_LIFETIME_MS)
        });
    }

    /// Whether orders and withdrawals may run at all.
    #[inline(always)]
    pub fn check_open(&self) -> Result<(), Rejection> {
        match self {
            Self { disks_full: true, .. } => Err(Rejection::DisksFull),
            Self { stopped: true, .. } | Self { awaits_clock: true, .. } => Err(Rejection::Stopped),
            _ => Ok(()),
        }
    }

    #[inline(always)]
    pub fn is_reopening(&self, now: UnixMillis) -> bool {
        now < self.reopening_until
    }

    pub fn is_matching(&self, now: UnixMillis) -> bool {
        self.check_open().is_ok() && !self.is_reopening(now)
    }

    pub fn is_liquidating(&self, now: UnixMillis) -> bool {
        self.is_matching(now) && now >= self.liquidates_from
    }

    /// Lets `key` decide a setting, unless a greater key has. Call it after every other check.
    pub fn decide(&mut self, setting: Setting, key: Key, clock: &Clock) -> Result<(), Rejection> {
        clock.check_not_future(key)?;
        if self.decided.get(&setting).is_some_and(|&newest| clock.is_overtaken(key, newest)) {
            return Err(Rejection::Superseded);
        }
        self.decided.insert(setting, key);
        Ok(())
    }

    pub fn set_stopped(&mut self, stopped: bool) {
        self.stopped = stopped;
        self.was_closed |= stopped;
    }

    pub fn reopen_at(&mut self, time: UnixMillis) {
        self.reopening_until = time;
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped || self.awaits_clock
    }

    pub fn awaits_clock(&self) -> bool {
        self.awaits_clock
    }

    #[inline]
    pub fn are_disks_full(&self) -> bool {
        self.disks_full
    }

    pub fn reopening_until(&self, now: UnixMillis) -> Option<UnixMillis> {
        self.is_reopening(now).then_some(self.reopening_until)
    }
}
