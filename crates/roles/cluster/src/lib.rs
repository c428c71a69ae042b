//! A whole venue on one machine, as child processes that die with their parent, and the faults of a
//! workload file to inflict on it.

mod cores;
mod delivery;
mod disks;
mod faults;
mod local;
mod ports;
mod process;
mod setup;
pub mod status;
mod target;
#[cfg(test)]
mod tests;

pub use delivery::deliver;
pub use disks::Disk;
pub use faults::{Direction, FaultId, Harm};
pub use local::LocalCluster;
pub use setup::Options;
pub use target::Target;
pub use tidewater_net::Limp;
pub use tidewater_node::{Delivery, Report, Usage, confine, raise_open_file_limit};
