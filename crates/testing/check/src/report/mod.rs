//! The result of a check. It serialises as the JSON report, and displays as a short verdict.
//!
//! A *spread* is `{"p50", "p99", "p999", "max"}` in milliseconds, or `null` without samples. Latencies run
//! from a key's due time, at the client, cover the measured time, and are exact to three digits (two in
//! `per_second`). A key belongs to the time and the gateway of its first copy.
//!
//! *Cancels* is `{"cancel_ms", "sent", "missed", "removed_percent"}`: a spread, the keys sent, those that
//! never ran, and the part that took an order off the book. A missed key is in no latency, so read the two
//! together.
//!
//! | key | value |
//! |---|---|
//! | `ok`, `cause` | Whether the command exits 0, and if not, why |
//! | `burst_cancels` | The headline: cancels of all groups that were within their share, and were due in a burst with cancels in its mix or in the next 100 ms |
//! | `cancels` | Cancels within their share, over the whole run |
//! | `bursts[]` | All cancels in each such burst, with its `start_s`. Bursts that overlap are one |
//! | `stolen_percent` | The part of the cores' time that a hypervisor took, on the worst of `hosts` |
//! | `hosts[]` | For each generator, and for a separate conductor: `stolen_percent`, `stalls` (a sleeping thread woke over 5 ms late) and `longest_stall_ms` |
//! | `violations`, `examples` | For each promise a count, and up to five cases with each key's story |
//! | `unmet` | Each `expect` that failed, each check that lacked evidence, and each node that stopped by itself |
//! | `copies_sent`, `executed`, `executed_per_s` | `executed` counts distinct keys that the engine ran, rejections included |
//! | `entries_in_blocks`, `duplicates_in_blocks` | All entries, and those that repeat a key |
//! | `blocks`, `block_gap_ms` | Their number, and the time between their first arrivals at any gateway |
//! | `stalled_us[]` | The `start` and `end` of each breach of `stalled`, on the clock of the run's history |
//! | `book_age_ms`, `burst_book_age_ms` | From a block's first arrival until a subscriber has its book: in all, and in bursts |
//! | `takeovers` | Terms that began in the measured time |
//! | `header_sources` | The nodes whose hashes were compared |
//! | `late_at_gateway`, `late_at_client` | Keys that took over 3 blocks, counted from their arrival, and from the newest block that the client had seen |
//! | `late_from_client_percent` | The second as a part of all keys held to 3 blocks. Over 0.1 breaks `late` |
//! | `stale_fills` | Counts by least head start: 0, 2, 5, 10 and 25 ms |
//! | `stale_fills_by_arrival` | The same by the venue's stamps, which have ticks of 2 ms. It covers cancels whose key is at most 100 ms after the take's (5 on one machine), and is `null` beyond 20,000 of those, or if their blocks add up to 400 million entries |
//! | `consensus_message_bytes` | `p50` and `max` |
//! | `replica_peak_rss_mb`, `replica_cpu_cores` | Of the busiest replica with its workers |
//! | `generator_lag_ms` | From due time to the socket |
//! | `profile`, `burst_profile` | By the nodes' own metrics: the measured time, and the bursts of cancels with at least 500 ms after each. They cover `seconds`, in which `copies` were due |
//! | `profile.cpu.ROLE` | `cores`, `ns_per_copy`, and that by `threads`, of all nodes of the role together |
//! | `profile.cancel`, `.quote`, `.take` | The mean `client_ms`, as the sum of `generator_ms`, each of the `stages` and `other_ms`. A stage also has a `p99_ms`, rounded up to a bucket. `at_gateway_ms` is the gateways' own measure of all stages but the last |
//! | `groups.NAME.sent`, `.executed`, `.throttled`, `.missed` | Distinct keys |
//! | `groups.NAME.copies_unavailable`, `.copies_invalid`, `.copies_in_doubt` | Copies with those replies |
//! | `groups.NAME.max_blocks` | The longest wait in blocks |
//! | `groups.NAME.cancel_alls`, `revocations` | `sent`, `throttled` and `max_blocks` of a group's cancel-alls, and of all revocations |
//! | `groups.NAME.ack_ms`, `.refusal_ms`, `.cancel_ms`, `.order_ms` | Spreads. The last two end at the first outcome |
//! | `groups.NAME.quote_ms`, `.take_ms` | `order_ms` in two: post-only orders with their replaces, and all others |
//! | `groups.NAME.burst_cancel_ms` | The group's cancels in bursts |
//! | `groups.NAME.regions.N` | The latencies by the gateway's region |
//! | `faults[]` | For the second after each began: the longest `block_gap_ms`, and all senders' latencies, together and by group |
//! | `faults[].gateway_lived`, `.gateway_failed` | That second's cancels, by whether the sender's own gateway was struck |
//! | `faults[].gateway_lived_orders`, `.gateway_failed_orders` | Its orders in the same way: `order_ms`, `sent` and `missed` |
//! | `faults[].affected` | Those of senders whose gateway was struck, or is beside a replica that was |
//! | `faults[].settled`, `.settled_affected` | Cancels from 2 s after it began until it ended: all, and those senders' |
//! | `faults[].ready_s` | When its nodes were ready again, if that was within its `ready_within_ms` |
//! | `faults[].last_takeover_s` | How far into the fault the last takeover was seen, to half a second |
//! | `per_second[]` | The committed `capacity`; copies `offered`, `admitted`, `refused` and answered as `duplicates`; keys `executed`; service violations; each group's latencies |

