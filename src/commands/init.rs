use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_config::{Folder, Plan};
use tidewater_types::NodeId;

use super::edit::{self, Checked};
use super::table::print;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write. If it already holds a venue, that venue's keys are kept
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    edit: edit::Args,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let folder = Folder::new(args.dir);
    let checked @ Checked { before, plan: plan @ Plan { reported, cluster, .. }, .. } =
        &Checked::new(&args.edit, &folder)?;
    if checked.is_blind() {
        print(
            "No node answers, so it is not known whether the venue can spare the machines that this edit shuts out.\n",
        )?;
    }
    let changes = plan.write(args.edit.authority)?;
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
    checked.complete_the_list()?;
    match changes.as_deref() {
        None => {}
        Some([]) if reported.as_ref() != Some(cluster) => print("\nCopy cluster.toml to every host.")?,
        Some([]) => print("\nNo node has changed.")?,
        Some(changes) => {
            print(
                "\nWhat changed. Copy cluster.toml to every host, and its whole folder to each that is named here.",
            )?;
            print("Restart one replica at a time. Nodes that are not told to restart need none.\n")?;
            changes.iter().try_for_each(|change| print(format_args!("  {change}")))?;
        }
    }
    checked.advise("init")?;
    if let Some(step) = args.edit.authority {
        print(format_args!(
            "\nCopy every host's folder, restart any node of a release before 0.7.0, and wait until `tidewater status` exits 0. {}",
            edit::after(step)
        ))?;
    }
    plan.note_reported()?;
    Ok(ExitCode::SUCCESS)
}
