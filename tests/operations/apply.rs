//! `tidewater apply`, on hosts that each run from a copy of their folder.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};

use tidewater_cluster::Delivery;
use tidewater_config::{ClusterFile, Folder, HostFiles, NamedEpoch, tls};
use tidewater_types::release::Release;
use tidewater_types::{Epoch, GatewayId, NodeId, ReplicaId};

use crate::deployment::{Deployment, host, in_replicas};
use crate::last_release::binary_of;
use crate::support::{Running, all_agree, await_status, command, room_for_a_venue, succeed};

const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));
const PRIMARY: NodeId = NodeId::Primary(ReplicaId(2));
pub const DONE: i32 = 0;
pub const REFUSED: i32 = 2;
pub const UNFINISHED: i32 = 3;

fn expect(dir: &Path, flags: &str, code: i32, words: &[&str]) {
    let Output { status, stdout, stderr } =
        command(dir, format!("apply hosts.toml {flags}").trim()).output().unwrap();
    let said = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert!(
        status.code() == Some(code) && words.iter().all(|it| said.contains(it)),
        "{flags}: {status}: {said}"
    );
}

impl Deployment {
    pub fn apply(&mut self, flags: &str, code: i32, words: &[&str]) {
        let before = self.settings();
        expect(self.dir.path(), flags, code, words);
        assert!(code != REFUSED && !flags.contains("--dry-run") || before == self.settings(), "{flags}");
        self.cluster = ClusterFile::load(&self.cluster.folder.cluster_file()).unwrap();
    }

    /// The cluster file and the authorities, of the operator and of each host.
    fn settings(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let folders =
            self.cluster.processes().map(|it| self.folder_of(it)).chain([self.cluster.folder.clone()]);
        let paths = folders
            .flat_map(|it| [it.cluster_file(), it.ca_certificate()])
            .chain([self.cluster.folder.ca_key()]);
        paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
    }

    pub fn edit(&self, old: &str, new: &str) {
        let path = self.dir.path().join("hosts.toml");
        let list = fs::read_to_string(&path).unwrap();
        assert!(list.contains(old), "{list}");
        fs::write(path, list.replacen(old, new, 1)).unwrap();
    }

    fn move_host(&self, from: u8, to: u8) {
        self.edit(&format!("'{}'", host(from)), &format!("'{}'", host(to)));
    }

    pub fn await_success(&self) {
        await_status(self.dir.path(), |status| all_agree(status) && status["problems"][0].is_null());
    }
}

#[test]
fn three_replicas_move_once_the_other_four_are_sound() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_copies());
    venue.apply("", DONE, &["no new change", "All 23 processes"]);
    venue.stop(in_replicas(&[6]));
    (0..3).for_each(|at| venue.move_host(at, 50 + at));
    venue.apply("", REFUSED, &["would stop the venue", "primary-6"]);
    venue.start(in_replicas(&[6]));
    venue.await_success();
    venue.apply("--dry-run", DONE, &["primary-0 has moved", "nothing has changed"]);

    // The files are written while the venue could spare the machines, and by the time of `apply` it cannot.
    succeed(venue.dir.path(), "init hosts.toml --dir .");
    venue.stop(in_replicas(&[6]));
    venue.apply("", REFUSED, &["would stop the venue", "primary-6"]);
    venue.cluster = ClusterFile::load(&venue.cluster.folder.cluster_file()).unwrap();
    venue.start(in_replicas(&[6]));
    await_status(venue.dir.path(), |status| status["ready_nodes"] == 4 * 4 + 2);

    let advice = format!("to {}, and there start primary-1 worker-1-0 worker-1-1", host(51));
    venue.apply("", UNFINISHED, &["5 of 8 hosts", &advice]);
    venue.set_capacity(111_000);
    (50..53).for_each(|at| venue.copy_to(&host(at)));
    venue.start(in_replicas(&[0, 1, 2]));
    venue.await_success();
    venue.apply("", DONE, &["All 23 processes"]);
}

#[test]
fn edits_that_would_stop_trading_or_lose_history_are_refused() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_copies());
    venue.move_host(100, 101);
    venue.apply("", REFUSED, &["No other gateway for traders is ready"]);
    venue.move_host(101, 100);

    // The archive has every block, until it moves.
    venue.edit("history = { ", "history = { discard_beyond_mb = 500, ");
    venue.apply("--dry-run", DONE, &["history.discard_beyond_mb: not set becomes 500"]);
    venue.edit(&format!("'{}', archive", host(100)), &format!("'{}', archive", host(101)));
    venue.apply("", REFUSED, &["shuts out the archive follower-0", "--lose-history"]);
    venue.apply("--dry-run --lose-history", DONE, &["follower-0 has moved"]);
    venue.move_host(101, 100);
    venue.edit("discard_beyond_mb = 500, ", "");

    // As if a forced start had been planned in an outage, which then ended by itself.
    let epoch = Some(NamedEpoch { number: Epoch(1), id: 7, ..NamedEpoch::default() });
    ClusterFile { epoch, ..venue.cluster.clone() }.save_for_all_hosts().unwrap();
    venue.apply("", REFUSED, &["keep-epoch"]);
}

