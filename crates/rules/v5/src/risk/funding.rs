//! Funding at a seal: samples of each book's premium, the hourly rates, and a slice of their payment.

use tidewater_types::block::Record;
use tidewater_types::{MarketId, Money, Price, Side};

use super::RiskPass;
use crate::limits::{
    FUNDING_INTERVAL_MS, FUNDING_SAMPLE_MS, FUNDING_STEPS_PER_BLOCK, IMPACT_LEVELS, IMPACT_MARGIN,
    IMPACT_PER_OPEN_INTEREST, MIN_IMPACT_LOTS,
};
use crate::markets::{BILLION, Funding, Market, div_up};

impl RiskPass<'_> {
    pub fn fund(&mut self) {
        if self.has_entered(FUNDING_SAMPLE_MS) && self.is_matching() {
            self.markets.ids().for_each(|market| self.sample(market));
        }
        if self.has_entered(FUNDING_INTERVAL_MS) {
            self.accounts.collection_mut().end_hour();
        }
        if self.controls.are_disks_full() {
            return;
        }
        if self.accounts.collection_mut().take_due() {
            self.set_rates();
        }
        let budget = self.budget(FUNDING_STEPS_PER_BLOCK);
        self.ledger().collect_funding(budget);
    }

    /// Whether the clock has entered a new period since the last block.
    fn has_entered(&self, period_ms: u64) -> bool {
        self.now / period_ms > self.block.parent().time / period_ms
    }

    fn sample(&mut self, id: MarketId) {
        let market = &self.markets[id];
        // Not every order in an unsettled market can be taken, so its book could be quoted at no risk. It is
        // thus charged once at most, and `Market::unsettled_gain` rounds just as that payment did.
        if market.check_trading(self.now).is_ok() && !market.is_unsettled {
            let ticks = self.premium_ticks(market, Side::Buy) - self.premium_ticks(market, Side::Sell);
            let premium_ppb = ticks * BILLION as i64 / i64::from(market.mark.0);
            self.markets.change(id, |market| {
                market.funding.premium_sum_ppb += premium_ppb.min(BILLION as i64);
                market.funding.samples += 1;
            });
        }
    }

    /// How far beyond the mark the orders on `side` still add up to the impact size. Fewer count for nothing.
    fn premium_ticks(&self, market: &Market, side: Side) -> i64 {
        let by_value = div_up(IMPACT_MARGIN * i128::from(market.spec.max_leverage), market.worth()) as u64;
        let by_interest = self.accounts.open_interest(market.id) / IMPACT_PER_OPEN_INTEREST;
        let (impact_lots, mut lots) = (by_value.max(by_interest).max(MIN_IMPACT_LOTS), 0);
        let beyond = |price: Price| side.sign() * (i64::from(price.0) - i64::from(market.mark.0));
        let levels = self.books.levels(market.id, side).take_while(|&(price, _)| beyond(price) > 0);
        let depths =
            levels.map(|(price, level)| (price, self.books.live_lots(self.access, level, impact_lots)));
        for (price, depth) in depths.filter(|&(_, depth)| depth > 0).take(IMPACT_LEVELS) {
            lots += depth;
            if lots >= impact_lots {
                return beyond(price);
            }
        }
        0
    }

    fn set_rates(&mut self) {
        for id in self.markets.ids() {
            if self.markets[id].funding.samples > 0 && !self.markets[id].delisted {
                self.markets.change(id, |market| market.set_rate(self.now));
                let market = &self.markets[id];
                let Funding { rate_ppb, price, .. } = market.funding;
                self.block.record(&Record::Funding { market: id, per_lot: Money(market.owed(1) / BILLION) });
                self.block.record(&Record::FundingRate { market: id, rate_ppb, price });
                self.accounts.collection_mut().begin();
            }
        }
    }
}
