//! A *basket* holds one sender's [unnetted](super::netting) orders on one account, in all markets.

use tidewater_types::{AccountId, MarketId, SenderId, Side, Size};

use crate::accounts::Accounts;
use crate::limits::{MAX_MARKETS, MAX_POSITION_LOTS};
use crate::markets::Markets;
use crate::store::{BitBag, Keyed, Slot};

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

/// The most margin that a lot of an unnetted order can need. `None` if there can be no such order, since its market has
/// tiers or its position may be isolated: one more lot may then raise the margin of others.
#[inline(always)]
pub fn gross_lot_margin(
    (accounts, markets): (&Accounts, &Markets),
    account: AccountId,
    market: MarketId,
) -> Option<i64> {
    let has_tiers = markets.terms(market).plain_lots < MAX_POSITION_LOTS as i64;
    accounts.most_lot_margin(markets, account, market).filter(|_| !has_tiers)
}

/// A cancel touches only the first of its two cache lines.
#[derive(Clone)]
#[repr(C, align(128))]
pub struct Basket {
    pub account: AccountId,
    pub sender: SenderId,
    /// The stake that stands for it in sweeps.
    pub stake: Slot,
    /// Its stake has been killed.
    pub is_dead: bool,
    /// At least the margin that its orders need, as if none offset another. Those that leave are not taken off it.
    gross: i64,
    /// The markets' bounds within which that holds.
    bounded_since: u64,
    pub orders: BitBag<Unnetted>,
}

const _: () = assert!(size_of::<Option<Basket>>() == 128);

impl Keyed for Basket {
    type Id = AccountId;

    fn id(&self) -> AccountId {
        self.account
    }
}

impl Basket {
    pub fn new(account: AccountId, sender: SenderId, stake: Slot, markets: &Markets) -> Self {
        let (bounded_since, orders) = (markets.bounded_since(), BitBag::default());
        Self { account, sender, stake, is_dead: false, gross: 0, bounded_since, orders }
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
    pub fn recount(&mut self, (accounts, markets): (&Accounts, &Markets)) -> Option<i64> {
        let add = |sum: i64, it: Unnetted| {
            let each = gross_lot_margin((accounts, markets), self.account, it.market())?;
            sum.checked_add(each.checked_mul(it.lots())?)
        };
        self.gross = self.orders.iter().try_fold(0, add).unwrap_or(i64::MAX);
        self.bounded_since = markets.bounded_since();
        self.gross(markets)
    }

    #[inline]
    pub fn lots_on(&self, market: MarketId, side: Side) -> i64 {
        let book = book_number(market, side);
        self.orders.sum(|it| i64::from(it.terms >> SIZE_BITS == book) * it.lots())
    }
}
