//! The short run of the independent audit. `audit/README.md` says what it checks.

use std::process::Command;

#[test]
fn an_outside_client_finds_every_safety_promise_kept_under_faults() {
    let output = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/audit/check.sh"))
        .arg(env!("CARGO_BIN_EXE_tidewater"))
        .env("AUDIT_SCRATCH", concat!(env!("CARGO_TARGET_TMPDIR"), "/audit"))
        .env("TIDEWATER_FRUGAL", "1")
        .output()
        .expect("audit/check.sh starts");
    assert!(
        output.status.success(),
        "{}{}",
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr)
    );
}
