//! The addresses that each process listens on.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};

use tidewater_types::NodeId;

use crate::{Address, ClusterFile, Follower, Gateway, Relay, Replica, Worker};

/// The same fields, whether `$file` is borrowed with `mut` or not.
macro_rules! listeners {
    ($file:ident, $node:ident $(, $mut:tt)?) => {
        match $node {
            NodeId::Primary(id) | NodeId::Executor(id) => {
                let Replica { primary, executor, admin, .. } = &$($mut)? $file.replicas[id.index()];
                vec![primary, executor, admin]
            }
            NodeId::Worker(id, shard) => {
                let Worker { address, admin } = &$($mut)? $file.replicas[id.index()].workers[usize::from(shard.0)];
                vec![address, admin]
            }
            NodeId::Gateway(id) => {
                let index = $file.gateway_index(id).expect("the file has this gateway");
                let Gateway { clients, http, admin, .. } = &$($mut)? $file.gateways[index];
                vec![clients, http, admin]
            }
            NodeId::Relay(id) => {
                let index = $file.relay_index(id).expect("the file has this relay");
                let Relay { address, admin, .. } = &$($mut)? $file.relays[index];
                vec![address, admin]
            }
            NodeId::Follower(id) => {
                let index = $file.follower_index(id).expect("the file has this follower");
                let Follower { address, admin, .. } = &$($mut)? $file.followers[index];
                vec![address, admin]
            }
        }
    };
}

impl ClusterFile {
    pub(crate) fn listeners(&self, node: NodeId) -> Vec<&Address> {
        listeners!(self, node)
    }

    pub(crate) fn listeners_mut(&mut self, node: NodeId) -> Vec<&mut Address> {
        listeners!(self, node, mut)
    }

    /// This file with the addresses from before an edit that `apply` has not finished, if any differ. A node keeps those until
    /// it restarts.
    pub fn with_earlier_ports(&self) -> Option<Self> {
        let (earlier, mut file) = (Self::load(&self.folder.reported_cluster_file()).ok()?, self.clone());
        for node in self.processes().filter(|&node| self.shares(node, &earlier)) {
            file.listeners_mut(node)
                .into_iter()
                .zip(earlier.listeners(node))
                .for_each(|(it, old)| it.clone_from(old));
        }
        (file != *self).then_some(file)
    }

    /// Where a node whose admin address is its host's loopback also serves it, over mutual TLS.
    pub fn remote_admin_address(&self, node: NodeId) -> Option<Address> {
        let (admin, host) = (self.admin_address(node), self.host(node));
        let is_elsewhere = admin.is_loopback() && host != admin.host() && host != "localhost";
        Address::new(host, admin.port()).ok().filter(|_| is_elsewhere)
    }

    /// The socket address for one of this machine's listeners. If the host's name means only loopback here,
    /// one that is safe in `public` takes every interface, and any other the one that leads to the replicas.
    pub fn listen_address(&self, address: &Address, public: bool) -> io::Result<SocketAddr> {
        let instead = || if public { Ok(Ipv4Addr::UNSPECIFIED.into()) } else { self.inward_address() };
        let found = address.resolve_own(instead);
        found.map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
    }

    /// Connecting a datagram socket picks a route, and sends nothing.
    fn inward_address(&self) -> io::Result<IpAddr> {
        let peers = self.replicas.iter().filter_map(|replica| replica.primary.resolve().ok());
        let Some(peer) = peers.flatten().find(|peer| peer.is_ipv4() && !peer.ip().is_loopback()) else {
            // Every replica is on this machine.
            return Ok(Ipv4Addr::new(127, 0, 1, 1).into());
        };
        let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
        socket.connect(peer)?;
        Ok(socket.local_addr()?.ip())
    }
}
