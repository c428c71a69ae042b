//! Where the acceptors send clients: to the gateway's own thread, or to the JSON API. Neither has room while
//! those sent before still wait to be taken in.

use std::io;

use tidewater_api::Caller;
use tidewater_net::{TlsStream, Wake};
use tidewater_types::Micros;
use tokio::sync::mpsc::Sender;

use super::acceptor::Backend;
use super::drain::Flag;
use super::pressure::Behind;

/// Handshakes that were under way when the room ran out still arrive, so each queue is longer than that.
pub const MAX_ARRIVALS: usize = 4096;
const ROOM: usize = 64;

pub struct Binary {
    pub arrivals: crossbeam_channel::Sender<TlsStream>,
    pub wake: Wake,
    pub behind: Behind,
}

pub struct Json {
    pub arrivals: Sender<Caller>,
    pub closed: Flag,
    /// With the sockets, and with the API.
    pub behind: [Behind; 2],
}

fn not_taken<E>(_: E) -> io::Error {
    io::Error::other("the gateway takes no more")
}

impl Backend for Binary {
    fn has_room(&self) -> bool {
        self.arrivals.len() < ROOM
    }

    fn behind_us(&self) -> Micros {
        self.behind.wait_us()
    }

    fn receive(&self, stream: TlsStream) -> io::Result<()> {
        self.arrivals.try_send(stream).map_err(not_taken)?;
        (self.wake)();
        Ok(())
    }
}

impl Backend for Json {
    fn is_closed(&self) -> bool {
        self.closed.is_set()
    }

    fn has_room(&self) -> bool {
        MAX_ARRIVALS - self.arrivals.capacity() < ROOM
    }

    fn behind_us(&self) -> Micros {
        self.behind.iter().map(Behind::wait_us).fold(0, Micros::max)
    }

    fn receive(&self, stream: TlsStream) -> io::Result<()> {
        let (socket, rustls::Connection::Server(tls), received) = stream.into_parts() else {
            unreachable!("an acceptor only accepts")
        };
        self.arrivals.try_send(Caller { socket: socket.into(), tls, received }).map_err(not_taken)
    }
}
