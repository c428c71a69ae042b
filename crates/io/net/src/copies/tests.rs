//! Two nodes with a relay between them, which holds up their TCP and mistreats their datagrams.

#[allow(dead_code)]
#[path = "../../tests/support/mod.rs"]
mod support;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tidewater_types::machine::Command;
use tidewater_types::peer::{Message, ToExecutor, ToPrimary};
use tidewater_types::release::{self, Release};
use tidewater_types::seal::Rules;

use self::support::{A, B, End, Venue, free_address, up};
use super::{Datagram, Kind};
use crate::{Event, mono_us};

/// One direction of a connection, and what waits in it.
struct Pipe(TcpStream, TcpStream, Vec<u8>);

/// `b` has dialled `a`.
struct Pair {
    a: End,
    b: End,
    listener: TcpListener,
    pipes: Vec<Pipe>,
    udp: UdpSocket,
    address_of_a: SocketAddr,
    address_of_b: Option<SocketAddr>,
    holds_tcp: bool,
    holds_udp: bool,
    /// Those that it has yet to pass on, and where to.
    datagrams: Vec<(SocketAddr, Vec<u8>)>,
    _venue: Venue,
}

impl Pair {
    fn new(copies: u8, release_of_a: Release, holds_udp: bool) -> Self {
        let (venue, relay) = (Venue::new(false), free_address());
        let (mut file, address) = (venue.file.clone(), relay.resolve().unwrap()[0]);
        file.replicas[0].primary = relay;
        let start = |file, node, release| {
            release::play(release);
            let mut end = End::new(file, node);
            end.net.copier.forced = Some(copies);
            end.command(Command::Require(Rules::CURRENT));
            end
        };
        let (a, b) = (start(&venue.file, A, release_of_a), start(&file, B, Release::This));
        file.save(&file.folder).unwrap();
        let (listener, udp) = (TcpListener::bind(address).unwrap(), UdpSocket::bind(address).unwrap());
        listener.set_nonblocking(true).and(udp.set_nonblocking(true)).unwrap();
        let mut pair = Self {
            a,
            b,
            listener,
            pipes: Vec::new(),
            udp,
            address_of_a: venue.file.peer_address(A).unwrap().resolve().unwrap()[0],
            address_of_b: None,
            holds_tcp: false,
            holds_udp,
            datagrams: Vec::new(),
            _venue: venue,
        };
        pair.b.command(Command::Dial(A));
        pair.turn_until(|it| it.a.seen == [up(B)] && it.b.seen == [up(A)]);
        (pair.a.seen, pair.b.seen) = Default::default();
        pair
    }

    /// Both ends know that their datagrams arrive.
    fn proven(copies: u8) -> Self {
        let mut pair = Self::new(copies, Release::This, false);
        pair.prove();
        pair
    }

    fn prove(&mut self) {
        let is_proven =
            |end: &End| end.net.links.iter().all(|(_, link)| link.has_datagrams(mono_us() + 1_500_000));
        self.turn_until(|it| is_proven(&it.a) && is_proven(&it.b));
    }

    fn turn(&mut self) {
        while let Ok((near, _)) = self.listener.accept() {
            let far = TcpStream::connect(self.address_of_a).unwrap();
            for (from, to) in [(&near, &far), (&far, &near)] {
                from.set_nonblocking(true).and(from.set_nodelay(true)).unwrap();
                self.pipes.push(Pipe(from.try_clone().unwrap(), to.try_clone().unwrap(), Vec::new()));
            }
        }
        for Pipe(from, to, bytes) in &mut self.pipes {
            _ = from.read_to_end(bytes);
            if !self.holds_tcp
                && let Ok(length) = to.write(bytes)
            {
                bytes.drain(..length);
            }
        }
        let mut buffer = [0; 2_000];
        while let Ok((length, from)) = self.udp.recv_from(&mut buffer) {
            let is_from_a = from == self.address_of_a;
            self.address_of_b = self.address_of_b.or(Some(from));
            let to = if is_from_a { self.address_of_b.unwrap() } else { self.address_of_a };
            self.datagrams.push((to, buffer[..length].to_vec()));
        }
        if !self.holds_udp {
            for (to, datagram) in self.datagrams.drain(..) {
                self.udp.send_to(&datagram, to).unwrap();
            }
        }
        self.a.turn();
        self.b.turn();
    }

    fn turn_until(&mut self, is_done: impl Fn(&Self) -> bool) {
        let start = Instant::now();
        while !is_done(self) {
            assert!(
                start.elapsed() < Duration::from_secs(20),
                "stuck: {:?}",
                [self.a.seen.len(), self.b.seen.len()]
            );
            self.turn();
        }
    }

    /// Sends it each way.
    fn send(&mut self, message: &Message) {
        self.a.command(Command::Send(B, message.clone()));
        self.b.command(Command::Send(A, message.clone()));
    }

    /// Each end gets these and nothing else, in the order of each connection.
    fn expect(&mut self, messages: &[Message]) {
        self.turn_until(|it| it.a.seen.len().min(it.b.seen.len()) >= messages.len());
        let mut expected = messages.to_vec();
        expected.sort_by_key(Message::is_bulk);
        for (end, peer) in [(&mut self.a, B), (&mut self.b, A)] {
            end.seen.sort_by_key(|event| matches!(event, Event::Message(_, message) if message.is_bulk()));
            assert!(end.seen.drain(..).eq(expected.iter().map(|it| Event::Message(peer, it.clone()))));
        }
    }

    fn copies(&self) -> impl Iterator<Item = &Vec<u8>> {
        let datagrams = self.datagrams.iter().map(|(_, bytes)| bytes);
        datagrams.filter(|bytes| Datagram::parse(bytes).unwrap().kind.channel().is_some())
    }
}

