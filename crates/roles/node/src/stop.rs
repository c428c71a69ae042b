//! The ways in which a process ends, other than by a failure that a restart may mend.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::{env, io};

use tidewater_types::Epoch;
use tidewater_types::machine::Halt;

/// Set for a process that has replaced itself.
const RESTARTED: &str = "TIDEWATER_RESTARTED";

#[derive(Debug, thiserror::Error)]
pub(crate) enum Stop {
    #[error("the venue is now in epoch {0}")]
    Restart(Epoch),
    #[error("{0}")]
    ForGood(String),
}

impl Stop {
    /// For a failed check of the node's files. One that could not read them has found nothing, and a restart may get further.
    pub(crate) fn for_good(error: anyhow::Error) -> anyhow::Error {
        let is_unread = error.chain().any(|cause| {
            cause.downcast_ref::<io::Error>().is_some_and(|it| it.raw_os_error().is_some())
                || matches!(cause.downcast_ref(), Some(tidewater_config::Error::Unread { .. }))
        });
        if is_unread { error } else { Self::ForGood(format!("{error:#}")).into() }
    }
}

/// Whether a node that stopped with `error` needs a person, and must not be started again as it is.
pub fn needs_a_person(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Stop::ForGood(_)))
        || matches!(error.downcast_ref(), Some(Halt::Unsafe(_)))
}

pub(crate) fn was_restarted() -> bool {
    env::var_os(RESTARTED).is_some()
}

/// Runs the same command again in this process, so that no supervisor is needed. It returns only if that fails.
pub(crate) fn restart() -> anyhow::Error {
    let exec = |program| Command::new(program).args(env::args_os().skip(1)).env(RESTARTED, "1").exec();
    anyhow::Error::from(env::current_exe().map_or_else(|error| error, exec)).context("cannot restart")
}
