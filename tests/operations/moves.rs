//! Moving replicas to other machines while one is down.

use std::fs;

use crate::deployment::{Deployment, host, in_replicas, init};
use crate::support::{all_agree, await_status, fail, room_for_a_venue};

#[test]
fn init_refuses_a_move_that_would_leave_three_running_replicas() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::new());
    let dir = venue.dir.path().to_owned();
    venue.stop(in_replicas(&[6]));
    await_status(&dir, |status| status["ready_nodes"] == 6 * 4 + 2);

    let (list, before) = (dir.join("hosts.toml"), fs::read(dir.join("cluster.toml")).unwrap());
    let moved = (0..3).fold(fs::read_to_string(&list).unwrap(), |list, at| {
        list.replace(&format!("'{}'", host(at)), &format!("'{}'", host(50 + at)))
    });
    fs::write(list, moved).unwrap();
    let refusal = fail(&dir, "init hosts.toml --dir .");
    assert!(refusal.contains("would stop the venue") && refusal.contains("primary-6"), "{refusal}");
    assert_eq!(fs::read(dir.join("cluster.toml")).unwrap(), before);

    // Three may move if the dead one is among them.
    venue.cluster = init(&dir, [50, 51, 2, 3, 4, 5, 56]);
    venue.stop(in_replicas(&[0, 1]));
    venue.start(in_replicas(&[0, 1, 6]));
    await_status(&dir, all_agree);
}

#[test]
fn dead_replicas_may_be_replaced_without_a_quorum_and_status_gives_no_cure_that_would_fail() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::new());
    let dir = venue.dir.path().to_owned();
    venue.stop(in_replicas(&[0, 1, 2, 6]));
    await_status(&dir, |status| status["orders"]["cause"] == "no_quorum");
    venue.cluster = init(&dir, [50, 51, 52, 3, 4, 5, 6]);
    venue.start(in_replicas(&[0, 1, 2]));
    await_status(&dir, |status| {
        let problems = status["problems"].to_string();
        assert!(!problems.contains("six will do"), "{problems}");
        problems.matches("6 of 7 replicas are in reach").count() == 6
    });
    venue.start(in_replicas(&[6]));
    await_status(&dir, all_agree);
}
