//! The gateway: it logs senders in, passes each copy to the worker of its holder's shard, and gives
//! every copy exactly one final verdict. It also serves queries and feeds. It keeps nothing on disk.
//!
//! [`Gateway`] is a [`Machine`](tidewater_types::machine::Machine) towards the other nodes. Towards
//! clients, whoever drives it does this in each turn:
//!
//! 1. Report connections with [`Gateway::open`] and [`Gateway::close`], and hand over what they sent
//!    with [`Gateway::handle_bytes`] or [`Gateway::handle_request`].
//! 2. Call `poll`.
//! 3. Deliver [`Gateway::replies`]. A `Goodbye` is a connection's last reply.
//! 4. Run [`Gateway::jobs`], on any thread, and hand each result to [`Gateway::handle_done`].

mod clock;
mod copies;
mod dispatch;
mod drain;
mod feeds;
mod freshness;
mod full_disks;
mod gateway;
mod health_check;
mod hedges;
mod jobs;
pub mod limits;
mod logins;
mod pauses;
mod pending;
mod places;
mod queries;
mod repeats;
mod replies;
mod retries;
mod routes;
mod seen;
mod sessions;
mod shape;
mod signatures;
mod stall_report;
mod tally;
mod venue;
mod waiting_room;
mod watermarks;

pub use gateway::Gateway;
pub use jobs::{Done, Job};
pub use sessions::ConnectionId;
pub use watermarks::ReadThrough;

/// Its order depends only on what was done to it, so a simulated run can be replayed.
type Map<K, V> = hashbrown::HashMap<K, V, foldhash::fast::FixedState>;
