//! Fetches from the store's folders of earlier epochs, as far as this node's own chain shows them to be true.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use tidewater_archive::{Archive, Fault, Piece, ReadError, Store, attempt_prefix, check};
use tidewater_types::Epoch;
use tidewater_types::disk::{self, Files};

use super::{Former, Named, join_epochs};

/// What a node lacks. A search that found nothing need not be made again until this changes.
#[derive(Clone, PartialEq, Eq)]
pub struct Sought {
    gaps: Vec<Piece>,
    /// Where its runs of stored blocks begin. Older blocks are linked to those.
    starts: Vec<u64>,
}

#[derive(Clone, Default)]
pub struct EndedEpochs {
    /// Shown to be true, and not yet fetched.
    offered: BTreeMap<Piece, Arc<dyn Files>>,
    pub sought_in_vain: Option<Sought>,
}

/// One history of an epoch.
struct Folder {
    store: Arc<dyn Store>,
    epoch: Epoch,
    prefix: String,
    listing: Vec<(String, u64)>,
    /// A store gives only whole files, and a header takes several reads of one.
    last_read: Mutex<(String, Vec<u8>)>,
}

impl Sought {
    pub fn new(gaps: &[Piece], local: &Archive) -> Self {
        Self { gaps: gaps.to_vec(), starts: local.numbers().iter().map(|run| run.start).collect() }
    }

    fn overlaps(&self, piece: Piece) -> bool {
        self.gaps.iter().any(|gap| gap.overlaps(piece))
    }
}

impl EndedEpochs {
    /// A checked piece that fills some of what is `sought`, from an epoch before `epoch`.
    pub fn fetch(
        &mut self,
        store: &Arc<dyn Store>,
        epoch: Epoch,
        local: &Archive,
        sought: &Sought,
    ) -> io::Result<Option<(Piece, Vec<u8>)>> {
        let mut fetched = self.take_offered(sought)?;
        if fetched.is_none() {
            self.search(store, epoch, local, sought)?;
            fetched = self.take_offered(sought)?;
        }
        self.sought_in_vain = fetched.is_none().then(|| sought.clone());
        Ok(fetched)
    }

    /// Newest first, so that what the node holds stays in one run.
    fn take_offered(&mut self, sought: &Sought) -> io::Result<Option<(Piece, Vec<u8>)>> {
        for &gap in &sought.gaps {
            while let Some(&piece) = self.offered.keys().rfind(|&&piece| gap.overlaps(piece)) {
                let file = self.offered[&piece].read(&piece.name(), 0, usize::MAX);
                let file = match file.and_then(|file| check(piece, &file).map(|()| file)) {
                    Err(error) if Fault::of(&error) == Fault::Passing => return Err(error),
                    file => file,
                };
                self.offered.remove(&piece);
                match file {
                    Ok(file) => return Ok(Some((piece, file))),
                    Err(cause) => tracing::warn!(%piece, %cause, "an earlier epoch's piece is of no use"),
                }
            }
        }
        Ok(None)
    }

    fn search(
        &mut self,
        store: &Arc<dyn Store>,
        epoch: Epoch,
        local: &Archive,
        sought: &Sought,
    ) -> io::Result<()> {
        self.offered.clear();
        for ended in (0..epoch.0).rev().map(Epoch) {
            let folders = Folder::all(store, ended)?;
            let has_one_chain = folders.len() == 1;
            for folder in folders {
                let former = Former::open(Arc::new(folder))?;
                if sought.gaps.iter().all(|&gap| former.archive.catalog.reaching_into(gap).next().is_none()) {
                    continue;
                }
                let last = local.last_shared_with(&former.archive).map_err(io::Error::other)?;
                if !has_one_chain && !is_linked(local, &former.archive, last).map_err(io::Error::other)? {
                    continue;
                }
                let inherited = former.up_to(last, |piece| sought.overlaps(piece))?;
                for (piece, _) in inherited.pieces {
                    self.offered.entry(piece).or_insert_with(|| former.archive.files.clone());
                }
                for (piece, file) in inherited.cut {
                    self.offered.insert(piece, Arc::new(tidewater_archive::Whole(file)));
                }
            }
        }
        Ok(())
    }
}

/// One history of `epoch`, with all that it has inherited from the earlier folders.
pub fn all_stored(store: &Arc<dyn Store>, epoch: Epoch, attempt: u32) -> io::Result<Archive> {
    let mut folders = Vec::from_iter(Folder::all(store, epoch)?.into_iter().nth(attempt as usize));
    for ended in (0..epoch.0).rev().map(Epoch) {
        folders.extend(Folder::all(store, ended)?.into_iter().rev());
    }
    let folders: Vec<(_, Arc<dyn Files>)> =
        folders.into_iter().map(|it| (it.epoch, Arc::new(it) as _)).collect();
    Archive::open(join_epochs(&folders, Named::ByPath)?)
}

/// Whether hashes alone show that block `number` of `other` is on the `local` chain.
fn is_linked(local: &Archive, other: &Archive, number: u64) -> Result<bool, ReadError> {
    let Some(theirs) = other.any_header(number)? else { return Ok(false) };
    let is_parent = local.any_header(number + 1)?.is_some_and(|next| next.parent == theirs.digest());
    Ok(is_parent || local.any_header(number)? == Some(theirs))
}

impl Folder {
    fn all(store: &Arc<dyn Store>, epoch: Epoch) -> io::Result<Vec<Self>> {
        let all = store.list_ended(epoch)?;
        let folders = (0..).map(attempt_prefix).map(|prefix| {
            let names =
                all.iter().filter_map(|(name, length)| Some((name.strip_prefix(&prefix)?.into(), *length)));
            Self {
                store: store.clone(),
                epoch,
                listing: names.collect(),
                prefix,
                last_read: Mutex::default(),
            }
        });
        Ok(folders.take_while(|folder| !folder.listing.is_empty()).collect())
    }
}

impl Files for Folder {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.listing.clone())
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut last_read = self.last_read.lock().expect("no reader panics");
        if last_read.0 != name {
            *last_read = (name.into(), self.store.get_ended(self.epoch, &format!("{}{name}", self.prefix))?);
        }
        Ok(disk::slice(&last_read.1, offset, length))
    }
}
