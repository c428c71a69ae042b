//! The cloids of the orders that this gateway has placed for a link.
//!
//! Once an order is gone only the block that placed it has its cloid, and that may be in a store which is down.

use std::collections::BTreeMap;
use std::sync::Mutex;

use tidewater_types::Key;
use tidewater_types::label::Label;

use crate::lock;

const MOST_KEPT: usize = 1 << 14;

#[derive(Default)]
pub struct Placed(Mutex<BTreeMap<Key, Option<Label>>>);

impl Placed {
    /// An order with no label of its own has that of the order which it `replaced`.
    pub fn note(&self, key: Key, label: Option<Label>, replaced: Option<Key>) {
        let mut kept = lock(&self.0);
        let inherited = replaced.filter(|_| label.is_none()).map(|old| kept.get(&old).copied());
        if let Some(label) = inherited.unwrap_or(Some(label)) {
            kept.insert(key, label);
        }
        if kept.len() > MOST_KEPT {
            kept.pop_first();
        }
    }

    /// `None` if the order is not known here.
    pub fn label_of(&self, key: Key) -> Option<Option<Label>> {
        lock(&self.0).get(&key).copied()
    }
}
