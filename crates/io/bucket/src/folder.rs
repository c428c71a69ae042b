//! The epochs' folders in a store, each read as if it were a node's.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use object_store::ObjectStore;
use object_store::path::Path;
use tidewater_archive::{Kind, Piece, SPANS, attempt_prefix};
use tidewater_types::Epoch;
use tidewater_types::disk::Files;
use tidewater_types::venue::Genesis;

use crate::{Bucket, folder_name, venue_folder};

/// A reader goes through input and records side by side, in many small reads.
const CACHED_FILES: usize = 4;

struct StoredFolder {
    bucket: Arc<Bucket>,
    folder: Path,
    /// Of the attempt.
    prefix: String,
    /// It lists no piece that starts before this, in each kind.
    from: [u64; 3],
    cache: Mutex<VecDeque<(String, Bytes)>>,
}

/// The folders of one venue.
pub struct StoredEpochs {
    /// Newest first. An epoch comes once for each history that it has had.
    histories: Vec<(Epoch, Path, String)>,
    /// Whether the path named the first of them.
    pub is_named: bool,
    bucket: Arc<Bucket>,
    venue: Path,
}

fn epoch_of(folder: &Path) -> Option<Epoch> {
    folder.filename()?.strip_prefix("epoch-")?.parse().ok().map(Epoch)
}

fn attempt_of(name: &str) -> Option<usize> {
    name.strip_prefix("attempt-")?.parse().ok()
}

impl Bucket {
    /// The highest that has a folder right below the prefix.
    pub fn newest_epoch(&self) -> io::Result<Option<Epoch>> {
        Ok(self.folders_in(&self.root)?.iter().filter_map(epoch_of).max())
    }

    fn folders_in(&self, path: &Path) -> io::Result<Vec<Path>> {
        Ok(self.runtime.block_on(self.client.list_with_delimiter(Some(path)))?.common_prefixes)
    }
}

impl StoredEpochs {
    /// They list no piece that starts before `from`, in each kind.
    pub fn folders(&self, from: [u64; 3]) -> Vec<(Epoch, Arc<dyn Files>)> {
        let open = |(epoch, folder, prefix)| {
            let (bucket, cache) = (self.bucket.clone(), Mutex::default());
            (epoch, Arc::new(StoredFolder { bucket, folder, prefix, from, cache }) as _)
        };
        self.histories.iter().cloned().map(open).collect()
    }

    pub fn file_of_spans(&self, name: &str) -> io::Result<Vec<u8>> {
        self.bucket.get_at(&self.venue.clone().join(folder_name(SPANS)).join(name)).map(Vec::from)
    }

    pub fn is_of(&self, genesis: &Genesis) -> bool {
        self.venue.filename() == Some(&venue_folder(genesis))
    }

    /// Goes down from the bucket's prefix to its only venue. A prefix that ends in an epoch leaves later ones out, and
    /// `/attempt-N` after that chooses among its histories.
    pub fn find(bucket: Bucket) -> io::Result<Self> {
        let bucket = Arc::new(bucket);
        let mut parts: Vec<_> = bucket.root.parts().collect();
        let attempt = parts.last().and_then(|last| attempt_of(last.as_ref()));
        parts.pop_if(|_| attempt.is_some());
        let named = epoch_of(&parts.iter().cloned().collect());
        parts.pop_if(|_| named.is_some());
        let mut venue: Path = parts.into_iter().collect();
        loop {
            let inside = bucket.folders_in(&venue)?;
            let is_wanted = |epoch: &Epoch| named.is_none_or(|named| *epoch <= named);
            let mut epochs: Vec<_> =
                inside.iter().filter_map(|it| Some((epoch_of(it).filter(is_wanted)?, it))).collect();
            epochs.sort_unstable();
            if let Some(&(newest, _)) = epochs.last().filter(|(it, _)| named.is_none_or(|named| named == *it))
            {
                let mut folders = Vec::new();
                for (epoch, folder) in epochs {
                    for prefix in (0..).map(attempt_prefix) {
                        if !prefix.is_empty() && bucket.list_in(folder, &prefix, None)?.is_empty() {
                            break;
                        }
                        folders.push((epoch, folder.clone(), prefix));
                    }
                }
                let histories = folders.iter().filter(|(epoch, ..)| *epoch == newest).count();
                let Some(attempt) = attempt.or((histories == 1).then_some(0)).filter(|&it| it < histories)
                else {
                    return Err(io::Error::other(format!(
                        "epoch {newest} has had {histories} histories. End the path with the venue's, from \
                         venue-ID/epoch-{:04}/attempt-0 for the first to attempt-{} for the last",
                        newest.0,
                        histories - 1
                    )));
                };
                folders.truncate(folders.len() - histories + attempt + 1);
                folders.reverse();
                return Ok(Self { histories: folders, is_named: named.is_some(), bucket, venue });
            }
            let venues =
                inside.iter().filter_map(|path| path.filename()).filter(|name| name.starts_with("venue-"));
            venue = match venues.collect::<Vec<_>>()[..] {
                [] => return Err(io::Error::other("it holds no archive")),
                [only] => venue.join(only),
                ref names => {
                    return Err(io::Error::other(format!(
                        "add one of these to its path: {}",
                        names.join(", ")
                    )));
                }
            };
        }
    }
}

impl StoredFolder {
    fn whole(&self, name: &str) -> io::Result<Bytes> {
        let mut cache = self.cache.lock().expect("no reader has panicked");
        let file =
            match cache.iter().position(|(cached, _)| cached == name).and_then(|place| cache.remove(place)) {
                Some((_, file)) => file,
                None => self.bucket.get_at(&self.folder.clone().join(format!("{}{name}", self.prefix)))?,
            };
        cache.push_front((name.to_owned(), file.clone()));
        cache.truncate(CACHED_FILES);
        Ok(file)
    }
}

impl Files for StoredFolder {
    /// The pages of a listing are of different moments. So each kind of file is listed before those that it rests on.
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        let pieces = Kind::IN_ORDER_OF_WRITING.map(|kind| {
            (
                kind.name(),
                Some(format!("{}{}", self.prefix, Piece { kind, start: self.from[kind as usize], end: 0 })),
            )
        });
        for (kind, after) in [("snapshot", None)].into_iter().chain(pieces.into_iter().rev()) {
            let listing =
                self.bucket.list_in(&self.folder, &format!("{}{kind}", self.prefix), after.as_deref())?;
            files.extend(
                listing.into_iter().map(|(mut name, length)| (name.split_off(self.prefix.len()), length)),
            );
        }
        files.sort();
        Ok(files)
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        Ok(tidewater_types::disk::slice(&self.whole(name)?, offset, length))
    }
}
