//! The socket layer, with real TLS on loopback and a gateway that has no peers. Time is the test's.

use std::io::{Read, Write};
use std::sync::Arc;

use mio::Token;
use mio::net::TcpStream;
use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tidewater_bridge::MAX_UNREAD_REPLIES;
use tidewater_gateway::ConnectionId;
use tidewater_net::{Poller, Readiness, TlsStream};
use tidewater_types::client::{Reply, Request, Verdict, append_frame, split_frame};
use tidewater_types::machine::Now;
use tidewater_types::query::Answer;
use tidewater_types::venue::{Identity, Layout};
use tidewater_types::{Class, Height, HolderId, PublicKey, Refusal, ReplicaId, SenderId};

use super::*;

const ANYTHING: Readiness = Readiness { token: Token(0), readable: true, writable: true, closed: false };

/// What a call takes for one message, and for a full read of them.
const SHORT_CALL_US: Micros = 10;
const FULL_CALL_US: Micros = 300;

fn ticking(step_us: Micros) -> impl FnMut() -> Micros {
    let mut now_us = 0;
    move || {
        now_us += step_us;
        now_us
    }
}

fn gateway() -> Gateway {
    let layout = Layout { shards: 2, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
    Gateway::new(GatewayId(0), ReplicaId(0), None, layout, Default::default(), [0; 32])
}

struct Server {
    gateway: Gateway,
    sockets: Sockets,
    poller: Poller,
    now: Now,
    /// What each read or write takes of a turn.
    call_us: Micros,
    address: std::net::SocketAddr,
    tls: Arc<ServerConfig>,
    trust: Arc<ClientConfig>,
}

impl Server {
    fn new() -> Self {
        Self::with_least_outage(0)
    }

    fn with_least_outage(least_outage_us: Micros) -> Self {
        let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![made.cert.der().clone()], key);
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let builder =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap();
        let trust = Arc::new(builder.with_root_certificates(roots).with_no_client_auth());
        let (poller, listener) = (Poller::new().unwrap(), listen("127.0.0.1:0".parse().unwrap()).unwrap());
        let address = listener.local_addr().unwrap();
        let tls = Arc::new(tls.unwrap());
        let sockets = Sockets::open(listener, tls.clone(), poller.waker(), least_outage_us).unwrap();
        Self {
            gateway: gateway(),
            sockets,
            poller,
            now: Now::default(),
            call_us: SHORT_CALL_US,
            address,
            tls,
            trust,
        }
    }

    /// Returns the replies that the turn made.
    fn turn(&mut self) -> Vec<Reply> {
        let mut ready = Vec::new();
        self.poller.wait(0, &mut ready).unwrap();
        self.sockets.admit(self.now, self.poller.registry(), &mut self.gateway);
        self.sockets.notice(self.now, self.now.mono_us, &ready);
        self.sockets.read(self.now, ticking(self.call_us), &mut self.gateway);
        let send = |(connection, reply)| {
            self.sockets.send(self.now, connection, &reply);
            reply
        };
        let replies = self.gateway.replies().map(send).collect();
        self.sockets.write(self.now, ticking(self.call_us), &mut self.gateway);
        replies
    }

    fn dial(&self) -> Client {
        self.secure(TcpStream::connect(self.address).unwrap())
    }

    fn dial_from_elsewhere(&self) -> Client {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.bind(&std::net::SocketAddr::from(([127, 0, 0, 2], 0)).into()).unwrap();
        socket.connect(&self.address.into()).unwrap();
        socket.set_nonblocking(true).unwrap();
        self.secure(TcpStream::from_std(socket.into()))
    }

    fn hello(&self) -> Vec<u8> {
        let (name, mut hello) = ("localhost".try_into().unwrap(), Vec::new());
        rustls::ClientConnection::new(self.trust.clone(), name).unwrap().write_tls(&mut hello).unwrap();
        hello
    }

    fn secure(&self, socket: TcpStream) -> Client {
        let name = "localhost".try_into().unwrap();
        Client { stream: TlsStream::connect(socket, self.trust.clone(), name).unwrap(), pings: 0 }
    }

    /// A turn of a machine that is short of time. Returns how many goodbyes it made.
    fn slow_turn(&mut self, length_us: Micros) -> usize {
        self.now.mono_us += length_us;
        self.turn().iter().filter(|reply| matches!(reply, Reply::Goodbye { .. })).count()
    }

    fn connect(&mut self) -> Client {
        let mut client = self.dial();
        while client.read().unwrap().is_empty() {
            client.ping(0);
            self.turn();
        }
        client
    }
}

