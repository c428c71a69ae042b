//! Names the commit that is being built, for `--version`.

use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output =
        Command::new("git").args(arguments).output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8(output.stdout).ok()?.trim().to_owned())
}

fn main() {
    // For a build outside a checkout, as in a container.
    println!("cargo::rerun-if-env-changed=TIDEWATER_COMMIT");
    // The log of HEAD grows at each commit, checkout and reset.
    if let Some(log) =
        git(&["rev-parse", "--git-path", "logs/HEAD"]).filter(|log| std::fs::metadata(log).is_ok())
    {
        println!("cargo::rerun-if-changed={log}");
    }
    let given = std::env::var("TIDEWATER_COMMIT").ok().filter(|commit| !commit.is_empty());
    let commit = given.or_else(|| git(&["rev-parse", "--short=12", "HEAD"]));
    println!("cargo::rustc-env=TIDEWATER_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}
