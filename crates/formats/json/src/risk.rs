//! Changes of a balance, a market's terms, and the state of trading.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_types::balance::{self, FillKind};
use tidewater_types::units::Catalog;
use tidewater_types::{MarketId, Money, Price, risk, venue};
use utoipa::ToSchema;

use crate::{Decimal, Result, each};

/// Why a balance changed. In the four kinds of fill, the amount is the realised `profit` less the fee.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum BalanceCause {
    Deposit,
    /// The venue numbers its withdrawals from 1, without gaps.
    Withdrawal {
        number: u64,
    },
    Trade {
        market: String,
        profit: Decimal,
    },
    Liquidation {
        market: String,
        profit: Decimal,
    },
    Deleveraging {
        market: String,
        profit: Decimal,
    },
    Settlement {
        market: String,
        profit: Decimal,
    },
    /// A position of `size`, negative if short, paid `rate_ppb` billionths of its value.
    Funding {
        market: String,
        size: Decimal,
        rate_ppb: i64,
    },
    Penalty,
    Insurance,
    /// The operator took a deposit back.
    Reversal,
    /// The balance that the account had when its venue was upgraded from 0.1.0, which kept no ledger.
    Opening,
    /// To or from this account of the same owner.
    Transfer {
        other: u32,
    },
    #[serde(skip_deserializing)]
    Unknown,
}

/// Changes to a market's terms. A term that is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub min_size: Option<Decimal>,
    pub band_bps: Option<u16>,
    pub max_leverage: Option<u16>,
    pub maker_fee_ppm: Option<i32>,
    pub taker_fee_ppm: Option<i32>,
    /// The most that all long positions may be worth together.
    pub max_open_interest: Option<Decimal>,
    /// What the insurance fund may pay towards the market's deficits.
    pub cover: Option<Decimal>,
}

/// Whether an order can run now, and if not, why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub height: u64,
    pub time_ms: u64,
    /// The operator has stopped all trading and withdrawals, or has yet to confirm a leap of the clock.
    pub stopped: bool,
    pub disks_full: bool,
    /// Until then, orders that would take liquidity are rejected.
    pub reopening_until_ms: Option<u64>,
    /// How many markets are listed. Delisted ones count nowhere here.
    pub markets: u16,
    pub halted: Vec<String>,
    pub stale: Vec<String>,
    pub insurance: Decimal,
    pub fees: Decimal,
    /// Accounts that had negative equity when they were last reviewed.
    pub negative_equity: u32,
}

/// A market's funding and limits. Rates are billionths of a position's value, which longs pay shorts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MarketRisk {
    pub market: String,
    /// The last rate that was charged, and when. Both are 0 before the first.
    pub funding_rate_ppb: i64,
    pub funded_at_ms: u64,
    /// The rate for a whole hour, going by this hour's samples so far.
    pub next_funding_rate_ppb: i64,
    /// A price far from the mark, which later prices have yet to bear out.
    pub pending_price: Option<Decimal>,
    /// The margins of one lot.
    pub initial_margin: Decimal,
    pub maintenance_margin: Decimal,
    pub max_open_interest: Decimal,
    /// What the insurance fund would pay now towards the market's deficits, at most.
    pub cover: Decimal,
    pub delisted: bool,
}

/// A price that can't be read becomes one that the engine refuses and names, so that the others are still
/// taken. If none can be read, their errors are the answer.
pub(crate) fn resolve_prices(
    prices: &BTreeMap<String, Decimal>,
    catalog: &Catalog,
) -> Result<Vec<(MarketId, Price)>> {
    let (mut resolved, mut errors) = (Vec::new(), Vec::new());
    for (symbol, price) in prices {
        let market = match catalog.id(symbol) {
            Err(unknown) if !catalog.is_current => return Err(unknown.into()),
            market => market,
        };
        let price = market.clone().and_then(|market| catalog.spec(market)?.parse_price(&price.0));
        errors.extend(price.clone().err());
        resolved.push((market.unwrap_or(MarketId(u16::MAX)), price.unwrap_or(Price(0))));
    }
    match &errors[..] {
        [error] if prices.len() == 1 => Err(error.clone().into()),
        [_, ..] if errors.len() == prices.len() => Err(crate::Invalid::Prices(errors)),
        _ => Ok(resolved),
    }
}

