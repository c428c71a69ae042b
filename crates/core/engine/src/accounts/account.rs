//! Accounts and positions, and what each position adds to its account's margin.

use std::ops::{AddAssign, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, MarketId, Price, SenderId, Side};

use crate::markets::{MILLION, Market};
use crate::store::{Extended, Keyed, Numbered, Row, Sum, pair};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub id: AccountId,
    pub owner: SenderId,
    pub balance: i128,
    /// Its [`Standing::ratio_ppm`], if it was below maintenance margin when last reviewed.
    pub distress: Option<i32>,
}

impl Account {
    /// Whether it had negative equity when last reviewed.
    pub fn is_bankrupt(&self) -> bool {
        self.guard() == Guard::Nothing
    }

    pub fn guard(&self) -> Guard {
        match self.distress {
            None => Guard::Maintenance,
            Some(0..) => Guard::Solvency,
            Some(_) => Guard::Nothing,
        }
    }
}

impl Numbered for Account {}

impl Keyed for Account {
    type Id = AccountId;

    fn id(&self) -> AccountId {
        self.id
    }
}

impl Row for Account {
    #[inline]
    fn sum(&self) -> Sum {
        let Self { id, owner, balance, distress } = *self;
        let distress = distress.map_or(0, |ratio| pair(1, ratio as u32));
        Sum::of_words([pair(id.0, owner.0), balance as u64, (balance >> 64) as u64, distress])
    }
}

/// What an account is sure to keep while no market has passed one of its liquidation prices.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Guard {
    /// Equity of zero or more. This is for an account that is already below maintenance margin.
    Solvency,
    Maintenance,
    #[default]
    Nothing,
}

impl Guard {
    /// What one lot held on `side` adds to the amount that is guarded, apart from its cost. A gain in a frozen market counts
    /// for nothing. Nor does a loss there call up a distressed account, since those are reviewed in turn anyway.
    pub fn health(self, market: &Market, side: Side) -> i128 {
        let withheld = match (self, market.frozen_gain(side)) {
            (Self::Maintenance, gain) => gain.max(0) + i128::from(market.maintenance),
            (_, gain) => gain,
        };
        i128::from(side.sign()) * market.worth() - withheld
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
#[repr(align(64))]
pub struct Position {
    pub account: AccountId,
    pub market: MarketId,
    /// Negative is short.
    pub lots: i64,
    /// What the open lots cost. Negative is short.
    pub cost: i128,
    /// The account is reviewed once the health of a lot falls below this. If it guards nothing, this is a lot's
    /// share of the account's deficit.
    pub liquidation_price: i128,
    pub guard: Guard,
    /// The last round of its market's funding that it has paid.
    pub funding_round: bool,
    /// Lots in resting orders that are not dead, by side.
    #[borsh(skip)]
    pub open_lots: [i64; 2],
}

const _: () = assert!(size_of::<Option<Position>>() == 64);

impl Keyed for Position {
    type Id = (AccountId, MarketId);

    fn id(&self) -> Self::Id {
        (self.account, self.market)
    }
}

impl Row for Position {
    fn is_blank(&self) -> bool {
        self.lots == 0
    }

    #[inline]
    fn sum(&self) -> Sum {
        let Self { account, market, lots, cost, liquidation_price, guard, funding_round, open_lots: _ } =
            *self;
        if self.is_blank() {
            return Sum::default();
        }
        Sum::of_words([
            pair(account.0, u32::from(market.0) << 3 | (guard as u32) << 1 | u32::from(funding_round)),
            lots as u64,
            cost as u64,
            (cost >> 64) as u64,
            liquidation_price as u64,
            (liquidation_price >> 64) as u64,
        ])
    }
}

impl Extended for Position {
    type Derived = [i64; 2];

    #[inline(always)]
    fn derived_mut(&mut self) -> &mut [i64; 2] {
        &mut self.open_lots
    }
}

impl Position {
    /// The side that opened it.
    pub fn side(&self) -> Option<Side> {
        (self.lots != 0).then_some(if self.lots > 0 { Side::Buy } else { Side::Sell })
    }

    /// The side of the order that closes it. It must be open.
    pub fn closing_side(&self) -> Side {
        self.side().expect("the position is open").opposite()
    }

    /// The largest that it could become if the orders of one side all filled.
    #[inline(always)]
    pub fn worst_lots(&self) -> i64 {
        let [bids, asks] = self.open_lots;
        (self.lots + bids).max(asks - self.lots)
    }

    #[inline]
    pub fn standing(&self, market: &Market) -> Standing {
        Standing {
            equity: i128::from(self.lots) * market.worth() - self.cost,
            initial: i128::from(self.worst_lots()) * i128::from(market.initial),
            maintenance: i128::from(self.lots.abs()) * i128::from(market.maintenance),
        }
    }

    /// What it would add to the amount that is guarded if its market stood at the liquidation price.
    pub fn slack_at_liquidation_price(&self) -> i128 {
        i128::from(self.lots.abs()) * self.liquidation_price - self.cost
    }

    /// Trades `lots` on `side`, and returns the profit realised. Whatever the rounding, the profit less
    /// the change in cost is exactly the price received, so no money is made or lost.
    pub fn trade(&mut self, market: &Market, side: Side, lots: u32, price: Price) -> i128 {
        let (sign, lot_value) = (i128::from(side.sign()), market.lot_value(price));
        let closed = i128::from(closable(self.lots, side).min(lots.into()));
        let released = if closed == 0 { 0 } else { self.cost * closed / i128::from(self.lots.abs()) };
        self.cost += sign * (i128::from(lots) - closed) * lot_value - released;
        self.lots += side.sign() * i64::from(lots);
        -sign * closed * lot_value - released
    }
}

/// How many lots an order on `side` can trade before it stops reducing a position of `lots`.
#[inline(always)]
pub fn closable(lots: i64, side: Side) -> u64 {
    (-side.sign() * lots).max(0) as u64
}

/// An account's worth and margins at the marks, or one position's part of them.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    pub equity: i128,
    pub initial: i128,
    pub maintenance: i128,
}

impl Standing {
    /// What new orders and withdrawals may use.
    pub fn free(&self) -> i128 {
        self.equity - self.initial
    }

