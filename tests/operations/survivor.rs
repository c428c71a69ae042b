//! A follower that outlives every replica.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tidewater_types::{FollowerId, NodeId};

use crate::deployment::Deployment;
use crate::support::{command, eventually, room_for_a_venue, succeed};

const FOLLOWER: NodeId = NodeId::Follower(FollowerId(0));

impl Deployment {
    fn followers(&self, metric: &str) -> u64 {
        let metrics = self.admin(FOLLOWER, "metrics").1;
        let line = metrics.lines().find(|line| line.starts_with(&format!("tidewater_{metric}{{"))).unwrap();
        line.rsplit(' ').next().unwrap().parse::<f64>().unwrap() as u64
    }
}

#[test]
fn a_follower_that_outlives_the_replicas_is_backed_up_with_every_block_that_it_ran() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let folder = venue.folder_of(FOLLOWER).path().to_owned();
    eventually("blocks after a snapshot", || {
        venue.followers("height") > venue.followers("snapshot_height") + 5
    });
    venue.stop(|node| node != FOLLOWER);
    eventually("the follower miss them", || venue.admin(FOLLOWER, "ready").0 != 200);
    let reached = format!("up to block {}.", venue.followers("height"));

    let output = command(&folder, "backup running").output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(
        output.status.code() == Some(1) && said.contains(&reached) && said.contains("No replica answers"),
        "{said}"
    );
    venue.stop(|_| true);
    assert!(succeed(&folder, "backup killed").contains(&reached));
}

#[test]
fn a_follower_that_is_stopped_amid_blocks_has_all_that_it_ran_in_pieces() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let folder = venue.folder_of(FOLLOWER).path().to_owned();
    let (ran, follower) = (venue.followers("height"), &mut venue.nodes.get_mut(&FOLLOWER).unwrap().0);
    kill(Pid::from_raw(follower.id() as i32), Signal::SIGTERM).unwrap();
    assert!(follower.wait().unwrap().success());
    let verified = succeed(&folder, "verify data/follower-0");
    let last: u64 = verified.split(' ').nth(3).unwrap().parse().unwrap();
    assert!(last >= ran && !verified.contains("only their input"), "{ran}: {verified}");
}
