//! Follows small files that an operator may replace while a node runs.
//!
//! It reads them whole each time. No time, length or mode says whether a read would now succeed, or what it would give.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use crossbeam_channel::{RecvTimeoutError, Sender, bounded};
use tidewater_config::read_text;

const READ_EVERY: Duration = Duration::from_millis(300);

/// A file's text, or why it could not be read.
pub type Reading = Result<String, Unreadable>;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{message}")]
pub struct Unreadable {
    pub kind: ErrorKind,
    message: String,
}

/// Dropping it ends the watch.
#[must_use]
pub struct Watch {
    _alive: Sender<()>,
}

impl Watch {
    /// Calls `changed` with what the files hold, first and after each change, once two readings in a row agree: half of
    /// a copy may make sense too. All that happens on a thread of its own, so a read that hangs holds up nothing else.
    pub fn start<const N: usize>(
        paths: [PathBuf; N],
        mut changed: impl FnMut(&[Reading; N]) + Send + 'static,
    ) -> io::Result<Self> {
        let (_alive, ended) = bounded(0);
        let (mut last, mut told) = (None, None);
        thread::Builder::new().name("watch".to_owned()).spawn(move || {
            loop {
                let now = Self::read(&paths);
                if last.as_ref() == Some(&now) && told != last {
                    changed(&now);
                    told = last;
                }
                last = Some(now);
                if ended.recv_timeout(READ_EVERY) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
        })?;
        Ok(Self { _alive })
    }

    pub fn read<const N: usize>(paths: &[PathBuf; N]) -> [Reading; N] {
        paths.each_ref().map(|path| {
            read_text(path).map_err(|error| Unreadable {
                kind: error.kind(),
                message: format!("{}: {error}", path.display()),
            })
        })
    }
}
