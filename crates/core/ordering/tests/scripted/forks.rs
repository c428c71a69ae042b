//! Starts that count replicas which have not caught up. Four commit, some of them lose their disks, and those then
//! meet replicas that know nothing of it. `Venue` fails the test if two anchors commit at one index.

use tidewater_types::dag::{Standing, Start};
use tidewater_types::epoch::{Lineage, Plan};
use tidewater_types::{Epoch, ReplicaId};

use crate::venue::{ALL, Disk, Venue};

/// Long enough for any of these forks.
const SIEGE_MS: u64 = 1_500;

/// These `survivors` have been told to force a start in `epoch`, and have greeted each other.
fn force(venue: &mut Venue, survivors: &[usize], epoch: u16) {
    let plan =
        Plan { epoch: Epoch(epoch), survivors: survivors.iter().copied().collect(), ..Plan::default() };
    let lineage = Lineage::default().surviving_into(plan);
    for &at in survivors {
        let primary = &mut venue.replicas[at].primary;
        primary.note_history(lineage, plan);
        survivors.iter().for_each(|&other| primary.note_greeting(ReplicaId(other as u8), lineage));
    }
}

fn heal(mut venue: Venue) {
    venue.run(SIEGE_MS);
    venue.join(ALL, ALL);
    venue.await_a_commit();
    venue.run_until(|venue| venue.are_caught_up(ALL));
}

#[test]
fn a_cold_leader_that_froze_commits_nothing_with_three_wiped_replicas() {
    let mut venue = Venue::running();
    venue.restart(ALL, Disk::Kept);
    venue.run_until(|venue| venue.proposed.start == Start::Cold);
    let cast = venue.cast();
    let (frozen, rest, witness, wiped) = (&cast[..3], &cast[3..], &cast[3..4], &cast[4..]);
    // All catch up, and the leader hears that of only two others.
    venue.hold(rest, &cast[..1]);
    venue.run_until(|venue| venue.are_caught_up(ALL));
    venue.pause(frozen, true);
    venue.cut(frozen, rest);
    venue.await_a_commit();

    venue.cut(witness, ALL);
    venue.restart(wiped, Disk::Empty);
    venue.join(frozen, wiped);
    venue.pause(frozen, false);
    heal(venue);
}

#[test]
fn seven_do_not_start_on_promises_that_never_held_at_one_moment() {
    let mut venue = Venue::running();
    let (leader, slow, first) = (venue.cast()[0], venue.cast()[6], venue.proposed.id.term);
    // The others readmit a replica that does not hear of it.
    venue.restart(&[slow], Disk::Kept);
    venue.run(1);
    venue.hold(ALL, &[slow]);
    venue.run(200);
    assert_eq!(venue.proposed.members[slow], venue.replicas[slow].said.incarnation);

    venue.pause(&[leader], true);
    let stands = |venue: &Venue, at: usize| {
        let term = venue.replicas[at].said.term;
        term > first && term.leader.index() == at
    };
    venue.run_until(|venue| ALL.iter().any(|&at| stands(venue, at)));
    let mut cast = ALL.to_vec();
    cast.sort_by_key(|&at| (!stands(&venue, at), at != slow, at == leader));
    let (candidate, frozen, rest, witness, wiped) = (cast[0], &cast[..3], &cast[3..], cast[3], &cast[4..]);
    let term = venue.replicas[candidate].said.term;
    // The candidate gets four promises, one too few of them from replicas that are caught up.
    venue.hold(wiped, &[candidate]);
    venue.release(&[candidate], &[slow]);
    venue.run_until(|venue| cast[..4].iter().all(|&at| venue.replicas[at].said.term == term));
    venue.run(1);
    assert_eq!(venue.replicas[slow].said.standing, Standing::Recovering);
    // Two of those go stale: one's author catches up, and the other's helps to elect another leader.
    venue.hold(&[slow, witness], &[candidate]);
    venue.cut(frozen, rest);
    venue.join(&[slow], &cast[2..3]);
    venue.run_until(|venue| venue.are_caught_up(ALL));
    venue.pause(&[leader], false);
    venue.await_a_commit();

    venue.cut(&[witness], ALL);
    venue.restart(wiped, Disk::Empty);
    venue.join(frozen, wiped);
    heal(venue);
}

/// Any four votes commit in a forced start, so one lost disk would do.
#[test]
fn the_leader_of_a_forced_start_commits_nothing_with_a_replica_that_was_wiped_since() {
    let mut venue = Venue::running();
    let (frozen, rest, witnesses, wiped) = (&[0, 5, 6], &[1, 2, 3, 4], &[1, 2, 3], &[4]);
    venue.run(20);
    venue.restart(ALL, Disk::Kept);
    venue.cut(&[5, 6], ALL);
    force(&mut venue, &[0], 1);
    venue.run_until(|venue| venue.proposed.start == Start::Forced);
    // The last two come back. All catch up, and the leader hears that only of those.
    venue.join(ALL, ALL);
    venue.run_until(|venue| venue.replicas[1].said.vote.term == venue.proposed.id.term);
    venue.hold(rest, &[0]);
    venue.run_until(|venue| venue.are_caught_up(ALL));
    venue.pause(frozen, true);
    venue.cut(frozen, rest);
    venue.await_a_commit();

    venue.cut(witnesses, ALL);
    venue.restart(wiped, Disk::Empty);
    venue.join(frozen, wiped);
    venue.pause(frozen, false);
    heal(venue);
}

#[test]
fn a_replica_in_a_crash_loop_does_not_keep_the_other_six_from_starting() {
    let mut venue = Venue::running();
    let before = venue.proposed.id;
    venue.restart(ALL, Disk::Kept);
    venue.run_until(|venue| venue.proposed.start == Start::Cold);
    let crashing = venue.cast()[6];
    for _ in 0..20 {
        venue.restart(&[crashing], Disk::Kept);
        venue.run(3);
    }
    assert!(venue.has_committed_since(before));
}

#[test]
fn a_forced_start_that_loses_one_of_its_four_can_be_forced_again() {
    for after_ms in 0..6 {
        let (mut venue, four) = (Venue::running(), &ALL[..4]);
        venue.pause(&ALL[4..], true);
        venue.restart(four, Disk::Kept);
        force(&mut venue, four, 1);
        venue.run_until(|venue| venue.proposed.start == Start::Forced);
        venue.run(after_ms);
        venue.restart(&[3], Disk::Kept);
        venue.run(500);
        venue.restart(four, Disk::Kept);
        force(&mut venue, four, 2);
        venue.await_a_commit();
    }
}