#[test]
fn the_authority_is_replaced_with_no_restart_and_a_step_that_failed_is_finished_first() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_copies());
    let folder = venue.folder_of(PRIMARY);
    venue.apply("--authority switch --dry-run", REFUSED, &["`--authority add` first"]);
    venue.apply("--authority drop --dry-run", DONE, &["begin with `--authority add`"]);
    for (step, next, file) in
        [("add", "switch", folder.ca_certificate()), ("switch", "drop", folder.certificate(PRIMARY))]
    {
        let obstacle = file.with_extension("draft");
        fs::create_dir(&obstacle).unwrap();
        let failure = format!("{} did not take its files", host(2));
        venue.apply(&format!("--authority {step}"), UNFINISHED, &[&failure, "7 of 8 hosts"]);
        venue.apply(&format!("--authority {next}"), REFUSED, &["would cut off primary-2"]);
        // It starts from whatever the failure left.
        venue.stop(in_replicas(&[2]));
        venue.start(in_replicas(&[2]));
        await_status(venue.dir.path(), all_agree);
        fs::remove_dir(obstacle).unwrap();
        venue.apply("", DONE, &[]);
        venue.set_capacity(111_000);
    }
    venue.stop(in_replicas(&[2]));
    venue.apply("--authority drop", REFUSED, &["would cut off primary-2", "--without"]);
    venue.apply(&format!("--authority drop --without {}", host(2)), DONE, &["was left out"]);
    venue.start(in_replicas(&[2]));
    await_status(venue.dir.path(), all_agree);
    venue.apply("", DONE, &["All 23 processes"]);
    venue.await_success();
    venue.set_capacity(222_000);
    venue.nodes.values_mut().for_each(|node| assert_eq!(node.0.try_wait().unwrap(), None));
}

#[test]
fn it_names_the_nodes_that_must_restart_or_start_and_reaches_them_on_their_old_ports() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_copies());
    let added = format!("gateway = [{{ number = 1, home = 2, host = '{}', private = true }}, ", host(2));
    venue.edit("gateway = [", &added);
    venue.apply("", UNFINISHED, &[&format!("On {}, which has its files, start gateway-1", host(2))]);
    venue.start(|node| node == NodeId::Gateway(GatewayId(1)));
    venue.await_success();
    venue.apply("", DONE, &["All 24 processes"]);

    venue.edit("shards = 2", "shards = 2\nfirst_port = 7100");
    let restart = format!("On {}, restart primary-6 worker-6-0 worker-6-1", host(6));
    venue.apply("", UNFINISHED, &["8 of 8 hosts", &restart]);
    venue.apply("", UNFINISHED, &["8 of 8 hosts", &restart]);
    venue.stop(|_| true);
    venue.start(|_| true);
    venue.await_success();
    venue.apply("", DONE, &["none has to restart"]);

    // Whoever has the old key must not be sent the new one.
    let key = venue.folder_of(PRIMARY).certificate_key(PRIMARY);
    let old_key = fs::read(&key).unwrap();
    venue.apply(
        &format!("--replace {}", host(2)),
        UNFINISHED,
        &[&format!("to {}, and there start", host(2))],
    );
    assert_eq!(fs::read(&key).unwrap(), old_key);
}

#[test]
fn the_leader_moves_to_the_region_that_the_list_names_and_the_last_release_reads_that_file() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_copies());
    venue.edit("[[2]]", "[[0, 2, 2], [2, 0, 2], [2, 2, 0]]");
    for (number, region) in [(3, 1), (4, 1), (5, 2), (6, 2)] {
        venue.edit(
            &format!("number = {number}, region = 0"),
            &format!("number = {number}, region = {region}"),
        );
    }
    venue.apply("", UNFINISHED, &["regions: [0, 0, 0, 0, 0, 0, 0] becomes [0, 0, 0, 1, 1, 2, 2]", "restart"]);
    await_status(venue.dir.path(), |status| status["warnings"].to_string().contains("22 more must restart"));
    venue.stop(|_| true);
    venue.start(|_| true);
    venue.await_success();

    for (old, region) in [("shards = 2", 2), ("shards = 2\nleader_region = 2", 1)] {
        venue.edit(old, &format!("shards = 2\nleader_region = {region}"));
        venue.apply("", DONE, &[&format!("becomes {region}"), "none has to restart"]);
        await_status(venue.dir.path(), |status| {
            status["replicas"]
                .as_array()
                .unwrap()
                .iter()
                .any(|it| it["state"] == "leader" && it["region"] == region)
        });
    }
    for old in [Release::BeforeLast, Release::Last].map(binary_of) {
        let said = Command::new(old).args(["status", "--dir"]).arg(venue.dir.path()).output().unwrap();
        assert!(String::from_utf8_lossy(&said.stdout).contains("nodes are ready"), "{said:?}");
    }
    venue.edit("leader_region = 1", "leader_region = 3");
    venue.apply("", REFUSED, &["must be a region that has a replica"]);
}

