//! The files of a record.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Read, Write};
use std::iter;
use std::ops::Range;
use std::path::{Path, PathBuf};

use crate::wire::*;

/// What the run says of itself.
pub struct Terms {
    /// The first sender, account and market that are the load generator's.
    first: (SenderId, AccountId, MarketId),
    /// The times at which faults excuse a copy, and at which gateway if not at all.
    excuses: Vec<(Range<u64>, Option<u64>)>,
}

impl Terms {
    pub fn read(folder: &Path) -> Self {
        let text = fs::read_to_string(folder.join("terms")).unwrap();
        let numbers = |line: &str| line.split(' ').map(|it| it.parse().unwrap()).collect::<Vec<u64>>();
        let mut lines = text.lines().map(numbers);
        let first = lines.next().unwrap();
        Self {
            first: (first[0] as _, first[1] as _, first[2] as _),
            excuses: lines.map(|it| (it[0]..it[1], it.get(2).copied())).collect(),
        }
    }

    pub fn excuse(&self, sent_us: u64, gateway: u16) -> bool {
        self.excuses
            .iter()
            .any(|(span, at)| span.contains(&sent_us) && at.is_none_or(|it| it == gateway.into()))
    }

    fn is_the_audits(&self, record: &Record) -> bool {
        let (senders, accounts, markets) = self.first;
        // Both use the operator and the oracle, but only the audit's keys end in a small serial number.
        let sent = |(sender, key): Name| sender < senders && (sender > 1 || key[6..12] == [0; 6]);
        match record {
            Record::Ran { entry, .. } => sent(entry.name()),
            Record::Duplicate { sender, key } | Record::Expired { sender, key } => sent((*sender, *key)),
            Record::Detail { message, .. } => sent(message.name()),
            Record::Fill(Fill { market, .. })
            | Record::Mark(Mark { market, .. })
            | Record::Level { market, .. }
            | Record::Funding { market, .. }
            | Record::FundingRate { market, .. } => *market < markets,
            Record::Removed { account, .. }
            | Record::Reduced { account, .. }
            | Record::Insurance { account, .. }
            | Record::Labelled { account, .. }
            | Record::Balance(BalanceChange { account, .. })
            | Record::Breach(Breach { account, .. })
            | Record::Closed(Closed { account, .. })
            | Record::IsolatedMargin(MarginChange { account, .. }) => *account < accounts,
            Record::Quoted(Quoted { order, .. }) | Record::Fired(Fired { order, .. }) => {
                order.account < accounts
            }
            Record::Sweep(it) => {
                it.sender.is_none_or(|it| it < senders) && it.account.is_none_or(|it| it < accounts)
            }
            Record::Capacity { .. } => true,
        }
    }
}

fn frames(path: &Path, preamble: i64) -> impl Iterator<Item = Vec<u8>> + use<> {
    let mut file = BufReader::new(File::open(path).unwrap());
    file.seek_relative(preamble).unwrap();
    iter::from_fn(move || {
        let mut length = [0; 4];
        file.read_exact(&mut length).ok()?;
        let mut frame = vec![0; u32::from_le_bytes(length) as usize];
        file.read_exact(&mut frame).ok().map(|()| frame)
    })
}

pub fn blocks(folder: &Path) -> impl Iterator<Item = Block> {
    frames(&folder.join("chain"), 0).map(|frame| Block::read(&mut &frame[..]))
}

/// Each record, and its bytes.
pub fn records(mut body: &[u8]) -> (Vec<Record>, Vec<&[u8]>) {
    let next = || {
        let before = body;
        (!body.is_empty()).then(|| (Record::read(&mut body), &before[..before.len() - body.len()]))
    };
    iter::from_fn(next).unzip()
}

pub fn audit(folder: &Path) -> Option<Audit> {
    fs::read(folder.join("audit")).ok().map(|bytes| Audit::read(&mut &bytes[..]))
}

/// Each record of the audit's own clients, after its height and its place in the block.
pub struct Extract<'a>(BufWriter<File>, &'a Terms);

impl<'a> Extract<'a> {
    pub fn create(folder: &Path, terms: &'a Terms) -> Self {
        Self(BufWriter::new(File::create(folder.join("extract")).unwrap()), terms)
    }

    pub fn add(&mut self, header: &BlockHeader, records: &[Record], bytes: &[&[u8]]) {
        for place in (0..records.len()).filter(|&place| self.1.is_the_audits(&records[place])) {
            let parts = [&header.height.to_le_bytes()[..], &(place as u32).to_le_bytes(), bytes[place]];
            self.0.write_all(&parts.concat()).unwrap();
        }
    }
}

/// What the load generator wrote down, in the layout that crates/testing/check/src/history/mod.rs publishes.
pub enum Event {
    Sent { sent_us: u64, gateway: u16, connection: usize, entry: Entry },
    Replied { copy: usize, arrived: Height, verdict: Verdict },
    Closed { connection: usize },
    LookedUp { name: Name, fate: Fate },
    Header(BlockHeader),
    Other,
}

impl Event {
    fn read(input: &mut &[u8]) -> Self {
        let word = |input: &mut &[u8]| u64::from_le_bytes(array(input));
        match tag(input) {
            0 => {
                let (_due_us, sent_us, gateway) =
                    (word(input), word(input), u16::from_le_bytes(array(input)));
                let (connection, _seen) = (count(input), word(input));
                Self::Sent { sent_us, gateway, connection, entry: Entry::read(input) }
            }
            1 => {
                let (copy, _at_us) = (count(input), word(input));
                Self::Replied { copy, arrived: word(input), verdict: Verdict::read(input) }
            }
            2 => Self::Closed { connection: (count(input), word(input)).0 },
            3 => Self::LookedUp {
                name: (OrderRef::read(input).name(), word(input)).0,
                fate: Fate::read(input),
            },
            4 => {
                let (_at_us, has_gateway) = (word(input), tag(input));
                take(input, 2 * usize::from(has_gateway));
                NodeId::read(input);
                Self::Header(BlockHeader::read(input))
            }
            6 => (take(input, 6), Self::Other).1,
            other => panic!("an event of kind {other}"),
        }
    }
}

pub fn event_files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder.join("history")).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "events")).collect()
}

pub fn events(path: &Path) -> impl Iterator<Item = Event> {
    frames(path, 12).flat_map(|frame| {
        let mut input = &frame[..];
        iter::from_fn(|| (!input.is_empty()).then(|| Event::read(&mut input))).collect::<Vec<_>>()
    })
}
