//! `tidewater export`: writes archived fills and ledger lines as Parquet files.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use indicatif::ProgressIterator;
use tidewater_archive::{Archive, Kind};
use tidewater_runner::Replayer;
use tidewater_types::Height;
use tidewater_types::units::Catalog;

use super::archive::Blocks;
use super::table::{print, remark};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    blocks: Blocks,
    /// The folder for fills.parquet and ledger.parquet
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    export(&args).with_context(|| format!("cannot export {}", args.blocks.source))?;
    Ok(ExitCode::SUCCESS)
}

fn export(Args { blocks, out }: &Args) -> anyhow::Result<()> {
    let archive = blocks.open()?;
    let held = archive.catalog.held(Kind::Records);
    let last = blocks.to().map_or(held.last().context("it holds no archive")?.end - 1, Height::number);
    let first = blocks.from().map_or_else(|| archive.first_to_read(held, last), |from| Ok(from.number()))?;
    ensure!(first <= last, "there is no block from {first} to {last}");
    let height = |number| anyhow::Ok(archive.header(Height(number))?.height);
    let (start, end) = (height(first)?, height(last)?);
    let (markets, listed_by) = markets(&archive)?;
    // Markets that were listed after that snapshot are learnt from their blocks.
    let mut markets = tidewater_export::Markets(markets);
    (listed_by + 1..first).try_for_each(|number| markets.learn(&archive.block(Height(number))?))?;
    let read =
        (first..=last).progress_count(last - first + 1).map(|number| Ok(archive.block(Height(number))?));
    let [fills, lines] = tidewater_export::export(read, markets, out)?;
    if blocks.from().is_none() && held.first().is_some_and(|oldest| oldest.start < first) {
        remark(
            "blocks before a gap in the archive are left out. Give --from and --to for each stretch of them",
        );
    }
    Ok(print(format_args!("blocks {start} to {end}: {fills} sides of fills and {lines} ledger lines"))?)
}

/// The markets in the newest snapshot, and the number of its block.
fn markets(archive: &Archive) -> anyhow::Result<(Catalog, u64)> {
    let replayer = Replayer::newest(&*archive.files)?;
    Ok((replayer.engine().markets().into_iter().collect(), replayer.engine().header().height.number()))
}
