//! One author's heavy lane, on links and disks of given rates. Rates are in bytes a microsecond.

use tidewater_types::batch::{Batch, LaneId, LaneKind, Tip};
use tidewater_types::{Incarnation, Shard};

use super::*;

const PACE_US: Micros = 2_000;
const ROUND_TRIP_US: Micros = 20_000;
const LANE: LaneId =
    LaneId { shard: Shard(0), replica: ReplicaId(0), kind: LaneKind::Heavy, incarnation: Incarnation(1) };
const FAST: u64 = 1_000;

#[derive(Clone, Copy)]
struct Venue {
    offered: u64,
    links: [u64; REPLICAS - 1],
    disks: u64,
    /// Added to every receipt, whatever the load.
    late_us: Micros,
    /// Added to every sync after the first 100 ms, whatever the load.
    sync_us: Micros,
    /// TCP's windows are from a time when the links were fast, so all that is written queues in the network.
    has_stale_windows: bool,
    /// With those, round trips seem longer by up to this much, whatever the load.
    unsteady_us: Micros,
    /// For the first second, so much is offered instead.
    calm: Option<u64>,
    /// From that time on, every route is so much longer. The kernel goes on comparing round trips with the old ones.
    longer: (Micros, Micros),
    /// In this time, no receipt arrives.
    silent_us: (Micros, Micros),
}

const QUICK: Venue = Venue {
    offered: 5,
    links: [FAST; 6],
    disks: FAST,
    late_us: 0,
    sync_us: 0,
    has_stale_windows: false,
    unsteady_us: 0,
    calm: None,
    longer: (0, 0),
    silent_us: (0, 0),
};

#[derive(Debug, Default)]
struct Run {
    most_held_bytes: u64,
    /// In the last second: the rate at which batches left, and their longest waits for any link and for a disk.
    rate: f64,
    links_us: Micros,
    disks_us: Micros,
    backlog_us: Micros,
    /// What had been offered when it was first full.
    full_at_bytes: Option<u64>,
    waited_us: [Micros; CAUSES.len()],
}

/// One link. For each batch: when it is acknowledged, how much later that is than the shortest round trip, and the bytes so far.
#[derive(Default)]
struct Link {
    free_us: Micros,
    batches: Vec<(Micros, Micros, u64)>,
    /// The first two for a light batch in each turn, until it is acknowledged.
    light: VecDeque<(Micros, Micros)>,
    queues: [SendQueue; 2],
}

impl Link {
    fn read(&mut self, now_us: Micros, window_bytes: u64, unsteady_us: Micros) -> [SendQueue; 2] {
        let [urgent, bulk] = &mut self.queues;
        while let Some((_, delay_us)) = self.light.pop_front_if(|it| it.0 <= now_us) {
            urgent.delay_us = (7 * urgent.delay_us + delay_us) / 8;
            urgent.sent_packets += 1;
        }
        // An acknowledgement tells of the queue that its packet met.
        let &(_, delay_us, acked_bytes) =
            self.batches.iter().rfind(|it| it.0 <= now_us).unwrap_or(&(0, 0, 0));
        bulk.measure(
            now_us,
            self.batches.last().map_or(0, |it| it.2) - acked_bytes,
            acked_bytes,
            window_bytes,
        );
        bulk.delay_us = delay_us;
        self.queues.map(|mut it| {
            it.delay_us += unsteady_us;
            it
        })
    }
}

