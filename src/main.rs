//! The one binary: every role of a venue, and the tools to trade on it, operate it and test it.

// These macros panic when the reader has gone.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod address_space;
mod commands;
mod memory;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
#[command(version = concat!(env!("CARGO_PKG_VERSION"), " (commit ", env!("TIDEWATER_COMMIT"), ")"), about)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

/// Exits with 2 if the command could not run, which leaves 1 for a verdict of "no".
fn main() -> ExitCode {
    tidewater_types::panics::abort_after(std::panic::take_hook());
    Cli::parse().command.run().unwrap_or_else(|error| {
        commands::table::remark(format_args!("error: {error:#}"));
        ExitCode::from(2)
    })
}
