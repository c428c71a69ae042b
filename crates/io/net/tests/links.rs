//! Links over real sockets.

mod support;

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use support::{
    A, B, C, End, Venue, down, expect_silence, free_address, link, next_events, turn_for_a_while, up,
};
use tidewater_config::ClusterFile;
use tidewater_net::{Event, Faults, mono_us};
use tidewater_types::machine::Command::{Dial, HangUp, Multicast, Send};
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Message, ToGateway, ToPrimary, ToWorker};
use tidewater_types::query::QueryError;
use tidewater_types::send_queue::SendQueue;
use tidewater_types::{Height, Shard};

fn urgent(number: u8, length: usize) -> Message {
    ToPrimary::Demand(vec![number; length].into()).into()
}

fn bulk(number: u8) -> Message {
    ToGateway::BlocksEnded { next: Height(number.into()), reason: QueryError::Busy }.into()
}

fn linked(venue: &Venue) -> (End, End) {
    let (mut a, mut b) = (venue.start(A), venue.start(B));
    link((&mut b, B), (&mut a, A));
    (a, b)
}

#[test]
fn each_connection_keeps_its_order_for_every_size_and_every_peer() {
    for emulate in [false, true] {
        let venue = Venue::new(emulate);
        let ((mut a, mut b), mut c) = (linked(&venue), venue.start(C));
        link((&mut c, C), (&mut a, A));
        let lengths = [0, 1, 16_384, 300_000, 9_000_000, 7];
        let sent: Vec<_> = (0..).zip(lengths).flat_map(|(n, length)| [urgent(n, length), bulk(n)]).collect();
        sent.iter().for_each(|message| a.command(Multicast(vec![B, C], message.clone())));

        let mut expected = sent.clone();
        expected.sort_by_key(Message::is_bulk);
        for end in [&mut b, &mut c] {
            let mut got = next_events(sent.len(), &mut [end, &mut a]);
            got.sort_by_key(|event| matches!(event, Event::Message(_, message) if message.is_bulk()));
            assert!(got.into_iter().eq(expected.iter().map(|message| Event::Message(A, message.clone()))));
        }
    }
}

#[test]
fn all_that_a_turn_has_queued_leaves_in_that_turn() {
    let venue = Venue::new(false);
    let (mut a, mut b) = linked(&venue);
    let message = urgent(1, 600_000);
    a.command(Send(B, message.clone()));
    assert!(next_events(1, &mut [&mut b]) == [Event::Message(A, message)]);
}

#[test]
fn a_connection_shows_its_queue_and_whether_that_moves() {
    let venue = Venue::new(false);
    let (mut a, mut b) = linked(&venue);
    let mut out = Outbox::default();
    let mut turn_until = |ends: &mut [&mut End], is_done: &dyn Fn([SendQueue; 2]) -> bool| {
        let start = Instant::now();
        while !out.queues().0.contains_key(&B) || !is_done(out.queues().both(B)) {
            assert!(start.elapsed() < Duration::from_secs(60), "{:?}", out.queues());
            ends.iter_mut().for_each(|end| end.turn());
            ends[0].net.execute(&mut out);
        }
    };
    a.command(Send(B, urgent(0, 40_000_000)));
    turn_until(&mut [&mut a], &|[urgent, bulk]| {
        urgent.is_backed_up() && !urgent.is_moving(0) && bulk.bytes == 0
    });
    turn_until(&mut [&mut a, &mut b], &|[urgent, _]| urgent.bytes == 0 && urgent.is_moving(0));
}

#[test]
fn a_message_that_can_wait_keeps_its_place_and_also_leaves_alone() {
    let venue = Venue::new(false);
    let (mut a, mut b) = linked(&venue);
    let patient = |shard| Message::from(ToWorker::Demand(Shard(shard), vec![shard].into()));
    assert!(patient(0).can_wait());
    let sent = [patient(0), urgent(1, 1), patient(2)];
    sent.iter().for_each(|message| a.command(Send(B, message.clone())));
    assert_eq!(next_events(3, &mut [&mut b, &mut a]), sent.map(|message| Event::Message(A, message)));
}

#[test]
fn a_peer_is_found_again_at_a_new_address() {
    let mut venue = Venue::new(false);
    let (a, mut b) = linked(&venue);
    drop(a);
    assert_eq!(next_events(1, &mut [&mut b]), [down(A)]);
    b.command(Send(A, urgent(1, 1)));

    venue.file.replicas[0].primary = free_address();
    venue.file.save(&venue.file.folder).unwrap();
    let mut a = venue.start(A);
    assert_eq!(next_events(1, &mut [&mut b, &mut a]), [up(A)]);
    b.command(Send(A, urgent(2, 1)));
    assert_eq!(next_events(2, &mut [&mut a, &mut b]), [up(B), Event::Message(B, urgent(2, 1))]);
}

#[test]
fn a_new_link_replaces_one_that_was_never_closed() {
    let mut venue = Venue::new(false);
    let (mut a, mut frozen) = linked(&venue);
    venue.file.replicas[3].primary = free_address();
    let mut b = venue.start(B);
    b.command(Dial(A));
    assert_eq!(next_events(2, &mut [&mut a, &mut b]), [down(B), up(B)]);
    frozen.command(Send(A, urgent(1, 1)));
    assert_eq!(next_events(1, &mut [&mut b, &mut a]), [up(A)]);
    expect_silence(&mut [&mut a, &mut b]);
}

