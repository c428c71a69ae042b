//! Fetches from the store's other folders, as far as this node's own chain shows them to be true: those of earlier epochs, and
//! the attempts that its history has left.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tidewater_archive::{Archive, Fault, Piece, ReadError, Store, check};
use tidewater_types::Epoch;
use tidewater_types::disk::Files;
use tidewater_types::epoch::EpochTag;

use super::chains::chains_in;
use super::claims::Claims;
use super::{Forks, Former, Named, Which, join_epochs, stored_folders};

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

impl Sought {
    pub fn new(gaps: &[Piece], local: &Archive) -> Self {
        Self { gaps: gaps.to_vec(), starts: local.numbers().iter().map(|run| run.start).collect() }
    }

    fn overlaps(&self, piece: Piece) -> bool {
        self.gaps.iter().any(|gap| gap.overlaps(piece))
    }
}

impl EndedEpochs {
    /// A checked piece that fills some of what is `sought`, for a node that is in `epoch`.
    pub fn fetch(
        &mut self,
        store: &Arc<dyn Store>,
        epoch: Epoch,
        (local, forks): (&Archive, &Forks),
        sought: &Sought,
    ) -> io::Result<Option<(Piece, Vec<u8>)>> {
        let mut fetched = self.take_offered(forks, sought)?;
        if fetched.is_none() {
            self.search(store, epoch, (local, forks), sought)?;
            fetched = self.take_offered(forks, sought)?;
        }
        self.sought_in_vain = fetched.is_none().then(|| sought.clone());
        Ok(fetched)
    }

    /// Newest first, so that what the node holds stays in one run.
    fn take_offered(&mut self, forks: &Forks, sought: &Sought) -> io::Result<Option<(Piece, Vec<u8>)>> {
        for &gap in &sought.gaps {
            while let Some(&piece) = self.offered.keys().rfind(|&&piece| gap.overlaps(piece)) {
                let file = self.offered[&piece].read(&piece.name(), 0, usize::MAX);
                let file = match file.and_then(|file| check(piece, &file).map(|()| file)) {
                    Err(error) if Fault::of(&error) == Fault::Passing => return Err(error),
                    file => file,
                };
                self.offered.remove(&piece);
                match file {
                    Ok(file) if forks.disowns(piece, &file, u64::MAX) => {}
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
        (local, forks): (&Archive, &Forks),
        sought: &Sought,
    ) -> io::Result<()> {
        self.offered.clear();
        let may_have_moved =
            forks.history_of(epoch).tag != 0 && Claims::list(&**store, epoch)?.attempts(&**store, epoch)? > 1;
        for folder in (0..epoch.0 + u16::from(may_have_moved)).rev().map(Epoch) {
            let chains = chains_in(store, folder, |_| [0; 3])?;
            let has_one_chain = chains.len() == 1;
            for chain in chains {
                let needs_link = !has_one_chain && !forks.tags.contains(&chain.history);
                let former = Former::open(Arc::new(chain.files))?;
                if sought.gaps.iter().all(|&gap| former.archive.catalog.reaching_into(gap).next().is_none()) {
                    continue;
                }
                let last = local.last_shared_with(&former.archive).map_err(io::Error::other)?;
                if needs_link && !is_linked(local, &former.archive, last).map_err(io::Error::other)? {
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
pub fn all_stored(
    store: &Arc<dyn Store>,
    EpochTag { epoch, tag }: EpochTag,
    attempt: u32,
) -> io::Result<Archive> {
    let which = if tag == 0 { Which::Attempt(attempt) } else { Which::Tag(tag) };
    let folders = stored_folders(store, (0..=epoch.0).rev().map(Epoch), which, [0; 3])?;
    Archive::open(join_epochs(&folders, Named::ByPath)?)
}

/// Whether hashes alone show that block `number` of `other` is on the `local` chain.
fn is_linked(local: &Archive, other: &Archive, number: u64) -> Result<bool, ReadError> {
    let Some(theirs) = other.any_header(number)? else { return Ok(false) };
    let is_parent = local.any_header(number + 1)?.is_some_and(|next| next.parent == theirs.digest());
    Ok(is_parent || local.any_header(number)? == Some(theirs))
}
