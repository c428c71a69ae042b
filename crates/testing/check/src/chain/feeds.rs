//! Compares what subscribers were sent with the chain. A right snapshot, and every later change with no gap, make a right book.

use std::collections::BTreeMap;
use std::io;

use tidewater_types::block::Record;
use tidewater_types::client::{Topic, Update};
use tidewater_types::query::BookView;
use tidewater_types::{AccountId, Height, MarketId, Micros, Price, Side, Size};

use super::replay;
use crate::findings::{Findings, Promise};
use crate::headers::Headers;
use crate::history::{Fed, Stream};
use crate::report::Spread;
use crate::tally;

/// Each distinct update, with the times at which subscribers got it.
#[derive(Default)]
pub(crate) struct Feeds(BTreeMap<Fed, Vec<Micros>>);

/// The bids and the asks.
type Book = [BTreeMap<Price, u64>; 2];

impl Feeds {
    pub fn add(&mut self, fed: Fed, times_us: impl IntoIterator<Item = Micros>) {
        self.0.entry(fed).or_default().extend(times_us);
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(fed, times_us)| self.add(fed, times_us));
    }

    pub fn compare(&self, blocks: &Stream, findings: &mut Findings) -> io::Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let (mut books, mut last_news) =
            (BTreeMap::<MarketId, Book>::new(), BTreeMap::<Topic, Height>::new());
        let mut all = self.0.keys().peekable();
        replay(blocks, |block, records, _| {
            let height = block.header.height;
            let mut news = BTreeMap::<Topic, Vec<&Record>>::new();
            for record in records {
                if let Record::Level { market, side, price, size } = *record {
                    let ladder = &mut books.entry(market).or_default()[usize::from(side == Side::Sell)];
                    _ = if size == 0 { ladder.remove(&price) } else { ladder.insert(price, size) };
                }
                topics(record)
                    .into_iter()
                    .flatten()
                    .for_each(|topic| news.entry(topic).or_default().push(record));
            }
            while let Some(&fed) = all.next_if(|fed| fed.height <= height) {
                let Fed { topic, after, .. } = fed;
                let due = match topic {
                    Topic::Depth(depth) => view(&mut books, depth.market, height, depth.levels.into()),
                    Topic::Book(market) if after.is_none() => view(&mut books, market, height, usize::MAX),
                    _ => changes(topic, news.get(&topic).map_or(&[], Vec::as_slice)),
                };
                let due = match topic {
                    Topic::Fills(account) => {
                        Some(Fed::of_fills(topic, after, height, fills(account, records)))
                    }
                    _ => Fed::new(topic, after, height, &due),
                };
                let missed = last_news.get(&topic.basis()).filter(|_| !matches!(topic, Topic::Depth(_)));
                if after.is_some_and(|after| after >= height || missed.is_some_and(|&missed| missed > after))
                {
                    findings.add(Promise::Diverged, || {
                        format!("{topic:?} went from {after:?} to block {height}")
                    });
                } else if due != Some(fed) {
                    findings.add(Promise::Diverged, || {
                        format!("{topic:?} differs from the chain at block {height}")
                    });
                }
            }
            last_news.extend(news.into_keys().map(|topic| (topic, height)));
            Ok(())
        })
    }

    /// How long after any client first saw a block subscribers had its books, for the blocks that were seen at these times.
    pub fn book_age(&self, headers: &Headers, counts: impl Fn(Micros) -> bool) -> Option<Spread> {
        let mut ages = tally::histogram(3);
        for (fed, times_us) in
            self.0.iter().filter(|(fed, _)| matches!(fed.topic, Topic::Book(_) | Topic::Depth(_)))
        {
            if let Some(seen_us) = headers.first_seen_from(fed.height).filter(|&seen_us| counts(seen_us)) {
                times_us.iter().for_each(|at_us| tally::record(&mut ages, at_us.saturating_sub(seen_us)));
            }
        }
        (!ages.is_empty()).then(|| Spread::of(&ages))
    }
}

fn topics(record: &Record) -> [Option<Topic>; 3] {
    match *record {
        Record::Level { market, .. } => [Some(Topic::Book(market)), None, None],
        Record::Fill(fill) => {
            let [maker, taker] = [fill.maker, fill.taker].map(|party| Topic::Account(party.account));
            [Some(Topic::Trades(fill.market)), Some(maker), Some(taker).filter(|_| taker != maker)]
        }
        _ => [None; 3],
    }
}

fn fills(account: AccountId, records: &[Record]) -> impl Iterator<Item = (u32, Price, Size)> {
    (0..).zip(records).filter_map(move |(place, record)| match record {
        Record::Fill(fill) if [fill.maker.account, fill.taker.account].contains(&account) => {
            Some((place, fill.price, fill.size))
        }
        _ => None,
    })
}

fn view(books: &mut BTreeMap<MarketId, Book>, market: MarketId, height: Height, levels: usize) -> Update {
    let [bids, asks] =
        books.entry(market).or_default().each_ref().map(|it| it.iter().map(|(&at, &lots)| (at, lots)));
    let (bids, asks) = (bids.rev().take(levels).collect(), asks.take(levels).collect());
    Update::BookSnapshot(BookView { market, height, bids, asks })
}

fn changes(topic: Topic, records: &[&Record]) -> Update {
    let (mut levels, mut trades) = (Vec::new(), Vec::new());
    for &record in records {
        match *record {
            Record::Level { side, price, size, .. } => levels.push((side, price, size)),
            Record::Fill(fill) => trades.push((fill.taker_side, fill.price, fill.size)),
            _ => {}
        }
    }
    match topic {
        Topic::Book(_) => Update::Levels(levels.into()),
        Topic::Trades(_) => Update::Trades(trades.into()),
        _ => Update::Account(records.iter().copied().cloned().collect()),
    }
}
