use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use tidewater_config::{ClusterFile, Folder, NodeName};
use tidewater_monitor::Finalized;

use super::table::{print, remark};

const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Args {
    /// The folder with the venue's cluster.toml and secrets/ca.pem.key
    #[arg(long, env = "TIDEWATER_DIR", default_value = crate::commands::DEFAULT_DIR)]
    dir: PathBuf,
    /// Go ahead though these nodes, such as gateway-3, do not answer. They can come back only on the new release
    #[arg(long, value_name = "NODE", num_args = 1..)]
    without: Vec<NodeName>,
}

/// Exits with 1 if it is refused, which changes nothing.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let cluster = ClusterFile::load(&Folder::new(&args.dir).cluster_file())?;
    let without = Vec::from_iter(args.without.iter().map(|name| name.0));
    for node in &without {
        anyhow::ensure!(cluster.contains(*node), "this venue has no {node}");
    }
    match tidewater_monitor::finalize(&cluster, &without, PATIENCE)? {
        Finalized::Already(rules) => print(format_args!(
            "There is nothing to finalize: rules {rules} are in effect, and no node has later ones."
        ))?,
        Finalized::Now(rules) => {
            print(format_args!("The upgrade is final, and rules {rules} are in effect."))?
        }
        Finalized::Refused(causes) => {
            print("The upgrade is NOT finalized, and nothing has changed.")?;
            causes.iter().try_for_each(print)?;
            return Ok(ExitCode::FAILURE);
        }
    }
    // Releases up to 0.5.0 forced a start without saying so in the cluster file.
    if let Err(cause) = super::epochs::name_the_trading_history(&cluster) {
        remark(format_args!(
            "The cluster file may not name the venue's epoch: {cause:#}. Run `tidewater keep-epoch`."
        ));
    }
    // The operator's key may be kept elsewhere, and most venues have nothing to recall.
    if let Err(cause) = super::trade::recall(args.dir) {
        remark(format_args!(
            "If this venue has ever run release 0.4.0 or older, now run `tidewater operator recall`. It could not be run \
             from here: {cause:#}"
        ));
    }
    Ok(ExitCode::SUCCESS)
}
