//! The keys that an engine has forgotten, on their way to the archive.

use std::ops::Range;

use tidewater_types::{Fate, Key, SenderId, UnixMillis};

use crate::transcode;

/// All the keys that ever ran of those created in one span of time. Each span begins where the last ended.
pub enum RetiredKeys {
    V3(tidewater_rules_v3::RetiredKeys),
    V5(tidewater_rules_v5::RetiredKeys),
    Live(tidewater_engine::RetiredKeys),
}

impl RetiredKeys {
    pub fn created(&self) -> Range<UnixMillis> {
        match self {
            Self::V3(keys) => keys.created(),
            Self::V5(keys) => keys.created(),
            Self::Live(keys) => keys.created(),
        }
    }

    /// At least the number of keys that ran: it also counts those that only a cancel named.
    pub fn len(&self) -> usize {
        match self {
            Self::V3(keys) => keys.len(),
            Self::V5(keys) => keys.len(),
            Self::Live(keys) => keys.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// [`Fate::Ran`], if the key is here.
    pub fn get(&self, sender: SenderId, key: Key) -> Option<Fate> {
        match self {
            Self::V3(keys) => transcode(&keys.get(transcode(&sender), transcode(&key))),
            Self::V5(keys) => transcode(&keys.get(transcode(&sender), transcode(&key))),
            Self::Live(keys) => keys.get(sender, key),
        }
    }

    pub fn live(&self) -> Option<&tidewater_engine::RetiredKeys> {
        if let Self::Live(keys) = self { Some(keys) } else { None }
    }

    /// Each key that ran, with its [`Fate::Ran`].
    pub fn iter(&self) -> Box<dyn Iterator<Item = (SenderId, Key, Fate)> + '_> {
        match self {
            Self::V3(keys) => Box::new(keys.iter().map(|row| transcode(&row))),
            Self::V5(keys) => Box::new(keys.iter().map(|row| transcode(&row))),
            Self::Live(keys) => Box::new(keys.iter()),
        }
    }
}
