//! Quick tests for *plain* orders: those that are not reduce-only or of a mass quote, and have no label or stop.
//!
//! Each may say no where the full rules would say yes, and never the other way round. They only read, so that many
//! threads can make them at once, before the orders ahead have run.

use tidewater_types::{MarketId, Order, Price, SenderId, Side};

use super::Books;
use super::prefetch::{Loader, guess, look_up};
use crate::limits::{MAX_OPEN_ORDERS, MAX_POSITION_LOTS, has_room_for_order};
use crate::markets::reaches;
use crate::store::{NONE, Slot};

/// The most that an order takes of its account's free margin, and of the room in its position, as a part of what there was.
/// [`place`](super::Trading::place) finds no fault with its size while the account's parts add up to no more than the whole.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part(u16);

impl Part {
    pub const WHOLE: Self = Self(1 << 15);
    /// Of an order that may fail, or take any amount.
    pub const TOO_MUCH: Self = Self(u16::MAX);
    /// The same, until its account has been appraised.
    pub const UNKNOWN: Self = Self(u16::MAX - 1);

    #[inline(always)]
    fn of(needed: i64, there: i128) -> Option<Self> {
        let (needed, there) =
            (needed.checked_mul(Self::WHOLE.0.into())?, there.clamp(0, i64::MAX.into()) as i64);
        if needed < there {
            return Some(Self(1));
        }
        Some(Self(u16::try_from(needed.checked_div(there)? + 1).ok()?)).filter(|&part| part <= Self::WHOLE)
    }

    #[inline(always)]
    pub fn plus(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl Books {
    /// The best price on one side, and one of the orders there.
    pub fn front(&self, market: MarketId, side: Side) -> Option<(Price, Slot)> {
        let (price, level) = self.levels.levels(market, side).next()?;
        Some((price, self.levels.orders_at(level).next()?))
    }
}

impl Loader<'_> {
    /// For a post-only order that its sender may place, and that up to `ahead` others may join the books before.
    #[inline(always)]
    pub fn part_taken(self, sender: SenderId, order: &Order, now: u64, ahead: u32) -> Option<Part> {
        let (&Order { account, market, side, price, size, .. }, Books { stakes, orders, levels, .. }) =
            (order, self.books);
        let (terms, open) = (self.markets.terms(market), stakes.orders_on(account));
        let passes = !order.reduce_only
            && now < terms.trades_before
            && price != Price(0)
            && reaches(side, terms.band[side as usize], price)
            && size >= terms.min_size
            && open.max(stakes.orders_of(sender)) + ahead < MAX_OPEN_ORDERS
            && has_room_for_order(open + ahead, orders.len() + ahead as usize, self.accounts.len())
            && self.accounts.is_plain(account)
            && self.accounts.held_for_stale(self.markets, account) == 0
            && !self.accounts.debtors().include(account);
        // As if no lot of it closed the position.
        let ticks_lost = (side.sign() * (i64::from(price.0) - i64::from(terms.mark.0))).max(0);
        let each = ticks_lost.checked_mul(terms.tick_value)?.checked_add(terms.initial)?;
        let margin_needed = each.checked_mul(size.0.into())?;
        let free = self.accounts.known_free(self.markets, account, margin_needed.into());

        // The position is two more misses of the cache, and this bound nearly always does.
        let most_open = u64::from(open) * u64::from(levels.largest(market, side).0);
        let mut held = self.accounts.open_interest(market).saturating_add(most_open);
        if held > terms.plain_lots as u64 / 2 {
            let position = self.accounts.positions().by_id((account, market));
            held = position.map_or(0, |it| it.lots.abs() + it.open_lots[side as usize]) as u64;
        }
        let of_lots = Part::of(size.0.into(), (terms.plain_lots - held as i64).into()).filter(|_| passes)?;
        free.map_or(Some(Part::UNKNOWN), |free| Some(of_lots.max(Part::of(margin_needed, free)?)))
    }

    /// An order that this one would trade with, or `NONE` if there is none. Its market must exist.
    #[inline(always)]
    pub fn obstacle(self, &Order { market, side, price, .. }: &Order) -> Slot {
        match self.books.levels.best(market, side.opposite()) {
            Some(best) if reaches(side, price, best) => {
                self.books.front(market, side.opposite()).expect("a level has orders").1
            }
            _ => NONE,
        }
    }

    /// Starts loading what those two and the check of authority read, in steps 0 and 1.
    #[inline(always)]
    pub fn prefetch_vetting(self, sender: SenderId, &Order { account, market, .. }: &Order, step: usize) {
        self.prefetch_grant_of(sender, account, step);
        if step == 0 {
            self.markets.prefetch(market);
            self.accounts.prefetch_margin(account);
            self.books.stakes.prefetch_counts(account, sender);
            self.books.levels.prefetch_sides(market);
        }
    }

    /// Likewise the position, which is read where the market has tiers. Its steps 0 and 1 follow that step 0.
    #[inline(always)]
    pub fn prefetch_tiered(self, &Order { account, market, .. }: &Order, step: usize) -> bool {
        let positions = self.accounts.positions();
        let has_tiers = usize::from(market.0) < self.markets.len()
            && self.markets.terms(market).plain_lots < MAX_POSITION_LOTS as i64;
        match step {
            _ if !has_tiers => {}
            0 => _ = look_up(positions, (account, market)),
            _ => _ = guess(positions, positions.hash((account, market))),
        }
        has_tiers
    }
}
