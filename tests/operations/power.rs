//! What must be on the disk before a power cut.

use std::fs::{self, File};
use std::process::Command;

use crate::deployment::{host, init};
use crate::support::{Running, command, eventually};

/// Preloaded into a node, this prints the path of all that it syncs.
const SPY: &str = r#"
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(1, "%s\n", path);
    return syscall(SYS_fsync, fd);
}
"#;

#[test]
fn a_node_syncs_the_configuration_that_was_copied_to_it_before_it_stores_anything() {
    let dir = tempfile::tempdir().unwrap();
    let dir = &dir.path().canonicalize().unwrap();
    // It runs beside other tests, none of which has these hosts.
    let folder = init(dir, [70, 71, 72, 73, 74, 75, 76]).folder.host(&host(70));
    fs::write(dir.join("spy.c"), SPY).unwrap();
    let compiled =
        Command::new("cc").args(["-shared", "-fPIC", "spy.c", "-o", "spy.so"]).current_dir(dir).status();
    assert!(compiled.unwrap().success());
    let mut node = command(folder.path(), "node primary-0");
    node.env("LD_PRELOAD", dir.join("spy.so")).stdout(File::create(dir.join("synced")).unwrap());
    let _running = Running(node.spawn().unwrap());

    let synced = || fs::read_to_string(dir.join("synced")).unwrap();
    eventually("its first data", || synced().contains("/data/primary-0"));
    let synced = synced();
    let before: Vec<&str> = synced.lines().take_while(|path| !path.contains("/data/primary-0")).collect();
    let certs = ["primary-0.pem", "primary-0.key", "executor-0.pem", "executor-0.key", "."];
    let names = certs.map(|name| format!("certs/{name}"));
    for name in names.iter().map(String::as_str).chain(["cluster.toml", "ca.pem", ".", "..", "../.."]) {
        let path = dir.join(folder.path()).join(name).canonicalize().unwrap();
        assert!(before.contains(&path.to_str().unwrap()), "{name} is not in {before:?}");
    }
}
