//! The life of a market: it is listed, halted, given new terms, and at last delisted and settled.

use tidewater_types::balance::FillKind;
use tidewater_types::block::Removal;
use tidewater_types::risk::Terms;
use tidewater_types::venue::MarketSpec;
use tidewater_types::{Key, MarketId, Price, Rejection, Side};

use crate::Engine;
use crate::controls::Setting;
use crate::fills::ForcedPrice;
use crate::limits::{MAX_DEPOSITS, SETTLEMENT_STEPS_PER_BLOCK};
use crate::store::Keyed;

impl Engine {
    pub(crate) fn list(&mut self, spec: &MarketSpec) -> Result<MarketId, Rejection> {
        let market = self.markets.list(spec, self.now)?;
        self.books.add_market();
        self.ledger.risk_index.add_market();
        self.totals.cover.add_market();
        Ok(market)
    }

    pub(crate) fn set_halted(&mut self, market: MarketId, halted: bool, key: Key) -> Result<(), Rejection> {
        self.markets.listed(market)?;
        self.decide(Setting::Halt(market), key)?;
        self.markets.change(market, |market| {
            market.halted = halted;
            market.was_closed |= halted;
        });
        Ok(())
    }

    pub(crate) fn set_terms(&mut self, id: MarketId, terms: Terms, key: Key) -> Result<(), Rejection> {
        let spec = self.markets.listed(id)?.spec_with(&terms)?;
        let mut amounts = terms.max_open_interest.iter().chain(&terms.cover);
        if !amounts.all(|amount| (0..=MAX_DEPOSITS).contains(&amount.0)) {
            return Err(Rejection::OutOfRange);
        }
        self.decide(Setting::Terms(id), key)?;
        self.markets.change(id, |market| {
            market.set_spec(spec, self.now);
            market.max_open_interest =
                terms.max_open_interest.map_or(market.max_open_interest, |most| most.0);
        });
        terms.cover.inspect(|cover| self.totals.cover[id] = cover.0);
        Ok(())
    }

    /// The price becomes the mark for good. It must be within the band, since a slip can't be undone.
    pub(crate) fn delist(&mut self, id: MarketId, price: Option<Price>) -> Result<(), Rejection> {
        let market = self.markets.listed(id)?;
        let price = price.unwrap_or(market.mark);
        market.check_mark(price)?;
        if !(market.limit(Side::Sell, u32::MAX)..=market.limit(Side::Buy, u32::MAX)).contains(&price) {
            return Err(Rejection::PriceBand);
        }
        self.markets.change(id, |market| {
            market.set_mark(price, self.now);
            market.delisted = true;
        });
        Ok(())
    }

    /// Clears delisted markets, a part in each block. Bankrupt holders are deleveraged first, so that
    /// the rest can be closed at the mark, which changes nobody's equity.
    pub(crate) fn settle_delisted(&mut self) {
        let mut steps = if self.totals.controls.disks_full { 0 } else { SETTLEMENT_STEPS_PER_BLOCK };
        for market in self.markets.ids() {
            if self.markets[market].delisted {
                steps -= self.clear_book(market, steps);
                if self.liquidates_in(market) && !self.markets[market].is_unsettled {
                    steps -= self.close_holders(market, steps);
                }
            }
        }
    }

    /// Returns the steps taken, as does the next.
    fn clear_book(&mut self, market: MarketId, most: usize) -> usize {
        let mut orders = Vec::new();
        for (side, limit) in [(Side::Buy, Price(0)), (Side::Sell, Price(u32::MAX))] {
            let mut price = None;
            while orders.len() < most
                && let Some((next, level)) =
                    self.books.next_level(&mut self.orders, (market, side), price, limit)
            {
                price = Some(next);
                let slots = self.books.in_turn(&self.orders, level, false).take(most - orders.len());
                orders.extend(slots.map(|slot| self.orders[slot].id()));
            }
        }
        orders.iter().for_each(|&order| _ = self.remove(order, Removal::Delisted));
        orders.len()
    }

    fn close_holders(&mut self, market: MarketId, most: usize) -> usize {
        let mut steps = 0;
        while steps < most
            && let Some(long) = self.ledger.risk_index.most_profitable(market, Side::Buy)
        {
            let position = self.ledger.position(long, market);
            let short = self.first_opposite(position);
            self.close_against(
                position,
                self.ledger.positions[position].lots.unsigned_abs(),
                short,
                ForcedPrice::At(self.markets[market].mark),
                FillKind::Settlement,
            );
            steps += 1;
        }
        steps
    }
}
