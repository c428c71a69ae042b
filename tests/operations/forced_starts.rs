//! Forced starts: planned, carried out, given up, and given bad input.

use std::fs;
use std::net::TcpStream;

use tidewater_config::{ClusterFile, NamedEpoch};
use tidewater_types::{Epoch, FollowerId, GatewayId, NodeId, ReplicaId, Shard};

use crate::deployment::{Deployment, in_replicas, init};
use crate::history::primary;
use crate::support::{all_agree, await_status, command, eventually, fail, room_for_a_venue, succeed};

const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));
const FOLLOWER: NodeId = NodeId::Follower(FollowerId(0));

impl Deployment {
    /// Deletes the data and the marks on the host of a stopped node.
    pub fn wipe(&self, node: NodeId) {
        let folders = ["data", "marks"].map(|name| self.folder_of(node).path().join(name));
        folders.iter().filter(|it| it.exists()).for_each(|it| fs::remove_dir_all(it).unwrap());
    }

    /// Starts these replicas, the gateway and the follower, and waits until just those are ready.
    pub fn trade_with(&mut self, replicas: &[u8]) {
        self.start(|node| node.replica().is_none() || in_replicas(replicas)(node));
        await_status(self.dir.path(), |status| status["ready_nodes"] == 4 * replicas.len() + 2);
    }

    /// Stops all nodes. Replicas that stop together may be a block apart, so the `lost` go first, and cannot be ahead.
    fn stop_with_survivors_ahead(&mut self, survivors: &[u8], lost: &[u8]) {
        self.stop(in_replicas(lost));
        self.stop_when_current(survivors);
        self.stop(|_| true);
    }

    fn epoch_of(&self, node: NodeId) -> u16 {
        let address = self.cluster.admin_address(node).to_string();
        eventually("its admin port", || TcpStream::connect(&address).is_ok());
        // A node whose thread is slow to answer shows none.
        let mut line = None;
        eventually("its epoch", || {
            line = self
                .admin(node, "metrics")
                .1
                .lines()
                .find(|it| it.starts_with("tidewater_epoch{"))
                .map(str::to_owned);
            line.is_some()
        });
        line.unwrap().rsplit(' ').next().unwrap().parse::<f64>().unwrap() as u16
    }
}

#[test]
fn machines_of_a_forced_start_that_was_given_up_take_in_no_empty_replica_and_no_gateway() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let (dir, strays) = (venue.dir.path().to_owned(), [0, 1, 2]);
    venue.await_marks();
    venue.stop_with_survivors_ahead(&[0], &[1, 2, 3]);
    venue.force(&[0], &[1, 2, 3]);
    venue.trade_with(&[0, 1, 2, 3]);
    venue.deposit(50);
    let (_, undone) = venue.account();
    assert!(fail(&dir, "force-start --after-epoch 1 --lost 0,1,2,3").contains("needs no forced start"));
    let readmits = r#"tidewater_readmits_with_three{node="primary-0"} 1.0"#;
    eventually("a strike", || venue.admin(primary(0), "metrics").1.contains(readmits));

    // The three run on, and would take a fourth in. It is alone with them at first.
    venue.stop(|node| !in_replicas(&strays)(node));
    [primary(3), GATEWAY].into_iter().for_each(|node| venue.wipe(node));
    venue.force(&[4, 5, 6], &[]);
    venue.hand_out(in_replicas(&[3]));
    venue.start(|node| node.replica().is_none() || in_replicas(&[3])(node));
    venue.await_problem("primary-0 is in epoch 1, and this node in 2");
    assert_eq!([primary(3), GATEWAY, FOLLOWER].map(|node| venue.epoch_of(node)), [2; 3]);

    venue.start(in_replicas(&[4, 5, 6]));
    // The follower has only the three for upstreams, and takes nothing from them.
    await_status(&dir, |status| status["ready_nodes"] == 4 * 4 + 1);
    venue.deposit(7);
    let (balance, height) = venue.account();
    assert_eq!((balance.as_str(), height.epoch(), undone.epoch()), ("107", Epoch(2), Epoch(1)));
    assert!(fail(&dir, &format!("block {undone} --as operator")).contains("epoch"));
    venue.await_problem("the venue's history, of epoch 2. It is in epoch 1");

    venue.hand_out(|_| true);
    await_status(&dir, all_agree);
    assert_eq!(venue.account().0, "107");
    assert!(venue.folder_of(primary(0)).data(primary(0)).join("discarded-epoch-1").exists());
}

