//! The numbers behind an outcome.

use serde::{Deserialize, Serialize};
use tidewater_types::detail::Detail;
use tidewater_types::units::Catalog;
use utoipa::ToSchema;

use crate::{Action, Decimal, Effect, Outcome, Rejection, Result, Verdict};

/// Each is there only where it applies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Details {
    /// Of what an order took at once, rounded down to 12 decimals.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub average_price: Option<Decimal>,
    /// The value of those trades.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<Decimal>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fee: Option<Decimal>,
    /// For an order outside the band: the lowest price that a sell could have had.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lowest_price: Option<Decimal>,
    /// And the highest that a buy could have had.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub highest_price: Option<Decimal>,
    /// What the account lacked for an order, a withdrawal or a transfer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub margin_lacking: Option<Decimal>,
    /// Each of the oracle's prices that was not taken.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub refused_prices: Vec<RefusedPrice>,
    /// What the message used of its share, if that is more than its list price.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cost: Option<u32>,
    /// True if a take was cut short because its holder's share was spent.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cut: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RefusedPrice {
    /// Its place among the message's symbols, when those are sorted.
    pub place: u16,
    /// Null only if it is not listed and the message is not at hand.
    pub market: Option<String>,
    pub reason: Rejection,
    pub message: String,
}

impl Details {
    pub fn describe(details: &[Detail], catalog: &Catalog) -> Result<Self> {
        let mut all = Self::default();
        for &detail in details {
            match detail {
                Detail::Traded(traded) => {
                    let spec = catalog.spec(traded.market)?;
                    all.average_price = Some(Decimal(spec.format_average(traded.turnover, traded.lots)));
                    (all.value, all.fee) =
                        (Some(spec.value_of(traded.turnover).into()), Some(traded.fee.into()));
                }
                Detail::Band { market, lowest, highest } => {
                    let spec = catalog.spec(market)?;
                    [all.lowest_price, all.highest_price] =
                        [lowest, highest].map(|price| Some(Decimal(spec.format_price(price))));
                }
                Detail::Margin { lacking } => all.margin_lacking = Some(lacking.into()),
                Detail::PriceRefused { place, market, reason } => {
                    let (market, message) = (catalog.symbol(market).ok(), reason.to_string());
                    all.refused_prices.push(RefusedPrice { place, market, reason: reason.into(), message });
                }
                Detail::CUT => all.cut = true,
                Detail::Cost(cost) => all.cost = Some(cost),
                Detail::Unknown(_) => {}
            }
        }
        Ok(all)
    }
}

impl Action {
    /// What [`Outcome::explain`] needs of an action: the symbols of the oracle's prices, since one that is not listed
    /// has no binary form.
    pub fn priced_symbols(&self) -> Vec<String> {
        if let Self::Prices { prices } = self { prices.keys().cloned().collect() } else { Vec::new() }
    }
}

impl Verdict {
    pub fn explained(
        mut self,
        details: &[Detail],
        priced_symbols: &[String],
        catalog: &Catalog,
    ) -> Result<Self> {
        if let Self::Outcome { outcome, .. } = &mut self {
            outcome.explain(details, priced_symbols, catalog)?;
        }
        Ok(self)
    }
}

impl Outcome {
    pub fn explain(
        &mut self,
        details: &[Detail],
        priced_symbols: &[String],
        catalog: &Catalog,
    ) -> Result<()> {
        if details.is_empty() {
            return Ok(());
        }
        let mut details = Details::describe(details, catalog)?;
        for refused in details.refused_prices.iter_mut().filter(|refused| refused.market.is_none()) {
            refused.market = priced_symbols.get(usize::from(refused.place)).cloned();
        }
        if let (Effect::PartlyPriced { market, .. }, Some(first)) =
            (&mut self.effect, details.refused_prices.first())
        {
            market.clone_from(&first.market);
        }
        self.details = Some(Box::new(details));
        Ok(())
    }
}
