//! The files that `init` writes, and a node whose own are of no use.

use std::path::PathBuf;
use std::process::Command;
use std::{fs, io};

use tidewater_config::{Folder, HostList};

use crate::deployment::host;
use crate::support::{fail, succeed};

const INIT: &str = "init hosts.toml --dir .";

/// Starts a gateway with each of its files spoilt in turn.
fn assert_exits_with(code: i32, spoil: impl Fn(PathBuf) -> io::Result<()>) {
    for file in ["cluster.toml", "ca.pem", "certs/gateway-1.key", "certs/gateway-1.pem"] {
        let folder = tempfile::tempdir().unwrap();
        let list = folder.path().join("hosts.toml");
        fs::write(&list, include_str!("../../deploy/hosts.toml").replace("\"10.", "\"127.")).unwrap();
        let cluster = HostList::load(&list).unwrap().provision(&Folder::new(folder.path())).unwrap();
        let host = cluster.folder.host("127.0.1.30");
        spoil(host.path().join(file)).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        let output = command.args(["node", "gateway-1", "--dir"]).arg(host.path()).output().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(code) && log.starts_with('{') && log.contains(file),
            "{file}: {log}"
        );
    }
}

#[test]
fn a_node_that_cannot_use_its_files_asks_for_a_person() {
    assert_exits_with(78, |path| fs::write(path, ""));
}

#[test]
fn a_node_whose_files_the_system_will_not_read_may_be_started_again() {
    assert_exits_with(1, |path| fs::remove_file(&path).and_then(|()| fs::create_dir(path)));
}

#[test]
fn a_key_that_could_not_be_written_leaves_no_file_under_its_name() {
    let dir = tempfile::tempdir().unwrap();
    let mut no_room = Command::new("sh");
    no_room.args(["-c", "ulimit -f 0; exec \"$0\" keygen carol", env!("CARGO_BIN_EXE_tidewater")]);
    assert!(!no_room.env("TIDEWATER_DIR", dir.path()).output().unwrap().status.success());
    assert!(Folder::new(dir.path()).secrets().exists());
    crate::support::succeed(dir.path(), "keygen carol");
}

#[test]
fn init_numbers_a_list_and_gives_the_steps_that_shut_out_a_public_gateways_key() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("hosts.toml");
    fs::write(&path, include_str!("../../crates/formats/config/tests/released/hosts.toml")).unwrap();
    let init = |flags: &str| crate::support::succeed(dir.path(), &format!("init hosts.toml --dir .{flags}"));
    assert!(init("").contains("hosts.toml now has every node"));
    let remove = |line: &str| {
        let list = fs::read_to_string(&path).unwrap();
        assert!(list.contains(line), "{list}");
        fs::write(&path, list.replace(line, "")).unwrap();
        init("")
    };
    assert!(
        !remove(r#"{ number = 4, home = 3, host = "10.0.1.10", private = true },"#).contains("--authority")
    );
    let removed = remove(r#"{ number = 1, home = 3, host = "10.0.1.30" },"#);
    for (said, gateway) in [(removed, "gateway-1"), (init(" --replace 10.0.2.30"), "gateway-2")] {
        let steps =
            ["add", "switch", "drop"].map(|it| format!("tidewater init hosts.toml --dir . --authority {it}"));
        assert!(
            said.contains(&format!("old key of {gateway} ")) && steps.iter().all(|it| said.contains(it)),
            "{said}"
        );
    }
}

#[test]
fn a_node_whose_disk_is_not_mounted_yet_may_be_started_again() {
    let dir = tempfile::tempdir().unwrap();
    let output = crate::support::command(dir.path(), "node gateway-1").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("cluster.toml: No such file"));
    assert_eq!(output.status.code(), Some(1));
}

/// A venue that does not run, and a way to edit its host list.
fn planned_venue() -> (tempfile::TempDir, impl Fn(&str, &str)) {
    let dir = tempfile::tempdir().unwrap();
    crate::deployment::init(dir.path(), [0, 1, 2, 3, 4, 5, 6]);
    let path = dir.path().join("hosts.toml");
    (dir, move |old, new| fs::write(&path, fs::read_to_string(&path).unwrap().replace(old, new)).unwrap())
}

#[test]
fn init_counts_the_replicas_that_earlier_runs_shut_out_until_they_are_seen_to_run() {
    let (dir, _) = planned_venue();
    let replace = |numbers: [u8; 2]| format!("{INIT} --replace {}", numbers.map(host).join(" --replace "));
    succeed(dir.path(), &replace([3, 4]));
    assert!(fail(dir.path(), &replace([5, 6])).contains("replicas [3, 4]"));
    succeed(dir.path(), &replace([4, 5]));
    succeed(dir.path(), &(replace([5, 6]) + " --stopped"));
    succeed(dir.path(), &replace([6, 100]));
}

#[test]
fn a_refused_init_takes_no_step_of_the_authority() {
    let (dir, _) = planned_venue();
    fail(dir.path(), &format!("{INIT} --authority add --replace mistyped"));
    assert!(fail(dir.path(), &format!("{INIT} --authority switch")).contains("`--authority add` first"));
}

#[test]
fn a_retiring_worker_leaves_with_its_machine_and_holds_up_no_other_edit() {
    let (dir, edit) = planned_venue();
    edit("shards = 2", "shards = 1");
    edit(&format!("'{}'", host(3)), &format!("'{}'", host(9)));
    assert!(succeed(dir.path(), INIT).contains("worker-3-1 has moved"));
    let said = succeed(dir.path(), &format!("{INIT} --replace {}", host(100)));
    assert!(said.contains("gateway-0 has a new key") && !said.contains("is removed"), "{said}");
}

#[test]
fn init_repeats_what_an_interrupted_run_has_not_said() {
    let (dir, edit) = planned_venue();
    edit("open_admin = true", "open_admin = false");
    let mut unheard = crate::support::command(dir.path(), INIT);
    assert!(!unheard.stdout(fs::File::create("/dev/full").unwrap()).output().unwrap().status.success());
    assert!(succeed(dir.path(), INIT).contains("primary-0 has changed: restart it"));
    assert!(succeed(dir.path(), INIT).contains("No node has changed"));
    assert!(succeed(dir.path(), "init hosts.toml --dir mistyped").contains("a new venue"));
}
