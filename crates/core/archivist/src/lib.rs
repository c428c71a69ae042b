//! The archivist keeps a node's archive and snapshots, on a thread of its own, so that no disk or store holds up trading.
//!
//! Its executor hands it each sealed block through a [`Queue`], and carries its messages to other nodes. Like the
//! other cores it knows no thread or clock, so the simulator runs it too.
//!
//! | module | job |
//! |---|---|
//! | `queue` | all that passes between the two |
//! | `watchdog` | refuses reads, on the executor's side, while the disk hangs |
//! | `history` | writes blocks to the archive |
//! | `survey` | lists the older pieces after a start |
//! | `given_hashes` | notes the hashes that this node gave out |
//! | `snapshot` | stores, lends and downloads snapshots |
//! | `reader`, `certificates` | answer reads of the past, and keep the index |
//! | `indexers` | leaves the index to two replicas under heavy load |
//! | `repair` | fills the archive's gaps, replaces its damaged pieces, and copies it to a store |
//! | `spans`, `fetches` | hand the past over to the store, and read it from there |
//! | `transfer` | copies a file from a peer, on a link of any speed |
//! | `epochs` | keeps what lies before the fork when a new epoch begins |
//! | `space` | says when the disk is nearly full |

mod archivist;
mod certificates;
mod epochs;
mod fetches;
mod given_hashes;
mod history;
mod indexers;
mod question;
mod queue;
mod reader;
mod repair;
mod snapshot;
mod space;
mod spans;
mod survey;
mod task;
mod transfer;
mod watchdog;
mod watched;

pub use archivist::{Archivist, STALLED_US, Start};
pub use epochs::{Forks, Named, SetAside, Which, join_epochs, join_recent, stored_folders};
pub use given_hashes::Served;
pub use history::{Backlog, Item};
pub use indexers::HEAVY_PER_S;
pub use question::{Question, header_at};
pub use queue::{Borrowed, Conditions, Errand, Event, Queue, Recalled, Report, Request};
pub use reader::Loaded;
pub use space::{LowDisks, SpaceWatch};
pub use task::{Pending, finished};
pub use transfer::Downloaded;
pub use watchdog::Watchdog;
