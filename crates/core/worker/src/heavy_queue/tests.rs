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
};

#[derive(Debug, Default)]
struct Run {
    most_held_bytes: u64,
    /// In the last second: the rate at which batches left, and their longest waits for any link and for a disk.
    rate: f64,
    links_us: Micros,
    disks_us: Micros,
    backlog_us: Micros,
    waited_us: [Micros; CAUSES.len()],
}

/// Plays two seconds.
fn play(venue: Venue) -> Run {
    // Every link below has that round trip. `near_links` has the tests of those that are shorter.
    let round_trips_us = vec![vec![ROUND_TRIP_US; 3]; 3];
    let layout = Layout { shards: 1, regions: [0, 0, 0, 1, 1, 2, 2], round_trips_us, pace_us: PACE_US };
    let (mut queue, timers, mut run) =
        (HeavyQueue::new(LANE.replica, &layout), Timers::of(&layout), Run::default());
    let (mut links_free_us, mut disks_free_us, mut left_bytes) = ([0; 6], 0, 0);
    // For each batch that has left: when each replica's receipt comes.
    let mut receipts_us = Vec::<[Micros; REPLICAS]>::new();
    // For each batch and link: when it had entered the link, and how long it had waited for that.
    let mut waits_us = Vec::<[(Micros, Micros); 6]>::new();
    for (seq, now_us) in (1..).zip((PACE_US..2_000_000).step_by(PACE_US as usize)) {
        let held =
            std::array::from_fn(|replica| receipts_us.partition_point(|it| it[replica] <= now_us) as u64);
        let listed = LaneProgress {
            lane: LANE,
            floor: Tip::default(),
            committed: Some(0),
            has_ended: false,
            proposed: 0,
            held,
        };
        queue.follow(now_us, &listed, held[0], &timers);
        let offered = venue.calm.filter(|_| now_us < 1_000_000).unwrap_or(venue.offered);
        let bytes = offered * PACE_US;
        let batch =
            Batch::new(LANE, 0, Tip { seq: seq - 1, digest: 0 }, None, vec![0; bytes as usize].into());
        queue.push(now_us, PackedBatch(batch), 0);
        loop {
            let links = std::array::from_fn(|replica| {
                let peer = replica.checked_sub(1)?;
                let (mut link, rate) = (SendQueue::default(), venue.links[peer]);
                let queued_bytes = (links_free_us[peer] + ROUND_TRIP_US).saturating_sub(now_us) * rate;
                link.measure(now_us, queued_bytes, 0, rate * ROUND_TRIP_US);
                let mut urgent = SendQueue::default();
                if venue.has_stale_windows {
                    link.measure(
                        now_us,
                        queued_bytes,
                        u64::saturating_sub(left_bytes, queued_bytes),
                        FAST * ROUND_TRIP_US,
                    );
                    // An acknowledgement tells of the queue that its packet met.
                    let newest = waits_us.iter().rev().find(|it| it[peer].0 + ROUND_TRIP_US <= now_us);
                    link.delay_us = newest.map_or(0, |it| it[peer].1)
                        + (now_us / 30_000).pow(2) % 7 * venue.unsteady_us / 4;
                    urgent.delay_us = link.delay_us;
                }
                Some([urgent, link])
            });
            let Some((batch, _)) = queue.pop(now_us, &links) else { break };
            let bytes = batch.0.body.len() as u64;
            left_bytes += bytes;
            disks_free_us = disks_free_us.max(now_us) + bytes / venue.disks;
            waits_us.push(links_free_us.map(|free_us| (free_us.max(now_us), free_us.saturating_sub(now_us))));
            let mut receipts = [disks_free_us; REPLICAS];
            for (peer, free_us) in links_free_us.iter_mut().enumerate() {
                *free_us = now_us.max(*free_us) + bytes / venue.links[peer];
                receipts[peer + 1] = disks_free_us.max(*free_us) + ROUND_TRIP_US + venue.late_us;
            }
            receipts_us.push(receipts.map(|at_us| at_us + if now_us > 100_000 { venue.sync_us } else { 0 }));
            if now_us >= 1_000_000 {
                run.rate += bytes as f64 / 1e6;
                run.links_us = links_free_us.iter().fold(run.links_us, |most, it| most.max(it - now_us));
                run.disks_us = run.disks_us.max(disks_free_us - now_us);
            }
        }
        run.most_held_bytes = run.most_held_bytes.max(queue.held_bytes());
        run.backlog_us = queue.backlog_us(now_us, &timers);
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

#[test]
fn round_trips_that_wander_under_a_calm_load_do_not_slow_the_burst_that_follows() {
    let venue = Venue { calm: Some(1), offered: 7, links: [10; 6], has_stale_windows: true, ..QUICK };
    assert_eq!(play(Venue { unsteady_us: 35_000, ..venue }).most_held_bytes, 0);
    let run = play(Venue { unsteady_us: 70_000, ..venue });
    assert!(run.rate > 6.0, "{run:?}");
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
        (Venue { links: [2; 6], ..QUICK }, Cause::Sockets),
        (Venue { links: [2; 6], has_stale_windows: true, ..QUICK }, Cause::RoundTrips),
    ] {
        let run = play(venue);
        assert!(run.waited_us[cause as usize] > 1_700_000, "{run:?}");
        assert!(run.waited_us.iter().sum::<Micros>() < 2_000_000, "{run:?}");
    }
    assert_eq!(play(QUICK).waited_us, [0; CAUSES.len()]);
}
