//! What the [copies](crate::copies) of all of a node's links share.

use foldhash::HashMap;
use tidewater_types::NodeId;

use crate::Redundancy;
use crate::copies::{Name, Sockets};

#[derive(Default)]
pub(crate) struct Copier {
    pub sockets: Sockets,
    pub redundancy: Redundancy<NodeId>,
    /// The slot of each link that has datagrams.
    pub slots: HashMap<Name, usize>,
    /// What has come in datagrams before TCP brought it.
    pub early_bytes: u64,
    /// No test can make loopback long or lossy. With this, every link counts as long, and gets so many copies.
    #[cfg(test)]
    pub forced: Option<u8>,
}

impl Copier {
    pub(crate) fn forced(&self) -> Option<u8> {
        #[cfg(test)]
        return self.forced;
        #[cfg(not(test))]
        None
    }
}
