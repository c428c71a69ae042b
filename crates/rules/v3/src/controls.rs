//! When the venue trades: the operator's stop, full disks, and the reopening after an outage.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::Record;
use tidewater_types::key::{KEY_FUTURE_MS, KEY_LIFETIME_MS};
use tidewater_types::risk::Control;
use tidewater_types::seal::Seal;
use tidewater_types::{HolderId, Key, MarketId, Rejection, UnixMillis};

use crate::Engine;
use crate::limits::*;
use crate::set_back::SetBack;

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
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Controls {
    pub stopped: bool,
    pub disks_full: bool,
    /// As the last seal had it.
    pub capacity: Option<u32>,
    /// The time of the last block in which makers could cancel. `None` before the first.
    pub traded_at: Option<UnixMillis>,
    pub reopening_until: UnixMillis,
    /// One of the first two has held since the last seal that found the venue open.
    pub was_closed: bool,
    pub liquidates_from: UnixMillis,
    /// The keys that decided settings, for as long as a smaller key can still run.
    pub decided: BTreeMap<Setting, Key>,
}

impl Controls {
    pub fn set_back(&mut self, back: SetBack) {
        self.traded_at = self.traded_at.map(|at| back.time(at));
        // Gateways start afresh, and for a second no key runs.
        self.reopening_until =
            back.time(self.reopening_until).max(back.to + KEY_FUTURE_MS + MIN_REOPENING_MS);
        self.liquidates_from = back.time(self.liquidates_from);
        self.decided.clear();
    }
}

impl Engine {
    /// The first step of a seal.
    pub(crate) fn follow_seal(&mut self, seal: &Seal) {
        let (controls, now) = (&mut self.totals.controls, self.now);
        // A cold start's block does not end the gap, but takes from before it may be waiting to run there.
        let traded_at = if seal.trading { controls.traded_at.replace(now) } else { controls.traded_at };
        if let Some(before) = traded_at
            && let gap = now.saturating_sub(before)
            && gap > MIN_OUTAGE_MS.max(seal.outage_ms.into())
        {
            let until = now.saturating_add(gap.clamp(MIN_REOPENING_MS, MAX_REOPENING_MS));
            controls.reopening_until = controls.reopening_until.max(until);
            // What the operator said before this outage was about another.
            let decided = controls.decided.entry(Setting::Reopening).or_default();
            *decided = Key::new(before, 0).max(*decided);
        }
        if std::mem::replace(&mut controls.capacity, seal.capacity) != seal.capacity {
            self.block.record(&Record::Capacity { per_s: seal.capacity });
        }
        controls.disks_full = seal.disks_full;
        let is_closed = controls.stopped || controls.disks_full;
        if std::mem::replace(&mut controls.was_closed, is_closed) && !is_closed {
            controls.liquidates_from = now.saturating_add(LIQUIDATION_PAUSE_MS);
        }
        // What is queued for this seal runs even if its deadline has passed since the last.
        let sealed = self.header.time;
        controls.decided.retain(|_, key| {
            key.deadline() >= sealed && key.created() <= now.saturating_add(KEY_LIFETIME_MS)
        });
    }

    /// What time and this block's prices change in each market.
    pub(crate) fn tend_markets(&mut self) {
        let now = self.now;
        for id in self.markets.ids() {
            if self.markets[id].prices.is_borne_out(now) {
                self.markets.change(id, |market| market.follow_pending(now));
            }
            if self.markets[id].old_leverages.any_ends(now) {
                self.markets.change(id, |market| market.old_leverages.end(now));
            }
            let market = &self.markets[id];
            if market.was_closed && (market.delisted || market.check_trading(now).is_ok()) {
                let from = now.saturating_add(LIQUIDATION_PAUSE_MS);
                self.markets.change(id, |market| (market.was_closed, market.liquidates_from) = (false, from));
            }
        }
        self.freeze_markets();
    }

    /// Whether the clock has entered a new period since the last block.
    pub(crate) fn has_entered(&self, period_ms: u64) -> bool {
        self.now / period_ms > self.header.time / period_ms
    }

    /// Whether orders and withdrawals may run at all.
    #[inline(always)]
    pub(crate) fn check_open(&self) -> Result<(), Rejection> {
        match self.totals.controls {
            Controls { disks_full: true, .. } => Err(Rejection::DisksFull),
            Controls { stopped: true, .. } => Err(Rejection::Stopped),
            _ => Ok(()),
        }
    }

    #[inline(always)]
    pub(crate) fn is_reopening(&self) -> bool {
        self.now < self.totals.controls.reopening_until
    }

    pub(crate) fn is_matching(&self) -> bool {
        self.check_open().is_ok() && !self.is_reopening()
    }

    pub(crate) fn is_liquidating(&self) -> bool {
        self.is_matching() && self.now >= self.totals.controls.liquidates_from
    }

    /// Whether positions in this market may be closed by force.
    pub(crate) fn liquidates_in(&self, market: MarketId) -> bool {
        let market = &self.markets[market];
        let has_price = market.delisted || market.check_trading(self.now).is_ok();
        self.is_liquidating() && has_price && self.now >= market.liquidates_from
    }

    pub(crate) fn check_not_future(&self, key: Key) -> Result<(), Rejection> {
        let is_future = key.created() > self.now.saturating_add(KEY_FUTURE_MS);
        if is_future { Err(Rejection::KeyInFuture) } else { Ok(()) }
    }

    /// A key from the future overtakes nothing. One can be left over from before the clock was corrected.
    pub(crate) fn is_overtaken(&self, key: Key, newest: Key) -> bool {
        key < newest && self.check_not_future(newest).is_ok()
    }

    /// Lets `key` decide a setting, unless a greater key has. Call it after every other check.
    pub(crate) fn decide(&mut self, setting: Setting, key: Key) -> Result<(), Rejection> {
        self.check_not_future(key)?;
        if self.totals.controls.decided.get(&setting).is_some_and(|&newest| self.is_overtaken(key, newest)) {
            return Err(Rejection::Superseded);
        }
        self.totals.controls.decided.insert(setting, key);
        Ok(())
    }

    pub(crate) fn control(&mut self, control: Control, key: Key) -> Result<(), Rejection> {
        match control {
            Control::StopTrading | Control::StartTrading => {
                self.decide(Setting::Stop, key)?;
                let controls = &mut self.totals.controls;
                controls.stopped = control == Control::StopTrading;
                controls.was_closed |= controls.stopped;
            }
            Control::Reopen { in_ms } => {
                self.decide(Setting::Reopening, key)?;
                self.totals.controls.reopening_until = self.now.saturating_add(in_ms.into());
            }
            Control::SetClock => self.clock_command = Some(self.header.height.epoch()),
            Control::SetTerms { market, terms } => self.set_terms(market, terms, key)?,
            Control::Delist { market, price } => self.delist(market, price)?,
        }
        Ok(())
    }
}
