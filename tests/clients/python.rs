//! The Python SDK.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::process::Command;

use crate::failover::{assert_maker_holds, trade_while_gateways_die};
use crate::support::Venue;

const SICK: &str = "tests/live/test_sick.py";

pub async fn succeeds(command: &mut Command) {
    let output = command.output().await.unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{command:?}\n{said}");
}

/// One of the environments that `scripts/install-clients` makes.
pub fn installed(name: &str) -> PathBuf {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("target/clients").join(name);
    assert!(folder.exists(), "{} is missing: run scripts/install-clients", folder.display());
    folder
}

pub fn python() -> Command {
    let sdk = Path::new(env!("CARGO_MANIFEST_DIR")).join("sdk/python");
    let mut python = Command::new(installed("sdk").join("bin/python"));
    python.arg("-B").env("PYTHONPATH", sdk.join("src")).current_dir(&sdk).kill_on_drop(true);
    python
}

async fn pytest(venue: &Venue, args: &[&str]) {
    succeeds(python().args(["-m", "pytest", "-q"]).args(args).env("TIDEWATER_DIR", venue.path())).await;
}

#[tokio::test]
async fn the_sdk_passes_its_scripted_tests() {
    succeeds(python().args(["-m", "pytest", "-q", "tests/scripted"])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sdk_passes_its_live_tests() {
    pytest(&Venue::start().await, &["tests/live", "--ignore", SICK]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sdk_is_served_past_sick_gateways_and_its_market_maker_outlives_dead_ones() {
    let venue = Venue::start_for_faults().await;
    let partition = crate::sick::cut_off_three(&venue);
    pytest(&venue, &[SICK]).await;
    venue.cluster.heal(partition);

    makes_a_market(&venue, python().arg("examples/market_maker.py")).await;
}

/// Runs an SDK's example while the first two gateways die.
pub async fn makes_a_market(venue: &Venue, maker: &mut Command) {
    let maker = maker.arg("--dir").arg(venue.path()).stdout(Stdio::piped()).spawn().unwrap();
    let lots = trade_while_gateways_die(venue).await;
    kill(Pid::from_raw(maker.id().unwrap() as i32), Signal::SIGINT).unwrap();
    let output = maker.wait_with_output().await.unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    let last_fill = said.lines().rfind(|line| line.starts_with("filled")).unwrap();
    assert!(output.status.success() && last_fill.ends_with("position 0.004"), "{said}");
    assert_maker_holds(venue, lots).await;
}
