//! Holds copies until all bytes before them have come, by either way.

use std::collections::BTreeMap;

/// Over a megabyte of full datagrams. TCP brings whatever finds no room.
const MOST_HELD: usize = 1_024;

#[derive(Default)]
pub(super) struct Gaps {
    /// By their place in the stream. They may overlap.
    held: BTreeMap<u64, Vec<u8>>,
}

impl Gaps {
    pub(super) fn hold(&mut self, offset: u64, bytes: &[u8]) {
        let known = self.held.entry(offset).or_default();
        known.extend_from_slice(bytes.get(known.len()..).unwrap_or_default());
        if self.held.len() > MOST_HELD {
            self.held.pop_last();
        }
    }

    /// Some bytes that begin at `offset`. It forgets all before them.
    pub(super) fn take_from(&mut self, offset: u64) -> Option<Vec<u8>> {
        loop {
            let (start, mut bytes) = self.held.first_entry().filter(|it| *it.key() <= offset)?.remove_entry();
            if offset - start < bytes.len() as u64 {
                bytes.drain(..(offset - start) as usize);
                return Some(bytes);
            }
        }
    }
}
