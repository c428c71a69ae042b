//! There is one history: restores, forced starts, lost volumes and machines that come back.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::Value;
use tidewater_config::{Address, ClusterFile, Folder};
use tidewater_types::{Epoch, GatewayId, Height, NodeId, ReplicaId, Shard};

use crate::clock::{DAY_S, ahead};
use crate::deployment::{Deployment, host, in_replicas, init};
use crate::support::{
    Running, all_agree, await_status, command, eventually, fail, room_for_a_venue, succeed,
    succeed_patiently, verifies_up_to,
};

const MANUAL: &str = include_str!("../../docs/recovery.md");
const DO_NOT_RESTART: Option<i32> = Some(78);

pub fn primary(number: u8) -> NodeId {
    NodeId::Primary(ReplicaId(number))
}

impl Deployment {
    pub fn with_customer() -> Self {
        Self::new().and_customer()
    }

    fn and_customer(self) -> Self {
        for words in [
            "keygen ann",
            "operator onboard ann",
            "operator open-account ann --deposit 100 --reference first",
        ] {
            succeed_patiently(self.dir.path(), words);
        }
        self
    }

    pub fn deposit(&self, amount: u32) {
        succeed(
            self.dir.path(),
            &format!("operator deposit 0 {amount} --reference {}", tidewater_types::client::fresh_key()),
        );
    }

    /// Ann's balance, and the height that it is of.
    pub fn account(&self) -> (String, Height) {
        let answer: Value =
            serde_json::from_str(&succeed(self.dir.path(), "account --as ann --account 0 --json")).unwrap();
        let view = answer.get("account").unwrap_or(&answer);
        (view["balance"].as_str().unwrap().to_owned(), Height(view["height"].as_u64().unwrap()))
    }

    pub fn await_problem(&self, words: &str) {
        await_status(self.dir.path(), |status| status["problems"].to_string().contains(words));
    }

    pub fn await_marks(&self) {
        eventually("every primary's mark", || {
            let is_marked = |number| {
                fs::read_dir(self.folder_of(primary(number)).marks(primary(number))).unwrap().count() == 2
            };
            (0..7).all(is_marked)
        });
    }

    pub fn assert_no_venue_begins(&self) {
        // Seven that hear each other would have made a venue long before each has said so twenty times.
        for _ in 0..20 {
            let status = await_status(self.dir.path(), |it| {
                it["problems"].to_string().contains("7 of 7 replicas are in reach")
            });
            assert!(
                status["replicas"]
                    .as_array()
                    .unwrap()
                    .iter()
                    .all(|it| it["height"].as_u64().unwrap_or(0) == 0)
            );
        }
    }

    /// Copies the operator's cluster file to the hosts of the nodes that `reach` picks.
    pub fn hand_out(&self, reach: impl Fn(NodeId) -> bool) {
        let file = ClusterFile::load(&self.cluster.folder.cluster_file()).unwrap();
        self.cluster.nodes().filter(|&it| reach(it)).for_each(|it| file.save(&self.folder_of(it)).unwrap());
    }

    /// Runs a command in the operator's folder. It would also write to the hosts' folders inside that, in which nodes run here, so it
    /// gets a copy without them.
    pub fn plan(&self, words: &str) -> String {
        let hosts = self.dir.path().join("hosts");
        let aside = tempfile::tempdir().unwrap();
        let entries = || fs::read_dir(self.dir.path()).unwrap().map(|it| it.unwrap().path());
        for path in entries().filter(|it| *it != hosts && it.extension().is_none_or(|it| it != "log")) {
            copy(&path, aside.path());
        }
        let said = succeed(aside.path(), words);
        for name in fs::read_dir(aside.path()).unwrap().map(|it| it.unwrap().file_name()) {
            if name == "cluster.toml" || name.to_string_lossy().starts_with('.') {
                fs::copy(aside.path().join(&name), self.dir.path().join(&name)).unwrap();
            }
        }
        said
    }

