//! What a block holds for each topic. It is made off the trading thread, once for all subscribers.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_types::block::Record;
use tidewater_types::client::{Topic, Update};
use tidewater_types::orders::Sweep;
use tidewater_types::{AccountId, MarketId, Price, SenderId, Side, Size};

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

fn offsets<T: Ord + Copy>(sorted: &[(T, u32)], of: T) -> impl Iterator<Item = u32> {
    let entries = sorted[sorted.partition_point(|entry| entry.0 < of)..].iter();
    entries.take_while(move |entry| entry.0 == of).map(|entry| entry.1)
}

pub struct Index {
    levels: ByMarket<(Side, Price, u64)>,
    trades: ByMarket<(Side, Price, Size)>,
    /// Each account with the offset of each of its records in the body, in order. Few accounts have a
    /// subscriber, so their records are decoded only on demand.
    accounts: Vec<(AccountId, u32)>,
    /// Likewise for the sweeps of a sender on all accounts. It is shown those on each account that it follows.
    swept: Vec<(SenderId, u32)>,
}

impl Index {
    pub fn of(body: &[u8]) -> Self {
        let (mut levels, mut trades) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut accounts, mut swept, mut rest) = (Vec::new(), Vec::new(), body);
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
                    | Record::Reduced { account, .. }
                    | Record::Labelled { account, .. }
                    | Record::Sweep(Sweep { account: Some(account), .. })
                    | Record::Insurance { account, .. },
                ) => accounts.push((account, offset)),
                Ok(Record::Balance(change)) => accounts.push((change.account, offset)),
                Ok(Record::Fired(fired)) => accounts.push((fired.0.order.account, offset)),
                Ok(Record::Quoted(quoted)) => accounts.push((quoted.order.account, offset)),
                Ok(Record::Sweep(Sweep { sender: Some(sender), .. })) => swept.push((sender, offset)),
                Ok(_) => {}
                Err(_) => break,
            }
        }
        accounts.sort_unstable_by_key(|&(account, offset)| u64::from(account.0) << 32 | u64::from(offset));
        accounts.dedup();
        swept.sort_unstable();
        Self { levels: ByMarket::new(levels), trades: ByMarket::new(trades), accounts, swept }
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

    pub fn has_sweeps(&self) -> bool {
        !self.swept.is_empty()
    }

    /// The offsets of the sweeps of this sender on all accounts.
    pub fn sweeps_of(&self, sender: SenderId) -> impl Iterator<Item = u32> {
        offsets(&self.swept, sender)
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

    pub fn account(&self, body: &[u8], account: AccountId, asker: SenderId) -> (usize, Update) {
        let mut offsets: Vec<u32> = offsets(&self.accounts, account).chain(self.sweeps_of(asker)).collect();
        offsets.sort_unstable();
        let decode =
            |offset: u32| match Record::deserialize(&mut &body[offset as usize..]).expect("it was indexed") {
                Record::Fill(fill) => Record::Fill(fill.shown_to(account)),
                record => record,
            };
        let records: Vec<_> = offsets.into_iter().map(decode).collect();
        (records.len(), Update::Account(records))
    }
}
