//! What anyone may ask of the venue's state: whether it trades, and each market's funding and limits.

use tidewater_types::query::QueryError;
use tidewater_types::query::market::{FullTicker, Ticker};
use tidewater_types::risk::{MarketRisk, Status};
use tidewater_types::{MarketId, Money, SenderId, Side};

use crate::Engine;
use crate::markets::Market;
use crate::risk::Pledge;

impl Engine {
    /// Whether an order can run now, and if not, why. It costs a pass over the markets.
    pub fn status(&self) -> Status {
        let listed = || self.markets.iter().filter(|market| !market.delisted);
        let which =
            |is_so: &dyn Fn(&Market) -> bool| listed().filter(|it| is_so(it)).map(|it| it.id).collect();

        Status {
            height: self.block.parent().height,
            time: self.clock.now(),
            stopped: self.controls.is_stopped(),
            disks_full: self.controls.are_disks_full(),
            reopening_until: self.controls.reopening_until(self.clock.now()),
            markets: listed().count() as u16,
            halted: which(&|market| market.halted),
            stale: which(&|market| market.is_stale(self.clock.now())),
            insurance: Money(self.accounts.treasury().insurance()),
            fees: Money(self.accounts.treasury().fees()),
            negative_equity: self.accounts.bankrupt(),
        }
    }

    /// Whether the venue takes only cancels and exits until the operator confirms a leap of its clock.
    pub fn awaits_clock(&self) -> bool {
        self.controls.awaits_clock()
    }

    /// How many markets would take any order if they were not reduce-only.
    pub fn open_reduce_only_markets(&self) -> usize {
        self.markets.iter().filter(|it| it.reduce_only && it.check_trading(self.clock.now()).is_ok()).count()
    }

    pub fn is_listed(&self, market: MarketId) -> bool {
        self.markets.get(market).is_ok()
    }

    pub(super) fn tickers(&self, only: Option<MarketId>) -> Result<Vec<FullTicker>, QueryError> {
        let ticker = |market: &Market| {
            let best =
                |side| self.books.levels(market.id, side).next().map(|(price, level)| (price, level.lots));
            let ticker = Ticker {
                market: market.id,
                mark: market.mark,
                bid: best(Side::Buy),
                ask: best(Side::Sell),
                open_interest: self.accounts.open_interest(market.id),
                funding_rate_ppb: market.funding.rate_ppb,
                next_funding_rate_ppb: market.hourly_rate_ppb(),
                halted: market.halted || market.delisted || self.controls.check_open().is_err(),
                stale: market.is_stale(self.clock.now()),
                reopening: self.controls.is_reopening(self.clock.now()),
            };
            FullTicker { ticker, delisted: market.delisted, reduce_only: market.reduce_only }
        };
        Ok(match only {
            Some(market) => vec![ticker(self.markets.get(market).map_err(|_| QueryError::NotFound)?)],
            None => self.markets.iter().map(ticker).collect(),
        })
    }

    /// What all long positions are worth at their mark prices.
    pub fn open_interest(&self) -> Money {
        let markets = self.markets.iter();
        Money(markets.map(|it| i128::from(self.accounts.open_interest(it.id)) * it.worth()).sum())
    }

    /// The turns in which an account lost some of a position by force, since this engine was loaded.
    pub fn liquidations(&self) -> u64 {
        self.risk.liquidations()
    }

    /// How often the oracle has taken back a far price, since this engine was loaded.
    pub fn oracle_slips(&self, oracle: SenderId) -> u64 {
        self.markets.incidents().slips.get(&oracle).copied().unwrap_or(0)
    }

    /// Likewise, how often the mark has moved at once by over its maintenance rate.
    pub fn mark_jumps(&self, market: MarketId) -> u64 {
        self.markets.incidents().jumps.get(&market).copied().unwrap_or(0)
    }

    /// Every pledge, with its amount.
    pub fn pledges(&self) -> impl Iterator<Item = (Pledge, i128)> {
        self.risk.pledges()
    }

    /// What a lot is worth at the market's settled value, in billionths.
    pub fn settled_value(&self, market: MarketId) -> i128 {
        self.markets[market].settled_value()
    }

    /// How many rows the engine keeps for combinations of account, sender and market, and for positions.
    pub fn derived_rows(&self) -> [usize; 2] {
        [self.books.order_groups(), self.accounts.positions().len()]
    }

    pub fn resting_orders(&self) -> usize {
        self.books.len()
    }

    pub(super) fn market_risks(&self) -> Vec<MarketRisk> {
        let risks = self.markets.iter().map(|market| MarketRisk {
            market: market.id,
            funding_rate_ppb: market.funding.rate_ppb,
            funded_at: market.funding.at,
            next_funding_rate_ppb: market.hourly_rate_ppb(),
            pending_price: market.prices.pending(),
            initial_margin: Money(market.initial.into()),
            maintenance_margin: Money(market.maintenance.into()),
            max_open_interest: Money(market.max_open_interest),
            cover: Money(self.accounts.treasury().cover(market.id)),
            delisted: market.delisted,
        });
        risks.collect()
    }
}
