//! The files of one host's folder, as `tidewater apply` delivers them, and how a node puts them in place.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_types::{Digest, NodeId, codec};

use crate::tls::NodeTls;
use crate::{ClusterFile, Error, Folder, NodeName, durable, read_text};

/// It names no path, so a delivery can write no other file.
#[derive(Clone, Serialize, Deserialize)]
pub struct HostFiles {
    pub cluster: String,
    pub authorities: String,
    /// Each node's certificate and its key.
    pub certificates: BTreeMap<NodeName, [String; 2]>,
}

struct Write {
    path: PathBuf,
    text: String,
    is_secret: bool,
}

impl HostFiles {
    /// Those that `init` has written for `host`.
    pub fn read(cluster: &ClusterFile, host: &str) -> Result<Self, Error> {
        let (own, read) =
            (cluster.folder.host(host), |path: PathBuf| read_text(&path).map_err(Error::at(&path)));
        let pair =
            |node| Ok((NodeName(node), [read(own.certificate(node))?, read(own.certificate_key(node))?]));
        Ok(Self {
            cluster: read(own.cluster_file())?,
            authorities: read(own.ca_certificate())?,
            certificates: cluster
                .nodes()
                .filter(|&it| cluster.host(it) == host)
                .map(pair)
                .collect::<Result<_, Error>>()?,
        })
    }

    pub fn digest(&self) -> Digest {
        let pairs = Vec::from_iter(self.certificates.iter().map(|(name, pair)| (name.0, pair)));
        Digest::of(&codec::encode(&(&self.cluster, &self.authorities, pairs)))
    }

    /// Puts them in the folder of `node`, which goes by `current`, and syncs them. It writes nothing unless every node of the host could
    /// start with them.
    pub fn install(&self, current: &ClusterFile, node: NodeId) -> Result<(), Error> {
        self.check(current, node)?;
        let folder = &current.folder;
        // The host's other processes may have a delivery too.
        let here = Path::new(".").join(folder.path());
        let _lock = File::open(&here).and_then(|it| it.lock().map(|()| it)).map_err(Error::at(&here))?;
        self.writes(folder).iter().try_for_each(Write::make)
    }

    fn check(&self, current: &ClusterFile, node: NodeId) -> Result<(), Error> {
        let path = &current.folder.cluster_file();
        let cluster = ClusterFile::parse(&self.cluster, path)?;
        current.check_successor(&cluster).map_err(Error::at(path))?;
        if !cluster.contains(node) || cluster.generation(node) != current.generation(node) {
            return Err(Error::at(path)(format!("it would shut out {node}, which was asked to take it")));
        }
        let nodes = Vec::from_iter(cluster.nodes().filter(|&it| cluster.host(it) == cluster.host(node)));
        if let Some(other) = self.certificates.keys().find(|it| !nodes.contains(&it.0)) {
            return Err(Error::at(path)(format!("it does not put {} on this host", other.0)));
        }
        nodes.into_iter().try_for_each(|node| {
            let missing = || Error::at(&current.folder.certificate(node))("it was not delivered");
            let [certificate, key] = self.certificates.get(&NodeName(node)).ok_or_else(missing)?;
            let files = [&*self.authorities, certificate, key];
            NodeTls::successor(&current.folder, node, cluster.generation(node), files).map(drop)
        })
    }

    /// A crash after any of these leaves files that the host's nodes can start with. A certificate and its key cannot be
    /// replaced at once, so the key's file has both keys meanwhile. The cluster file is last, since it may name new nodes.
    fn writes(&self, folder: &Folder) -> Vec<Write> {
        let write = |path, text: &str, is_secret| Write { path, text: text.to_owned(), is_secret };
        let mut writes = Vec::new();
        for (&NodeName(node), [certificate, key]) in &self.certificates {
            let key_path = folder.certificate_key(node);
            if let Some(old) = read_text(&key_path).ok().filter(|old| !old.contains(key)) {
                writes.push(write(key_path.clone(), &format!("{key}\n{old}"), true));
            }
            writes.extend([write(folder.certificate(node), certificate, false), write(key_path, key, true)]);
        }
        writes.push(write(folder.ca_certificate(), &self.authorities, false));
        writes.push(write(folder.cluster_file(), &self.cluster, false));
        writes
    }
}

impl Write {
    fn make(&self) -> Result<(), Error> {
        match read_text(&self.path) {
            // An earlier delivery may have ended before its sync.
            Ok(old) if old == self.text => durable::adopt(&self.path),
            _ if self.is_secret => durable::replace_secret(&self.path, &self.text),
            _ => durable::replace(&self.path, &self.text),
        }
    }
}

#[cfg(test)]
mod tests;
