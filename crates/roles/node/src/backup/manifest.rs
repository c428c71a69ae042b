//! The list of a backup's files and their hashes. It is written last, so a backup that has one is whole.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_config::{Mistake, durable, read_toml};
use tidewater_types::{Digest, Epoch, Height, NodeId, ReplicaId, codec};

use super::source::{is_archived, list};

const NAME: &str = "backup.toml";
/// An empty file that is made first and removed last.
pub(super) const UNFINISHED: &str = "unfinished";
const VERSION: u32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    version: u32,
    pub venue: String,
    pub epoch: Epoch,
    /// The block of its newest snapshot. Logs may reach further.
    pub height: Height,
    /// BLAKE3 hashes, by path within the backup.
    pub files: BTreeMap<String, String>,
}

impl Manifest {
    pub(super) fn new(venue: String, epoch: Epoch, height: Height, files: BTreeMap<String, String>) -> Self {
        Self { version: VERSION, venue, epoch, height, files }
    }

    pub(super) fn save(&self, folder: &Path) -> Result<()> {
        Ok(durable::replace(&folder.join(NAME), &toml::to_string(self)?)?)
    }

    /// Fails if `folder` is a part of a backup, which must not pass for a copy of an archive.
    pub fn check_finished(folder: &Path) -> Result<()> {
        let has_logs = folder.join("logs/primary").exists();
        ensure!(
            !folder.join(UNFINISHED).exists() && (!has_logs || folder.join(NAME).exists()),
            "the backup in {} was interrupted, or has lost its {NAME}. Take another",
            folder.display()
        );
        Ok(())
    }

    /// `None` if `folder` was not made by `tidewater backup`.
    pub fn load(folder: &Path) -> Result<Option<Self>> {
        let is_inside =
            |name: &String| Path::new(name).components().all(|it| matches!(it, Component::Normal(_)));
        let check =
            |it: &Self| Mistake::unless(it.files.keys().all(is_inside), "files", "must be within the backup");
        let path = folder.join(NAME);
        Ok(path.exists().then(|| read_toml(&path, VERSION, check)).transpose()?)
    }

    pub fn has_logs(&self) -> bool {
        self.files.keys().any(|name| name.contains('/'))
    }

    /// Whether it is the backup that was `restored`, with its logs or without, and each file of the archive in `folder` is as it
    /// lists it. Release 0.2.0 named a restore by the start of the [`digest`], and later ones draw a number.
    pub(crate) fn vouches_for(&self, folder: &Path, restored: u32) -> bool {
        let without_logs = self.files.clone().into_iter().filter(|(name, _)| !name.contains('/')).collect();
        let is_listed = |(name, path): (&String, &PathBuf)| {
            !is_archived(name) || hash(path).is_ok_and(|found| self.files.get(name) == Some(&found))
        };
        [&self.files, &without_logs]
            .into_iter()
            .any(|files| digest(files).0.starts_with(&restored.to_be_bytes()))
            && list(NodeId::Executor(ReplicaId(0)), folder).is_ok_and(|files| files.iter().all(is_listed))
    }

    /// Reads every file, and fails at the first that is missing or has changed.
    pub fn check(&self, folder: &Path) -> Result<()> {
        self.files.iter().try_for_each(|(name, expected)| {
            let path: PathBuf = folder.join(name);
            ensure!(hash(&path)? == *expected, "{} has changed since it was backed up", path.display());
            Ok(())
        })
    }
}

/// Names a backup, by the hashes of its files.
pub(super) fn digest(hashes: &BTreeMap<String, String>) -> Digest {
    Digest::of(&codec::encode(&Vec::from_iter(hashes)))
}

pub(super) fn hash(path: &Path) -> Result<String> {
    let hash = File::open(path).and_then(|file| Ok(blake3::Hasher::new().update_reader(file)?.finalize()));
    Ok(hash.with_context(|| format!("cannot read {}", path.display()))?.to_string())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tidewater_archive::{Kind, Piece};

    use super::*;

    #[test]
    fn a_manifest_vouches_only_for_its_own_files_and_only_if_the_restore_named_it() {
        let scratch = tempfile::tempdir().unwrap();
        let (folder, [own, later]) =
            (scratch.path(), [1..5, 5..9].map(|it| Piece::new(Kind::Input, it).name()));
        fs::write(folder.join(&own), "true").unwrap();
        let files = BTreeMap::from([(own.clone(), hash(&folder.join(&own)).unwrap())]);
        let restored = u32::from_be_bytes(*digest(&files).0.first_chunk().unwrap());
        let manifest = Manifest::new(String::new(), Epoch(0), Height(4), files);
        assert!(manifest.vouches_for(folder, restored));
        assert!(!manifest.vouches_for(folder, restored ^ 1));
        for name in [later, own] {
            fs::write(folder.join(&name), "undone").unwrap();
            assert!(!manifest.vouches_for(folder, restored));
            fs::remove_file(folder.join(name)).unwrap();
        }
    }
}
