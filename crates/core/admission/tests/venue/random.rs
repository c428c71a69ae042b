//! Venues of every size, with steady loads drawn at random.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::Class;

use crate::cluster::{Cluster, TOPOLOGIES};
use crate::load::{Load, Route};
use crate::record::Record;

fn run(seed: u64) -> Record {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let capacity = 10f64.powf(random.random_range(2.0..4.5));
    let mut next_holder = 2;
    let loads: Vec<Load> = (0..random.random_range(1..=4))
        .map(|_| {
            let holders = capacity.powf(random.random_range(0.0..0.9)) as u32;
            next_holder += holders;
            let per_s = capacity * 10f64.powf(random.random_range(-1.0..1.0));
            let mut mix = [0; 4].map(|_| *[0.0, 0.0, 0.1, 1.0].choose(&mut random).unwrap());
            mix[random.random_range(0..4)] = 1.0;
            Load::new(next_holder - holders..next_holder, per_s, mix)
                .skew(random.random_range(0.0..1.0))
                .route(*[Route::Home, Route::Everywhere, Route::Only(5)].choose(&mut random).unwrap())
        })
        .collect();
    let topology = *TOPOLOGIES.choose(&mut random).unwrap();
    println!("seed {seed}: capacity {capacity:.0}, round trips of {topology:?} ms");
    let mut cluster = Cluster::new(topology, capacity as u32, &loads);
    cluster.run_until(6_000);
    cluster.record
}

#[test]
fn random_venues_keep_the_promises() {
    (0..16).for_each(|seed| run(seed).assert_promises());
}

/// In the first, 67 holders share 179 messages a second, and most keep to their floors in some class.
#[test]
fn tiny_venues_whose_holders_are_near_their_floors_keep_to_their_capacity() {
    [104, 25, 31, 133, 353].into_iter().for_each(|seed| run(seed).assert_promises());
}

#[test]
#[should_panic(expected = "at a capacity of")]
fn known_issue_a_tiny_venue_of_120_a_second_keeps_to_its_capacity() {
    let record = run(573);
    for from_ms in (2_000..4_000).step_by(100) {
        let part = record.venue_admitted_per_s(from_ms..from_ms + 2_000) / f64::from(record.policy.capacity);
        assert!(part < 1.36, "it has got worse: {part}");
    }
    record.assert_promises();
}

/// The level swings, since few copies make it up. The busiest holder alone can use its peaks.
#[test]
#[should_panic(expected = "holder 137 got")]
fn known_issue_a_tiny_venue_of_440_a_second_gives_its_busiest_holder_only_its_part() {
    let record = run(530);
    for span_ms in (2_000..4_000).step_by(100).map(|from_ms| from_ms..from_ms + 2_000) {
        let got = 2.0 * record.admitted_per_s(137..138, Class::Make, span_ms.clone());
        let part = got / record.part(137, Class::Make, span_ms);
        assert!(part < 1.2, "it has got worse: {part}");
    }
    record.assert_promises();
}