#[test]
fn a_node_takes_only_a_fresh_delivery_that_the_authority_has_signed() {
    let (_turn, venue) = (room_for_a_venue(), Deployment::with_copies());
    let (cluster, before) = (&venue.cluster, venue.settings());
    let url = |node| format!("http://{}{}", cluster.admin_address(node), Delivery::PATH);
    let post = |node, delivery: &Delivery| {
        let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
        let request = agent.post(url(node)).header("content-type", "application/json");
        request.send(serde_json::to_string(delivery).unwrap()).unwrap().status().as_u16()
    };
    let signed_in = |folder: &Folder| {
        let mut files = HostFiles::read(cluster, cluster.host(PRIMARY)).unwrap();
        files.cluster += "# delivered\n";
        let ticket = serde_json::from_str(&venue.admin(PRIMARY, "delivery").1).unwrap();
        let mut delivery = Delivery { files, ticket, signature: String::new() };
        delivery.signature = tls::sign_decree(folder, &delivery.text(cluster, PRIMARY)).unwrap();
        delivery
    };

    let monitor = cluster.folder.secrets().join("monitor.pem");
    tls::monitor_config(cluster).unwrap();
    let monitors_key = fs::read_to_string(monitor)
        .unwrap()
        .split_inclusive("-----END CERTIFICATE-----")
        .last()
        .unwrap()
        .to_owned();
    for key in [monitors_key, fs::read_to_string(venue.folder_of(GATEWAY).certificate_key(GATEWAY)).unwrap()]
    {
        let dir = tempfile::tempdir().unwrap();
        let other = Folder::new(dir.path());
        cluster.save(&other).unwrap();
        expect(dir.path(), "", REFUSED, &["Only the authority's key"]);
        fs::create_dir(other.secrets()).unwrap();
        fs::write(other.ca_key(), key).unwrap();
        assert_eq!(post(PRIMARY, &signed_in(&other)), 403);
    }
    let (good, mut altered) = (signed_in(&cluster.folder), signed_in(&cluster.folder));
    altered.files.cluster += "# altered\n";
    assert_eq!(post(PRIMARY, &altered), 403);
    assert_eq!(post(GATEWAY, &good), 403);
    assert!(before == venue.settings());

    assert_eq!(post(PRIMARY, &good), 200);
    assert!(before != venue.settings());
    expect(venue.dir.path(), "", DONE, &[]);
    assert_eq!(post(PRIMARY, &good), 403);
    assert!(before == venue.settings());
}

#[test]
fn a_node_of_an_earlier_release_is_named_and_nothing_changes() {
    refuses_beside(Release::BeforeLast, "release 0.5.0");
    refuses_beside(Release::Last, "release 0.6.0");
}

fn refuses_beside(release: Release, name: &str) {
    let dir = tempfile::tempdir().unwrap();
    let cluster = crate::deployment::init(dir.path(), [0, 1, 2, 3, 4, 5, 6]);
    let mut old = Command::new(binary_of(release));
    old.args(["node", "gateway-0", "--dir"]).arg(cluster.folder.host(cluster.host(GATEWAY)).path());
    expect(dir.path(), "", REFUSED, &["no node answers"]);
    let _gateway = Running(old.env("TIDEWATER_FRUGAL", "1").stderr(Stdio::null()).spawn().unwrap());
    await_status(dir.path(), |status| status["builds"][0].is_object());
    expect(dir.path(), "--authority add", REFUSED, &[name, "runs on gateway-0", "by hand"]);
    assert!(!cluster.folder.secrets().join("ca.next.key").exists());
}

#[test]
fn the_unit_lets_a_node_write_the_folder_that_it_runs_from() {
    let unit = include_str!("../../deploy/tidewater@.service");
    let setting = |key| unit.lines().filter_map(move |line| line.strip_prefix(key));
    let folder = setting("ExecStart=").next().unwrap().split_once("--dir ").unwrap().1;
    assert!(setting("ReadWritePaths=").any(|paths| paths.split(' ').any(|it| it == folder)));
    assert_eq!(setting("ReadOnlyPaths=").count() + setting("InaccessiblePaths=").count(), 0);
}
