//! Subscriptions that read the books which this gateway keeps: those to a book until they have their snapshot, and those
//! to its best levels. Each depth and interval is looked at once, for all who follow it.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use tidewater_feeds::{Book, Supply};
use tidewater_types::client::{Depth, Topic, Update};
use tidewater_types::query::BookView;
use tidewater_types::{Height, MarketId, Micros};

use super::SubscriptionId;
use super::subscription::Subscription;
use crate::limits::CURSOR_EVERY_BLOCKS;

/// Those who follow one depth at one interval.
#[derive(Default)]
struct Audience {
    shown: Option<BookView>,
    /// A newcomer was given other levels than `shown`, so the next are news even if they are the same as those.
    is_split: bool,
    due_us: Micros,
    asleep: Vec<SubscriptionId>,
    /// Newcomers, until an interval has passed since their first update. Each has the height of `shown`, if it got the same.
    joining: VecDeque<(Micros, SubscriptionId, Option<Height>)>,
}

fn next_due_us(now_us: Micros, depth: Depth) -> Micros {
    now_us + Micros::from(depth.interval_ms) * 1_000
}

impl Audience {
    fn welcome(&mut self, due_us: Micros, id: SubscriptionId, view: &BookView) {
        if self.shown.is_none() {
            (self.shown, self.due_us) = (Some(view.clone()), due_us);
        }
        let shared = self.shown.as_ref().filter(|_| self.shows(view)).map(|shown| shown.height);
        self.joining.push_back((due_us, id, shared));
    }

    fn admit(&mut self, now_us: Micros) {
        while let Some((_, id, shared)) = self.joining.pop_front_if(|(due_us, ..)| now_us >= *due_us) {
            self.is_split |= shared != self.shown.as_ref().map(|shown| shown.height);
            self.asleep.push(id);
        }
    }

    fn into_members(self) -> impl Iterator<Item = SubscriptionId> {
        self.asleep.into_iter().chain(self.joining.into_iter().map(|(_, id, _)| id))
    }

    fn shows(&self, view: &BookView) -> bool {
        self.shown.as_ref().is_some_and(|shown| {
            shown.bids == view.bids
                && shown.asks == view.asks
                && view.height.0 < shown.height.0 + CURSOR_EVERY_BLOCKS
        })
    }
}

#[derive(Default)]
struct Market {
    newcomers: Vec<SubscriptionId>,
    audiences: BTreeMap<Depth, Audience>,
}

#[derive(Default)]
pub struct BookReaders(BTreeMap<MarketId, Market>);

impl BookReaders {
    /// Those that have something to say, now that a market's book has gone on.
    pub fn wake(&mut self, now_us: Micros, market: MarketId, supply: &mut Supply) -> Vec<SubscriptionId> {
        let Some(readers) = self.0.get_mut(&market) else { return Vec::new() };
        let Some(book) = supply.book(market).filter(|book| book.is_exact) else { return Vec::new() };
        let mut woken = mem::take(&mut readers.newcomers);
        readers.audiences.retain(|depth, audience| {
            audience.admit(now_us);
            let view = (now_us >= audience.due_us).then(|| book.view(depth.levels.into()));
            let Some(view) = view.filter(|view| audience.is_split || !audience.shows(view)) else {
                return true;
            };
            (audience.shown, audience.is_split, audience.due_us) =
                (Some(view), false, next_due_us(now_us, *depth));
            let is_followed = !audience.asleep.is_empty() || !audience.joining.is_empty();
            woken.append(&mut audience.asleep);
            is_followed
        });
        woken
    }

    /// All that wait for a market's book.
    pub fn take(&mut self, market: MarketId) -> Vec<SubscriptionId> {
        let Market { newcomers, audiences } = self.0.remove(&market).unwrap_or_default();
        newcomers.into_iter().chain(audiences.into_values().flat_map(Audience::into_members)).collect()
    }

    pub fn wake_all(&mut self) -> Vec<SubscriptionId> {
        Vec::from_iter(self.0.keys().copied()).into_iter().flat_map(|market| self.take(market)).collect()
    }

    /// What to tell a subscription, and how many levels that is. It then sleeps, unless it is to go on with the blocks.
    pub fn read(
        &mut self,
        now_us: Micros,
        (id, subscription): (SubscriptionId, &Subscription),
        market: MarketId,
        supply: &mut Supply,
    ) -> Option<(Height, Update, usize)> {
        let readers = self.0.entry(market).or_default();
        let is_fit = |book: &&Book| book.is_exact && book.height >= subscription.next;
        let view = match (subscription.interest.topic, subscription.told) {
            (Topic::Depth(depth), Some(_)) => {
                let audience = readers.audiences.entry(depth).or_default();
                audience.asleep.push(id);
                audience.shown.as_ref().filter(|view| view.height >= subscription.next)?.clone()
            }
            (Topic::Depth(depth), None) if let Some(book) = supply.book(market).filter(is_fit) => {
                let view = book.view(depth.levels.into());
                readers.audiences.entry(depth).or_default().welcome(next_due_us(now_us, depth), id, &view);
                view
            }
            _ if let Some(book) = supply.book(market).filter(is_fit) => book.view(usize::MAX),
            _ => {
                readers.newcomers.push(id);
                return None;
            }
        };
        let levels = view.bids.len() + view.asks.len();
        Some((view.height, Update::BookSnapshot(view), levels))
    }
}
