//! `init` for a venue that runs: it also hands the files out, and waits until the nodes use them.
//!
//! It keeps no record of its own. Every run gives every host its whole folder, and a node writes only what differs.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tidewater_config::tls::{Authority, Rotation};
use tidewater_config::{Change, ClusterFile, Folder};
use tidewater_monitor::{Progress, Rollout, Running, Sample, names};
use tidewater_types::NodeId;

use super::edit::{self, Checked, PATIENCE};
use super::table::print;

/// For a host to sync its files, and again for its nodes to take them into use.
const HOST_PATIENCE: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// The change has begun, and the operator has steps to take.
const UNFINISHED: u8 = 3;

#[derive(clap::Args)]
#[command(
    after_help = "Exits with 0 once every node runs with the new files, with 3 if it has listed steps that are left for \
                        you, and with 2 if it refuses or fails. It is always safe to run again."
)]
pub struct Args {
    /// The operator's folder, where `init` ran
    #[arg(long, env = "TIDEWATER_DIR", default_value = crate::commands::DEFAULT_DIR)]
    dir: PathBuf,
    #[command(flatten)]
    edit: edit::Args,
    /// Only make the checks, and show what would change
    #[arg(long)]
    dry_run: bool,
    /// Leave this host out, as when it is down. Copy its folder by hand before it starts again
    #[arg(long, value_name = "HOST")]
    without: Vec<String>,
    /// Allow an edit after which the venue may no longer have some of its old blocks
    #[arg(long)]
    lose_history: bool,
}

/// Why each host that was tried did not take its files.
type Failures<'a> = BTreeMap<&'a str, Option<String>>;

pub fn run(args: Args) -> Result<ExitCode> {
    let folder = Folder::new(&args.dir);
    for (file, advice) in [
        (
            folder.cluster_file(),
            "Name the operator's folder with --dir, or make a new venue with `tidewater init`",
        ),
        (
            folder.ca_key(),
            "Only the authority's key can change a venue, so run this where `tidewater init` ran",
        ),
    ] {
        ensure!(file.exists(), "there is no {}. {advice}", file.display());
    }
    let checked = Checked::new(&args.edit, &folder)?;
    let (Some(before), Some(earlier), plan) = (&checked.before, &checked.plan.reported, &checked.plan) else {
        bail!("{} has gone", folder.cluster_file().display());
    };
    let rollout = Rollout { cluster: &plan.cluster, earlier, without: &args.without };
    let running = Running::ask(&rollout, before, super::patience(PATIENCE)).map_err(refuse)?;
    let step = check(&args, &rollout, before, &running)?;
    show(&args, &plan.cluster, before, &running)?;
    if args.dry_run {
        print("\nThis was a dry run, so nothing has changed.")?;
        return Ok(ExitCode::SUCCESS);
    }

    plan.write(args.edit.authority)?;
    checked.complete_the_list()?;
    print("")?;
    let failures = hand_out(&rollout, step)?;
    let is_done = report(&rollout, &failures)?;
    checked.advise("apply")?;
    if let Some(step) = args.edit.authority {
        print(format_args!("{}{}", if is_done { "" } else { "\n" }, edit::after(step)))?;
    }
    if !is_done {
        return Ok(ExitCode::from(UNFINISHED));
    }
    plan.note_reported()?;
    Ok(ExitCode::SUCCESS)
}

fn refuse(cause: String) -> anyhow::Error {
    anyhow::anyhow!("{}. Nothing has changed", cause.trim_end_matches('.'))
}

