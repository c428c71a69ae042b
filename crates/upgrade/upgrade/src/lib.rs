//! The upgrade from release 0.1.0. Each node converts its own files as it starts:
//!
//! | folder | what happens |
//! |---|---|
//! | a primary's | its log is written again, with anchors that name rules 1 |
//! | a worker's | its log gets today's version; batches stay as they are |
//! | an executor's or a follower's | its history moves into the archive; snapshots stay as they are |
//!
//! No replica knows alone which of its last anchors were committed, so the rest happens in the chain. An
//! ordinary cold start settles it, and the first new anchor seals the block that was open. Executors run all
//! that on the frozen engine of rules 1, which then hands on its state.
//!
//! A new file is on the disk before the one that it replaces goes, so a start that is cut short is simply
//! made again.

mod history;
mod logs;
mod table;

use std::path::Path;
use std::sync::Arc;
use std::{io, thread};

use tidewater_store::RealDisk;
use tidewater_types::NodeId;
use tidewater_types::disk::{Disk, Ticket};

pub use self::history::is_table;

/// The version of the release's logs.
pub const RELEASED_LOG: u32 = 3;

/// Converts whatever the release left in `node`'s folder, which the caller has locked.
pub fn upgrade_folder(node: NodeId, folder: &Path) -> io::Result<()> {
    let caller = thread::current();
    upgrade(node, &mut RealDisk::open(folder, Arc::new(move || caller.unpark()))?, &mut thread::park)
}

/// The same on any disk. `wait` is called while the disk works.
pub fn upgrade(node: NodeId, disk: &mut dyn Disk, wait: &mut dyn FnMut()) -> io::Result<()> {
    let folder = &mut Folder { disk, wait };
    match node {
        NodeId::Primary(_) => logs::rewrite_chain(folder),
        NodeId::Worker(..) => logs::raise_version(folder),
        NodeId::Executor(_) | NodeId::Follower(_) => history::archive(folder),
        NodeId::Gateway(_) | NodeId::Relay(_) => Ok(()),
    }
}

struct Folder<'a> {
    disk: &'a mut dyn Disk,
    wait: &'a mut dyn FnMut(),
}

impl Folder<'_> {
    /// Makes one request, and waits until it is done.
    fn perform(&mut self, request: impl FnOnce(&mut dyn Disk) -> Ticket) -> io::Result<()> {
        let ticket = request(self.disk);
        while self.disk.completed()? < ticket {
            (self.wait)();
        }
        Ok(())
    }
}
