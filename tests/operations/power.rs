//! What must be on the disk before a power cut.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use tidewater_types::{NodeId, ReplicaId};

use crate::deployment::{Deployment, host, init};
use crate::support::{Running, command, eventually, room_for_a_venue, succeed};

/// Preloaded into a node, this prints the path of all that it syncs, and the names that a folder then holds.
const SPY: &str = r#"
#include <dirent.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(1, "%s\n", path);
    DIR *folder = opendir(link);
    for (struct dirent *it; folder && (it = readdir(folder));) dprintf(1, "%s holds %s\n", path, it->d_name);
    if (folder) closedir(folder);
    return syscall(SYS_fsync, fd);
}
"#;

fn spy(dir: &Path) -> PathBuf {
    fs::write(dir.join("spy.c"), SPY).unwrap();
    let compiled =
        Command::new("cc").args(["-shared", "-fPIC", "spy.c", "-o", "spy.so"]).current_dir(dir).status();
    assert!(compiled.unwrap().success());
    dir.join("spy.so")
}

#[test]
fn a_node_syncs_the_configuration_that_was_copied_to_it_before_it_stores_anything() {
    let dir = tempfile::tempdir().unwrap();
    let dir = &dir.path().canonicalize().unwrap();
    // It runs beside other tests, none of which has these hosts.
    let folder = init(dir, [70, 71, 72, 73, 74, 75, 76]).folder.host(&host(70));
    let mut node = command(folder.path(), "node primary-0");
    node.env("LD_PRELOAD", spy(dir)).stdout(File::create(dir.join("synced")).unwrap());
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

#[test]
fn a_restore_syncs_every_name_that_it_leaves() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let (dir, host) = (venue.dir.path().to_owned(), venue.folder_of(NodeId::Primary(ReplicaId(4))));
    succeed(host.path(), "backup ../../monday");
    venue.stop(|_| true);
    succeed(&dir, "restore monday --after-epoch 0");
    let restore = command(host.path(), "restore ../../monday").env("LD_PRELOAD", spy(&dir)).output().unwrap();
    assert!(restore.status.success(), "{restore:?}");

    let synced = String::from_utf8(restore.stdout).unwrap();
    let inside = |folder: PathBuf| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let folders = ["marks", "data"].map(|name| host.path().join(name).canonicalize().unwrap());
    let restored =
        folders.into_iter().flat_map(inside).filter(|it| !it.to_str().unwrap().contains("gateway-"));
    let files: Vec<PathBuf> = restored.flat_map(inside).collect();
    assert!(files.iter().any(|file| file.ends_with("primary-4/stored-0")), "{files:?}");
    for file in files {
        let line =
            format!("{} holds {}\n", file.parent().unwrap().display(), file.file_name().unwrap().display());
        assert!(synced.contains(&line), "a power cut could lose {}", file.display());
    }
}
