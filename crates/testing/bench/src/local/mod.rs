//! A whole run on one machine: start a cluster, set it up, play the load and the faults, and check.

mod children;
mod faults;
mod scratch;
mod takeovers;

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tidewater_check::history::Resources;
use tidewater_check::{History, Report};
use tidewater_cluster::{LocalCluster, Options, Usage, status};
use tidewater_types::retention::Retention;
use tidewater_types::{Height, Micros, NodeId, REPLICAS, ReplicaId};
use tidewater_workload::{Placement, Population, Workload};

use self::children::{Children, GeneratorOptions};
pub use self::children::{GENERATOR_COMMAND, serve_as_generator};
use self::faults::FaultInjector;
use self::scratch::Scratch;
use crate::conductor::{Conductor, LEAD_IN_US};
use crate::generator::{SPARE_FILES, most_open_files};
use crate::{Meter, Site, clock, facts, profile, setup, wiring};

const STARTING: Duration = Duration::from_secs(60);
const WATCHING: Duration = Duration::from_millis(50);

pub struct Run<'a> {
    pub workload: Workload,
    /// Where to keep the history, with every replica's blocks.
    pub history: Option<&'a Path>,
    /// Where to keep the cluster's logs and data.
    pub keep: Option<&'a Path>,
    /// As [`Options::frugal`].
    pub frugal: bool,
}

pub struct Ending {
    pub report: Report,
    /// Each live replica's own word on its state hash, at the newest height that all have reached.
    pub hashes: Vec<(ReplicaId, Height, String)>,
}

pub fn run(run: Run) -> Result<Ending> {
    let meter = Mutex::new(Meter::new(run.workload.duration_us));
    let scratch = Scratch::new(&run)?;
    let population = Population::new(run.workload.clone());
    let (slices, gateways_per_replica) = processes_needed(&run.workload)?;
    let venue = &run.workload.venue;

    step(&meter, &format!("starting seven replicas on `{}`", venue.topology));
    let options = Options {
        topology: venue.topology,
        shards: venue.workers,
        certify_first: venue.certify_first,
        relays: venue.relays,
        gateways_per_replica,
        spare_gateway: true,
        frugal: run.frugal,
        history: Some(Retention { span_blocks: venue.span_blocks, ..Retention::default() }),
        ..Options::default()
    };
    let cluster = Arc::new(LocalCluster::start(&scratch.cluster, &options)?);
    scratch.clear_if_interrupted(Arc::downgrade(&cluster))?;
    let played = play(&run, &population, &cluster, &scratch, slices, &meter);
    // A node that stopped by itself explains more than whatever went wrong because of it.
    let casualties: Vec<String> =
        cluster.exited().iter().map(|(node, words)| format!("{node} ended with {words}")).collect();
    let hashes = state_hashes(&cluster);
    drop(cluster);
    match played {
        Err(error) if !casualties.is_empty() => bail!("{error:#}\n{}", casualties.join("\n")),
        played => played?,
    }

    step(&meter, "checking every promise");
    let mut report = tidewater_check::check(&History::open(&scratch.history)?)?;
    report.add_unmet(casualties);
    step(&meter, "done");
    Ok(Ending { report, hashes })
}

fn play(
    run: &Run,
    population: &Population,
    cluster: &LocalCluster,
    scratch: &Scratch,
    slices: usize,
    meter: &Mutex<Meter>,
) -> Result<()> {
    let workload = &population.workload;
    cluster.wait_ready(STARTING)?;
    let site = Arc::new(Site::open(&scratch.cluster)?.with_observer()?);

    step(
        meter,
        &format!("opening {} markets and {} accounts", workload.venue.markets, workload.venue.accounts),
    );
    let roster = setup::run(&site, population)?;
    let mut conductor = Conductor::start(&site, workload, &roster, &scratch.history, run.history.is_some())?;

    step(meter, "connecting the senders and placing their resting quotes");
    let options = GeneratorOptions {
        text: workload.text.clone(),
        seed: workload.seed,
        cluster: scratch.cluster.clone(),
        history: scratch.history.clone(),
        cores: thread::available_parallelism()?.get().div_ceil(slices.div_ceil(2)),
        spare_cores: cluster.spare_cores().to_vec(),
    };
    let mut children = Children::spawn(&options, slices)?;
    while !children.have_finished()? && !children.progress().ready {
        thread::sleep(WATCHING);
    }
    let policy = conductor.set_capacity()?;
    await_reserves(cluster);
    let injector = FaultInjector { cluster, site: &site, workload, meter };
    injector.prepare()?;

    let start_us = clock::now_us() + LEAD_IN_US;
    conductor.begin_at(start_us);
    children.begin_at(start_us)?;
    let mut facts = facts::of_run(&site, population, &roster, &policy, start_us);
    step(meter, &format!("playing `{}` with seed {}", workload.name, workload.seed));
    (facts.faults, facts.takeovers_us, facts.resources, [facts.profile, facts.burst_profile]) =
        thread::scope(|scope| {
            let profiles = scope.spawn(|| profile::watch(&site, &facts));
            let faults = scope.spawn(|| injector.run(start_us));
            let takeovers = scope.spawn(|| takeovers::watch(cluster, workload, start_us));
            let resources = watch(cluster, &mut children, meter, start_us, facts.end_us)?;
            let takeovers_us = takeovers.join().expect("asking does not panic");
            let profiles = profiles.join().expect("asking does not panic");
            anyhow::Ok((
                faults.join().expect("a fault does not panic")?,
                Some(takeovers_us),
                resources,
                profiles,
            ))
        })?;

    conductor.finish(|what| step(meter, what))?;
    step(meter, "stopping the venue");
    Ok(facts.save(&scratch.history)?)
}

