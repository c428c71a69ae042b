//! What anyone may ask of the venue's state: whether it trades, and each market's funding and limits.

use tidewater_types::query::QueryError;
use tidewater_types::query::market::{MarketAnswer, Ticker};
use tidewater_types::risk::{MarketRisk, Status};
use tidewater_types::{MarketId, Money, Side};

use crate::Engine;
use crate::market::Market;

impl Engine {
    /// Whether an order can run now, and if not, why. It costs a pass over the markets.
    pub fn status(&self) -> Status {
        let listed = || self.markets.table.iter().filter(|market| !market.delisted);
        let which =
            |is_so: &dyn Fn(&Market) -> bool| listed().filter(|it| is_so(it)).map(|it| it.id).collect();
        let controls = &self.totals.controls;
        Status {
            height: self.header.height,
            time: self.now,
            stopped: controls.stopped,
            disks_full: controls.disks_full,
            reopening_until: self.is_reopening().then_some(controls.reopening_until),
            markets: listed().count() as u16,
            halted: which(&|market| market.halted),
            stale: which(&|market| market.is_stale(self.now)),
            insurance: Money(self.totals.insurance),
            fees: Money(self.totals.fees),
            negative_equity: self.ledger.bankrupt,
        }
    }

    pub fn is_listed(&self, market: MarketId) -> bool {
        self.markets.get(market).is_ok()
    }

    pub(crate) fn tickers(&self, only: Option<MarketId>) -> Result<MarketAnswer, QueryError> {
        let ticker = |market: &Market| {
            let best =
                |side| self.books.levels(market.id, side).next().map(|(price, level)| (price, level.lots));
            Ticker {
                market: market.id,
                mark: market.mark,
                bid: best(Side::Buy),
                ask: best(Side::Sell),
                open_interest: self.ledger.risk_index.open_interest(market.id),
                funding_rate_ppb: market.funding.rate_ppb,
                next_funding_rate_ppb: market.hourly_rate_ppb(),
                halted: market.halted || market.delisted || self.check_open().is_err(),
                stale: market.is_stale(self.now),
                reopening: self.is_reopening(),
            }
        };
        let tickers = match only {
            Some(market) => vec![ticker(self.markets.get(market).map_err(|_| QueryError::NotFound)?)],
            None => self.markets.table.iter().map(ticker).collect(),
        };
        Ok(MarketAnswer::Tickers { height: self.header.height, time: self.header.time, tickers })
    }

    /// What all long positions are worth at their mark prices.
    pub fn open_interest(&self) -> Money {
        let markets = self.markets.table.iter();
        Money(markets.map(|it| i128::from(self.ledger.risk_index.open_interest(it.id)) * it.worth()).sum())
    }

    /// The turns in which an account lost some of a position by force, since this engine was loaded.
    pub fn liquidations(&self) -> u64 {
        self.ledger.liquidations
    }

    pub(crate) fn market_risks(&self) -> Vec<MarketRisk> {
        let risks = self.markets.table.iter().map(|market| MarketRisk {
            market: market.id,
            funding_rate_ppb: market.funding.rate_ppb,
            funded_at: market.funding.at,
            next_funding_rate_ppb: market.hourly_rate_ppb(),
            pending_price: market.prices.pending(),
            initial_margin: Money(market.initial.into()),
            maintenance_margin: Money(market.maintenance.into()),
            max_open_interest: Money(market.max_open_interest),
            cover: Money(self.cover(market.id)),
            delisted: market.delisted,
        });
        risks.collect()
    }
}
