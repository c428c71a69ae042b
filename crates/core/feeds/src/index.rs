//! What a block holds for each topic. It is made off the trading thread, once for all subscribers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use tidewater_past::{Event, events};
use tidewater_types::block::{Block, BlockHeader, Record};
use tidewater_types::client::Topic;
use tidewater_types::orders::Sweep;
use tidewater_types::peer::Edition;
use tidewater_types::query::past::{Cursor, PastFill, Row};
use tidewater_types::{AccountId, Height, MarketId, Price, SenderId, Side, Size, codec};

/// A record's number in its body.
type Place = u32;

/// A public topic's items in each market that has any, with their places, in order of market.
struct ByMarket<T>(Vec<(MarketId, Arc<[T]>, Vec<Place>)>);

impl<T> ByMarket<T> {
    fn new(items: BTreeMap<MarketId, (Vec<T>, Vec<Place>)>) -> Self {
        Self(items.into_iter().map(|(market, (items, places))| (market, items.into(), places)).collect())
    }

    fn find(&self, market: MarketId) -> Option<usize> {
        self.0.binary_search_by_key(&market, |entry| entry.0).ok()
    }

    fn get(&self, market: MarketId) -> Arc<[T]> {
        self.find(market).map(|found| self.0[found].1.clone()).unwrap_or_default()
    }

    fn places(&self, market: MarketId) -> &[Place] {
        self.find(market).map_or(&[], |found| &self.0[found].2)
    }

    fn markets(&self) -> impl Iterator<Item = MarketId> {
        self.0.iter().map(|entry| entry.0)
    }

    fn size_bytes(&self) -> usize {
        self.0.iter().map(|it| size_of_val(it) + size_of_val(&it.1[..]) + size_of_val(&it.2[..])).sum()
    }
}

fn places<T: Ord + Copy>(sorted: &[(T, Place)], of: T) -> impl Iterator<Item = Place> {
    let entries = sorted[sorted.partition_point(|entry| entry.0 < of)..].iter();
    entries.take_while(move |entry| entry.0 == of).map(|entry| entry.1)
}

/// The records of a block, or those of them that were cut for an edition. A cut begins with [`Index::moved`].
#[derive(Clone)]
pub struct Body {
    pub(crate) height: Height,
    pub(crate) edition: Edition,
    pub(crate) body: Bytes,
}

pub struct Index {
    pub(crate) of: Body,
    /// Where each record starts in the body, and where the last ends.
    offsets: Vec<u32>,
    /// In a cut, the place of each record of an account, and that which it has in the block.
    moved: Vec<(Place, Place)>,
    levels: ByMarket<(Side, Price, u64)>,
    trades: ByMarket<(Side, Price, Size)>,
    /// Each account with the place of each of its records, in order. Few accounts have a subscriber, so their records
    /// are decoded only on demand.
    accounts: Vec<(AccountId, Place)>,
    /// Likewise for the sweeps of a sender on all accounts. It is shown those on each account that it follows.
    swept: Vec<(SenderId, Place)>,
}

impl Body {
    pub fn index(self) -> Index {
        let mut levels = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        let mut trades = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        let (mut offsets, mut accounts, mut swept, mut rest) =
            (Vec::new(), Vec::new(), Vec::new(), &self.body[..]);
        let moved = (self.edition != Edition::WHOLE).then(|| Vec::deserialize(&mut rest).ok());
        let moved = moved.flatten().unwrap_or_default();
        loop {
            let place = offsets.len() as Place;
            offsets.push((self.body.len() - rest.len()) as u32);
            match Record::deserialize(&mut rest) {
                Ok(Record::Level { market, side, price, size }) => {
                    levels.entry(market).or_default().extend([((side, price, size), place)]);
                }
                Ok(Record::Fill(fill)) => {
                    let trade = (fill.taker_side, fill.price, fill.size);
                    trades.entry(fill.market).or_default().extend([(trade, place)]);
                    accounts.extend([(fill.maker.account, place), (fill.taker.account, place)]);
                }
                Ok(
                    Record::Ran { account: Some(account), .. }
                    | Record::Removed { account, .. }
                    | Record::Reduced { account, .. }
                    | Record::Labelled { account, .. }
                    | Record::Sweep(Sweep { account: Some(account), .. })
                    | Record::Insurance { account, .. },
                ) => accounts.push((account, place)),
                Ok(Record::Balance(change)) => accounts.push((change.account, place)),
                Ok(Record::Fired(fired)) => accounts.push((fired.0.order.account, place)),
                Ok(Record::IsolatedMargin(change)) => accounts.push((change.0.account, place)),
                Ok(Record::Breach(breach)) => accounts.push((breach.0.account, place)),
                Ok(Record::Closed(closed)) => accounts.push((closed.0.account, place)),
                Ok(Record::Quoted(quoted)) => accounts.push((quoted.order.account, place)),
                Ok(Record::Sweep(Sweep { sender: Some(sender), .. })) => swept.push((sender, place)),
                Ok(_) => {}
                Err(_) => break,
            }
        }
        accounts.sort_unstable_by_key(|&(account, place)| u64::from(account.0) << 32 | u64::from(place));
        accounts.dedup();
        swept.sort_unstable();
        let (levels, trades) = (ByMarket::new(levels), ByMarket::new(trades));
        Index { of: self, offsets, moved, levels, trades, accounts, swept }
    }
}

