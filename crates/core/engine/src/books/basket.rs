//! A *basket* holds one sender's [unnetted](super::netting) orders on one account, in all markets.

use tidewater_types::{AccountId, MarketId, SenderId, Side, Size};

use crate::accounts::Accounts;
use crate::limits::MAX_MARKETS;
use crate::markets::Markets;
use crate::store::{Keyed, Slot, SmallSet};

const SIZE_BITS: u32 = u32::BITS - MAX_MARKETS.ilog2() - 1;
const _: () = assert!(MAX_MARKETS.is_power_of_two());

/// An order's slot, and all that its margin goes by.
#[derive(Clone, Copy, Default)]
pub struct Unnetted {
    pub slot: Slot,
    /// From the top: its market, its side and its size.
    terms: u32,
}

#[inline(always)]
fn book_number(market: MarketId, side: Side) -> u32 {
    u32::from(market.0) << 1 | side as u32
}

impl Unnetted {
    /// `None` if the order is too large to be one.
    #[inline(always)]
    pub fn new(slot: Slot, market: MarketId, side: Side, Size(lots): Size) -> Option<Self> {
        let terms = book_number(market, side) << SIZE_BITS | lots;
        (lots < 1 << SIZE_BITS).then_some(Self { slot, terms })
    }

    #[inline(always)]
    pub fn market(self) -> MarketId {
        MarketId((self.terms >> (SIZE_BITS + 1)) as u16)
    }

    /// As an index.
    #[inline(always)]
    pub fn side(self) -> usize {
        (self.terms >> SIZE_BITS & 1) as usize
    }

    #[inline(always)]
    pub fn lots(self) -> i64 {
        (self.terms % (1 << SIZE_BITS)).into()
    }

    pub fn shrink(&mut self, by: Size) {
        self.terms -= by.0;
    }
}

/// A cancel touches only the first of its two cache lines.
#[derive(Clone)]
#[repr(C, align(128))]
pub struct Basket {
    pub account: AccountId,
    pub sender: SenderId,
    /// The order group that stands for it in sweeps.
    pub order_group: Slot,
    /// Its order group has been killed.
    pub is_dead: bool,
    /// At least the margin that its orders need, as if none offset another. Those that leave are not taken off it.
    gross: i64,
    /// The markets' bounds within which that holds.
    bounded_since: u64,
    pub orders: SmallSet<Unnetted>,
}

const _: () = assert!(size_of::<Option<Basket>>() == 128);

impl Keyed for Basket {
    type Id = AccountId;

    fn id(&self) -> AccountId {
        self.account
    }
}

impl Basket {
    pub fn new(account: AccountId, sender: SenderId, order_group: Slot, markets: &Markets) -> Self {
        let (bounded_since, orders) = (markets.bounded_since(), SmallSet::default());
        Self { account, sender, order_group, is_dead: false, gross: 0, bounded_since, orders }
    }

    /// At least the margin that its orders need, or `None` if that must be [counted again](Self::recount).
    #[inline(always)]
    pub fn gross(&self, markets: &Markets) -> Option<i64> {
        (self.bounded_since == markets.bounded_since() && self.gross < i64::MAX).then_some(self.gross)
    }

    /// Call when an order has joined.
    #[inline(always)]
    pub fn add_gross(&mut self, lot_margin: i64, size: Size) {
        self.gross = self.gross.saturating_add(lot_margin.saturating_mul(size.0.into()));
    }

    /// Returns the new [`gross`](Self::gross). `None` if only netting can tell.
    ///
    /// An order joins only if its side of its position reaches no tier, and no later one takes that side further without netting
    /// it. So each lot has a rate of its own, unless the tiers have changed since.
    pub fn recount(&mut self, (accounts, markets): (&Accounts, &Markets)) -> Option<i64> {
        let are_tiers_new = self.bounded_since < markets.tiered_since();
        let add = |sum: i64, it: Unnetted| {
            (!are_tiers_new || !markets.terms(it.market()).has_tiers()).then_some(())?;
            let each = accounts.most_lot_margin(markets, self.account, it.market())?;
            sum.checked_add(each.checked_mul(it.lots())?)
        };
        self.gross = self.orders.iter().try_fold(0, add)?;
        self.bounded_since = markets.bounded_since();
        self.gross(markets)
    }

    /// At least the lots of its orders on this side of that market, and 0 if it is empty. To leave out the orders that have gone
    /// would take three times as long.
    #[inline]
    pub fn most_lots_on(&self, market: MarketId, side: Side) -> i64 {
        let book = book_number(market, side) << SIZE_BITS;
        let lots = self.orders.with_stale().iter().map(|it| it.terms ^ book);
        lots.fold(0, |sum: u32, lots| sum.wrapping_add(if lots < 1 << SIZE_BITS { lots } else { 0 })).into()
    }
}
