//! The record of one run, which `tidewater bench --history DIR` keeps and `--step check` judges.
//!
//! A history is the run's [`Facts`], any number of streams of [`Event`]s, and at least one stream of
//! whole blocks from height 1. Each thread of a load generator writes a stream of its own, so that
//! recording takes no lock, and the streams of many machines merge by sharing a folder.
//!
//! This is version 5 of the layout, written down so that another program can judge a run too. Versions 2 to 4 lack
//! some events and facts, and are still read.
//!
//! | file | content |
//! |---|---|
//! | `facts.json` | What the run was: senders, capacity, bursts and faults |
//! | `NAME.events` | What one thread of one load generator sent and received. There may be any number. `bench` names them `slice-I-of-N-thread-K-of-M`, and its check needs them all |
//! | `NAME.blocks` | Whole blocks from height 1, without gaps. There is at least one |
//! | `NAME.host` | JSON: the stolen time and the stalls that one process saw, as in the report's `hosts`, and readings of its CPU time. There may be any number |
//!
//! The histories of several machines merge by being copied into one folder. Every time is in microseconds on
//! one clock, whose zero is arbitrary. A copy costs about 110 bytes, and its place in a block about 55.
//!
//! # Facts
//!
//! | key | value |
//! |---|---|
//! | `version` | 5 |
//! | `name`, `seed`, `topology` | Labels for the report |
//! | `start_us`, `end_us` | The measured time. Keys first due outside it are held to the safety promises only |
//! | `capacity`, `budgets` | Messages a second, and the guaranteed percentages of exit, cancel, make and take |
//! | `capacity_floor` | The least committed capacity that the venue is held to, or null for `capacity` |
//! | `longest_round_trip_us` | Between regions |
//! | `groups` | `{name, expect, reads}`. `expect` is `any`, `served` or `throttled` |
//! | `senders` | `{id, holder, group}`. `group` is a place in `groups`, or null. A sender that is not listed is held to the safety promises only |
//! | `weights` | `[holder, weight]` for each weight that is not 1 |
//! | `gateways` | `{id, region}` |
//! | `bursts` | `{start_us, end_us, cancels}` |
//! | `group_edges_us` | When a group began or ceased to send, within the measured time |
//! | `faults` | `{label, start_us, end_us, killed, primaries, workers, gateways}`: when it really began and ended (null for never), and the nodes that it killed, froze, slowed or cut off. A worker is `[replica, shard]` |
//! | in each fault, optional | `slowed` and `added_round_trip_us`: the replicas that it delayed, and by how much. `disks_full`. `holds_clients`: what clients sent to its gateways was held up until its end. `affected`: the gateways whose senders the report sets apart |
//! | `takeovers_us` | When each new term was seen, or null |
//! | `resources` | Consensus message sizes, memory and CPU, which pass into the report unchecked |
//! | `profile`, `burst_profile`, optional | Each [`Profile`] is what the nodes' metrics said of some spans of time. They pass into the report unchecked too |
//!
//! # Streams
//!
//! Both kinds of stream have the same framing. Integers are little-endian.
//!
//! | bytes | content |
//! |---|---|
//! | 8 | `TWHISTRY` |
//! | 4 | The version, 5 |
//! | 4 + *n* | A frame: its length *n*, then whole values laid end to end. Repeated |
//! | 4 | 0. A file without this was cut short |
//!
//! Values are encoded with [Borsh](https://borsh.io), as on the wire. `docs/protocol.md` gives `Entry`,
//! `Verdict`, `Fate`, `NodeId`, `BlockHeader`, `Block` and `Audit`. Each value of a `.blocks` file is a
//! `Block`. Each value of an `.events` file is a tag byte and then these fields:
//!
//! | tag | event | fields |
//! |---|---|---|
//! | 0 | A copy was sent | `due_us: u64`, `sent_us: u64`, `gateway: u16`, `connection: u32`, `seen: u64`, `Entry` |
//! | 1 | A copy got a reply | `copy: u32`, `at_us: u64`, `arrived: u64`, `Verdict` |
//! | 2 | A connection closed | `connection: u32`, `at_us: u64` |
//! | 3 | A look-up was answered | `sender: u32`, `key: [u8; 16]`, `at_us: u64`, `Fate` |
//! | 4 | A header arrived | `at_us: u64`, `gateway: Option<u16>`, `source: NodeId`, `BlockHeader` |
//! | 5 | An audit was answered | `Audit` |
//! | 6 | A key's first copy left for another gateway than its sender had been using | `copy: u32`, `from: u16` |
//! | 7 | A block was asked for again after the run, as were all below it. They come in any order | `height: u64`, and if it came, the hashes of its header and its body: `Option<([u8; 32], [u8; 32])>` |
//! | 8 | The certificates of a block, and of one of its messages, were asked for. In order of height | `height: u64`, `Option<Vec<Certificate>>`, `Option<KeyCertificate>` |
//! | 9 | For each fill whose maker's cancel arrived before the take: the cancel, and its head start in ms | `Vec<(OrderRef, u64)>` |
//!
//! - `copy` counts the file's own events with tag 0, from 0. `connection` is also local to the file.
//! - `seen` is the newest height that the generator had received from that gateway when it sent. `arrived` is
//!   the newest that the gateway had published when the copy reached it.
//! - `source` is the executor or follower that made the header. A header holds the BLAKE3 hash of its block's
//!   body, of the state after it and of the header before, so equal headers mean equal blocks.
//! - Set-up traffic may be missing from the events. It is always in the blocks.

mod event;
mod facts;
mod fed;
mod host;
mod profile;
mod recorder;
mod stream;

use std::path::Path;
use std::{fs, io};

pub use event::{ConnectionId, CopyId, Event, Reread, Sent};
pub use facts::{Burst, Expect, Facts, Fault, Gateway, Group, Resources, Sender};
pub use fed::Fed;
pub use host::Host;
pub use profile::{ClassPath, Profile, StageTime};
pub use recorder::{BlockRecorder, Recorder};
pub use stream::Stream;

/// The version of every file in a history.
pub const VERSION: u32 = 5;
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