mod build;
mod chart;
mod html;
mod profile;
mod steadiness;
mod verdict;

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;
use tidewater_types::Micros;

pub use self::profile::{Breakdown, Cpu, ProfileReport};
use crate::Promise;
use crate::history::Host;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Every promise held, and nothing is `unmet`.
    pub ok: bool,
    /// Why it is not `ok`, in a line.
    pub cause: Option<String>,
    /// Of all groups, those within their share that were due in a burst of cancels.
    pub burst_cancels: Cancels,
    /// The same over the whole run.
    pub cancels: Cancels,
    /// All the cancels due in each burst, within their share or not.
    pub bursts: Vec<BurstReport>,
    /// The most on any of `hosts`.
    pub stolen_percent: Option<f64>,
    pub name: String,
    pub seed: u64,
    pub topology: String,
    pub capacity: u32,
    pub seconds: f64,
    pub violations: BTreeMap<Promise, u64>,
    /// The first few violations of each broken promise.
    pub examples: BTreeMap<Promise, Vec<String>>,
    /// Each `expect` that was not met, and each check that the history lacked the evidence for.
    pub unmet: Vec<String>,
    pub copies_sent: u64,
    pub executed: u64,
    pub executed_per_s: f64,
    pub entries_in_blocks: u64,
    pub duplicates_in_blocks: u64,
    pub blocks: u64,
    pub block_gap_ms: Option<Spread>,
    /// Each breach of `stalled`.
    pub stalled_us: Vec<Range<Micros>>,
    /// From a block's first arrival at any client until a subscriber has its book.
    pub book_age_ms: Option<Spread>,
    pub burst_book_age_ms: Option<Spread>,
    /// The nodes whose headers were compared.
    pub header_sources: Vec<String>,
    /// Terms that began, if the replicas could be asked.
    pub takeovers: Option<u64>,
    /// Keys that missed 3 blocks as counted from their arrival.
    pub late_at_gateway: u64,
    /// Keys that missed them as counted from the client's newest block.
    pub late_at_client: u64,
    /// Of the keys held to 3 blocks, the part that missed it as counted from the client's newest block.
    pub late_from_client_percent: f64,
    /// By least head start in milliseconds.
    pub stale_fills: BTreeMap<u64, u64>,
    /// The same by the venue's stamps of arrival, which need no sender's clock, if those were asked for.
    pub stale_fills_by_arrival: Option<BTreeMap<u64, u64>>,
    pub consensus_message_bytes: MessageBytes,
    pub replica_peak_rss_mb: f64,
    pub replica_cpu_cores: f64,
    pub generator_lag_ms: Option<Spread>,
    pub hosts: Vec<Host>,
    /// By the nodes' own metrics, if they could be read.
    pub profile: Option<ProfileReport>,
    pub burst_profile: Option<ProfileReport>,
    pub revocations: Exits,
    pub groups: BTreeMap<String, GroupReport>,
    pub faults: Vec<FaultReport>,
    pub per_second: Vec<Step>,
    /// As `per_second`, in steps of 100 ms unless the run is long.
    #[serde(skip)]
    pub timeline: Vec<Step>,
}

