//! Orders, mass quotes, and the limits that a maker or an owner can set.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_types::orders::{Placement, Predecessor};
use tidewater_types::stops::Stop;
use tidewater_types::units::Catalog;
use tidewater_types::{self as wire, AccountId, Price, orders};
use utoipa::ToSchema;

use crate::{Action, Decimal, Invalid, Key, Result, SelfTrade, Side, TimeInForce, Trigger, each};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub account: u32,
    pub market: String,
    pub side: Side,
    pub size: Decimal,
    /// For every order but a market order.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub price: Option<Decimal>,
    /// For a market order: how far from the mark it may trade.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_slippage_bps: Option<u32>,
    /// `good_till_cancelled` if left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub time_in_force: Option<TimeInForce>,
    #[serde(default)]
    pub reduce_only: bool,
    /// `cancel_resting` if left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub self_trade: Option<SelfTrade>,
    /// If it has not run by this time, by the venue's clock, it is rejected. Once it rests, it stays.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
    /// The client's own name for it. Left out, it is that of the order which this one replaces.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub label: Option<Label>,
    /// It is removed once the venue's clock has passed this time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_ms: Option<u64>,
    /// Makes it a stop or a take-profit, whose effect is `done`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trigger: Option<Box<Trigger>>,
}

impl Order {
    pub(crate) fn placed(&self, after: Option<Predecessor>, catalog: &Catalog) -> Result<wire::Action> {
        let (order, deadline, label) = (self.resolve(catalog)?, self.deadline_ms, self.label.map(|it| it.0));
        match (&self.trigger, after) {
            (None, _) if let Some(expires) = self.expires_ms => {
                Ok(orders::Expiring { placement: Placement { order, after, deadline }, label, expires }
                    .into())
            }
            (None, _) => Ok(Placement { order, after, deadline }.labelled(label)),
            (_, Some(Predecessor::Amend(_))) => {
                Err(Invalid::Shape("a stop can replace an order, but not amend it"))
            }
            (Some(trigger), _) => {
                let trigger = trigger.resolve(catalog.spec(order.market)?)?;
                Ok(Stop {
                    order,
                    trigger,
                    replaces: after.map(Predecessor::key),
                    deadline,
                    label,
                    expires: self.expires_ms,
                }
                .into())
            }
        }
    }

    pub(crate) fn describe_placement(
        placement: &Placement,
        label: Option<Label>,
        expires_ms: Option<u64>,
        catalog: &Catalog,
    ) -> Result<Action> {
        let order = Self {
            deadline_ms: placement.deadline,
            label,
            expires_ms,
            ..Self::describe(&placement.order, catalog)?
        };
        Ok(match placement.after {
            None => Action::Place { order },
            Some(Predecessor::Replace(old)) => Action::Replace { old: Key(old), order },
            Some(Predecessor::Amend(old)) => Action::Amend { old: Key(old), order },
        })
    }

    fn resolve(&self, catalog: &Catalog) -> Result<wire::Order> {
        let market = catalog.id(&self.market)?;
        let spec = catalog.spec(market)?;
        let time_in_force = self.time_in_force.unwrap_or(TimeInForce::GoodTillCancelled);
        let price = match (time_in_force == TimeInForce::Market, &self.price, self.max_slippage_bps) {
            (false, Some(price), None) => spec.parse_price(&price.0)?,
            (true, None, Some(slippage_bps)) => Price(slippage_bps),
            (false, ..) => return Err(Invalid::Shape("a limit order takes a price and no max_slippage_bps")),
            (true, ..) => return Err(Invalid::Shape("a market order takes max_slippage_bps and no price")),
        };
        Ok(wire::Order {
            account: AccountId(self.account),
            market,
            side: self.side.into(),
            time_in_force: time_in_force.into(),
            reduce_only: self.reduce_only,
            self_trade: self.self_trade.map(Into::into).unwrap_or_default(),
            price,
            size: spec.parse_size(&self.size.0)?,
        })
    }