    /// Plans a forced start from these stopped `survivors`, and carries it out on them and on the `lost` that take part.
    pub fn force(&self, survivors: &[u8], lost: &[u8]) {
        let others = (0..7).filter(|it| !survivors.contains(it)).map(|it| it.to_string());
        self.plan(&format!("force-start --after-epoch 0 --lost {}", Vec::from_iter(others).join(",")));
        let replicas = [survivors, lost].concat();
        self.hand_out(|node| node.replica().is_none() || in_replicas(&replicas)(node));
        replicas.iter().for_each(|&it| _ = succeed(self.folder_of(primary(it)).path(), "force-start"));
    }

    /// Forces a start from the first four primaries, which are stopped. The operator's clock and theirs have the same `env`.
    fn force_four_with(&mut self, env: &[(&str, &str)]) {
        let survivors = [0, 1, 2, 3];
        let words = "force-start --after-epoch 0 --lost 4,5,6";
        assert!(command(self.dir.path(), words).envs(env.iter().copied()).output().unwrap().status.success());
        survivors.iter().for_each(|&it| _ = succeed(self.folder_of(primary(it)).path(), "force-start"));
        self.start_with(|node| survivors.iter().any(|&it| node == primary(it)), env);
    }

    /// Follows the commands under `heading` in the manual, on the hosts of the nodes that `reach` picks.
    pub fn follow_manual(&mut self, heading: &str, reach: impl Fn(NodeId) -> bool) {
        let script = MANUAL.split(heading).nth(1).unwrap().split("```").nth(1).unwrap();
        let mut hosts: Vec<PathBuf> =
            self.cluster.nodes().filter(|&it| reach(it)).map(|it| self.folder_of(it).path().into()).collect();
        hosts.sort();
        hosts.dedup();
        let dir = self.dir.path().to_owned();
        for line in script.lines().skip(1).filter(|line| !line.starts_with('#')) {
            let line = line.replace("/backups", dir.to_str().unwrap()).replace("--dir venue", "--dir .");
            match line.split_once(' ').unwrap() {
                ("systemctl", "stop 'tidewater@*'") => self.stop(&reach),
                ("systemctl", "start --all 'tidewater@*'") => self.start(&reach),
                ("scp", "operator:venue/cluster.toml /var/lib/tidewater/cluster.toml") => {
                    hosts.iter().for_each(|host| {
                        _ = fs::copy(dir.join("cluster.toml"), host.join("cluster.toml")).unwrap()
                    });
                }
                ("tidewater", words) if words.contains("/var/lib/tidewater") => {
                    hosts
                        .iter()
                        .for_each(|host| _ = succeed(host, &words.replace("/var/lib/tidewater", ".")));
                }
                ("tidewater", words) if words.starts_with("force-start") => _ = self.plan(words),
                ("tidewater", words) => _ = succeed(&dir, words),
                _ => panic!("the manual has a step that this test lacks: {line}"),
            }
        }
    }
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

/// Runs a node that must give up by itself, and returns its last words.
fn gives_up(folder: &Path, node: NodeId) -> String {
    let log = tempfile::NamedTempFile::new().unwrap();
    let mut process =
        Running(command(folder, &format!("node {node}")).stderr(log.reopen().unwrap()).spawn().unwrap());
    eventually(&format!("{node} give up"), || process.0.try_wait().unwrap().is_some());
    let log = fs::read_to_string(log).unwrap();
    assert_eq!(process.0.wait().unwrap().code(), DO_NOT_RESTART, "{log}");
    log.lines().rfind(|line| line.contains("ERROR")).unwrap().to_owned()
}

#[test]
fn the_manuals_restore_holds_against_a_host_that_was_out_of_reach() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    venue.follow_manual("## Back up", in_replicas(&[4]));
    let mut watch = command(&dir, "watch account --as ann --account 0");
    let mut watch = Running(watch.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap());
    let mut shown = BufReader::new(watch.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    shown.next().unwrap();
    venue.deposit(1_000_000);
    shown.find(|line| line.contains("1000000")).unwrap();
    let (_, undone) = venue.account();
    // A later backup puts the deposit in the archive, and elections give the abandoned chain a high term.
    succeed(venue.folder_of(primary(0)).path(), "backup later");
    for _ in 0..2 {
        venue.stop(|node| node.replica().is_some());
        venue.start(|node| node.replica().is_some());
        await_status(&dir, all_agree);
    }

    // The seventh replica and the gateway's host are out of reach, and run on.
    venue.follow_manual("## Restore", in_replicas(&[0, 1, 2, 3, 4, 5]));
    await_status(&dir, all_agree);
    venue.deposit(7);
    let (balance, height) = venue.account();
    assert_eq!((balance.as_str(), height.epoch()), ("107", Epoch(10)));
    let complaint = std::io::read_to_string(watch.0.stderr.take().unwrap()).unwrap();
    assert!(complaint.contains("epoch that has ended"), "{complaint}");
    assert!(fail(&dir, &format!("block {undone} --as operator")).contains("epoch"));

    venue.stop(|_| true);
    let host = venue.folder_of(primary(0));
    assert!(fail(host.path(), "restore ../../monday").contains("has already run in epoch 10"));
    venue.start(|_| true);
    await_status(&dir, all_agree);
    assert_eq!(venue.account().0, "107");
    let discarded = succeed(host.path(), "verify data/executor-0/discarded-epoch-0");
    assert!(discarded.contains("blocks 1 to "), "{discarded}");
    assert!(venue.folder_of(primary(6)).data(primary(6)).join("discarded-epoch-0").exists());
    succeed(venue.folder_of(primary(6)).path(), "backup afterwards");
    assert!(succeed(venue.folder_of(primary(6)).path(), "verify afterwards").contains("blocks 1 to "));
    // A backup that fails leaves nothing to be taken for one, or to be in the way of the next.
    let stray =
        host.path().join("data/executor-0/discarded-epoch-0/records-0000000099999998-0000000099999999");
    fs::write(&stray, "damaged").unwrap();
    assert!(
        fail(host.path(), "backup undone --from data/executor-0/discarded-epoch-0").contains("is damaged")
    );
    fs::remove_file(stray).unwrap();
    succeed(host.path(), "backup undone --from data/executor-0/discarded-epoch-0");
    assert!(succeed(host.path(), "verify undone").contains("blocks 1 to "));
    eventually("the whole history on the replica that came back", || {
        verifies_up_to(venue.folder_of(primary(6)).path(), "data/executor-6", "10000")
    });
}

#[test]
fn folders_that_are_put_back_by_hand_are_refused_and_the_command_restores_them() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    await_status(&dir, all_agree);
    venue.stop(|node| node == primary(4));
    for worker in [0, 1].map(|shard| NodeId::Worker(ReplicaId(4), Shard(shard))) {
        let complete = format!("tidewater_missing_batches{{node=\"{worker}\"}} 0.0");
        eventually("a worker with every batch", || venue.admin(worker, "metrics").1.contains(&complete));
    }
    venue.stop(in_replicas(&[4]));
    let source = venue.folder_of(primary(4));
    assert!(succeed(source.path(), "backup ../../stopped").contains("and its logs"));
    copy(&source.path().join("data"), &dir.join("monday"));
    venue.deposit(1_000);
    venue.stop(|_| true);

