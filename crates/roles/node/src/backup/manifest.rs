//! The list of a backup's files and their hashes. It is written last, so a backup that has one is whole.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_config::{Mistake, durable, read_toml};
use tidewater_types::{Epoch, Height};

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

    /// Reads every file, and fails at the first that is missing or has changed.
    pub fn check(&self, folder: &Path) -> Result<()> {
        self.files.iter().try_for_each(|(name, expected)| {
            let path: PathBuf = folder.join(name);
            ensure!(hash(&path)? == *expected, "{} has changed since it was backed up", path.display());
            Ok(())
        })
    }
}

pub(super) fn hash(path: &Path) -> Result<String> {
    let hash = File::open(path).and_then(|file| Ok(blake3::Hasher::new().update_reader(file)?.finalize()));
    Ok(hash.with_context(|| format!("cannot read {}", path.display()))?.to_string())
}
