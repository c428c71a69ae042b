//! `tidewater mcp`, through FastMCP's client at the version that `tests/mcp/requirements.txt` pins.

use std::path::Path;
use std::process::Stdio;

use tidewater_cluster::{Options, Target};
use tidewater_types::ReplicaId;
use tidewater_types::retention::Retention;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Command;

use crate::discarded::await_oldest_block_above;
use crate::python::installed;
use crate::support::{OUTLAST_STALLS, Venue};

/// Runs a file of tests, and kills a gateway or awaits the discarding of blocks when it asks. Returns the number of kills.
async fn pytest(file: &str, options: Options) -> usize {
    let (mut python, venue) =
        (Command::new(installed("mcp").join("bin/python")), Venue::start_with(options).await);
    python
        .args(["-B", "-m", "pytest", "-v", "-s", "--tb", "short", file])
        .args(["-o", "faulthandler_timeout=300", "-o", "faulthandler_exit_on_timeout=true"])
        .current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/mcp"))
        .env("TIDEWATER_DIR", venue.path())
        .env("TIDEWATER", env!("CARGO_BIN_EXE_tidewater"))
        .envs([OUTLAST_STALLS])
        .kill_on_drop(true);
    let mut tests = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut lines, mut kills) = (BufReader::new(tests.stdout.take().unwrap()).lines(), 0);
    while let Some(line) = lines.next_line().await.unwrap() {
        println!("{line}");
        if let Some(number) = line.strip_prefix("kill gateway ") {
            venue.cluster.kill(Target::Gateway(ReplicaId(number.parse().unwrap()))).unwrap();
            tests.stdin.as_mut().unwrap().write_all(b"killed\n").await.unwrap();
            kills += 1;
        } else if line == "discard" {
            await_oldest_block_above(&venue, venue.operator.header(None).await.unwrap().height.0).await;
            tests.stdin.as_mut().unwrap().write_all(b"discarded\n").await.unwrap();
        }
    }
    assert!(tests.wait().await.unwrap().success());
    kills
}

#[tokio::test(flavor = "multi_thread")]
async fn its_tools_read_trade_and_refuse() {
    pytest("test_tools.py", Options::default()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_id_runs_once_through_dead_servers_and_gateways() {
    assert_eq!(pytest("test_once.py", Options::default()).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_id_is_not_forgotten_with_its_block() {
    let history = Retention { snapshot_every_ms: 1_000, discard_beyond_mb: Some(1), ..Retention::default() };
    pytest("test_discarded.py", Options { history: Some(history), ..Options::default() }).await;
}