struct Client {
    stream: TlsStream,
    pings: u32,
}

impl Client {
    fn ping(&mut self, count: u32) {
        for id in self.pings..self.pings + count {
            append_frame(self.stream.outbound(), &Request::Ping { id });
        }
        self.pings += count;
        self.stream.notice(ANYTHING);
        self.stream.flush().unwrap();
    }

    fn read(&mut self) -> std::io::Result<Vec<Reply>> {
        self.stream.notice(ANYTHING);
        let open = self.stream.receive();
        let (mut rest, mut replies) = (self.stream.received(), Vec::new());
        while let Some(frame) = split_frame(&mut rest, usize::MAX).unwrap() {
            replies.push(borsh::from_slice(frame)?);
        }
        self.stream.consume(self.stream.received().len() - rest.len());
        if replies.is_empty() { open.map(|()| replies) } else { Ok(replies) }
    }

    /// Reads up to the goodbye, which must follow pongs with none missing, and returns its reason.
    fn read_to_goodbye(&mut self, server: &mut Server) -> String {
        let mut pongs = 0;
        loop {
            server.turn();
            for reply in self.read().unwrap() {
                match reply {
                    Reply::Goodbye { reason } => return reason,
                    Reply::Pong { id, .. } if id == pongs => pongs += 1,
                    other => panic!("expected pong {pongs}, not {other:?}"),
                }
            }
        }
    }
}

#[test]
fn a_quiet_connection_is_answered_ahead_of_a_noisy_ones_backlog() {
    let mut server = Server::new();
    let (mut noisy, mut quiet) = (server.connect(), server.connect());
    server.call_us = FULL_CALL_US;
    noisy.ping(200_000);
    let mut before = server.turn().len();
    quiet.pings = u32::MAX - 1;
    quiet.ping(1);
    loop {
        let replies = server.turn();
        assert!(replies.len() < 8_000, "one turn handled {} requests", replies.len());
        if replies.iter().any(|reply| matches!(reply, Reply::Pong { id, .. } if *id == u32::MAX - 1)) {
            break;
        }
        before += replies.len();
    }
    assert!(before < 30_000, "it waited for {before} of the other's requests");
}

#[test]
fn a_busy_connection_and_a_quiet_crowd_get_as_many_reads_in_a_turn_as_their_times_allow() {
    for (call_us, busy_reads, quiet_reads) in [(100, 8, 10), (200, 4, 5), (5_000, 1, 1)] {
        let mut server = Server::new();
        let (mut busy, mut crowd) = (server.connect(), Vec::from_iter((0..20).map(|_| server.connect())));
        server.call_us = 5_000;
        busy.pings = 1;
        busy.ping(50_000);
        while server.turn().is_empty() {}
        crowd.iter_mut().for_each(|client| client.ping(1));
        server.call_us = call_us;
        let (quiet, others): (Vec<_>, Vec<_>) =
            server.turn().into_iter().partition(|reply| matches!(reply, Reply::Pong { id: 0, .. }));
        // A ping is 9 bytes, and a read may end within a record.
        let reads = (9.0 * others.len() as f64 / sockets::READ_BYTES as f64).round();
        assert_eq!((reads, quiet.len()), (f64::from(busy_reads), quiet_reads), "calls of {call_us} us");
    }
}

#[test]
fn a_quiet_connection_is_answered_ahead_of_many_throttled_ones() {
    let mut server = Server::new();
    let mut crowd: Vec<Client> = (0..200).map(|_| server.connect()).collect();
    let mut quiet = server.connect();
    let refusal = Refusal::Throttled { class: Class::Cancel, rate_per_s: 1, retry_after_ms: 1 };
    let throttle = Reply::Copy { id: 0, arrived: Height(0), verdict: Verdict::Refused(refusal) };
    for (client, id) in crowd.iter_mut().zip(1..) {
        server.sockets.send(server.now, ConnectionId(id), &throttle);
        client.ping(1);
    }
    quiet.pings = 7;
    quiet.ping(1);
    let mut replies = server.turn();
    assert!(matches!(replies[0], Reply::Pong { id: 7, .. }));
    while replies.len() <= crowd.len() {
        replies.extend(server.turn());
    }
}