impl BalanceCause {
    pub fn describe(cause: balance::Cause, catalog: &Catalog) -> Result<Self> {
        use balance::Cause as C;
        Ok(match cause {
            C::Deposit => Self::Deposit,
            C::Withdrawal { number } => Self::Withdrawal { number },
            C::Fill { market, kind, profit } => {
                let (market, profit) = (catalog.symbol(market)?, profit.into());
                match kind {
                    FillKind::Trade => Self::Trade { market, profit },
                    FillKind::Liquidation => Self::Liquidation { market, profit },
                    FillKind::Deleveraging => Self::Deleveraging { market, profit },
                    FillKind::Settlement => Self::Settlement { market, profit },
                }
            }
            C::Funding { market, size, rate_ppb } => {
                let spec = catalog.spec(market)?;
                Self::Funding { market: spec.symbol.clone(), size: Decimal(spec.format_lots(size)), rate_ppb }
            }
            C::Penalty => Self::Penalty,
            C::Transfer { other } => Self::Transfer { other: other.0 },
            C::Reversal => Self::Reversal,
            C::Opening => Self::Opening,
            C::Insurance => Self::Insurance,
            C::Unknown(_) => Self::Unknown,
        })
    }
}

impl Terms {
    pub(crate) fn resolve(&self, spec: &venue::MarketSpec) -> Result<risk::Terms> {
        let money = |amount: &Option<Decimal>| amount.as_ref().map(Decimal::money).transpose();
        Ok(risk::Terms {
            min_size: self.min_size.as_ref().map(|size| spec.parse_size(&size.0)).transpose()?,
            band_bps: self.band_bps,
            max_leverage: self.max_leverage,
            maker_fee_ppm: self.maker_fee_ppm,
            taker_fee_ppm: self.taker_fee_ppm,
            max_open_interest: money(&self.max_open_interest)?,
            cover: money(&self.cover)?,
        })
    }

    pub(crate) fn describe(terms: risk::Terms, spec: &venue::MarketSpec) -> Self {
        Self {
            min_size: terms.min_size.map(|size| Decimal(spec.format_lots(size.0))),
            band_bps: terms.band_bps,
            max_leverage: terms.max_leverage,
            maker_fee_ppm: terms.maker_fee_ppm,
            taker_fee_ppm: terms.taker_fee_ppm,
            max_open_interest: terms.max_open_interest.map(Money::into),
            cover: terms.cover.map(Money::into),
        }
    }
}

impl Status {
    pub(crate) fn describe(status: &risk::Status, catalog: &Catalog) -> Result<Self> {
        let symbols = |markets: &[MarketId]| each(markets, |&market| catalog.symbol(market));
        Ok(Self {
            height: status.height.0,
            time_ms: status.time,
            stopped: status.stopped,
            disks_full: status.disks_full,
            reopening_until_ms: status.reopening_until,
            markets: status.markets,
            halted: symbols(&status.halted)?,
            stale: symbols(&status.stale)?,
            insurance: status.insurance.into(),
            fees: status.fees.into(),
            negative_equity: status.negative_equity,
        })
    }
}

impl MarketRisk {
    pub(crate) fn describe(risk: &risk::MarketRisk, catalog: &Catalog) -> Result<Self> {
        let spec = catalog.spec(risk.market)?;
        Ok(Self {
            market: spec.symbol.clone(),
            funding_rate_ppb: risk.funding_rate_ppb,
            funded_at_ms: risk.funded_at,
            next_funding_rate_ppb: risk.next_funding_rate_ppb,
            pending_price: risk.pending_price.map(|price| Decimal(spec.format_price(price))),
            initial_margin: risk.initial_margin.into(),
            maintenance_margin: risk.maintenance_margin.into(),
            max_open_interest: risk.max_open_interest.into(),
            cover: risk.cover.into(),
            delisted: risk.delisted,
        })
    }
}
