//! An append-only log with group commit, over segment files that are written ahead and reused.
//!
//! A group costs one synced write, also when it begins a segment: it is not split, and it carries the header.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::Micros;
use tidewater_types::disk::{Disk, SECTOR_BYTES, Ticket};

use crate::bad_sectors;
use crate::distrust::Distrust;
use crate::format::{self, FRAME_BYTES, Header, VERSION};
use crate::recover::{Condition, file_name, recover};
use crate::sync_time::SyncTime;

/// Files kept ready, so that a burst never waits for one to be made.
const MIN_SPARE_FILES: usize = 3;
/// No file is made ahead with fewer segments free. What is left is for records, of this log and of others on the disk.
const MIN_FREE_SEGMENTS: u64 = 8;
/// Groups this large are a burst, which has better uses for the disk than making files ahead of need, or writing zeros.
const BUSY_GROUP_BYTES: usize = 24 << 10;
/// The most room that a group starts with. It is sized by the last, so that it is rarely moved.
const MAX_RESERVED_BYTES: usize = 256 << 10;
/// Files kept for reuse after a busy spell.
const MAX_SPARE_FILES: usize = 128;
/// Unless less than this is free, and less than a quarter of the disk. They could then keep it nearly full.
const AMPLE_BYTES: u64 = 4 << 30;
/// Left for the next start, and for the record that lets the log be trimmed.
const LAST_FREE_SEGMENTS: u64 = 2;
/// Trimmed files that wait for the next segment's header.
const MAX_TRIMMED_FILES: usize = 2;

/// Where a record lies. Later records have greater positions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub(crate) segment: u64,
    pub(crate) offset: u64,
    pub(crate) length: u32,
}

pub struct Log {
    disk: Box<dyn Disk>,
    /// Makes and removes files, without holding up syncs.
    chores: Box<dyn Disk>,
    /// Each live segment's file, by number. The last is being written.
    segments: BTreeMap<u64, u64>,
    /// Trimmed files, each with the first segment whose header says that the log begins after it. They are left
    /// alone until that header is on the disk.
    trimmed_files: VecDeque<(u64, u64)>,
    /// Blank ones first, and then the oldest.
    spare_files: VecDeque<u64>,
    most_spare_files: usize,
    /// Whether the disk had only its last room left when a spare file was last wanted.
    is_disk_full: bool,
    /// The spare files that have no header.
    blank_files: BTreeSet<u64>,
    /// A file that is being made, or is having its header wiped.
    preparing: Option<(Ticket, u64)>,
    next_file: u64,
    /// The last segment's file was not written ahead, so the log moves on once others have been.
    growing: bool,
    /// Files that it moved on from, which would have to grow again if they were reused.
    short_files: BTreeSet<u64>,
    /// Records not yet handed to the disk, and their offset in the last segment.
    group: Vec<u8>,
    group_offset: u64,
    /// A moving average.
    typical_group_bytes: usize,
    /// Where the last segment's records end.
    end: u64,
    appended: Position,
    /// Writes in flight, each with the newest record that it covers.
    syncing: VecDeque<(Ticket, Position)>,
    sync_time: SyncTime,
    durable: Position,
    distrust: Distrust,
}

