//! `tidewater verify`: runs archived blocks again and confirms their hashes.

use std::path::Path;
use std::process::ExitCode;

use anyhow::Context;
use indicatif::ProgressBar;
use tidewater_node::backup;
use tidewater_verify::{Verified, VerifyError, check_beginning, verify};

use super::archive::{Blocks, is_store};
use super::table::print;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    blocks: Blocks,
}

pub fn run(Args { blocks }: Args) -> anyhow::Result<ExitCode> {
    let folder = Path::new(&blocks.source);
    match backup::check(folder)? {
        Ok(Some(files)) => print(format_args!("all {files} files of the backup are as they were written"))?,
        Ok(None) => {}
        Err(flaw) => {
            print(format_args!("MISMATCH: {flaw:#}"))?;
            return Ok(ExitCode::FAILURE);
        }
    }
    let bar = ProgressBar::no_length();
    let failure = || format!("cannot verify {}", blocks.source);
    let files = blocks.open().with_context(failure)?.files;
    let beginning = match is_store(&blocks.source) && blocks.from().is_none() {
        true => check_beginning(files.clone(), blocks.to()),
        false => Ok(()),
    };
    let result = beginning.and_then(|()| {
        verify(files, blocks.from(), blocks.to(), |so_far| {
            bar.set_length(so_far.goal);
            bar.set_position(so_far.last.height.number());
        })
    });
    bar.finish_and_clear();
    if let Err(reason @ (VerifyError::Mismatch(_) | VerifyError::Missing(_))) = &result {
        print(format_args!("MISMATCH: {reason}"))?;
        return Ok(ExitCode::FAILURE);
    }
    let Verified {
        first, last, messages, input, hashed_blocks, unrecorded_blocks, accounts, anchors, ..
    } = result.with_context(failure)?;
    print(format_args!("blocks {first} to {} match: {messages} messages ran again", last.height))?;
    print(format_args!("header {}\nstate  {}", last.digest(), last.state))?;
    print(format_args!("{accounts} balances equal the sums of their ledgers"))?;
    print(format_args!("{anchors} anchors follow from their DAG"))?;
    if hashed_blocks > 0 {
        print(format_args!("{hashed_blocks} blocks could not be run again, and match by their hashes"))?;
    }
    if unrecorded_blocks > 0 {
        print(format_args!(
            "{unrecorded_blocks} blocks have only their input here. A node makes their records from it"
        ))?;
    }
    if messages > 0 {
        let [entries, outline, dag] =
            [input.entries, input.outline, input.dag].map(|it| it as f64 / messages as f64);
        print(format_args!(
            "bytes a message: {entries:.1} of entries, {outline:.1} of anchors, {dag:.1} of DAG"
        ))?;
    }
    Ok(ExitCode::SUCCESS)
}
