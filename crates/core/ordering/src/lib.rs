//! The primary: it orders batch digests, and sees a batch only when it stands in for a worker that has failed.
//!
//! Each primary writes a chain of vertices, without waiting for anyone's round. A vertex carries its replica's
//! receipts, and links to the newest vertex of each other replica. The leader's vertices are anchors, and
//! `tidewater-dag` works out what each orders. A link to an anchor is a vote, and four commit it. Every primary
//! counts them for itself.
//!
//! Terms and recovery follow Viewstamped Replication (Liskov and Cowling, 2012). No primary trusts its own disk:
//! after every start it counts for nothing until the others have committed an anchor that names its new
//! incarnation. `docs/ordering.md` is the introduction.
//!
//! # Why recovery is safe
//!
//! **While four others are caught up**, the leader names the new incarnation in an anchor, and those four
//! commit it. The replica has caught up once it has that anchor on disk, its running workers hold every batch
//! up to it, and it stores a snapshot that covers all that it or its workers have dropped. Its executor
//! answers nothing until it has run all that, but votes do not wait for it. This is safe because:
//!
//! - The anchor was written after the old incarnation died, so its chain holds all that the old one helped to
//!   commit.
//! - A promise that the old incarnation left in flight cannot elect anyone. Any three other promises include
//!   one from the four that committed the anchor, so the winner's chain names the new incarnation, and a
//!   promise counts only from the incarnation that the winner's chain names.
//! - A worker's receipts count only for the incarnation that the anchor in question names.
//!
//! **Once only four have been caught up for a while**, the leader strikes the others out, and three can then readmit the
//! fourth. This is safe because:
//!
//! - Three suffice only once the strike has committed, so every later leader's chain has it, and at most five count.
//! - A struck incarnation is never again one of the three. Its replica takes a new one, which catches up only after three of
//!   the five have committed its name.
//! - While a strike or a return is under way, three need a witness as their fourth. Such a quorum meets those of either side.
//! - Two of the four readmit the other two only together. One of the first two was in any three, and all four held at one moment.
//! - Commits and elections still take four disks, which is what a cold start relies on.
//!
//! **Otherwise, with fewer than four caught up**, the venue makes a cold start. Every committed anchor was on four
//! disks, so the newest chain among six or seven replicas holds them all.
//!
//! Anchors of a cold start name no batches, and need six votes until four replicas have caught up. A wiped
//! replica votes for the anchors before them once four others have, so the start does not wait for it to
//! fetch batches. An old disk cannot be told from a good one, so a cold start by six is safe with at most two
//! bad disks of any kind. A node that waits says what for, in its status.
//!
//! Three that have run all along and three that have restarted wait for the seventh. It may be running and only
//! cut off. Four would then be running, the three that restarted may all have old disks, and the seventh may
//! hold the only copy of a commit. An operator who knows that it is down says so, by restarting one of the
//! first three. One that was struck has a new incarnation, and has still run all along.
//!
//! A cold or forced start counts replicas that may have forgotten a later term. Two rules keep that safe:
//!
//! - Each supporter repeats its promise and its standing, so all of them held at one moment. The fault model
//!   bounds the bad disks of a moment, and not those that a candidate meets over time.
//! - Until four are caught up, the leader names only the incarnations that elected it. So whoever votes has
//!   forgotten nothing since that moment.

mod adoption;
mod backfill;
mod block_length;
mod catch_up;
mod chain;
mod clock;
mod commits;
mod comparison;
mod custody;
mod deadline;
mod divergence;
mod election;
mod feed;
mod forcing;
mod heavy_lanes;
mod history;
mod holdings;
mod leader;
mod load;
mod losses;
mod order_window;
mod outage;
mod overlap;
mod pace;
mod pacer;
mod peers;
mod preference;
mod primary;
mod pruning;
mod read_index;
mod report;
mod resharding;
mod salvage;
mod seal_waits;
mod speaker;
mod stalls;
mod stand_in;
mod stranded;
mod stuck;
mod suspicion;
mod timing;
mod trail;
mod upgrading;
mod view;

pub use chain::Record;
pub use comparison::{Comparison, Excess, Verdict};
pub use primary::Primary;
pub use upgrading::FinalizeError;
