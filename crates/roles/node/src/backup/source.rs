//! What can be restored: a backup, a replica's folders that were copied by hand, or a bare archive.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tidewater_archive::Piece;
use tidewater_archive::spans::Mark;
use tidewater_config::{ClusterFile, MAX_SHARDS, NodeName};
use tidewater_store::Folder;
use tidewater_types::disk::{Files, Seekable};
use tidewater_types::{Digest, Epoch, NodeId, ReplicaId, Shard};
use tidewater_verify::newest_snapshot;

use super::manifest::{Manifest, digest, hash};
use crate::data;

/// Files by their paths within a backup.
pub(super) type Listing = BTreeMap<String, PathBuf>;

/// Where in a backup the data of a node of this role is.
pub(super) fn part(node: NodeId) -> String {
    match node {
        NodeId::Primary(_) => "logs/primary/".to_owned(),
        NodeId::Worker(_, shard) => format!("logs/worker-{shard}/"),
        _ => String::new(),
    }
}

/// The primary and the workers of `replica`.
pub(super) fn log_keepers(cluster: &ClusterFile, replica: ReplicaId) -> Vec<NodeId> {
    let workers = (0..cluster.shards).map(|shard| NodeId::Worker(replica, Shard(shard)));
    workers.chain([NodeId::Primary(replica)]).collect()
}

/// The files in `node`'s data `folder`.
pub(super) fn list(node: NodeId, folder: &Path) -> io::Result<Listing> {
    let files = data::contents(folder)?.into_iter().filter(|name| !name.ends_with(".partial"));
    let files = files.map(|name| (part(node) + &name, folder.join(name)));
    let with_shelves = Folder(folder.to_owned());
    let pieces = with_shelves.list()?.into_iter().filter(|(name, _)| Piece::parse(name).is_some());
    let pieces = pieces.map(|(name, _)| (name.clone(), with_shelves.path(&name)));
    Ok(files.filter(|(_, path)| !path.is_dir()).chain(pieces).collect())
}

/// Whether it is a piece, part of the tail, a snapshot, a mark or a table of release 0.1.0, which never change
/// once they have their names.
pub(super) fn is_archived(name: &String) -> bool {
    Piece::parse(name).or(Piece::parse_tail(name)).is_some()
        || newest_snapshot([name]).is_some()
        || Mark::parse(name).is_some()
        || tidewater_upgrade::is_table(name)
}

pub(super) struct Source {
    pub files: Listing,
    pub epoch: Epoch,
    /// The folder of its pieces and snapshots.
    folder: PathBuf,
    /// Of the names and contents of all its files.
    pub digest: Digest,
}

impl Source {
    /// Reads all of it. With `archive_only` its logs are left out.
    pub(super) fn open(cluster: &ClusterFile, path: &Path, archive_only: bool) -> Result<Self> {
        ensure!(path.is_dir(), "it is no folder. If it is a tar file, unpack it into one");
        Manifest::check_finished(path)?;
        let manifest = Manifest::load(path)?;
        let (mut files, epoch) = match &manifest {
            Some(manifest) => {
                ensure!(manifest.venue == cluster.venue_id().to_string(), "it is a backup of another venue");
                manifest.check(path)?;
                (manifest.files.keys().map(|name| (name.clone(), path.join(name))).collect(), manifest.epoch)
            }
            None => by_hand(cluster, path)?,
        };
        files.retain(|name, _| !(archive_only && name.contains('/')));
        let height = newest_snapshot(files.keys()).context("it holds no snapshot")?;
        let hash = |name: &String, path| {
            manifest.as_ref().map_or_else(|| hash(path), |it| Ok(it.files[name].clone()))
        };
        let hashes = files
            .iter()
            .map(|(name, path): (_, &PathBuf)| Ok((name.clone(), hash(name, path.as_path())?)))
            .collect::<Result<_>>()?;
        let digest = digest(&hashes);
        let beside = files
            .iter()
            .find(|&(name, _)| newest_snapshot([name]).is_some())
            .and_then(|(_, path)| path.parent());
        let folder = beside.unwrap_or(path).to_owned();
        Ok(Self { files, epoch: epoch.max(height.epoch()), folder, digest })
    }

    /// Its pieces and snapshots, without any others in their folder, as of a backup that it was copied over.
    pub(super) fn archive(&self) -> Arc<dyn Files> {
        Arc::new(Chosen(Folder(self.folder.clone()), self.files.keys().cloned().collect()))
    }

    pub(super) fn has_logs(&self) -> bool {
        self.files.keys().any(|name| name.contains('/'))
    }

    /// How many workers' logs it holds.
    pub(super) fn shards(&self) -> usize {
        let workers = (0..MAX_SHARDS).map(|shard| NodeId::Worker(ReplicaId(0), Shard(shard)));
        workers.filter(|&worker| self.files_for(worker).next().is_some()).count()
    }

    /// The files for `node`'s data folder, by their names there.
    pub(super) fn files_for(&self, node: NodeId) -> impl Iterator<Item = (&str, &Path)> {
        let part = part(node);
        self.files.iter().filter_map(move |(name, path)| {
            name.strip_prefix(&part).filter(|name| !name.contains('/')).map(|name| (name, path.as_path()))
        })
    }
}

struct Chosen(Folder, BTreeSet<String>);

impl Files for Chosen {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(self.0.list()?.into_iter().filter(|(name, _)| self.1.contains(name)).collect())
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.0.read(name, offset, length)
    }

    fn open_seekable(&self, name: &str) -> io::Result<Box<dyn Seekable>> {
        self.0.open_seekable(name)
    }
}

fn by_hand(cluster: &ClusterFile, path: &Path) -> Result<(Listing, Epoch)> {
    let replica = |name: &String| match name.parse() {
        Ok(NodeName(NodeId::Executor(replica))) => Some(replica),
        _ => None,
    };
    let folders = match data::names(path)?.iter().filter_map(replica).collect::<Vec<_>>()[..] {
        [] => vec![(NodeId::Executor(ReplicaId(0)), path.to_owned())],
        [replica] => {
            let nodes = log_keepers(cluster, replica).into_iter().chain([NodeId::Executor(replica)]);
            nodes.map(|node| (node, path.join(node.to_string()))).collect()
        }
        _ => bail!("it holds the folders of several replicas. Keep those of one"),
    };
    let (mut files, mut epoch) = (Listing::new(), Epoch(0));
    for (node, folder) in folders {
        files.extend(list(node, &folder).with_context(|| format!("cannot read {}", folder.display()))?);
        let venue = data::venue(&folder)?;
        ensure!(
            venue.is_none_or(|id| cluster.venue_id().to_string().starts_with(&id)),
            "it is of another venue"
        );
        epoch = epoch.max(data::lineage(&folder)?.epoch);
    }
    Ok((files, epoch))
}
