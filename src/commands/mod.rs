//! One module for each command.

mod init;
mod node;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Turn a list of hosts into a cluster file, keys and a folder for each host
    Init(init::Args),
    /// Run one node of a venue
    Node(node::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Init(args) => init::run(args),
            Self::Node(args) => node::run(args),
        }
    }
}
