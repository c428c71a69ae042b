//! The store's folders, one for each epoch, read as the archive of the newest.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::sync::Arc;

use tidewater_archive::{Archive, Catalog, Whole};
use tidewater_types::Epoch;
use tidewater_types::disk::Files;

use super::Former;

/// Who says which epoch is the venue's. The store cannot: a drill's folder looks like a restored venue's.
#[derive(Clone, Copy)]
pub enum Named {
    /// The path names the newest of the folders.
    ByPath,
    /// The epoch that the cluster file names.
    ByClusterFile(Epoch),
}

/// Each file's folder and length.
#[derive(Clone, Default)]
pub(super) struct Joined(pub BTreeMap<String, (Arc<dyn Files>, u64)>);

/// `folders` come newest first. An epoch that is not `named` is read only if it carries the named one on, as a forced
/// start does that undoes no stored block.
pub fn join_epochs(folders: &[(Epoch, Arc<dyn Files>)], named: Named) -> io::Result<Arc<dyn Files>> {
    let ((epoch, newest), older) =
        folders.split_first().ok_or_else(|| io::Error::other("it holds no archive"))?;
    let refuse = |doubt: String| {
        let paths: BTreeSet<_> = folders.iter().map(|(it, _)| format!("epoch-{:04}", it.0)).collect();
        let paths = Vec::from_iter(paths).join(", ");
        Err(io::Error::other(format!("{doubt}. Or end the path with venue-ID and the one to read: {paths}")))
    };
    let listing = newest.list()?.into_iter().map(|(name, length)| (name, (newest.clone(), length)));
    let mut joined = Joined(listing.collect());
    if let Named::ByClusterFile(restored) = named {
        let reached = joined.archive()?.newest_header().map_err(io::Error::other)?;
        let awaited = restored.max(*epoch);
        if *epoch >= restored.after_restore() {
            return refuse(format!(
                "a restore began epoch {epoch}, and only the cluster file can show that it was no drill. Give \
                 `--dir` a folder with the venue's present one"
            ));
        } else if reached.map(|it| it.height.epoch()).unwrap_or_default() < awaited {
            return refuse(format!(
                "it has no block of epoch {awaited} yet, so it cannot say what that epoch undid. Wait for the upload, \
                 and give `--dir` a folder with the venue's present cluster file"
            ));
        }
    }
    for (ended, files) in older {
        let (chain, former) = (joined.archive()?, Former::open(files.clone())?);
        let last = chain.last_shared_with(&former.archive).map_err(io::Error::other)?;
        if matches!(named, Named::ByClusterFile(restored) if (restored..*epoch).contains(ended))
            && last < former.last_number()
        {
            return Err(io::Error::other(format!(
                "epoch {epoch} overrules blocks of epoch {ended}, and may be a drill's. End the path with \
                 venue-ID/epoch-{:04} if the venue has gone on in that, or with venue-ID/epoch-{:04} if it has not",
                epoch.0, ended.0
            )));
        }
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
    pub(super) fn archive(&self) -> io::Result<Archive> {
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
