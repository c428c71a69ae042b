//! The last release's own binary.

use std::path::PathBuf;
use std::process::Command;

/// Builds it, once. `TIDEWATER_LAST_RELEASE` may name another binary instead.
pub fn last_release() -> PathBuf {
    if let Some(path) = std::env::var_os("TIDEWATER_LAST_RELEASE") {
        return path.into();
    }
    let built =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/scripts/build-last-release")).output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    String::from_utf8(built.stdout).unwrap().trim().into()
}
