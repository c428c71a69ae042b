//! Tickers show the state, which no block holds. While anybody follows them, the gateway asks its reader for all of
//! them at a steady pace, and passes on those that have changed. So a reader's work does not grow with the audience.

use std::collections::BTreeMap;
use std::mem;

use tidewater_types::login::Generation;
use tidewater_types::query::market::{FullTicker, MarketAnswer, MarketQuery};
use tidewater_types::query::{Answer, Query};
use tidewater_types::{Height, HolderId, MarketId, Micros, SenderId};

use super::{Context, SubscriptionId};
use crate::limits::{CURSOR_EVERY_BLOCKS, TICKERS_EVERY_US};
use crate::queries::{Question, Waiter};

#[derive(Default)]
pub struct Tickers {
    /// How many subscriptions follow them.
    pub followers: usize,
    /// By market, each with the height at which it last changed.
    newest: Vec<(Height, FullTicker)>,
    height: Height,
    ask_at_us: Micros,
    is_asking: bool,
    /// By the market that they follow, or under `None` if they have been told nothing yet.
    asleep: BTreeMap<Option<Option<MarketId>>, Vec<SubscriptionId>>,
}

impl Tickers {
    pub fn poll(&mut self, cx: &mut Context) {
        if self.followers == 0 {
            // The next follower must not be shown these as new.
            *self = Self { is_asking: self.is_asking, ask_at_us: self.ask_at_us, ..Self::default() };
        } else if !self.is_asking && cx.now.mono_us >= self.ask_at_us && self.height < cx.venue.published() {
            (self.is_asking, self.ask_at_us) = (true, cx.now.mono_us + TICKERS_EVERY_US);
            // Its own allowance, so that no crowd of anonymous queries holds it up.
            let (asker, holder) = (SenderId::PUBLIC, HolderId(SenderId::READER.0));
            let query = Query::Market(MarketQuery::FullTickers { market: None });
            cx.queries.ask(
                cx.now.mono_us,
                Question { waiter: Waiter::Tickers, asker, holder, generation: Generation::ENDLESS, query },
            );
        }
    }

    /// Returns the subscriptions that may now have something to say.
    pub fn answered(&mut self, answer: Answer) -> Vec<SubscriptionId> {
        self.is_asking = false;
        let Answer::Market(MarketAnswer::FullTickers { height, tickers, .. }) = answer else {
            return Vec::new();
        };
        if height <= self.height {
            return Vec::new();
        }
        let is_due = height.0 / CURSOR_EVERY_BLOCKS > self.height.0 / CURSOR_EVERY_BLOCKS;
        let mut before = mem::take(&mut self.newest).into_iter();
        let dated = |ticker| before.next().filter(|(_, old)| *old == ticker).unwrap_or((height, ticker));
        (self.newest, self.height) = (tickers.into_iter().map(dated).collect(), height);
        let has_news =
            |market: Option<MarketId>| of(&self.newest, market).iter().any(|&(at, _)| at == height);
        self.asleep
            .extract_if(.., |&market, _| is_due || market.is_none_or(has_news))
            .flat_map(|(_, ids)| ids)
            .collect()
    }

    /// What to tell a subscription that has been told of all up to `told`, and wants nothing before `next`.
    pub fn read(
        &self,
        market: Option<MarketId>,
        told: Option<Height>,
        next: Height,
    ) -> Option<(Height, Vec<FullTicker>)> {
        let all = of(&self.newest, market);
        let changed: Vec<_> =
            all.iter().filter(|(at, _)| Some(*at) > told).map(|&(_, ticker)| ticker).collect();
        let is_due = told.map_or(market.is_none(), |told| self.height.0 >= told.0 + CURSOR_EVERY_BLOCKS);
        (self.height >= next && (is_due || !changed.is_empty())).then_some((self.height, changed))
    }

    /// One that has been told nothing yet wakes with the next answer, whatever has changed.
    pub fn sleep(&mut self, id: SubscriptionId, market: Option<MarketId>, told: Option<Height>) {
        self.asleep.entry(told.map(|_| market)).or_default().push(id);
    }

    pub fn wake_all(&mut self) -> Vec<SubscriptionId> {
        mem::take(&mut self.asleep).into_values().flatten().collect()
    }
}

fn of(all: &[(Height, FullTicker)], market: Option<MarketId>) -> &[(Height, FullTicker)] {
    market.map_or(all, |market| all.get(market.0.into()..=market.0.into()).unwrap_or_default())
}
