//! A venue that copies its archive to a real S3-compatible server: SeaweedFS, on loopback.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Command, Stdio};
use std::{fs, io};

use tidewater_archive::Store;
use tidewater_config::{ClusterFile, Folder};
use tidewater_types::{Epoch, NodeId, ReplicaId};

use crate::support::{Running, all_agree, await_status, command, eventually, get, room_for_a_venue};
use crate::weed::{KEY_ID, SECRET, Server, URL};

impl Server<'_> {
    fn command(&self, dir: &Path, words: &str) -> Command {
        let mut command = command(dir, words);
        command.env("TIDEWATER_STORE", URL).env("AWS_ENDPOINT_URL", self.endpoint()).env("NO_PROXY", "*");
        command.env("AWS_ACCESS_KEY_ID", KEY_ID).env("AWS_SECRET_ACCESS_KEY", SECRET);
        command
    }

    /// What the command printed, if it succeeded.
    fn run(&self, dir: &Path, words: &str) -> Option<String> {
        let output = self.command(dir, words).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on the PATH"]
fn a_bucket_lists_in_order_takes_large_files_and_tells_failures_apart() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::new(folder.path(), 0);
    let _running = server.start();
    let (bucket, large) =
        (server.bucket(URL, SECRET), (0..35_000_000u32).map(|at| (at % 251) as u8).collect::<Vec<_>>());
    for (epoch, name) in [(0, "records-2"), (0, "input-2"), (0, "input-1"), (0, "fates-1"), (10, "input-3")] {
        bucket.put(Epoch(epoch), name, &mut name.as_bytes()).unwrap();
    }
    let names = |prefix, after| -> Vec<String> {
        bucket.list(Epoch(0), prefix, after).unwrap().into_iter().map(|(name, _)| name).collect()
    };
    assert_eq!(names("", None), ["fates-1", "input-1", "input-2", "records-2"]);
    assert_eq!(names("input", None), ["input-1", "input-2"]);
    assert_eq!(names("input", Some("input-1")), ["input-2"]);
    bucket.put(Epoch(0), "snapshot", &mut &large[..]).unwrap();
    assert!(bucket.get(Epoch(0), "snapshot").unwrap() == large);
    let mut streamed = Vec::new();
    Store::open(&bucket, Epoch(0), "snapshot").unwrap().read_to_end(&mut streamed).unwrap();
    assert!(streamed == large);
    let mut breaking_off = large.chain(fs::File::open(folder.path()).unwrap());
    bucket.put(Epoch(0), "snapshot-2", &mut breaking_off).unwrap_err();
    assert_eq!(names("snap", None), ["snapshot"]);
    bucket.delete(Epoch(0), "input-1").unwrap();
    assert_eq!(bucket.get(Epoch(0), "input-1").unwrap_err().kind(), io::ErrorKind::NotFound);
    let refused = server.bucket(URL, "a-mistyped-secret").get(Epoch(0), "input-2").unwrap_err();
    assert_ne!(refused.kind(), io::ErrorKind::NotFound);
}

#[test]
#[ignore = "needs SeaweedFS's `weed` on the PATH"]
fn trading_outlasts_the_store_and_the_store_then_verifies_from_the_first_block() {
    let (_turn, dir, data) = (room_for_a_venue(), tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (dir, server) = (dir.path(), Server::new(data.path(), 1));
    let mut up = Running(server.command(dir, "up --topology local").stdout(Stdio::piped()).spawn().unwrap());
    assert!(
        BufReader::new(up.0.stdout.as_mut().unwrap()).lines().any(|line| line.unwrap().contains("Ctrl-C"))
    );
    await_status(dir, all_agree);
    let cluster = ClusterFile::load(&Folder::new(dir).cluster_file()).unwrap();
    let admin = cluster.admin_address(NodeId::Executor(ReplicaId(0)));
    let store_up = |value| {
        get(&format!("http://{admin}/metrics"), None)
            .1
            .lines()
            .any(|line| line.starts_with("tidewater_archive_store_up") && line.ends_with(value))
    };
    eventually("the store reported down", || store_up(" 0.0"));
    server.run(dir, "withdraw 1.5").unwrap();
    let withdrawn = server.run(dir, "block --json").unwrap();
    let height = &serde_json::from_str::<serde_json::Value>(&withdrawn).unwrap()["header"]["height"];

    let _running = server.start();
    eventually("the store reported up", || store_up(" 1.0"));
    let mut said = None;
    eventually("the blocks in the store", || {
        said = server.run(dir, &format!("export {URL} --to {height} --out tables"));
        said.is_some()
    });
    assert!(said.unwrap().starts_with("blocks 1 to "));
    assert!(fs::read(dir.join("tables/ledger.parquet")).unwrap().starts_with(b"PAR1"));
    let verified = server.run(dir, &format!("verify {URL} --from 1 --to {height}")).unwrap();
    let header = &serde_json::from_str::<serde_json::Value>(&withdrawn).unwrap()["header"];
    assert!(
        verified.contains(header["hash"].as_str().unwrap()) && !verified.contains("by their hashes"),
        "{verified}"
    );
}
