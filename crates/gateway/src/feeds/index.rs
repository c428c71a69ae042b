//! Finds a topic's records in a block, and turns them into what its subscribers may see.

use borsh::BorshDeserialize;
use tidewater_types::block::Record;
use tidewater_types::client::{Topic, Update};

/// Each topic with the offset of each of its records in a block's body, in order. It is one flat
/// allocation, so the trading thread spends nothing on topics that nobody follows, nor on dropping it.
pub struct Index(Vec<(Topic, u32)>);

impl Index {
    pub fn of(body: &[u8]) -> Self {
        let mut entries = Vec::new();
        let mut rest = body;
        loop {
            let offset = (body.len() - rest.len()) as u32;
            let Ok(record) = Record::deserialize(&mut rest) else { break };
            entries.extend(topics(&record).into_iter().flatten().map(|topic| (topic, offset)));
        }
        entries.sort_unstable();
        entries.dedup();
        Self(entries)
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// Every topic that has a record.
    pub fn topics(&self) -> impl Iterator<Item = Topic> {
        self.0.chunk_by(|a, b| a.0 == b.0).map(|run| run[0].0)
    }

    pub fn records(&self, body: &[u8], topic: Topic) -> Vec<Record> {
        let entries = self.0[self.0.partition_point(|entry| entry.0 < topic)..].iter();
        let decode =
            |offset: u32| Record::deserialize(&mut &body[offset as usize..]).expect("it was indexed");
        entries.take_while(|entry| entry.0 == topic).map(|entry| decode(entry.1)).collect()
    }
}

fn topics(record: &Record) -> [Option<Topic>; 3] {
    let one = |topic| [Some(topic), None, None];
    match record {
        Record::Level { market, .. } => one(Topic::Book(*market)),
        Record::Fill(fill) => [
            Topic::Trades(fill.market),
            Topic::Account(fill.maker.account),
            Topic::Account(fill.taker.account),
        ]
        .map(Some),
        Record::Ran { account: Some(account), .. }
        | Record::Removed { account, .. }
        | Record::Insurance { account, .. } => one(Topic::Account(*account)),
        _ => [None; 3],
    }
}

/// The update that a book's, a market's trades' or an account's `records` make.
pub fn update(topic: Topic, mut records: Vec<Record>) -> Update {
    if let Topic::Account(account) = topic {
        for record in &mut records {
            if let Record::Fill(fill) = record {
                *fill = fill.shown_to(account);
            }
        }
        return Update::Account(records);
    }
    let (mut levels, mut trades) = (Vec::new(), Vec::new());
    for record in records {
        match record {
            Record::Level { side, price, size, .. } => levels.push((side, price, size)),
            Record::Fill(fill) => trades.push((fill.taker_side, fill.price, fill.size)),
            _ => {}
        }
    }
    if matches!(topic, Topic::Book(_)) { Update::Levels(levels) } else { Update::Trades(trades) }
}
