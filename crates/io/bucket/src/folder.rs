//! One epoch's folder in a store, read as if it were a node's.

use std::collections::VecDeque;
use std::io;
use std::sync::Mutex;

use bytes::Bytes;
use object_store::ObjectStore;
use object_store::path::Path;
use tidewater_types::disk::Files;

use crate::Bucket;

/// A reader goes through input and records side by side, in many small reads.
const CACHED_FILES: usize = 4;

pub struct StoredFolder {
    bucket: Bucket,
    folder: Path,
    cache: Mutex<VecDeque<(String, Bytes)>>,
}

impl StoredFolder {
    /// Goes down from the bucket's prefix to its only venue, and then to that venue's newest epoch.
    pub fn find(bucket: Bucket) -> io::Result<Self> {
        let mut folder = bucket.root.clone();
        let is_a = |kind, path: &Path| path.filename().is_some_and(|name| name.starts_with(kind));
        while !is_a("epoch-", &folder) {
            let inside =
                bucket.runtime.block_on(bucket.client.list_with_delimiter(Some(&folder)))?.common_prefixes;
            let venues: Vec<&Path> = inside.iter().filter(|path| is_a("venue-", path)).collect();
            folder = match (inside.iter().filter(|path| is_a("epoch-", path)).max(), &venues[..]) {
                (Some(next), _) | (None, &[next]) => next.clone(),
                (None, []) => return Err(io::Error::other("it holds no archive")),
                (None, _) => {
                    let names: Vec<&str> = venues.iter().filter_map(|path| path.filename()).collect();
                    return Err(io::Error::other(format!(
                        "add one of these to its path: {}",
                        names.join(", ")
                    )));
                }
            };
        }
        Ok(Self { bucket, folder, cache: Mutex::default() })
    }

    fn whole(&self, name: &str) -> io::Result<Bytes> {
        let mut cache = self.cache.lock().expect("no reader has panicked");
        let file =
            match cache.iter().position(|(cached, _)| cached == name).and_then(|place| cache.remove(place)) {
                Some((_, file)) => file,
                None => self.bucket.get_at(&self.folder.clone().join(name))?,
            };
        cache.push_front((name.to_owned(), file.clone()));
        cache.truncate(CACHED_FILES);
        Ok(file)
    }
}

impl Files for StoredFolder {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.bucket.list_in(&self.folder, "", None)
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        Ok(tidewater_types::disk::slice(&self.whole(name)?, offset, length))
    }
}
