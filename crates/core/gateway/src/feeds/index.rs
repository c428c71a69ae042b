//! What a block holds for each topic. It is made off the trading thread, once for all subscribers.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_types::block::Record;
use tidewater_types::client::{Topic, Update};
use tidewater_types::{AccountId, MarketId, Price, Side, Size};

/// A public topic's items in each market that has any, in order of market.
struct ByMarket<T>(Vec<(MarketId, Arc<[T]>)>);

impl<T> ByMarket<T> {
    fn new(items: BTreeMap<MarketId, Vec<T>>) -> Self {
        Self(items.into_iter().map(|(market, items)| (market, items.into())).collect())
    }

    fn get(&self, market: MarketId) -> Arc<[T]> {
        let place = self.0.binary_search_by_key(&market, |entry| entry.0);
        place.map(|place| self.0[place].1.clone()).unwrap_or_default()
    }

    fn markets(&self) -> impl Iterator<Item = MarketId> {
        self.0.iter().map(|entry| entry.0)
    }

    fn size_bytes(&self) -> usize {
        self.0.iter().map(|entry| size_of_val(entry) + size_of_val(&entry.1[..])).sum()
    }
}

pub struct Index {
    levels: ByMarket<(Side, Price, u64)>,
    trades: ByMarket<(Side, Price, Size)>,
    /// Each account with the offset of each of its records in the body, in order. Few accounts have a
    /// subscriber, so their records are decoded only on demand.
    accounts: Vec<(AccountId, u32)>,
}

impl Index {
    pub fn of(body: &[u8]) -> Self {
        let (mut levels, mut trades) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut accounts, mut rest) = (Vec::new(), body);
        loop {
            let offset = (body.len() - rest.len()) as u32;
            match Record::deserialize(&mut rest) {
                Ok(Record::Level { market, side, price, size }) => {
                    levels.entry(market).or_default().push((side, price, size));
                }
                Ok(Record::Fill(fill)) => {
                    trades.entry(fill.market).or_default().push((fill.taker_side, fill.price, fill.size));
                    accounts.extend([(fill.maker.account, offset), (fill.taker.account, offset)]);
                }
                Ok(
                    Record::Ran { account: Some(account), .. }
                    | Record::Removed { account, .. }
                    | Record::Insurance { account, .. },
                ) => accounts.push((account, offset)),
                Ok(Record::Balance(change)) => accounts.push((change.account, offset)),
                Ok(_) => {}
                Err(_) => break,
            }
        }
        accounts.sort_unstable_by_key(|&(account, offset)| u64::from(account.0) << 32 | u64::from(offset));
        accounts.dedup();
        Self { levels: ByMarket::new(levels), trades: ByMarket::new(trades), accounts }
    }

    pub fn size_bytes(&self) -> usize {
        self.levels.size_bytes() + self.trades.size_bytes() + size_of_val(&self.accounts[..])
    }

    /// Every public topic that has a record.
    pub fn public_topics(&self) -> impl Iterator<Item = Topic> {
        self.levels.markets().map(Topic::Book).chain(self.trades.markets().map(Topic::Trades))
    }

    /// Every account that has a record.
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> {
        self.accounts.chunk_by(|a, b| a.0 == b.0).map(|run| run[0].0)
    }

    /// The update of a book, and how many records it holds. Likewise for the next two.
    pub fn levels(&self, market: MarketId) -> (usize, Update) {
        let levels = self.levels.get(market);
        (levels.len(), Update::Levels(levels))
    }

    pub fn trades(&self, market: MarketId) -> (usize, Update) {
        let trades = self.trades.get(market);
        (trades.len(), Update::Trades(trades))
    }

    pub fn account(&self, body: &[u8], account: AccountId) -> (usize, Update) {
        let entries = self.accounts[self.accounts.partition_point(|entry| entry.0 < account)..].iter();
        let decode =
            |offset: u32| match Record::deserialize(&mut &body[offset as usize..]).expect("it was indexed") {
                Record::Fill(fill) => Record::Fill(fill.shown_to(account)),
                record => record,
            };
        let records: Vec<_> =
            entries.take_while(|entry| entry.0 == account).map(|entry| decode(entry.1)).collect();
        (records.len(), Update::Account(records))
    }
}
