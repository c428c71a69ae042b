//! The operator's view of a whole venue, gathered from its nodes' admin endpoints.

mod builds;
mod certificates;
mod epochs;
mod finalize;
mod finances;
mod hashes;
mod history;
mod load;
mod market;
mod overview;
mod page;
mod reader;
mod rollout;
mod running;
mod sample;
mod shards;
mod slow;
mod stages;
mod stopping;
mod upgrade;
mod verdict;

pub use builds::Build;
pub use finalize::{Finalized, finalize};
pub use finances::Finances;
pub use load::{ClassLoad, Latency};
pub use overview::{Lanes, Overview, ReplicaView};
pub use page::Dashboard;
pub use rollout::{Progress, Rollout, names};
pub use running::Running;
pub use sample::Sample;
pub use shards::check_retired;
pub use slow::{Part, Slow};
pub use stages::StageTime;
pub use stopping::Clearance;
pub use upgrade::Upgrade;
pub use verdict::{Cause, Verdict};