#[test]
fn the_nodes_of_two_forced_starts_by_different_survivors_in_one_epoch_never_link() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    let saved = fs::read(dir.join("cluster.toml")).unwrap();
    venue.await_marks();
    // Replica 2 is left with the first history, in which a deposit was made.
    for (survivor, new, deposit, balance) in [(0, [2, 3, 4], 50, "150"), (1, [3, 4, 5], 7, "107")] {
        venue.stop(|_| true);
        new.map(primary).into_iter().chain([GATEWAY]).for_each(|node| venue.wipe(node));
        // Each is planned with `--after-epoch 0`, in a copy of the operator's folder from before both.
        fs::write(dir.join("cluster.toml"), &saved).unwrap();
        fs::remove_file(dir.join(".restored-in-epoch-1")).ok();
        venue.force(&[survivor], &new);
        venue.trade_with(&[&[survivor], &new[..]].concat());
        venue.deposit(deposit);
        let (found, height) = venue.account();
        assert_eq!((found.as_str(), height.epoch()), (balance, Epoch(1)));
    }
    venue.hand_out(in_replicas(&[2]));
    assert!(
        fail(venue.folder_of(primary(2)).path(), "force-start").contains("in another history, of epoch 1")
    );
    venue.start(in_replicas(&[2]));
    venue.await_problem("epoch 1 of another restore or forced start");
    venue.deposit(1);
    assert_eq!(venue.account().0, "108");

    venue.stop(in_replicas(&[2]));
    venue.wipe(primary(2));
    venue.start(in_replicas(&[2]));
    await_status(&dir, |status| status["ready_nodes"] == 5 * 4 + 2);
}

#[test]
fn a_new_machine_joins_a_start_that_no_cluster_file_names_only_after_keep_epoch() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let (dir, four) = (venue.dir.path().to_owned(), [0, 1, 2, 3]);
    let original = ClusterFile::load(&venue.cluster.folder.cluster_file()).unwrap();
    venue.await_marks();
    venue.stop(|_| true);
    // Up to 0.5.0 a forced start kept the id of the history before, and left the file as it was.
    let epoch =
        NamedEpoch { number: Epoch(1), survivors: four.map(ReplicaId).into(), ..NamedEpoch::default() };
    ClusterFile { epoch: Some(epoch), ..original.clone() }.save(&original.folder).unwrap();
    venue.hand_out(in_replicas(&four));
    four.iter().for_each(|&it| _ = succeed(venue.folder_of(primary(it)).path(), "force-start"));
    venue.start(in_replicas(&four));
    await_status(&dir, |status| status["ready_nodes"] == 4 * 4);
    original.save(&original.folder).unwrap();

    [primary(4), GATEWAY].into_iter().for_each(|node| venue.wipe(node));
    venue.start(|node| node.replica().is_none() || in_replicas(&[4])(node));
    await_status(&dir, |status| {
        let mut problems = status["problems"].as_array().unwrap().iter();
        problems
            .any(|it| it[0] == "primary-4" && it[1].to_string().contains("is in epoch 1, and this node in 0"))
            && status["warnings"].to_string().contains("epoch 1, which the cluster file does not name")
    });
    let others = [primary(4), GATEWAY, FOLLOWER];
    assert_eq!(others.map(|node| venue.epoch_of(node)), [0; 3]);

    eventually("the epoch to be named", || command(&dir, "keep-epoch").output().unwrap().status.success());
    await_status(&dir, |status| status["ready_nodes"] == 5 * 4 + 2);
    assert_eq!((others.map(|node| venue.epoch_of(node)), venue.account().0), ([1; 3], "100".into()));
}

#[test]
fn a_word_that_is_far_above_every_known_epoch_is_refused_and_uses_none_up() {
    let dir = tempfile::tempdir().unwrap();
    let (dir, _) = (dir.path(), init(dir.path(), [0, 1, 2, 3, 4, 5, 6]));
    let force = |after: u16| format!("force-start --lost 4,5,6 --after-epoch {after}");
    for after in [101, 1_023, 1_500] {
        assert!(fail(dir, &force(after)).contains("more than 100 above epoch 0"), "{after}");
    }
    assert!(succeed(dir, &force(0)).starts_with("Epoch 1 "));
    assert!(succeed(dir, &force(101)).starts_with("Epoch 102 "));
    assert!(succeed(dir, &force(102)).starts_with("Epoch 103 "));
}