    /// Below zero, the account is liquidated.
    pub fn slack(&self) -> i128 {
        self.equity - self.maintenance
    }

    /// Equity in millionths of maintenance margin, rounded down, so that it is negative if equity is.
    pub fn ratio_ppm(&self) -> i32 {
        (self.equity * MILLION).div_euclid(self.maintenance.max(1)).clamp(i32::MIN.into(), i32::MAX.into())
            as i32
    }

    /// The equity that stands behind this much of the maintenance margin, up to twice that margin.
    pub fn share_of_equity(&self, maintenance: i128) -> i128 {
        maintenance * i128::from(self.ratio_ppm()).min(2 * MILLION) / MILLION
    }

    /// Whether a trade that only closes, and so releases maintenance margin, may lose this much.
    pub fn may_lose(&self, loss: i128, released: i128) -> bool {
        self.equity >= 0 && loss <= self.share_of_equity(released)
    }

    /// The most that closing a position by buying `bought` lots may lose against the mark, if the account would `gain` so much by
    /// pending prices. At those prices the trade must lose nothing, or no more than its lots' share of equity, or leave
    /// maintenance margin. Or else a hedger could give away the leg that is about to win.
    pub fn most_to_lose_while_pending(&self, gain: i128, market: &Market, bought: i64) -> i128 {
        let (then, released) = (
            Self { equity: self.equity + gain, ..*self },
            i128::from(bought.abs()) * i128::from(market.maintenance),
        );
        then.share_of_equity(released).max(then.slack() + released).max(0)
            + i128::from(bought) * market.pending_move()
    }
}

impl AddAssign for Standing {
    fn add_assign(&mut self, other: Self) {
        self.equity += other.equity;
        self.initial += other.initial;
        self.maintenance += other.maintenance;
    }
}

impl SubAssign for Standing {
    fn sub_assign(&mut self, other: Self) {
        self.equity -= other.equity;
        self.initial -= other.initial;
        self.maintenance -= other.maintenance;
    }
}
