//! Reads and validates a workload's events.

use tidewater_types::{Micros, NodeId, REPLICAS};

use crate::parse::{from_seconds, mix, span_us};
use crate::reader::{Result, Table};
use crate::*;

const MOST_EVENTS: usize = 10_000;
const KINDS: &str = "burst, price_jump, revoke, reconnect, kill, restart, pause, isolate, lag, partition, limp, slow_disk and deafen";

/// Every event and repeat, in order of time.
pub(crate) fn read(tables: &[Table], workload: &Workload) -> Result<Vec<Event>> {
    let mut events = Vec::new();
    for &table in tables {
        let happening = happening(table, workload)?;
        let times = times(table, workload.duration_us)?;
        events.extend(times.into_iter().map(|at_us| (Event { at_us, happening: happening.clone() }, table)));
        table.ensure(
            events.len() <= MOST_EVENTS,
            "times",
            format!("more than {MOST_EVENTS} events in all"),
        )?;
    }
    events.sort_by_key(|(event, _)| event.at_us);
    let (events, tables): (Vec<Event>, Vec<Table>) = events.into_iter().unzip();
    if let Some(breach) = fault_model::first_breach(&events, workload.venue.workers) {
        let problem = format!("beyond the fault model: {}", breach.problem);
        return Err(tables[breach.event].error(breach.key, problem));
    }
    if let Some(event) = prices::first_out_of_range(&events, workload.venue.markets) {
        return Err(
            tables[event].error("percent", "the jumps take a price below 1% or above 1000 times its first")
        );
    }
    Ok(events)
}

fn times(table: Table, duration_us: Micros) -> Result<Vec<Micros>> {
    let seconds = duration_us as f64 / 1e6;
    let at_us = from_seconds(table.need_in("at", 0.0..=seconds)?);
    let times: u64 = table.get_in("times", 1..=MOST_EVENTS as u64)?.unwrap_or(1);
    let every_us = table.get_in("every", 0.001..=1e6)?.map(from_seconds);
    table.ensure(every_us.is_some() || times == 1, "times", "needs `every`")?;
    table.ensure(every_us.is_none() || table.has("times"), "every", "needs `times`")?;
    let at = |repeat| at_us + repeat * every_us.unwrap_or(0);
    let problem =
        format!("the last repeat is at {} s, after the run's {seconds} s", at(times - 1) as f64 / 1e6);
    table.ensure(at(times - 1) <= duration_us, "times", problem)?;
    Ok((0..times).map(at).collect())
}

fn happening(table: Table, workload: &Workload) -> Result<Happening> {
    let allow = |keys: &[&str]| table.allow_only(&[&["at", "do", "every", "times"], keys].concat());
    let fault = |harm| fault(table, harm, workload.venue.workers).map(Happening::Fault);
    match table.need::<String>("do")?.as_str() {
        "burst" => {
            allow(&["group", "messages", "over_ms", "mix"])?;
            let group = group(table, workload)?;
            Ok(Happening::Burst(Burst {
                group,
                messages: table.need_in("messages", 0..=1_000_000_000)?,
                over_us: table.present("over_ms", span_us(table, "over_ms", 0.0)?)?,
                mix: mix(table)?.unwrap_or_else(|| workload.groups[group].mix.clone()),
            }))
        }
        "price_jump" => {
            allow(&["percent", "markets"])?;
            Ok(Happening::PriceJump {
                percent: table.need_in("percent", -99.0..=10_000.0)?,
                markets: table.need_in("markets", 1..=workload.venue.markets)?,
            })
        }
        "revoke" => {
            allow(&["group", "senders"])?;
            let group = group(table, workload)?;
            let Group { role, senders, minted_agents, .. } = workload.groups[group];
            let agents = if role == Role::Agent { senders } else { senders * minted_agents };
            table.ensure(agents > 0, "group", "this group has no agents to revoke")?;
            Ok(Happening::Revoke { group, agents: table.need_in("senders", 1..=agents)? })
        }
        "reconnect" => {
            allow(&["group"])?;
            Ok(Happening::Reconnect { group: group(table, workload)? })
        }
        "kill" => {
            allow(&["target", "for_ms", "disk", "ready_within_ms"])?;
            fault(Harm::Kill(table.get("disk")?.unwrap_or(Disk::Kept)))
        }
        "restart" => {
            allow(&["target", "for_ms"])?;
            fault(Harm::Restart)
        }
        "pause" => {
            allow(&["target", "for_ms"])?;
            fault(Harm::Pause)
        }
        "isolate" => {
            allow(&["target", "for_ms", "direction"])?;
            fault(Harm::Isolate(table.get("direction")?.unwrap_or(Direction::Both)))
        }
        "lag" => {
            allow(&["target", "for_ms", "delay_ms"])?;
            fault(Harm::Lag { delay_us: table.present("delay_ms", span_us(table, "delay_ms", 0.0)?)? })
        }
        "partition" => {
            allow(&["replicas", "for_ms"])?;
            fault(Harm::Partition)
        }
        "limp" => {
            allow(&["target", "for_ms", "run_ms", "stop_ms"])?;
            let turn_us = |key| table.need_in(key, 1.0..=10_000.0).map(|ms| from_seconds(ms / 1e3));
            fault(Harm::Limp(Limp { run_us: turn_us("run_ms")?, stop_us: turn_us("stop_ms")? }))
        }
        "slow_disk" => {
            allow(&["target", "for_ms", "delay_ms"])?;
            fault(Harm::SlowDisk { delay_us: from_seconds(table.need_in("delay_ms", 0.0..=10_000.0)? / 1e3) })
        }
        "deafen" => {
            allow(&["target", "for_ms"])?;
            fault(Harm::Deafen)
        }
        other => Err(table.error("do", format!("{other:?} is none of {KINDS}"))),
    }
}

