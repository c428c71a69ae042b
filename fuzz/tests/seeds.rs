//! Keeps the targets working between runs of the fuzzer.

use tidewater_fuzz::TARGETS;

#[test]
fn every_seed_is_valid_and_some_damage_to_it_is_not() {
    for target in TARGETS {
        let mut refused = 0;
        for (number, seed) in (target.seeds)().into_iter().enumerate() {
            assert!((target.check)(&seed), "seed {number} of {}", target.name);
            for place in (0..seed.len()).step_by(seed.len().div_ceil(40)) {
                for byte in [0, b'9', 0xff] {
                    let mut damaged = seed.clone();
                    damaged[place] = byte;
                    refused += usize::from(!(target.check)(&damaged));
                }
            }
        }
        assert!(refused > 0, "{} accepts anything", target.name);
    }
}
