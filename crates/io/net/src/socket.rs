use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use nix::libc;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tidewater_types::send_queue::{LONGEST_ACK_DELAY_US, RETRANSMISSION_US};

/// How long a peer may leave data or probes unacknowledged before its link is dropped.
pub(crate) const SILENCE_LIMIT: Duration = Duration::from_secs(5);

/// Options of Linux 6.15 and later.
const TCP_RTO_MAX_MS: libc::c_int = 44;
const TCP_RTO_MIN_US: libc::c_int = 45;
const TCP_DELACK_MAX_US: libc::c_int = 46;
/// TCP doubles its wait after each retransmission, so a link could stay silent after a cut for as long again. Linux allows
/// no lower limit.
const LONGEST_RETRANSMISSION_MS: libc::c_int = 1_000;
/// By default, a lost packet with none behind it is sent again after a round trip and 200 ms, and no seal waits that long.
/// Linux allows no less than two ticks, which may be 10 ms each.
const LEAST_RETRANSMISSION_US: libc::c_int = RETRANSMISSION_US as libc::c_int;
/// A round trip of the largest burst, on one link.
const OPEN_WINDOW_BYTES: libc::c_int = 2 << 20;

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
    // An older kernel refuses, and its links are only slower to come back.
    _ = set_option(&socket, (libc::IPPROTO_TCP, TCP_RTO_MAX_MS), LONGEST_RETRANSMISSION_MS);
    _ = set_option(&socket, (libc::IPPROTO_TCP, TCP_RTO_MIN_US), LEAST_RETRANSMISSION_US);
    _ = set_option(&socket, (libc::IPPROTO_TCP, TCP_DELACK_MAX_US), LONGEST_ACK_DELAY_US as libc::c_int);
    socket.set_tcp_user_timeout(Some(SILENCE_LIMIT))
}

/// Linux's default congestion control takes each lost packet for a full link. With 1% lost, a connection between regions then
/// carries under 1 MB/s. BBR goes by what arrives. Any process may choose it once its module is loaded.
pub(crate) fn tolerate_loss(socket: &TcpStream) {
    if !tolerates_loss(socket) {
        // A kernel without it refuses, and `status` says so.
        _ = SockRef::from(socket).set_tcp_congestion(b"bbr");
    }
}

/// Linux sizes a receiver's window by what its program has lately read. A burst then waits for it to grow, which it hardly
/// does while lost packets keep the program from reading. A high low-water mark enlarges it for good. Unlike `SO_RCVBUF`, that
/// is not limited by `rmem_max`, and lets it grow further.
pub(crate) fn open_window(socket: &TcpStream) -> io::Result<()> {
    let set = |bytes| set_option(&SockRef::from(socket), (libc::SOL_SOCKET, libc::SO_RCVLOWAT), bytes);
    set(OPEN_WINDOW_BYTES).and_then(|()| set(1))
}

/// Later versions of BBR have longer names.
pub(crate) fn tolerates_loss(socket: &impl AsFd) -> bool {
    SockRef::from(socket).tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr"))
}

#[allow(unsafe_code)]
fn set_option(
    socket: &Socket,
    (level, option): (libc::c_int, libc::c_int),
    value: libc::c_int,
) -> io::Result<()> {
    let length = size_of::<libc::c_int>() as libc::socklen_t;
    // SAFETY: the kernel reads `length` bytes of `value`, and only during the call.
    let result =
        unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, (&raw const value).cast(), length) };
    Ok(nix::errno::Errno::result(result).map(drop)?)
}

#[allow(unsafe_code)]
pub(crate) fn tcp_info(socket: &impl AsRawFd) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: it is all integers, and the kernel writes `length` bytes at most.
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        (
            libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut length),
            info,
        )
    };
    Ok(nix::errno::Errno::result(result).map(|_| info)?)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::path::Path;

    use super::*;

    fn tcp_info(socket: &TcpStream) -> libc::tcp_info {
        super::tcp_info(socket).unwrap()
    }

    #[test]
    fn a_lost_packet_is_sent_again_sooner_than_a_seal_gives_up_wherever_the_kernel_allows() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        detect_silence(&near).unwrap();
        near.set_nodelay(true).unwrap();
        let (mut far, _) = listener.accept().unwrap();
        far.set_nodelay(true).unwrap();
        for _ in 0..200 {
            near.write_all(b"?").unwrap();
            std::io::Read::read_exact(&mut far, &mut [0]).unwrap();
            far.write_all(b"!").unwrap();
        }
        let libc::tcp_info { tcpi_rto, tcpi_rtt, tcpi_rttvar, .. } = tcp_info(&near);
        let has_the_option = Path::new("/proc/sys/net/ipv4/tcp_rto_max_ms").exists();
        assert!(tcpi_rto < tcpi_rtt + 4 * tcpi_rttvar + 80_000 || !has_the_option, "{tcpi_rto} us");
    }

    #[test]
    fn a_link_tolerates_loss_wherever_the_kernel_allows() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        SockRef::from(&near).set_tcp_congestion(b"reno").unwrap();
        assert!(!tolerates_loss(&near));
        tolerate_loss(&near);
        let allowed = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_allowed_congestion_control").unwrap();
        assert!(tolerates_loss(&near) || !allowed.split_whitespace().any(|name| name == "bbr"));
    }

    #[test]
    fn an_opened_window_is_large_and_still_reports_one_byte() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        open_window(&near).unwrap();
        assert!(SockRef::from(&near).recv_buffer_size().unwrap() >= OPEN_WINDOW_BYTES as usize);
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1));
        poll.registry().register(&mut near, mio::Token(0), mio::Interest::READABLE).unwrap();
        let (mut far, _) = listener.accept().unwrap();
        far.write_all(b"x").unwrap();
        poll.poll(&mut events, Some(Duration::from_secs(20))).unwrap();
        assert!(!events.is_empty());
    }

    #[test]
    fn a_link_that_is_cut_is_tried_every_second_wherever_the_kernel_allows() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        detect_silence(&near).unwrap();
        let (far, _) = listener.accept().unwrap();
        let drop_all = socket2::SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(&far).attach_filter(&[drop_all]).unwrap();
        near.write_all(b"lost").unwrap();
        while tcp_info(&near).tcpi_backoff < 6 && near.take_error().unwrap().is_none() {
            std::thread::sleep(Duration::from_millis(20));
        }
        let has_the_option = Path::new("/proc/sys/net/ipv4/tcp_rto_max_ms").exists();
        assert_eq!(tcp_info(&near).tcpi_rto <= 1_000_000, has_the_option);
    }
}
