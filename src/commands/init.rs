use std::cell::LazyCell;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
use clap::builder::PossibleValuesParser;
use tidewater_config::tls::Rotation;
use tidewater_config::{ClusterFile, Edit, Folder, HostList, Plan};
use tidewater_monitor::{Clearance, Sample, check_retired};
use tidewater_types::NodeId;

use super::table::print;

/// How long a node may take to say how it is.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The host list, a TOML file like deploy/hosts.toml. If its lines have no `number`, they are given one
    hosts: PathBuf,
    /// Where to write. If it already holds a venue, that venue's keys are kept
    #[arg(long)]
    dir: PathBuf,
    /// Give this host's nodes new keys, and shut out their old ones: for a new machine at the same
    /// address, or a key that has leaked
    #[arg(long, value_name = "HOST")]
    replace: Vec<String>,
    /// Allow an edit that leaves fewer than four running replicas, as when the venue is stopped. Their successors
    /// may then need the old machines' data, or a restore
    #[arg(long)]
    stopped: bool,
    /// Replace the certificate authority in three steps, in this order, with a rolling restart after each
    #[arg(long, value_name = "STEP", value_parser = PossibleValuesParser::new(["add", "switch", "drop"]))]
    authority: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let folder = Folder::new(args.dir);
    let (written, path) = (HostList::load(&args.hosts)?, folder.cluster_file());
    let before = path.exists().then(|| ClusterFile::load(&path)).transpose()?;
    let hosts = written.numbered(before.as_ref()).map_err(|it| anyhow!("{}: {it}", args.hosts.display()))?;
    let rotation = args.authority.as_deref().map(|step| match step {
        "add" => (Rotation::Add, "Then give every client the new ca.pem, and run `--authority switch`."),
        "switch" => (Rotation::Switch, "Then run `--authority drop`, and back up secrets/ again."),
        _ => (Rotation::Drop, "Then give every client the new ca.pem, which lacks the old authority."),
    });
    let sample = LazyCell::new(|| before.as_ref().map(|before| Sample::take(before, PATIENCE)));
    let shrinking = before.as_ref().filter(|before| hosts.removes_workers(before));
    let retired = shrinking.and_then(|before| Some(check_retired(before, sample.as_ref()?)));
    let edit =
        Edit { replaced: args.replace, is_stopped: args.stopped, are_retired: retired == Some(Ok(())) };
    let plan @ Plan { reported, cluster, .. } = &hosts.plan_edit(&folder, &edit)?;
    if let Some(Err(cause)) = retired
        && reported.as_ref() == Some(cluster)
        && rotation.is_none()
    {
        bail!(
            "no worker can be removed yet: {cause}. Nothing has changed. To keep them, put `shards = {}` back",
            cluster.shards
        );
    }
    // The nodes are asked only if their answer matters.
    if !args.stopped && plan.check_with_earlier_edits(|_| false).is_err() {
        let seen = before.as_ref().zip(sample.as_ref());
        plan.check_with_earlier_edits(|node| {
            seen.and_then(|(file, now)| now.has_members_of(file, node)) == Some(true)
        })
        .map_err(anyhow::Error::msg)?;
    }
    let losing_keys = if args.stopped { Vec::new() } else { plan.shut_out() };
    if let Some(before) = before.as_ref().filter(|_| !losing_keys.is_empty())
        && let Some(now) = sample.as_ref()
    {
        let clearance = Clearance::to_shut_out(&losing_keys, before, now);
        ensure!(
            clearance.ok,
            "this edit would stop the venue. {}\nNothing has changed. Bring back or replace the replicas that are down \
             first, or move fewer at once. If the old machines must be shut out whatever that costs, add --stopped",
            clearance.causes.join("\n")
        );
        if now.reports.is_empty() {
            print(
                "No node answers, so it is not known whether the venue can spare the machines that this edit shuts out.\n",
            )?;
        }
    }
    let changes = plan.write(rotation.map(|(step, _)| step))?;
    if before.is_none() {
        print(format_args!("{} had no cluster.toml, so this is a new venue.\n", folder.path().display()))?;
    }
    print("Copy each folder to its host, and there run `tidewater node NAME --dir FOLDER` for each name:\n")?;
    for (host, nodes) in cluster.nodes_by_host() {
        let processes = nodes.iter().filter(|node| !matches!(node, NodeId::Executor(_)));
        let names: Vec<String> = processes.map(NodeId::to_string).collect();
        print(format_args!("  {}  {}", folder.host(host).path().display(), names.join(" ")))?;
    }
    print(format_args!("\nClients need {} and the gateways' addresses.", folder.ca_certificate().display()))?;
    print(format_args!("Keep {} off the hosts: it controls the venue.", folder.secrets().display()))?;
    if !written.has_numbers() || hosts.gateways != written.gateways {
        let added = hosts.gateways.len() - written.gateways.len();
        if added > 0 {
            print(format_args!(
                "\nNo gateway says `private = true`, so {added} were added for the operator and the oracle."
            ))?;
        }
        match hosts.write_numbers(&args.hosts) {
            Ok(()) => print(format_args!(
                "\n{} now has every node, with its `number`. Keep those when you edit it.",
                args.hosts.display()
            ))?,
            Err(error) => print(format_args!(
                "\nCannot write {error}. Put these lines in it before you edit it:\n\n{}",
                hosts.lines()
            ))?,
        }
    }
    match changes.as_deref() {
        None => {}
        Some([]) if reported.as_ref().is_some_and(|it| it.keep_shards != cluster.keep_shards) => {
            print("\nCopy cluster.toml to every host.")?
        }
        Some([]) => print("\nNo node has changed.")?,
        Some(changes) => {
            print(
                "\nWhat changed. Copy cluster.toml to every host, and its whole folder to each that is named here.",
            )?;
            print("Restart one replica at a time. Nodes that are not named need no restart.\n")?;
            changes.iter().try_for_each(|change| print(format_args!("  {change}")))?;
        }
    }
    if let Some(kept) = cluster.keep_shards {
        print(format_args!(
            "\nThe workers of shards {kept} and up hold committed batches, so keep them running. Once `tidewater status` says \
             that they are retired, run `init` again to remove them."
        ))?;
    }
    let shut_out = reported.as_ref().map(|it| cluster.public_gateways_shut_out_since(it)).unwrap_or_default();
    if !shut_out.is_empty() {
        let names: Vec<String> = shut_out.iter().map(NodeId::to_string).collect();
        let init = format!("tidewater init {} --dir {}", args.hosts.display(), folder.path().display());
        print(format_args!(
            "\nWhoever has the old key of {} can still pose as a gateway to clients that lack the new cluster.toml. If it \
             may have leaked, replace the authority. After each step, copy the hosts' folders and make a rolling restart.\n\n\
             1. {init} --authority add, and give every client the new ca.pem\n\
             2. {init} --authority switch\n\
             3. {init} --authority drop, and give every client the new ca.pem",
            names.join(", ")
        ))?;
    }
    if let Some((_, next)) = rotation {
        print(format_args!("\nRestart every node with its new folder. {next}"))?;
    }
    plan.note_reported()?;
    Ok(ExitCode::SUCCESS)
}
