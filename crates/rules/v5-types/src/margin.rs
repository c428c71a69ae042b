//! Leverage, isolated margin and margin tiers. `docs/risk.md` has the rules.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::action::Operation;
use crate::later::Delimited;
use crate::units::format_fixed;
use crate::venue::MarketSpec;
use crate::{AccountId, Action, Height, MarketId, Money, Price};

/// How an account trades one market.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeverageChoice {
    pub account: AccountId,
    pub market: MarketId,
    /// `None` is the market's greatest.
    pub leverage: Option<u16>,
    /// The position has margin of its own, and can lose only that.
    pub isolated: bool,
}

/// Adds margin to an isolated position from the rest of its account, or takes it back if `amount` is negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarginMove {
    pub account: AccountId,
    pub market: MarketId,
    pub amount: Money,
}

/// An isolated position's margin is now `margin`. `moved` came from the rest of its account, or went there if negative. Any
/// other part of the change is that account's last `Balance`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarginChange {
    pub account: AccountId,
    pub market: MarketId,
    pub moved: Money,
    pub margin: Money,
}

/// A position of more than `above` lots has at most this leverage, on all of its lots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tier {
    pub above: u64,
    pub max_leverage: u16,
}

/// Sizes must rise, and leverages fall from below the market's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarketTiers {
    pub market: MarketId,
    pub tiers: Vec<Tier>,
}

/// An account's margin. Its equity and margins leave out the isolated positions, but not their orders.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarginView {
    pub account: AccountId,
    pub height: Height,
    /// With the isolated positions' margin.
    pub balance: Money,
    pub equity: Money,
    pub initial_margin: Money,
    pub maintenance_margin: Money,
    pub withdrawable: Money,
    /// In order of market: each with a position, a chosen leverage or isolation.
    pub positions: Vec<PositionMargin>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PositionMargin {
    pub market: MarketId,
    /// Lots, and what they cost. Negative is short.
    pub size: i64,
    pub cost: Money,
    pub mark: Price,
    /// The last mark at which it has its maintenance margin, if other marks stand still.
    pub liquidation_price: Option<Price>,
    /// The least of the account's choice, the position's tier's and the market's.
    pub leverage: u16,
    /// Without orders.
    pub initial_margin: Money,
    pub maintenance_margin: Money,
    /// If it is isolated, the part of the balance that is its own. With its open profit, that is its equity.
    pub isolated_margin: Option<Money>,
}

impl PositionMargin {
    /// At the mark, long or short.
    pub fn value(&self, spec: &MarketSpec) -> Money {
        spec.value_of(u128::from(self.size.unsigned_abs()) * u128::from(self.mark.0))
    }

    pub fn open_profit(&self, spec: &MarketSpec) -> Money {
        Money(i128::from(self.size.signum()) * self.value(spec).0 - self.cost.0)
    }

    /// To 12 decimals, since it need not lie on a tick.
    pub fn entry_price(&self, spec: &MarketSpec) -> Option<String> {
        let units = i128::from(self.size) * i128::from(spec.lot_micros);
        Some(format_fixed(self.cost.0.checked_mul(10i128.pow(12))?.checked_div(units)?, 12))
    }
}

impl From<LeverageChoice> for Action {
    fn from(choice: LeverageChoice) -> Self {
        Self::SetLeverage(Delimited(choice).into())
    }
}

impl From<MarginMove> for Action {
    fn from(it: MarginMove) -> Self {
        Self::MoveMargin(Delimited(it).into())
    }
}

impl From<MarketTiers> for Operation {
    fn from(tiers: MarketTiers) -> Self {
        Self::SetTiers(Delimited(tiers))
    }
}
