//! Nodes under a limit on their address space, as `ulimit -v` or systemd's `LimitAS` sets.

use std::process::{Command, Stdio};

use crate::deployment::Deployment;
use crate::history::primary;
use crate::support::{BINARY, Running, all_agree, await_status, room_for_a_venue};

fn primary_6_within(venue: &Deployment, megabytes: u32) -> Command {
    let script = format!(r#"ulimit -v {}; exec "$0" node primary-6 --dir "$1""#, megabytes << 10);
    let mut command = Command::new("sh");
    command.args(["-c", &script, BINARY]).arg(venue.folder_of(primary(6)).path());
    command
}

#[test]
fn a_primary_catches_up_under_any_limit_that_it_does_not_refuse_by_name() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::new());
    venue.stop(|node| node == primary(6));
    let refused = primary_6_within(&venue, 400).output().unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(refused.status.code() == Some(78) && said.contains("400 MiB by `ulimit -v`"), "{refused:?}");

    // At the greater ones an allocator can reserve a gigabyte, and leave too little for the threads' stacks.
    for megabytes in [512, 800, 1_250, 1_350] {
        let node = Running(primary_6_within(&venue, megabytes).stderr(Stdio::null()).spawn().unwrap());
        await_status(venue.dir.path(), all_agree);
        let process = procfs::process::Process::new(node.0.id().cast_signed()).unwrap();
        let reserved_kb = process.status().unwrap().vmsize.unwrap();
        assert!(reserved_kb < 512 << 10, "it takes {reserved_kb} kB of {megabytes} MiB");
    }
}
