//! The store's folders, one for each epoch, read as the archive of the newest.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;

use tidewater_archive::{Archive, Catalog, Whole};
use tidewater_types::disk::Files;
use tidewater_types::{Epoch, UnixMillis};

use super::Former;

/// How far the reader's clock may be behind that of a venue that is still running.
const CLOCK_ERROR_MS: u64 = 60_000;

/// Each file's folder and length.
#[derive(Clone, Default)]
struct Joined(BTreeMap<String, (Arc<dyn Files>, u64)>);

/// `folders` come newest first. Unless the caller `has_named` the newest, it must be clear that it is the venue's
/// present: it has a block of its own epoch, and those that it overrules have none that are later. Blocks that are dated
/// well after `now` were made on a wrong clock, and do not count.
pub fn join_epochs(
    folders: &[(Epoch, Arc<dyn Files>)],
    has_named: bool,
    now: UnixMillis,
) -> io::Result<Arc<dyn Files>> {
    let ((epoch, newest), older) =
        folders.split_first().ok_or_else(|| io::Error::other("it holds no archive"))?;
    let listing = newest.list()?.into_iter().map(|(name, length)| (name, (newest.clone(), length)));
    let mut joined = Joined(listing.collect());
    let newest_block = joined.archive()?.newest_header().map_err(io::Error::other)?;
    let has_begun = newest_block.is_some_and(|header| header.height.epoch() == *epoch);
    // Beyond an epoch that was inherited whole, the clock may have been set back.
    let mut is_comparable = true;
    for (ended, files) in older {
        let (chain, former) = (joined.archive()?, Former::open(files.clone())?);
        let last = chain.last_shared_with(&former.archive).map_err(io::Error::other)?;
        let other_end =
            former.archive.newest_header().map_err(io::Error::other)?.filter(|it| it.height.number() > last);
        let went_on = is_comparable
            && other_end.zip(newest_block).is_some_and(|(other, newest)| {
                other.time > newest.time && other.time <= now.saturating_add(CLOCK_ERROR_MS)
            });
        if !has_named && other_end.is_some() && (!has_begun || went_on) {
            let doubt = match has_begun {
                true => format!("epoch {ended} has later blocks than epoch {epoch}, which may be a drill's"),
                false => {
                    format!("it has no block of epoch {epoch} yet, so it cannot say what that epoch undid")
                }
            };
            let advice = format!(
                "Wait for the upload, or end the path with the one to read: venue-ID/epoch-{:04} if the venue has \
                 gone on in that, or venue-ID/epoch-{:04} if it has not",
                epoch.0, ended.0
            );
            return Err(io::Error::other(format!("{doubt}. {advice}")));
        }
        is_comparable &= other_end.is_some();
        let inherited = former.up_to(last, |piece| !chain.catalog.covers(piece))?;
        let pieces = inherited.pieces.into_iter().map(|(piece, length)| (piece.name(), length));
        let snapshots = inherited.snapshots.into_iter().map(|(name, length)| (name.file(), length));
        for (name, length) in pieces.chain(snapshots) {
            joined.0.entry(name).or_insert((files.clone(), length));
        }
        for (piece, file) in inherited.cut {
            let length = file.len() as u64;
            joined.0.insert(piece.name(), (Arc::new(Whole(file)), length));
        }
    }
    Ok(Arc::new(joined))
}

impl Joined {
    fn archive(&self) -> io::Result<Archive> {
        Ok(Archive { catalog: Catalog::of(&self.list()?), files: Arc::new(self.clone()) })
    }

    fn folder_of(&self, name: &str) -> io::Result<&dyn Files> {
        self.0.get(name).map(|(folder, _)| &**folder).ok_or(io::ErrorKind::NotFound.into())
    }
}

impl Files for Joined {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.0.iter().map(|(name, (_, length))| (name.clone(), *length)).collect())
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.folder_of(name)?.read(name, offset, length)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn Read + Send>> {
        self.folder_of(name)?.open(name)
    }
}