#[test]
fn hanging_up_is_final() {
    let (mut a, mut b) = linked(&Venue::new(false));
    b.command(HangUp(A));
    assert_eq!(next_events(1, &mut [&mut b]), [down(A)]);
    assert_eq!(next_events(1, &mut [&mut a]), [down(B)]);
    expect_silence(&mut [&mut a, &mut b]);
}

#[test]
fn a_peer_that_never_reads_loses_its_link() {
    let (mut a, _frozen) = linked(&Venue::new(false));
    (0..100).for_each(|number| a.command(Send(B, urgent(number, 1 << 20))));
    assert_eq!(a.net.link_count(), 0);
    assert_eq!(next_events(1, &mut [&mut a]), [down(B)]);
}

#[test]
fn one_message_that_is_larger_than_the_backlog_costs_no_link() {
    let (mut a, mut b) = linked(&Venue::new(false));
    let messages = [urgent(0, 80 << 20), urgent(1, 1)];
    messages.iter().for_each(|message| a.command(Send(B, message.clone())));
    assert_eq!(a.net.link_count(), 1);
    assert!(next_events(2, &mut [&mut b, &mut a]) == messages.map(|message| Event::Message(A, message)));
}

#[test]
fn only_a_node_of_this_venue_with_its_own_certificate_gets_a_link() {
    let (venue, other) = (Venue::new(false), Venue::new(false));
    let (folder, mut a) = (&venue.file.folder, venue.start(A));
    let mut refuse = |file: &ClusterFile| {
        let mut b = End::new(file, B);
        b.command(Dial(A));
        turn_for_a_while(&mut [&mut a, &mut b]);
        assert_eq!(a.seen, []);
    };
    refuse(&ClusterFile { genesis: other.file.genesis.clone(), ..venue.file.clone() });
    for (donor, node) in [(&other.file.folder, B), (folder, C)] {
        fs::copy(donor.certificate(node), folder.certificate(B)).unwrap();
        fs::copy(donor.certificate_key(node), folder.certificate_key(B)).unwrap();
        refuse(&venue.file);
    }

    let address = venue.file.peer_address(A).unwrap().resolve().unwrap()[0];
    let (_mute, mut noisy) = (TcpStream::connect(address).unwrap(), TcpStream::connect(address).unwrap());
    noisy.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    link((&mut venue.start(C), C), (&mut a, A));
}

#[test]
fn nothing_outruns_an_emulated_delay_not_even_a_close() {
    let (mut a, mut b) = linked(&Venue::new(true));
    let start_us = mono_us();
    a.command(Send(B, urgent(1, 1)));
    next_events(1, &mut [&mut b, &mut a]);
    assert!(mono_us() >= start_us + 8_000);

    a.net.set_faults(Faults { lag_us: [(B, 100_000)].into(), ..Faults::default() });
    let start_us = mono_us();
    a.command(Send(B, urgent(2, 1)));
    a.net.set_faults(Faults::default());
    a.command(Send(B, urgent(3, 1)));
    drop(a);
    let expected = [Event::Message(A, urgent(2, 1)), Event::Message(A, urgent(3, 1)), down(A)];
    assert_eq!(next_events(3, &mut [&mut b]), expected);
    assert!(mono_us() >= start_us + 108_000);
}

#[test]
fn a_short_cut_is_silent_one_way_and_loses_nothing() {
    let (mut a, mut b) = linked(&Venue::new(true));
    b.net.set_faults(Faults { deaf_to: [A].into(), ..Faults::default() });
    a.command(Send(B, urgent(1, 1)));
    b.command(Send(A, urgent(2, 1)));
    assert_eq!(next_events(1, &mut [&mut a, &mut b]), [Event::Message(B, urgent(2, 1))]);
    expect_silence(&mut [&mut a, &mut b]);
    b.net.set_faults(Faults::default());
    assert_eq!(next_events(1, &mut [&mut b, &mut a]), [Event::Message(A, urgent(1, 1))]);
}

#[test]
fn a_long_cut_ends_the_link_until_it_heals() {
    let (mut a, mut b) = linked(&Venue::new(true));
    b.net.set_faults(Faults { deaf_to: [A].into(), ..Faults::default() });
    a.command(Send(B, urgent(1, 1)));
    assert_eq!(next_events(1, &mut [&mut b, &mut a]), [down(A)]);
    assert_eq!(next_events(1, &mut [&mut a, &mut b]), [down(B)]);
    expect_silence(&mut [&mut a, &mut b]);
    b.net.set_faults(Faults::default());
    assert_eq!(next_events(1, &mut [&mut b, &mut a]), [up(A)]);
}

#[test]
fn a_real_deployment_ignores_faults() {
    let (mut a, mut b) = linked(&Venue::new(false));
    b.net.set_faults(Faults { deaf_to: [A].into(), ..Faults::default() });
    a.command(Send(B, urgent(1, 1)));
    assert_eq!(next_events(1, &mut [&mut b, &mut a]), [Event::Message(A, urgent(1, 1))]);
}