    let (host, copied) = (venue.folder_of(primary(0)), dir.join("monday/primary-4"));
    fs::remove_dir_all(host.data(primary(0))).unwrap();
    copy(&copied, &host.data(primary(0)));
    assert!(gives_up(host.path(), primary(0)).contains("tidewater restore"));
    let owner = format!("owner-primary-4-of-{:.16}", venue.cluster.venue_id());
    fs::remove_file(host.data(primary(0)).join(owner)).unwrap();
    assert!(gives_up(host.path(), primary(0)).contains("tidewater restore"));
    assert!(fail(host.path(), "restore ../../monday").contains("operator's folder first"));

    for epoch in [10, 20] {
        venue.follow_manual("## Restore", |_| true);
        await_status(&dir, all_agree);
        let (balance, height) = venue.account();
        assert_eq!((balance.as_str(), height.epoch()), ("100", Epoch(epoch)));
        venue.deposit(5);
        fs::remove_dir_all(dir.join("monday")).unwrap();
        copy(&dir.join("stopped"), &dir.join("monday"));
    }
    let log = fs::read_dir(dir.join("monday/logs/primary")).unwrap().next().unwrap().unwrap().path();
    fs::write(log, "damaged").unwrap();
    assert_eq!(command(&dir, "verify monday").output().unwrap().status.code(), Some(1));
    assert!(fail(&dir, "restore monday --after-epoch 20").contains("has changed since it was backed up"));
}