/// Returns the step in replacing the authority that the hosts are to take.
fn check(
    args: &Args,
    rollout: &Rollout<'_>,
    before: &ClusterFile,
    running: &Running,
) -> Result<Option<Rotation>> {
    let hosts = rollout.cluster.nodes_by_host();
    if let Some(host) = args.without.iter().find(|host| !hosts.contains_key(host.as_str())) {
        bail!("{host} cannot be left out: it is not in the host list");
    }
    args.edit.authority.map(|step| Authority::is_due(&before.folder, step)).transpose()?;
    let now = &running.now;
    rollout.check_nodes(now).map_err(refuse)?;
    running.check_folder(before).map_err(refuse)?;
    if let Some(loss) = running.lost_history(rollout.cluster).filter(|_| !args.lose_history) {
        return Err(refuse(format!(
            "this edit could lose history: {loss}. To allow that, add --lose-history"
        )));
    }
    let step = rollout.authority_step(args.edit.authority, now)?;
    let behind = step.map(|step| rollout.behind(step, now)).transpose()?.unwrap_or_default();
    if !behind.is_empty() {
        return Err(refuse(format!(
            "this step in replacing the authority would cut off {}, which are not seen to have the step before. Start \
             them, and run `apply` without --authority. To go on though a host is down, add --without HOST",
            names(&behind)
        )));
    }
    if !args.edit.stopped {
        let clearance = rollout.clearance(&running.nodes, now);
        edit::require(&clearance)?;
        clearance.notes.iter().try_for_each(print)?;
    }
    Ok(step)
}

/// The changes are counted from the nodes' files, so they include any that only the folder had.
fn show(args: &Args, cluster: &ClusterFile, before: &ClusterFile, running: &Running) -> Result<()> {
    let (mut lines, mut restarts) = (Vec::new(), Vec::new());
    for line in running.files.iter().flat_map(|(_, file)| file.settings_changed_in(cluster)) {
        if !lines.contains(&line) {
            lines.push(line);
        }
    }
    for change in running.files.iter().take(1).flat_map(|(_, file)| file.nodes_changed_in(cluster)) {
        match change {
            Change::Restart { node, .. } => restarts.push(node),
            _ => lines.push(change.to_string()),
        }
    }
    lines.extend((!restarts.is_empty()).then(|| format!("These will have to restart: {}", names(&restarts))));
    // The folder cannot tell a last step that is repeated from one that comes with no step before it.
    let has_none_to_drop =
        args.edit.authority == Some(Rotation::Drop) && !Authority::is_due(&before.folder, Rotation::Drop)?;
    lines.extend(args.edit.authority.map(|step| {
        String::from(match step {
            Rotation::Add => "Every node trusts a new authority beside the old one",
            Rotation::Switch => "Every node gets a new key, and a certificate of the new authority",
            Rotation::Drop if has_none_to_drop => {
                "Nodes trust only the one authority that ca.pem already has. To replace that one, begin with `--authority add`"
            }
            Rotation::Drop => {
                "No node trusts the old authority, and links that were made under it are made again"
            }
        })
    }));
    print(if lines.is_empty() { "The host list asks for no new change." } else { "What changes:" })?;
    Ok(lines.iter().try_for_each(|line| print(format_args!("  {line}")))?)
}

/// Dropping an authority renews each link, so then the replicas' hosts go one by one.
fn hand_out<'a>(rollout: &Rollout<'a>, step: Option<Rotation>) -> Result<Failures<'a>> {
    let cluster = rollout.cluster;
    let mut turns = BTreeMap::<_, Vec<NodeId>>::new();
    let hosts = cluster.nodes_by_host();
    for node in rollout.processes() {
        let replica = hosts[cluster.host(node)][0].replica().filter(|_| step == Some(Rotation::Drop));
        turns.entry((replica.is_none(), replica)).or_default().push(node);
    }
    let mut failures = Failures::new();
    for nodes in turns.values() {
        let now = Sample::of(cluster, nodes, super::patience(PATIENCE));
        let running =
            rollout.progress(nodes, &now)?.into_iter().filter(|&(_, it)| it != Progress::NotRunning);
        let mut untried = BTreeMap::<_, Vec<NodeId>>::new();
        running.for_each(|(node, _)| untried.entry(cluster.host(node)).or_default().push(node));
        // Any of a host's nodes can take its files.
        while !untried.is_empty() {
            let carriers = Vec::from_iter(untried.values_mut().filter_map(Vec::pop));
            let results = tidewater_cluster::deliver(cluster, &carriers, HOST_PATIENCE)?;
            for (node, result) in carriers.into_iter().zip(results) {
                failures.insert(cluster.host(node), result.err().map(|error| format!("{error:#}")));
            }
            untried.retain(|host, nodes| failures[host].is_some() && !nodes.is_empty());
        }
        let served = nodes.iter().copied().filter(|&it| failures.get(cluster.host(it)) == Some(&None));
        await_use(rollout, served.collect())?;
    }
    Ok(failures)
}

