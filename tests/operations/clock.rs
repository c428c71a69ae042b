//! Long outages and wrong clocks. Nodes get a shifted wall clock from a preloaded library.

use std::path::Path;
use std::process::Command;
use std::time::SystemTime;

use serde_json::Value;
use tidewater_types::{Epoch, NodeId};

use crate::deployment::Deployment;
use crate::support::{all_agree, await_status, command, eventually, room_for_a_venue, succeed};

pub const DAY_S: u64 = 86_400;

/// The environment in which a process's wall clock is this far ahead.
pub fn ahead(dir: &Path, seconds: u64) -> [(&'static str, String); 2] {
    let (source, library) = (concat!(env!("CARGO_MANIFEST_DIR"), "/audit/rig/clock.c"), dir.join("clock.so"));
    if !library.exists() {
        let mut compiler = Command::new("cc");
        assert!(compiler.args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success());
    }
    [("LD_PRELOAD", library.to_str().unwrap().to_owned()), ("AUDIT_CLOCK_SHIFT_S", seconds.to_string())]
}

impl Deployment {
    fn start_ahead(&mut self, seconds: u64) {
        let env = ahead(self.dir.path(), seconds);
        self.start_with(|_| true, &env.each_ref().map(|(name, value)| (*name, value.as_str())));
        await_status(self.dir.path(), |status| {
            status["orders"]["cause"].as_str().is_some_and(|it| !NOT_UP.contains(&it))
        });
    }
}

const NOT_UP: [&str; 2] = ["no_quorum", "no_gateway"];

fn venue_time_s(dir: &Path) -> u64 {
    let answer: Value = serde_json::from_str(&succeed(dir, "trading --as operator --json")).unwrap();
    answer.get("status").unwrap_or(&answer)["time_ms"].as_u64().unwrap() / 1_000
}

#[test]
fn after_a_long_outage_the_venue_takes_only_cancels_says_why_and_one_command_opens_it() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    let before_s = venue_time_s(&dir);
    venue.stop(|_| true);
    venue.start_ahead(DAY_S);
    let status = await_status(&dir, |status| status["orders"]["cause"] == "unconfirmed_clock");
    assert!(status["orders"]["text"].as_str().unwrap().contains("tidewater operator set-clock"));
    let refused = command(&dir, "withdraw 1 --as ann").output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stdout).contains("tidewater operator set-clock"), "{refused:?}");
    succeed(&dir, "cancel-all --as ann");
    assert!(venue_time_s(&dir) < before_s + DAY_S / 2);

    succeed(&dir, "operator set-clock");
    succeed(&dir, "withdraw 1 --as ann");
    assert!(venue_time_s(&dir) >= before_s + DAY_S);
    assert_eq!((venue.account().0.as_str(), venue.account().1.epoch()), ("99", Epoch(0)));
}

#[test]
fn clocks_that_are_a_year_ahead_at_a_start_leave_no_trace_and_a_small_lead_is_eased_away() {
    let (_turn, mut venue) = (room_for_a_venue(), Deployment::with_customer());
    let dir = venue.dir.path().to_owned();
    venue.stop(|_| true);
    venue.start_ahead(365 * DAY_S);
    await_status(&dir, |status| status["orders"]["cause"] == "unconfirmed_clock");
    venue.stop(|_| true);
    venue.start_ahead(12);
    let ran: Value = serde_json::from_str(&succeed(&dir, "withdraw 1 --as ann --json")).unwrap();
    let again = format!("withdraw 1 --as ann --key {}", ran["key"].as_str().unwrap());

    // A rolling restart puts the clocks right, and the venue's keeps its lead.
    for replica in 0..7 {
        let is_its = |node| node == NodeId::Primary(tidewater_types::ReplicaId(replica));
        venue.stop(is_its);
        venue.start(is_its);
        await_status(&dir, |status| status["replicas"][usize::from(replica)]["height"].is_u64());
        eventually("it to catch up", || {
            let primary = NodeId::Primary(tidewater_types::ReplicaId(replica));
            venue.admin(primary, "metrics").1.lines().any(|it| {
                it.starts_with("tidewater_caught_up") && it.split(' ').next_back().unwrap().parse() == Ok(1.0)
            })
        });
    }
    await_status(&dir, |status| status["problems"].to_string().contains("s ahead of most replicas'"));
    succeed(&dir, "operator set-clock");
    await_status(&dir, all_agree);
    eventually("the lead to pass", || {
        command(&dir, &again).output().unwrap();
        venue_time_s(&dir) <= SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
    });
    succeed(&dir, "withdraw 2 --as ann");
    assert_eq!((venue.account().0.as_str(), venue.account().1.epoch()), ("97", Epoch(0)));
}
