//! Trigger orders.

use tidewater_types::stops::{Stop, Trigger, TriggerKind};
use tidewater_types::{Key, Order, Price, Side, TimeInForce};

use super::Trader;
use crate::actions::{self, Kind, Tpsl};
use crate::failure::{Failure, Result};

/// What Hyperliquid allows a market trigger order.
const MOST_SLIPPAGE_BPS: u64 = 1_000;

/// The orders that a new one names.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Ties {
    pub replaces: Option<Key>,
    pub entry: Option<Key>,
    pub pair: Option<Key>,
    /// Its entry or its pair has its cloid, which only one order can have.
    pub shares_cloid: bool,
}

impl Ties {
    pub fn replacing(old: Key) -> Self {
        Self { replaces: Some(old), ..Self::default() }
    }

    /// These, and then the others that release 0.4.0 may have given the same item. That left no cloid out, and placed an
    /// exit alone if its pair was refused.
    pub fn forms(self) -> Vec<Self> {
        let labelled = Self { shares_cloid: false, ..self };
        let mut forms = vec![self, labelled, Self { pair: None, ..labelled }];
        forms.dedup();
        forms
    }
}

/// Clients give a market order's worst price. Some just repeat the trigger, and so get the most.
fn slippage_bps(side: Side, trigger: Price, limit: Price) -> Price {
    let ticks = u64::try_from(side.sign() * (i64::from(limit.0) - i64::from(trigger.0))).unwrap_or(0);
    let bps = (ticks * 10_000).div_ceil(trigger.0.max(1).into());
    Price(if bps == 0 { MOST_SLIPPAGE_BPS } else { bps.min(MOST_SLIPPAGE_BPS) } as u32)
}

impl Trader<'_> {
    /// `None` unless it is a trigger order.
    pub(super) fn stop(&self, asked: &actions::Order, mut order: Order, ties: Ties) -> Result<Option<Stop>> {
        let Kind::Trigger { is_market, ref trigger_px, tpsl } = asked.kind else { return Ok(None) };
        let price = self.coins.asset(asked.asset)?.spec.parse_price(trigger_px)?;
        if is_market {
            (order.time_in_force, order.price) =
                (TimeInForce::Market, slippage_bps(order.side, price, order.price));
        }
        let kind = if matches!(tpsl, Tpsl::Sl) { TriggerKind::Stop } else { TriggerKind::TakeProfit };
        let (Ties { replaces, entry, pair, shares_cloid }, whole_position) =
            (ties, order.reduce_only && order.size.0 == 0);
        let (trigger, label) = (
            Trigger { kind, price, entry, pair, whole_position },
            asked.cloid.filter(|_| !shares_cloid).map(|it| it.0),
        );
        let stop =
            Stop { order, trigger, replaces, deadline: Some(self.signed.keys.tag()), label, expires: None };
        // A gateway would refuse it, but a refusal does not say that every copy fares alike.
        stop.fault(self.signed.keys.of_other(0)).map_or(Ok(Some(stop)), |fault| Err(Failure::of_terms(fault)))
    }
}
