//! Shares hold though the engine sees copies seldom, or long after they came.

use tidewater_admission::Offer;
use tidewater_types::{Class, HolderId, ReplicaId, SenderId, Shard};

use crate::cluster::{CONTINENTAL, Cluster, Worker};
use crate::load::*;

const HOME: Worker = (ReplicaId(0), Shard(0));

fn offer(holder: u32, class: Class, cost: u32) -> Offer {
    Offer::new(HolderId(holder), SenderId(holder), class, cost)
}

/// Workers pass a large message only every 3 s, so the engine leaves most of their senders out of its crowd.
#[test]
fn senders_of_large_messages_count_in_the_crowd() {
    let loads = [Load::new(2..11, 1_800.0, CANCELS), Load::new([11], 3_000.0, [1.0, 0.0, 1.0, 1.0])];
    let mut cluster = Cluster::new(CONTINENTAL, 2_000, &loads);
    for ms in (0..15_000).step_by(25) {
        cluster.run_until(ms);
        for place in (0..9).filter(|&place| ms >= 333 * u64::from(place)) {
            cluster.admit(HOME, offer(20 + 2 * place, Class::Cancel, 200));
        }
    }
    let shares = cluster.record.admitted_per_s(2..11, Class::Cancel, 5_000..15_000) / 450.0;
    assert!(shares < 1.1, "the floor was too high: {shares} shares");
}

/// The gateway tells by its key that the last came 2.3 s after the rest.
#[test]
fn a_lone_cancel_runs_though_it_lay_unread_behind_an_old_burst() {
    let mut cluster = Cluster::new(CONTINENTAL, 2_000, &[]);
    let unread = Offer { waited_us: 3_300_000, ..offer(2, Class::Cancel, 1) };
    for ms in 4_000..4_100 {
        cluster.run_until(ms);
        (0..180).for_each(|_| _ = cluster.admit(HOME, unread));
    }
    let has_run = cluster.admit(HOME, Offer { waited_us: 1_000_000, ..unread });
    assert!(has_run, "the lone cancel was throttled");
}

/// Debts run out in a stall, so each holder has the credit of one that is alone.
fn costs_around_a_stall() -> [u32; 4] {
    let (mut engine, mut got) = (Cluster::new(CONTINENTAL, 20_000, &[]).engine, [0; 4]);
    let mut sent_ms = (0..).step_by(4).peekable();
    for ms in (0..5_200).step_by(2) {
        engine.advance(ms);
        if ms % 24 != 0 || (4_000..4_800).contains(&ms) {
            continue;
        }
        engine.seal();
        while let Some(sent_ms) = sent_ms.next_if(|&it| it < ms) {
            for (holder, got) in (2..).zip(&mut got) {
                *got += engine.run_take(sent_ms, offer(holder, Class::Take, 1), 16_000)
                    * u32::from(sent_ms >= 3_200);
            }
        }
    }
    got
}

#[test]
fn no_costly_taker_gets_a_tenth_over_its_part_of_the_capacity_around_a_stall() {
    let got = costs_around_a_stall();
    assert!(got.iter().all(|it| (9_000..11_000).contains(it)), "one is over its part: {got:?}");
}

#[test]
fn costly_takers_split_the_capacity_of_a_stall_evenly() {
    let got = costs_around_a_stall();
    let total: u32 = got.iter().sum();
    assert!((36_000..44_000).contains(&total), "{total} were admitted, of a capacity of 40000");
    assert!(got.iter().all(|it| it.abs_diff(total / 4) < 500), "the first takes got the credit: {got:?}");
}
