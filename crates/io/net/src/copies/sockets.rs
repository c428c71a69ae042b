//! A node's UDP sockets. As with TCP, it is dialled at its own port, and dials from one that the kernel picks.
//!
//! Nothing here fails. A datagram that cannot be sent is lost like any other, and unanswered probes show in `status`.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use mio::net::UdpSocket;
use mio::{Interest, Registry};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use super::datagram::{DATAGRAM_BYTES, Datagram};
use crate::poller::Owner;

/// One system call sends or reads at most 64 KiB to a buffer.
const BUFFER_BYTES: usize = 1 << 16;
const SEGMENTS_PER_SEND: usize = 48;
const BUFFERS: usize = 16;
/// So that a flood of datagrams cannot hold up the loop.
const READS_PER_TURN: usize = 8;
/// The kernel may allow less.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;

const LISTENING: usize = 0;
const DIALLING_V4: usize = 1;
const DIALLING_V6: usize = 2;

/// How to reach the other end of a link.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    socket: usize,
    peer: SocketAddr,
    /// An answer must come from the address that was dialled, or a firewall would not know it.
    own: Option<IpAddr>,
}

struct Socket {
    udp: UdpSocket,
    state: UdpSocketState,
    is_readable: bool,
}

#[derive(Default)]
pub(crate) struct Sockets {
    sockets: [Option<Socket>; 3],
    outbound: Vec<u8>,
    inbound: Vec<u8>,
    pub sent_bytes: u64,
}

impl Route {
    pub(crate) fn dialling(peer: SocketAddr) -> Self {
        Self { socket: if peer.is_ipv4() { DIALLING_V4 } else { DIALLING_V6 }, peer, own: None }
    }
}

impl Sockets {
    pub(crate) fn listen(&mut self, address: SocketAddr, registry: &Registry) {
        self.open(LISTENING, address, registry);
    }

    /// Opens the socket that `route` begins at, unless it is open.
    pub(crate) fn prepare(&mut self, route: Route, registry: &Registry) {
        let any = if route.peer.is_ipv4() {
            IpAddr::from(Ipv4Addr::UNSPECIFIED)
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        if self.sockets[route.socket].is_none() {
            self.open(route.socket, (any, 0).into(), registry);
        }
    }

    fn open(&mut self, place: usize, address: SocketAddr, registry: &Registry) {
        let open = || -> io::Result<Socket> {
            let mut udp = UdpSocket::bind(address)?;
            let state = UdpSocketState::new((&udp).into())?;
            state.set_recv_buffer_size((&udp).into(), KERNEL_BUFFER_BYTES)?;
            state.set_send_buffer_size((&udp).into(), KERNEL_BUFFER_BYTES)?;
            registry.register(&mut udp, Owner::Datagrams(place).token(), Interest::READABLE)?;
            Ok(Socket { udp, state, is_readable: false })
        };
        let warn =
            |error: &_| tracing::warn!(%address, %error, "cannot use UDP, so lost packets will delay links");
        self.sockets[place] = open().inspect_err(warn).ok();
    }

    pub(crate) fn notice(&mut self, place: usize) {
        self.sockets[place].iter_mut().for_each(|socket| socket.is_readable = true);
    }

    pub(crate) fn is_readable(&self) -> bool {
        self.sockets.iter().flatten().any(|socket| socket.is_readable)
    }

    /// Sends the datagrams that `append` makes.
    pub(super) fn send(&mut self, route: Route, append: impl FnOnce(&mut Vec<u8>)) {
        let Some(Socket { udp, state, .. }) = &self.sockets[route.socket] else { return };
        self.outbound.clear();
        append(&mut self.outbound);
        for contents in self.outbound.chunks(DATAGRAM_BYTES * state.max_gso_segments().min(SEGMENTS_PER_SEND))
        {
            let segment_size = (contents.len() > DATAGRAM_BYTES).then_some(DATAGRAM_BYTES);
            let transmit =
                Transmit { destination: route.peer, ecn: None, contents, segment_size, src_ip: route.own };
            if state.try_send(udp.into(), &transmit).is_ok() {
                self.sent_bytes += contents.len() as u64;
            }
        }
    }

    /// Reads some of what waits.
    pub(crate) fn receive(&mut self, mut take: impl FnMut(Datagram, Route)) {
        for (place, socket) in self.sockets.iter_mut().enumerate() {
            let Some(Socket { udp, state, is_readable: is_readable @ true }) = socket else { continue };
            if self.inbound.is_empty() {
                self.inbound = vec![0; BUFFERS * BUFFER_BYTES];
            }
            let mut chunks = self.inbound.chunks_mut(BUFFER_BYTES);
            let mut buffers = [(); BUFFERS].map(|()| IoSliceMut::new(chunks.next().expect("it has so many")));
            let mut metas = [RecvMeta::default(); BUFFERS];
            for _ in 0..READS_PER_TURN {
                let count = state.recv((&*udp).into(), &mut buffers, &mut metas).unwrap_or(0);
                for (buffer, meta) in buffers.iter().zip(&metas).take(count) {
                    let from = Route { socket: place, peer: meta.addr, own: meta.dst_ip };
                    let datagrams = buffer[..meta.len].chunks(meta.stride.max(1));
                    datagrams.filter_map(Datagram::parse).for_each(|datagram| take(datagram, from));
                }
                // A short read has drained the socket.
                if count < BUFFERS {
                    *is_readable = false;
                    break;
                }
            }
        }
    }
}
