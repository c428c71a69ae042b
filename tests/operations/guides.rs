//! Runs the commands of the guides for traders and owners, and checks what they are said to print.

use std::path::Path;
use std::process::Command;

use crate::calm::{OUTLAST_STALLS, keep_clear_of_the_hour_for};
use crate::support::{eventually, room_for_a_venue};
use crate::up::up;

/// These show what the venue does by itself, so they may be run again until it has.
const READS: [&str; 3] = ["grants", "account", "history"];

/// Each command, with the lines that are shown under it.
fn steps(guide: &str) -> impl Iterator<Item = (&str, Vec<&str>)> {
    let blocks = guide.split("```console").skip(1).map(|it| it.split_once("\n```").unwrap().0);
    blocks.flat_map(|block| block.split("\n$ ").skip(1)).map(|step| {
        let mut lines = step.lines();
        (lines.next().unwrap(), lines.collect())
    })
}

/// A `…` stands for any text.
fn fits(line: &str, shown: &str) -> bool {
    let Some((start, rest)) = shown.split_once('…') else { return line.trim_end() == shown };
    let Some(line) = line.strip_prefix(start) else { return false };
    (0..=line.len()).any(|at| line.get(at..).is_some_and(|tail| fits(tail, rest)))
}

#[test]
fn the_commands_of_the_guide_to_delegating_do_what_it_says() {
    follow(include_str!("../../docs/delegating.md"));
}

#[test]
fn the_commands_of_the_guide_to_trading_do_what_it_says() {
    follow(include_str!("../../docs/first-trades.md"));
}

fn follow(guide: &str) {
    let (_turn, folder) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    keep_clear_of_the_hour_for(4);
    let data = folder.path().join("tidewater-data");
    std::fs::create_dir(&data).unwrap();
    let _venue = up(&data, "--topology local --still");
    let (mut variables, mut checked) = (Vec::new(), 0);
    for (line, shown) in steps(guide) {
        let words: Vec<&str> = line.split(' ').collect();
        if let ["export", setting] = words[..] {
            variables.push(setting.split_once('=').unwrap());
            continue;
        }
        let code = i32::from(shown.iter().any(|it| it.contains("rejected:")));
        let is_as_shown = || {
            let (status, said) = run(folder.path(), &words, &variables);
            println!("$ {line}\n{said}");
            status == Some(code) && shown.iter().all(|shown| said.lines().any(|line| fits(line, shown)))
        };
        match READS.contains(&words[1]) {
            true => eventually(line, is_as_shown),
            false => assert!(is_as_shown(), "`{line}` should exit with {code} and print {shown:?}"),
        }
        checked += shown.len();
    }
    assert!(checked > 10, "only {checked} lines were checked");
}

fn run(folder: &Path, words: &[&str], variables: &[(&str, &str)]) -> (Option<i32>, String) {
    assert_eq!(words[0], "tidewater");
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    command.args(&words[1..]).current_dir(folder).env_remove("TIDEWATER_DIR").envs(variables.iter().copied());
    let output = command.envs([OUTLAST_STALLS]).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}
