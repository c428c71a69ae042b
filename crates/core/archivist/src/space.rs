//! Says when the disk is nearly full, so that the venue can stop taking orders before it is.

use tidewater_types::Micros;
use tidewater_types::disk::Space;
use tidewater_types::machine::Status;

const LOOK_EVERY_US: Micros = 250_000;
/// With room for two more snapshots, this lasts for hours of cancels and exits.
const RESERVE_BYTES: u64 = 2 << 30;

#[derive(Default)]
pub struct SpaceWatch {
    /// The operator's reserve, in place of the default.
    reserve_bytes: Option<u64>,
    /// The operator's reserve is meant for an archive, so on a disk of logs it can only lower the default.
    has_only_logs: bool,
    space: Option<Space>,
    look_us: Micros,
    pub is_low: bool,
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
    pub fn note(&mut self, space @ Space { free_bytes, total_bytes }: Space, snapshot_bytes: u64) {
        let default_bytes = RESERVE_BYTES.min(total_bytes / 8) + 2 * snapshot_bytes;
        let given_bytes = self.reserve_bytes.filter(|&given| !self.has_only_logs || given < default_bytes);
        let reserve_bytes = given_bytes.unwrap_or(default_bytes);
        let is_low =
            free_bytes < reserve_bytes.saturating_add(if self.is_low { reserve_bytes / 4 } else { 0 });
        if is_low != self.is_low {
            let news = if is_low { "the disk is nearly full" } else { "the disk has room again" };
            tracing::warn!(free_bytes, reserve_bytes, "{news}");
        }
        (self.space, self.is_low) = (Some(space), is_low);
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
