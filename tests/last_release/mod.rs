//! The binaries of the last two releases.

use std::path::PathBuf;
use std::process::Command;
use std::sync::OnceLock;

use tidewater_types::release::Release;

/// Builds an earlier release's, once. A variable may name another binary instead.
pub fn binary_of(release: Release) -> PathBuf {
    static BUILT: [OnceLock<PathBuf>; 2] = [const { OnceLock::new() }; 2];
    let (place, variable, commit) = match release {
        Release::BeforeLast => (0, "TIDEWATER_0_5_0", "ea6f509f"),
        Release::Last => (1, "TIDEWATER_0_6_0", "af35f341"),
        Release::This | Release::Next => return env!("CARGO_BIN_EXE_tidewater").into(),
    };
    BUILT[place]
        .get_or_init(|| std::env::var_os(variable).map_or_else(|| build(commit), PathBuf::from))
        .clone()
}

fn build(commit: &str) -> PathBuf {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/scripts/build-last-release");
    let built = Command::new(script).arg(commit).output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
    String::from_utf8(built.stdout).unwrap().trim().into()
}
