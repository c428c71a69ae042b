//! The books that somebody follows. Each is asked for once, and from then on kept up by the blocks.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::client::Topic;
use tidewater_types::query::{Answer, BookView, QueryError};
use tidewater_types::{Height, MarketId, Micros, Price, Side};

use crate::cache::BlockCache;
use crate::fetches::RETRY_US;
use crate::{News, Want};

const LOADS_AT_ONCE: usize = 16;
/// About 0.2 ms of work.
const LEVELS_PER_TURN: usize = 2_048;

pub struct Book {
    market: MarketId,
    pub height: Height,
    /// An executor's view may hold a part of the next block. That block then names every level that it touched.
    pub is_exact: bool,
    bids: BTreeMap<Price, u64>,
    asks: BTreeMap<Price, u64>,
}

impl Book {
    fn new(BookView { market, height, bids, asks }: BookView) -> Self {
        let (bids, asks) = (bids.into_iter().collect(), asks.into_iter().collect());
        Self { market, height, is_exact: false, bids, asks }
    }

    fn advance(&mut self, levels: &[(Side, Price, u64)]) {
        for &(side, price, lots) in levels {
            let ladder = if side == Side::Buy { &mut self.bids } else { &mut self.asks };
            _ = if lots == 0 { ladder.remove(&price) } else { ladder.insert(price, lots) };
        }
        (self.height, self.is_exact) = (Height(self.height.0 + 1), true);
    }

    /// The best `levels` of each side.
    pub fn view(&self, levels: usize) -> BookView {
        let level = |(&price, &lots): (&Price, &u64)| (price, lots);
        BookView {
            market: self.market,
            height: self.height,
            bids: self.bids.iter().rev().take(levels).map(level).collect(),
            asks: self.asks.iter().take(levels).map(level).collect(),
        }
    }
}

#[derive(Default)]
pub struct Books {
    pub kept: BTreeMap<MarketId, Book>,
    wanted: BTreeSet<MarketId>,
    loading: BTreeSet<MarketId>,
    /// Nothing is asked for before this time.
    rest_until_us: Micros,
    /// Those that have yet to be looked at in this round, and when the next is due.
    round: Vec<MarketId>,
    round_at_us: Micros,
}

impl Books {
    pub fn want(&mut self, market: MarketId) {
        if !self.kept.contains_key(&market) {
            self.wanted.insert(market);
        }
    }

    pub fn forget(&mut self, market: MarketId) {
        self.kept.remove(&market);
        self.wanted.remove(&market);
    }

    pub fn answered(&mut self, now_us: Micros, market: MarketId, answer: Answer) -> Option<News> {
        self.loading.remove(&market);
        let Answer::Book(view) = answer else {
            self.rest_until_us = now_us + RETRY_US;
            let Answer::Error(error @ (QueryError::Busy | QueryError::NotFound)) = answer else {
                return None;
            };
            return self.wanted.remove(&market).then_some(News::BookRefused(market, error));
        };
        if self.wanted.remove(&market) {
            self.kept.insert(market, Book::new(view));
            self.round_at_us = 0;
        }
        None
    }

    /// Asks for books, and takes those that it has through new blocks. Says whether work is left for another turn.
    pub fn poll(&mut self, now_us: Micros, blocks: &mut BlockCache, news: &mut Vec<News>) -> bool {
        while now_us >= self.rest_until_us
            && self.loading.len() < LOADS_AT_ONCE
            && let Some(&market) = self.wanted.difference(&self.loading).next()
        {
            self.loading.insert(market);
            blocks.wants.push(Want::Book(market));
        }
        if std::mem::take(&mut blocks.has_news) {
            self.round_at_us = 0;
        }
        if self.round.is_empty() && now_us >= self.round_at_us {
            self.round.extend(self.kept.keys());
            self.round_at_us = now_us + RETRY_US;
        }
        let mut work = 0;
        while work < LEVELS_PER_TURN
            && let Some(market) = self.round.pop()
        {
            let Some(book) = self.kept.get_mut(&market) else { continue };
            let (next, topic) = (Height(book.height.0 + 1), Topic::Book(market));
            work += 1;
            if let Some(index) = blocks.get(next, topic).and_then(|block| block.index.as_ref()) {
                let levels = index.levels(market);
                book.advance(&levels);
                work += levels.len();
                news.push(News::Book(market));
                self.round.push(market);
            } else if blocks.is_too_old(next) || !blocks.is_recent(next) {
                self.kept.remove(&market);
                self.wanted.insert(market);
            } else {
                blocks.want(now_us, next, topic);
            }
        }
        !self.round.is_empty() || now_us >= self.round_at_us
    }
}
