//! What a venue is made of: one cluster file that every node reads, and the keys beside it.

mod address;
mod check;
pub mod durable;
mod epochs;
mod error;
mod file;
mod folder;
mod hosts;
pub mod keys;
mod listeners;
mod members;
mod numbering;
mod provision;
mod relays;
mod reshard;
mod revise;
mod store;
mod text;
pub mod tls;
mod toml_file;
mod topology;

pub use address::Address;
pub use check::MAX_SHARDS;
pub use epochs::{NamedEpoch, Restore};
pub use error::Error;
pub use file::{ClusterFile, Follower, Gateway, GenesisKeys, NodeName, Replica, VERSION, Worker};
pub use folder::Folder;
pub use hosts::{FollowerHost, GatewayHost, HostList, ReplicaHosts};
pub use members::{Members, Outcast};
pub use provision::{Edit, Plan};
pub use relays::{Relay, RelayHost};
pub use revise::Change;
pub use store::Store;
pub use text::read_text;
pub use toml_file::{Mistake, read_toml};
pub use topology::Topology;
