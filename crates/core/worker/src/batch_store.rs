//! Every lane of this shard, on disk: each an unbroken run of batches above a floor that snapshots cover.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_log::{Log, Position, format, read_log};
use tidewater_policy::planted::Bug;
use tidewater_policy::reorder::{ReorderBuffer, weight};
use tidewater_types::batch::{Batch, LaneId, Tip};
use tidewater_types::disk::Disk;
use tidewater_types::machine::Halt;
use tidewater_types::packed::PackedBatch;
use tidewater_types::peer::{Progress, Receipt};
use tidewater_types::{Height, Micros};

/// Batches that have arrived ahead of a gap.
const EARLY_BYTES: usize = 32 << 20;
/// Several seconds of a burst.
const UNSYNCED_BYTES: usize = 32 << 20;
/// The most that one read returns, so that it holds the worker up for well under a millisecond.
const READ_BYTES: u64 = 256 << 10;
const READ_BATCHES: usize = 192;

#[derive(BorshSerialize, BorshDeserialize)]
enum Record {
    /// Only logs of versions before 6 have these.
    BatchV1(Batch),
    /// Without these, a lane that has lost its start to damage would look like one that was pruned.
    FloorsV1 {
        pruned: u64,
        floors: Vec<(LaneId, Tip)>,
    },
    PackedV1(PackedBatch),
}

#[derive(Clone, Copy)]
struct Slot {
    position: Position,
    digest: u64,
    watermark: Option<Height>,
}

#[derive(Default)]
struct Lane {
    since: u64,
    floor: Tip,
    /// The batches after the floor.
    slots: VecDeque<Slot>,
    /// The newest synced batch, and its watermark.
    synced: (Tip, Option<Height>),
    /// What its next receipt will add to the last.
    new_bytes: u32,
    /// These are packed.
    early: ReorderBuffer,
}

impl Lane {
    fn tip(&self) -> Tip {
        let digest = self.slots.back().map_or(self.floor.digest, |slot| slot.digest);
        Tip { seq: self.floor.seq + self.slots.len() as u64, digest }
    }

    fn slot(&self, seq: u64) -> Option<&Slot> {
        self.slots.get(seq.checked_sub(self.floor.seq + 1)? as usize)
    }
}

pub struct BatchStore {
    log: Log,
    lanes: BTreeMap<LaneId, Lane>,
    unsynced: VecDeque<(Position, PackedBatch)>,
    unsynced_bytes: usize,
    /// Lanes whose receipts the primary has not had, and the bytes that those add.
    changed: BTreeMap<LaneId, u32>,
    early_bytes: usize,
    sync_due_us: Micros,
    /// A record of the floors, and how far the log can be trimmed once that is synced.
    trim: Option<(Position, Position)>,
    pruned: u64,
}

/// What a log's records have said so far.
#[derive(Default)]
struct Found {
    lanes: BTreeMap<LaneId, (Lane, BTreeMap<u64, Slot>)>,
    pruned: u64,
}

impl Found {
    fn add(&mut self, position: Position, record: Record) {
        match record {
            Record::BatchV1(batch) | Record::PackedV1(PackedBatch(batch)) => {
                let (lane, slots) = self.lanes.entry(batch.lane).or_default();
                lane.since = batch.since;
                // A run that found a gap wrote the lane again from there. Trimming relies on what lay beyond
                // being given up, since it takes a lane's first batch for its oldest record.
                if slots.last_key_value().is_some_and(|(&last, _)| last > batch.tip.seq) {
                    slots.split_off(&batch.tip.seq);
                }
                slots.insert(
                    batch.tip.seq,
                    Slot { position, digest: batch.tip.digest, watermark: batch.watermark },
                );
            }
            Record::FloorsV1 { pruned, floors } => {
                self.pruned = pruned;
                floors.into_iter().for_each(|(id, floor)| self.lanes.entry(id).or_default().0.floor = floor);
            }
        }
    }

    fn into_lanes(self) -> impl Iterator<Item = (LaneId, Lane)> {
        self.lanes.into_iter().map(|(id, (mut lane, slots))| {
            lane.slots = (lane.floor.seq + 1..).map_while(|seq| slots.get(&seq).copied()).collect();
            lane.synced = (lane.tip(), lane.slots.back().and_then(|slot| slot.watermark));
            (id, lane)
        })
    }
}

/// Reads the worker's log on `disk`, and changes nothing. Returns the anchor up to which batches have been dropped, and
/// the number of the last batch of each lane that it has without a gap.
pub fn held_batches(disk: &dyn Disk) -> io::Result<(u64, BTreeMap<LaneId, u64>)> {
    let mut found = Found::default();
    let add =
        |content: &[u8]| borsh::from_slice(content).map(|record| found.add(Position::default(), record));
    read_log(disk, format::VERSION, add)?;
    Ok((found.pruned, found.into_lanes().map(|(id, lane)| (id, lane.tip().seq)).collect()))
}

