//! The orders with a cloid that this gateway has passed on for one link, and that may still run.

use std::collections::BTreeMap;
use std::sync::Mutex;

use tidewater_types::Key;
use tidewater_types::label::Label;
use tokio::time::Instant;

use crate::lock;

/// When one copy can no longer run, and a number of its own.
pub type Entry = (Instant, u64);

/// An entry whose client has gone away stays until its time.
#[derive(Default)]
pub struct Unsettled(Mutex<Orders>);

#[derive(Default)]
struct Orders {
    count: u64,
    orders: BTreeMap<Entry, (Option<Label>, Key)>,
}

impl Unsettled {
    /// With no `label`, the order may have any.
    pub fn add(&self, label: Option<Label>, key: Key, until: Instant) -> Entry {
        let Orders { count, orders } = &mut *lock(&self.0);
        while let Some(first) = orders.first_entry().filter(|first| first.key().0 < Instant::now()) {
            first.remove();
        }
        *count += 1;
        orders.insert((until, *count), (label, key));
        (until, *count)
    }

    pub fn remove(&self, entry: Entry) {
        lock(&self.0).orders.remove(&entry);
    }

    pub fn keys(&self, label: Label) -> Vec<Key> {
        let orders = &lock(&self.0).orders;
        orders
            .range((Instant::now(), 0)..)
            .filter(|(_, it)| it.0.is_none_or(|its| its == label))
            .map(|(_, it)| it.1)
            .collect()
    }
}
