//! Trigger orders, and the groups that tie them to an entry or to each other.

use futures_util::future::join_all;
use tidewater_types::stops::{Stop, Trigger, TriggerKind};
use tidewater_types::{Action, Key, Order, Price, Side, TimeInForce};

use super::{Status, Trader};
use crate::actions::{self, Grouping, Kind, Tpsl};
use crate::failure::{Failure, Result, phrase};
use crate::names::key_of;

/// What Hyperliquid allows a market trigger order.
const MOST_SLIPPAGE_BPS: u64 = 1_000;

/// The orders that a new one names.
#[derive(Clone, Copy, Default)]
pub struct Ties {
    pub replaces: Option<Key>,
    entry: Option<Key>,
    pair: Option<Key>,
}

impl Ties {
    pub fn replacing(old: Key) -> Self {
        Self { replaces: Some(old), ..Self::default() }
    }
}

/// Clients give a market order's worst price. Some just repeat the trigger, and so get the most.
fn slippage_bps(side: Side, trigger: Price, limit: Price) -> Price {
    let ticks = u64::try_from(side.sign() * (i64::from(limit.0) - i64::from(trigger.0))).unwrap_or(0);
    let bps = (ticks * 10_000).div_ceil(trigger.0.max(1).into());
    Price(if bps == 0 { MOST_SLIPPAGE_BPS } else { bps.min(MOST_SLIPPAGE_BPS) } as u32)
}

fn key_if_open(status: &Result<Status>) -> Option<Key> {
    if let Ok(Status::Resting { oid, .. }) = status { key_of(*oid) } else { None }
}

/// Every copy of the request ends like this.
fn is_final(failure: &Failure) -> bool {
    !failure.is_passing() && !failure.is_in_doubt()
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
        let (Ties { replaces, entry, pair }, whole_position) = (ties, order.reduce_only && order.size.0 == 0);
        let (trigger, label) =
            (Trigger { kind, price, entry, pair, whole_position }, asked.cloid.map(|it| it.0));
        Ok(Some(Stop {
            order,
            trigger,
            replaces,
            deadline: Some(self.signed.keys.tag()),
            label,
            expires: None,
        }))
    }

    pub async fn place_all(&self, orders: &[actions::Order], grouping: Grouping) -> Vec<Result<Status>> {
        let group = match grouping {
            Grouping::Na => return self.place_apart(orders).await,
            Grouping::NormalTpsl => Box::pin(self.place_bracket(orders)).await,
            Grouping::PositionTpsl => Box::pin(self.place_exits(orders, 0, None)).await,
        };
        group.unwrap_or_else(|failure| orders.iter().map(|_| Err(failure.clone())).collect())
    }

    /// Exits go last, since the others may open their positions.
    async fn place_apart(&self, orders: &[actions::Order]) -> Vec<Result<Status>> {
        let mut statuses = Vec::new();
        for exits in [false, true] {
            let turn = orders.iter().enumerate().filter(|(_, order)| order.is_exit() == exits);
            let sent = Vec::from_iter(
                turn.map(async |(item, order)| (item, self.send(item, order, Ties::default()).await)),
            );
            statuses.extend(join_all(sent).await);
        }
        statuses.sort_by_key(|&(item, _)| item);
        statuses.into_iter().map(|(_, status)| status).collect()
    }

    /// The orders from `first` on, as a pair. If one is rejected, the other stands alone.
    async fn place_exits(
        &self,
        orders: &[actions::Order],
        first: usize,
        entry: Option<Key>,
    ) -> Result<Vec<Result<Status>>> {
        let exits = &orders[first..];
        if exits.len() > 2 || !exits.iter().all(|it| it.is_exit() && it.asset == orders[0].asset) {
            return Err(Failure::declined(
                "a group has at most two exits, each a reduce-only trigger order for its asset",
            ));
        }
        let mut statuses = Vec::new();
        for (item, exit) in (first..).zip(exits) {
            let pair = statuses.first().and_then(key_if_open);
            match self.send(item, exit, Ties { replaces: None, entry, pair }).await {
                Err(failure) if !is_final(&failure) && statuses.is_empty() => return Err(failure),
                status => statuses.push(status),
            }
        }
        Ok(statuses)
    }

    /// The exits go first, and wait for their entry. So nothing that fails halfway leaves a position without them.
    async fn place_bracket(&self, orders: &[actions::Order]) -> Result<Vec<Result<Status>>> {
        let (key, entry) = (self.signed.keys.of_order(0, 0), self.action(&orders[0], Ties::default())?);
        orders[1..].iter().try_for_each(|exit| self.check_exit(&orders[0], exit))?;
        let mut exits = self.place_exits(orders, 1, Some(key)).await?;
        let placed = async {
            exits.iter().find_map(|status| status.as_ref().err()).cloned().map_or(Ok(()), Err)?;
            self.status(self.signed.send([key], &entry).await?, &orders[0]).await
        };
        let placed = placed.await;
        // Otherwise another copy may yet place the entry. If none does, they end at its deadline.
        if placed.as_ref().is_err_and(is_final) {
            for (item, order) in Vec::from_iter((1..).zip(exits.iter().filter_map(key_if_open))) {
                _ = self.signed.effect(item, Action::Cancel { order }).await;
            }
        }
        exits.insert(0, Ok(placed?));
        Ok(exits)
    }

    /// A stop-loss on the wrong side of a resting entry would close its position as soon as that opened.
    fn check_exit(&self, entry: &actions::Order, exit: &actions::Order) -> Result<()> {
        let (entry, exit) = (self.order(entry)?, self.action(exit, Ties::default())?);
        let is_wrong = |Stop { order, trigger, .. }: &Stop| {
            let ticks_lost = entry.side.sign() * (i64::from(entry.price.0) - i64::from(trigger.price.0));
            order.side == entry.side || trigger.kind == TriggerKind::Stop && ticks_lost <= 0
        };
        match exit.stop().is_some_and(is_wrong) {
            true => Err(Failure::declined(format!(
                "{} (an exit is on the wrong side of its entry)",
                phrase::BAD_TRIGGER
            ))),
            false => Ok(()),
        }
    }
}
