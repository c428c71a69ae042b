//! A real venue, and plain clients of its JSON API. The benchmark of the clients uses them too.

#[path = "../../calm/mod.rs"]
mod calm;
mod link;
#[path = "../../room/mod.rs"]
mod room;
mod venue;
mod web;

pub use calm::{OUTLAST_STALLS, Stalls, keep_clear_of_the_hour, keep_clear_of_the_hour_for, patience_in};
pub use link::link;
pub use room::room_for_a_venue;
pub use venue::{ALICE, BOB, MARK, Venue, catch_up, order};
pub use web::{Http, WebSocket, certificate_hash, dial, login_request};
