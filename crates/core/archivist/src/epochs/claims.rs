//! Which history each attempt in an epoch's folder belongs to.
//!
//! A node writes to an attempt only after it has listed the claims, and seen its own history's there alone. Claims are never
//! removed. So of two histories that claim at once, one at least sees the other and moves on. That needs no conditional write,
//! which some stores lack and others ignore.

use std::io;
use std::sync::Arc;

use tidewater_archive::{Archive, Store, attempt_prefix};
use tidewater_types::Epoch;
use tidewater_types::epoch::EpochTag;

use super::folder::Folder;

const PREFIX: &str = "owner-";

/// A history, with the id of the restore or forced start that planned it, or 0. Only the cluster file says which was no drill.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Owner {
    pub history: EpochTag,
    pub restore: u32,
}

/// Each is an empty file, `owner-ATTEMPT-TAG-RESTORE`. In order of attempt.
pub(super) struct Claims(Vec<(u32, Owner)>);

impl Claims {
    pub fn list(store: &dyn Store, epoch: Epoch) -> io::Result<Self> {
        let parse = |(name, _): &(String, u64)| {
            let mut words = name.strip_prefix(PREFIX)?.split('-');
            let mut next = |radix| u32::from_str_radix(words.next()?, radix).ok();
            Some((next(10)?, Owner { history: EpochTag { epoch, tag: next(16)? }, restore: next(16)? }))
        };
        let listing = if epoch == Epoch(0) { Vec::new() } else { store.list(epoch, PREFIX, None)? };
        let mut claims: Vec<_> = listing.iter().filter_map(parse).collect();
        claims.sort_unstable();
        Ok(Self(claims))
    }

    pub fn of(&self, attempt: u32) -> impl Iterator<Item = Owner> {
        self.0.iter().filter(move |(claimed, _)| *claimed == attempt).map(|&(_, owner)| owner)
    }

    /// The history that is alone in claiming that attempt.
    pub fn sole(&self, attempt: u32) -> Option<EpochTag> {
        let first = self.of(attempt).next()?.history;
        self.of(attempt).all(|it| it.history == first).then_some(first)
    }

    pub fn restore_of(&self, history: EpochTag) -> Option<u32> {
        self.0.iter().find(|(_, owner)| owner.history == history).map(|(_, owner)| owner.restore)
    }

    /// How many attempts the epoch has. Release 0.4.0 began them without a claim.
    pub fn attempts(&self, store: &dyn Store, epoch: Epoch) -> io::Result<u32> {
        let mut count = self.0.last().map_or(0, |&(attempt, _)| attempt) + 1;
        while !store.list(epoch, &attempt_prefix(count), None)?.is_empty() {
            count += 1;
        }
        Ok(count)
    }
}

impl Owner {
    /// The attempt to write to, from `first` on: the latest that this history has to itself, or else the first that it can
    /// claim. That one is empty, or holds only what is on the `local` chain.
    pub fn claim(self, store: &Arc<dyn Store>, first: u32, local: &Archive) -> io::Result<u32> {
        let Self { history: history @ EpochTag { epoch, tag }, restore } = self;
        let mut claims = Claims::list(&**store, epoch)?;
        let mut attempt = first;
        loop {
            let mut claimed = claims.0.iter().map(|&(claimed, _)| claimed).filter(|&it| it >= first);
            if let Some(own) = claimed.rfind(|&it| claims.sole(it) == Some(history)) {
                return Ok(own);
            }
            attempt = (attempt..).find(|&it| claims.of(it).next().is_none()).expect("claims are few");
            let folder = Folder::list(store, epoch, attempt, [0; 3])?;
            let is_free = folder.holds_only(history, local)?;
            // A peer may have claimed it meanwhile, and those files be its first.
            claims = Claims::list(&**store, epoch)?;
            if is_free && claims.of(attempt).next().is_none() {
                let name = format!("{PREFIX}{attempt}-{tag:08x}-{restore:08x}");
                match store.put(epoch, &name, &mut io::empty()) {
                    // A follower's keys may be only for reading.
                    Err(error)
                        if error.kind() == io::ErrorKind::PermissionDenied && !folder.lengths.is_empty() =>
                    {
                        return Ok(attempt);
                    }
                    result => result?,
                }
                claims = Claims::list(&**store, epoch)?;
                if claims.of(attempt).all(|it| it != self) {
                    return Err(io::Error::other(format!("{name} was stored, and is not listed")));
                }
            }
            attempt += 1;
        }
    }
}