#[test]
fn throttles_after_the_first_wait_to_share_a_packet_and_hold_no_other_reply_up() {
    let mut server = Server::new();
    let mut client = server.connect();
    let refusal = Refusal::Throttled { class: Class::Cancel, rate_per_s: 1, retry_after_ms: 1 };
    let throttle = Reply::Copy { id: 0, arrived: Height(0), verdict: Verdict::Refused(refusal) };
    let pong = Reply::Pong { id: 0, time: 0, height: Height(0) };
    let steps = [(0, &throttle, 1), (0, &throttle, 0), (3_999, &throttle, 0), (1, &throttle, 3)];
    for (after_us, reply, written) in steps.into_iter().chain([(0, &throttle, 0), (0, &pong, 2)]) {
        server.now.mono_us += after_us;
        server.sockets.send(server.now, ConnectionId(1), reply);
        server.turn();
        let mut replies = client.read().unwrap();
        while replies.len() < written {
            replies.extend(client.read().unwrap());
        }
        assert_eq!(replies.len(), written);
    }
    assert_eq!(server.sockets.due_us(), 8_000);
}

#[test]
fn a_gateway_that_stays_swamped_sends_its_newest_clients_away_until_it_keeps_up() {
    let mut server = Server::new();
    let mut crowd: Vec<(usize, Client)> = (0..400).map(|number| (number, server.connect())).collect();
    let is_goodbye =
        |reply: &Reply| matches!(reply, Reply::Goodbye { reason } if reason.starts_with("busy:"));
    let mut goodbyes = Vec::new();
    for _ in 0..60 {
        crowd.iter_mut().for_each(|(_, client)| client.ping(1));
        goodbyes.push(server.slow_turn(200_000));
        crowd.retain_mut(|(_, client)| !client.read().unwrap().iter().any(is_goodbye));
    }
    assert!((100..=300).contains(&crowd.len()), "{goodbyes:?}");
    assert_eq!(goodbyes[30..], [0; 30]);
    assert!(crowd.iter().map(|&(number, _)| number).eq(0..crowd.len()));
}

#[test]
fn neither_a_pause_nor_a_crowd_that_hangs_up_costs_anyone_a_connection() {
    let mut server = Server::new();
    let mut crowd: Vec<Client> = (0..400).map(|_| server.connect()).collect();
    crowd.iter_mut().for_each(|client| client.ping(1));
    let lengths_us = [1_000, 5_000_000].into_iter().chain([1_000; 10]);
    assert_eq!(lengths_us.map(|length_us| server.slow_turn(length_us)).sum::<usize>(), 0);

    crowd.truncate(8);
    crowd[0].ping(1);
    assert!(matches!(server.turn()[..], [Reply::Pong { .. }]));
    assert_eq!((0..30).map(|_| server.slow_turn(400_000)).sum::<usize>(), 0);
}

#[test]
fn a_caller_is_closed_with_no_handshake_while_the_gateway_stays_far_behind() {
    let mut server = Server::new();
    server.turn();
    server.slow_turn(600_000_000);
    let mut caller = server.dial();
    caller.ping(0);
    while caller.read().is_ok() {
        assert!(caller.stream.is_handshaking());
        caller.ping(0);
    }
    server.slow_turn(1_000);
    server.connect();
}

#[test]
fn a_gateway_that_stays_behind_greets_one_caller_in_each_wait_and_closes_the_rest_with_no_handshake() {
    let mut server = Server::new();
    server.turn();
    server.slow_turn(100_000);
    let began_us = mono_us();
    let mut callers: Vec<Client> = (0..100).map(|_| server.dial()).collect();
    // The last comes from another address. In order of arrival, its turn would be 10 s away.
    callers.push(server.dial_from_elsewhere());
    callers.iter_mut().for_each(|caller| caller.ping(0));
    let is_greeted = |caller: &mut Client| {
        while caller.stream.is_handshaking() && caller.read().is_ok() {}
        !caller.stream.is_handshaking()
    };
    let greeted: Vec<bool> = callers.iter_mut().map(is_greeted).collect();
    let turns = 1 + (mono_us() - began_us) / 100_000;
    assert!(greeted.iter().filter(|&&it| it).count() as u64 <= turns, "{greeted:?} in {turns} turns");
    assert!(greeted[100], "a crowd from one address kept another out");
    server.slow_turn(1_000);
    server.connect();
}

