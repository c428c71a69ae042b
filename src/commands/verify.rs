//! `tidewater verify`: re-executes kept blocks and confirms their hashes.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use indicatif::ProgressBar;
use tidewater_executor::{VerifyError, verify};
use tidewater_store::RealDisk;
use tidewater_types::Height;
use tidewater_types::block::BlockHeader;

use super::table::print;

#[derive(clap::Args)]
pub struct Args {
    /// The data folder of an executor or follower that keeps replays. The node may be running
    folder: PathBuf,
    /// The first block [default: the start of the newest unbroken run]
    #[arg(long, value_name = "HEIGHT")]
    from: Option<u64>,
    /// The last block [default: the newest on disk]
    #[arg(long, value_name = "HEIGHT")]
    to: Option<u64>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let bar = ProgressBar::no_length();
    let (mut last, mut executed) = (BlockHeader::default(), 0);
    let disk = RealDisk::inspect(&args.folder);
    let result = verify(&disk, args.from.map(Height), args.to.map(Height), |header, to| {
        (last, executed) = (*header, executed + u64::from(header.executed));
        bar.set_length(to.0);
        bar.set_position(header.height.0);
    });
    bar.finish_and_clear();
    if let Err(VerifyError::Mismatch(reason)) = result {
        print(format_args!("MISMATCH: {reason}"))?;
        return Ok(ExitCode::FAILURE);
    }
    let heights = result.with_context(|| format!("cannot verify {}", args.folder.display()))?;
    print(format_args!(
        "blocks {} to {} match: {executed} messages ran again",
        heights.start(),
        heights.end()
    ))?;
    print(format_args!("header {}\nstate  {}", last.digest(), last.state))?;
    Ok(ExitCode::SUCCESS)
}
