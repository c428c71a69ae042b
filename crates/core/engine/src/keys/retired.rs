//! Keys that have left the state, on their way to the archive.

use std::ops::Range;

use tidewater_types::{Fate, Height, Key, SenderId, UnixMillis};

use super::bucket::{Bucket, bucket_number};
use super::row::Stage;
use crate::store::prefetch_beyond;

/// All the keys that ever ran of those created in one span of time. Each span begins where the last ended.
pub struct RetiredKeys {
    pub(super) created: Range<UnixMillis>,
    /// The span's last bucket. The others were empty.
    pub(super) bucket: Option<Bucket>,
}

impl RetiredKeys {
    pub fn created(&self) -> Range<UnixMillis> {
        self.created.clone()
    }

    /// At least the number of keys that ran: it also counts those that only a cancel named.
    pub fn len(&self) -> usize {
        self.bucket.as_ref().map_or(0, |bucket| bucket.rows.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// [`Fate::Ran`], if the key is here.
    pub fn get(&self, sender: SenderId, key: Key) -> Option<Fate> {
        let bucket = self.bucket.as_ref().filter(|_| bucket_number(key) == bucket_number(self.last_key()))?;
        bucket.fate(sender, key)
    }

    /// Each key that ran, with its [`Fate::Ran`].
    pub fn iter(&self) -> impl Iterator<Item = (SenderId, Key, Fate)> {
        (0..self.len() as u32).filter_map(|place| self.at(place))
    }

    /// The same keys, each with its place and only the height at which it ran.
    pub fn each_height(&self, visit: &mut dyn FnMut(u32, SenderId, Key, Height)) {
        let Some(bucket) = &self.bucket else { return };
        for place in 0..bucket.rows.len() as u32 {
            let row = &bucket.rows[place];
            prefetch_beyond(std::slice::from_ref(row));
            if row.stage() == Stage::Ran {
                let (sender, key) = row.name().expand(self.last_key());
                visit(place, sender, key, bucket.height_of(row));
            }
        }
    }

    /// The key at a place below [`Self::len`], if it ran.
    pub fn at(&self, place: u32) -> Option<(SenderId, Key, Fate)> {
        let bucket = self.bucket.as_ref()?;
        let row = &bucket.rows[place];
        let (sender, key) = row.name().expand(self.last_key());
        Some((sender, key, bucket.fate_of(row)?))
    }

    #[inline]
    fn last_key(&self) -> Key {
        Key::new(self.created.end - 1, u128::MAX)
    }
}
