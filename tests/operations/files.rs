//! A node whose own files are of no use.

use std::path::PathBuf;
use std::process::Command;
use std::{fs, io};

use tidewater_config::{Folder, HostList};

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
