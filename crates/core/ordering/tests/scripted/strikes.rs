//! A region is lost, and the leader strikes it out.

use tidewater_types::dag::{Replicas, Standing};

use crate::venue::{ALL, Disk, Venue};

const REGION: &[usize] = &[0, 1, 2];
const FOUR: &[usize] = &[3, 4, 5, 6];
const PROMISED_MS: u64 = 10_000;

fn without_the_region() -> Venue {
    let mut venue = Venue::running();
    venue.pause(REGION, true);
    venue.run(PROMISED_MS);
    venue
}

fn commits_nothing(venue: &mut Venue) {
    venue.run(10);
    let before = venue.proposed.id;
    venue.run(3_000);
    assert!(!venue.has_committed_since(before));
}

#[test]
fn each_of_the_four_restarts_in_turn_and_then_the_region_rejoins() {
    let mut venue = without_the_region();
    for &at in FOUR.iter().chain(FOUR.iter().rev()) {
        venue.restart(&[at], if at % 2 == 0 { Disk::Kept } else { Disk::Empty });
        venue.run_until(|venue| venue.are_caught_up(FOUR));
    }
    let struck = venue.proposed.members;
    venue.pause(REGION, false);
    venue.run_until(|venue| venue.proposed.struck == Replicas::NONE && venue.are_caught_up(ALL));
    assert!(REGION.iter().all(|&at| venue.proposed.members[at] != struck[at]) && !venue.proposed.is_few);
    venue.pause(&FOUR[1..], true);
    venue.await_a_commit();
}

#[test]
fn nobody_is_struck_while_five_run_or_as_soon_as_an_outage_ends() {
    let mut venue = Venue::running();
    venue.pause(&[0, 1], true);
    venue.run(2 * PROMISED_MS);
    venue.pause(&[2, 3], true);
    venue.run(PROMISED_MS);
    venue.pause(&[3], false);
    venue.await_a_commit();
    venue.run(PROMISED_MS / 2);
    assert_eq!(venue.proposed.struck, Replicas::NONE);
    venue.run_until(|venue| venue.proposed.is_few);
}

#[test]
fn any_two_of_the_four_restart_at_once() {
    let mut venue = without_the_region();
    for pair in [[3, 4], [5, 6], [3, 5], [4, 6], [3, 6], [4, 5]] {
        venue.restart(&pair, Disk::Kept);
        venue.run_until(|venue| venue.are_caught_up(FOUR));
    }
    // Naming a fifth at once would leave two of five.
    venue.pause(&[0], false);
    venue.restart(&[0, 3, 4], Disk::Kept);
    venue.run_until(|venue| venue.are_caught_up(&[0, 3, 4, 5, 6]));
}

#[test]
fn three_restarts_at_once_or_two_on_empty_disks_or_one_before_the_strike_wait_for_a_cold_start() {
    let mut early = Venue::running();
    early.pause(REGION, true);
    early.run(PROMISED_MS / 2);
    for (mut venue, restarted, disk) in [
        (without_the_region(), 3, Disk::Kept),
        (without_the_region(), 2, Disk::Empty),
        (early, 1, Disk::Kept),
    ] {
        venue.restart(&FOUR[..restarted], disk);
        commits_nothing(&mut venue);
        // Three that have restarted and three that have not would wait for the seventh.
        venue.pause(&REGION[..restarted.max(2)], false);
        venue.await_a_commit();
        venue.run_until(|venue| venue.are_caught_up(ALL));
    }
}

#[test]
fn the_struck_region_and_two_of_the_four_wait_for_a_third() {
    let mut venue = without_the_region();
    venue.pause(&[3, 4], true);
    venue.pause(REGION, false);
    commits_nothing(&mut venue);
    assert!(REGION.iter().all(|&at| venue.replicas[at].said.standing == Standing::Returning));
    venue.pause(&[4], false);
    venue.pause(&[1, 2], true);
    venue.run_until(|venue| venue.are_caught_up(&[0]));
}

#[test]
fn the_struck_region_joins_a_cold_start() {
    let mut venue = without_the_region();
    venue.restart(FOUR, Disk::Kept);
    venue.pause(REGION, false);
    venue.await_a_commit();
    venue.run_until(|venue| venue.proposed.struck == Replicas::NONE && venue.are_caught_up(ALL));
}

#[test]
fn a_leader_strikes_nobody_that_its_followers_are_in_touch_with() {
    let mut venue = Venue::running();
    venue.replicas.iter_mut().for_each(|it| it.primary.strike_after(0));
    let cast = venue.cast();
    venue.cut(&cast[..1], &cast[4..]);
    for _ in 0..1_000 {
        venue.run(1);
        assert_eq!(venue.proposed.struck, Replicas::NONE);
    }
}

#[test]
fn one_of_the_four_is_lost_at_any_moment_of_a_strike_and_one_of_the_region_takes_its_place() {
    for (after_ms, &lost) in (0..8).flat_map(|ms| FOUR.iter().map(move |lost| (ms, lost))) {
        let mut venue = Venue::running();
        venue.replicas.iter_mut().for_each(|it| it.primary.strike_after(500_000));
        venue.pause(REGION, true);
        venue.run_until(|venue| venue.proposed.struck != Replicas::NONE);
        venue.run(after_ms);
        venue.pause(&[lost], true);
        venue.run(1_000);
        venue.pause(&[0], false);
        venue.await_a_commit();
        venue.run_until(|venue| !venue.proposed.struck.contains(0) && venue.are_caught_up(&[0]));
    }
}

/// They promise at once, and cannot vote until several leaders have given up.
fn return_slowly(venue: &mut Venue, replicas: &[usize]) {
    venue.restart(replicas, Disk::Kept);
    for fetches_in_vain in [true, false] {
        replicas.iter().for_each(|&at| venue.replicas[at].fetches_in_vain = fetches_in_vain);
        venue.run(u64::from(fetches_in_vain) * 3_000);
    }
}

#[test]
fn two_of_the_region_return_slowly_to_three_of_the_four_however_often_they_restart() {
    for starts in 1..=2 {
        let mut venue = without_the_region();
        venue.pause(&[6], true);
        venue.run(3_000);
        (0..starts).for_each(|_| return_slowly(&mut venue, &[0, 1]));
        venue.run_until(|venue| venue.are_caught_up(&[0, 1]));
    }
}

#[test]
fn a_sixth_returns_slowly_to_three_of_five() {
    let mut venue = without_the_region();
    venue.pause(&[2], false);
    venue.run_until(|venue| !venue.proposed.struck.contains(2) && venue.are_caught_up(&[2]));
    venue.pause(&[5, 6], true);
    venue.run(3_000);
    return_slowly(&mut venue, &[0]);
    venue.run_until(|venue| venue.are_caught_up(&[0]));
}
