//! Reads the folder of a node that may be running.
//!
//! Such a node removes files that were listed, and a listing that is made as files come and go can show a gap that never was.
//! Neither fails twice in the same way.

use std::fmt::Display;
use std::io;

use tidewater_types::disk::Files;

use crate::VerifyError;

const MOST_TRIES: usize = 8;

/// Calls `read`, which must list `files` anew, until it succeeds or its failure cannot be due to a change in them.
pub fn read_running<T, E: Display + From<VerifyError>>(
    files: &dyn Files,
    mut read: impl FnMut() -> Result<T, E>,
) -> Result<T, E> {
    let (list, mut last_cause) = (|| files.list().map_err(VerifyError::Folder), None);
    for _ in 0..MOST_TRIES {
        let (before, result) = (list()?, read());
        let cause = result.as_ref().err().map(|error| format!("{error:#}"));
        if cause.is_none() || cause == last_cause || list()? == before {
            return result;
        }
        last_cause = cause;
    }
    let cause = format!("its files change faster than they can be read: {}", last_cause.unwrap_or_default());
    Err(VerifyError::Folder(io::Error::other(cause)).into())
}