/// The host list says that only replica 0 has moved, but each machine has the address of the next.
#[test]
fn machines_that_get_each_others_addresses_make_no_new_venue() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    venue.await_marks();
    venue.stop(|_| true);
    venue.cluster = init(venue.dir.path(), [7, 1, 2, 3, 4, 5, 6]);
    for number in (0..7).rev() {
        for name in ["data", "marks"] {
            let at = |number| venue.cluster.folder.host(&host(number)).path().join(name);
            fs::rename(at(number), at(number + 1)).unwrap();
        }
    }
    // The last is a new machine, which knows nothing of the venue.
    for name in ["data", "marks"] {
        fs::remove_dir_all(venue.cluster.folder.host(&host(7)).path().join(name)).unwrap();
    }
    venue.start(|_| true);
    venue.assert_no_venue_begins();
}

#[test]
fn retired_removed_and_duplicate_nodes_are_shut_out_of_a_running_venue() {
    // A clone rightly takes the place of a node that has fallen silent, which a stall would look like.
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::outlasting_stalls().and_customer());
    let (dir, retired) = (venue.dir.path().to_owned(), venue.folder_of(primary(6)));
    venue.stop(in_replicas(&[6]));
    venue.cluster = init(&dir, [0, 1, 2, 3, 4, 5, 60]);
    venue.start(in_replicas(&[6]));
    await_status(&dir, all_agree);
    let (worker, gateway) = (NodeId::Worker(ReplicaId(6), Shard(0)), NodeId::Gateway(GatewayId(0)));
    for node in [primary(6), worker] {
        assert!(gives_up(retired.path(), node).contains("another machine has replaced it"));
    }

    // A clone has the right certificate, and its own address in its own cluster file.
    let clone = Folder::new(dir.join("clone"));
    fs::create_dir(clone.path()).unwrap();
    for from in [venue.folder_of(worker), venue.folder_of(gateway)] {
        [from.path().join("certs"), from.ca_certificate()].iter().for_each(|it| copy(it, clone.path()));
    }
    let mut file = venue.cluster.clone();
    let (replica, entry) = (&mut file.replicas[6], &mut file.gateways[0]);
    let tidewater_config::Worker { address, admin } = &mut replica.workers[0];
    let own = [&mut replica.primary, &mut replica.executor, &mut replica.admin, address, admin];
    for (port, address) in
        (7000..).zip(own.into_iter().chain([&mut entry.clients, &mut entry.http, &mut entry.admin]))
    {
        *address = Address::new(&host(61), port).unwrap();
    }
    file.save(&clone).unwrap();
    std::thread::scope(|scope| {
        for node in [primary(6), worker, gateway] {
            let path = clone.path();
            scope.spawn(move || {
                assert!(gives_up(path, node).contains("another process is running as the same node"))
            });
        }
    });
    await_status(&dir, all_agree);
    venue.deposit(1);

    // The follower's own host keeps the old file, as a stolen machine would.
    let follower = venue.cluster.processes().last().unwrap();
    let file = ClusterFile { followers: Vec::new(), ..venue.cluster.clone() };
    (0..7).for_each(|number| file.save(&venue.folder_of(primary(number))).unwrap());
    venue.await_problem("it is not in the cluster file");
    eventually("its last link end", || {
        venue.admin(follower, "metrics").1.contains(&format!("tidewater_links{{node=\"{follower}\"}} 0.0"))
    });
}

