//! What became of every recent key, in buckets of 32 ms by creation time.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::mem;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::action::Fingerprint;
use tidewater_types::peer::Notice;
use tidewater_types::{
    AccountId, Effect, Fate, Height, Key, MarketId, Outcome, SenderId, Size, UnixMillis, codec,
};

use crate::table::{Row, Table, hash};

const BUCKET_MS: u64 = 32;
/// A key's lifetime, and two seconds more.
const KEPT_MS: u64 = 12_000;
/// The bits of a key that its bucket does not imply.
const TAIL_BITS: u32 = 85;
const NAME_BITS: u32 = TAIL_BITS + 32;

// A row's stage. Those from `RAN` up also give the kind of effect.
const AWAITED: u16 = 0;
const QUEUED: u16 = 1;
const QUEUED_AND_CANCELLED: u16 = 2;
const RAN: u16 = 3;
const PLACED: u16 = 7;

/// A key that is known between blocks.
pub struct KeyRow {
    pub sender: SenderId,
    pub key: Key,
    /// The block that was open when its bucket was made.
    pub first_height: Height,
    /// `None` if a cancel has named it, and it has not arrived.
    pub ran: Option<(Fingerprint, Outcome)>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Packed {
    /// The stage, the sender and the key's tail.
    head: u128,
    /// The height at which it ran, less its bucket's first.
    blocks: u32,
    content: Fingerprint,
    /// The effect's fields, low then high.
    detail: [u32; 2],
}

fn name(sender: SenderId, key: Key) -> u128 {
    u128::from(sender.0) << TAIL_BITS | key.as_u128() & ((1 << TAIL_BITS) - 1)
}

impl Packed {
    fn new(name: u128, stage: u16, content: Fingerprint) -> Self {
        Self { head: u128::from(stage) << NAME_BITS | name, blocks: 0, content, detail: [0; 2] }
    }

    fn stage(&self) -> u16 {
        (self.head >> NAME_BITS) as u16
    }

    fn effect(&self) -> Option<Effect> {
        let [low, high] = self.detail;
        Some(match self.stage().checked_sub(RAN)? {
            0 => Effect::Rejected(borsh::from_slice(&[low as u8]).expect("it was packed from a rejection")),
            1 => Effect::Cancelled { market: high.try_into().ok().map(MarketId), size: Size(low) },
            2 => Effect::Swept { orders: low },
            3 => Effect::Registered { sender: SenderId(low) },
            4 => Effect::Opened { account: AccountId(low) },
            5 => Effect::Listed { market: MarketId(low as u16) },
            6 => Effect::Done,
            kind => {
                Effect::Placed { market: MarketId(kind - PLACED), filled: Size(high), resting: Size(low) }
            }
        })
    }
}

fn pack(effect: Effect) -> (u16, [u32; 2]) {
    match effect {
        Effect::Rejected(rejection) => (0, [codec::encode(&rejection)[0].into(), 0]),
        Effect::Cancelled { market, size } => (1, [size.0, market.map_or(u32::MAX, |id| id.0.into())]),
        Effect::Swept { orders } => (2, [orders, 0]),
        Effect::Registered { sender } => (3, [sender.0, 0]),
        Effect::Opened { account } => (4, [account.0, 0]),
        Effect::Listed { market } => (5, [market.0.into(), 0]),
        Effect::Placed { market, filled, resting } => (PLACED + market.0, [resting.0, filled.0]),
        _ => (6, [0; 2]),
    }
}

impl Row for Packed {
    type Id = u128;

