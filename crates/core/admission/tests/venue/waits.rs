//! The wait that a throttle asks for.

use tidewater_admission::Offer;
use tidewater_types::{Class, HolderId, ReplicaId, SenderId};

use crate::cluster::{CONTINENTAL, Cluster};
use crate::load::*;

/// Sends one cancel to the first replica. If its worker or the engine refuses it, returns the wait that they ask for.
fn asked_wait_ms(cluster: &mut Cluster, holder: u32) -> Option<u32> {
    let offer = Offer::new(HolderId(holder), SenderId(holder), Class::Cancel, 1);
    let to = (ReplicaId(0), offer.holder.shard(2));
    let now_us = cluster.clock_us(to);
    let worker = cluster.workers.get_mut(&to).unwrap();
    let lane = match worker.admit(now_us, offer) {
        Ok(lane) => lane,
        Err(throttle) => return Some(throttle.retry_after_ms),
    };
    let refused = cluster.engine.judge(cluster.engine.entry(cluster.now_ms, offer, lane)).err()?;
    worker.note_refused(now_us, &refused, true);
    Some(refused.retry_after_ms)
}

#[test]
fn a_holder_that_waits_as_it_is_told_is_admitted() {
    for capacity in [50, 20, 200] {
        check_waits_at(capacity);
    }
}

fn check_waits_at(capacity: u32) {
    const ROUND_TRIP_MS: u64 = 2;
    const RETRIES: usize = 100;
    let mut cluster = Cluster::new(CONTINENTAL, capacity, &[Load::new(2..7, 500.0, CANCELS)]);
    cluster.run_until(3_000);
    let (mut has_waited, mut retries) = (false, Vec::new());
    while retries.len() < RETRIES {
        assert!(cluster.now_ms < 120_000, "it was hardly ever throttled");
        let wait_ms = asked_wait_ms(&mut cluster, 7);
        retries.extend(has_waited.then_some(wait_ms));
        has_waited = wait_ms.is_some();
        cluster.run_until(cluster.now_ms + ROUND_TRIP_MS + u64::from(wait_ms.unwrap_or(0)));
    }
    let again = retries.iter().flatten().count();
    assert!(
        again <= 5,
        "at {capacity}: {again} of {RETRIES} retries that had waited as they were told were refused again"
    );
}