fn await_use(rollout: &Rollout<'_>, mut nodes: Vec<NodeId>) -> Result<()> {
    let start = Instant::now();
    while !nodes.is_empty() && start.elapsed() < HOST_PATIENCE {
        thread::sleep(LOOK_EVERY);
        let progress =
            rollout.progress(&nodes, &Sample::of(rollout.cluster, &nodes, super::patience(PATIENCE)))?;
        nodes.retain(|node| progress[node] == Progress::HasOtherFiles);
    }
    Ok(())
}

/// Returns whether nothing is left to do.
fn report(rollout: &Rollout<'_>, failures: &Failures<'_>) -> Result<bool> {
    let (cluster, nodes) = (rollout.cluster, Vec::from_iter(rollout.processes()));
    let now = Sample::of(cluster, &nodes, super::patience(PATIENCE));
    let mut left = BTreeMap::<_, Vec<NodeId>>::new();
    for (node, progress) in
        rollout.progress(&nodes, &now)?.into_iter().filter(|&(_, it)| it != Progress::Done)
    {
        left.entry((progress, cluster.host(node))).or_default().push(node);
    }
    let mut steps = Vec::from_iter(failures.iter().filter_map(|(host, failure)| {
        let folder = cluster.folder.host(host);
        Some(format!(
            "{host} did not take its files: {}. Mend that, or copy {} to it.",
            failure.as_ref()?,
            folder.path().display()
        ))
    }));
    steps.extend(left.iter().filter_map(|(&(progress, host), nodes)| {
        next_step(rollout, progress, nodes, failures.get(host).map(Option::is_none), &now)
    }));
    for host in rollout.without {
        print(format_args!(
            "{host} was left out. Copy {} to it before it starts.",
            cluster.folder.host(host).path().display()
        ))?;
    }
    if steps.is_empty() {
        print(format_args!(
            "All {} processes run with the new files, and none has to restart.",
            nodes.len()
        ))?;
        return Ok(true);
    }
    let taken = failures.values().filter(|it| it.is_none()).count();
    print(format_args!(
        "{taken} of {} hosts have taken their files. What is left to do:",
        cluster.nodes_by_host().len()
    ))?;
    steps.iter().try_for_each(|step| print(format_args!("  {step}")))?;
    if left.keys().any(|&(progress, _)| progress == Progress::MustRestart) {
        print(
            "Restart last, one host at a time, each once `tidewater status --ok-to-stop NODE...` allows it.",
        )?;
    }
    print("Then run `tidewater apply` again, without any --replace, to see that nothing is left.")?;
    Ok(false)
}

/// For `nodes`, which share a host. `has_taken` is `None` if that could not be asked to take its files.
fn next_step(
    rollout: &Rollout<'_>,
    progress: Progress,
    nodes: &[NodeId],
    has_taken: Option<bool>,
    now: &Sample,
) -> Option<String> {
    let (cluster, all) = (rollout.cluster, Vec::from_iter(nodes.iter().map(NodeId::to_string)).join(" "));
    let host = cluster.host(nodes[0]);
    Some(match (progress, has_taken) {
        (Progress::NotRunning, Some(true)) => format!("On {host}, which has its files, start {all}"),
        (Progress::NotRunning, _) => {
            let silence = now.silent.get(&nodes[0]).filter(|_| rollout.earlier.shares(nodes[0], cluster));
            let cause = silence.map(|cause| format!(" (no answer: {cause})")).unwrap_or_default();
            format!(
                "Copy {} to {host}, and there start {all}{cause}",
                cluster.folder.host(host).path().display()
            )
        }
        (Progress::HasOtherFiles, Some(false)) | (Progress::Done, _) => return None,
        (Progress::HasOtherFiles, _) => {
            format!("On {host}, see in the logs why the files are not yet used by {all}")
        }
        (Progress::MustRestart, _) => format!("On {host}, restart {all}"),
    })
}