impl Log {
    /// Opens the log and visits its records in order. They may start before the last trim.
    pub fn open<T: BorshDeserialize>(
        disk: Box<dyn Disk>,
        mut visit: impl FnMut(Position, T),
    ) -> io::Result<(Self, Condition)> {
        let mut last = Position::default();
        let found = recover(&*disk, VERSION, |position, content| {
            last = position;
            borsh::from_slice(content).map(|record| visit(position, record))
        })?;
        let mut log = Self {
            chores: disk.second_queue(),
            disk,
            segments: found.segments,
            trimmed_files: VecDeque::new(),
            spare_files: found.spare_files.into(),
            most_spare_files: MAX_SPARE_FILES,
            is_disk_full: false,
            blank_files: BTreeSet::new(),
            preparing: None,
            next_file: found.next_file,
            growing: false,
            short_files: BTreeSet::new(),
            group: Vec::new(),
            group_offset: 0,
            typical_group_bytes: 0,
            end: found.end,
            appended: last,
            syncing: VecDeque::new(),
            sync_time: SyncTime::default(),
            durable: last,
            distrust: found.distrust,
        };
        if found.condition != Condition::Whole {
            log.distrust();
        }
        // On a nearly full disk, room that it gave up might never come back.
        let wanted = if log.free_segments() >= MIN_FREE_SEGMENTS { 0 } else { MIN_SPARE_FILES };
        let kept = &found.former_spares[..wanted.min(found.former_spares.len())];
        for &(file, length) in kept {
            log.disk.write(&file_name(file), 0, vec![0; length as usize]);
            log.add_blank_spare(file);
        }
        for file in found.unreadable_files.into_iter().filter(|file| !log.blank_files.contains(file)) {
            // It may be all that shows the damage, until the mark is on the disk.
            let queue = if found.condition == Condition::Whole { &mut log.chores } else { &mut log.disk };
            queue.remove(&file_name(file));
        }
        // Past its readable end, the last segment may hold pieces of a torn write. Never write there.
        log.start_segment(found.next_number);
        log.write_header();
        for file in found.given_up_files {
            bad_sectors::set_aside(&mut *log.disk, &file_name(file));
        }
        Ok((log, found.condition))
    }

    /// Whether nothing has been found missing since its node last caught up, by this start or any before it.
    pub fn is_trusted(&self) -> bool {
        self.distrust == Distrust::None
    }

    /// The node knows that the log lacks something. Later starts know so too, if they find any record that follows.
    pub fn distrust(&mut self) {
        self.distrust.mark(&mut *self.disk);
    }

    /// The node has appended all that the log may have lacked. It [is trusted](Log::is_trusted) once that is on the disk.
    pub fn note_caught_up(&mut self) {
        if self.distrust == Distrust::Marked {
            self.write_group();
            self.distrust.lift(&mut *self.disk);
        }
    }

    /// Adds a record. It is durable once [`Log::poll`] returns its position or a later one.
    pub fn append<T: BorshSerialize>(&mut self, record: &T) -> Position {
        let length = FRAME_BYTES + borsh::object_length(record).expect("a record fits in memory");
        if self.end > SECTOR_BYTES as u64 {
            self.make_room(length as u64);
        }
        let (segment, offset) = (self.last_segment().0, self.group_offset + self.group.len() as u64);
        format::append_record(&mut self.group, segment, offset, record);
        self.end = offset + length as u64;
        self.appended = Position { segment, offset, length: length as u32 };
        self.appended
    }

    /// The position of the newest durable record.
    pub fn poll(&mut self) -> io::Result<Position> {
        let completed = self.disk.completed()?;
        self.distrust.follow(completed);
        while let Some((_, position)) = self.syncing.pop_front_if(|(ticket, _)| *ticket <= completed) {
            assert!(position >= self.durable, "syncs complete in order");
            self.durable = position;
        }
        self.tend_spares()?;
        Ok(self.durable)
    }

    /// Starts one sync for all that was appended since the last, unless that one is still running.
    pub fn sync(&mut self) {
        if self.can_sync() {
            self.write_group();
        }
    }

    /// The time of the last sync, or of the one that is running if that is longer. Call it in every turn, after
    /// [`Log::sync`]. The process has run without a stall since `woke_us`: what a stall adds is not the disk's doing.
    pub fn time_syncs(&mut self, now_us: Micros, woke_us: Micros) -> Micros {
        self.sync_time.follow(now_us, woke_us, self.syncing.front().map(|&(_, position)| position))
    }

    /// When [`Log::time_syncs`] first saw the sync that is running.
    pub fn syncing_since_us(&self) -> Option<Micros> {
        self.sync_time.running_since_us()
    }