impl BatchStore {
    pub fn open(disk: Box<dyn Disk>) -> io::Result<Self> {
        let mut found = Found::default();
        let (log, _) = Log::open(disk, |position, record| found.add(position, record))?;
        let (pruned, lanes) = (found.pruned, found.into_lanes().collect());
        Ok(Self {
            log,
            lanes,
            unsynced: VecDeque::new(),
            unsynced_bytes: 0,
            changed: BTreeMap::new(),
            early_bytes: 0,
            sync_due_us: 0,
            trim: None,
            pruned,
        })
    }

    pub fn is_trusted(&self) -> bool {
        self.log.is_trusted()
    }

    pub fn note_caught_up(&mut self) {
        self.log.note_caught_up();
    }

    /// The newest batch stored without a gap, synced or not.
    pub fn tip(&self, lane: LaneId) -> u64 {
        self.lanes.get(&lane).map_or(0, |lane| lane.tip().seq)
    }

    pub fn synced(&self, lane: LaneId) -> u64 {
        self.lanes.get(&lane).map_or(0, |lane| lane.synced.0.seq)
    }

    /// The last batch of the first gap, if later ones have arrived.
    pub fn gap_end(&self, lane: LaneId) -> Option<u64> {
        self.lanes.get(&lane)?.early.gap_end()
    }

    /// Whether a batch is stored, or waits for those before it.
    pub fn has(&self, lane: LaneId, seq: u64) -> bool {
        self.lanes.get(&lane).is_some_and(|lane| seq <= lane.tip().seq || lane.early.contains(seq))
    }

    /// Whether to take peers' batches now. A disk that hangs or is full gets them by fetching, once it can.
    pub fn has_room(&self) -> bool {
        self.unsynced_bytes < UNSYNCED_BYTES && !self.log.is_full()
    }

    /// Whether to write no more batches of its own either. They commit without this disk, so nothing else holds them back.
    pub fn is_backed_up(&self) -> bool {
        self.unsynced_bytes >= 2 * UNSYNCED_BYTES
    }

    /// Stores a batch, or keeps it until those before it come. Returns whether it was new.
    pub fn store(&mut self, PackedBatch(batch): &PackedBatch) -> Result<bool, Halt> {
        let lane = self.lanes.entry(batch.lane).or_default();
        let next = lane.tip().seq + 1;
        if batch.tip.seq < next || lane.early.contains(batch.tip.seq) {
            return Ok(false);
        }
        lane.since = batch.since;
        if batch.tip.seq == next || self.early_bytes < EARLY_BYTES {
            self.early_bytes += weight(batch);
            lane.early.insert(batch.clone());
        }
        self.extend(batch.lane).map(|()| true)
    }

    pub fn add_to_next_receipt(&mut self, lane: LaneId, bytes: u32) {
        self.lanes.entry(lane).and_modify(|lane| lane.new_bytes = lane.new_bytes.saturating_add(bytes));
    }

    /// Moves waiting batches into the log, as far as they follow on.
    fn extend(&mut self, id: LaneId) -> Result<(), Halt> {
        let Some(lane) = self.lanes.get_mut(&id) else { return Ok(()) };
        self.early_bytes -= lane.early.bytes();
        while let Some(next) = lane.early.pop_after(lane.tip()) {
            let broken = |_| format!("batch {} of {id:?} does not follow the one stored", lane.tip().seq + 1);
            let batch = next.map_err(broken).map_err(Halt::Unsafe)?;
            let position = self.log.append(&Record::PackedV1(PackedBatch(batch.clone())));
            lane.slots.push_back(Slot { position, digest: batch.tip.digest, watermark: batch.watermark });
            if Bug::ReceiptBeforeSync.is_planted() {
                lane.synced = (batch.tip, batch.watermark);
                self.changed.entry(id).or_default();
            }
            self.unsynced_bytes += weight(&batch);
            self.unsynced.push_back((position, PackedBatch(batch)));
        }
        self.early_bytes += lane.early.bytes();
        Ok(())
    }

