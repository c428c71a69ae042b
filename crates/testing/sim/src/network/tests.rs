//! The model against what is known of TCP.

use tidewater_config::Topology;
use tidewater_types::peer::ToExecutor;

use super::*;
use crate::MS;
use crate::agenda::Agenda;
use crate::scenario::Profile;

const SPAN_US: Micros = 10_000 * MS;

/// Node 0 is 16 ms of round trip from the others.
fn network() -> Network {
    let mut scenario = Scenario::draw(0, Profile::Calm, &mut Random::seed_from_u64(0));
    scenario.set_topology(Topology::Continental);
    let mut network = Network::new(&scenario, [0, 3, 4].map(ReplicaId).into());
    (1..3).for_each(|to| _ = network.set_session(0, to, Some(1)));
    network
}

fn numbered(number: u64, bytes: usize) -> Message {
    ToExecutor::StateChunk { index: number, offset: 0, bytes: vec![0; bytes].into() }.into()
}

/// Sends each receiver a message of this size each millisecond, and returns how long those took that arrived in time.
fn waits_us(network: &mut Network, receivers: Range<Index>, bytes: usize) -> Vec<Micros> {
    let (mut agenda, mut random, mut waits_us) = (Agenda::new(), Random::seed_from_u64(0), Vec::new());
    let mut next = [0; 3];
    for now_us in (0..SPAN_US).step_by(MS as usize) {
        for to in receivers.clone() {
            match network.send((now_us, now_us), 0, to, numbered(now_us, bytes), &mut random) {
                Sent::Queued(Some(flow)) => agenda.add(now_us, (flow, Due::Step(Step::Send))),
                _ => panic!("it should go in packets"),
            }
        }
        while let Some((_, (flow, due))) = agenda.next(now_us + MS) {
            let mut more = Vec::new();
            match due {
                Due::Step(step) => network.step(agenda.now_us(), flow, step, &mut more),
                Due::Message(message) => {
                    assert_eq!(message, numbered(next[flow.to], bytes), "each comes once, in order");
                    waits_us.push(agenda.now_us() - next[flow.to]);
                    next[flow.to] += MS;
                }
            }
            more.into_iter().for_each(|(at_us, due)| agenda.add(at_us, (flow, due)));
        }
    }
    waits_us
}

fn bytes_per_s(network: &mut Network, receivers: Range<Index>, bytes: usize) -> u64 {
    (waits_us(network, receivers, bytes).len() * bytes) as u64 * 1_000_000 / SPAN_US
}

/// The square-root law gives `1.22 × segment / (round trip × √loss)`, which is 1.1 MB/s.
#[test]
fn one_percent_of_loss_holds_reno_to_the_square_root_law_and_no_tolerant_sender() {
    let rates = [Congestion::Reno, Congestion::Tolerant].map(|congestion| {
        let mut network = network();
        network.congestion = congestion;
        network.set_loss(0, 1, 0.01, SPAN_US);
        bytes_per_s(&mut network, 1..2, 5_000)
    });
    assert!((800_000..1_400_000).contains(&rates[0]) && rates[1] > 4_900_000, "{rates:?}");
}

#[test]
fn a_nodes_links_share_its_cap() {
    for congestion in [Congestion::Reno, Congestion::Tolerant] {
        let mut network = network();
        network.congestion = congestion;
        network.cap(0, 3_000_000, SPAN_US);
        let rate = bytes_per_s(&mut network, 1..3, 4_000);
        assert!((2_600_000..3_000_000).contains(&rate), "{rate} with {congestion:?}");
        let [_, bulk] = network.carried(SPAN_US, 0, 1);
        assert!(bulk.written_bytes > 40_000_000 && bulk.queued_bytes() > 20_000_000, "{bulk:?}");
    }
}

#[test]
fn a_lost_packet_holds_up_those_behind_it_for_a_round_trip() {
    let mut network = network();
    network.set_loss(0, 1, 0.01, SPAN_US);
    let waits_us = waits_us(&mut network, 1..2, 100);
    let held = waits_us.iter().filter(|&&it| it > 10 * MS).count() as u64;
    assert!((10..25).contains(&(held / network.lost_packets)), "{held} for {}", network.lost_packets);
    assert!((70..130).contains(&network.lost_packets));
}

#[test]
fn a_cut_link_queues_until_it_overflows() {
    let (mut network, mut random) = (network(), Random::seed_from_u64(0));
    network.path(0, 1).cut_until_us = SPAN_US;
    let mut send = |ms: u64| network.send((ms * MS, ms * MS), 0, 1, numbered(0, 1 << 20), &mut random);
    assert_eq!((0..100).position(|ms| matches!(send(ms), Sent::Overflowed)), Some(65));
    assert_eq!(network.carried(SPAN_US, 0, 1)[1].acked_bytes, 0);
    assert_eq!(network.carried(SPAN_US + 20 * MS, 0, 1)[1].queued_bytes(), 0);
}
