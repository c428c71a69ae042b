//! Drills that a seed draws: the backups, who runs when, restarts, outages of the store, and whether the drill's files are
//! deleted afterwards. `DRILL_SEEDS=500` searches further.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_archive::attempt_prefix;

use super::*;

/// A key's fate is in a piece after this many steps.
const SETTLING_STEPS: usize = 36;

fn delete_files_of(store: &FakeBucket, drill: &Restored) {
    let tag = format!("-{:08x}-", drill.world.next.seal.tag);
    for claim in of_the_epoch(store).keys() {
        let Some((attempt, _)) = claim.strip_prefix("owner-").and_then(|it| it.split_once(&tag)) else {
            continue;
        };
        let prefix = attempt_prefix(attempt.parse().unwrap());
        let is_its = |name: &str| Piece::parse(name).is_some() || name.starts_with("snapshot");
        store
            .files()
            .retain(|(folder, name), _| *folder != EPOCH || !name.strip_prefix(&prefix).is_some_and(is_its));
    }
}

fn play(seed: u64) {
    println!("seed {seed}");
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let backup_s = random.random_range(0..10);
    let (store, mut both) =
        Restored::twice([backup_s, backup_s + random.random_range(1..10)].map(|it| 3 + it % 10));
    while both.iter().any(|it| it.keys.len() < 2 * SETTLING_STEPS) {
        let history = &mut both[random.random_range(0..2)];
        store.go_down_after(random.random_ratio(1, 4).then(|| random.random_range(0..60)));
        let most = if random.random_ratio(1, 5) { 30 } else { 3 };
        (0..random.random_range(1..=most)).for_each(|_| history.trade());
        if random.random_ratio(1, 8) {
            restart(&mut history.world);
        }
    }
    store.set_down(false);
    both.iter_mut().for_each(|it| it.world.run_ms(500 * SETTLING_STEPS as u64));
    let is_deleted: bool = random.random();
    if is_deleted {
        delete_files_of(&store, &both[0]);
    }
    for history in &mut both[usize::from(is_deleted)..] {
        restart(&mut history.world);
        history.assert_served_by(NODE);
        for is_recent in [false, true] {
            history.assert_is_in(read(&store, Which::Planned(history.plan), is_recent).unwrap());
        }
        history.start_archive();
        history.assert_served_by(ARCHIVE);
    }
}

#[test]
fn no_drill_changes_what_the_venue_serves_or_backs_up() {
    (0..std::env::var("DRILL_SEEDS").map_or(8, |it| it.parse().unwrap())).for_each(play);
}
