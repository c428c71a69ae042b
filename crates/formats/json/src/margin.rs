//! Leverage, isolated margin and margin tiers.

use serde::{Deserialize, Serialize};
use tidewater_types::margin::{self, MarginView};
use tidewater_types::units::Catalog;
use tidewater_types::venue::MarketSpec;
use utoipa::ToSchema;

use crate::{Decimal, Result, each};

/// A position of a size over `above` has at most this leverage, on all of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Tier {
    pub above: Decimal,
    pub max_leverage: u16,
}

/// An account's margin. Its equity and margins leave out the isolated positions, but not their orders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Margin {
    pub account: u32,
    pub height: u64,
    /// With the isolated positions' margin.
    pub balance: Decimal,
    pub equity: Decimal,
    pub initial_margin: Decimal,
    pub maintenance_margin: Decimal,
    pub withdrawable: Decimal,
    /// Each market with a position, a chosen leverage or isolation.
    pub positions: Vec<PositionMargin>,
}

/// `size` and `cost` are negative for a short.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PositionMargin {
    pub market: String,
    pub size: Decimal,
    pub cost: Decimal,
    pub entry_price: Option<Decimal>,
    pub mark: Decimal,
    pub open_profit: Decimal,
    /// The last mark at which it has its maintenance margin, if other marks stand still.
    pub liquidation_price: Option<Decimal>,
    /// The least of the account's choice, the position's tier's and the market's.
    pub leverage: u16,
    /// Without orders.
    pub initial_margin: Decimal,
    pub maintenance_margin: Decimal,
    /// If it is isolated, the part of the balance that is its own. With its open profit, that is its equity.
    pub isolated_margin: Option<Decimal>,
}

impl Tier {
    pub(crate) fn describe(tiers: &[margin::Tier], spec: &MarketSpec) -> Vec<Self> {
        tiers
            .iter()
            .map(|it| Self { above: Decimal(spec.format_lots(it.above)), max_leverage: it.max_leverage })
            .collect()
    }

    pub(crate) fn resolve(&self, spec: &MarketSpec) -> Result<margin::Tier> {
        Ok(margin::Tier { above: spec.parse_lots(&self.above.0)?, max_leverage: self.max_leverage })
    }
}

impl Margin {
    pub fn describe(view: &MarginView, catalog: &Catalog) -> Result<Self> {
        let position = |it: &margin::PositionMargin| {
            catalog.spec(it.market).map(|spec| PositionMargin {
                market: spec.symbol.clone(),
                size: Decimal(spec.format_lots(it.size)),
                cost: it.cost.into(),
                entry_price: it.entry_price(spec).map(Decimal),
                mark: Decimal(spec.format_price(it.mark)),
                open_profit: it.open_profit(spec).into(),
                liquidation_price: it.liquidation_price.map(|price| Decimal(spec.format_price(price))),
                leverage: it.leverage,
                initial_margin: it.initial_margin.into(),
                maintenance_margin: it.maintenance_margin.into(),
                isolated_margin: it.isolated_margin.map(Into::into),
            })
        };
        Ok(Self {
            account: view.account.0,
            height: view.height.0,
            balance: view.balance.into(),
            equity: view.equity.into(),
            initial_margin: view.initial_margin.into(),
            maintenance_margin: view.maintenance_margin.into(),
            withdrawable: view.withdrawable.into(),
            positions: each(&view.positions, position)?,
        })
    }
}
