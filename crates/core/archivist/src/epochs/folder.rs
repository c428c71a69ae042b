//! One attempt's files in the store, read as if they were a node's folder, and what they say of whose they are.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};

use tidewater_archive::{Archive, Extent, Fault, Kind, Piece, ReadError, Store, attempt_prefix};
use tidewater_runner::snapshot::anchor_of;
use tidewater_types::Epoch;
use tidewater_types::disk::{self, Files};
use tidewater_types::epoch::EpochTag;

use super::undone::strands;
use crate::repair::{ABANDONED, is_on_chain};
use crate::snapshot::Name;

/// A reader goes through input and records side by side, in many small reads.
const CACHED_FILES: usize = 4;
/// A snapshot's anchor lies well within this.
const SNAPSHOT_HEAD_BYTES: usize = 256 << 10;

/// Each read of it is a request for just those bytes.
#[derive(Clone)]
pub(super) struct Folder {
    store: Arc<dyn Store>,
    epoch: Epoch,
    prefix: String,
    pub lengths: Arc<BTreeMap<String, u64>>,
}

/// What a sample of a folder's files shows.
pub(super) enum Content {
    /// One chain, whose newest file is of this history.
    Of(EpochTag),
    /// Release 0.4.0 let two histories write to one attempt.
    Mixed,
}

impl Folder {
    /// Leaves out the pieces that start before `from`, in each kind.
    ///
    /// The pages of a listing are of different moments. So each kind of file is listed before those that it rests on.
    pub fn list(store: &Arc<dyn Store>, epoch: Epoch, attempt: u32, from: [u64; 3]) -> io::Result<Self> {
        let prefix = attempt_prefix(attempt);
        let mut listing = store.list(epoch, &format!("{prefix}snapshot"), None)?;
        for kind in Kind::IN_ORDER_OF_WRITING.into_iter().rev() {
            let after = format!("{prefix}{}", Piece { kind, start: from[kind as usize], end: 0 });
            listing.extend(store.list(epoch, &format!("{prefix}{}", kind.name()), Some(&after))?);
        }
        Ok(Self::of(store, epoch, prefix, listing))
    }

    /// The pieces that were moved out of that attempt's way. Release 0.4.0 did that to a rival's too.
    pub fn abandoned(store: &Arc<dyn Store>, epoch: Epoch, attempt: u32) -> io::Result<Self> {
        let prefix = attempt_prefix(attempt) + ABANDONED;
        store.list(epoch, &prefix, None).map(|listing| Self::of(store, epoch, prefix, listing))
    }

    fn of(store: &Arc<dyn Store>, epoch: Epoch, prefix: String, listing: Vec<(String, u64)>) -> Self {
        let lengths = listing.into_iter().map(|(mut name, length)| (name.split_off(prefix.len()), length));
        Self { store: store.clone(), epoch, lengths: Arc::new(lengths.collect()), prefix }
    }

    /// For a reader of whole files.
    pub fn cached(&self) -> Arc<dyn Files> {
        Arc::new(Cached { folder: self.clone(), files: Mutex::default() })
    }

    /// The history of the newest block that the file speaks of. `None` if it is too damaged to say.
    pub fn history_of(&self, name: &str) -> io::Result<Option<EpochTag>> {
        let history = match Piece::parse(name) {
            Some(piece) => {
                match Archive::of_one(Arc::new(self.clone()), piece).history_at(piece.kind, piece.end - 1) {
                    Ok(history) => Ok(history),
                    Err(ReadError::Missing(..)) => return Ok(None),
                    Err(ReadError::Damaged(_, error)) => Err(error),
                }
            }
            None => match anchor_of(&mut &self.read(name, 0, SNAPSHOT_HEAD_BYTES)?[..]) {
                Ok((_, anchor)) if Name::parse(name) == Some(Name::of(&anchor)) => Ok(anchor.epoch_tag()),
                _ => return Ok(None),
            },
        };
        match history {
            Err(error) if Fault::of(&error) != Fault::Passing => Ok(None),
            history => history.map(Some),
        }
    }

    /// Reads both ends of each strand, since one history's pieces break off where another's begin.
    pub fn content(&self) -> io::Result<Content> {
        if self.epoch == Epoch(0) {
            return Ok(Content::Of(EpochTag::default()));
        }
        let strands = strands(self.lengths.keys().filter_map(|name| Piece::parse(name)).collect());
        let ends = strands.iter().flat_map(|strand| [strand[0], strand[strand.len() - 1]]);
        let snapshots = self.lengths.keys().filter_map(|name| Name::parse(name));
        let sample: BTreeMap<_, _> = (ends.map(|it| (it.name(), (it.kind == Kind::Fates, it.end - 1))))
            .chain(
                snapshots
                    .clone()
                    .min()
                    .into_iter()
                    .chain(snapshots.max())
                    .map(|it| (it.file(), (false, it.height.number()))),
            )
            .collect();
        let mut seen = Vec::new();
        for (name, (is_fates, last)) in sample {
            seen.extend(self.history_of(&name)?.map(|history| (is_fates, last, history)));
        }
        // Epochs only rise along a chain.
        seen.sort_unstable_by_key(|&(is_fates, last, history)| (is_fates, last, Reverse(history)));
        let rises = seen.is_sorted_by_key(|&(is_fates, _, history)| (is_fates, history.epoch));
        let mut histories: Vec<_> = seen.into_iter().map(|(.., history)| history).collect();
        histories.sort_unstable();
        let has_rivals = histories.windows(2).any(|pair| pair[0].is_rival_of(pair[1]));
        Ok(if has_rivals || !rises {
            Content::Mixed
        } else {
            Content::Of(histories.pop().unwrap_or_default())
        })
    }

    /// Whether all its files are shown to be of the `local` chain, which is now in that `history`.
    pub fn holds_only(&self, history: EpochTag, local: &Archive) -> io::Result<bool> {
        Ok(match self.content()? {
            Content::Mixed => false,
            Content::Of(newest) if newest == history || self.lengths.is_empty() => true,
            Content::Of(newest) => {
                let last =
                    Archive::open(Arc::new(self.clone()))?.newest_header().map_err(io::Error::other)?;
                !newest.is_rival_of(history) && last.and_then(|it| is_on_chain(local, it)) == Some(true)
            }
        })
    }
}

impl Files for Folder {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.lengths.iter().map(|(name, &length)| (name.clone(), length)).collect())
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let end =
            offset.saturating_add(length as u64).min(*self.lengths.get(name).ok_or(io::ErrorKind::NotFound)?);
        if offset >= end {
            return Ok(Vec::new());
        }
        let name = format!("{}{name}", self.prefix);
        self.store.read(&[Extent { folder: self.epoch, name, bytes: Some((offset, end)) }]).remove(0)
    }
}

struct Cached {
    folder: Folder,
    files: Mutex<VecDeque<(String, Vec<u8>)>>,
}

impl Files for Cached {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Files::list(&self.folder)
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let Folder { store, epoch, prefix, .. } = &self.folder;
        let mut files = self.files.lock().expect("no reader has panicked");
        let file = match files.iter().position(|(cached, _)| cached == name).and_then(|at| files.remove(at)) {
            Some(cached) => cached,
            None => (name.to_owned(), store.get(*epoch, &format!("{prefix}{name}"))?),
        };
        files.push_front(file);
        files.truncate(CACHED_FILES);
        Ok(disk::slice(&files[0].1, offset, length))
    }
}
