//! `tidewater force-start` and `tidewater keep-epoch`, which say in the cluster file what the venue's history is.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tidewater_bucket::{Bucket, Credentials};
use tidewater_config::{ClusterFile, Folder, Store};
use tidewater_monitor::Sample;
use tidewater_node::force_start::{self, Lost, Part};
use tidewater_node::planning::{self, Taken};
use tidewater_types::{Epoch, NodeId, REPLICAS, ReplicaId};

use super::table::print;

const PEER_PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct ForceArgs {
    /// In the operator's folder: the replicas whose data is gone or given up, such as 2,5,6. The start waits for all the others
    #[arg(long, value_name = "REPLICAS", num_args = 0.., value_delimiter = ',',
          value_parser = clap::value_parser!(u8).range(..REPLICAS as i64))]
    lost: Option<Vec<u8>>,
    /// On the host of a lost replica that says it is ahead of the survivors: give up what only it holds
    #[arg(long)]
    discard: bool,
    /// The operator's folder first, and then each replica's host's. For `tidewater up`, its folder
    #[arg(long, env = "TIDEWATER_DIR", default_value = crate::commands::DEFAULT_DIR)]
    dir: PathBuf,
    #[command(flatten)]
    after_epoch: AfterEpoch,
}

#[derive(clap::Args)]
pub struct KeepArgs {
    /// The operator's folder
    #[arg(long, env = "TIDEWATER_DIR", default_value = crate::commands::DEFAULT_DIR)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct AfterEpoch {
    /// The highest epoch that the venue has been in: its last height without the last 12 digits, or 0. Needed in the
    /// operator's folder, unless the store can say
    #[arg(long, value_name = "EPOCH", value_parser = clap::value_parser!(u16).range(..i64::from(Epoch::LAST.0)))]
    after_epoch: Option<u16>,
}

impl AfterEpoch {
    /// For a new plan. A cluster file or a backup cannot say, since it may be an old copy.
    pub fn taken(&self, cluster: &ClusterFile) -> Result<Taken> {
        let given = self.after_epoch.map(Epoch);
        if !planning::plans_here(cluster) {
            ensure!(
                given.is_none(),
                "`--after-epoch` is for the operator's folder. Copy its cluster.toml here"
            );
            return Ok(Taken::default());
        }
        let told = given.unwrap_or_default();
        match newest_stored_epoch(cluster) {
            Ok(seen) => Ok(Taken { seen, told }),
            Err(_) if given.is_some() || planning::has_run_here(cluster) => {
                Ok(Taken { seen: Epoch(0), told })
            }
            Err(cause) => bail!(
                "{cause:#}, so nothing here knows which epochs are taken. Add `--after-epoch N`, where N is the highest \
                 height that any client or node has seen, without its last 12 digits. It is {} if this cluster file is \
                 current, and no release before 0.6.0 has forced a start since",
                cluster.plan().epoch
            ),
        }
    }
}

fn newest_stored_epoch(cluster: &ClusterFile) -> Result<Epoch> {
    let Store { url, endpoint, region } = cluster.store.as_ref().context("the venue has no store")?;
    let bucket = Credentials::from_env().and_then(|keys| Bucket::open(url, endpoint, region, keys));
    let newest = bucket.and_then(|it| it.of_venue(&cluster.genesis()).newest_epoch());
    newest.context("the store cannot be read")?.context("the store holds nothing of this venue")
}

pub fn ask_primaries(cluster: &ClusterFile) -> Sample {
    Sample::of(cluster, &Vec::from_iter(ReplicaId::all().map(NodeId::Primary)), PEER_PATIENCE)
}

pub fn force_start(ForceArgs { lost, discard, dir, after_epoch }: ForceArgs) -> Result<ExitCode> {
    let word = if discard { Lost::Discarded } else { Lost::Compared };
    let cluster = ClusterFile::load(&Folder::new(dir).cluster_file())?;
    let (cluster, here) = match (planning::plans_here(&cluster), lost) {
        (true, None) => bail!(
            "name the replicas whose data is gone, as in `--lost 2,5,6`. With none, give `--lost` alone"
        ),
        (false, Some(_)) => bail!("`--lost` is for the operator's folder. Copy its cluster.toml here"),
        (false, None) => after_epoch.taken(&cluster).and_then(|_| force_start::carry_out(&cluster, word))?,
        (true, Some(lost)) => {
            let taken = after_epoch.taken(&cluster)?;
            if let Some(history) = ask_primaries(&cluster).trading_history(cluster.plan()) {
                bail!(
                    "four replicas are caught up in epoch {}, so the venue needs no forced start. To give that history up, \
                     stop them first",
                    history.epoch
                );
            }
            force_start::plan(&cluster, &Vec::from_iter(lost.into_iter().map(ReplicaId)), taken, word)?
        }
    };
    let plan = cluster.plan();
    let survivors = Vec::from_iter(plan.survivors.iter());
    print(format_args!(
        "Epoch {} begins from the data of replicas {survivors:?}, and waits for each.",
        plan.epoch
    ))?;
    for (replica, part) in &here {
        let fate = match part {
            Part::Survivor => "keeps its data",
            Part::Empty => "is lost, and brings no earlier data",
            Part::Lost(Lost::Compared) => {
                "is named as lost, but has data. It sets that aside only if the survivors have all of it. If not, \
                 `tidewater status` says what they lack"
            }
            Part::Lost(Lost::Discarded) => {
                "is lost. It sets its data aside once it has heard the survivors, and logs what they lack"
            }
        };
        print(format_args!("Replica {replica} {fate}. Start its nodes."))?;
    }
    if here.is_empty() && planning::plans_here(&cluster) {
        print(format_args!(
            "Copy {} to every host. On each primary's, stop that, run `tidewater force-start`, and start it again. Every \
             node needs release 0.6.0 or later to read the file.",
            cluster.folder.cluster_file().display()
        ))?;
    } else if here.is_empty() {
        print("No primary runs here, so this host needs only the cluster file.")?;
    }
    Ok(ExitCode::SUCCESS)
}

pub fn keep(KeepArgs { dir }: KeepArgs) -> Result<ExitCode> {
    let cluster = ClusterFile::load(&Folder::new(dir).cluster_file())?;
    ensure!(
        planning::plans_here(&cluster),
        "`keep-epoch` is for the operator's folder. Copy its cluster.toml here"
    );
    if !name_the_trading_history(&cluster)? {
        print(format_args!(
            "The cluster file already names epoch {}, in which the venue trades.",
            cluster.plan().epoch
        ))?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns whether the cluster file has changed.
pub fn name_the_trading_history(cluster: &ClusterFile) -> Result<bool> {
    let now = ask_primaries(cluster);
    let history = now.trading_history(cluster.plan());
    let history =
        history.context("no four replicas of one epoch are caught up, so none is known to be the venue's")?;
    let Some(file) = cluster.naming(history) else { return Ok(false) };
    ensure!(
        now.show_their_plans(),
        "a replica runs release 0.5.0, which does not say which restore it is of. Upgrade it first"
    );
    file.save_for_all_hosts()?;
    print(format_args!(
        "{} now names epoch {}, in which the venue trades. Copy it to every host.",
        file.folder.cluster_file().display(),
        history.epoch
    ))?;
    Ok(true)
}
