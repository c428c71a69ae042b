//! Tickers show the state, which no block holds. While anybody follows them, a node asks for them at a steady pace, and
//! notes which have changed. So its source's work does not grow with the audience.

use tidewater_types::peer::Edition;
use tidewater_types::query::Answer;
use tidewater_types::query::market::{FullTicker, MarketAnswer};
use tidewater_types::{Height, MarketId, Micros, UnixMillis};

/// Tickers are looked at this often, and with each block where those are slower.
pub const TICKERS_EVERY_US: Micros = 50_000;

#[derive(Default)]
pub struct Tickers {
    /// In order of market, each with the height at which it last changed.
    newest: Vec<(Height, FullTicker)>,
    pub height: Height,
    pub time: UnixMillis,
    pub(crate) edition: Edition,
    ask_at_us: Micros,
    is_asking: bool,
}

impl Tickers {
    /// The next follower must not be shown these as new.
    pub(crate) fn forget(&mut self) {
        *self = Self { is_asking: self.is_asking, ask_at_us: self.ask_at_us, ..Self::default() };
    }

    /// Says whether to ask now.
    pub(crate) fn poll(&mut self, now_us: Micros, published: Height) -> bool {
        let is_due = !self.is_asking && now_us >= self.ask_at_us && self.height < published;
        if is_due {
            (self.is_asking, self.ask_at_us) = (true, now_us + TICKERS_EVERY_US);
        }
        is_due
    }

    /// Says whether it is news.
    pub(crate) fn answered(&mut self, answer: Answer, edition: Edition) -> bool {
        self.is_asking = false;
        let Answer::Market(MarketAnswer::FullTickers { height, time, tickers }) = answer else {
            return false;
        };
        if height <= self.height {
            return false;
        }
        let dated = |new: FullTicker| match self.of(Some(new.ticker.market)) {
            &[(at, old)] if old == new => (at, old),
            _ => (height, new),
        };
        self.newest = tickers.into_iter().map(dated).collect();
        (self.height, self.time, self.edition) = (height, time, edition);
        true
    }

    /// Those of one market or of all, each with the height at which it last changed.
    pub fn of(&self, market: Option<MarketId>) -> &[(Height, FullTicker)] {
        let Some(market) = market else { return &self.newest };
        let place = self.newest.binary_search_by_key(&market, |(_, full)| full.ticker.market);
        place.map_or(&[], |place| &self.newest[place..=place])
    }
}