fn group(table: Table, workload: &Workload) -> Result<usize> {
    let name: String = table.need("group")?;
    let group = workload.groups.iter().position(|group| group.name == name);
    group.ok_or_else(|| table.error("group", format!("no group is named {name:?}")))
}

fn fault(table: Table, harm: Harm, workers: u8) -> Result<Fault> {
    let target = if harm == Harm::Partition { side(table)? } else { target(table, harm)? };
    let has_gateways = matches!(target, Target::Gateway(_) | Target::Region(_) | Target::All);
    table.ensure(harm != Harm::Deafen || has_gateways, "target", "only gateways have clients")?;
    let diskless = matches!((harm, target), (Harm::SlowDisk { .. }, Target::Gateway(_)));
    table.ensure(!diskless, "target", "a gateway has no disk")?;
    let exists = !matches!(target, Target::Worker(_, shard) if shard.0 >= workers);
    table.ensure(exists, "target", format!("a replica has {workers} workers, numbered from 0"))?;
    let exists = !matches!(target, Target::Region(region) if usize::from(region) >= REGIONS);
    table.ensure(exists, "target", "the regions are 0, 1 and 2")?;
    let lasts_us = span_us(table, "for_ms", 0.0)?;
    if !matches!(harm, Harm::Kill(_)) {
        table.present("for_ms", lasts_us)?;
    }
    let ready_within_us = span_us(table, "ready_within_ms", 0.0)?;
    table.ensure(ready_within_us.is_none() || lasts_us.is_some(), "ready_within_ms", "needs `for_ms`")?;
    Ok(Fault { harm, target, lasts_us, ready_within_us })
}

fn target(table: Table, harm: Harm) -> Result<Target> {
    let text: String = table.need("target")?;
    let parse = |text: &str| text.parse().map_err(|problem| table.error("target", problem));
    let Some((role @ ("primary" | "executor"), number)) = text.split_once(':') else { return parse(&text) };
    let problem = "a primary and its executor share a process, so only `limp` can strike one of them";
    table.ensure(matches!(harm, Harm::Limp(_)), "target", problem)?;
    let Ok(Target::Replica(replica)) = parse(&format!("replica:{number}")) else {
        return Err(table.error("target", "the replicas are 0 to 6"));
    };
    Ok(Target::Node(if role == "primary" { NodeId::Primary(replica) } else { NodeId::Executor(replica) }))
}

/// One side of a partition.
fn side(table: Table) -> Result<Target> {
    let mut marked = [false; REPLICAS];
    for number in table.need::<Vec<usize>>("replicas")? {
        *marked.get_mut(number).ok_or_else(|| table.error("replicas", "the replicas are 0 to 6"))? = true;
    }
    table.ensure(
        marked.contains(&true) && marked.contains(&false),
        "replicas",
        "each side needs a replica",
    )?;
    Ok(Target::Replicas(marked))
}
