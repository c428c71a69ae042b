use std::path::PathBuf;
use std::process::ExitCode;

use clap::builder::PossibleValuesParser;
use tidewater_config::tls::{Authority, Rotation};
use tidewater_config::{Edit, Folder, HostList};
use tidewater_types::NodeId;

use super::table::print;

#[derive(clap::Args)]
pub struct Args {
    /// The host list, a TOML file like deploy/hosts.toml
    hosts: PathBuf,
    /// Where to write. If it already holds a venue, that venue's keys are kept
    #[arg(long)]
    dir: PathBuf,
    /// Give this host's nodes new keys, and shut out their old ones: for a new machine at the same
    /// address, or a key that has leaked
    #[arg(long, value_name = "HOST")]
    replace: Vec<String>,
    /// Allow an edit that shuts out more than three replicas, since the venue is stopped. Their successors
    /// then need the old machines' data, or a restore
    #[arg(long)]
    stopped: bool,
    /// Replace the certificate authority in three steps, in this order, with a rolling restart after each
    #[arg(long, value_name = "STEP", value_parser = PossibleValuesParser::new(["add", "switch", "drop"]))]
    authority: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let folder = Folder::new(args.dir);
    let hosts = HostList::load(&args.hosts)?;
    let rotation = args.authority.as_deref().map(|step| match step {
        "add" => (Rotation::Add, "Then give every client the new ca.pem, and run `--authority switch`."),
        "switch" => (Rotation::Switch, "Then run `--authority drop`, and back up secrets/ again."),
        _ => (Rotation::Drop, "Then give every client the new ca.pem, which lacks the old authority."),
    });
    if let Some((step, _)) = rotation {
        Authority::rotate(&folder, step)?;
    }
    let (cluster, changes) =
        hosts.provision_replacing(&folder, &Edit { replaced: args.replace, is_stopped: args.stopped })?;
    print("Copy each folder to its host, and there run `tidewater node NAME --dir FOLDER` for each name:\n")?;
    for (host, nodes) in cluster.nodes_by_host() {
        let processes = nodes.iter().filter(|node| !matches!(node, NodeId::Executor(_)));
        let names: Vec<String> = processes.map(NodeId::to_string).collect();
        print(format_args!("  {}  {}", folder.host(host).path().display(), names.join(" ")))?;
    }
    print(format_args!("\nClients need {} and the gateways' addresses.", folder.ca_certificate().display()))?;
    print(format_args!("Keep {} off the hosts: it controls the venue.", folder.secrets().display()))?;
    match changes.as_deref() {
        None => {}
        Some([]) => print("\nNo node has changed.")?,
        Some(changes) => {
            print(
                "\nWhat changed. Copy cluster.toml to every host, and its whole folder to each that is named here.",
            )?;
            print("Restart one replica at a time. Nodes that are not named need no restart.\n")?;
            changes.iter().try_for_each(|change| print(format_args!("  {change}")))?;
        }
    }
    if let Some((_, next)) = rotation {
        print(format_args!("\nRestart every node with its new folder. {next}"))?;
    }
    Ok(ExitCode::SUCCESS)
}
