//! An edit of the host list, with the checks and the advice that `init` and `apply` share.

use std::cell::OnceCell;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{anyhow, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use tidewater_config::tls::Rotation;
use tidewater_config::{ClusterFile, Edit, Folder, HostList, Plan};
use tidewater_monitor::{Clearance, Sample, check_retired};
use tidewater_types::NodeId;

use super::table::print;

/// How long a node may take to say how it is.
pub const PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The host list, a TOML file like deploy/hosts.toml. If its lines have no `number`, they are given one
    hosts: PathBuf,
    /// Give this host's nodes new keys, and shut out their old ones: for a new machine at the same
    /// address, or a key that has leaked
    #[arg(long, value_name = "HOST")]
    replace: Vec<String>,
    /// Allow an edit that leaves fewer than four running replicas, as when the venue is stopped. Their successors
    /// may then need the old machines' data, or a restore
    #[arg(long)]
    pub stopped: bool,
    /// Replace the certificate authority in three steps, in this order. Every node must have one before the next
    #[arg(long, value_name = "STEP", value_parser = PossibleValuesParser::new(["add", "switch", "drop"]).map(step))]
    pub authority: Option<Rotation>,
}

fn step(name: String) -> Rotation {
    match &*name {
        "add" => Rotation::Add,
        "switch" => Rotation::Switch,
        _ => Rotation::Drop,
    }
}

/// What follows once every node has `step`.
pub fn after(step: Rotation) -> &'static str {
    match step {
        Rotation::Add => "Then give every client the new ca.pem, and run `--authority switch`.",
        Rotation::Switch => {
            "Then give machines that only watch the new secrets/monitor.pem, back up secrets/ again, and run `--authority drop`."
        }
        Rotation::Drop => "Then give every client the new ca.pem, which lacks the old authority.",
    }
}

/// An edit that has passed the checks. Nothing of a venue that exists has changed yet.
pub struct Checked<'a> {
    args: &'a Args,
    written: HostList,
    hosts: HostList,
    pub before: Option<ClusterFile>,
    pub plan: Plan,
    /// The nodes are asked only if their answer matters.
    sample: OnceCell<Sample>,
}

impl<'a> Checked<'a> {
    pub fn new(args: &'a Args, folder: &Folder) -> anyhow::Result<Self> {
        let (written, path) = (HostList::load(&args.hosts)?, folder.cluster_file());
        let before = path.exists().then(|| ClusterFile::load(&path)).transpose()?;
        let hosts =
            written.numbered(before.as_ref()).map_err(|it| anyhow!("{}: {it}", args.hosts.display()))?;
        let sample = OnceCell::new();
        let look = |before| sample.get_or_init(|| Sample::take(before, super::patience(PATIENCE)));
        let shrinking = before.as_ref().filter(|before| hosts.removes_workers(before));
        let retired = shrinking.map(|before| check_retired(before, look(before)));
        let edit = Edit {
            replaced: args.replace.clone(),
            is_stopped: args.stopped,
            are_retired: retired == Some(Ok(())),
        };
        let plan = hosts.plan_edit(folder, &edit)?;
        if let Some(Err(cause)) = retired
            && plan.reported.as_ref() == Some(&plan.cluster)
            && args.authority.is_none()
        {
            bail!(
                "no worker can be removed yet: {cause}. Nothing has changed. To keep them, put `shards = {}` back",
                plan.cluster.shards
            );
        }
        if let Some(before) = before.as_ref().filter(|_| !args.stopped) {
            if plan.check_with_earlier_edits(|_| false).is_err() {
                plan.check_with_earlier_edits(|node| look(before).has_members_of(before, node) == Some(true))
                    .map_err(anyhow::Error::msg)?;
            }
            let losing_keys = plan.shut_out();
            if !losing_keys.is_empty() {
                require(&Clearance::to_shut_out(&losing_keys, before, look(before)))?;
            }
        }
        Ok(Self { args, written, hosts, before, plan, sample })
    }

    /// Whether the edit shuts out machines of a venue that could not be asked if it can spare them.
    pub fn is_blind(&self) -> bool {
        !self.args.stopped
            && !self.plan.shut_out().is_empty()
            && self.sample.get().is_some_and(|it| it.reports.is_empty())
    }

    /// Puts into the host list the numbers and the private gateways that it lacked.
    pub fn complete_the_list(&self) -> io::Result<()> {
        let Self { args, written, hosts, .. } = self;
        if written.has_numbers() && hosts.gateways == written.gateways {
            return Ok(());
        }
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
            )),
            Err(error) => print(format_args!(
                "\nCannot write {error}. Put these lines in it before you edit it:\n\n{}",
                hosts.lines()
            )),
        }
    }

    /// Says which later runs of `command` the edit calls for.
    pub fn advise(&self, command: &str) -> io::Result<()> {
        let Plan { reported, cluster, .. } = &self.plan;
        if let Some(kept) = cluster.keep_shards {
            print(format_args!(
                "\nThe workers of shards {kept} and up hold committed batches, so keep them running. Once `tidewater status` says \
                 that they are retired, run `{command}` again to remove them."
            ))?;
        }
        let shut_out =
            reported.as_ref().map(|it| cluster.public_gateways_shut_out_since(it)).unwrap_or_default();
        if shut_out.is_empty() {
            return Ok(());
        }
        let names: Vec<String> = shut_out.iter().map(NodeId::to_string).collect();
        let run = format!(
            "tidewater {command} {} --dir {}",
            self.args.hosts.display(),
            cluster.folder.path().display()
        );
        print(format_args!(
            "\nWhoever has the old key of {} can still pose as a gateway to clients that lack the new cluster.toml. If it \
             may have leaked, replace the authority. Every host must have its files of one step before the next.\n\n\
             1. {run} --authority add, and give every client the new ca.pem\n\
             2. {run} --authority switch\n\
             3. {run} --authority drop, and give every client the new ca.pem",
            names.join(", ")
        ))
    }
}

pub fn require(clearance: &Clearance) -> anyhow::Result<()> {
    ensure!(
        clearance.ok,
        "this edit would stop the venue. {}\nNothing has changed. Bring back or replace the nodes that are down \
         first, or move fewer at once. If the old machines must be shut out whatever that costs, add --stopped",
        clearance.causes.join("\n")
    );
    Ok(())
}