fn urgent(number: u8, length: usize) -> Message {
    ToPrimary::Demand(vec![number; length].into()).into()
}

fn bulk(number: u8, length: usize) -> Message {
    ToExecutor::StateChunk { index: 0, offset: 0, bytes: vec![number; length].into() }.into()
}

#[test]
fn messages_pass_a_stalled_connection_and_do_not_come_again() {
    let mut pair = Pair::proven(1);
    pair.holds_tcp = true;
    let messages = [urgent(1, 0), bulk(2, 20_000), urgent(3, 1_199), urgent(4, 5_000), bulk(5, 1)];
    messages.iter().for_each(|message| pair.send(message));
    pair.expect(&messages);
    assert!(pair.a.net.datagram_bytes().1 > 26_200);

    (pair.holds_tcp, pair.holds_udp) = (false, true);
    let later = [urgent(6, 10), bulk(7, 10)];
    later.iter().for_each(|message| pair.send(message));
    pair.expect(&later);
}

#[test]
fn a_second_copy_makes_up_for_a_lost_datagram() {
    let mut pair = Pair::proven(2);
    (pair.holds_tcp, pair.holds_udp) = (true, true);
    let messages = [urgent(1, 100), urgent(2, 100)];
    pair.send(&messages[0]);
    pair.turn_until(|it| it.copies().count() == 2);
    pair.datagrams.clear();
    pair.holds_udp = false;
    pair.send(&messages[1]);
    pair.expect(&messages);
}

#[test]
fn no_loss_repeat_reordering_or_damage_of_datagrams_changes_the_stream() {
    let (mut pair, mut random) = (Pair::proven(2), StdRng::seed_from_u64(0));
    let mut messages = Vec::new();
    for number in 0..=255 {
        let length = [0, 300, 1_200, 4_000, 70_000][random.random_range(0..5)];
        messages.push(if random.random() { urgent(number, length) } else { bulk(number, length) });
        pair.a.net.copier.forced = Some(random.random_range(0..4));
        pair.send(&messages[usize::from(number)]);
        (pair.holds_tcp, pair.holds_udp) = (true, true);
        pair.turn();
        for (to, mut datagram) in std::mem::take(&mut pair.datagrams) {
            let place = random.random_range(0..=datagram.len());
            match random.random_range(0..20) {
                0 => continue,
                1 => datagram.truncate(place),
                2 | 3 if place < datagram.len() => datagram[place] ^= 1 << random.random_range(0..8),
                4 => pair.datagrams.push((to, datagram.clone())),
                // Back to its sender.
                5 => pair
                    .datagrams
                    .extend([pair.address_of_a, pair.address_of_b.unwrap()].map(|to| (to, datagram.clone()))),
                _ => {}
            }
            pair.datagrams.push((to, datagram));
        }
        pair.datagrams.shuffle(&mut random);
        (pair.holds_tcp, pair.holds_udp) = (random.random_ratio(3, 4), random.random_ratio(1, 4));
        pair.turn();
    }
    (pair.holds_tcp, pair.holds_udp) = (false, false);
    pair.expect(&messages);
    assert!(pair.a.net.datagram_bytes().1 > 0 && pair.b.net.datagram_bytes().1 > 0);
}

#[test]
fn a_datagram_shows_nothing_of_its_message() {
    let mut pair = Pair::proven(1);
    pair.holds_udp = true;
    pair.send(&urgent(7, 500));
    pair.turn_until(|it| it.copies().count() == 2);
    assert!(pair.copies().all(|bytes| bytes.len() > 500 && !bytes.windows(8).any(|it| it == [7; 8])));
}

#[test]
fn a_probe_that_comes_again_from_elsewhere_draws_nothing_there() {
    let mut pair = Pair::proven(1);
    pair.holds_udp = true;
    pair.turn_until(|it| it.datagrams.iter().any(|(to, _)| *to == it.address_of_a));
    let (to, probe) = pair.datagrams.pop().unwrap();
    assert_eq!((to, Datagram::parse(&probe).unwrap().kind), (pair.address_of_a, Kind::Answer));
    let elsewhere = UdpSocket::bind("127.0.0.1:0").unwrap();
    for socket in [&pair.udp, &elsewhere] {
        socket.send_to(&probe, to).and(socket.set_nonblocking(true)).unwrap();
    }
    pair.turn();
    pair.send(&urgent(1, 10));
    pair.turn_until(|it| it.copies().count() == 2);
    assert!(elsewhere.recv(&mut [0; 2_000]).is_err());
}

#[test]
fn a_firewall_costs_only_the_copies_and_is_reported_while_it_stands() {
    let mut pair = Pair::new(2, Release::This, true);
    assert_eq!(pair.b.net.peers_without_datagrams().count(), 0);
    let start = Instant::now();
    while !pair.b.net.peers_without_datagrams().eq([A]) {
        assert!(start.elapsed() < Duration::from_secs(20));
        pair.send(&urgent(1, 10));
        pair.expect(&[urgent(1, 10)]);
    }
    assert_eq!(pair.copies().count(), 0);

    pair.holds_udp = false;
    pair.prove();
    assert_eq!(pair.b.net.peers_without_datagrams().count(), 0);
}

#[test]
fn release_0_5_0_is_sent_no_datagram() {
    let mut pair = Pair::new(2, Release::BeforeLast, true);
    pair.send(&urgent(1, 10));
    pair.expect(&[urgent(1, 10)]);
    assert_eq!([pair.a.net.datagram_bytes().0, pair.b.net.datagram_bytes().0], [0, 0]);
}
