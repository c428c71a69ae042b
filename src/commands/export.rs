//! `tidewater export`: writes archived fills and ledger lines as Parquet files.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use indicatif::ProgressIterator;
use tidewater_archive::Archive;
use tidewater_runner::Replayer;
use tidewater_runner::snapshot::Name;
use tidewater_types::Height;
use tidewater_types::units::Catalog;
use tidewater_verify::{first_readable, first_to_read, newest_mark, read_blocks, read_running};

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
    let failure = || format!("cannot export {}", args.blocks.source);
    let files = args.blocks.open().with_context(failure)?.files;
    read_running(&*files, || export(&args, Archive::open(files.clone())?)).with_context(failure)?;
    Ok(ExitCode::SUCCESS)
}

fn export(Args { blocks, out }: &Args, archive: Archive) -> anyhow::Result<()> {
    let held = archive.numbers();
    let last = blocks.to().map_or(held.last().context("it holds no archive")?.end - 1, Height::number);
    let names = Vec::from_iter(archive.files.list()?.into_iter().map(|(name, _)| name));
    let (snapshots, stored) =
        (Vec::from_iter(names.iter().filter_map(|it| Name::parse(it))), newest_mark(&archive, &names));
    let first = match blocks.from() {
        Some(from) => from.number(),
        None => {
            first_readable(&archive, &snapshots, first_to_read(&archive, &snapshots, stored, last)?..=last)
        }
    };
    ensure!(first <= last, "there is no block from {first} to {last}");
    let height = |number| {
        anyhow::Ok(
            archive
                .any_header(number)?
                .with_context(|| format!("block {number} is missing or damaged"))?
                .height,
        )
    };
    let (start, end) = (height(first)?, height(last)?);
    let (markets, listed_by) = markets(&archive)?;
    // Markets that were listed after that snapshot are learnt from their blocks.
    let mut markets = tidewater_export::Markets(markets);
    read_blocks(&archive, listed_by + 1..=first - 1).try_for_each(|block| markets.learn(&block?))?;
    let read = read_blocks(&archive, first..=last).progress_count(last - first + 1).map(|block| Ok(block?));
    let [fills, lines] = tidewater_export::export(read, markets, out)?;
    if blocks.from().is_none() && held.first().is_some_and(|oldest| oldest.end < first) {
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