#[test]
fn a_gateway_that_is_kept_a_little_behind_still_lets_callers_in() {
    let mut server = Server::new();
    server.turn();
    server.slow_turn(100_000);
    for _ in 0..3 {
        let mut caller = server.dial();
        while caller.stream.is_handshaking() {
            caller.ping(0);
            caller.read().expect("the caller was closed");
        }
    }
    assert_eq!(server.sockets.behind().wait_us(), 100_000);
}

#[test]
fn callers_that_stall_after_one_byte_or_one_message_keep_nobody_out() {
    crate::raise_open_file_limit().unwrap();
    let (mut server, mut stalled) = (Server::new(), Vec::new());
    let hello = server.hello();
    for (count, bytes) in [(2_100, &hello[..]), (2_100, &hello[..1])] {
        for _ in 0..count {
            let mut socket = std::net::TcpStream::connect(server.address).unwrap();
            socket.write_all(bytes).unwrap();
            // Waiting for the answer keeps the callers from timing out in the queue.
            assert!(bytes.len() == 1 || socket.read(&mut [0]).unwrap() == 1);
            stalled.push(socket);
        }
    }
    server.connect();
    // It got in with no need for the others to time out: all that sent one byte are still there.
    for socket in &mut stalled[2_100..] {
        socket.set_nonblocking(true).unwrap();
        assert_eq!(socket.read(&mut [0]).map_err(|error| error.kind()), Err(std::io::ErrorKind::WouldBlock));
    }
}

#[test]
fn a_caller_goes_ahead_of_thousands_of_hellos_from_another_address() {
    crate::raise_open_file_limit().unwrap();
    let mut server = Server::with_least_outage(30_000_000);
    server.turn();
    // It greets one caller a second.
    server.slow_turn(1_000_000);
    let hello = server.hello();
    let crowd = Vec::from_iter((0..2_200).map(|_| {
        let mut socket = std::net::TcpStream::connect(server.address).unwrap();
        socket.write_all(&hello).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket
    }));
    let mut caller = server.dial_from_elsewhere();
    while caller.stream.is_handshaking() {
        caller.ping(0);
        caller.read().expect("the caller was closed");
    }
    let waits = |it: &&std::net::TcpStream| {
        it.peek(&mut [0]).is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock)
    };
    assert!(crowd.iter().filter(waits).count() > 1_000, "it waited until the crowd had gone");
}

#[test]
#[should_panic(expected = "known issue: the caller was closed")]
fn known_issue_a_caller_outlasts_more_half_made_handshakes_from_its_address_than_are_kept() {
    crate::raise_open_file_limit().unwrap();
    let mut server = Server::new();
    let mut caller = server.dial();
    let _crowd = Vec::from_iter((0..4_200).map(|_| std::net::TcpStream::connect(server.address).unwrap()));
    // One that comes after them gets in.
    server.connect();
    while caller.stream.is_handshaking() {
        caller.read().expect("known issue: the caller was closed");
        caller.ping(0);
    }
}

#[test]
fn input_that_waits_in_the_kernel_for_seconds_ends_its_connection() {
    for (turn_us, ends) in [(100_000, true), (500_000, true), (1_000, false)] {
        let mut server = Server::new();
        let mut crowd: Vec<Client> = (0..32).map(|_| server.connect()).collect();
        server.call_us = FULL_CALL_US;
        let mut goodbyes = 0;
        for _ in 0..(6_000_000 / turn_us).min(100) {
            for client in &mut crowd {
                client.ping(if client.stream.backlog_bytes() == 0 { 20_000 } else { 0 });
                client.read().ok();
            }
            goodbyes += server.slow_turn(turn_us);
            if goodbyes > 0 {
                break;
            }
        }
        assert_eq!(goodbyes > 0, ends, "turns of {turn_us} us");
    }
}

