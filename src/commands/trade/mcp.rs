//! `tidewater mcp`: serves an agent's account to an AI agent.

use std::process::ExitCode;

use tidewater_mcp::Mode;

use super::session::Venue;

#[derive(clap::Args)]
#[command(mut_arg("signer", |it| it.help("The agent's key: a name in the folder's secrets/, or a path that ends in .key [default: agent]")))]
#[command(mut_arg("json", |it| it.hide(true)))]
pub struct Args {
    /// Offer the tools that place and cancel orders. Placing also needs a grant with --max-loss
    #[arg(long)]
    trade: bool,
    #[command(flatten)]
    venue: Venue,
}

pub async fn run(Args { trade, venue }: Args) -> anyhow::Result<ExitCode> {
    let mode = if trade { Mode::Trading } else { Mode::ReadOnly };
    tidewater_mcp::serve(venue.login("agent").await?.sender, mode).await?;
    Ok(ExitCode::SUCCESS)
}
