//! Where peers are. It follows edits to the cluster file, so that a machine can be replaced or removed on a running venue.

use std::io;
use std::net::SocketAddr;

use crossbeam_channel::{Receiver, bounded};
use tidewater_config::{Address, ClusterFile};
use tidewater_types::{Micros, NodeId};

use crate::names::Names;
use crate::{Reading, Wake, Watch};

pub(crate) struct AddressBook {
    cluster: ClusterFile,
    edits: Receiver<ClusterFile>,
    names: Names,
    _watch: Watch,
}

impl AddressBook {
    pub(crate) fn new(cluster: &ClusterFile, wake: Wake) -> io::Result<Self> {
        let ((publish, edits), mut current) = (bounded(1), cluster.clone());
        let _watch =
            Watch::start([cluster.folder.cluster_file()], move |[text]| match successor(&current, text) {
                Ok(cluster) if cluster == current => {}
                Ok(cluster) => {
                    current = cluster.clone();
                    publish.send(cluster).inspect(|()| wake()).ok();
                }
                Err(error) => tracing::error!(%error, "keeping the cluster file that was read before"),
            })?;
        Ok(Self { cluster: cluster.clone(), edits, names: Names::new(Address::resolve), _watch })
    }

    /// The cluster file, if it has changed.
    pub(crate) fn take_edit(&mut self) -> Option<ClusterFile> {
        self.edits.try_recv().ok().inspect(|cluster| self.cluster = cluster.clone())
    }

    /// Each of the peer's addresses in turn, as `attempt` counts up.
    pub(crate) fn look_up(&mut self, peer: NodeId, attempt: usize, now_us: Micros) -> io::Result<SocketAddr> {
        let address = self.cluster.peer_address(peer);
        let address = address.ok_or_else(|| io::Error::other("the cluster file has no address for it"))?;
        self.names.look_up(address, attempt, now_us)
    }
}

fn successor(current: &ClusterFile, text: &Reading) -> Result<ClusterFile, Box<dyn std::error::Error>> {
    let cluster = ClusterFile::parse(text.as_ref().map_err(Clone::clone)?, &current.folder.cluster_file())?;
    current.check_successor(&cluster)?;
    Ok(cluster)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tidewater_config::{Edit, Folder, HostList};

    use super::*;

    #[test]
    fn a_file_that_would_let_an_old_key_in_again_is_not_followed() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, path) = (Folder::new(dir.path()), dir.path().join("hosts.toml"));
        fs::write(&path, include_str!("../../../../deploy/hosts.toml")).unwrap();
        let [(old, old_text), (new, new_text)] = [vec![], vec!["10.0.2.30".to_owned()]].map(|replaced| {
            let edit = Edit { replaced, ..Edit::default() };
            let (file, _) = HostList::load(&path).unwrap().provision_replacing(&folder, &edit).unwrap();
            (file, Ok(fs::read_to_string(folder.cluster_file()).unwrap()))
        });
        assert_eq!(successor(&old, &new_text).unwrap(), new);
        assert!(successor(&new, &old_text).is_err_and(|it| it.to_string().contains("older")));
    }
}
