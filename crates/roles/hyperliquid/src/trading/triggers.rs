//! Trigger orders.

use tidewater_types::stops::{Stop, Trigger, TriggerKind};
use tidewater_types::{Key, Order, Price, Side, TimeInForce};

use super::Trader;
use crate::actions::{self, Kind, Tpsl};
use crate::failure::{Failure, Result};
use crate::names::Cloid;

/// What Hyperliquid allows a market trigger order.
const MOST_SLIPPAGE_BPS: u64 = 1_000;

/// The orders that a new one names.
#[derive(Clone, Copy, Default)]
pub struct Ties {
    pub replaces: Option<Key>,
    pub entry: Option<Key>,
    pub pair: Option<Key>,
    /// Only one order can have a cloid.
    pub entry_has_cloid: bool,
    pub pair_has_cloid: bool,
}

impl Ties {
    pub fn replacing(old: Key) -> Self {
        Self { replaces: Some(old), ..Self::default() }
    }
}

/// Whose way of making a trigger order's message.
#[derive(Clone, Copy, PartialEq)]
pub enum Release {
    This,
    /// Release 0.4.0 rounded slippage up, and left no shared cloid out.
    Old,
}

/// Clients give a market order's worst price. Some just repeat the trigger, and so get the most.
fn slippage_bps(side: Side, trigger: Price, limit: Price, release: Release) -> Price {
    let ticks = u64::try_from(side.sign() * (i64::from(limit.0) - i64::from(trigger.0))).unwrap_or(0);
    let bps = match release {
        _ if ticks == 0 => MOST_SLIPPAGE_BPS,
        Release::This => ticks * 10_000 / u64::from(trigger.0.max(1)),
        Release::Old => (ticks * 10_000).div_ceil(trigger.0.max(1).into()),
    };
    Price(bps.min(MOST_SLIPPAGE_BPS) as u32)
}

impl Trader<'_> {
    /// The way to make an item's message, and then those in which release 0.4.0 may have made a copy. An upgrade with a stop can
    /// be over before that copy's nonce expires. That release placed an exit alone if its pair was refused.
    pub(super) fn ways(ties: Ties) -> [(Ties, Release); 3] {
        [(ties, Release::This), (ties, Release::Old), (Ties { pair: None, ..ties }, Release::Old)]
    }

    /// Whether it is a market order whose price is beyond its trigger by less than the engine's unit, a basis point. It would
    /// trade only at the mark or better, so it might never fill.
    pub(super) fn cannot_slip(&self, asked: &actions::Order) -> Result<bool> {
        let Kind::Trigger { is_market: true, ref trigger_px, .. } = asked.kind else { return Ok(false) };
        let (order, trigger) =
            (self.order(asked)?, self.coins.asset(asked.asset)?.spec.parse_price(trigger_px)?);
        Ok(slippage_bps(order.side, trigger, order.price, Release::This) == Price(0))
    }

    /// `None` unless it is a trigger order.
    pub(super) fn stop(
        &self,
        asked: &actions::Order,
        mut order: Order,
        ties: Ties,
        release: Release,
    ) -> Result<Option<Stop>> {
        let Kind::Trigger { is_market, ref trigger_px, tpsl } = asked.kind else { return Ok(None) };
        let price = self.coins.asset(asked.asset)?.spec.parse_price(trigger_px)?;
        if is_market {
            (order.time_in_force, order.price) =
                (TimeInForce::Market, slippage_bps(order.side, price, order.price, release));
        }
        let kind = if matches!(tpsl, Tpsl::Sl) { TriggerKind::Stop } else { TriggerKind::TakeProfit };
        let (Ties { replaces, entry, pair, .. }, whole_position) =
            (ties, order.reduce_only && order.size.0 == 0);
        let trigger = Trigger { kind, price, entry, pair, whole_position };
        let label = asked.cloid.and_then(|Cloid(label)| match release {
            // An exit ends with its entry anyway.
            Release::This if ties.entry_has_cloid => None,
            Release::This if ties.pair_has_cloid => label.companion(),
            _ => Some(label),
        });
        let stop =
            Stop { order, trigger, replaces, deadline: Some(self.signed.keys.tag()), label, expires: None };
        // A gateway would refuse it, but a refusal does not say that every copy fares alike.
        stop.fault(self.signed.keys.of_other(0)).map_or(Ok(Some(stop)), |fault| Err(Failure::of_terms(fault)))
    }
}
