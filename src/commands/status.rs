use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::Duration;

use tidewater_config::{ClusterFile, Folder, NodeName};
use tidewater_monitor::{Build, Clearance, Lanes, Overview, ReplicaView, Sample, StageTime};

use super::table::{print, table};

const PATIENCE: Duration = Duration::from_millis(2500);
/// Rates are measured over this long.
const INTERVAL: Duration = Duration::from_millis(300);

#[derive(clap::Args)]
pub struct Args {
    /// The folder with the venue's cluster.toml
    #[arg(long, env = "TIDEWATER_DIR", default_value = crate::commands::DEFAULT_DIR)]
    dir: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    /// Also show how long messages have lately spent in each stage of their way
    #[arg(long)]
    stages: bool,
    /// Only say whether trading would go on without these nodes, such as primary-3. Exits with 1 if not
    #[arg(long, value_name = "NODE", num_args = 1..)]
    ok_to_stop: Vec<NodeName>,
}

/// Exits with 1 unless every node is ready and has its whole archive, and all members, clocks and hashes agree.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let cluster = ClusterFile::load(&Folder::new(args.dir).cluster_file())?;
    if !args.ok_to_stop.is_empty() {
        return ok_to_stop(&cluster, &args.ok_to_stop, args.json);
    }
    let before = Sample::take(&cluster, super::patience(PATIENCE));
    thread::sleep(INTERVAL);
    let overview = Overview::new(&cluster, &before, &Sample::take(&cluster, super::patience(PATIENCE)));
    if args.json {
        print(serde_json::to_string_pretty(&overview)?)?;
    } else {
        describe(&overview, &cluster)?;
        args.stages.then(|| show_stages(&overview.stages)).transpose()?;
    }
    Ok(if overview.is_healthy() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn ok_to_stop(cluster: &ClusterFile, names: &[NodeName], json: bool) -> anyhow::Result<ExitCode> {
    let nodes = Vec::from_iter(names.iter().map(|name| name.0));
    for node in &nodes {
        anyhow::ensure!(cluster.nodes().any(|it| it == *node), "this venue has no {node}");
    }
    let clearance = Clearance::to_stop(&nodes, cluster, &Sample::take(cluster, super::patience(PATIENCE)));
    if json {
        print(serde_json::to_string_pretty(&clearance)?)?;
    } else {
        let names = Vec::from_iter(nodes.iter().map(ToString::to_string)).join(", ");
        print(format_args!("It is {} to stop {names}.", if clearance.ok { "safe" } else { "NOT safe" }))?;
        clearance.causes.iter().chain(&clearance.notes).try_for_each(print)?;
    }
    Ok(if clearance.ok { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn describe(overview: &Overview, cluster: &ClusterFile) -> std::io::Result<()> {
    print(format_args!("{}.", overview.orders.text))?;
    overview.caution.iter().try_for_each(|it| print(format_args!("{it}.")))?;
    overview.slow.iter().try_for_each(|it| print(&it.text))?;
    overview.warnings.iter().try_for_each(print)?;
    print("")?;
    let hash = overview.hash_height.map_or("hash".to_owned(), |height| format!("hash at {height}"));
    let head = ["replica", "region", "state", "height", "lag", &hash, "lanes", "cores", "memory"];
    table(head, overview.replicas.iter().map(row))?;

    let admitted: Option<f64> = overview.classes.iter().map(|class| class.admitted_per_s).sum();
    let throttled: Option<f64> = overview.classes.iter().map(|class| class.throttled_per_s).sum();
    let load = match admitted.zip(throttled) {
        Some((admitted, throttled)) => {
            format!("{admitted:.0} messages a second admitted, {throttled:.0} throttled")
        }
        None => "The load is unknown".into(),
    };
    print(format_args!("\n{} of {} nodes are ready. {load}.", overview.ready_nodes, overview.nodes))?;
    for (place, Build { version, rules, protocol, nodes }) in overview.builds.iter().enumerate() {
        let names = Vec::from_iter(nodes.iter().map(|node| node.0.to_string()));
        let which = if place == 0 { format!("{} nodes", nodes.len()) } else { names.join(", ") };
        print(format_args!("Version {version} (rules up to {rules}, protocol {protocol}) runs on {which}."))?;
    }
    overview.upgrade.and_then(|it| it.describe(cluster)).into_iter().try_for_each(print)?;
    for height in &overview.diverged {
        print(format_args!("STATE HASHES DIFFER at block {height}"))?;
    }
    overview.problems.iter().try_for_each(|(node, problem)| print(format_args!("{} {problem}", node.0)))
}

fn show_stages(stages: &[StageTime]) -> std::io::Result<()> {
    let times = |it: &StageTime| [it.cancel_ms, it.make_ms, it.take_ms];
    let total = |class: usize| stages.iter().filter_map(|it| times(it)[class]).reduce(|sum, ms| sum + ms);
    let rows = stages.iter().map(|it| (it.stage, times(it))).chain([("in all", [0, 1, 2].map(total))]);
    print("")?;
    table(
        ["mean ms", "cancel", "make", "take"],
        rows.map(|(stage, times)| {
            let [cancel, make, take] = times.map(|ms| ms.map_or("-".to_owned(), |ms| format!("{ms:.1}")));
            [stage.to_owned(), cancel, make, take]
        }),
    )
}

fn row(replica: &ReplicaView) -> [String; 9] {
    let number = |value: Option<u64>| value.map_or("-".to_owned(), |value| value.to_string());
    let lanes =
        |lanes: &Option<Lanes>| lanes.map_or("down", |lanes| if lanes.healthy { "ok" } else { "slow" });
    [
        replica.replica.to_string(),
        replica.region.to_string(),
        replica.state.to_owned(),
        number(replica.height),
        number(replica.lag_blocks),
        format!("{:.16}", replica.hash.as_deref().unwrap_or("-")),
        replica.lanes.iter().map(lanes).collect::<Vec<_>>().join(" "),
        replica.cpu_cores.map_or("-".to_owned(), |cores| format!("{cores:.1}")),
        replica.rss_bytes.map_or("-".to_owned(), |bytes| format!("{} MB", bytes / 1_000_000)),
    ]
}