/// A load comes to a venue that has long been running, and set-up can be over before the nodes have touched their memory.
fn await_reserves(cluster: &LocalCluster) {
    let began = Instant::now();
    while largest(&cluster.statuses(), "memory_untouched_bytes") > 0 && began.elapsed() < STARTING {
        thread::sleep(WATCHING);
    }
}

/// Shows progress until the generators have drained, and measures the cluster over the measured time.
fn watch(
    cluster: &LocalCluster,
    children: &mut Children,
    meter: &Mutex<Meter>,
    start_us: Micros,
    end_us: Micros,
) -> Result<Resources> {
    thread::sleep(clock::until(start_us));
    let before = cluster.usage();
    let mut resources = None;
    loop {
        thread::sleep(WATCHING);
        meter.lock().expect("printing does not panic").update(start_us, children.progress());
        let finished = children.have_finished()?;
        if clock::now_us() >= end_us {
            let resources = *resources.get_or_insert_with(|| measure(cluster, &before, start_us));
            if finished {
                return Ok(resources);
            }
        }
    }
}

fn measure(cluster: &LocalCluster, before: &[Usage; REPLICAS], start_us: Micros) -> Resources {
    let (after, seconds) = (cluster.usage(), (clock::now_us() - start_us) as f64 / 1e6);
    let reports = cluster.statuses();
    let cpu_s = after.iter().zip(before).map(|(after, before)| after.cpu_s - before.cpu_s);
    Resources {
        consensus_message_p50_bytes: largest(&reports, "consensus_message_bytes_p50"),
        consensus_message_max_bytes: largest(&reports, "consensus_message_bytes_max"),
        replica_peak_rss_mb: after.iter().map(|usage| usage.peak_rss_bytes as f64 / 1e6).fold(0.0, f64::max),
        replica_cpu_cores: cpu_s.fold(0.0, f64::max) / seconds,
    }
}

fn largest(reports: &[tidewater_cluster::Report], metric: &str) -> u64 {
    reports.iter().filter_map(|report| status::metric(report, metric)).fold(0.0, f64::max) as u64
}

fn state_hashes(cluster: &LocalCluster) -> Vec<(ReplicaId, Height, String)> {
    let executors = cluster.statuses().into_iter().filter_map(|report| match report.node.0 {
        NodeId::Executor(replica) => Some((replica, report.status.hashes)),
        _ => None,
    });
    let executors: Vec<_> = executors.collect();
    let common =
        executors.iter().filter_map(|(_, hashes)| hashes.iter().map(|&(height, _)| height).max()).min();
    let all = executors
        .into_iter()
        .flat_map(|(replica, hashes)| hashes.into_iter().map(move |(height, hash)| (replica, height, hash)));
    all.filter(|&(_, height, _)| Some(height) == common).collect()
}

/// The generator processes, and the gateways beside each replica, that the limit on open files calls for.
fn processes_needed(workload: &Workload) -> Result<(usize, u16)> {
    let each = (most_open_files()?.saturating_sub(SPARE_FILES) * 3 / 4).clamp(100, 15_000);
    let connections: usize = workload.groups.iter().map(wiring::connection_count).sum();
    let beside_busiest_replica = workload.groups.iter().map(|group| match group.placement {
        Placement::Gateway(_) => wiring::connection_count(group),
        Placement::Region(_) => wiring::connection_count(group) / 2,
        Placement::Spread | Placement::Everywhere => wiring::connection_count(group) / 6,
    });
    let gateways =
        beside_busiest_replica.sum::<usize>().div_ceil(each).max(workload.venue.gateways_each.into());
    Ok((connections.div_ceil(each), gateways.try_into()?))
}

fn step(meter: &Mutex<Meter>, what: &str) {
    meter.lock().expect("printing does not panic").step(what);
}
