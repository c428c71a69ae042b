//! How an order is named and shown.

use rmcp::schemars::{self, JsonSchema};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_json as json;
use tidewater_types::label::{Label, LabelledOrder};
use tidewater_types::query::past::{FullOrder, OrderStatus};
use tidewater_types::stops::{Trigger, WaitingStop};
use tidewater_types::units::Catalog;
use tidewater_types::{MarketId, Order, Price, Side, Size, TimeInForce};

use crate::agent::Agent;
use crate::trouble::Trouble;

// It is the order's label at the venue.
/// Your own name for one order, of 1 to 36 bytes.
#[derive(Clone, Copy, Deserialize, JsonSchema)]
pub struct OrderId(#[schemars(with = "String")] pub json::Label);

impl OrderId {
    pub fn label(self) -> Label {
        self.0.0
    }
}

/// What is known of an order, whether from its outcome, the book or the history.
#[derive(Clone, Copy)]
pub struct Standing {
    label: Option<Label>,
    market: MarketId,
    side: Side,
    /// None for a market order.
    price: Option<Price>,
    reduce_only: bool,
    trigger: Option<Trigger>,
    status: OrderStatus,
    filled: Size,
    remaining: Size,
}

impl Standing {
    /// `sizes` are what has filled, and what can still fill.
    pub fn new(
        order: Order,
        trigger: Option<Trigger>,
        label: Option<Label>,
        status: OrderStatus,
        (filled, remaining): (Size, Size),
    ) -> Self {
        let Order { market, side, reduce_only, .. } = order;
        let price = (order.time_in_force != TimeInForce::Market).then_some(order.price);
        Self { label, market, side, price, reduce_only, trigger, status, filled, remaining }
    }

    fn describe(&self, catalog: &Catalog) -> Result<Value, json::Invalid> {
        let spec = catalog.spec(self.market)?;
        let mut shown = json!({
            "order_id": self.label.map(json::Label),
            "market": spec.symbol,
            "side": json::Side::from(self.side),
            "price": self.price.map(|price| spec.format_price(price)),
            "reduce_only": self.reduce_only,
            "filled": spec.format_lots(self.filled.0),
            "remaining": spec.format_lots(self.remaining.0),
        });
        if let Some(Trigger { kind, price, .. }) = self.trigger {
            shown["trigger"] =
                json!({ "kind": json::TriggerKind::from(kind), "price": spec.format_price(price) });
        }
        let status = json!(json::OrderState::from(self.status));
        shown["status"] = status["type"].clone();
        if let Some(why) = status.get("reason").or_else(|| status.pointer("/cause/type")) {
            shown["why"] = why.clone();
        }
        Ok(shown)
    }
}

impl From<FullOrder> for Standing {
    fn from(FullOrder { state, trigger, .. }: FullOrder) -> Self {
        let (order, status) = (state.order.order, state.order.status);
        let remaining = if status.is_live() { state.unfilled } else { Size(0) };
        Self::new(order, trigger, state.label, status, (state.order.filled, remaining))
    }
}

impl From<WaitingStop> for Standing {
    fn from(stop: WaitingStop) -> Self {
        Self::new(
            stop.order,
            Some(stop.trigger),
            stop.label,
            OrderStatus::WAITING,
            (stop.filled, stop.order.size),
        )
    }
}

impl From<LabelledOrder> for Standing {
    fn from(LabelledOrder { open, label, filled }: LabelledOrder) -> Self {
        Self {
            label,
            market: open.market,
            side: open.side,
            price: Some(open.price),
            reduce_only: open.reduce_only,
            trigger: None,
            status: OrderStatus::Open,
            filled,
            remaining: open.remaining,
        }
    }
}

pub async fn show(agent: &Agent, order: Standing) -> Result<Value, Trouble> {
    agent.translate(|catalog| order.describe(catalog)).await
}
