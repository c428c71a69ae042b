//! The options that make an order a stop, and the list of those that wait.

use std::io;

use tidewater_json::{self as json, Decimal, TriggerKind, WaitingStop};
use tidewater_types::{AccountId, Key};

use super::session::Session;
use super::show::word;
use crate::commands::table::table;

/// In place of a size.
pub const WHOLE_POSITION: &str = "position";

#[derive(clap::Args)]
pub struct Trigger {
    /// Hold it until the mark falls to this price, or for a buy rises to it
    #[arg(long, value_name = "PRICE", group = "trigger_price")]
    stop: Option<String>,
    /// Hold it until the mark rises to this price, or for a buy falls to it
    #[arg(long, value_name = "PRICE", group = "trigger_price")]
    take_profit: Option<String>,
    /// Let it fire only once this order has begun to fill
    #[arg(long, value_name = "ORDER", requires = "trigger_price")]
    entry: Option<Key>,
    /// Pair it with this stop or order, so that filling either removes the other
    #[arg(long, value_name = "ORDER", requires = "trigger_price")]
    pair: Option<Key>,
}

impl Trigger {
    pub fn is_given(&self) -> bool {
        self.stop.is_some() || self.take_profit.is_some()
    }

    pub fn describe(self, whole_position: bool) -> Option<Box<json::Trigger>> {
        let kind = if self.stop.is_some() { TriggerKind::Stop } else { TriggerKind::TakeProfit };
        let (price, [entry, pair]) =
            (Decimal(self.stop.or(self.take_profit)?), [self.entry, self.pair].map(|it| it.map(json::Key)));
        Some(Box::new(json::Trigger { kind, price, entry, pair, whole_position }))
    }
}

/// A stop cannot amend. So one with a size may take over only from an order that has no fills, and that nobody can take
/// while the stop is on its way.
pub async fn check_no_fills_are_ignored(
    session: &Session,
    old: Key,
    account: AccountId,
) -> anyhow::Result<()> {
    let sender = &session.sender;
    let may_have_fills = sender.stops(account).await?.iter().any(|it| it.name.key == old && it.filled.0 > 0)
        || sender.open_orders(account).await?.iter().any(|it| it.order.key == old);
    anyhow::ensure!(
        !may_have_fills,
        "a stop's size cannot include the fills of {old}, which has traded or still can. Give the size that the \
         stop should have, with --ignore-fills"
    );
    Ok(())
}

/// An order's market, side, price and size.
pub fn columns(order: json::Order) -> [String; 4] {
    let limit = order.price.map_or("market".into(), |price| price.0);
    let (price, is_whole) = match order.trigger {
        Some(it) => (format!("{limit}, {} {}", word(it.kind), it.price.0), it.whole_position),
        None => (limit, false),
    };
    [order.market, word(order.side), price, if is_whole { WHOLE_POSITION.into() } else { order.size.0 }]
}

pub fn show_stops(stops: Vec<WaitingStop>) -> io::Result<()> {
    let row = |WaitingStop { name, order, awaits_entry, .. }| {
        let (reduce_only, label) = (order.reduce_only.to_string(), order.label.map(|it| it.0.to_string()));
        let expires = order.expires_ms.map(super::history::utc).unwrap_or_default();
        let ([market, side, price, size], awaits) =
            (columns(order), if awaits_entry { "entry" } else { "mark" });
        let (key, sender) = (name.key.0.to_string(), name.sender.to_string());
        [
            key,
            sender,
            market,
            side,
            price,
            size,
            reduce_only,
            awaits.into(),
            label.unwrap_or_default(),
            expires,
        ]
    };
    table(
        ["key", "sender", "market", "side", "price", "size", "reduce only", "awaits", "label", "expires"],
        stops.into_iter().map(row),
    )
}
