use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

/// How long a peer may leave data or probes unacknowledged before its link is dropped.
pub(crate) const SILENCE_LIMIT: Duration = Duration::from_secs(5);

/// Listens with room for a storm of reconnections. A restarted node gets its port back at once.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let bind = || -> io::Result<Socket> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        socket.listen(i32::from(u16::MAX))?;
        Ok(socket)
    };
    let socket = bind()
        .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))?;
    Ok(TcpListener::from_std(socket.into()))
}

/// Whom a listener counts a caller as. One IPv6 customer has a whole /64.
pub fn network(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// Has the kernel notice a machine that vanished without closing its connections.
pub(crate) fn detect_silence(socket: &TcpStream) -> io::Result<()> {
    let (socket, second) = (SockRef::from(socket), Duration::from_secs(1));
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(2 * second).with_interval(second))?;
    socket.set_tcp_user_timeout(Some(SILENCE_LIMIT))
}