    pub(crate) fn describe(order: &wire::Order, catalog: &Catalog) -> Result<Self> {
        let spec = catalog.spec(order.market)?;
        let is_market = order.time_in_force == wire::TimeInForce::Market;
        Ok(Self {
            account: order.account.0,
            market: spec.symbol.clone(),
            side: order.side.into(),
            size: Decimal(spec.format_lots(order.size.0)),
            price: (!is_market).then(|| Decimal(spec.format_price(order.price))),
            max_slippage_bps: is_market.then_some(order.price.0),
            time_in_force: Some(order.time_in_force.into()),
            reduce_only: order.reduce_only,
            self_trade: Some(order.self_trade.into()),
            deadline_ms: None,
            label: None,
            expires_ms: None,
            trigger: None,
        })
    }
}

/// One slot of a ladder. A size of 0 leaves it empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Quote {
    pub price: Decimal,
    pub size: Decimal,
}

/// All of a sender's quotes on one account in one market. A quote's place in its list is its slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Ladder {
    pub account: u32,
    pub market: String,
    pub bids: Vec<Quote>,
    pub asks: Vec<Quote>,
}

impl Ladder {
    pub(crate) fn resolve(&self, catalog: &Catalog) -> Result<orders::Ladder> {
        let market = catalog.id(&self.market)?;
        let spec = catalog.spec(market)?;
        let side = |quotes: &[Quote]| {
            each(quotes, |quote| {
                spec.parse_price(&quote.price.0)
                    .and_then(|price| Ok((price, spec.parse_size(&quote.size.0)?)))
            })
        };
        let (bids, asks) = (side(&self.bids)?, side(&self.asks)?);
        Ok(orders::Ladder { account: AccountId(self.account), market, bids, asks, cancels_only: false })
    }

    pub(crate) fn describe(ladder: &orders::Ladder, catalog: &Catalog) -> Result<Self> {
        let spec = catalog.spec(ladder.market)?;
        let quote = |&(price, size): &(Price, wire::Size)| Quote {
            price: Decimal(spec.format_price(price)),
            size: Decimal(spec.format_lots(size.0)),
        };
        let [bids, asks] = [&ladder.bids, &ladder.asks].map(|quotes| quotes.iter().map(quote).collect());
        Ok(Self { account: ladder.account.0, market: spec.symbol.clone(), bids, asks })
    }
}

/// The sender's orders are pulled once they have filled, as makers, for `limit` or more within `window_ms`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Protection {
    pub limit: Decimal,
    pub window_ms: u32,
}

impl Protection {
    pub(crate) fn resolve(&self) -> Result<orders::Protection> {
        Ok(orders::Protection { limit: self.limit.money()?, window_ms: self.window_ms })
    }
}

impl From<orders::Protection> for Protection {
    fn from(protection: orders::Protection) -> Self {
        Self { limit: protection.limit.into(), window_ms: protection.window_ms }
    }
}

/// What an agent's orders must stay within. Values are taken at the mark.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    pub max_order_value: Option<Decimal>,
    /// Of the account's position in one market, if all of its open orders on the order's side filled.
    pub max_position_value: Option<Decimal>,
    /// How far above the mark a buy may be priced, or below it a sell.
    pub max_distance_bps: Option<u16>,
}

impl Limits {
    pub(crate) fn resolve(&self) -> Result<orders::Limits> {
        let money = |value: &Option<Decimal>| value.as_ref().map(Decimal::money).transpose();
        Ok(orders::Limits {
            max_order_value: money(&self.max_order_value)?,
            max_position_value: money(&self.max_position_value)?,
            max_distance_bps: self.max_distance_bps,
        })
    }
}

impl From<orders::Limits> for Limits {
    fn from(limits: orders::Limits) -> Self {
        Self {
            max_order_value: limits.max_order_value.map(Into::into),
            max_position_value: limits.max_position_value.map(Into::into),
            max_distance_bps: limits.max_distance_bps,
        }
    }
}

/// The numbers of the slots whose bits are set.
pub(crate) fn slots(bits: u32) -> Vec<u32> {
    (0..u32::BITS).filter(|slot| bits >> slot & 1 == 1).collect()
}

pub(crate) fn bits(slots: &[u32]) -> u32 {
    slots.iter().fold(0, |bits, &slot| bits | 1u32.checked_shl(slot).unwrap_or(0))
}

/// A client's own name for an order: 1 to 36 bytes of text, with no control character.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ToSchema)]
#[schema(value_type = String, example = "bid-1")]
pub struct Label(pub wire::label::Label);

impl Serialize for Label {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.0.as_str())
    }
}

impl<'de> Deserialize<'de> for Label {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map(Self).map_err(serde::de::Error::custom)
    }
}
