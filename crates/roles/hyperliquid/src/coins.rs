//! The markets under Hyperliquid's names, and in units that its clients can carry.
//!
//! Clients round a price to 6 decimals, less those of a size, before they sign it. No gateway can tell afterwards what
//! was meant. So a market with a finer tick is shown in a larger unit, as `kPEPE` is, or else takes no orders here.

use std::collections::HashMap;

use tidewater_types::margin::Tier;
use tidewater_types::query::{FullMarket, MarketView};
use tidewater_types::units::{UnitError, format_fixed};
use tidewater_types::venue::MarketSpec;
use tidewater_types::{MarketId, Price, Side, TimeInForce};

use crate::failure::{Failure, Result};

/// The decimals of a price and of a size together.
const MOST_DECIMALS: usize = 6;
/// Each with what it puts before a coin's name.
const UNITS: [(&str, u64); 3] = [("", 1), ("k", 1_000), ("M", 1_000_000)];

/// An order names its market by number, and a client reads that market's unit once. So the units at a link's URL must
/// never change, and its token says which they are.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Units {
    /// Each market's own, as 0.3.0 showed them.
    Listed,
    /// The least that clients can carry.
    Fitted,
}

pub struct Coin {
    pub id: MarketId,
    pub name: String,
    /// In the coin's unit. A tick and a lot are the same in any.
    pub spec: MarketSpec,
    pub takes_orders: bool,
    pub tiers: Vec<Tier>,
    /// When the list was read.
    pub mark: Price,
}

fn decimals(number: &str) -> usize {
    number.split_once('.').map_or(0, |(_, fraction)| fraction.len())
}

fn fits(spec: &MarketSpec) -> bool {
    decimals(&spec.format_price(Price(1))) + decimals(&spec.format_lots(1)) <= MOST_DECIMALS
}

/// The market in the least unit that fits, with that unit's prefix.
fn fitted(spec: &MarketSpec) -> Option<(&'static str, MarketSpec)> {
    let whole = UNITS.into_iter().filter(|&(_, unit)| spec.lot_micros.is_multiple_of(unit));
    let mut specs = whole.filter_map(|(prefix, unit)| {
        let tick_micros =
            MarketSpec::parse_tick(&format_fixed(spec.tick_picos() * i128::from(unit), 12)).ok()?;
        let (symbol, lot_micros) = (format!("{prefix}{}", spec.symbol), spec.lot_micros / unit);
        Some((prefix, MarketSpec { symbol, tick_micros, lot_micros, ..spec.clone() }))
    });
    specs.find(|(_, spec)| fits(spec))
}

impl Coin {
    pub fn size_decimals(&self) -> usize {
        decimals(&self.spec.format_lots(1))
    }

    /// With all of the tick's decimals and at least one, since Hummingbot takes the tick from them.
    pub fn format_mark(&self, mark: Price) -> String {
        let (text, width) =
            (self.spec.format_price(mark), decimals(&self.spec.format_price(Price(1))).max(1));
        let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
        format!("{whole}.{fraction:0<width$}")
    }

    /// This is no fault of the order's terms, so a modify that fails here leaves its old order.
    pub fn check_takes_orders(&self) -> Result<()> {
        if self.takes_orders {
            return Ok(());
        }
        let remedy = match fitted(&self.spec) {
            Some(_) => "A new `tidewater link` shows it in a larger unit",
            None => "Trade it through the JSON API",
        };
        Err(Failure::declined(format!(
            "{} takes no orders at this URL, since Hyperliquid's clients would round its prices. {remedy}",
            self.name
        )))
    }

    /// Clients work out a market order's limit without knowing the tick. It is moved to the next price that is no worse.
    pub fn limit(&self, text: &str, side: Side, time_in_force: TimeInForce) -> Result<Price> {
        Ok(match self.spec.parse_price(text) {
            Err(UnitError::OffTick { .. }) if time_in_force == TimeInForce::ImmediateOrCancel => {
                self.spec.parse_limit(text, side)
            }
            parsed => parsed,
        }?)
    }
}

/// An asset's number is its market's.
pub struct Coins {
    pub units: Units,
    pub list: Vec<Coin>,
    by_name: HashMap<String, usize>,
}

