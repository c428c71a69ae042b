//! Small workloads on real processes. A shared test machine cannot promise timing, so these assert the
//! safety promises only.

mod command;
mod faults;
mod keys;
#[path = "../room/mod.rs"]
mod room;
#[path = "../steps/mod.rs"]
mod steps;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;

use crate::room::room_for_a_venue;

const SAFETY: [&str; 12] = [
    "lost",
    "unanswered",
    "refused_but_executed",
    "executed_twice",
    "diverged",
    "block_order",
    "cancel_missed",
    "revocation",
    "money",
    "uncertified",
    "forgotten",
    "reopening",
];

/// A workload file in a folder of its own.
struct Bench {
    folder: TempDir,
}

impl Bench {
    fn new(text: &str) -> Self {
        let bench = Self { folder: TempDir::new().unwrap() };
        fs::write(bench.path("workload.toml"), text).unwrap();
        bench
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(executable());
        command.current_dir(self.folder.path()).args(["bench", "workload.toml"]).args(arguments);
        command.env("TIDEWATER_FRUGAL", "1");
        command
    }

    /// Runs to a verdict, and returns the report once it has shown no safety violation.
    fn run_safely(&self, arguments: &[&str]) -> Value {
        let output = self.command(arguments).args(["--report", "report.json"]).output().unwrap();
        let said = said(&output);
        assert!(matches!(output.status.code(), Some(0 | 1)), "{said}");
        let report: Value = serde_json::from_slice(&fs::read(self.path("report.json")).unwrap()).unwrap();
        assert_eq!(report["ok"], output.status.success(), "{said}");
        for promise in SAFETY {
            assert_eq!(report["violations"][promise], 0, "{said}");
        }
        assert!(!said.contains(" ended with "), "{said}");
        assert!(count(&report["executed"]) > 0, "{said}");
        report
    }
}

fn executable() -> &'static Path {
    Path::new(env!("CARGO_BIN_EXE_tidewater"))
}

fn said(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stderr[..], &output.stdout].concat()).into_owned()
}

fn count(value: &Value) -> u64 {
    value.as_u64().unwrap_or_else(|| panic!("{value} is not a count"))
}
