//! What is timed: workloads, some of them with one thing changed.

use std::path::Path;

use tidewater_workload::Workload;

/// A row's name, its workload, its seconds, and a line of the workload with what takes its place.
pub const ROWS: [(&str, &str, u64, [&str; 2]); 9] = [
    ("sustained", "sustained", 14, ["", ""]),
    ("good-till-cancelled", "sustained", 14, ["quote = 45,", "quote = 35, limit = 10,"]),
    // 98% of the traffic.
    ("one-market", "sustained", 14, ["market_skew = 1.1", "market_skew = 6.0"]),
    // 58% of it.
    ("one-holder", "sustained", 14, ["skew = 0.5\naccounts_each", "skew = 2.0\naccounts_each"]),
    ("peak-hour", "peak-hour", 20, ["", ""]),
    ("crash", "crash", 20, ["", ""]),
    ("calm", "calm", 20, ["", ""]),
    ("signal-burst", "signal-burst", 10, ["", ""]),
    ("big-burst", "big-burst", 10, ["", ""]),
];

/// `word` names a row or any workload, and may end in a colon and the seconds to play.
pub fn load(word: &str) -> Workload {
    let (name, seconds) = word.split_once(':').map_or((word, None), |(name, it)| (name, Some(it)));
    let row = ROWS.into_iter().find(|row| row.0 == name);
    let (file, [old, new]) = row.map_or((name, [""; 2]), |(_, file, _, change)| (file, change));
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../../workloads/{file}.toml"));
    let text = std::fs::read_to_string(path).expect("the workload exists");
    assert!(text.contains(old), "{file} has no `{old}` to change");
    let mut workload = Workload::parse(file, &text.replacen(old, new, 1)).expect("the workload is valid");
    let seconds = seconds.map(|it| it.parse().expect("seconds are a number")).or(row.map(|row| row.2));
    workload.duration_us = seconds.map_or(workload.duration_us, |seconds| seconds * 1_000_000);
    workload
}