#[test]
fn a_short_reply_is_written_in_the_same_turn_as_a_long_one_before_it() {
    let mut server = Server::new();
    let (_busy, mut quiet) = (server.connect(), server.connect());
    let pong = Reply::Pong { id: 0, time: 0, height: Height(0) };
    (0..10_000).for_each(|_| server.sockets.send(server.now, ConnectionId(1), &pong));
    server.sockets.send(server.now, ConnectionId(2), &pong);
    server.sockets.write(server.now, ticking(server.call_us), &mut server.gateway);
    assert_eq!(server.sockets.unwritten_since_us(), None);
    while quiet.read().unwrap().is_empty() {}
}

#[test]
fn a_trader_is_answered_ahead_of_many_visitors_and_no_block_waits_for_them() {
    let mut server = Server::new();
    let mut clients: Vec<Client> = (0..400).map(|_| server.connect()).collect();
    let (public_key, identity) = (PublicKey([2; 32]), Identity { sender: SenderId(2), holder: HolderId(2) });
    server.sockets.send(server.now, ConnectionId(400), &Reply::LoggedIn { public_key, identity });
    let answer = Reply::Answer { id: 0, answer: Answer::Markets(Vec::new()) };
    (1..=400).for_each(|id| server.sockets.send(server.now, ConnectionId(id), &answer));
    server.sockets.write(server.now, ticking(server.call_us), &mut server.gateway);
    assert_eq!(server.sockets.unwritten_since_us(), None);
    while !clients[399].read().unwrap().contains(&answer) {}
    while clients[398].read().unwrap().is_empty() {
        server.turn();
    }
}

#[test]
fn a_client_that_never_reads_is_told_why_and_then_cut_off() {
    let mut server = Server::new();
    let mut client = server.connect();
    while !matches!(server.turn().last(), Some(Reply::Goodbye { .. })) {
        client.ping(1_000);
        assert!(client.pings < 5_000_000, "its replies are piling up without limit");
    }
    assert_eq!(client.read_to_goodbye(&mut server), "slow: 16 MiB of replies were left unread");
    server.now.mono_us += 3_000_000;
    server.turn();
    while client.read().is_ok() {}
}

#[test]
fn a_client_that_stops_reading_below_the_limit_is_dismissed_in_time() {
    let mut server = Server::new();
    let mut client = server.connect();
    let mut answered = 0;
    client.ping(600_000);
    while answered < 600_000 {
        client.ping(0);
        answered += server.turn().len();
    }
    while server.turn().is_empty() {
        server.now.mono_us += 1_000_000;
        assert!(server.now.mono_us < 600_000_000, "it was never dismissed");
    }
    assert_eq!(client.read_to_goodbye(&mut server), "slow: nothing was read for 15 s");
}

#[test]
fn a_bridged_client_that_never_reads_is_told_why() {
    let (mut gateway, now) = (gateway(), Now::default());
    let (bridge, port) = tidewater_bridge::new(|| {});
    let mut bridged = Bridged::new(port);
    let (_requests, mut replies) = bridge.connect();
    bridged.read(now, &mut gateway);
    let (connection, hello) = gateway.replies().next().unwrap();
    for _ in 0..2 * MAX_UNREAD_REPLIES {
        bridged.send(bridged::virtual_id(connection).unwrap(), hello.clone());
    }
    bridged.review(now, &mut gateway);
    assert!(matches!(std::iter::from_fn(|| replies.blocking_recv()).last(), Some(Reply::Goodbye { .. })));
    gateway.handle_request(now, connection, Request::Ping { id: 0 });
    assert_eq!(gateway.replies().count(), 0, "the gateway still has its session");
}

