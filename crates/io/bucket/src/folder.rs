//! Finds a venue's folder from the path that a reader was given.

use std::io;

use object_store::ObjectStore;
use object_store::path::Path;
use tidewater_types::Epoch;
use tidewater_types::venue::Genesis;

use crate::{Bucket, venue_folder};

/// The folders of one venue.
pub struct StoredEpochs {
    /// Newest first.
    pub epochs: Vec<Epoch>,
    /// Whether the path named the first of them.
    pub is_named: bool,
    /// What followed that in the path, to choose among its histories.
    pub history: Option<String>,
    /// Narrowed to the venue.
    pub bucket: Bucket,
}

fn epoch_of(name: &str) -> Option<Epoch> {
    name.strip_prefix("epoch-")?.parse().ok().map(Epoch)
}

impl Bucket {
    /// The highest that has a folder right below the prefix.
    pub fn newest_epoch(&self) -> io::Result<Option<Epoch>> {
        Ok(self.folders_in(self.root()?)?.iter().filter_map(|name| epoch_of(name)).max())
    }

    fn folders_in(&self, path: &Path) -> io::Result<Vec<String>> {
        let folders = self.runtime.block_on(self.client.list_with_delimiter(Some(path)))?.common_prefixes;
        Ok(folders.iter().filter_map(Path::filename).map(str::to_owned).collect())
    }
}

impl StoredEpochs {
    pub fn is_of(&self, genesis: &Genesis) -> bool {
        self.bucket.root.get().and_then(Path::filename) == Some(&venue_folder(genesis))
    }

    /// Goes down from the bucket's prefix to its only venue. A prefix that ends in an epoch, or in one of its histories, leaves
    /// later ones out.
    pub fn find(mut bucket: Bucket) -> io::Result<Self> {
        let mut parts: Vec<_> = bucket.prefixes[0].parts().collect();
        let has_history = parts.iter().nth_back(1).is_some_and(|it| epoch_of(it.as_ref()).is_some());
        let history = parts.pop_if(|_| has_history).map(|it| it.as_ref().to_owned());
        let named = parts.last().and_then(|it| epoch_of(it.as_ref()));
        parts.pop_if(|_| named.is_some());
        let depth = parts.len();
        bucket.prefixes = bucket.prefixes.map(|it| it.parts().take(depth).collect());
        let mut venue = bucket.root()?.clone();
        loop {
            let mut inside = bucket.folders_in(&venue)?;
            let is_wanted = |epoch: &Epoch| named.is_none_or(|named| *epoch <= named);
            let mut epochs: Vec<_> = inside.iter().filter_map(|it| epoch_of(it).filter(is_wanted)).collect();
            epochs.sort_unstable_by(|a, b| b.cmp(a));
            if epochs.first().is_some_and(|&newest| named.is_none_or(|named| named == newest)) {
                let bucket = Bucket { root: venue.into(), ..bucket };
                return Ok(Self { epochs, is_named: named.is_some(), history, bucket });
            }
            inside.retain(|name| name.starts_with("venue-"));
            venue = match &inside[..] {
                [] => return Err(io::Error::other("it holds no archive")),
                [only] => venue.join(&**only),
                names => {
                    return Err(io::Error::other(format!(
                        "add one of these to its path: {}",
                        names.join(", ")
                    )));
                }
            };
        }
    }
}