    fn id(&self) -> u128 {
        self.head & ((1 << NAME_BITS) - 1)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Bucket {
    /// The block that was open when the bucket was made.
    first_height: Height,
    rows: Table<Packed>,
}

/// Buckets that have retired leave the hash but stay here, until the upgrade hands them to the archive.
#[derive(Default)]
pub struct Keys {
    buckets: BTreeMap<u64, Bucket>,
    /// Keys created before this had retired when this engine began, and are not here.
    pub oldest: UnixMillis,
}

/// Keys created before this have retired once a block is sealed at `now`.
pub fn horizon(now: UnixMillis) -> UnixMillis {
    now.saturating_sub(KEPT_MS) / BUCKET_MS * BUCKET_MS
}

impl Keys {
    /// Every key, from the oldest bucket to the newest.
    pub fn iter(&self) -> impl Iterator<Item = KeyRow> {
        self.buckets.iter().flat_map(|(&number, bucket)| {
            bucket.rows.values().map(move |row| {
                let height = bucket.first_height.plus(row.blocks);
                let key = u128::from(number) << TAIL_BITS | row.id() & ((1 << TAIL_BITS) - 1);
                KeyRow {
                    sender: SenderId((row.id() >> TAIL_BITS) as u32),
                    key: Key(key.to_be_bytes()),
                    first_height: bucket.first_height,
                    ran: row.effect().map(|effect| (row.content, Outcome { height, effect })),
                }
            })
        })
    }

    /// Takes out the keys that had retired once a block was sealed at `now`. Returns the span of their creation
    /// times, and those that ran.
    pub(crate) fn take_retired(&mut self, now: UnixMillis) -> (Range<UnixMillis>, Vec<Notice>) {
        let (times, kept) = (self.oldest..horizon(now), self.buckets.split_off(&(horizon(now) / BUCKET_MS)));
        let retired = mem::replace(self, Self { buckets: kept, oldest: times.end });
        let ran = retired.iter().filter_map(|KeyRow { sender, key, ran, .. }| {
            ran.map(|(content, outcome)| Notice { sender, key, fate: Fate::Ran { content, outcome } })
        });
        (times, ran.collect())
    }

    fn row(&self, sender: SenderId, key: Key) -> Option<&Packed> {
        self.buckets.get(&(key.created() / BUCKET_MS))?.rows.get(&name(sender, key))
    }

    fn bucket(&mut self, key: Key, first_height: Height) -> &mut Bucket {
        let bucket = self.buckets.entry(key.created() / BUCKET_MS);
        bucket.or_insert_with(|| Bucket { first_height, rows: Table::default() })
    }

    /// Whether an earlier copy has claimed a key that had not retired at the seal at `sealed`.
    pub(crate) fn is_claimed(&self, sender: SenderId, key: Key, sealed: UnixMillis) -> bool {
        key.created() >= horizon(sealed) && self.row(sender, key).is_some_and(|row| row.stage() != AWAITED)
    }

    pub(crate) fn claim(&mut self, sender: SenderId, key: Key, content: Fingerprint, height: Height) {
        let stage = if self.row(sender, key).is_some() { QUEUED_AND_CANCELLED } else { QUEUED };
        self.bucket(key, height).rows.put(Packed::new(name(sender, key), stage, content));
    }

    pub(crate) fn is_cancelled(&self, sender: SenderId, key: Key) -> bool {
        self.row(sender, key).is_some_and(|row| row.stage() == QUEUED_AND_CANCELLED)
    }

    pub(crate) fn settle(&mut self, sender: SenderId, key: Key, Outcome { height, effect }: Outcome) {
        let (bucket, name, (kind, detail)) = (self.bucket(key, height), name(sender, key), pack(effect));
        let blocks = height.since(bucket.first_height);
        bucket.rows.update(name, |row| {
            *row = Packed { blocks, detail, ..Packed::new(name, RAN + kind, row.content) }
        });
    }

    /// Remembers a cancel of a key that may still run. False if it cannot, or was cancelled before.
    pub(crate) fn cancel(&mut self, sender: SenderId, key: Key, now: UnixMillis, height: Height) -> bool {
        let (stage, content) = match self.row(sender, key) {
            Some(row) if row.stage() == QUEUED => (QUEUED_AND_CANCELLED, row.content),
            None if key.deadline() >= now => (AWAITED, Fingerprint::default()),
            _ => return false,
        };
        self.bucket(key, height).rows.put(Packed::new(name(sender, key), stage, content));
        true
    }

    pub(crate) fn sum(&self, now: UnixMillis) -> u128 {
        let kept = self.buckets.range(horizon(now) / BUCKET_MS..);
        kept.map(|(number, it)| hash(&(number, it.first_height, it.rows.sum))).fold(0, u128::wrapping_add)
    }
}

impl BorshSerialize for Keys {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.buckets.serialize(writer)
    }
}

impl BorshDeserialize for Keys {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self { buckets: BTreeMap::deserialize_reader(reader)?, oldest: 0 })
    }
}
