//! The options of the commands that read an archive.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail};
use tidewater_archive::spans::Mark;
use tidewater_archive::{Archive, Catalog, SPANS};
use tidewater_archivist::{Named, Which, join_epochs, join_recent, stored_folders};
use tidewater_bucket::{Bucket, Credentials, StoredEpochs};
use tidewater_config::{ClusterFile, Store};
use tidewater_store::Folder;
use tidewater_types::Height;
use tidewater_types::disk::Files;
use tidewater_verify::WithTail;

use super::table::remark;

#[derive(clap::Args)]
pub struct Blocks {
    /// The data folder of an executor or follower, which may be running, a backup, or s3://BUCKET/PREFIX
    pub source: String,
    /// The first block [default: the oldest in the archive]
    #[arg(long, value_name = "HEIGHT")]
    from: Option<u64>,
    /// The last block [default: the newest in the archive]
    #[arg(long, value_name = "HEIGHT")]
    to: Option<u64>,
    /// A folder with the venue's cluster file, which says which of a store's epochs is the venue's
    #[arg(long, env = "TIDEWATER_DIR", default_value = crate::commands::DEFAULT_DIR)]
    dir: PathBuf,
}

impl Blocks {
    /// Refuses a height that a new epoch has replaced.
    pub fn open(&self) -> anyhow::Result<Archive> {
        let archive = Archive::open(open(&self.source, &self.dir, false)?)?;
        for (given, is_first) in
            self.from().map(|it| (it, true)).into_iter().chain(self.to().zip(Some(false)))
        {
            if let Some(found) = archive.in_place_of(given, is_first)? {
                bail!("no block has the height {given}: a new epoch has {found} in its place");
            }
        }
        if self.from.is_none() && !is_store(&self.source) {
            remark_on_the_store(archive.files.list()?.iter().map(|(name, _)| name));
        }
        Ok(archive)
    }

    pub fn from(&self) -> Option<Height> {
        self.from.map(Height)
    }

    pub fn to(&self) -> Option<Height> {
        self.to.map(Height)
    }
}

/// Says so if the files of these names are only the newest part of an archive.
pub fn remark_on_the_store<'a>(names: impl Iterator<Item = &'a String> + Clone) {
    let (mark, held) = (
        names.clone().filter_map(|it| Mark::parse(it)).max().unwrap_or_default(),
        Catalog::of(&Vec::from_iter(names.map(|it| (it.clone(), 0)))),
    );
    if !mark.is_covered_by(&held) {
        remark(format_args!("This archive relies on the store for the blocks up to {}.", mark.height));
    }
}

pub fn is_store(source: &str) -> bool {
    source.starts_with("s3://")
}

/// The archive in a folder or a store. `dir` need have no cluster file. If it `is_recent`, the store's spans are left out.
pub fn open(source: &str, dir: &Path, is_recent: bool) -> anyhow::Result<Arc<dyn Files>> {
    if !is_store(source) {
        return Ok(WithTail::of(Arc::new(Folder(source.into()))));
    }
    let Store { url, endpoint, region } = Store::from_env(source.to_owned()).map_err(anyhow::Error::msg)?;
    let stored = StoredEpochs::find(Bucket::open(&url, &endpoint, &region, Credentials::from_env()?)?)?;
    let path = tidewater_config::Folder::new(dir).cluster_file();
    let is_needed = path.exists() && (is_recent || !stored.is_named);
    let cluster =
        is_needed.then(|| ClusterFile::load(&path)).transpose()?.filter(|it| stored.is_of(&it.genesis()));
    let plan = cluster.as_ref().map(ClusterFile::plan);
    let StoredEpochs { epochs, is_named, history, bucket } = stored;
    let named = if is_named { Named::ByPath } else { Named::ByClusterFile(plan.unwrap_or_default().epoch) };
    let which = match history {
        Some(part) => {
            Which::parse(&part).with_context(|| format!("{part} is neither attempt-N nor history-TAG"))?
        }
        None => plan.filter(|_| !is_named).map_or(Which::Only, Which::Planned),
    };
    let store: Arc<dyn tidewater_archive::Store> = Arc::new(bucket);
    let folders = |from| stored_folders(&store, epochs.iter().copied(), which, from);
    Ok(match cluster.filter(|_| is_recent).map(|it| it.history.span_blocks()) {
        Some(span) => join_recent(folders, named, |name| store.get(SPANS, name), span)?,
        None => join_epochs(&folders([0; 3])?, named)?,
    })
}