/// In milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct MessageBytes {
    pub p50: u64,
    pub max: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct GroupReport {
    /// Distinct keys, as are `executed`, `throttled` and `missed`.
    pub sent: u64,
    pub executed: u64,
    pub throttled: u64,
    pub missed: u64,
    pub copies_unavailable: u64,
    pub copies_invalid: u64,
    pub copies_in_doubt: u64,
    pub max_blocks: u64,
    pub cancel_alls: Exits,
    pub ack_ms: Option<Spread>,
    pub refusal_ms: Option<Spread>,
    #[serde(flatten)]
    pub latency: Latency,
    /// By the region of the gateway that a key was first sent to.
    pub regions: BTreeMap<u8, Latency>,
}

/// Distinct keys of a kind that must get through a flood.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Exits {
    pub sent: u64,
    pub throttled: u64,
    pub max_blocks: u64,
}

/// From due time to first outcome.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Latency {
    pub cancel_ms: Option<Spread>,
    pub order_ms: Option<Spread>,
    /// Post-only orders, with their replaces.
    pub quote_ms: Option<Spread>,
    /// All other orders.
    pub take_ms: Option<Spread>,
    pub burst_cancel_ms: Option<Spread>,
}

/// Distinct keys.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Cancels {
    pub cancel_ms: Option<Spread>,
    pub sent: u64,
    pub missed: u64,
    /// The part of those sent that took an order off the book.
    pub removed_percent: Option<f64>,
}

/// Distinct keys.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Orders {
    pub order_ms: Option<Spread>,
    pub sent: u64,
    pub missed: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct BurstReport {
    pub start_s: f64,
    #[serde(flatten)]
    pub cancels: Cancels,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultReport {
    pub label: String,
    pub start_s: f64,
    pub end_s: Option<f64>,
    pub ready_s: Option<f64>,
    /// The longest gap between blocks that overlaps the second after it started.
    pub block_gap_ms: Option<f64>,
    /// Of all the keys due in that second.
    #[serde(flatten)]
    pub latency: Latency,
    /// That second's cancels, from senders whose gateway stayed live.
    pub gateway_lived: Cancels,
    /// Those from the other senders, wherever they were sent in the end.
    pub gateway_failed: Cancels,
    pub gateway_lived_orders: Orders,
    pub gateway_failed_orders: Orders,
    /// Those from senders whose gateway was struck, or is beside a replica that was.
    pub affected: Cancels,
    /// All cancels from 2 s after it started until it ended.
    pub settled: Cancels,
    pub settled_affected: Cancels,
    /// How long after its start the last takeover was seen, before it ended.
    pub last_takeover_s: Option<f64>,
    pub groups: BTreeMap<String, Latency>,
}

/// What was due in one stretch of time.
#[derive(Clone, Debug, Serialize)]
pub struct Step {
    pub start_s: f64,
    pub seconds: f64,
    /// The mean of what the blocks commit, whatever the floor.
    pub capacity: u32,
    /// Copies, as are `admitted`, `refused`, `duplicates` and `wrongly_throttled`.
    pub offered: u64,
    pub admitted: u64,
    pub refused: u64,
    pub duplicates: u64,
    pub wrongly_throttled: u64,
    pub executed: u64,
    pub late: u64,
    pub late_from_client: u64,
    pub groups: BTreeMap<String, Latency>,
}

impl Report {
    /// Fails the run for a reason that the history does not show.
    pub fn add_unmet(&mut self, unmet: impl IntoIterator<Item = String>) {
        self.unmet.extend(unmet);
        let broken = self.violations.iter().filter(|&(_, &count)| count > 0);
        let broken = broken.map(|(promise, count)| format!("{} {count}", promise.name()));
        let first_lines = self.unmet.iter().filter_map(|unmet| unmet.lines().next().map(String::from));
        let causes: Vec<String> = broken.chain(first_lines).collect();
        self.ok = causes.is_empty();
        self.cause = (!self.ok).then(|| causes.join("; "));
    }

    /// Whether every safety promise held.
    pub fn is_safe(&self) -> bool {
        self.violations.iter().all(|(promise, &count)| count == 0 || !promise.is_safety())
    }
}
