//! Each market's reference price over time. Market 0 is the busiest.

use std::collections::VecDeque;

use tidewater_types::{MarketId, Micros, Price};

use crate::{Event, Happening, Workload};

/// Every market's price when the clock starts.
pub const OPENING_PRICE: Price = Price(100_000);

pub struct Prices {
    current: Vec<Price>,
    /// The time, the percentage and the markets of each jump still to come.
    jumps: VecDeque<(Micros, f64, u16)>,
    /// How many of the busiest markets have jumped so far.
    jumped: u16,
}

impl Prices {
    pub fn new(workload: &Workload) -> Self {
        let jumps = workload.events.iter().filter_map(|event| match event.happening {
            Happening::PriceJump { percent, markets } => Some((event.at_us, percent, markets)),
            _ => None,
        });
        Self {
            current: vec![OPENING_PRICE; workload.venue.markets.into()],
            jumps: jumps.collect(),
            jumped: 0,
        }
    }

    /// Applies every jump up to `time_us`.
    #[inline]
    pub fn advance(&mut self, time_us: Micros) {
        while let Some((_, percent, markets)) = self.jumps.pop_front_if(|jump| jump.0 <= time_us) {
            jump(&mut self.current, percent, markets);
            self.jumped = self.jumped.max(markets);
        }
    }

    #[inline]
    pub fn has_jumped(&self, market: MarketId) -> bool {
        market.0 < self.jumped
    }

    pub fn next_jump_us(&self) -> Option<Micros> {
        self.jumps.front().map(|jump| jump.0)
    }

    #[inline]
    pub fn of(&self, market: MarketId) -> Price {
        self.current[usize::from(market.0)]
    }

    /// In order of market.
    pub fn all(&self) -> impl Iterator<Item = Price> {
        self.current.iter().copied()
    }
}

fn jump(prices: &mut [Price], percent: f64, markets: u16) {
    for price in &mut prices[..markets.into()] {
        price.0 = (f64::from(price.0) * (1.0 + percent / 100.0)).round() as u32;
    }
}

/// The first event after which a price is too low to quote below, or too high for the accounts' funds.
pub(crate) fn first_out_of_range(events: &[Event], markets: u16) -> Option<usize> {
    let range = OPENING_PRICE.0 / 100..=OPENING_PRICE.0 * 1_000;
    let mut prices = vec![OPENING_PRICE; markets.into()];
    events.iter().position(|event| {
        let Happening::PriceJump { percent, markets } = event.happening else { return false };
        jump(&mut prices, percent, markets);
        prices.iter().any(|price| !range.contains(&price.0))
    })
}
