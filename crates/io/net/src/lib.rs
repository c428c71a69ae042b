//! Links between nodes: mutual TLS over TCP, on one thread's event loop.
//!
//! A link is two connections, so that urgent messages never wait behind bulk ones. Each carries frames
//! of a little-endian `u32` length and a Borsh value. The first frame each way is a greeting, which
//! starts with the `u16` protocol version; the end that was dialled answers with its verdict in it.
//! Every later one is a [`Message`](tidewater_types::peer::Message), after a `u64` due time if its sender emulates the network.
//!
//! While long links lose packets, their bytes also go as UDP datagrams. The `copies` module says how, and [`Redundancy`] when.

// The tests of `copies` share their support with those that stand outside the crate.
#[cfg(test)]
extern crate self as tidewater_net;

mod address_book;
mod admission;
mod clock;
mod congestion;
mod copier;
mod copies;
mod delay_line;
mod dialler;
mod emulation;
mod gauge;
mod handshake;
mod link;
mod names;
mod net;
mod poller;
mod priority;
mod redundancy;
mod renewal;
mod sibling;
mod socket;
mod stream;
mod survey;
mod versions;
mod watch;

pub use admission::News;
pub use clock::{mono_us, now};
pub use copies::{COPY_HEADER_BYTES, COPY_PAYLOAD_BYTES};
pub use emulation::{Faults, Limp};
pub use net::{Event, Net, TURN_PER_WORK, TURNS_PER_PACE};
pub use poller::{Poller, Readiness, Wake};
pub use priority::{give_way, take_short_turns};
pub use redundancy::{LONG_ROUND_TRIP_US, Redundancy, Repeats, TcpCounts};
pub use socket::{listen, network};
pub use stream::TlsStream;
pub use survey::find_an_old_venue;
pub use versions::Versions;
pub use watch::{Reading, Unreadable, Watch};
