//! The messages about a market: the operator lists it, halts it, gives it new terms and delists it, and the oracles price it.

use tidewater_types::detail::Detail;
use tidewater_types::fixes::Fix;
use tidewater_types::margin::MarketTiers;
use tidewater_types::risk::Terms;
use tidewater_types::venue::MarketSpec;
use tidewater_types::{Effect, Entry, GatewayId, Key, MarketId, Price, Rejection, Side};

use crate::Engine;
use crate::block::name_of;
use crate::controls::Setting;
use crate::limits::MAX_DEPOSITS;
use crate::markets::{NEVER_MARKED, Vote};

impl Engine {
    pub(super) fn list(&mut self, spec: &MarketSpec) -> Result<MarketId, Rejection> {
        let marked_at = if self.block.has(Fix::NewMarketIsStale) { NEVER_MARKED } else { self.clock.now() };
        let market = self.markets.list(spec, marked_at)?;
        self.books.add_market();
        self.accounts.add_market();
        Ok(market)
    }

    pub(super) fn set_halted(&mut self, market: MarketId, halted: bool, key: Key) -> Result<(), Rejection> {
        self.markets.listed(market)?;
        self.controls.decide(Setting::Halt(market), key, &self.clock)?;
        self.markets.change(market, |market| {
            (market.halted, market.reduce_only) = (halted, false);
            market.was_closed |= halted;
        });
        Ok(())
    }

    /// The orders that rest may still open lots, but only against one that closes. So open interest cannot grow.
    pub(super) fn set_reduce_only(&mut self, market: MarketId, key: Key) -> Result<(), Rejection> {
        self.set_halted(market, false, key)?;
        self.markets.change(market, |market| market.reduce_only = true);
        Ok(())
    }

    pub(super) fn set_tiers(
        &mut self,
        MarketTiers { market, tiers }: &MarketTiers,
        key: Key,
    ) -> Result<(), Rejection> {
        self.markets.listed(*market)?.check_tiers(tiers)?;
        self.controls.decide(Setting::Tiers(*market), key, &self.clock)?;
        self.markets.set_tiers(*market, tiers);
        self.accounts.ease_tiers(&self.markets, *market);
        Ok(())
    }

    pub(super) fn set_terms(&mut self, id: MarketId, terms: Terms, key: Key) -> Result<(), Rejection> {
        let spec = self.markets.listed(id)?.spec_with(&terms)?;
        let mut amounts = terms.max_open_interest.iter().chain(&terms.cover);
        if !amounts.all(|amount| (0..=MAX_DEPOSITS).contains(&amount.0)) {
            return Err(Rejection::OutOfRange);
        }
        self.controls.decide(Setting::Terms(id), key, &self.clock)?;
        self.markets.change(id, |market| {
            market.set_spec(spec, self.clock.now());
            market.max_open_interest =
                terms.max_open_interest.map_or(market.max_open_interest, |most| most.0);
        });
        terms.cover.inspect(|&cover| self.accounts.treasury_mut().set_cover(id, cover));
        Ok(())
    }

    /// Takes every price that it can. It is rejected only if it can take none.
    pub(super) fn take_prices(
        &mut self,
        entry @ &Entry { sender: oracle, key, .. }: &Entry,
        gateway: GatewayId,
        prices: &[(MarketId, Price)],
    ) -> Result<Effect, Rejection> {
        self.clock.check_not_future(key)?;
        let mut refused = Vec::new();
        for (place, &(market, price)) in prices.iter().enumerate() {
            let vote = Vote { oracle, price, key, ran: self.clock.now() };
            if let Err(reason) = self.markets.take_price(market, vote, &self.clock, self.block.rules()) {
                let place = place.try_into().unwrap_or(u16::MAX);
                self.block.explain(name_of(entry), gateway, Detail::PriceRefused { place, market, reason });
                refused.push((market, reason));
            }
        }
        match refused.first() {
            None => Ok(Effect::Done),
            Some(&(_, reason)) if refused.len() == prices.len() => Err(reason),
            Some(&(market, reason)) => {
                let refused = refused.len().try_into().unwrap_or(u16::MAX);
                Ok(Effect::PartlyPriced { refused, market, reason })
            }
        }
    }

    /// The price becomes the mark for good. It must be within the band, since a slip can't be undone.
    pub(super) fn delist(&mut self, id: MarketId, price: Option<Price>) -> Result<(), Rejection> {
        let market = self.markets.listed(id)?;
        let price = price.unwrap_or(market.mark);
        market.check_mark(price)?;
        if !(market.limit(Side::Sell, u32::MAX)..=market.limit(Side::Buy, u32::MAX)).contains(&price) {
            return Err(Rejection::PriceBand);
        }
        self.markets.change(id, |market| {
            market.set_mark(price, self.clock.now());
            market.delisted = true;
        });
        Ok(())
    }
}