#[test]
fn empty_volumes_make_no_venue_even_by_force_and_three_survivors_can() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let data = |venue: &Deployment, number, name| venue.folder_of(primary(number)).path().join(name);
    venue.await_marks();
    venue.stop_with_survivors_ahead(&[0, 1, 2], &[3]);
    (0..7).for_each(|it| fs::rename(data(&venue, it, "data"), data(&venue, it, "unmounted")).unwrap());
    venue.plan("force-start --after-epoch 0 --lost 3,4,5,6");
    venue.hand_out(in_replicas(&[0]));
    assert!(fail(venue.folder_of(primary(0)).path(), "force-start").contains("Mount its disk"));

    // Now they have logs, with nothing in them.
    venue.start(|_| true);
    venue.await_problem("volume is not mounted");
    venue.assert_no_venue_begins();
    venue.stop(|_| true);
    assert!(
        fail(venue.folder_of(primary(0)).path(), "force-start").contains("has started with an empty folder")
    );

    for number in 0..3 {
        fs::remove_dir_all(data(&venue, number, "data")).unwrap();
        fs::rename(data(&venue, number, "unmounted"), data(&venue, number, "data")).unwrap();
    }
    venue.force(&[0, 1, 2], &[3]);

    // One worker's own disk goes missing after the command.
    let worker = NodeId::Worker(ReplicaId(0), Shard(0));
    let (own, aside) = (venue.folder_of(worker).data(worker), data(&venue, 0, "aside"));
    fs::rename(&own, &aside).unwrap();
    venue.start(|node| node == worker || node == primary(0));
    venue.await_problem("worker-0-0 is of a survivor, but has started with an empty folder");
    venue.stop(|_| true);
    fs::remove_dir_all(&own).and_then(|()| fs::rename(&aside, &own)).unwrap();
    venue.trade_with(&[0, 1, 2, 3]);
    let (balance, height) = venue.account();
    assert_eq!((balance.as_str(), height.epoch()), ("100", Epoch(2)));
    venue.hand_out(|_| true);
    venue.start(in_replicas(&[4, 5, 6]));
    await_status(venue.dir.path(), all_agree);
}

#[test]
fn a_plan_waits_for_its_survivors_can_be_mended_and_is_used_once() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let (dir, host) = (venue.dir.path().to_owned(), venue.folder_of(primary(0)));
    for (folder, words, cause) in [
        (&*dir, "force-start --after-epoch 0", "name the replicas whose data is gone"),
        (&*dir, "force-start --lost 6", "Add `--after-epoch N`"),
        (host.path(), "force-start --lost 6", "is for the operator's folder"),
        (host.path(), "force-start", "names no forced start"),
    ] {
        assert!(fail(folder, words).contains(cause), "{words}");
    }
    venue.await_marks();
    venue.stop_with_survivors_ahead(&[0], &[2, 3, 4]);
    assert!(fail(&dir, "force-start --after-epoch 0 --lost 0,1,2,3,4,5,6").contains("tidewater restore"));
    let old = command(host.path(), "node primary-0 --force-start").output().unwrap();
    assert!(String::from_utf8_lossy(&old.stderr).contains("tidewater force-start --lost"), "{old:?}");

    // The first plan has the wrong replica. Replica 1 is gone too, after all.
    venue.force(&[1], &[0]);
    venue.force(&[0, 1], &[2, 3, 4]);
    venue.start(in_replicas(&[0, 2, 3, 4]));
    venue.await_problem("primary-1, which is named as a survivor");
    assert!(fail(host.path(), "force-start").contains("stop every primary here first"));
    venue.stop(|_| true);
    venue.force(&[0], &[2, 3, 4]);
    venue.trade_with(&[0, 2, 3, 4]);
    let (balance, height) = venue.account();
    assert_eq!((balance.as_str(), height.epoch()), ("100", Epoch(3)));
    let plan = init(&dir, [0, 1, 2, 3, 4, 5, 6]).plan();
    assert_eq!((plan.epoch, plan.survivors.count()), (Epoch(3), 1));

    venue.stop(|_| true);
    assert!(fail(host.path(), "force-start").contains("has already begun epoch 3"));
    venue.start(in_replicas(&[0, 2, 3, 4]));
    venue.await_problem("a leader: 4 of 7 replicas are in reach");
}

#[test]
fn a_plan_that_was_not_needed_is_given_up_and_costs_no_data() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    venue.await_marks();
    venue.stop(|node| node.replica().is_some());
    assert!(fail(&dir, "keep-epoch").contains("no four replicas"));
    let before = fs::read_to_string(dir.join("cluster.toml")).unwrap();
    succeed(&dir, "force-start --after-epoch 0 --lost 2,3,4,5,6");
    venue.start(|node| node.replica().is_some());
    await_status(&dir, |status| status["warnings"].to_string().contains("tidewater keep-epoch"));

    assert!(succeed(&dir, "keep-epoch").contains("now names epoch 0"));
    assert_eq!(fs::read_to_string(dir.join("cluster.toml")).unwrap(), before);
    await_status(&dir, all_agree);
    venue.deposit(1);
    assert_eq!(venue.account().0, "101");
}
