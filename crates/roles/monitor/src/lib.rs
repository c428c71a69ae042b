//! The operator's view of a whole venue, gathered from its nodes' admin endpoints.

mod load;
mod market;
mod overview;
mod page;
mod sample;

pub use load::{ClassLoad, Latency};
pub use overview::{Lanes, Overview, ReplicaView};
pub use page::Dashboard;
pub use sample::Sample;