/// Plays two seconds.
fn play(venue: Venue) -> Run {
    let round_trips_us =
        (0..3).map(|a| (0..3).map(|b| if a == b { 0 } else { ROUND_TRIP_US }).collect()).collect();
    let layout = Layout { shards: 1, regions: [0, 0, 0, 1, 1, 2, 2], round_trips_us, pace_us: PACE_US };
    let (mut queue, mut run) = (HeavyQueue::new(LANE.replica, &layout), Run::default());
    let (mut links, mut disks_free_us, mut left_bytes) = (<[Link; 6]>::default(), 0, 0);
    let longer_us = |now_us| if now_us >= venue.longer.0 { venue.longer.1 } else { 0 };
    let shortest_us = |peer: usize| layout.round_trip_us(LANE.replica, ReplicaId(peer as u8 + 1));
    // For each batch that has left: when each replica's receipt comes.
    let mut receipts_us = Vec::<[Micros; REPLICAS]>::new();
    let mut seq = 1;
    for now_us in (PACE_US..2_000_000).step_by(PACE_US as usize) {
        let (from_us, until_us) = venue.silent_us;
        let heard_us = if (from_us..until_us).contains(&now_us) { from_us } else { now_us };
        let held =
            std::array::from_fn(|replica| receipts_us.partition_point(|it| it[replica] <= heard_us) as u64);
        let listed = LaneProgress {
            lane: LANE,
            floor: Tip::default(),
            committed: Some(0),
            has_ended: false,
            proposed: 0,
            held,
        };
        // The primary learns of a longer route from its first echo.
        let timers = Timers::new(
            PACE_US,
            ROUND_TRIP_US + longer_us(now_us.saturating_sub(ROUND_TRIP_US + venue.longer.1)),
        );
        queue.follow(now_us, &listed, held[0], &timers);
        let offered = venue.calm.filter(|_| now_us < 1_000_000).unwrap_or(venue.offered);
        let bytes = offered * PACE_US;
        let batch =
            Batch::new(LANE, 0, Tip { seq: seq - 1, digest: 0 }, None, vec![0; bytes as usize].into());
        if bytes > 0 {
            queue.push(now_us, PackedBatch(batch), 0);
            seq += 1;
        }
        for (peer, link) in links.iter_mut().enumerate() {
            let delay_us = link.free_us.saturating_sub(now_us) + longer_us(now_us);
            link.light.push_back((now_us + shortest_us(peer) + delay_us, delay_us));
        }
        loop {
            let readings = std::array::from_fn(|replica| {
                let peer = replica.checked_sub(1)?;
                let rate = if venue.has_stale_windows { FAST } else { venue.links[peer] };
                let unsteady_us = (now_us / 30_000).pow(2) % 7 * venue.unsteady_us / 4;
                Some(links[peer].read(now_us, rate * ROUND_TRIP_US, unsteady_us))
            });
            let Some((batch, _)) = queue.pop(now_us, &readings) else { break };
            let bytes = batch.0.body.len() as u64;
            left_bytes += bytes;
            disks_free_us = disks_free_us.max(now_us) + bytes / venue.disks;
            let mut receipts = [disks_free_us; REPLICAS];
            for (peer, link) in links.iter_mut().enumerate() {
                let delay_us = link.free_us.saturating_sub(now_us) + longer_us(now_us);
                link.free_us = now_us.max(link.free_us) + bytes / venue.links[peer];
                let round_trip_us = shortest_us(peer) + longer_us(now_us);
                link.batches.push((link.free_us + round_trip_us, delay_us, left_bytes));
                receipts[peer + 1] = disks_free_us.max(link.free_us) + round_trip_us + venue.late_us;
            }
            receipts_us.push(receipts.map(|at_us| at_us + if now_us > 100_000 { venue.sync_us } else { 0 }));
            if now_us >= 1_000_000 {
                run.rate += bytes as f64 / 1e6;
                run.links_us = links.iter().fold(run.links_us, |most, it| most.max(it.free_us - now_us));
                run.disks_us = run.disks_us.max(disks_free_us - now_us);
            }
        }
        run.most_held_bytes = run.most_held_bytes.max(queue.held_bytes());
        let backlog = queue.backlog(now_us, &timers);
        run.backlog_us = backlog.wait_us;
        run.full_at_bytes = run.full_at_bytes.or(backlog.is_full.then_some(left_bytes + queue.held_bytes()));
    }
    Run { waited_us: queue.waited_us, ..run }
}

#[test]
fn a_burst_that_links_and_disks_carry_never_waits() {
    for offered in [5, 20] {
        assert_eq!(play(Venue { offered, ..QUICK }).most_held_bytes, 0, "at {offered}");
    }
}

#[test]
fn slow_links_are_kept_busy_with_short_queues_and_the_rest_is_the_backlog() {
    let run = play(Venue { offered: 4, links: [FAST, FAST, 2, 2, 2, 2], ..QUICK });
    assert!(run.rate > 1.9 && run.links_us < 30_000, "{run:?}");
    assert!((1_700_000..2_300_000).contains(&run.backlog_us), "{run:?}");
}

#[test]
fn a_queue_in_the_network_is_kept_short_though_tcp_would_fill_it() {
    let run = play(Venue { offered: 4, links: [2; 6], has_stale_windows: true, ..QUICK });
    assert!(run.rate > 1.6 && run.links_us < 30_000, "{run:?}");
}

const FAR_QUEUE: Venue =
    Venue { offered: 4, links: [FAST, FAST, 2, 2, 2, 2], has_stale_windows: true, ..QUICK };

#[test]
fn a_queue_on_the_far_links_alone_is_bounded_and_the_rest_is_the_backlog() {
    let run = play(FAR_QUEUE);
    assert!(run.rate > 1.9 && run.links_us < 250_000 && run.backlog_us > 1_000_000, "{run:?}");
}

/// A longer route and somebody else's queue look the same (`journal/whose-delay.md`).
#[test]
#[should_panic(expected = "it is long")]
fn known_issue_a_queue_on_the_far_links_alone_is_kept_short_though_tcp_would_fill_it() {
    assert!(play(FAR_QUEUE).links_us < 30_000, "it is long");
}

#[test]
fn it_is_full_before_it_holds_three_seconds_of_a_flood() {
    for offered in [4, 20] {
        let run = play(Venue { offered, links: [2; 6], ..QUICK });
        assert!(run.full_at_bytes.is_some_and(|bytes| bytes < 3 * 2_000_000), "{run:?}");
    }
}

#[test]
fn neither_a_stall_nor_a_longer_route_makes_it_full() {
    for span_us in [100_000, 300_000, 1_000_000] {
        let stalled = Venue { silent_us: (500_000, 500_000 + span_us), ..QUICK };
        let longer = Venue { calm: Some(0), longer: (1_000_000, span_us.min(300_000)), ..QUICK };
        for venue in [stalled, Venue { offered: 20, ..stalled }, Venue { has_stale_windows: true, ..longer }]
        {
            assert_eq!(play(venue).full_at_bytes, None, "{span_us}");
        }
    }
}