    /// The first batches of `seqs`, until they fill `room_bytes`.
    pub fn read(&self, id: LaneId, seqs: RangeInclusive<u64>, room_bytes: u64) -> io::Result<Vec<Batch>> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        let Some(lane) = self.lanes.get(&id) else { return Ok(batches) };
        for slot in seqs.map_while(|seq| lane.slot(seq)).take(READ_BATCHES) {
            let batch = match self.unsynced.binary_search_by_key(&slot.position, |(position, ..)| *position) {
                Ok(index) => self.unsynced[index].1.unpack()?,
                Err(_) => match self.log.read(slot.position)? {
                    Some(Record::BatchV1(batch)) => batch,
                    Some(Record::PackedV1(packed)) => packed.unpack()?,
                    _ => {
                        let cause = "a stored batch is damaged; a restart repairs it from peers";
                        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
                    }
                },
            };
            bytes += batch.body.len() as u64;
            batches.push(batch);
            if bytes >= room_bytes.min(READ_BYTES) {
                break;
            }
        }
        Ok(batches)
    }

    /// Lets go of what snapshots cover, and of lanes that ended before the primary's oldest anchor.
    pub fn prune(&mut self, progress: &Progress) -> Result<(), Halt> {
        let mut moved = false;
        let listed = |id: &LaneId| progress.lanes.iter().any(|listed| listed.lane == *id);
        for (id, lane) in self.lanes.extract_if(.., |id, lane| lane.since <= progress.base && !listed(id)) {
            self.early_bytes -= lane.early.bytes();
            self.changed.entry(id).or_default();
            moved = true;
        }
        for listed in &progress.lanes {
            let (lane, floor) = (self.lanes.entry(listed.lane).or_default(), listed.floor);
            if floor.seq > lane.floor.seq {
                assert!(Some(floor.seq) <= listed.committed, "only committed batches are let go");
                lane.slots.drain(..((floor.seq - lane.floor.seq) as usize).min(lane.slots.len()));
                lane.floor = floor;
                if lane.synced.0.seq < floor.seq {
                    lane.synced = (floor, None);
                    self.changed.entry(listed.lane).or_default();
                }
                self.extend(listed.lane)?;
                moved = true;
            }
        }
        if moved {
            self.pruned = self.pruned.max(progress.base);
            let floors = self.lanes.iter().map(|(&id, lane)| (id, lane.floor)).collect();
            let record = self.log.append(&Record::FloorsV1 { pruned: self.pruned, floors });
            let oldest =
                self.lanes.values().filter_map(|lane| lane.slots.front()).map(|slot| slot.position).min();
            self.trim = Some((record, oldest.map_or(record, |oldest| oldest.min(record))));
        }
        Ok(())
    }

    /// The newest anchor whose batches have been let go. A primary with an old disk does not know it.
    pub fn pruned(&self) -> u64 {
        self.pruned
    }

    /// Starts a sync, at most one in `pace_us`. Returns when to call again, unless a sync is running.
    pub fn sync(&mut self, now_us: Micros, pace_us: Micros) -> Micros {
        if !self.log.can_sync() {
            return Micros::MAX;
        }
        if now_us < self.sync_due_us {
            return self.sync_due_us;
        }
        self.sync_due_us = now_us + pace_us;
        self.log.sync();
        Micros::MAX
    }

    pub fn time_syncs(&mut self, now_us: Micros, woke_us: Micros) -> Micros {
        self.log.time_syncs(now_us, woke_us)
    }

    /// The receipts that have changed. A batch counts only once its sync has completed.
    pub fn take_receipts(&mut self) -> io::Result<Vec<Receipt>> {
        let durable = self.log.poll()?;
        while let Some((_, packed)) = self.unsynced.pop_front_if(|(position, ..)| *position <= durable) {
            let PackedBatch(batch) = &packed;
            self.unsynced_bytes -= weight(batch);
            if let Some(lane) =
                self.lanes.get_mut(&batch.lane).filter(|lane| lane.slot(batch.tip.seq).is_some())
            {
                if batch.tip.seq > lane.synced.0.seq {
                    lane.synced = (batch.tip, batch.watermark);
                }
                let bytes = self.changed.entry(batch.lane).or_default();
                *bytes = bytes.saturating_add(std::mem::take(&mut lane.new_bytes));
            }
        }
        if let Some((_, keep)) = self.trim.take_if(|(record, _)| *record <= durable) {
            self.log.trim(keep);
        }
        let receipt = |(lane, bytes)| {
            let (tip, watermark) = self.lanes.get(&lane).map_or_else(Default::default, |lane| lane.synced);
            assert!(
                tip.seq <= self.lanes.get(&lane).map_or(0, |it| it.tip().seq),
                "a receipt is for what is stored"
            );
            Receipt { lane, tip, watermark, bytes }
        };
        Ok(std::mem::take(&mut self.changed).into_iter().map(receipt).collect())
    }

    /// Makes the next receipts cover every lane.
    pub fn repeat_receipts(&mut self) {
        self.lanes.keys().for_each(|&lane| _ = self.changed.entry(lane).or_default());
    }

    pub fn disk_bytes(&self) -> u64 {
        self.log.disk_bytes()
    }
}

#[cfg(test)]
mod tests;