    pub fn can_sync(&self) -> bool {
        self.syncing.is_empty() && !self.group.is_empty()
    }

    /// Reads a durable record that has not been trimmed. `None` if the disk has damaged it.
    pub fn read<T: BorshDeserialize>(&self, position: Position) -> io::Result<Option<T>> {
        let Some(&file) = self.segments.get(&position.segment) else { return Ok(None) };
        let bytes = self.disk.read(&file_name(file), position.offset, position.length as usize)?;
        format::parse_record(&bytes, position.segment, position.offset).map(borsh::from_slice).transpose()
    }

    /// Lets go of the records before `keep`, and of none that is not yet followed by a durable one.
    pub fn trim(&mut self, keep: Position) {
        let kept = self.segments.split_off(&keep.min(self.durable).segment);
        let (trimmed, next) = (std::mem::replace(&mut self.segments, kept), self.last_segment().0 + 1);
        self.trimmed_files.extend(trimmed.into_values().map(|file| (file, next)));
        let is_tight = self.disk.space().is_ok_and(|it| it.free_bytes < AMPLE_BYTES.min(it.total_bytes / 4));
        self.most_spare_files = if is_tight { MIN_SPARE_FILES + MAX_TRIMMED_FILES } else { MAX_SPARE_FILES };
    }

    /// Whether more records would soon take the disk's last byte. The log could then neither be opened nor trimmed.
    pub fn is_full(&self) -> bool {
        self.is_disk_full
            && self.spare_files.is_empty()
            && self.trimmed_files.is_empty()
            && self.preparing.is_none()
    }

    /// The position of the newest record.
    pub fn appended(&self) -> Position {
        self.appended
    }

    pub fn disk_bytes(&self) -> u64 {
        let files = self.segments.len() + self.trimmed_files.len() + self.spare_files.len();
        files as u64 * self.disk.segment_bytes()
    }

    fn last_segment(&self) -> (u64, u64) {
        self.segments.last_key_value().map_or((0, 0), |(&number, &file)| (number, file))
    }

    /// Moves to the next segment before a group that may not fit. One that outgrows the guess makes the file grow.
    fn make_room(&mut self, length: u64) {
        let (segment_bytes, is_first) = (self.disk.segment_bytes(), self.group.is_empty());
        let guess = (2 * self.typical_group_bytes as u64).min(segment_bytes / 4).max(length);
        let full =
            (if is_first { self.group_offset + guess } else { self.group.len() as u64 }) > segment_bytes;
        let unannounced = self.trimmed_files.iter().rev().take_while(|it| it.1 > self.last_segment().0);
        // A quiet log could take days to fill a segment, and must not keep what a busy spell has left for that long.
        let is_hoarding = is_first && unannounced.count() > MAX_TRIMMED_FILES && !self.awaits_a_blank_file();
        if full || is_hoarding || is_first && self.growing && self.spare_files.len() > 1 {
            self.short_files.extend((!full && self.growing).then_some(self.last_segment().1));
            self.write_group();
            self.start_segment(self.last_segment().0 + 1);
        }
    }

    /// Whether a segment begun now would cost a second sync, which one begun a little later would not.
    fn awaits_a_blank_file(&self) -> bool {
        self.spare_files.front().map_or(self.preparing.is_some(), |file| !self.blank_files.contains(file))
    }

    fn write_group(&mut self) {
        if self.group.is_empty() {
            return;
        }
        format::pad(&mut self.group);
        self.typical_group_bytes = (7 * self.typical_group_bytes + self.group.len()) / 8;
        let (offset, durable) = (self.group_offset, self.durable);
        let durable_end = (durable.segment, durable.offset + u64::from(durable.length));
        assert!((self.last_segment().0, offset) >= durable_end, "a synced record is never written over");
        self.group_offset += self.group.len() as u64;
        let name = file_name(self.last_segment().1);
        let next = Vec::with_capacity((2 * self.group.len()).min(MAX_RESERVED_BYTES));
        let ticket = self.disk.write(&name, offset, std::mem::replace(&mut self.group, next));
        self.syncing.push_back((ticket, self.appended));
    }