impl Coins {
    /// `BTC-PERP` is `BTC`. An earlier market keeps its name, so none ever changes.
    pub fn new(markets: Vec<FullMarket>, units: Units) -> Self {
        let mut coins = Self { units, list: Vec::new(), by_name: HashMap::new() };
        for FullMarket { view: MarketView { id, spec, mark, .. }, tiers, .. } in markets {
            // The SDK takes what comes before a colon for another exchange, and ccxt the others for marks of a spot pair.
            let base =
                spec.symbol.strip_suffix("-PERP").unwrap_or(&spec.symbol).replace([':', '/', '@'], "-");
            let (prefix, spec) = fitted(&spec).filter(|_| units == Units::Fitted).unwrap_or(("", spec));
            let mut name = format!("{prefix}{base}");
            while name.is_empty() || coins.by_name.contains_key(&name.to_lowercase()) {
                name = format!("{name}-{id}");
            }
            coins.by_name.insert(name.to_lowercase(), coins.list.len());
            coins.list.push(Coin { id, name, takes_orders: fits(&spec), spec, tiers, mark });
        }
        coins
    }

    pub fn named(&self, name: &str) -> Result<&Coin> {
        let found = self.by_name.get(&name.to_lowercase()).map(|&at| &self.list[at]);
        found.ok_or_else(|| Failure::invalid(format!("there is no coin {name:.40?}")))
    }

    pub fn asset(&self, number: u32) -> Result<&Coin> {
        self.list.get(number as usize).ok_or_else(|| Failure::of_terms(format!("there is no asset {number}")))
    }

    /// For a market that the venue has named. If it is missing, the list is from a replica that lags.
    pub fn of(&self, market: MarketId) -> Result<&Coin> {
        self.list.get(usize::from(market.0)).ok_or_else(Failure::unavailable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn coins(markets: &[[&str; 3]], units: Units) -> Vec<Coin> {
        let views = (0..).zip(markets).map(|(id, [symbol, tick, lot])| {
            let (id, spec) = (MarketId(id), crate::tests::spec(symbol, tick, lot));
            MarketView { id, spec, mark: Price(1_000), halted: false, stale: false, open_interest: 0 }
        });
        Coins::new(
            views
                .map(|view| FullMarket { view, delisted: false, reduce_only: false, tiers: Vec::new() })
                .collect(),
            units,
        )
        .list
    }

    fn shown(coin: &Coin) -> [String; 3] {
        [coin.name.clone(), coin.spec.format_price(Price(1)), coin.spec.format_lots(1)]
    }

    #[test]
    fn a_coin_has_a_unit_and_a_name_that_the_clients_keep_or_takes_no_orders() {
        for (listed, fitted, takes_orders) in [
            (["PEPE-PERP", "0.00000001", "1000"], ["kPEPE", "0.00001", "1"], true),
            (["CAT-PERP", "0.0000001", "10"], ["kCAT", "0.0001", "0.01"], true),
            (["DUST", "0.000000000001", "1000000"], ["MDUST", "0.000001", "1"], true),
            (["DOGE-PERP", "0.000001", "1000"], ["DOGE", "0.000001", "1000"], true),
            (["EUR/USD@X:Y-PERP", "0.0001", "1"], ["EUR-USD-X-Y", "0.0001", "1"], true),
            (["ODD", "0.00000025", "4"], ["ODD", "0.00000025", "4"], false),
        ] {
            let coin = coins(&[listed], Units::Fitted).remove(0);
            assert_eq!((shown(&coin), coin.takes_orders), (fitted.map(String::from), takes_orders));
            assert_eq!(coin.spec.tick_value(), crate::tests::spec("", listed[1], listed[2]).tick_value());
        }
    }

    #[test]
    fn a_link_of_0_3_0_keeps_every_name_and_unit() {
        let markets = [["PEPE", "0.00000001", "1000"], ["kPEPE", "0.00001", "1"]];
        let listed = coins(&markets, Units::Listed);
        assert_eq!(Vec::from_iter(listed.iter().map(shown)), markets);
        assert!(listed[0].check_takes_orders().unwrap_err().message.contains("new `tidewater link`"));
        assert!(listed[1].takes_orders);
        assert_eq!(
            Vec::from_iter(coins(&markets, Units::Fitted).into_iter().map(|it| it.name)),
            ["kPEPE", "kPEPE-1"]
        );
    }

    #[test]
    fn a_mark_shows_its_ticks_decimals() {
        let coins = coins(&[["A", "1", "1"], ["B", "0.01", "1"]], Units::Fitted);
        assert_eq!(coins[0].format_mark(Price(50_000)), "50000.0");
        assert_eq!(
            [10_000, 10_010, 10_011].map(|it| coins[1].format_mark(Price(it))),
            ["100.00", "100.10", "100.11"]
        );
    }
}
