//! Markets: their terms, their marks, and what a lot is worth and needs as margin. They are the same for every holder.

mod basis;
mod bounds;
mod funding;
mod incidents;
mod lags;
mod leverage;
mod market;
mod old_leverages;
mod oracles;
mod price_guard;
mod terms;

use std::mem;
use std::ops::Index;

use tidewater_types::venue::MarketSpec;
use tidewater_types::{MarketId, Rejection, SenderId, UnixMillis};

pub use self::basis::Basis;
pub use self::bounds::Bounds;
pub use self::funding::Funding;
use self::incidents::Incidents;
use self::lags::Lags;
pub use self::leverage::Leverage;
pub use self::market::{BILLION, MILLION, Market, div_up, reaches};
use self::oracles::Oracle;
pub use self::oracles::Vote;
pub use self::price_guard::NEVER_MARKED;
use self::terms::OrderTerms;
use crate::limits::{LIQUIDATION_PAUSE_MS, MAX_MARKETS};
use crate::store::{Table, Visit, Whole, prefetch};

pub struct Markets {
    // State.
    table: Table<Market>,
    oracles: Vec<Oracle>,
    lags: Lags,

    // Derived.
    /// Rises whenever the worth or margin of some lot changes.
    version: u64,
    terms: Vec<OrderTerms>,
    /// The version at which a market last left its bounds, and got new ones.
    bounded_since: u64,
    /// The version at which a market last got new tiers.
    tiered_since: u64,
    frozen: usize,
    /// As the last seal's prices left them.
    stale: Vec<MarketId>,

    // Local to this engine.
    incidents: Incidents,
}

impl Default for Markets {
    fn default() -> Self {
        Self::restore(
            Table::default(),
            vec![Oracle { sender: SenderId::ORACLE, counts: true }],
            Lags::default(),
        )
    }
}

impl Index<MarketId> for Markets {
    type Output = Market;

    #[inline(always)]
    fn index(&self, market: MarketId) -> &Market {
        &self.table[u32::from(market.0)]
    }
}

impl Markets {
    pub fn sections(&mut self, visit: &mut Visit) {
        visit("markets", &mut self.table);
        visit("oracles", &mut Whole(&mut self.oracles));
        visit("oracle_lags", &mut Whole(&mut self.lags));
    }

    pub fn derive(&mut self, last_seal: UnixMillis) {
        *self = Self::restore(
            mem::take(&mut self.table),
            mem::take(&mut self.oracles),
            mem::take(&mut self.lags),
        );
        self.list_stale(last_seal);
    }

    fn restore(table: Table<Market>, oracles: Vec<Oracle>, lags: Lags) -> Self {
        let terms = table.iter().map(OrderTerms::of).collect();
        let frozen = table.iter().filter(|market| market.is_frozen()).count();
        let (stale, incidents) = Default::default();
        Self {
            table,
            oracles,
            lags,
            version: 1,
            terms,
            bounded_since: 1,
            tiered_since: 1,
            frozen,
            stale,
            incidents,
        }
    }

    pub fn incidents(&self) -> &Incidents {
        &self.incidents
    }

    fn list_stale(&mut self, now: UnixMillis) {
        self.stale = self.iter().filter(|it| it.is_stale(now)).map(|it| it.id).collect();
    }

    /// Those that the last seal found stale, and that have got no final price since.
    #[inline]
    pub fn stale(&self) -> impl Iterator<Item = &Market> {
        self.stale.iter().map(|&id| &self[id]).filter(|it| !it.delisted)
    }

    /// It may say yes although [`stale`](Self::stale) has none.
    #[inline(always)]
    pub fn any_stale(&self) -> bool {
        !self.stale.is_empty()
    }

    #[inline]
    pub fn any_frozen(&self) -> bool {
        self.frozen > 0
    }

    #[inline]
    pub fn version(&self) -> u64 {
        self.version
    }

    #[inline]
    pub fn bounded_since(&self) -> u64 {
        self.bounded_since
    }

    #[inline]
    pub fn tiered_since(&self) -> u64 {
        self.tiered_since
    }

    #[inline(always)]
    pub fn bounds(&self, market: MarketId) -> &Bounds {
        &self.terms(market).bounds
    }

    #[inline(always)]
    pub fn terms(&self, market: MarketId) -> &OrderTerms {
        &self.terms[usize::from(market.0)]
    }

    #[inline]
    pub fn get(&self, market: MarketId) -> Result<&Market, Rejection> {
        self.table.get(u32::from(market.0)).ok_or(Rejection::UnknownMarket)
    }

    #[inline(always)]
    pub fn prefetch(&self, market: MarketId) {
        prefetch(self.terms.as_ptr().wrapping_add(market.0.into()));
    }

    /// For an order that goes through the full rules.
    #[inline(always)]
    pub fn prefetch_whole(&self, market: MarketId) {
        self.table.prefetch_row(u32::from(market.0));
    }

    /// The market, unless it is unknown or delisted.
    pub fn listed(&self, market: MarketId) -> Result<&Market, Rejection> {
        self.get(market)
            .and_then(|market| if market.delisted { Err(Rejection::Delisted) } else { Ok(market) })
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// In order of id.
    pub fn iter(&self) -> impl Iterator<Item = &Market> {
        self.table.iter()
    }

    pub fn ids(&self) -> impl Iterator<Item = MarketId> + use<> {
        (0..self.table.len() as u16).map(MarketId)
    }

    pub fn list(&mut self, spec: &MarketSpec, marked_at: UnixMillis) -> Result<MarketId, Rejection> {
        if self.table.len() == MAX_MARKETS {
            return Err(Rejection::OutOfRange);
        }
        let market = Market::new(MarketId(self.table.len() as u16), spec.clone(), marked_at)?;
        // Clients may write a symbol in any case, so a second with the same letters would take another market's orders.
        if self.table.iter().any(|listed| listed.spec.symbol.eq_ignore_ascii_case(&spec.symbol)) {
            return Err(Rejection::AlreadyExists);
        }
        self.terms.push(OrderTerms::of(&market));
        let id = market.id;
        self.table.insert(market);
        Ok(id)
    }

    /// What time changes in each market.
    pub fn tend(&mut self, now: UnixMillis) {
        self.list_stale(now);
        for id in self.ids() {
            if self[id].old_leverages.any_ends(now) {
                self.change(id, |market| market.old_leverages.end(now));
            }
            let market = &self[id];
            if market.was_closed && (market.delisted || market.check_trading(now).is_ok()) {
                let from = now.saturating_add(LIQUIDATION_PAUSE_MS);
                self.change(id, |market| (market.was_closed, market.liquidates_from) = (false, from));
            }
        }
    }

    /// The only way to change a market. Its margins follow.
    pub fn change<R>(&mut self, market: MarketId, change: impl FnOnce(&mut Market) -> R) -> R {
        self.table.update(u32::from(market.0), |market| {
            let margins = |it: &Market| {
                (it.spec.max_leverage, it.mark, it.margined_value(), it.initial, it.maintenance)
            };
            let before = margins(market);
            self.frozen -= usize::from(market.is_frozen());
            let result = change(market);
            self.frozen += usize::from(market.is_frozen());
            market.set_margins();
            self.version += u64::from(before != margins(market));
            let terms = &mut self.terms[usize::from(market.id.0)];
            match mem::replace(terms, OrderTerms::of(market)).bounds {
                bounds if bounds.hold(market) && before.0 == market.spec.max_leverage => {
                    terms.bounds = bounds
                }
                _ => self.bounded_since = self.version,
            }
            result
        })
    }
}
