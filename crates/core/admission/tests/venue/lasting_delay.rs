//! Copies that all come late by the same time come no closer together, and so deserve no more share.

use tidewater_admission::{Admission, Offer, Transit};
use tidewater_types::venue::{Budgets, Layout, Policy};
use tidewater_types::{Class, HolderId, Micros, REPLICAS, SenderId, Shard};

use crate::engine::Engine;

/// One worker, and the engine.
struct Venue(Admission, Engine);

impl Venue {
    fn new() -> Self {
        let layout =
            Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![0]], pace_us: 2_000 };
        let (mut admission, mut engine) = (Admission::new(&layout, Shard(0)), Engine::new(0));
        engine.policy = Policy { capacity: 1_000, budgets: Budgets([1, 97, 1, 1]), weights: Vec::new() };
        admission.set_policy(&engine.policy);
        Self(admission, engine)
    }

    fn admit(&mut self, now_us: Micros, offer: Offer) -> bool {
        let Self(admission, engine) = self;
        admission.tick(now_us);
        engine.advance(now_us / 1_000);
        admission
            .admit(now_us, offer)
            .is_ok_and(|lane| engine.judge(engine.entry(now_us / 1_000, offer, lane)).is_ok())
    }
}

/// Five holders each send 280 cancels a second, where a share is 200. From the 4th second on, the first one's take
/// `delay_us` longer. Returns its rate in the 7th and 8th.
fn admitted_per_s(delay_us: Micros) -> u32 {
    let mut venue = Venue::new();
    let (mut transits, mut admitted) = (<[Transit; 5]>::default(), 0);
    for step in 0..8 * 5 * 280 {
        let (now_us, number) = (step * 1_000_000 / (5 * 280), (step % 5) as u32);
        let is_delayed = number == 0 && now_us >= 3_000_000;
        if is_delayed && now_us < 3_000_000 + delay_us {
            continue;
        }
        let waited_us = transits[number as usize].note(now_us, now_us - delay_us * u64::from(is_delayed));
        let offer = Offer::new(HolderId(10 + number), SenderId(10 + number), Class::Cancel, 1);
        let is_admitted = venue.admit(now_us, Offer { waited_us, ..offer });
        admitted += u32::from(is_admitted && number == 0 && now_us >= 6_000_000);
    }
    admitted / 2
}

#[test]
fn a_lasting_delay_buys_no_share() {
    let (fair, delayed) = (admitted_per_s(0), admitted_per_s(300_000));
    assert!((180..=220).contains(&fair), "{fair} a second with no delay");
    assert!(delayed <= 220, "a slow link buys share, {delayed} a second");
}

/// Four holders flood. A fifth sends 280 cancels a second until `calm_us` and 190 from then on, where its floor is 194.
/// Each arrives when `arrival_us` says. Returns how many were throttled that it sent 1 s or more after `calm_us`.
fn throttled_within_share(calm_us: Micros, arrival_us: impl Fn(Micros) -> Micros) -> usize {
    let mut venue = Venue::new();
    let quiet = (0..calm_us).step_by(1_000_000 / 280).chain((calm_us..8_000_000).step_by(1_000_000 / 190));
    let flood = (0..9_000_000).step_by(500).zip((1..5).cycle()).map(|(at_us, number)| (at_us, at_us, number));
    let mut copies: Vec<_> = quiet.map(|sent_us| (arrival_us(sent_us), sent_us, 0)).chain(flood).collect();
    copies.sort_unstable();
    let mut transits = <[Transit; 5]>::default();
    let is_wrongly_throttled = |&(now_us, sent_us, number): &(Micros, Micros, u32)| {
        let waited_us = transits[number as usize].note(now_us, sent_us);
        let offer = Offer::new(HolderId(10 + number), SenderId(10 + number), Class::Cancel, 1);
        let is_throttled = !venue.admit(now_us, Offer { waited_us, ..offer });
        is_throttled && number == 0 && sent_us >= calm_us + 1_000_000
    };
    copies.into_iter().filter(is_wrongly_throttled).count()
}

#[test]
fn a_holder_within_its_floor_is_not_throttled_as_a_delay_ends_even_if_it_was_over_it_before() {
    for (calm_us, delay_us) in [(0, 300_000), (0, 900_000), (4_000_000, 300_000), (4_000_000, 900_000)] {
        for end_us in (5_000_000..6_000_000).step_by(100_000) {
            let arrival_us = |sent_us: Micros| match sent_us {
                ..1_000_000 => sent_us,
                _ if sent_us < end_us => sent_us + delay_us,
                _ => sent_us.max(end_us + delay_us),
            };
            assert_eq!(throttled_within_share(calm_us, arrival_us), 0, "{calm_us}, {delay_us}, {end_us}");
        }
    }
}

#[test]
fn nor_when_its_link_stalls_again_and_again() {
    for stall_us in [100_000, 250_000, 400_000, 650_000, 1_000_000] {
        let arrival_us =
            |sent_us: Micros| if sent_us < 1_000_000 { sent_us } else { sent_us.next_multiple_of(stall_us) };
        assert_eq!(throttled_within_share(0, arrival_us), 0, "{stall_us}");
    }
}
