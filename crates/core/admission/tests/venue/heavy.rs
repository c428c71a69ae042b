//! Whose messages may wait behind the others'.

use tidewater_admission::{Admitted, Offer};
use tidewater_types::{Class, HolderId, ReplicaId, SenderId, Shard};

use crate::cluster::{CONTINENTAL, Cluster, Worker};
use crate::load::*;

const HOME: Worker = (ReplicaId(0), Shard(0));
const CROWD: std::ops::Range<u32> = 60_000..60_400;

/// Sends so many cancels in each of the next milliseconds. Returns how many were light, and how many heavy.
fn send(cluster: &mut Cluster, holder: u32, each: usize, for_ms: u64) -> [usize; 2] {
    let (offer, mut verdicts) =
        (Offer::new(HolderId(holder), SenderId(holder), Class::Cancel, 1), Vec::new());
    for _ in 0..for_ms {
        let now_us = cluster.clock_us(HOME);
        let worker = cluster.workers.get_mut(&HOME).unwrap();
        verdicts.extend((0..each).filter_map(|_| worker.admit(now_us, offer).ok()));
        cluster.run_until(cluster.now_ms + 1);
    }
    [Admitted::Light, Admitted::Heavy].map(|kind| verdicts.iter().filter(|&&it| it == kind).count())
}

#[test]
fn a_crowd_is_heavy_before_anybody_is_throttled_and_its_neighbours_are_not() {
    let crowd = Load::new(CROWD, 1_200_000.0, CANCELS).during(500..900);
    let mut cluster = Cluster::new(CONTINENTAL, 2_000_000, &with_bystanders([crowd]));
    cluster.run_until(400);
    assert_eq!(send(&mut cluster, 60, 3, 100), [300, 0]);
    cluster.run_until(550);
    let [light, heavy] = send(&mut cluster, 62, 3, 100);
    assert!(light < 80 && light + heavy == 300, "{light} were light, and {heavy} heavy");
    assert_eq!(send(&mut cluster, 64, 40, 1), [40, 0]);
    assert_eq!(cluster.record.throttled(), 0);
    // What it sent in the crowd's time is soon paid for.
    cluster.run_until(2_000);
    assert_eq!(send(&mut cluster, 62, 3, 100), [300, 0]);
}

#[test]
fn a_few_busy_holders_are_heavy_within_their_floors_while_the_pace_is_slow() {
    for is_slow in [false, true] {
        let mut cluster = Cluster::new(CONTINENTAL, 2_000_000, &[Load::new(MAKERS, 20_000.0, CANCELS)]);
        let worker = cluster.workers.get_mut(&HOME).unwrap();
        worker.set_links_narrow(true);
        worker.set_pace_slow(is_slow);
        cluster.run_until(500);
        let [light, heavy] = send(&mut cluster, 60, 2, 300);
        assert_eq!(heavy > light, is_slow, "{light} were light, and {heavy} heavy");
        assert_eq!(send(&mut cluster, 64, 40, 1), [40, 0]);
    }
}

#[test]
fn a_flood_that_comes_in_bunches_stays_heavy_between_its_throttles() {
    let loads = with_bystanders([Load::new(MAKERS, 600_000.0, CANCELS)]);
    let mut cluster = Cluster::new(CONTINENTAL, 200_000, &loads);
    cluster.run_until(1_000);
    send(&mut cluster, 60, 2_000, 1);
    cluster.run_until(1_200);
    let [light, heavy] = send(&mut cluster, 60, 2_000, 1);
    assert!(light <= 50 && heavy > 300, "{light} were light, and {heavy} heavy");
    cluster.run_until(2_300);
    assert_eq!(send(&mut cluster, 60, 300, 1), [300, 0]);
}

#[test]
fn a_class_within_its_guarantee_does_not_wait_behind_another_that_floods() {
    let loads = [Load::new(MAKERS, 3_000_000.0, TAKES), Load::new(CROWD, 400_000.0, CANCELS)];
    let mut cluster = Cluster::new(CONTINENTAL, 2_000_000, &with_bystanders(loads));
    cluster.run_until(900);
    assert!(cluster.record.throttled() > 0);
    assert_eq!(send(&mut cluster, 60, 3, 100), [300, 0]);
}

#[test]
fn workers_that_see_a_queue_as_an_overload_begins_do_not_pass_the_whole_ceiling() {
    let loads = [Load::new(MAKERS, 2_000_000.0, CANCELS), Load::new([60], 15_000.0, CANCELS).served()];
    let mut cluster = Cluster::new(CONTINENTAL, 1_000_000, &loads);
    cluster.run_until(150);
    cluster.workers.values_mut().for_each(|worker| worker.set_heavy_wait(100_000));
    cluster.run_until(1_600);
    let [early, later] = [200..900, 1_300..1_600].map(|span_ms| cluster.record.venue_admitted_per_s(span_ms));
    assert!(early < 550_000.0 && later > 950_000.0, "{early} and then {later} a second");
    assert!(cluster.record.copies(60..61, Class::Cancel, 0..1_600).all(|copy| copy.admitted));
}
