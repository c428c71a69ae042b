//! Says when the disk is nearly full, so that the venue can stop taking orders before it is, and keeps the reserve from all that can
//! do without it.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_archive::spans::{Kept, Scratch};
use tidewater_types::Micros;
use tidewater_types::disk::{Disk, Space};
use tidewater_types::machine::Status;

const LOOK_EVERY_US: Micros = 250_000;
/// With room for two more snapshots, this lasts for hours of cancels and exits.
const RESERVE_BYTES: u64 = 2 << 30;

/// Which of a replica's disks were nearly full when last seen. It is stored, since a worker may have stopped for that, and
/// cannot say so again after its primary's restart.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LowDisks {
    pub archive: bool,
    /// A bit for each shard.
    pub workers: u64,
}

impl LowDisks {
    /// Its name keeps it out of backups, and of what an epoch sets aside.
    const FILE: &str = ".low-disks";

    /// If the file cannot be read, each disk has to show that it has room.
    pub(crate) fn recall(disk: &dyn Disk) -> Self {
        match disk.read(Self::FILE, 0, size_of::<Self>()).and_then(|file| borsh::from_slice(&file)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Self::default(),
            read => read.unwrap_or(Self { archive: true, workers: u64::MAX }),
        }
    }

    pub(crate) fn store(self, disk: &mut dyn Disk) {
        disk.put(Self::FILE, Box::new(move |mut file| self.serialize(&mut file)));
    }
}

struct Guarded(Box<dyn Scratch>, Arc<AtomicU64>);

impl Scratch for Guarded {
    fn keep(&self, bytes: &[u8]) -> io::Result<Box<dyn Kept>> {
        let Self(scratch, spare_bytes) = self;
        let taken = spare_bytes.fetch_update(Relaxed, Relaxed, |spare| spare.checked_sub(bytes.len() as u64));
        taken.map_err(|_| io::ErrorKind::StorageFull)?;
        scratch.keep(bytes)
    }
}

#[derive(Default)]
pub struct SpaceWatch {
    /// The operator's reserve, in place of the default.
    reserve_bytes: Option<u64>,
    /// The operator's reserve is meant for an archive, so on a disk of logs it can only lower the default.
    has_only_logs: bool,
    space: Option<Space>,
    look_us: Micros,
    /// The largest since the disk last had room.
    snapshot_bytes: u64,
    pub is_low: bool,
    /// A quarter of the reserve is gone.
    pub is_scarce: bool,
    /// What can be written without keeping the disk nearly full.
    spare_bytes: Arc<AtomicU64>,
}

impl SpaceWatch {
    pub fn new(reserve_mb: Option<u64>) -> Self {
        Self { reserve_bytes: reserve_mb.map(|mb| mb.saturating_mul(1_000_000)), ..Self::default() }
    }

    pub fn of_logs(reserve_mb: Option<u64>) -> Self {
        Self { has_only_logs: true, ..Self::new(reserve_mb) }
    }

    /// Says whether to look at the disk again, for [`Self::note`].
    pub fn is_due(&mut self, now_us: Micros) -> bool {
        let is_due = now_us >= self.look_us;
        if is_due {
            self.look_us = now_us + LOOK_EVERY_US;
        }
        is_due
    }

    /// The disk is low below the reserve, and stays so until a quarter more than that is free.
    pub fn note(
        &mut self,
        space @ Space { free_bytes, total_bytes, lacks_inodes }: Space,
        snapshot_bytes: u64,
    ) {
        // The two that are stored shrink while no order runs, and would soon take that room back.
        self.snapshot_bytes =
            if self.is_low { self.snapshot_bytes.max(snapshot_bytes) } else { snapshot_bytes };
        let shrunk_bytes = self.snapshot_bytes - snapshot_bytes;
        let default_bytes = RESERVE_BYTES.min(total_bytes / 8) + 2 * (self.snapshot_bytes + shrunk_bytes);
        let given_bytes = self.reserve_bytes.filter(|&given| !self.has_only_logs || given < default_bytes);
        let reserve_bytes = given_bytes.unwrap_or(default_bytes);
        let is_low =
            free_bytes < reserve_bytes.saturating_add(if self.is_low { reserve_bytes / 4 } else { 0 });
        if is_low != self.is_low {
            let news = match is_low {
                true if lacks_inodes => "the disk is nearly full: it has few inodes left",
                true => "the disk is nearly full",
                false => "the disk has room again",
            };
            tracing::warn!(free_bytes, reserve_bytes, "{news}");
        }
        (self.space, self.is_low) = (Some(space), is_low);
        self.is_scarce = free_bytes < reserve_bytes - reserve_bytes / 4;
        self.spare_bytes
            .store(free_bytes.saturating_sub(reserve_bytes).saturating_sub(reserve_bytes / 4), Relaxed);
    }

    pub(crate) fn has_spare_room(&self) -> bool {
        self.spare_bytes.load(Relaxed) > 0
    }

    /// Makes `scratch` refuse what would come near the reserve.
    pub(crate) fn guard(&self, scratch: Box<dyn Scratch>) -> Box<dyn Scratch> {
        Box::new(Guarded(scratch, self.spare_bytes.clone()))
    }

    pub fn has_looked(&self) -> bool {
        self.space.is_some()
    }

    pub fn describe(&self, status: &mut Status) {
        status.add("disk_low", &[], f64::from(u8::from(self.is_low)));
        if let Some(space) = self.space {
            status.add("disk_free_bytes", &[], space.free_bytes as f64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_with_few_inodes_left_is_nearly_full() {
        for (inodes, is_low) in [([25, 10_000], true), ([5_000, 10_000], false), ([0, 0], false)] {
            let mut watch = SpaceWatch::new(None);
            watch.note(Space::new([3_900 << 20, 4_000 << 20], inodes), 0);
            assert_eq!(watch.is_low, is_low, "{inodes:?}");
        }
    }

    #[test]
    fn snapshots_that_shrink_while_orders_are_refused_make_no_room() {
        let mut watch = SpaceWatch::new(None);
        for (free_bytes, snapshot_bytes, is_low) in [(299, 100, true), (479, 10, true), (700, 10, false)] {
            watch.note(Space::new([free_bytes, 800], [0, 0]), snapshot_bytes);
            assert_eq!(watch.is_low, is_low, "{free_bytes} free");
        }
    }
}
