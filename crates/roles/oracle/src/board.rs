//! The newest reading of each market at each source, and the prices that follow from them.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::agreement::agree;
use crate::decimal::Decimal;
use crate::settings::{Market, Settings};

pub(crate) struct Board {
    pub settings: Settings,
    /// By market and feed.
    slots: Mutex<Vec<Vec<Slot>>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub price: Decimal,
    /// When its request left, and how old the source said that the price was by then.
    pub asked: Instant,
    pub age: Duration,
    /// How long its answer took.
    pub waited: Duration,
}

/// After a failure the last reading still counts, for as long as it is fresh.
#[derive(Clone, Default)]
struct Slot {
    reading: Option<Reading>,
    failure: Option<String>,
    failures: u64,
}

pub struct MarketView {
    pub symbol: String,
    /// `None` if too few sources agree.
    pub price: Option<Decimal>,
    /// Enough sources have had about that price at this moment or later.
    pub(crate) seen: Option<Instant>,
    pub needed: usize,
    pub sources: Vec<SourceView>,
}

pub struct SourceView {
    pub name: String,
    /// `None` unless it is fresh.
    pub price: Option<Decimal>,
    /// Of its last reading, however old.
    pub age: Option<Duration>,
    /// Why it does not count towards a price: a word for programs, and more for people.
    pub trouble: Option<(&'static str, String)>,
    pub failures: u64,
}

impl Board {
    pub fn new(settings: Settings) -> Self {
        let slots = settings.markets.iter().map(|it| vec![Slot::default(); it.feeds.len()]).collect();
        Self { settings, slots: Mutex::new(slots) }
    }

    fn slots(&self) -> MutexGuard<'_, Vec<Vec<Slot>>> {
        self.slots.lock().expect("no holder panics")
    }

    pub fn note(&self, (market, feed): (usize, usize), read: Result<Reading, String>) {
        let slot = &mut self.slots()[market][feed];
        slot.failures += u64::from(read.is_err());
        slot.reading = read.as_ref().ok().copied().or(slot.reading);
        slot.failure = read.err();
    }

    /// In the order of the settings' markets.
    pub fn views(&self) -> Vec<MarketView> {
        self.views_by(|it| it.age + it.asked.elapsed())
    }

    /// With each reading as old as it was when it came. Sources that are asked only once would otherwise go stale in the
    /// wait for the slowest.
    pub fn views_on_arrival(&self) -> Vec<MarketView> {
        self.views_by(|it| it.age + it.waited)
    }

    fn views_by(&self, age: fn(Reading) -> Duration) -> Vec<MarketView> {
        let slots = self.slots();
        self.settings
            .markets
            .iter()
            .zip(&*slots)
            .map(|(market, slots)| self.view(market, slots, age))
            .collect()
    }

    fn view(&self, market: &Market, slots: &[Slot], age: fn(Reading) -> Duration) -> MarketView {
        let source = |(feed, slot): (&crate::settings::Feed, &Slot)| {
            let age = slot.reading.map(age);
            let price = slot.reading.map(|it| it.price).filter(|_| age <= Some(self.settings.max_age));
            let trouble = price.is_none().then(|| match (&slot.failure, age) {
                (Some(failure), _) => ("failing", failure.clone()),
                (None, Some(age)) => ("stale", format!("its price is {:.1} s old", age.as_secs_f64())),
                (None, None) => ("waiting", "it has not answered yet".to_owned()),
            });
            SourceView { name: feed.source.clone(), price, age, trouble, failures: slot.failures }
        };
        let mut sources = Vec::from_iter(market.feeds.iter().zip(slots).map(source));
        let dated = |(source, slot): (&SourceView, &Slot)| {
            Some((source.price?, slot.reading.and_then(|it| it.asked.checked_sub(it.age))?))
        };
        let mut fresh = Vec::from_iter(sources.iter().zip(slots).filter_map(dated));
        let (price, seen) = agree(&mut fresh, market.needed, market.agree_bps).unzip();
        for source in &mut sources {
            let Some(own) = source.price else { continue };
            // With no price, it cannot be known which of them is wrong.
            let is_far = |other| !own.is_near(other, market.agree_bps);
            if price.map_or(fresh.iter().map(|it| it.0).any(is_far), is_far) {
                source.trouble = Some(("far", format!("its price {own} is far from the others")));
            }
        }
        MarketView { symbol: market.symbol.clone(), price, seen, needed: market.needed, sources }
    }
}
