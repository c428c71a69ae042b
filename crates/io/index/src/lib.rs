//! The index of the past, in [fjall](https://docs.rs/fjall), a log-structured merge tree.

use std::cell::OnceCell;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io, iter};

use fjall::compaction::Leveled;
use fjall::config::{CompressionPolicy, FilterPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions};
use tidewater_past::{Entries, Store, StoreKey};

/// A table is synced whole, and the logs' syncs queue behind it.
const TABLE_BYTES: u64 = 4 << 20;
const CACHE_BYTES: u64 = 16 << 20;
/// Raised with each change to what the index holds, which is then made again.
const KEYSPACE: &str = "past-1";

/// It opens at its first use, so that the store's threads take their low priority from the reader's.
pub struct OnDisk {
    folder: PathBuf,
    open: OnceCell<(Keyspace, Database)>,
}

impl OnDisk {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, open: OnceCell::new() }
    }

    fn keyspace(&self) -> fjall::Result<&Keyspace> {
        if let Some((keyspace, _)) = self.open.get() {
            return Ok(keyspace);
        }
        let database = Database::builder(&self.folder).worker_threads(1).cache_size(CACHE_BYTES).open()?;
        if database.list_keyspace_names().iter().any(|name| **name != *KEYSPACE) {
            return Err(io::Error::other("it is of another version").into());
        }
        let keyspace = database.keyspace(KEYSPACE, || {
            KeyspaceCreateOptions::default()
                .compaction_strategy(Arc::new(
                    Leveled::default().with_table_target_size(TABLE_BYTES).with_l0_threshold(8),
                ))
                .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
                .filter_policy(FilterPolicy::disabled())
        })?;
        Ok(&self.open.get_or_init(|| (keyspace, database)).0)
    }
}

impl Store for OnDisk {
    /// Sorted entries go straight into tables, with no journal.
    fn write(&mut self, entries: Vec<(StoreKey, Vec<u8>)>) -> io::Result<()> {
        let write = || {
            let mut tables = self.keyspace()?.start_ingestion()?;
            entries.into_iter().try_for_each(|(key, value)| tables.write(key, value))?;
            tables.finish()
        };
        write().map_err(io::Error::other)
    }

    fn scan(&self, keys: RangeInclusive<StoreKey>) -> Entries<'_> {
        match self.keyspace() {
            Ok(keyspace) => Box::new(
                keyspace
                    .range(keys)
                    .map(|entry| entry.value().map(|value| value.to_vec()).map_err(io::Error::other)),
            ),
            Err(error) => Box::new(iter::once(Err(io::Error::other(error)))),
        }
    }

    fn clear(&mut self) -> io::Result<()> {
        self.open.take();
        if self.folder.exists() { fs::remove_dir_all(&self.folder) } else { Ok(()) }
    }
}
