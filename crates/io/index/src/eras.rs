//! Files the bulky lists by era, and finds them again.

use std::ops::RangeInclusive;
use std::{io, iter};

use tidewater_past::{BULKY_BELOW, Batch, Entries, LIST_BYTES, StoreKey};

use crate::tree::Tree;

const IN_ERA: u8 = 0;
const DIRECTORY: u8 = 1;
const PLAIN: u8 = 2;
const NEWEST_ERA: [u8; 2] = [DIRECTORY, u8::MAX];

/// The era that is being written.
pub struct Era {
    number: u32,
    pub bytes: usize,
    /// Those that the directory has for it.
    lists: foldhash::HashSet<[u8; LIST_BYTES]>,
}

impl Era {
    fn new(number: u32) -> Self {
        Self { number, bytes: 0, lists: Default::default() }
    }

    pub fn after_newest(tree: &Tree) -> io::Result<Self> {
        let newest = tree.values(NEWEST_ERA.to_vec()..=NEWEST_ERA.to_vec()).next().transpose()?;
        let newest = newest
            .map(<[u8; 4]>::try_from)
            .transpose()
            .map_err(|_| io::Error::other("an era is malformed"))?;
        Ok(Self::new(newest.map_or(0, |newest| u32::from_be_bytes(newest) + 1)))
    }

    pub fn next(self) -> Self {
        Self::new(self.number + 1)
    }

    pub fn write(&mut self, tree: &Tree, batch: &Batch) -> io::Result<()> {
        let (era, mut directory) = (self.number.to_be_bytes(), Some(Vec::new()));
        tree.write(|run| {
            let mut stored = Vec::new();
            batch.each_chunk(|key, rows| {
                stored.clear();
                if let Some(directory) = directory.as_mut().filter(|_| key[0] < BULKY_BELOW) {
                    let list = *key.first_chunk().expect("a key begins with its list");
                    directory.extend(self.lists.insert(list).then_some(key));
                    self.bytes += rows.len();
                    stored.extend([IN_ERA].iter().chain(&era));
                } else {
                    // Every batch has a plain list: the index's progress.
                    if let Some(directory) = directory.take() {
                        directory.iter().try_for_each(|first| run.write(under(&[DIRECTORY], first), era))?;
                        run.write(NEWEST_ERA, era)?;
                    }
                    stored.push(PLAIN);
                }
                stored.extend_from_slice(&key);
                run.write(&stored[..], rows)
            })
        })
    }
}

fn under(prefix: &[u8], key: &StoreKey) -> Vec<u8> {
    [prefix, key].concat()
}

/// It looks only in the eras that have some of the list, and only once it reaches them.
pub fn scan(tree: &Tree, keys: RangeInclusive<StoreKey>) -> io::Result<Entries<'_>> {
    let (first, last) = keys.into_inner();
    let values = move |prefix: &[u8], first, last| tree.values(under(prefix, &first)..=under(prefix, &last));
    if first[0] >= BULKY_BELOW {
        return Ok(Box::new(values(&[PLAIN], first, last)));
    }
    let mut start = first;
    start[LIST_BYTES..].fill(0);
    let straddling = values(&[DIRECTORY], start, first).next_back().transpose()?;
    let skipped = straddling.clone();
    let later = values(&[DIRECTORY], first, last)
        .filter(move |era| era.as_ref().map_or(true, |era| Some(era) != skipped.as_ref()));
    Ok(Box::new(straddling.map(Ok).into_iter().chain(later).flat_map(move |era| -> Entries {
        match era {
            Ok(era) => Box::new(values(&[&[IN_ERA], &era[..]].concat(), first, last)),
            Err(error) => Box::new(iter::once(Err(error))),
        }
    })))
}
