//! The number of workers changes while the venue trades, by the steps of `docs/changes.md`.

use std::fs;
use std::process::Command;
use std::sync::mpsc::{self, TryRecvError};
use std::thread;

use tidewater_config::ClusterFile;
use tidewater_types::{Epoch, GatewayId, NodeId, ReplicaId};

use crate::deployment::{Deployment, in_replicas};
use crate::support::{all_agree, await_status, eventually, fail, room_for_a_venue, succeed};

const FIRST: NodeId = NodeId::Primary(ReplicaId(0));
const LAST: NodeId = NodeId::Primary(ReplicaId(6));
const INIT: &str = "init hosts.toml --dir .";

fn workers_from(first: u8) -> impl Fn(NodeId) -> bool {
    move |node| matches!(node, NodeId::Worker(_, shard) if shard.0 >= first)
}

impl Deployment {
    /// The nodes run from the folders that `init` writes, so nothing needs copying.
    fn init_with_shards(&mut self, shards: u8) -> String {
        let path = self.dir.path().join("hosts.toml");
        let before = format!("shards = {}", self.cluster.wanted_shards());
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(&before, &format!("shards = {shards}")))
            .unwrap();
        let said = succeed(self.dir.path(), INIT);
        self.cluster = ClusterFile::load(&self.cluster.folder.cluster_file()).unwrap();
        said
    }

    fn await_shards(&self, shards: usize) {
        await_status(self.dir.path(), |status| {
            all_agree(status) && !status["problems"].to_string().contains("shards")
        });
        eventually("the gateway on every shard", || {
            let metrics = self.admin(NodeId::Gateway(GatewayId(0)), "metrics").1;
            let using = metrics.lines().filter(|line| line.starts_with("tidewater_gateway_using{"));
            using.filter(|line| line.contains("peer=\"worker-")).count() == shards
        });
    }

    fn remove_retired_workers(&mut self) {
        self.await_problem("are retired");
        let shards = self.cluster.wanted_shards();
        assert!(self.init_with_shards(shards).contains(&format!("worker-6-{shards} is removed")));
        self.stop(workers_from(shards));
        self.await_shards(shards.into());
    }

    fn verify_the_whole_record(&self, backup: &str) {
        succeed(self.folder_of(FIRST).path(), &format!("backup {backup}"));
        assert!(succeed(self.folder_of(FIRST).path(), &format!("verify {backup}")).contains("blocks 1 to"));
    }
}

#[test]
fn a_venue_gains_and_loses_workers_while_every_withdrawal_runs_once() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let (dir, (running, stopped)) = (venue.dir.path().to_owned(), mpsc::channel::<()>());
    venue.deposit(999_900);
    // Ann is holder 2, so her shard is one that comes and goes.
    let withdrawals = thread::spawn(move || {
        let turns = std::iter::repeat(()).take_while(|()| stopped.try_recv() == Err(TryRecvError::Empty));
        turns.map(|()| succeed(&dir, "withdraw 1 --as ann --account 0")).collect::<Vec<_>>().len()
    });
    assert!(venue.init_with_shards(4).contains("worker-6-3 is new"));
    venue.start(workers_from(2));
    venue.await_shards(4);
    venue.init_with_shards(2);
    venue.remove_retired_workers();
    drop(running);

    let withdrawn = withdrawals.join().unwrap();
    let (balance, height) = venue.account();
    assert_eq!((balance, height.epoch()), ((1_000_000 - withdrawn).to_string(), Epoch(0)));
    venue.verify_the_whole_record("afterwards");
}

#[test]
fn a_change_outlives_a_kill_of_everything_at_each_stage_and_no_worker_is_removed_too_soon() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    let kill_all_and_withdraw = |venue: &mut Deployment| {
        let running = Vec::from_iter(venue.nodes.keys().copied());
        venue.stop(|_| true);
        venue.start(|node| running.contains(&node));
        eventually("a gateway", || {
            let status = await_status(&dir, |status| status["orders"]["cause"] != "no_quorum");
            !status["problems"].to_string().contains("gateway-0")
        });
        succeed(&dir, "withdraw 1 --as ann --account 0");
    };
    venue.init_with_shards(3);
    // The change waits only for replicas in reach, and any three may be slow to start. So four lack the new worker.
    venue.start(|node| workers_from(2)(node) && in_replicas(&[0, 1, 2])(node));
    kill_all_and_withdraw(&mut venue);
    venue.await_problem("deals holders to 2 shards, until the workers of all 3 run");
    venue.start(|node| workers_from(2)(node) && in_replicas(&[3, 4, 5, 6])(node));
    venue.await_shards(3);
    kill_all_and_withdraw(&mut venue);
    venue.await_shards(3);
    let backup = dir.join("of-three").display().to_string();
    venue.verify_the_whole_record(&backup);

    venue.stop(|_| true);
    let by_hand = dir.join("by-hand");
    let copied =
        Command::new("cp").arg("-r").args([&venue.folder_of(FIRST).path().join("data"), &by_hand]).status();
    assert!(copied.unwrap().success());
    venue.init_with_shards(2);
    for words in [INIT, "init hosts.toml --dir . --stopped"] {
        assert!(fail(&dir, words).contains("0 replicas answer"));
    }
    assert_eq!(ClusterFile::load(&venue.cluster.folder.cluster_file()).unwrap(), venue.cluster);
    venue.start(|_| true);
    venue.await_problem("are retired");
    kill_all_and_withdraw(&mut venue);
    venue.stop(in_replicas(&[6]));
    fs::remove_dir_all(venue.folder_of(LAST).path().join("data")).unwrap();
    venue.start(in_replicas(&[6]));
    venue.remove_retired_workers();
    kill_all_and_withdraw(&mut venue);
    assert_eq!(venue.account().0, "96");

    // A backup of three shards is as good with two, unless it has logs.
    venue.stop(|_| true);
    assert!(fail(&dir, "restore by-hand --after-epoch 0").contains("still had 3 workers"));
    succeed(&dir, &format!("restore {backup} --after-epoch 0"));
    for host in venue.cluster.nodes_by_host().into_keys() {
        succeed(venue.cluster.folder.host(host).path(), &format!("restore {backup}"));
    }
    venue.start(|_| true);
    venue.await_shards(2);
    assert_eq!(venue.account().0, "98");
    venue.verify_the_whole_record("afterwards");
}
