//! Plants each kind of slowness in a venue that trades, and waits for `tidewater status` to name it.

mod grafana;

use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, thread};

use nix::sched::{CpuSet, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;
use procfs::process::all_processes;
use procfs::{Current, LoadAverage};
use serde_json::Value;
use tidewater_cluster::{Harm, Target};
use tidewater_types::orders::Ladder;
use tidewater_types::{Action, GatewayId, MarketId, NodeId, Price, ReplicaId, Shard, Size};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::support::{ALICE, MARK, Venue};

const INSIDE: &str = "TIDEWATER_TEST_HAS_ITS_OWN_NETWORK";

/// Runs the calling test again in a network of its own, where it may drop packets. Its files are in memory, since others'
/// writes would make any real disk slow. Returns true in the outer run, once the inner has passed.
fn has_run_apart() -> bool {
    if env::var_os(INSIDE).is_some() {
        return false;
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net", "sh", "-c", r#"ip link set lo up && exec "$@""#, "-"]);
    command.arg(env::current_exe().unwrap()).args([
        "--exact",
        "--nocapture",
        thread::current().name().unwrap(),
    ]);
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let output = command.env(INSIDE, "1").env("TMPDIR", folder.path()).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    let has_passed = output.status.success() && said.contains("1 passed");
    assert!(has_passed, "{said}\nThe test's files are kept in {}", folder.keep().display());
    println!("{said}");
    true
}

/// A maker that requotes 64 orders through `gateway`, with this pause between its messages.
async fn requote(venue: &Venue, gateway: usize, pause: Duration) -> JoinSet<()> {
    let (alice, mut tasks) = (venue.login("alice", gateway).await, JoinSet::new());
    tasks.spawn(async move {
        for shift in [0, 40].into_iter().cycle() {
            let side = |first: u32| (first..first + 32).map(|price| (Price(price), Size(1)));
            let (bids, asks) = (side(MARK - 100 - shift).rev().collect(), side(MARK + 50 + shift).collect());
            let ladder = Ladder { account: ALICE, market: MarketId(0), bids, asks, cancels_only: false };
            drop(alice.submit(Action::Quote(Box::new(ladder))).await);
            sleep(pause).await;
        }
    });
    tasks
}

fn status(venue: &Venue, flag: &str) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    let output = command.args(["status", flag]).env("TIDEWATER_DIR", venue.path()).output().unwrap();
    String::from_utf8(output.stdout).unwrap()
}

fn await_status(venue: &Venue, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    let start = Instant::now();
    loop {
        let status: Value = serde_json::from_str(&status(venue, "--json")).unwrap();
        if holds(&status) {
            println!("{what} after {:.1?}: {}", start.elapsed(), status["slow"]);
            return status;
        }
        assert!(start.elapsed() < Duration::from_secs(180), "never saw {what}: {:#}", status["slow"]);
    }
}

/// Waits until `part` is named, with `node` among its nodes and these words.
fn await_named(venue: &Venue, part: &str, node: &str, words: &str) {
    await_status(venue, part, |status| {
        status["slow"].as_array().unwrap().iter().any(|it| {
            let has_node = it["nodes"].as_array().unwrap().contains(&node.into());
            it["part"] == part && has_node && it["text"].as_str().unwrap().contains(words)
        })
    });
}

/// Waits until nothing is named, though the stages show that the nodes have figures to be judged by. On a machine with more
/// runnable threads than cores the nodes really are short of CPU, and that alone may then be said.
fn await_calm(venue: &Venue) {
    await_status(venue, "calm", |status| {
        let stages = status["stages"].as_array().unwrap();
        let is_timed = |stage: &str| stages.iter().any(|it| it["stage"] == stage && it["make_ms"].is_f64());
        let is_crowded =
            LoadAverage::current().unwrap().one > thread::available_parallelism().unwrap().get() as f32;
        let is_excused = |it: &Value| {
            is_crowded && ["stall", "full", "backlog", "seal"].map(Value::from).contains(&it["part"])
        };
        status["slow"].as_array().unwrap().iter().all(is_excused)
            && ["gateway", "sync", "engine"].into_iter().all(is_timed)
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_disk_a_stalled_gateway_and_bad_links_are_each_named_and_a_healthy_venue_is_not() {
    if has_run_apart() {
        return;
    }
    let venue = Venue::start().await;
    let _maker = requote(&venue, 0, Duration::from_millis(5)).await;
    await_calm(&venue);

    let worker = Target::Node(NodeId::Worker(ReplicaId(2), Shard(1)));
    let fault = venue.cluster.harm(worker, Harm::SlowDisk(15_000)).unwrap();
    await_named(&venue, "disk", "worker-2-1", "worker-2-1 takes");
    let said = status(&venue, "--stages");
    assert!(said.contains("\nSlow disk: worker-2-1 takes") && said.contains("\nin all "), "{said}");
    venue.cluster.heal(fault);

    let (gateway, is_over) = (Target::Node(NodeId::Gateway(GatewayId(4))), AtomicBool::new(false));
    thread::scope(|scope| {
        let _end = Raise(&is_over);
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                venue.cluster.pause(gateway).unwrap();
                thread::sleep(Duration::from_millis(600));
                venue.cluster.resume(gateway).unwrap();
                thread::sleep(Duration::from_millis(400));
            }
        });
        await_named(&venue, "stall", "gateway-4", "gateway-4 stood still");
    });

    let port = venue.cluster.file().peer_address(NodeId::Primary(ReplicaId(3))).unwrap().port();
    let iptables = |verb: &str| {
        let rule = format!(
            "{verb} INPUT -p tcp -m multiport --ports {port} -m statistic --mode random --probability 0.03 -j DROP"
        );
        assert!(Command::new("iptables").args(rule.split(' ')).status().unwrap().success());
    };
    iptables("-A");
    await_named(&venue, "loss", "primary-3", "% of its packets");
    iptables("-D");

    let fault = venue.cluster.harm(Target::Replica(ReplicaId(5)), Harm::Lag(60_000)).unwrap();
    await_named(&venue, "link", "primary-5", "has a round trip of");
    venue.cluster.heal(fault);
    await_calm(&venue);
}

/// Sets its flag when it is dropped, as in a test that fails.
struct Raise<'a>(&'a AtomicBool);

