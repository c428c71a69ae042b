//! The primary: it orders batch digests, and never sees a batch.
//!
//! Each primary writes a chain of vertices, without waiting for anyone's round. A vertex carries its replica's
//! receipts, and links to the newest vertex of each other replica. The leader's vertices are anchors, and
//! `tidewater-dag` works out what each orders. A link to an anchor is a vote, and four commit it. Every primary
//! counts them for itself.
//!
//! Terms and recovery follow Viewstamped Replication (Liskov and Cowling, 2012). No primary trusts its own disk:
//! after every start it counts for nothing until the others have committed an anchor that names its new
//! incarnation. `docs/ordering.md` has the whole argument.

mod adoption;
mod catch_up;
mod chain;
mod clock;
mod commits;
mod divergence;
mod election;
mod feed;
mod history;
mod holdings;
mod leader;
mod leaderless;
mod overlap;
mod pacer;
mod peers;
mod primary;
mod pruning;
pub mod quorum;
mod report;
mod speaker;
mod stalls;
mod stranded;
mod suspicion;
mod trail;
mod view;

pub use chain::Record;
pub use primary::Primary;
