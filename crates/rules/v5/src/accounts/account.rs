//! Accounts and positions, and what each position adds to its account's margin.

use std::ops::{AddAssign, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, MarketId, Price, SenderId, Side};

use crate::markets::{Leverage, MILLION, Market};
use crate::store::{Extended, Keyed, Numbered, Row, Sum, pair};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Account {
    pub id: AccountId,
    pub owner: SenderId,
    /// With the margin of its isolated positions.
    pub balance: i128,
    /// Its cross pool's [`Standing::ratio_ppm`], if that was below maintenance margin when last reviewed.
    pub distress: Option<i32>,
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

/// What a pool is sure to keep while no market has passed one of its liquidation prices.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Guard {
    /// Equity of zero or more. This is for an account that is already below maintenance margin.
    Solvency,
    Maintenance,
    #[default]
    Nothing,
}

impl Guard {
    pub(super) fn of(distress: Option<i32>) -> Self {
        match distress {
            None => Self::Maintenance,
            Some(0..) => Self::Solvency,
            Some(_) => Self::Nothing,
        }
    }

    /// What one lot held on `side` adds to the amount that is guarded, apart from its cost. A gain in a frozen market counts
    /// for nothing. Nor does a loss there call up a distressed account, since those are reviewed in turn anyway.
    pub fn health(self, market: &Market, side: Side, tier: Leverage) -> i128 {
        let withheld = match (self, market.frozen_gain(side)) {
            (Self::Maintenance, gain) => gain.max(0) + market.maintenance_at(tier),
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
    /// Its pool is reviewed once the health of a lot falls below this. If it guards nothing, this is a lot's
    /// share of its pool's deficit.
    pub liquidation_price: i64,
    pub guard: Guard,
    /// The last round of its market's funding that it has paid.
    pub funding_round: bool,
    /// The limit that sets its maintenance margin. Only its own trades change it.
    pub tier: Leverage,
    /// These two are copies of its account's [`Setting`](super::settings::Setting).
    #[borsh(skip)]
    pub leverage: Leverage,
    #[borsh(skip)]
    pub is_isolated: bool,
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
        let Self {
            account,
            market,
            lots,
            cost,
            liquidation_price,
            guard,
            funding_round,
            tier,
            leverage: _,
            is_isolated: _,
            open_lots: _,
        } = *self;
        if self.is_blank() {
            return Sum::default();
        }
        Sum::of_words([
            pair(account.0, u32::from(market.0) << 3 | (guard as u32) << 1 | u32::from(funding_round)),
            lots as u64,
            cost as u64,
            (cost >> 64) as u64,
            liquidation_price as u64,
            tier.into(),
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

    /// What it would add to the amount that is guarded if its market stood at the liquidation price.
    pub fn slack_at_liquidation_price(&self) -> i128 {
        i128::from(self.lots.abs()) * i128::from(self.liquidation_price) - self.cost
    }

    /// Trades `lots` on `side`, and returns the profit realised. Whatever the rounding, the profit less
    /// the change in cost is exactly the price received, so no money is made or lost.
    pub fn trade(&mut self, market: &Market, side: Side, lots: u32, price: Price) -> i128 {
        let (sign, lot_value) = (i128::from(side.sign()), market.lot_value(price));
        let closed = i128::from(closable(self.lots, side).min(lots.into()));
        let released = if closed == 0 { 0 } else { self.cost * closed / i128::from(self.lots.abs()) };
        self.cost += sign * (i128::from(lots) - closed) * lot_value - released;
        let lots = self.lots + side.sign() * i64::from(lots);
        (self.tier, self.lots) = (self.tier_with(market, lots), lots);
        -sign * closed * lot_value - released
    }
}

/// How many lots an order on `side` can trade before it stops reducing a position of `lots`.
#[inline(always)]
pub fn closable(lots: i64, side: Side) -> u64 {
    (-side.sign() * lots).max(0) as u64
}

/// A pool's worth and margins at the marks, or one position's part of them.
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

    /// Whether closing `lots` of a position may lose so much against the mark: the first of `losses` as judged at the marks, and
    /// the second at the pending prices, by which the pool would `gain` so much.
    pub fn may_close(
        &self,
        market: &Market,
        position: &Position,
        lots: i64,
        losses: [i128; 2],
        gain: i128,
    ) -> bool {
        self.equity >= 0
            && losses[0] <= self.share_of_equity(i128::from(lots) * position.lot_maintenance(market))
            && losses[1] <= self.most_to_lose_while_pending(gain, market, position, lots)
    }

    /// The most that closing `lots` of a position may lose against the mark, if its pool would `gain` so much by
    /// pending prices. At those prices the trade must lose nothing, or no more than its lots' share of equity, or leave
    /// maintenance margin. Or else a hedger could give away the leg that is about to win.
    pub fn most_to_lose_while_pending(
        &self,
        gain: i128,
        market: &Market,
        position: &Position,
        lots: i64,
    ) -> i128 {
        let (then, released) = (
            Self { equity: self.equity + gain, ..*self },
            i128::from(lots) * position.lot_maintenance(market),
        );
        then.share_of_equity(released).max(then.slack() + released).max(0)
            - i128::from(position.lots.signum() * lots) * market.pending_move()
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
