//! An [`lsm_tree`] that takes sorted runs straight into its files, with no journal.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::{fs, io};

use lsm_tree::compaction::Leveled;
use lsm_tree::config::{BlockSizePolicy, CompressionPolicy, FilterPolicy, PinningPolicy};
use lsm_tree::{
    AbstractTree, AnyIngestion, AnyTree, Cache, CompressionType, Config, DescriptorTable, Guard, SeqNo,
    SequenceNumberCounter,
};
use xxhash_rust::xxh3::xxh3_128;

/// A file is synced whole, and the logs' syncs queue behind it.
const FILE_BYTES: u64 = 4 << 20;
const BLOCK_BYTES: u32 = 8 << 10;
const CACHE_BYTES: u64 = 8 << 20;
const OPEN_FILES: usize = 512;
/// Fewer new files than this wait for the next merge.
const LEAST_TO_MERGE: u8 = 8;

#[derive(Clone)]
pub struct Tree {
    tree: AnyTree,
    /// It rises with each change to the set of files.
    version: SequenceNumberCounter,
}

impl Tree {
    pub fn open(folder: &Path) -> io::Result<Self> {
        remove_if_unborn(folder)?;
        check_manifest(folder)?;
        let version = SequenceNumberCounter::default();
        let tree = Config::new(folder, version.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(Cache::with_capacity_bytes(CACHE_BYTES)))
            .use_descriptor_table(Some(Arc::new(DescriptorTable::new(OPEN_FILES))))
            .data_block_size_policy(BlockSizePolicy::all(BLOCK_BYTES))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
            .index_block_pinning_policy(PinningPolicy::all(false))
            .filter_policy(FilterPolicy::disabled())
            .open()
            .map_err(failure)?;
        // The greater number wins among the values of one key.
        version.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
        Ok(Self { tree, version })
    }

    /// Stores all that `fill` writes, in order of key, or none of it.
    pub fn write(&self, fill: impl FnOnce(&mut AnyIngestion) -> lsm_tree::Result<()>) -> io::Result<()> {
        let write = || {
            let mut run = self.tree.ingestion()?;
            fill(&mut run)?;
            run.finish()
        };
        write().map_err(failure)
    }

    pub fn values(
        &self,
        keys: RangeInclusive<Vec<u8>>,
    ) -> impl DoubleEndedIterator<Item = io::Result<Vec<u8>>> + use<> {
        let entries = self.tree.range(keys, SeqNo::MAX, None);
        entries.map(|entry| entry.value().map(|value| value.to_vec()).map_err(failure))
    }

    /// Each call of the library moves a few files, so it is called until it has no more to do.
    pub fn merge(&self) -> io::Result<()> {
        let strategy =
            Leveled::default().with_table_target_size(FILE_BYTES).with_l0_threshold(LEAST_TO_MERGE);
        let (strategy, mut seen) = (Arc::new(strategy), None);
        while seen.replace(self.version.get()) != Some(self.version.get()) {
            self.tree.compact(strategy.clone(), SeqNo::MAX).map_err(failure)?;
        }
        Ok(())
    }
}

/// Keeps the system's own error, which tells a full disk from damage.
fn failure(error: lsm_tree::Error) -> io::Error {
    if let lsm_tree::Error::Io(error) = error { error } else { io::Error::other(error) }
}

/// A kill while a tree is being made leaves a folder with no list of files, and no rows. That is no damage.
fn remove_if_unborn(folder: &Path) -> io::Result<()> {
    let tables = folder.join("tables");
    let is_unborn = folder.try_exists()?
        && !folder.join("current").try_exists()?
        && (!tables.try_exists()? || fs::read_dir(tables)?.next().is_none());
    if is_unborn { fs::remove_dir_all(folder) } else { Ok(()) }
}

/// The library stores a checksum of its list of files, and never compares it. It would take a damaged list for one
/// with fewer files, or panic.
fn check_manifest(folder: &Path) -> io::Result<()> {
    let current = match fs::read(folder.join("current")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && !folder.exists() => return Ok(()),
        current => current?,
    };
    let (version, checksum, _kind): (u64, u128, u8) = borsh::from_slice(&current)?;
    if xxh3_128(&fs::read(folder.join(format!("v{version}")))?) != checksum {
        return Err(io::Error::other("its list of files has the wrong checksum"));
    }
    Ok(())
}

pub fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    thread::Builder::new().name(name.into()).spawn(work)
}
