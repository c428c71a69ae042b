//! What a fuzzer checks of each parser. Seeds are made by the real encoders, so they follow the formats.

mod requests;
mod stored;
mod text;
mod venue;

pub struct Target {
    pub name: &'static str,
    /// Panics if the input shows a fault. Otherwise it says whether the input was valid.
    pub check: fn(&[u8]) -> bool,
    /// Valid inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 7] = [
    Target { name: "frames", check: requests::frames, seeds: requests::frame_seeds },
    Target { name: "json", check: requests::json, seeds: requests::json_seeds },
    Target { name: "batches", check: stored::batch, seeds: stored::batch_seeds },
    Target { name: "log", check: stored::log, seeds: stored::log_seeds },
    Target { name: "snapshots", check: stored::snapshot, seeds: stored::snapshot_seeds },
    Target { name: "decimals", check: text::decimal, seeds: text::decimal_seeds },
    Target { name: "workloads", check: text::workload, seeds: text::workload_seeds },
];
