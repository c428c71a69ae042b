use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_config::{Folder, HostList};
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
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let folder = Folder::new(args.dir);
    let (cluster, changes) = HostList::load(&args.hosts)?.provision_replacing(&folder, &args.replace)?;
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
    Ok(ExitCode::SUCCESS)
}