#[test]
fn a_backlog_stays_when_certificates_stop_coming() {
    let run = play(Venue { offered: 4, links: [2; 6], silent_us: (1_000_000, 9_000_000), ..QUICK });
    assert!((900_000..1_500_000).contains(&run.backlog_us), "{run:?}");
}

#[test]
fn round_trips_that_wander_under_a_calm_load_do_not_slow_the_burst_that_follows() {
    let venue = Venue { calm: Some(1), offered: 7, links: [10; 6], has_stale_windows: true, ..QUICK };
    assert_eq!(play(Venue { unsteady_us: 35_000, ..venue }).most_held_bytes, 0);
    let run = play(Venue { unsteady_us: 70_000, ..venue });
    assert!(run.rate > 6.0, "{run:?}");
}

fn assert_held_for_two_round_trips_at_most(at_us: Micros, by_us: Micros, calm: u64) {
    let run = play(Venue { calm: Some(calm), longer: (at_us, by_us), has_stale_windows: true, ..QUICK });
    let most_bytes = QUICK.offered * (2 * (ROUND_TRIP_US + by_us) + 60_000);
    assert!(
        run.rate > 4.9 && run.most_held_bytes < most_bytes,
        "held up by {by_us} at {at_us}, {calm}: {run:?}"
    );
}

/// To a worker, somebody else's queue looks the same as a longer route. The burst begins after a second.
#[test]
fn a_route_that_grows_before_or_in_a_burst_hardly_holds_it_up() {
    for calm in [0, 2] {
        for by_us in [5_000, 8_000, 15_000, 24_000, 40_000, 100_000, 300_000] {
            [100_000, 1_200_000]
                .into_iter()
                .for_each(|at_us| assert_held_for_two_round_trips_at_most(at_us, by_us, calm));
        }
        for by_us in [40_000, 100_000, 300_000] {
            [900_000, 1_000_000]
                .into_iter()
                .for_each(|at_us| assert_held_for_two_round_trips_at_most(at_us, by_us, calm));
        }
    }
}

/// A narrow port shows the same delay at the same moment (`journal/whose-delay.md`).
#[test]
#[should_panic(expected = "held up")]
fn known_issue_near_links_that_slow_down_a_little_as_a_burst_begins_hardly_hold_it_up() {
    assert_held_for_two_round_trips_at_most(1_000_000, 15_000, 0);
}

#[test]
fn links_that_are_a_little_slower_than_a_quorums_are_not_left_behind() {
    let run = play(Venue { offered: 10, links: [FAST, FAST, 3, 3, 2, 2], ..QUICK });
    assert!(run.rate > 1.9 && run.links_us < 100_000, "{run:?}");
}

#[test]
fn three_very_slow_links_do_not_set_the_rate() {
    assert_eq!(play(Venue { offered: 20, links: [FAST, FAST, FAST, 1, 1, 1], ..QUICK }).most_held_bytes, 0);
    let run = play(Venue { offered: 20, links: [FAST, FAST, 10, 1, 1, 1], ..QUICK });
    assert!(run.rate > 9.5, "{run:?}");
}

#[test]
fn slow_disks_are_kept_busy_with_a_queue_of_one_round() {
    let run = play(Venue { disks: 2, ..QUICK });
    assert!(run.rate > 1.9 && run.disks_us < 70_000 && run.backlog_us > 2_000_000, "{run:?}");
}

#[test]
fn receipts_that_are_late_at_any_load_do_not_shut_the_window() {
    let run = play(Venue { offered: 2, late_us: 150_000, ..QUICK });
    assert_eq!(run.most_held_bytes, 0, "{run:?}");
}

#[test]
fn syncs_that_become_slow_at_any_load_do_not_shut_the_window() {
    let run = play(Venue { offered: 1, sync_us: 40_000, ..QUICK });
    assert!(run.rate > 0.95, "{run:?}");
}

#[test]
fn a_queue_that_lacks_a_quorum_is_no_backlog() {
    let run = play(Venue { late_us: 10_000_000, ..QUICK });
    assert!(run.most_held_bytes > 0 && run.backlog_us == 0, "{run:?}");
}

#[test]
fn the_time_that_batches_wait_is_counted_by_its_cause() {
    for (venue, cause) in [
        (Venue { disks: 2, ..QUICK }, Cause::Certificates),
        (Venue { links: [FAST, FAST, 2, 2, 2, 2], ..QUICK }, Cause::Sockets),
        (Venue { links: [2; 6], has_stale_windows: true, ..QUICK }, Cause::Port),
    ] {
        let run = play(venue);
        assert!(run.waited_us[cause as usize] > 1_700_000, "{run:?}");
        assert!(run.waited_us.iter().sum::<Micros>() < 2_000_000, "{run:?}");
    }
    assert_eq!(play(QUICK).waited_us, [0; CAUSES.len()]);
}
