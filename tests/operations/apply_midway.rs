//! `tidewater apply` and `status`, where the operator's folder and the nodes differ.

use std::fs;

use tidewater_types::{GatewayId, NodeId};

use crate::apply::{DONE, REFUSED, UNFINISHED};
use crate::deployment::{Deployment, host};
use crate::support::{all_agree, await_status, room_for_a_venue, succeed};

#[test]
fn edits_are_judged_by_the_nodes_files_and_nodes_are_reached_on_the_ports_that_they_have() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_copies());
    let files = [venue.cluster.folder.cluster_file(), venue.dir.path().join("hosts.toml")];
    let read = || files.each_ref().map(|it| fs::read(it).unwrap());
    let write =
        |texts: &[Vec<u8>; 2]| files.iter().zip(texts).for_each(|(it, text)| fs::write(it, text).unwrap());
    let backup = read();
    let added = format!("gateway = [{{ number = 1, home = 2, host = '{}', private = true }}, ", host(2));
    venue.edit("gateway = [", &added);
    venue.apply("", UNFINISHED, &["start gateway-1"]);
    venue.start(|node| node == NodeId::Gateway(GatewayId(1)));
    venue.await_success();
    venue.apply("", DONE, &[]);
    let newest = read();

    write(&backup);
    venue.apply("", REFUSED, &["old copy", "gateway-1"]);

    // Only the folder has this edit.
    write(&newest);
    venue.edit("history = { ", "history = { discard_beyond_mb = 500, ");
    venue.edit("follower = [", "# follower = [");
    succeed(venue.dir.path(), "init hosts.toml --dir .");
    venue.cluster = tidewater_config::ClusterFile::load(&files[0]).unwrap();
    venue.apply("", REFUSED, &["shuts out the archive follower-0"]);
    venue.apply("--dry-run --lose-history", DONE, &["not set becomes 500", "follower-0 is removed"]);

    write(&newest);
    venue.edit("shards = 2", "shards = 2\nfirst_port = 7100");
    venue.apply("", UNFINISHED, &["8 of 8 hosts"]);
    await_status(venue.dir.path(), all_agree);
    venue.set_capacity(111_000);
}
