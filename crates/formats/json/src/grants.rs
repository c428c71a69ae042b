//! Budgets on grants, how much of them is used, and breaches.

use serde::{Deserialize, Serialize};
use tidewater_types::grants::{self, DEFAULT_SLIPPAGE_BPS, LossLimit};
use tidewater_types::units::Catalog;
use utoipa::ToSchema;

use crate::{Decimal, Invalid, Limits, OnBreach, Result, each};

/// What an agent may put at risk, over all of its markets. Both limits count the whole account, whoever traded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Budget {
    /// Of the account's positions in the grant's markets, at the marks, if the open orders on each one's worse side filled.
    /// Left out beside a `max_loss`, it is 100 times that, or less if `max_slippage_bps` is over 100.
    pub max_total_value: Option<Decimal>,
    /// The most that the account's equity may fall from its highest in the last 24 hours, net of transfers.
    pub max_loss: Option<Decimal>,
    /// Only with `max_loss`. `close` if left out.
    pub on_breach: Option<OnBreach>,
    /// Only with `max_loss`: how far from the mark a position may be closed once that is reached. 100 if left out.
    pub max_slippage_bps: Option<u16>,
}

/// The venue closes the account's positions in the markets of the grant that is revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Close {
    /// How far from the mark they may be closed. 100 if left out, and a supervisor may not allow more.
    pub max_slippage_bps: Option<u16>,
}

/// An account's loss has reached an agent's limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Breach {
    pub account: u32,
    pub agent: u32,
    pub time_ms: u64,
    pub loss: Decimal,
    pub max_loss: Decimal,
    pub on_breach: OnBreach,
}

/// A grant in force, and how much of its budget is used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FullGrant {
    pub account: u32,
    pub agent: u32,
    /// Empty for all markets.
    pub markets: Vec<String>,
    pub expires_ms: Option<u64>,
    pub supervisor: bool,
    pub may_set_leverage: bool,
    pub limits: Limits,
    pub budget: Budget,
    /// What counts towards `max_total_value`.
    pub total_value: Decimal,
    /// What counts towards `max_loss`, or null if there is no such limit.
    pub loss: Option<Decimal>,
    /// Until the owner lifts it, the agent may send only reduce-only orders.
    pub breach: Option<Breach>,
    /// The markets in which the venue has yet to close the positions, after that breach.
    pub closing: Vec<String>,
}

pub(crate) fn slippage(bps: Option<u16>) -> u16 {
    bps.unwrap_or(DEFAULT_SLIPPAGE_BPS)
}

impl Budget {
    pub(crate) fn resolve(&self) -> Result<grants::Budget> {
        let loss = match &self.max_loss {
            Some(max_loss) => Some(LossLimit {
                max_loss: max_loss.money()?,
                on_breach: self.on_breach.map(Into::into).unwrap_or_default(),
                max_slippage_bps: slippage(self.max_slippage_bps),
            }),
            None if self.on_breach.is_none() && self.max_slippage_bps.is_none() => None,
            None => return Err(Invalid::Shape("a budget's on_breach and max_slippage_bps need a max_loss")),
        };
        Ok(grants::Budget {
            max_total_value: self.max_total_value.as_ref().map(Decimal::money).transpose()?,
            loss,
        })
    }
}

impl From<grants::Budget> for Budget {
    fn from(grants::Budget { max_total_value, loss }: grants::Budget) -> Self {
        Self {
            max_total_value: max_total_value.map(Into::into),
            max_loss: loss.map(|it| it.max_loss.into()),
            on_breach: loss.map(|it| it.on_breach.into()),
            max_slippage_bps: loss.map(|it| it.max_slippage_bps),
        }
    }
}

impl From<grants::Breach> for Breach {
    fn from(it: grants::Breach) -> Self {
        Self {
            account: it.account.0,
            agent: it.agent.0,
            time_ms: it.time,
            loss: it.loss.into(),
            max_loss: it.limit.max_loss.into(),
            on_breach: it.limit.on_breach.into(),
        }
    }
}

impl FullGrant {
    pub fn describe(it: &grants::FullGrant, catalog: &Catalog) -> Result<Self> {
        Ok(Self {
            account: it.account.0,
            agent: it.agent.0,
            markets: each(&it.markets, |&market| catalog.symbol(market))?,
            expires_ms: it.expires,
            supervisor: it.is_supervisor,
            may_set_leverage: it.may_set_leverage,
            limits: it.limits.into(),
            budget: it.budget.into(),
            total_value: it.total_value.into(),
            loss: it.loss.map(Into::into),
            breach: it.breach.map(Into::into),
            closing: each(&it.closing, |&market| catalog.symbol(market))?,
        })
    }
}
