//! The folders in which an executor's data of ended epochs lies.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidewater_archivist::SetAside;
use tidewater_store::Folder;
use tidewater_types::NodeId;
use tidewater_types::disk::Files;

use crate::backup::Manifest;
use crate::data;

pub(crate) struct Discarded {
    node: NodeId,
    own: PathBuf,
    folder: PathBuf,
    /// The id of the cluster file's restore.
    restored: Option<u32>,
}

impl Discarded {
    pub(crate) fn all_in(
        node: NodeId,
        own: &Path,
        restored: Option<u32>,
    ) -> io::Result<impl Iterator<Item = Self>> {
        let names = data::names(own)?.into_iter().filter(|name| name.starts_with(data::DISCARDED_PREFIX));
        Ok(names.map(move |name| Self { node, own: own.to_owned(), folder: own.join(name), restored }))
    }
}

impl SetAside for Discarded {
    fn files(&self) -> io::Result<Arc<dyn Files>> {
        tidewater_upgrade::upgrade_folder(self.node, &self.folder)?;
        Ok(Arc::new(Folder(self.folder.clone())))
    }

    fn is_the_restored_backup(&self) -> bool {
        let (Ok(Some(manifest)), Some(restored)) = (Manifest::load(&self.folder), self.restored) else {
            return false;
        };
        manifest.vouches_for(&self.folder, restored)
    }

    /// By hard links, so that it takes no room, and the folder can still be read whole or deleted.
    fn bring_back(&self, names: Vec<String>) -> io::Result<Vec<String>> {
        let (mut brought, [from, to]) = (Vec::new(), [&self.folder, &self.own].map(|it| Folder(it.clone())));
        for name in names {
            match fs::hard_link(from.path(&name), to.path(&name)) {
                Err(error) if matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => {}
                Err(error) => tracing::warn!(name, %error, "cannot take back a file that was set aside"),
                Ok(()) => brought.push(name),
            }
        }
        File::open(&self.own)?.sync_all()?;
        Ok(brought)
    }
}
