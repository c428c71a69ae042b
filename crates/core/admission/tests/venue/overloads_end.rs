//! The windows that reach just past the end of a flood. `journal/an-overloads-end.md` has the argument.

use tidewater_types::Class;

use crate::cluster::{CONTINENTAL, Cluster};
use crate::load::*;
use crate::record::Record;

/// 200 holders flood until 5 s, beside these.
fn beside_a_flood(makers: Load) -> Record {
    let flood = Load::new(100..300, 200_000.0, QUOTES).during(0..5_000);
    let mut cluster = Cluster::new(CONTINENTAL, 40_000, &[makers, flood]);
    cluster.run_until(6_000);
    cluster.record
}

#[test]
fn those_who_are_left_get_the_capacity_in_time() {
    let record = beside_a_flood(Load::new([2], 60_000.0, QUOTES));
    let per_s = record.venue_admitted_per_s(4_000..6_000);
    assert!(per_s >= 36_000.0, "{per_s}");
}

#[test]
#[should_panic(expected = "of its sliced part")]
fn known_issue_the_busiest_maker_gets_only_its_sliced_part_as_a_flood_ends() {
    let record = beside_a_flood(Load::new(MAKERS, 30_000.0, QUOTES).skew(0.8));
    let parts = (3_000..4_000).step_by(100).map(|from_ms| {
        let slices = (from_ms..from_ms + 2_000).step_by(100);
        let sliced: f64 = slices.map(|ms| record.part(2, Class::Make, ms..ms + 100)).sum();
        (2.0 * record.admitted_per_s(2..3, Class::Make, from_ms..from_ms + 2_000) - 5.0) / sliced
    });
    let most = parts.fold(0.0, f64::max);
    assert!(most < 1.15, "it has got worse: {most}");
    assert!(most <= 1.1, "it got {most} of its sliced part");
}
