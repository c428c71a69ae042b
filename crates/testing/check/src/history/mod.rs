//! The record of one run. `docs/history.md` gives the layout.
//!
//! A history is the run's [`Facts`], any number of streams of [`Event`]s, and at least one stream of
//! whole blocks from height 1. Each thread of a load generator writes a stream of its own, so that
//! recording takes no lock, and the streams of many machines merge by sharing a folder.

mod event;
mod facts;
mod host;
mod recorder;
mod stream;

use std::path::Path;
use std::{fs, io};

pub use event::{ConnectionId, CopyId, Event, Reread, Sent};
pub use facts::{Burst, Expect, Facts, Fault, Gateway, Group, Resources, Sender};
pub use host::Host;
pub use recorder::{BlockRecorder, Recorder};
pub use stream::Stream;

/// The version of every file in a history.
pub const VERSION: u32 = 3;
/// Later versions only add events, and facts with defaults.
const OLDEST_VERSION: u32 = 2;

const FACTS_FILE: &str = "facts.json";
const EVENTS_EXTENSION: &str = "events";
const BLOCKS_EXTENSION: &str = "blocks";
const HOST_EXTENSION: &str = "host";

pub struct History {
    pub facts: Facts,
    /// What each [`Recorder`] wrote.
    pub events: Vec<Stream>,
    /// What each [`BlockRecorder`] wrote. The longest is replayed, and the others compared with it.
    pub blocks: Vec<Stream>,
}

impl History {
    /// Finds the files of a history. It reads none of the streams.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let mut history = Self { facts: Facts::load(folder)?, events: Vec::new(), blocks: Vec::new() };
        let mut paths =
            fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.sort();
        for path in paths {
            match path.extension().and_then(|extension| extension.to_str()) {
                Some(EVENTS_EXTENSION) => history.events.push(Stream::File(path)),
                Some(BLOCKS_EXTENSION) => history.blocks.push(Stream::File(path)),
                Some(HOST_EXTENSION) => history.facts.hosts.push(Host::load(&path)?),
                _ => {}
            }
        }
        Ok(history)
    }
}

/// Puts the file's name in an error.
fn in_file(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn require_version(found: u32) -> io::Result<()> {
    if (OLDEST_VERSION..=VERSION).contains(&found) {
        return Ok(());
    }
    Err(invalid(format!(
        "the history has version {found}, and this program reads {OLDEST_VERSION} to {VERSION}"
    )))
}

pub(crate) fn invalid(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}
