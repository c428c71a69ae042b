use std::path::Path;
use std::process::{Child, Command, Output};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::calm::{OUTLAST_STALLS, patience_in};
pub use crate::room::room_for_a_venue;

pub const BINARY: &str = env!("CARGO_BIN_EXE_tidewater");
pub const PATIENCE: Duration = Duration::from_secs(120);

pub fn command(dir: &Path, words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.env("TIDEWATER_DIR", dir).env("TIDEWATER_FRUGAL", "1").current_dir(dir).args(words.split(' '));
    command.envs(patience_in(dir));
    command
}

/// Runs a command that must succeed, and returns what it printed.
pub fn succeed(dir: &Path, words: &str) -> String {
    printed_by(&mut command(dir, words))
}

/// The same for a step that only sets a test up or reads its result, which outlasts a stall even on a venue with the real limits.
pub fn succeed_patiently(dir: &Path, words: &str) -> String {
    printed_by(command(dir, words).envs([OUTLAST_STALLS]))
}

fn printed_by(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?}: {}", String::from_utf8_lossy(&[stdout, stderr].concat()));
    String::from_utf8(stdout).unwrap()
}

/// Whether the archive in `folder` verifies from the first block to one whose height begins so. One that is still being
/// fetched has a gap. Any other failure fails the test.
pub fn verifies_up_to(dir: &Path, folder: &str, height: &str) -> bool {
    let Output { status, stdout, stderr } = command(dir, &format!("verify {folder}")).output().unwrap();
    let said = String::from_utf8([stdout, stderr].concat()).unwrap();
    let gaps = [" is not in the archive", " is missing", "no snapshot and input lead to block"];
    let has_gap = status.code() == Some(1) && gaps.iter().any(|gap| said.contains(gap));
    assert!(status.success() || has_gap, "verify {folder}: {said}");
    status.success() && said.contains(&format!("blocks 1 to {height}"))
}

/// Runs a command that must fail, and returns its complaint.
pub fn fail(dir: &Path, words: &str) -> String {
    let output = command(dir, words).output().unwrap();
    assert!(!output.status.success(), "{words} succeeded");
    String::from_utf8(output.stderr).unwrap()
}

/// Waits until `tidewater status` shows something, and checks the hashes every time that it looks.
pub fn await_status(dir: &Path, mut wanted: impl FnMut(&Value) -> bool) -> Value {
    let start = Instant::now();
    loop {
        let status: Value =
            serde_json::from_slice(&command(dir, "status --json").output().unwrap().stdout).unwrap();
        assert_eq!(status["diverged"], Value::Array(Vec::new()));
        if wanted(&status) {
            return status;
        }
        assert!(start.elapsed() < PATIENCE, "{status:#}");
    }
}

pub fn all_agree(status: &Value) -> bool {
    let replicas = status["replicas"].as_array().unwrap();
    status["ready_nodes"] == status["nodes"]
        && replicas.iter().all(|replica| {
            replica["hash"].is_string()
                && replica["height"].is_u64()
                && replica["lanes"][1]["healthy"] == true
        })
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "never saw {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// The status code and body of a `GET`.
pub fn get(url: &str, host: Option<&str>) -> (u16, String) {
    let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
    let request = host.into_iter().fold(agent.get(url), |request, host| request.header("host", host));
    let mut response = request.call().unwrap();
    (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
}

/// A child that a failing test does not leave behind.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}
