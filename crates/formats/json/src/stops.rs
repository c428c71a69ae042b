//! Stops and take-profits.

use serde::{Deserialize, Serialize};
use tidewater_types::units::Catalog;
use tidewater_types::venue::MarketSpec;
use tidewater_types::{self as wire, stops};
use utoipa::ToSchema;

use crate::{Action, Decimal, Key, Label, Order, OrderName, Result, TriggerKind};

/// An order that has one waits off the book until the mark reaches `price`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Trigger {
    pub kind: TriggerKind,
    pub price: Decimal,
    /// It cannot fire before this order's first fill, and ends if that order ends with none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub entry: Option<Key>,
    /// Another stop, or an order. Once either has filled, the other is removed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pair: Option<Key>,
    /// Its size is that of the position when it fires. The order's own size must be 0.
    #[serde(default)]
    pub whole_position: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WaitingStop {
    pub name: OrderName,
    /// With the size that is left.
    pub order: Order,
    /// Its entry has yet to fill.
    pub awaits_entry: bool,
    /// By earlier firings.
    pub filled: Decimal,
}

impl Trigger {
    pub(crate) fn resolve(&self, spec: &MarketSpec) -> Result<stops::Trigger> {
        let ([entry, pair], whole_position) =
            ([self.entry, self.pair].map(|it| Some(it?.0)), self.whole_position);
        let price = spec.parse_price(&self.price.0)?;
        Ok(stops::Trigger { kind: self.kind.into(), price, entry, pair, whole_position })
    }

    fn describe(
        stops::Trigger { kind, price, entry, pair, whole_position }: stops::Trigger,
        spec: &MarketSpec,
    ) -> Self {
        let price = Decimal(spec.format_price(price));
        Self { kind: kind.into(), price, entry: entry.map(Key), pair: pair.map(Key), whole_position }
    }
}

impl Order {
    pub(crate) fn describe_with(
        order: &wire::Order,
        trigger: Option<stops::Trigger>,
        label: Option<wire::label::Label>,
        catalog: &Catalog,
    ) -> Result<Self> {
        let spec = catalog.spec(order.market)?;
        let trigger = trigger.map(|it| Box::new(Trigger::describe(it, spec)));
        Ok(Self { trigger, label: label.map(Label), ..Self::describe(order, catalog)? })
    }
}

impl Action {
    pub(crate) fn describe_stop(stop: &stops::Stop, catalog: &Catalog) -> Result<Self> {
        let order = Order::describe_with(&stop.order, Some(stop.trigger), stop.label, catalog)?;
        let order = Order { deadline_ms: stop.deadline, expires_ms: stop.expires, ..order };
        Ok(match stop.replaces {
            None => Self::Place { order },
            Some(old) => Self::Replace { old: Key(old), order },
        })
    }
}

impl WaitingStop {
    pub(crate) fn describe(stop: &stops::WaitingStop, catalog: &Catalog) -> Result<Self> {
        Ok(Self {
            name: stop.name.into(),
            order: Order {
                expires_ms: stop.expires,
                ..Order::describe_with(&stop.order, Some(stop.trigger), stop.label, catalog)?
            },
            awaits_entry: stop.awaits_entry,
            filled: Decimal(catalog.spec(stop.order.market)?.format_lots(stop.filled.0)),
        })
    }
}