    fn start_segment(&mut self, number: u64) {
        // With no file ready, growing an empty one is slower to sync but waits for nothing.
        self.growing = self.spare_files.is_empty();
        let file = self.spare_files.pop_front().unwrap_or_else(|| {
            let file = self.new_file();
            self.disk.prepare(&file_name(file), 0);
            file
        });
        assert!(self.segments.values().all(|&live| live != file), "a live segment's file is never reused");
        let is_blank = self.growing || self.blank_files.remove(&file);
        let (previous, oldest) =
            (self.last_segment().0, self.segments.keys().next().map_or(number, |&it| it));
        let header = Header { version: VERSION, number, previous, previous_end: self.end, oldest };
        format::append_record(&mut self.group, 0, 0, &header);
        format::pad(&mut self.group);
        self.segments.insert(number, file);
        (self.group_offset, self.end) = (0, SECTOR_BYTES as u64);
        // A torn write must not leave an old header over new records.
        if !is_blank {
            self.write_header();
        }
    }

    /// Syncs the header of a new segment by itself, unless that has been done.
    fn write_header(&mut self) {
        if self.group_offset == 0 {
            self.disk.write(&file_name(self.last_segment().1), 0, std::mem::take(&mut self.group));
            self.group_offset = SECTOR_BYTES as u64;
        }
    }

    fn new_file(&mut self) -> u64 {
        self.next_file += 1;
        self.next_file - 1
    }

    fn add_blank_spare(&mut self, file: u64) {
        self.spare_files.push_front(file);
        self.blank_files.insert(file);
    }

    fn free_segments(&self) -> u64 {
        self.disk.space().map_or(u64::MAX, |it| it.free_bytes / self.disk.segment_bytes())
    }

    fn tend_spares(&mut self) -> io::Result<()> {
        let completed = self.chores.completed()?;
        while let Some((file, _)) = self.trimmed_files.pop_front_if(|(_, by)| *by <= self.durable.segment) {
            if self.short_files.remove(&file) {
                self.chores.remove(&file_name(file));
            } else {
                self.spare_files.push_back(file);
            }
        }
        if let Some((_, file)) = self.preparing.take_if(|(ticket, _)| *ticket <= completed) {
            self.add_blank_spare(file);
        }
        // After an open, spares may be what shows damage, until the new segment is on the disk.
        if self.preparing.is_none()
            && self.durable.segment == self.last_segment().0
            && let Some(file) = self.spare_files.pop_front_if(|file| !self.blank_files.contains(file))
        {
            self.preparing = Some((self.chores.write(&file_name(file), 0, vec![0; SECTOR_BYTES]), file));
        }
        let is_busy = self.typical_group_bytes > BUSY_GROUP_BYTES;
        let wanted = if is_busy { 1 } else { MIN_SPARE_FILES };
        let is_wanted = self.preparing.is_none() && self.spare_files.len() < wanted;
        let free_segments = is_wanted.then(|| self.free_segments());
        self.is_disk_full = free_segments.is_some_and(|free| free < LAST_FREE_SEGMENTS);
        if free_segments >= Some(MIN_FREE_SEGMENTS) {
            let (file, make) = (self.new_file(), if is_busy { Disk::reserve } else { Disk::prepare });
            self.preparing =
                Some((make(&mut *self.chores, &file_name(file), self.disk.segment_bytes()), file));
        }
        if self.spare_files.len() > self.most_spare_files
            && let Some(file) = self.spare_files.pop_front()
        {
            self.blank_files.remove(&file);
            self.chores.remove(&file_name(file));
        }
        Ok(())
    }
}
