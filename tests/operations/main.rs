//! The binary as an operator uses it, on real processes. Waits are generous, and no test times anything.

mod address_space;
mod apply;
mod apply_midway;
mod archives;
mod backups;
#[path = "../calm/mod.rs"]
mod calm;
mod certificates;
mod clock;
mod deploy;
mod deployment;
mod faults;
mod files;
mod forced_starts;
mod four_left;
mod guides;
mod history;
#[path = "../last_release/mod.rs"]
mod last_release;
mod lost_replicas;
mod mock_store;
mod moves;
mod power;
#[path = "../room/mod.rs"]
mod room;
mod shards;
mod stalls;
#[path = "../steps/mod.rs"]
mod steps;
mod store;
mod support;
mod survivor;
mod up;
// Only such a build can play the next release.
#[cfg(debug_assertions)]
mod upgrading;
#[path = "../weed/mod.rs"]
mod weed;
