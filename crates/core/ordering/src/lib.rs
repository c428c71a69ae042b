//! The primary: it orders batch digests, and sends other primaries nothing else.
//!
//! Each primary sends a stream of vertices, without waiting for anyone's round. One of them, the
//! leader, puts an anchor in each of its vertices: a cut of every lane. A primary votes for an anchor
//! once the batches that it names are on its replica's disks, so four votes both certify the batches
//! and commit their order. Every primary counts the votes for itself.
//!
//! No primary trusts its own disk. After every start it counts for nothing until the others have
//! committed an anchor that names its new incarnation. `docs/ordering.md` has the whole argument.

mod catch_up;
mod caution;
mod chain;
mod clock;
mod custody;
mod cutter;
mod divergence;
mod election;
mod feed;
mod history;
mod holdings;
mod leader;
mod pacer;
mod peers;
mod primary;
pub mod quorum;
mod report;
mod reprieve;
mod stranded;
mod timing;
mod view;

pub use primary::Primary;
