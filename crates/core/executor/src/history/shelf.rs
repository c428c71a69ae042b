//! The table files of one kind, bounded in size and in the rate at which they are written.
//!
//! A file is named `KIND-START-END`, and holds all that there is for that half-open range of heights
//! or of times.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use tidewater_types::Micros;
use tidewater_types::disk::{Disk, Ticket};
use tidewater_types::machine::Status;

use super::table;
use crate::Retention;

const MB: u64 = 1_000_000;
/// What is dropped counts against the rate too, at one part in this many. So at this many times the
/// rate, when history would be scraps and the logs need the disk most, writing all but stops.
const SKIPPED_DISCOUNT: u64 = 4;
const LONGEST_REST_US: Micros = 1_000_000;
/// A smaller file is charged this much, which bounds the number of files.
const LEAST_FILE_BYTES: u64 = 128 << 10;

#[derive(Clone, Copy)]
struct File {
    end: u64,
    bytes: u64,
}

pub struct Shelf {
    kind: &'static str,
    pub limit_bytes: u64,
    /// `None` where the disk sets the pace and nothing may be skipped.
    write_mb_per_s: Option<u64>,
    /// By start.
    files: BTreeMap<u64, File>,
    bytes: u64,
    writing: VecDeque<(Ticket, u64, File)>,
    rested_us: Micros,
    /// Items that were dropped before they could be written.
    skipped: u64,
    /// Their size, as far as no write has yet been put off for it.
    skipped_bytes: u64,
}

impl Shelf {
    pub fn open(kind: &'static str, limit_mb: u64, retention: &Retention, listing: &[(String, u64)]) -> Self {
        let files: BTreeMap<u64, File> = listing
            .iter()
            .filter_map(|(name, bytes)| {
                let (start, end) = name.strip_prefix(kind)?.strip_prefix('-')?.split_once('-')?;
                Some((
                    start.parse().ok()?,
                    File { end: end.parse().ok()?, bytes: LEAST_FILE_BYTES.max(*bytes) },
                ))
            })
            .collect();
        Self {
            kind,
            limit_bytes: if retention.everything { u64::MAX } else { limit_mb.saturating_mul(MB) },
            write_mb_per_s: (!retention.everything).then_some(retention.write_mb_per_s.max(1)),
            bytes: files.values().map(|file| file.bytes).sum(),
            files,
            writing: VecDeque::new(),
            rested_us: 0,
            skipped: 0,
            skipped_bytes: 0,
        }
    }

    pub fn is_lossless(&self) -> bool {
        self.write_mb_per_s.is_none()
    }

    /// The size to aim for: small enough to trim by, and large enough to keep files few.
    pub fn file_bytes(&self) -> usize {
        (self.limit_bytes / 256).clamp(LEAST_FILE_BYTES, 32 * MB) as usize
    }

    /// Nothing before this point remains to be written. A shelf with no space wants nothing.
    pub fn stored_end(&self) -> u64 {
        if self.limit_bytes == 0 {
            u64::MAX
        } else {
            self.files.values().next_back().map_or(0, |file| file.end)
        }
    }

    /// As [`Self::stored_end`], once the writes under way are done.
    pub fn end(&self) -> u64 {
        self.writing.back().map_or(self.stored_end(), |(.., file)| file.end)
    }

    pub fn is_rested(&self, now_us: Micros) -> bool {
        self.writing.is_empty() && now_us >= self.rested_us
    }

    pub fn note_skipped(&mut self, items: usize, bytes: usize) {
        self.skipped += items as u64;
        self.skipped_bytes += bytes as u64;
    }

    /// Writes a file of about `bytes`. `parts` runs on the disk's thread.
    pub fn put(
        &mut self,
        disk: &mut dyn Disk,
        range: Range<u64>,
        bytes: usize,
        now_us: Micros,
        parts: impl FnOnce() -> Vec<Vec<u8>> + Send + 'static,
    ) {
        let file = File { end: range.end, bytes: LEAST_FILE_BYTES.max(bytes as u64) };
        let name = self.name(range.start, file);
        let ticket = disk.put(&name.clone(), Box::new(move |output| table::write(output, &name, &parts())));
        self.writing.push_back((ticket, range.start, file));
        self.rest(file.bytes, now_us);
    }

    /// Notes finished writes, and removes the oldest files while there are too many.
    pub fn settle(&mut self, disk: &mut dyn Disk, completed: Ticket, now_us: Micros) {
        let skipped_bytes = std::mem::take(&mut self.skipped_bytes);
        if skipped_bytes > 0 {
            self.rest(skipped_bytes / SKIPPED_DISCOUNT, now_us);
        }
        while let Some((_, start, file)) = self.writing.pop_front_if(|(ticket, ..)| *ticket <= completed) {
            self.files.insert(start, file);
            self.bytes += file.bytes;
        }
        while self.bytes > self.limit_bytes
            && let Some((start, file)) = self.files.pop_first()
        {
            disk.remove(&self.name(start, file));
            self.bytes -= file.bytes;
        }
    }

    /// Reads one part of the file that covers `point`. `place` picks it, given the file's start.
    pub fn read(&self, disk: &dyn Disk, point: u64, place: impl FnOnce(u64) -> u64) -> Option<Vec<u8>> {
        let (start, file) = self.covering(point)?;
        let name = self.name(start, file);
        table::read(disk, &name, place(start))
            .inspect_err(|error| tracing::warn!(name, %error, "a history file cannot be read"))
            .ok()
    }

    /// The size of the files that cover `range`, or `None` if they leave a gap in it.
    pub fn span_bytes(&self, mut range: Range<u64>) -> Option<u64> {
        let mut bytes = 0;
        while !range.is_empty() {
            let (_, file) = self.covering(range.start)?;
            bytes += file.bytes;
            range.start = file.end;
        }
        Some(bytes)
    }

    pub fn describe(&self, status: &mut Status) {
        status.add("history_bytes", &[("kind", self.kind)], self.bytes as f64);
        status.add("history_skipped_total", &[("kind", self.kind)], self.skipped as f64);
    }

    fn rest(&mut self, bytes: u64, now_us: Micros) {
        let rest_us = self.write_mb_per_s.map_or(0, |rate| bytes / rate);
        self.rested_us = self.rested_us.clamp(now_us, now_us + LONGEST_REST_US) + rest_us;
    }

    fn covering(&self, point: u64) -> Option<(u64, File)> {
        let (&start, &file) = self.files.range(..=point).next_back()?;
        (point < file.end).then_some((start, file))
    }

    fn name(&self, start: u64, file: File) -> String {
        format!("{}-{start:016}-{:016}", self.kind, file.end)
    }
}
