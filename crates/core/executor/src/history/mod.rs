//! The past: blocks, their inputs, and the outcomes of keys that the engine has forgotten.
//!
//! Nothing here is needed for agreement, so it is written slowly and may have gaps. A gap, like a
//! damaged file, reads as "too old".

mod keys;
mod series;
mod shelf;
mod table;

use std::sync::Arc;

use tidewater_types::Micros;
use tidewater_types::block::Block;
use tidewater_types::disk::{Disk, Ticket};
use tidewater_types::machine::Status;
use tidewater_types::peer::Replay;

pub use self::keys::KeyArchive;
pub use self::series::{Item, Series};
pub use self::shelf::Shelf;
use crate::Retention;

pub struct History {
    pub blocks: Series<Block>,
    pub replays: Series<Arc<Replay>>,
    pub keys: KeyArchive,
}

impl History {
    pub fn open(files: &[(String, u64)], retention: &Retention) -> Self {
        let mut blocks = Series::new(Shelf::open("blocks", retention.blocks_mb, retention, files));
        blocks.expect_readers();
        Self {
            blocks,
            replays: Series::new(Shelf::open("replays", retention.replays_mb, retention, files)),
            keys: KeyArchive::new(Shelf::open("keys", retention.keys_mb, retention, files)),
        }
    }

    /// Notes finished writes, and starts those that are due.
    pub fn poll(&mut self, disk: &mut dyn Disk, completed: Ticket, now_us: Micros) {
        self.blocks.poll(disk, completed, now_us);
        self.replays.poll(disk, completed, now_us);
        self.keys.poll(disk, completed, now_us);
    }

    /// Starts writing what is only in memory. A restart runs nothing from before its snapshot again,
    /// so this goes ahead of each snapshot in the disk's queue.
    pub fn flush(&mut self, disk: &mut dyn Disk, now_us: Micros) {
        self.blocks.flush(disk, now_us);
        self.replays.flush(disk, now_us);
        self.keys.flush(disk, now_us);
    }

    /// Whether execution must wait for the disk, on a node that keeps everything.
    pub fn is_backed_up(&self) -> bool {
        self.blocks.is_backed_up() || self.replays.is_backed_up() || self.keys.is_backed_up()
    }

    pub fn describe(&self, status: &mut Status) {
        for shelf in [&self.blocks.shelf, &self.replays.shelf, &self.keys.shelf] {
            shelf.describe(status);
        }
    }
}
