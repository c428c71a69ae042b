//! One history's files in a store, by the names that they have on a node.

use std::io::{self, Read};
use std::sync::Arc;

use tidewater_archive::{Archive, Catalog, Extent, Store, attempt_prefix};
use tidewater_types::Epoch;

use super::chain::{header_in, is_on_chain, newest_comparable};

/// The attempt that a node takes up in an epoch with no tag: the latest that agrees with its own blocks, or else the
/// latest of all. The first may be long abandoned, and have no block left to compare.
pub fn choose(store: &dyn Store, epoch: Epoch, local: &Archive) -> io::Result<u32> {
    let mut latest = 0;
    while !store.list(epoch, &attempt_prefix(latest + 1), None)?.is_empty() {
        latest += 1;
    }
    for attempt in (0..=latest).rev().filter(|_| latest > 0) {
        let prefix = attempt_prefix(attempt);
        let listing = store.list(epoch, &prefix, None)?.into_iter();
        let listing: Vec<_> =
            listing.map(|(mut name, length)| (name.split_off(prefix.len()), length)).collect();
        let Some((piece, number)) = newest_comparable(&Catalog::of(&listing), local) else { continue };
        let theirs = header_in(piece, &store.get(epoch, &format!("{prefix}{piece}"))?, number);
        if theirs.and_then(|theirs| is_on_chain(local, theirs)) == Some(true) {
            return Ok(attempt);
        }
    }
    Ok(latest)
}

pub struct Attempt {
    pub store: Arc<dyn Store>,
    pub prefix: String,
}

impl Attempt {
    fn own(&self, listing: Vec<(String, u64)>) -> Vec<(String, u64)> {
        listing.into_iter().map(|(mut name, length)| (name.split_off(self.prefix.len()), length)).collect()
    }

    fn name(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

impl Store for Attempt {
    fn list(&self, epoch: Epoch, prefix: &str, after: Option<&str>) -> io::Result<Vec<(String, u64)>> {
        Ok(self.own(self.store.list(epoch, &self.name(prefix), after.map(|it| self.name(it)).as_deref())?))
    }

    fn list_between(&self, epoch: Epoch, after: &str, before: &str) -> io::Result<Vec<(String, u64)>> {
        Ok(self.own(self.store.list_between(epoch, &self.name(after), &self.name(before))?))
    }

    fn read(&self, extents: &[Extent]) -> Vec<io::Result<Vec<u8>>> {
        self.store.read(&Vec::from_iter(extents.iter().map(|it| Extent { name: self.name(&it.name), ..*it })))
    }

    fn get(&self, epoch: Epoch, name: &str) -> io::Result<Vec<u8>> {
        self.store.get(epoch, &self.name(name))
    }

    fn open(&self, epoch: Epoch, name: &str) -> io::Result<Box<dyn Read + '_>> {
        self.store.open(epoch, &self.name(name))
    }

    fn put(&self, epoch: Epoch, name: &str, content: &mut dyn Read) -> io::Result<()> {
        self.store.put(epoch, &self.name(name), content)
    }

    fn delete(&self, epoch: Epoch, name: &str) -> io::Result<()> {
        self.store.delete(epoch, &self.name(name))
    }
}