impl Index {
    /// Whether every record could be read.
    pub(crate) fn is_complete(&self) -> bool {
        self.offsets.last() == Some(&(self.of.body.len() as u32))
    }

    /// Without the body.
    pub(crate) fn size_bytes(&self) -> usize {
        let lists = size_of_val(&self.offsets[..]) + size_of_val(&self.accounts[..]);
        self.levels.size_bytes() + self.trades.size_bytes() + lists
    }

    /// Every public topic that has a record.
    pub fn public_topics(&self) -> impl Iterator<Item = Topic> {
        self.levels.markets().map(Topic::Book).chain(self.trades.markets().map(Topic::Trades))
    }

    /// Every account that has a record.
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> {
        self.accounts.chunk_by(|a, b| a.0 == b.0).map(|run| run[0].0)
    }

    pub fn has_sweeps(&self) -> bool {
        !self.swept.is_empty()
    }

    /// Whether this sender's orders were swept on all accounts.
    pub fn has_sweep_of(&self, sender: SenderId) -> bool {
        places(&self.swept, sender).next().is_some()
    }

    pub fn levels(&self, market: MarketId) -> Arc<[(Side, Price, u64)]> {
        self.levels.get(market)
    }

    pub fn trades(&self, market: MarketId) -> Arc<[(Side, Price, Size)]> {
        self.trades.get(market)
    }

    /// An account's records, as `asker` is shown them.
    pub fn account(&self, account: AccountId, asker: SenderId) -> Vec<Record> {
        let mut places: Vec<_> = places(&self.accounts, account).chain(places(&self.swept, asker)).collect();
        places.sort_unstable();
        let decode = |place| match borsh::from_slice(self.record(place)).expect("it was indexed") {
            Record::Fill(fill) => Record::Fill(fill.shown_to(account)),
            record => record,
        };
        places.into_iter().map(decode).collect()
    }

    pub fn fills(&self, account: AccountId, header: BlockHeader) -> Vec<Row<PastFill>> {
        let (own, mut fills) = (Vec::from_iter(places(&self.accounts, account)), Vec::new());
        let block = Block { header, body: self.join(Vec::new(), &own) };
        let read = events(&block, |whose, Row { cursor, time, item }| {
            if let (Event::Fill(item), true) = (item, whose == account) {
                let here = own[cursor.place as usize];
                let place = places(&self.moved, here).next().unwrap_or(here);
                fills.push(Row { cursor: Cursor { place, ..cursor }, time, item });
            }
        });
        read.map(|()| fills).expect("they were indexed")
    }

    fn join(&self, mut body: Vec<u8>, places: &[Place]) -> Bytes {
        places.iter().for_each(|&place| body.extend_from_slice(self.record(place)));
        body.into()
    }

    fn record(&self, place: Place) -> &[u8] {
        &self.of.body[self.offsets[place as usize] as usize..self.offsets[place as usize + 1] as usize]
    }

    /// The least body whose index says the same of each of `topics` as this one.
    pub(crate) fn cut(&self, topics: &BTreeSet<Topic>) -> Bytes {
        let (mut kept, mut private) = (Vec::<Place>::new(), BTreeSet::new());
        let mut keep = |topic| match topic {
            Topic::Book(market) => kept.extend(self.levels.places(market)),
            Topic::Trades(market) => kept.extend(self.trades.places(market)),
            Topic::Account(account) => private.extend(places(&self.accounts, account)),
            _ => {}
        };
        // Either may be tens of thousands long.
        if topics.len() < self.offsets.len() {
            topics.iter().for_each(|&topic| keep(topic));
        } else {
            let all = self.public_topics().chain(self.accounts().map(Topic::Account));
            all.filter(|topic| topics.contains(topic)).for_each(keep);
        }
        if let Some(Topic::Account(_)) = topics.range(Topic::Account(AccountId(0))..).next() {
            kept.extend(self.swept.iter().map(|&(_, place)| place));
        }
        kept.extend(&private);
        kept.sort_unstable();
        kept.dedup();
        let moved = private.iter().map(|place| (kept.partition_point(|it| it < place) as Place, place));
        self.join(codec::encode(&Vec::from_iter(moved)), &kept)
    }
}