/// The step of the clocks stands for a day in which the venue went on.
#[test]
fn the_backup_of_a_replica_that_the_venue_has_long_left_behind_is_kept_and_fails() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let (dir, host) = (venue.dir.path().to_owned(), venue.folder_of(primary(4)));
    succeed(host.path(), "backup ../../running");
    venue.stop(|node| matches!(node, NodeId::Primary(_)));
    succeed(host.path(), "backup ../../stopped");

    let env = ahead(&dir, DAY_S);
    let env = env.each_ref().map(|(name, value)| (*name, value.as_str()));
    venue.force_four_with(&env);
    await_status(&dir, |status| status["orders"]["cause"] == "no_market");
    eventually("the new epoch", || venue.account().1.epoch() == Epoch(1));
    assert!(fail(host.path(), "backup ../../late").contains("behind the venue"));
    succeed(&dir, "verify late");
}

#[test]
fn a_forced_start_follows_the_wall_clocks_and_keeps_the_keys_and_blocks_of_both_epochs_apart() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    let ran = succeed(&dir, "withdraw 1 --as ann --json");
    let key = serde_json::from_str::<Value>(&ran).unwrap()["key"].as_str().unwrap().to_owned();

    let is_primary = |node| matches!(node, NodeId::Primary(_));
    venue.stop(is_primary);
    // A node that hears of the new epoch as it is told to stop must not start afresh.
    let stopping = NodeId::Worker(ReplicaId(6), tidewater_types::Shard(0));
    let pid = venue.nodes[&stopping].0.id().to_string();
    let signal =
        |name| assert!(Command::new("sh").args(["-c", "kill $0 $1", name, &pid]).status().unwrap().success());
    signal("-STOP");
    let env = ahead(&dir, DAY_S);
    let env = env.each_ref().map(|(name, value)| (*name, value.as_str()));
    let is_forced = |node| is_primary(node) && in_replicas(&[0, 1, 2, 3])(node);
    venue.force_four_with(&env);
    await_status(&dir, |status| status["orders"]["cause"] == "no_market");
    eventually("the new epoch", || venue.account().1.epoch() == Epoch(1));
    venue.start_with(|node| is_primary(node) && !is_forced(node), &env);
    ["-TERM", "-CONT"].into_iter().for_each(signal);
    eventually("its exit", || venue.nodes.get_mut(&stopping).unwrap().0.try_wait().unwrap().is_some());
    venue.start(|node| node == stopping);
    await_status(&dir, all_agree);
    eventually("a key of the new time that runs", || {
        command(&dir, "withdraw 2 --as ann").output().unwrap().status.success()
    });
    assert_eq!(venue.account().0, "97");
    assert!(succeed(&dir, &format!("fate {key} --as ann --json")).contains("\"ran\""));

    let ran = serde_json::from_str::<Value>(&succeed(&dir, "withdraw 3 --as ann --json")).unwrap();
    for key in [&key, ran["key"].as_str().unwrap()] {
        assert!(succeed(&dir, &format!("fate {key} --as operator --json")).contains("\"ran\""));
        assert!(succeed(&dir, &format!("operator trace {key}")).contains("withdraw"));
    }

    // The same number in the epoch before names no block.
    let height = Height(ran["outcome"]["height"].as_u64().unwrap());
    let host = venue.folder_of(primary(0));
    let export = |from: Height| format!("export data/executor-0 --from {from} --to {height} --out tables");
    eventually("the block in the archive", || {
        command(host.path(), &export(height)).output().unwrap().status.success()
    });
    let undone = command(host.path(), &export(height.in_epoch(Epoch(0)))).output().unwrap();
    assert!(String::from_utf8_lossy(&undone.stderr).contains("no block has the height"), "{undone:?}");
    succeed(host.path(), &format!("verify data/executor-0 --from {height} --to {height}"));
    for (from, to) in [(height.in_epoch(Epoch(0)), height), (height, height.in_epoch(Epoch(10)))] {
        let complaint = fail(host.path(), &format!("verify data/executor-0 --from {from} --to {to}"));
        assert!(complaint.contains(&format!("has {height} in its place")), "{complaint}");
    }
}