#[test]
fn a_json_client_may_leave_no_more_bytes_unread_than_a_socket() {
    let (mut gateway, now) = (gateway(), Now::default());
    let (bridge, port) = tidewater_bridge::new(|| {});
    let (mut bridged, (_requests, mut replies)) = (Bridged::new(port), bridge.connect());
    bridged.read(now, &mut gateway);
    let id = bridged::virtual_id(gateway.replies().next().unwrap().0).unwrap();
    let megabyte = Reply::LoginFailed { public_key: PublicKey([0; 32]), reason: " ".repeat(1 << 20) };
    for _ in 0..40 {
        bridged.send(id, megabyte.clone());
        assert!(replies.try_recv().unwrap() == megabyte, "what has been read does not count");
    }
    (0..40).for_each(|_| bridged.send(id, megabyte.clone()));
    let unread = Vec::from_iter(std::iter::from_fn(|| replies.try_recv().ok()));
    assert_eq!(unread.len(), 17);
    assert!(matches!(unread[16], Reply::Goodbye { .. }));
}

#[test]
fn a_connection_that_keeps_up_is_not_congested_by_a_large_answer() {
    use tidewater_types::query::{Query, QueryError};
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    for keeps_up in [false, true] {
        let (mut gateway, now, (bridge, port)) = (gateway(), Now::default(), tidewater_bridge::new(|| {}));
        let (mut bridged, (requests, _replies)) = (Bridged::new(port), bridge.connect());
        if keeps_up {
            runtime.block_on(requests.keep_up()).unwrap();
        }
        bridged.read(now, &mut gateway);
        let connection = gateway.replies().next().unwrap().0;
        let megabyte = Reply::LoginFailed { public_key: PublicKey([0; 32]), reason: " ".repeat(1 << 20) };
        bridged.send(bridged::virtual_id(connection).unwrap(), megabyte);
        bridged.review(now, &mut gateway);
        gateway.handle_request(
            now,
            connection,
            Request::Query { id: 0, asker: SenderId::PUBLIC, query: Query::Status },
        );
        let busy = Reply::Answer { id: 0, answer: Answer::Error(QueryError::Busy) };
        assert_eq!(gateway.replies().any(|(_, reply)| reply == busy), !keeps_up);
    }
}

#[test]
fn json_clients_whose_requests_wait_too_long_are_sent_away_and_no_others() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    // They wait for the API's threads, in the bridge, or nowhere.
    for (lag_us, pings, is_swamped) in [(600_000, 1, true), (0, 200, true), (0, 1, false)] {
        let (mut gateway, mut now) = (gateway(), Now::default());
        let (bridge, port) = tidewater_bridge::new(|| {});
        let mut bridged = Bridged::new(port);
        let clients: Vec<_> = (0..100).map(|_| bridge.connect()).collect();
        for (requests, _) in &clients {
            (0..pings).for_each(|id| runtime.block_on(requests.send(Request::Ping { id })).unwrap());
        }
        let mut sent_away = Vec::new();
        for socket in 1..=18 {
            now.mono_us += 100_000;
            bridged.read(now, &mut gateway);
            gateway.open(now, ConnectionId(socket));
            bridged.relieve(now.mono_us, lag_us, &mut gateway);
            let goodbyes = gateway.replies().filter(|(_, reply)| matches!(reply, Reply::Goodbye { .. }));
            sent_away.extend(goodbyes.map(|(connection, _)| bridged::virtual_id(connection).is_some()));
        }
        assert_eq!(sent_away, vec![true; if is_swamped { 25 } else { 0 }], "{lag_us} us, {pings} pings");
    }
}

#[test]
fn a_gateway_that_stops_has_said_goodbye_to_every_client_when_it_exits() {
    let mut server = Server::new();
    let mut crowd: Vec<Client> = (0..400).map(|_| server.connect()).collect();
    let ((bridge, _port), (_arrivals, callers)) =
        (tidewater_bridge::new(|| {}), tokio::sync::mpsc::channel(1));
    let api = tidewater_api::serve(
        callers,
        None,
        server.tls.clone(),
        Box::new(Vec::new),
        bridge,
        Default::default(),
    )
    .unwrap();
    let shutdown = Shutdown::default();
    shutdown.postpone(1);
    let mut drain = Drain::new(shutdown);
    loop {
        let is_drained = drain.poll(server.now.mono_us, &mut server.gateway, &api);
        server.slow_turn(50_000);
        if is_drained && !server.sockets.has_output() {
            break;
        }
    }
    drop(server);
    for client in &mut crowd {
        let mut replies = std::iter::from_fn(|| client.read().ok()).flatten();
        assert!(replies.any(|reply| matches!(reply, Reply::Goodbye { .. })));
    }
}
