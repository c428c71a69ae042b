//! One worker with a single neighbour, behind a port of a given rate. Rates are in bytes a microsecond.

use tidewater_types::send_queue::SendQueue;

use super::*;

const ME: ReplicaId = ReplicaId(6);
const NEIGHBOUR: usize = 5;
const FAR_US: Micros = 24_000;
const BATCH_BYTES: u64 = 20_000;

#[derive(Clone, Copy)]
struct Host {
    port: u64,
    /// The most that the neighbour takes in.
    neighbour: u64,
    turn_us: Micros,
}

const QUICK: Host = Host { port: 1_250, neighbour: 1_250, turn_us: 1_000 };

/// Sends a backlog of 2 MB. Returns when the last batch left, and the longest queue that the port had.
fn drain(host: Host) -> (Micros, Micros) {
    let round_trips_us = (0..3).map(|a| (0..3).map(|b| if a == b { 0 } else { FAR_US }).collect()).collect();
    let layout = Layout { shards: 1, regions: [0, 0, 0, 1, 1, 2, 2], round_trips_us, pace_us: 2_000 };
    let mut near = NearLinks::new(ME, &layout, FAR_US + layout.pace_us);
    // For each batch and link: when it is acknowledged, and how late that is.
    let mut acks_us = Vec::<[(Micros, Micros); 6]>::new();
    let (mut queues, mut port_free_us, mut neighbour_free_us, mut longest_us) =
        ([SendQueue::default(); 6], 0, 0, 0);
    for now_us in (1_000_000..).step_by(host.turn_us as usize) {
        let mut links = std::array::from_fn(|link| Some([*queues.get(link)?; 2]));
        near.watch(now_us, &links);
        while near.have_room(now_us, &links) {
            near.note_left(BATCH_BYTES);
            let mut acks = [(0, 0); 6];
            // The neighbour's copy goes first, and so meets the shortest queue.
            for link in (0..6).rev() {
                port_free_us = now_us.max(port_free_us) + BATCH_BYTES / host.port;
                acks[link] = (port_free_us + FAR_US, port_free_us - now_us);
                links[link].iter_mut().for_each(|[_, bulk]| bulk.bytes += BATCH_BYTES);
            }
            let passed_us = now_us + acks[NEIGHBOUR].1;
            neighbour_free_us = passed_us.max(neighbour_free_us + BATCH_BYTES / host.neighbour);
            acks[NEIGHBOUR] = (neighbour_free_us, neighbour_free_us - now_us);
            acks_us.push(acks);
            longest_us = longest_us.max(port_free_us - now_us);
            if acks_us.len() == 100 {
                return (now_us - 1_000_000, longest_us);
            }
        }
        // As on real links, they are read at the end of a turn.
        for (link, queue) in queues.iter_mut().enumerate() {
            let acked = acks_us.partition_point(|it| it[link].0 <= now_us);
            let [all_bytes, acked_bytes] = [acks_us.len(), acked].map(|it| it as u64 * BATCH_BYTES);
            queue.measure(now_us, all_bytes - acked_bytes, acked_bytes, 1 << 20);
            queue.delay_us = acks_us[..acked].last().map_or(0, |it| it[link].1);
        }
    }
    unreachable!("time does not end")
}

#[test]
fn a_narrow_port_is_kept_busy_and_its_queue_short() {
    for port in [12, 25, 40, 125] {
        let (took_us, queue_us) = drain(Host { port, ..QUICK });
        assert!(
            took_us < 11 * 100 * 6 * BATCH_BYTES / port / 10 && queue_us < 30_000,
            "{took_us}, {queue_us}"
        );
    }
}

#[test]
fn a_quick_port_holds_a_burst_up_for_a_few_turns() {
    for turn_us in [1_000, 5_000] {
        let (took_us, _) = drain(Host { turn_us, ..QUICK });
        assert!(took_us <= 100 * 6 * BATCH_BYTES / QUICK.port + 10 * turn_us, "{took_us}");
    }
}

#[test]
fn a_slow_neighbour_does_not_set_the_rate() {
    let (took_us, _) = drain(Host { neighbour: 1, ..QUICK });
    assert!(took_us < 200_000, "{took_us}");
}
