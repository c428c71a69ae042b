//! New keys of one bucket, which are claimed one after another and then settled together.

use std::ops::Range;

use tidewater_types::action::Fingerprint;
use tidewater_types::block::OrderRef;
use tidewater_types::{Effect, Height, Key, UnixMillis};

use super::Keys;
use super::bucket::{Bucket, bucket_number};
use super::index::Vacancy;
use super::row::{KeyRow, Name, Stage};
use crate::store::Sum;

/// It must be [settled](Self::settle), since until then the index leads to rows that are not there.
#[must_use]
pub struct Claims<'a> {
    bucket: &'a mut Bucket,
    now: UnixMillis,
    /// Of the rows that have been claimed.
    slots: Range<u32>,
}

impl Keys {
    /// For keys of the same bucket as this one. `None` unless that is open.
    #[inline(always)]
    pub fn claims_like(&mut self, key: Key, now: UnixMillis) -> Option<Claims<'_>> {
        let place = self.place(bucket_number(key)).ok()?;
        let bucket = &mut self.buckets[place];
        let next = bucket.rows.len() as u32;
        Some(Claims { bucket, now, slots: next..next })
    }
}

impl Claims<'_> {
    /// As [`Keys::opening`].
    #[inline(always)]
    pub fn opening(&self, key: Key, hash: u32) -> Option<Vacancy> {
        (bucket_number(key) == self.bucket.number).then_some(())?;
        self.bucket.opening(key, hash, self.now)
    }

    #[inline(always)]
    pub fn claim(&mut self, vacancy: Vacancy) {
        self.bucket.index.insert(vacancy, self.slots.end);
        self.slots.end += 1;
    }

    /// Asks what became of each, by its place among them.
    #[inline(always)]
    pub fn settle(self, height: Height, mut ran: impl FnMut(usize) -> (OrderRef, Fingerprint, Effect)) {
        let (blocks, mut sum) = (height.since(self.bucket.first_height), Sum::default());
        self.bucket.rows.extend_with(
            self.slots.len(),
            #[inline(always)]
            |at| {
                let (OrderRef { sender, key }, content, effect) = ran(at);
                let row = KeyRow::new(Name::new(sender, key), Stage::Queued, content).ran(blocks, effect);
                sum.add(row.sum());
                row
            },
        );
        self.bucket.sum.add(sum);
    }
}
