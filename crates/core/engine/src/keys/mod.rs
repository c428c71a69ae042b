//! What became of every recent key, in buckets by creation time.
//!
//! Nearly all traffic falls in the newest bucket or two, which stay in cache, and forgetting a bucket
//! costs nothing per key.

mod bucket;
mod claims;
mod index;
mod retired;
mod row;
mod stranded;
mod takes;

use std::mem;

use tidewater_types::action::Fingerprint;
use tidewater_types::block::OrderRef;
use tidewater_types::key::{KEY_LIFETIME_MS, shift};
use tidewater_types::{AccountId, Fate, Height, Key, Order, Outcome, SenderId, Side, UnixMillis, codec};

use self::bucket::{BUCKET_MS, Bucket, bucket_number};
use self::index::{KeyIndex, Vacancy};
pub use self::retired::RetiredKeys;
use self::row::{KeyRow, Name, Stage};
use self::stranded::Stranded;
use self::takes::Takes;
use crate::clock::Clock;
use crate::limits::KEY_GRACE_MS;
use crate::pipeline::Prefetch;
use crate::store::{Table, Visit, hash_of};

/// A new bucket expects as many keys as the fullest of this many before it.
const SIZING_BUCKETS: usize = 12;

/// A key that is older than this at its commit may well be a retry, and so have a row.
const FRESH_MS: u64 = 100;

/// A key that is committed and has no outcome yet. Good until the first seal after its deadline.
#[derive(Clone, Copy, Default)]
pub struct Ticket {
    bucket: u64,
    slot: u32,
}

/// What is hashed to find a message among the keys, and its order on the books.
#[inline(always)]
pub fn name_id(sender: SenderId, key: Key) -> (u128, SenderId) {
    (u128::from_le_bytes(key.0), sender)
}

/// All that it takes to load a key's row.
#[derive(Clone, Copy)]
pub struct Probe {
    pub created: UnixMillis,
    pub hash: u32,
}

impl Probe {
    #[inline(always)]
    pub fn new(key: Key, hash: u32) -> Self {
        Self { created: key.created(), hash }
    }
}

/// Where a new key's row goes. Good until the keys next change.
pub struct Opening(usize, Vacancy);

#[derive(Default)]
pub struct Keys {
    // State.
    /// In order of number.
    buckets: Vec<Bucket>,
    stranded: Table<Stranded>,
    /// What the outcomes of the takes that filled leave out, by key. A stop may yet name one as its entry. Rules 4 have none.
    takes: Takes,

    // Derived from the clock.
    /// Keys created before this have left memory.
    horizon: UnixMillis,
    /// See [`shift`].
    shift: u64,

    // Local to this engine.
    retired: Vec<RetiredKeys>,
}

impl Keys {
    pub fn sections(&mut self, visit: &mut Visit) {
        visit("stranded", &mut self.stranded);
        visit("filled_takes", &mut self.takes);
        visit("keys", &mut self.buckets);
    }

    /// Sets the horizon. What lies before it was retired before the snapshot.
    pub fn derive(&mut self, clock: &Clock, epoch_starts: impl Iterator<Item = Height>) {
        epoch_starts.for_each(|start| self.note_epoch(start));
        self.shift = shift(clock.set_backs());
        self.retire(clock.now());
        self.retired.clear();
    }

    /// Where the bucket is, or belongs. On a busy venue the numbers have no gaps, so a guess finds it.
    #[inline(always)]
    fn place(&self, number: u64) -> Result<usize, usize> {
        let after_last = self.buckets.last().map_or(0, |last| last.number + 1);
        let guess = self.buckets.len().wrapping_sub(after_last.wrapping_sub(number) as usize);
        match self.buckets.get(guess) {
            Some(bucket) if bucket.number == number => Ok(guess),
            _ => self.search(number),
        }
    }

    #[inline(never)]
    fn search(&self, number: u64) -> Result<usize, usize> {
        if self.buckets.first().is_none_or(|first| number < first.number) {
            return Err(0);
        }
        self.buckets.binary_search_by_key(&number, |bucket| bucket.number)
    }

    #[inline(always)]
    fn bucket(&self, key: Key) -> Option<&Bucket> {
        self.place(bucket_number(key)).ok().map(|place| &self.buckets[place])
    }

    #[inline(always)]
    fn place_of(&self, ticket: Ticket) -> usize {
        self.place(ticket.bucket).expect("buckets retire only between blocks")
    }

    /// [`Fate::TooOld`] for a key whose creation time has been retired.
    pub fn fate(&self, sender: SenderId, key: Key, clock: &Clock) -> Fate {
        match self.recent_fate(sender, key, clock.now()) {
            fate if fate != Fate::TooOld && !clock.is_spent(key) => fate,
            _ => self.stranded.by_id(OrderRef { sender, key }).map_or(Fate::TooOld, Stranded::fate),
        }
    }

    pub fn recent_fate(&self, sender: SenderId, key: Key, now: UnixMillis) -> Fate {
        let known = self.bucket(key).and_then(|bucket| bucket.fate(sender, key));
        known.unwrap_or(match key {
            _ if key.created() < self.horizon => Fate::TooOld,
            _ if key.deadline() < now => Fate::NeverRan,
            _ => Fate::Unseen,
        })
    }