impl Drop for Raise<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn confine(thread: Pid, core: usize) {
    let mut cores = CpuSet::new();
    cores.set(core).unwrap();
    sched_setaffinity(thread, &cores).unwrap();
}

/// Filling a whole core at each of seven replicas would starve the other tests. So one executor gets a sliver of a core.
#[tokio::test(flavor = "multi_thread")]
async fn an_executor_that_is_full_is_named() {
    let venue = Venue::start().await;
    let _maker = requote(&venue, 3, Duration::from_millis(1)).await;
    let is_it = |words: Vec<String>| {
        words.iter().any(|it| it == "primary-3")
            && words.iter().any(|it| venue.path().eq(it.as_ref() as &std::path::Path))
    };
    let process = all_processes().unwrap().flatten().find(|it| it.cmdline().is_ok_and(is_it)).unwrap();
    let mut tasks = process.tasks().unwrap().flatten();
    let executor = tasks.find(|task| task.stat().is_ok_and(|it| it.comm == "executor-3")).unwrap().tid;
    let (core, is_over) = (sched_getcpu().unwrap(), Arc::new(AtomicBool::new(false)));
    let (_end, flag) = (Raise(&is_over), is_over.clone());
    thread::spawn(move || {
        confine(Pid::from_raw(0), core);
        while !flag.load(Relaxed) {}
    });
    confine(Pid::from_raw(executor), core);
    let renice = Command::new("renice").args(["19", "-p", &executor.to_string()]).output().unwrap();
    assert!(renice.status.success(), "{renice:?}");
    await_named(&venue, "full", "executor-3", "executor-3 is busy for");
}
