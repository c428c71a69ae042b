//! The commands that talk to a running venue as a client.

mod actions;
pub mod authorise;
mod grants;
mod history;
pub mod key_files;
mod link;
mod margin;
mod market;
mod mcp;
mod message;
mod operator;
mod oracle;
mod session;
mod show;
mod stops;
mod views;

use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_config::keys;

use self::session::{Venue, VenueDir};

#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Action(actions::Command),
    #[command(flatten)]
    View(views::Command),
    /// Onboard holders, fund accounts, list markets and set admission's policy
    Operator {
        #[command(subcommand)]
        command: operator::Command,
        #[command(flatten)]
        sending: actions::Sending,
    },
    /// Feed the venue the median of other venues' prices
    Oracle(oracle::Args),
    /// Make a URL and a wallet with which Hyperliquid's clients can trade an account
    Link(link::Args),
    /// Let the browser that shows this code trade an account
    Authorise(authorise::Args),
    /// Serve an agent's account to an AI agent, by the Model Context Protocol on standard input and output
    Mcp(mcp::Args),
    /// Make a key pair, and print its public key
    Keygen {
        /// A name for the venue folder's secrets/NAME.key, or a path that ends in .key
        name: String,
        #[command(flatten)]
        dir: VenueDir,
    },
}

/// Recalls what the kept blocks of this folder's venue show, and guesses nothing.
pub fn recall(dir: PathBuf) -> anyhow::Result<()> {
    let recall =
        async { operator::recall::run(&Venue::in_folder(dir).login("operator").await?, false).await };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(recall)
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        match command {
            Command::Action(command) => actions::run(command).await,
            Command::View(command) => views::run(command).await.map(|()| ExitCode::SUCCESS),
            Command::Operator { command, sending } => operator::run(command, sending).await,
            Command::Oracle(args) => oracle::run(args).await,
            Command::Link(args) => link::run(args).await,
            Command::Authorise(args) => authorise::run(args).await,
            Command::Mcp(args) => mcp::run(args).await,
            Command::Keygen { name, dir } => {
                let (key, path) = (keys::generate(), dir.key_file(&name));
                keys::write(&path, &key)?;
                super::table::remark(format_args!("wrote {}", path.display()));
                super::table::print(hex::encode(keys::public(&key).0))?;
                Ok(ExitCode::SUCCESS)
            }
        }
    })
}
