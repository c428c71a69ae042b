//! However long an outage has lasted, the venue goes on soon after it ends.

use crate::venue::{ALL, Disk, Venue};

const OUTAGES_MS: [u64; 2] = [3_000, 30_000];
const RESUMES_WITHIN_MS: u64 = 500;

/// Begins the outage with an anchor that the others have voted for, and whose commit only the leader hears of.
fn assert_resumes(strike: fn(&mut Venue, &[usize]), heal: fn(&mut Venue, &[usize])) {
    for outage_ms in OUTAGES_MS {
        let mut venue = Venue::running();
        let (cast, before) = (venue.cast(), venue.proposed.id);
        venue.run_until(|venue| venue.proposed.id > before);
        venue.run(2);
        venue.hold(ALL, &cast[1..]);
        venue.run(2);
        strike(&mut venue, &cast);
        venue.run(outage_ms);
        heal(&mut venue, &cast);
        let took_ms = venue.await_a_commit();
        assert!(took_ms <= RESUMES_WITHIN_MS, "{took_ms} ms after an outage of {outage_ms}");
    }
}

#[test]
fn four_restart_behind_a_cut() {
    assert_resumes(
        |venue, cast| {
            venue.restart(&cast[3..], Disk::Kept);
            venue.join(ALL, ALL);
            venue.cut(&cast[..3], &cast[3..]);
        },
        |venue, _| venue.join(ALL, ALL),
    );
}

#[test]
fn five_restart_while_the_leader_is_frozen() {
    assert_resumes(
        |venue, cast| {
            venue.pause(&cast[..2], true);
            venue.restart(&cast[2..], Disk::Kept);
            venue.join(ALL, ALL);
        },
        |venue, _| venue.pause(ALL, false),
    );
}

#[test]
fn all_are_cut_apart_and_the_leader_freezes_as_that_ends() {
    assert_resumes(
        |venue, _| venue.cut(ALL, ALL),
        |venue, cast| {
            venue.join(ALL, ALL);
            venue.pause(&cast[..1], true);
        },
    );
}

#[test]
fn all_freeze_and_the_leader_does_not_wake() {
    assert_resumes(
        |venue, _| venue.pause(ALL, true),
        |venue, cast| {
            venue.join(ALL, ALL);
            venue.pause(&cast[1..], false);
        },
    );
}

/// The one that stays awake sees two slow commits in a row, and takes that for the usual time.
#[test]
fn the_last_four_freeze_and_wake_in_steps() {
    for offset_ms in (0..100).step_by(10) {
        let mut venue = Venue::running();
        let cast = venue.cast();
        venue.pause(&cast[4..], true);
        venue.run(1_000 + offset_ms);
        let steps = [
            (1, true, 1_615),
            (2, true, 85),
            (1, false, 2_500),
            (0, true, 300),
            (2, false, 300),
            (0, false, 0),
        ];
        for (who, is_paused, then_ms) in steps {
            venue.pause(&[cast[who]], is_paused);
            venue.run(then_ms);
        }
        let took_ms = venue.await_a_commit();
        assert!(took_ms <= RESUMES_WITHIN_MS, "{took_ms} ms");
    }
}