    /// Claims the key for this copy, unless another copy has it or its deadline has passed. Also
    /// says whether a cancel has come first.
    #[inline(always)]
    pub fn claim(
        &mut self,
        sender: SenderId,
        key: Key,
        content: Fingerprint,
        now: UnixMillis,
        height: Height,
    ) -> Option<(Ticket, bool)> {
        let (bucket, name) = (self.bucket_for(key, now, height)?, Name::new(sender, key));
        let (slot, is_cancelled) = match bucket.find(sender, key) {
            Err(vacancy) => (bucket.push(vacancy, KeyRow::new(name, Stage::Queued, content)), false),
            Ok(slot) if bucket.rows[slot].stage() == Stage::Awaited => {
                bucket.update(slot, |_| KeyRow::new(name, Stage::QueuedAndCancelled, content));
                (slot, true)
            }
            Ok(_) => return None,
        };
        Some((Ticket { bucket: bucket.number, slot }, is_cancelled))
    }

    /// `None` unless the key is surely new and in time, and its bucket open. `hash` is that of its [`name_id`]. It reads no row.
    #[inline(always)]
    pub fn opening(&self, key: Key, hash: u32, now: UnixMillis) -> Option<Opening> {
        let place = self.place(bucket_number(key)).ok()?;
        Some(Opening(place, self.buckets[place].opening(key, hash, now)?))
    }

    /// Claims a key and settles it, in one step.
    #[inline(always)]
    pub fn fill(
        &mut self,
        Opening(place, vacancy): Opening,
        OrderRef { sender, key }: OrderRef,
        content: Fingerprint,
        outcome: Outcome,
    ) {
        let (bucket, row) =
            (&mut self.buckets[place], KeyRow::new(Name::new(sender, key), Stage::Queued, content));
        bucket.push(vacancy, row.ran(outcome.height.since(bucket.first_height), outcome.effect));
    }

    /// `None` if the key's deadline has passed.
    #[inline(always)]
    fn bucket_for(&mut self, key: Key, now: UnixMillis, height: Height) -> Option<&mut Bucket> {
        if key.deadline() < now {
            return None;
        }
        let number = bucket_number(key);
        let place = self.place(number).unwrap_or_else(|place| self.open(place, number, height));
        Some(&mut self.buckets[place])
    }

    #[inline(always)]
    pub fn settle(&mut self, ticket: Ticket, outcome: Outcome) {
        let place = self.place_of(ticket);
        self.buckets[place].settle(ticket.slot, outcome);
    }

    #[inline]
    pub fn is_cancelled(&self, ticket: Ticket) -> bool {
        self.buckets[self.place_of(ticket)].rows[ticket.slot].stage() == Stage::QueuedAndCancelled
    }

    pub fn note_take(&mut self, OrderRef { sender, key }: OrderRef, order: &Order) {
        self.takes.insert((key, sender, order.account, order.side));
    }

    /// The account and side of a take that filled.
    pub fn take_of(&self, OrderRef { sender, key }: OrderRef) -> Option<(AccountId, Side)> {
        self.takes.get(key, sender)
    }

    pub fn is_queued_and_cancelled(&self, sender: SenderId, key: Key) -> bool {
        self.stage(sender, key) == Some(Stage::QueuedAndCancelled)
    }

    fn stage(&self, sender: SenderId, key: Key) -> Option<Stage> {
        self.bucket(key).and_then(|bucket| Some(bucket.rows[bucket.find(sender, key).ok()?].stage()))
    }

    /// The ticket of a key that is queued with this content, and not cancelled.
    pub fn queued(&self, sender: SenderId, key: Key, content: Fingerprint) -> Option<Ticket> {
        let (bucket, name) = (self.bucket(key)?, Name::new(sender, key));
        let slot = bucket.find(sender, key).ok()?;
        let is_queued =
            codec::encode(&bucket.rows[slot]) == codec::encode(&KeyRow::new(name, Stage::Queued, content));
        is_queued.then_some(Ticket { bucket: bucket.number, slot })
    }

    /// Remembers a cancel of a key that may still run. False if it cannot, or was cancelled before.
    pub fn cancel(&mut self, sender: SenderId, key: Key, now: UnixMillis, height: Height) -> bool {
        let (number, name, in_time) = (bucket_number(key), Name::new(sender, key), key.deadline() >= now);
        let place = match self.place(number) {
            Ok(place) => place,
            Err(place) if in_time => self.open(place, number, height),
            Err(_) => return false,
        };
        let bucket = &mut self.buckets[place];
        match bucket.find(sender, key) {
            // A queued key runs even if its deadline passes before the seal.
            Ok(slot) if bucket.rows[slot].stage() == Stage::Queued => {
                bucket.update(slot, |row| KeyRow::new(name, Stage::QueuedAndCancelled, row.content()));
            }
            Err(vacancy) if in_time => {
                bucket.push(vacancy, KeyRow::new(name, Stage::Awaited, Fingerprint::default()));
            }
            _ => return false,
        }
        true
    }

