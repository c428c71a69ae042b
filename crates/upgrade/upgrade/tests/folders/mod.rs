//! Folders that the release wrote. `README.md` says what is in them.

use std::io::Write;
use std::process::{Command, Stdio};

use tempfile::TempDir;

#[allow(dead_code, reason = "not every test binary uses it")]
pub const STOPPED: &[u8] = include_bytes!("stopped.tar.xz");
pub const KILLED: &[u8] = include_bytes!("killed.tar.xz");

pub fn unpack(archive: &[u8]) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    let mut tar = Command::new("tar");
    let mut tar = tar.args(["-xJmf", "-", "-C"]).arg(folder.path()).stdin(Stdio::piped()).spawn().unwrap();
    tar.stdin.take().unwrap().write_all(archive).unwrap();
    assert!(tar.wait().unwrap().success());
    folder
}
