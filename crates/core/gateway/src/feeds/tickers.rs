//! Subscriptions to tickers. Each is told those that have changed since it was last told.

use std::collections::BTreeMap;
use std::mem;

use tidewater_feeds::{Supply, Tickers};
use tidewater_types::client::{Topic, Update};
use tidewater_types::{Height, MarketId};

use super::SubscriptionId;
use super::subscription::Subscription;
use crate::limits::CURSOR_EVERY_BLOCKS;

/// By the market that they follow, or under `None` if they have been told nothing yet.
#[derive(Default)]
pub struct TickerReaders(BTreeMap<Option<Option<MarketId>>, Vec<SubscriptionId>>);

impl TickerReaders {
    /// Those that may have something to say, now that the tickers are newer than block `before`.
    pub fn wake(&mut self, tickers: &Tickers, before: Height) -> Vec<SubscriptionId> {
        let is_due = tickers.height.0 / CURSOR_EVERY_BLOCKS > before.0 / CURSOR_EVERY_BLOCKS;
        let has_news = |market| tickers.of(market).iter().any(|&(at, _)| at == tickers.height);
        let woken = self.0.extract_if(.., |&market, _| is_due || market.is_none_or(has_news));
        woken.flat_map(|(_, ids)| ids).collect()
    }

    pub fn wake_all(&mut self) -> Vec<SubscriptionId> {
        mem::take(&mut self.0).into_values().flatten().collect()
    }

    /// What to tell a subscription, and how many tickers that is. It then sleeps.
    pub fn read(
        &mut self,
        (id, subscription): (SubscriptionId, &Subscription),
        market: Option<MarketId>,
        supply: &Supply,
    ) -> Option<(Height, Update, usize)> {
        let (topic, told) = (subscription.interest.topic, subscription.told);
        self.0.entry(told.map(|_| market)).or_default().push(id);
        let tickers = supply.has_tickers_for(topic).then(|| supply.tickers())?;
        let changed = tickers.of(market).iter().filter(|(at, _)| Some(*at) > told).map(|&(_, full)| full);
        let count = changed.clone().count();
        let is_due = told.map_or(market.is_none(), |told| tickers.height.0 >= told.0 + CURSOR_EVERY_BLOCKS);
        (tickers.height >= subscription.next && (is_due || count > 0)).then(|| match topic {
            Topic::FullTickers(_) => (tickers.height, Update::FullTickers(changed.collect()), count),
            _ => (tickers.height, Update::Tickers(changed.map(|full| full.ticker).collect()), count),
        })
    }
}