    #[cold]
    fn open(&mut self, place: usize, number: u64, height: Height) -> usize {
        // The last few are still filling, with the messages that take longest to be ordered.
        let before = self.buckets[place.saturating_sub(SIZING_BUCKETS)..place].iter();
        let near = before.filter(|bucket| bucket.number + SIZING_BUCKETS as u64 >= number);
        let most = near.map(|bucket| bucket.rows.len()).max().unwrap_or(0);
        self.buckets.insert(place, Bucket::new(number, height, most + most / 8));
        place
    }

    fn note_epoch(&mut self, start: Height) {
        let earlier = self.buckets.iter_mut().filter(|it| it.first_height < start);
        earlier.for_each(|bucket| bucket.epoch_starts.push(start));
    }

    /// Moves the outcomes of the block that begins an epoch to its new height. It reads every key.
    pub fn renumber(&mut self, from: Height, to: Height) {
        self.note_epoch(to);
        for bucket in &mut self.buckets {
            for slot in 0..bucket.rows.len() as u32 {
                if let Some(Fate::Ran { outcome, .. }) = bucket.rows[slot].fate(bucket.first_height)
                    && outcome.height == from
                {
                    let blocks = to.since(bucket.first_height);
                    bucket.update(slot, |row| row.ran(blocks, outcome.effect));
                }
            }
        }
    }

    /// Call only between blocks, when no key that is past its deadline is queued.
    pub fn retire(&mut self, now: UnixMillis) {
        let first_kept = now.saturating_sub(KEY_LIFETIME_MS + KEY_GRACE_MS) / BUCKET_MS;
        for bucket in self.buckets.drain(..self.buckets.partition_point(|bucket| bucket.number < first_kept))
        {
            let end = (bucket.number + 1) * BUCKET_MS;
            let created = self.shift + mem::replace(&mut self.horizon, end)..self.shift + end;
            self.retired.push(RetiredKeys { created, bucket: Some(bucket) });
        }
        let end = first_kept * BUCKET_MS;
        self.takes.retire(first_kept);
        if self.horizon < end {
            let created = self.shift + mem::replace(&mut self.horizon, end)..self.shift + end;
            self.retired.push(RetiredKeys { created, bucket: None });
        }
    }

    pub fn retired_until(&self) -> u64 {
        self.shift + self.horizon
    }

    pub fn take_retired(&mut self) -> Vec<RetiredKeys> {
        mem::take(&mut self.retired)
    }

    #[inline(always)]
    pub fn prefetch(&self, Probe { created, hash }: Probe) {
        if let Ok(place) = self.place(created / BUCKET_MS) {
            self.buckets[place].index.prefetch(hash);
        }
    }

    #[inline(always)]
    pub fn prefetch_each(&self, probes: impl Iterator<Item = Probe>) {
        self.with_indexes(probes, KeyIndex::prefetch);
    }

    /// Follows that. A processor may drop a prefetch, and claims would then wait for their cells one after another.
    #[inline(always)]
    pub fn fetch_each(&self, probes: impl Iterator<Item = Probe>) {
        self.with_indexes(probes, KeyIndex::fetch);
    }

    /// Keys that come together mostly share a bucket.
    #[inline(always)]
    fn with_indexes(&self, probes: impl Iterator<Item = Probe>, load: impl Fn(&KeyIndex, u32)) {
        let (mut number, mut index) = (u64::MAX, None);
        for Probe { created, hash } in probes {
            if number != created / BUCKET_MS {
                number = created / BUCKET_MS;
                index = self.place(number).ok().map(|place| &self.buckets[place].index);
            }
            if let Some(index) = index {
                load(index, hash);
            }
        }
    }

    /// Follows that, for the rows of those keys that may be retries.
    #[inline(always)]
    pub fn prefetch_retried(&self, probes: impl Iterator<Item = Probe>, now: UnixMillis) {
        probes.filter(|it| it.created + FRESH_MS < now).for_each(|it| self.prefetch_row(it));
    }

    /// For a key whose cell of the index has been loaded.
    #[inline(never)]
    pub fn prefetch_row(&self, Probe { created, hash }: Probe) {
        if let Ok(bucket) = self.place(created / BUCKET_MS).map(|place| &self.buckets[place])
            && let Ok(slot) = bucket.index.find(hash, |_| true)
        {
            bucket.rows.prefetch(slot);
        }
    }

    #[inline(always)]
    pub fn prefetch_ticket(&self, ticket: Ticket) {
        self.buckets[self.place_of(ticket)].rows.prefetch(ticket.slot);
    }
}

/// A key whose fate is asked for.
impl Prefetch<&Keys> for (SenderId, Key) {
    /// The hash of its name.
    type Notes = u32;

    #[inline(always)]
    fn prefetch(&self, keys: &&Keys, stage: usize, hash: &mut u32) {
        let &(sender, key) = self;
        match stage {
            0 => *hash = hash_of(name_id(sender, key)),
            1 => keys.prefetch(Probe::new(key, *hash)),
            2 => keys.prefetch_row(Probe::new(key, *hash)),
            _ => {}
        }
    }
}
