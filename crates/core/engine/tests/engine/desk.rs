//! Short ways to trade, move prices and read the state, for the tests of margin and liquidation.

use tidewater_engine::limits::FAR_PRICE_WAIT_MS;
use tidewater_types::action::Operation;
use tidewater_types::balance::BalanceChange;
use tidewater_types::block::Record;
use tidewater_types::query::{AccountView, Answer, Query};
use tidewater_types::risk::MarketRisk;
use tidewater_types::*;

use crate::venue::{Venue, order};

pub const A: MarketId = MarketId(0);
pub const B: MarketId = MarketId(1);

pub type Trader = (SenderId, AccountId);

pub fn changes(records: &[Record]) -> impl Iterator<Item = &BalanceChange> {
    records.iter().filter_map(|record| if let Record::Balance(change) = record { Some(change) } else { None })
}

impl Venue {
    /// Sends a message and ends the block.
    pub fn run(&mut self, sender: SenderId, action: Action) -> Effect {
        let key = self.send(sender, action);
        self.seal();
        self.effect(sender, key)
    }

    pub fn fund_insurance(&mut self, amount: i128) {
        self.operate(Operation::FundInsurance { amount: Money(amount) });
        self.deposits += amount;
    }

    /// Sends the two orders of a trade at 100.
    pub fn cross(&mut self, market: MarketId, buyer: Trader, seller: Trader, lots: u32) {
        for (trader, side) in [(seller, Side::Sell), (buyer, Side::Buy)] {
            self.send(trader.0, Action::Place(Order { market, ..order(trader.1, side, lots, 10_000) }));
        }
    }

    pub fn trade(&mut self, market: MarketId, buyer: Trader, seller: Trader, lots: u32) {
        self.cross(market, buyer, seller, lots);
        self.seal();
    }

    /// Sends prices twice, a second apart, and returns the block in which even far ones act.
    pub fn move_marks(&mut self, cents: &[(MarketId, u32)]) -> Vec<Record> {
        let prices = Action::Prices(cents.iter().map(|&(market, cents)| (market, Price(cents))).collect());
        self.run(SenderId::ORACLE, prices.clone());
        self.wait(FAR_PRICE_WAIT_MS);
        self.send(SenderId::ORACLE, prices);
        self.seal()
    }

    pub fn account(&self, (sender, account): Trader) -> AccountView {
        let Some(Answer::Account(view)) = self.engine.query(sender, &Query::Account { account }) else {
            panic!()
        };
        view
    }

    pub fn lots(&self, trader: Trader, market: MarketId) -> i64 {
        self.account(trader).positions.iter().find(|it| it.market == market).map_or(0, |it| it.size)
    }

    pub fn open_interest(&self, market: MarketId) -> u64 {
        let Some(Answer::Markets(markets)) = self.engine.query(SenderId(2), &Query::Markets) else {
            panic!()
        };
        markets[usize::from(market.0)].open_interest
    }

    pub fn risk(&self, market: MarketId) -> MarketRisk {
        let Some(Answer::Risk(risks)) = self.engine.query(SenderId(2), &Query::Risk) else { panic!() };
        risks[usize::from(market.0)]
    }
}
