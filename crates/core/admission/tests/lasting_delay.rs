//! Copies that all come late by the same time come no closer together, and so deserve no more share.

use tidewater_admission::{Admission, Offer, Transit};
use tidewater_types::venue::{Budgets, Layout, Policy};
use tidewater_types::{Class, HolderId, Micros, REPLICAS, ReplicaId, SenderId, Shard};

/// Five holders each send 280 cancels a second, where a share is 200. From the 4th second on, the first one's take
/// `delay_us` longer. Returns its rate in the 7th and 8th.
fn admitted_per_s(delay_us: Micros) -> u32 {
    let layout = Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![0]], pace_us: 2_000 };
    let mut admission = Admission::new(&layout, ReplicaId(0), Shard(0));
    admission.set_policy(&Policy { capacity: 1_000, budgets: Budgets([1, 97, 1, 1]), weights: Vec::new() });
    let (mut transits, mut admitted) = (<[Transit; 5]>::default(), 0);
    for step in 0..8 * 5 * 280 {
        let (now_us, number) = (step * 1_000_000 / (5 * 280), (step % 5) as u32);
        admission.tick(now_us);
        let is_delayed = number == 0 && now_us >= 3_000_000;
        if is_delayed && now_us < 3_000_000 + delay_us {
            continue;
        }
        let waited_us = transits[number as usize].note(now_us, now_us - delay_us * u64::from(is_delayed));
        let offer = Offer::new(HolderId(10 + number), SenderId(10 + number), Class::Cancel, 1);
        let is_admitted = admission.admit(now_us, Offer { waited_us, ..offer }).is_ok();
        admitted += u32::from(is_admitted && number == 0 && now_us >= 6_000_000);
    }
    admitted / 2
}

#[test]
#[should_panic(expected = "known issue: a slow link buys share")]
fn known_issue_a_lasting_delay_buys_no_share() {
    let (fair, delayed) = (admitted_per_s(0), admitted_per_s(300_000));
    assert!((180..=220).contains(&fair), "{fair} a second with no delay");
    assert!(delayed <= 220, "known issue: a slow link buys share, {delayed} a second");
}
