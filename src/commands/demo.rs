//! A signal burst in small, on a venue whose capacity is set low enough for the burst to overload it.

use std::process::ExitCode;
use std::thread::available_parallelism;

use anyhow::Result;
use indicatif::HumanCount;
use tidewater_bench::local::{self, Ending, Run};
use tidewater_types::REPLICAS;
use tidewater_workload::Workload;

use super::table::{print, remark};

pub fn run() -> Result<ExitCode> {
    let scale = available_parallelism()?.get().clamp(2, 32) / 2;
    let workload = Workload::parse("the demo", &workload(scale))?;
    remark(format_args!(
        "Forty market makers and {} quiet agents trade on seven replicas in three regions.\n\
         After 3 s the price jumps, and the makers cancel at over four times the venue's capacity.\n",
        workload.groups[1].senders
    ));
    let Ending { report, hashes } = local::run(Run { workload, history: None, keep: None, frugal: false })?;
    print(format_args!("\n{report}\n"))?;
    for (name, group) in &report.groups {
        let [sent, served, throttled] = [group.sent, group.executed, group.throttled].map(HumanCount);
        print(format_args!("{name}: {served} of {sent} messages served, {throttled} throttled"))?;
    }
    print("")?;
    for (replica, height, hash) in &hashes {
        print(format_args!("replica {replica}, block {height}: {hash}"))?;
    }
    let agree = hashes.len() == REPLICAS && hashes.iter().all(|(_, _, hash)| *hash == hashes[0].2);
    print(if agree { "All seven state hashes agree." } else { "There are not seven equal hashes." })?;
    Ok(if report.ok && agree { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn workload(scale: usize) -> String {
    format!(
        r#"
name = "demo"
seed = 1
seconds = 6

[venue]
markets = 150
accounts = {accounts}
market_skew = 1.1
topology = "continental"
capacity = {capacity}

[[group]]
name = "makers"
senders = 40
role = "agent"
rate = {makers_rate}
mix = {{ quote = 45, cancel = 44, replace = 10, take = 1 }}
accounts_each = 5
markets_each = 30
resting_each = {resting_each}
expect = "throttled"

[[group]]
name = "quiet"
senders = {quiet}
role = "agent"
rate = {quiet_rate}
mix = {{ quote = 44, cancel = 44, replace = 6, take = 6 }}
markets_each = 3
resting_each = 3
senders_per_connection = 10
expect = "served"

[[event]]
at = 3.0
do = "price_jump"
percent = 0.3
markets = 20

[[event]]
at = 3.0
do = "burst"
group = "makers"
messages = {burst}
over_ms = 200
mix = {{ cancel = 1 }}

[[event]]
at = 3.0
do = "burst"
group = "quiet"
messages = {quiet_burst}
over_ms = 200
mix = {{ cancel = 1 }}
"#,
        accounts = 200 + 300 * scale,
        capacity = 5_000 * scale,
        makers_rate = 600 * scale,
        resting_each = 120 * scale,
        quiet = 300 * scale,
        quiet_rate = 200 * scale,
        burst = 4_500 * scale,
        quiet_burst = 60 * scale,
    )
}
