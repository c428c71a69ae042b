//! From the oracles' median to the mark.
//!
//! The mark follows at once a price that is near every mark of the last second. Otherwise it moves only as far as all prices of
//! the last second agree, and the newest is *pending*. Liquidation also spares whoever is sound at those prices. So prices that are
//! wrong for less than a second close no sound position, however many they are and however small their steps.
//!
//! That second must have passed both in the venue and by the oracle's keys. A delay on the way would stretch a slip, and a
//! backlog or a leap of the oracle's clock would leave no time to put it right.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Price, Side, UnixMillis};

use super::market::Market;
use super::oracles::Vote;
use crate::limits::{FAR_PRICE_WAIT_MS, NEXT_PRICE_WAIT_MS, PRICE_SLOT_MS};

/// A time so long ago that the mark is stale.
pub const NEVER_MARKED: UnixMillis = 0;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Range {
    low: Price,
    high: Price,
}

impl Range {
    fn at(price: Price) -> Self {
        Self { low: price, high: price }
    }

    fn join(self, other: Self) -> Self {
        Self { low: self.low.min(other.low), high: self.high.max(other.high) }
    }

    fn nearest_to(self, price: Price) -> Price {
        price.clamp(self.low, self.high)
    }
}

/// When a price ran, and when its key was created.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Moment {
    pub ran: UnixMillis,
    pub made: UnixMillis,
}

pub(super) struct Reading {
    pub price: Price,
    pub as_of: Moment,
}

impl Moment {
    fn since(self, earlier: Self) -> u64 {
        self.ran.saturating_sub(earlier.ran).min(self.made.saturating_sub(earlier.made))
    }
}

/// The prices and the marks that stood until a later price came.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Replaced {
    at: Moment,
    prices: Range,
    marks: Range,
}

impl Replaced {
    fn join(self, later: Self) -> Self {
        Self { at: later.at, prices: self.prices.join(later.prices), marks: self.marks.join(later.marks) }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Prices {
    /// When the mark was last set.
    pub marked_at: UnixMillis,
    /// The time of the newest median.
    heard_at: UnixMillis,
    pub votes: Vec<Vote>,
    /// The newest median, unless that is the mark.
    pending: Option<Price>,
    /// In the last second, the oldest first.
    replaced: Vec<Replaced>,
}

impl Prices {
    pub fn new(marked_at: UnixMillis) -> Self {
        Self { marked_at, heard_at: 0, votes: Vec::new(), pending: None, replaced: Vec::new() }
    }

    pub fn pending(&self) -> Option<Price> {
        self.pending
    }

    /// Makes `price` the newest, and leaves it pending. Returns all that has stood in the second before it.
    fn replace(&mut self, price: Price, mark: Price, now: Moment) -> Replaced {
        self.replaced.retain(|it| now.since(it.at) < FAR_PRICE_WAIT_MS);
        let before = self.pending.replace(price).unwrap_or(mark);
        let newest = Replaced { at: now, prices: Range::at(before), marks: Range::at(mark) };
        match self.replaced.last_mut() {
            Some(last) if last.at.ran / PRICE_SLOT_MS == now.ran / PRICE_SLOT_MS => *last = last.join(newest),
            _ => self.replaced.push(newest),
        }
        self.replaced.iter().copied().fold(newest, Replaced::join)
    }
}

impl Market {
    pub fn set_mark(&mut self, price: Price, now: UnixMillis) {
        // Before its first mark it has no position for which liquidation would have to pause.
        self.was_closed |= self.is_stale(now) && self.prices.marked_at != NEVER_MARKED;
        (self.mark, self.prices.pending) = (price, None);
        self.prices.marked_at = self.prices.marked_at.max(self.prices.heard_at);
    }

    /// What a lot that is held long would gain by the pending price.
    pub fn pending_move(&self) -> i128 {
        self.prices.pending.map_or(0, |price| self.lot_value(price) - self.worth())
    }

    /// What a position of `lots` may count of that. No price frees margin in a frozen market.
    pub fn pending_gain(&self, lots: i64) -> i128 {
        let gain = i128::from(lots) * self.pending_move();
        if self.is_frozen() { gain.min(0) } else { gain }
    }

    /// The pending price, or the mark if the oracles have fallen silent, since only another price can make a pending one act.
    pub fn imminent_price(&self, now: UnixMillis) -> Price {
        let is_heard = now.saturating_sub(self.prices.heard_at) < NEXT_PRICE_WAIT_MS;
        self.prices.pending.filter(|_| is_heard).unwrap_or(self.mark)
    }

    /// A [`pending_gain`](Self::pending_gain), which is no gain unless that price is imminent.
    pub fn imminent_gain(&self, lots: i64, now: UnixMillis) -> i128 {
        let gain = self.pending_gain(lots);
        if self.imminent_price(now) == self.mark { gain.min(0) } else { gain }
    }

    /// The best for a position on `side` of the mark and the last second's prices, whether or not they acted. If the oracles fall
    /// silent, the mark soon stands alone.
    pub fn best_recent_price(&self, side: Side, now: UnixMillis) -> Price {
        let is_recent = |it: &&Replaced| !self.delisted && now.saturating_sub(it.at.ran) < NEXT_PRICE_WAIT_MS;
        let newest = Range::at(self.prices.pending.unwrap_or(self.mark));
        let prices = self.prices.replaced.iter().filter(is_recent).map(|it| it.prices.join(newest));
        let Range { low, high } = prices.fold(Range::at(self.mark), Range::join);
        if side == Side::Buy { high } else { low }
    }

    /// Within half the maintenance rate, which bankrupts no sound account.
    pub(super) fn is_near(&self, price: Price, mark: Price) -> bool {
        u64::from(price.0.abs_diff(mark.0)) * 4 * u64::from(self.maintenance_leverage()) <= mark.0.into()
    }

    /// Whether one oracle's price is near the others', give or take the last second's move, since each reads at its own moment.
    pub(super) fn is_in_step(&self, price: Price) -> bool {
        let newest = self.prices.pending.unwrap_or(self.mark);
        let lately = self.prices.replaced.iter().map(|it| it.prices).fold(Range::at(newest), Range::join);
        let moved = lately.high.0 - lately.low.0;
        let nearest = newest.0.clamp(price.0.saturating_sub(moved), price.0.saturating_add(moved));
        self.is_near(Price(nearest), newest)
    }

    /// The oracles no longer agree on any move. That makes the mark no fresher.
    pub(super) fn withdraw_pending(&mut self, as_of: Moment, now: UnixMillis) {
        self.prices.replace(self.mark, self.mark, Moment { ran: now, ..as_of });
        self.prices.pending = None;
    }

    pub(super) fn offer(&mut self, Reading { price, as_of }: Reading, now: UnixMillis) {
        self.prices.heard_at = as_of.ran;
        let moment = Moment { ran: now, ..as_of };
        let Replaced { prices, mut marks, .. } = self.prices.replace(price, self.mark, moment);
        let agreed = prices.join(Range::at(price)).nearest_to(self.mark);
        if agreed != self.mark {
            self.set_mark(agreed, now);
            marks = Range::at(agreed);
            self.prices.replaced.iter_mut().for_each(|it| it.marks = marks);
        }
        if marks.nearest_to(price) == price
            || self.is_near(price, marks.low) && self.is_near(price, marks.high)
        {
            self.set_mark(price, now);
        } else {
            self.prices.pending = Some(price);
        }
    }
}
