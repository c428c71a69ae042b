//! Which batches have really been on each replica's disks, whatever its workers and its primary say.
//!
//! It reads the bytes that a worker or a primary writes, and counts a batch once the write has completed.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use borsh::BorshDeserialize;
use tidewater_dag::moved;
use tidewater_types::batch::{Batch, LaneId, Tip};
use tidewater_types::dag::Anchor;
use tidewater_types::disk::{Disk, Files, Producer, SECTOR_BYTES, Space, Task, Ticket};
use tidewater_types::{NodeId, QUORUM, ReplicaId};

use crate::world::Failure;

/// The first byte of a worker's record of a batch: as a release wrote it, and packed.
const BATCH_RECORD: u8 = 0;
const PACKED_RECORD: u8 = 2;
/// That of a primary's record of batches.
const CUSTODY_RECORD: u8 = 1;

/// Clones share one record.
#[derive(Clone, Default)]
pub struct Disks(Arc<Mutex<BTreeSet<(LaneId, u64, ReplicaId)>>>);

impl Disks {
    /// Wraps the disk of a worker or a primary. A write that was in flight at a crash may have survived.
    pub fn watch(&self, node: NodeId, disk: Box<dyn Disk>) -> io::Result<Box<dyn Disk>> {
        let replica = node.replica().expect("only a replica has logs");
        let read: Reader = if matches!(node, NodeId::Primary(_)) { in_a_primarys } else { in_a_workers };
        for (name, _) in disk.list()? {
            self.note(replica, batches_in(&disk.files().read(&name, 0, usize::MAX)?, read, false));
        }
        Ok(Box::new(Watched { disk, replica, read, disks: self.clone(), writing: VecDeque::new() }))
    }

    /// Fails unless four replicas' disks have held each batch that `anchor` adds. Returns how many it adds.
    pub fn check(&self, parent: &Anchor, anchor: &Anchor) -> Result<u64, Failure> {
        let (held, mut batches) = (self.held(), 0);
        for (lane, tip) in moved(parent, anchor) {
            for seq in parent.cut.tip(lane).unwrap_or_default().seq + 1..=tip.seq {
                let holders = held.range((lane, seq, ReplicaId(0))..(lane, seq + 1, ReplicaId(0))).count();
                if holders < QUORUM {
                    let index = anchor.id.index;
                    return Err(format!(
                        "uncertified: anchor {index} committed batch {seq} of {lane:?}, which was on {holders} disks"
                    ));
                }
                batches += 1;
            }
        }
        Ok(batches)
    }

    fn note(&self, replica: ReplicaId, batches: Vec<(LaneId, u64)>) {
        self.held().extend(batches.into_iter().map(|(lane, seq)| (lane, seq, replica)));
    }

    fn held(&self) -> MutexGuard<'_, BTreeSet<(LaneId, u64, ReplicaId)>> {
        self.0.lock().expect("a run has one thread")
    }
}

/// Finds the batches in a record.
type Reader = fn(&[u8]) -> Vec<(LaneId, u64)>;

fn in_a_workers(mut record: &[u8]) -> Vec<(LaneId, u64)> {
    match <(u8, LaneId, Tip)>::deserialize(&mut record) {
        Ok((BATCH_RECORD | PACKED_RECORD, lane, tip)) => vec![(lane, tip.seq)],
        _ => Vec::new(),
    }
}

fn in_a_primarys(record: &[u8]) -> Vec<(LaneId, u64)> {
    let batches = record.strip_prefix(&[CUSTODY_RECORD]).and_then(|it| Vec::<Batch>::try_from_slice(it).ok());
    batches.into_iter().flatten().map(|it| (it.lane, it.tip.seq)).collect()
}

/// The batches in some sectors of a log. A record is a length, a checksum and its content, and zeros fill the
/// sector that ends a group of them.
fn batches_in(bytes: &[u8], read: Reader, is_one_group: bool) -> Vec<(LaneId, u64)> {
    let (mut batches, mut offset) = (Vec::new(), 0);
    while let Some(mut rest) = bytes.get(offset..)
        && let Ok((length, _checksum)) = <(u32, u32)>::deserialize(&mut rest)
    {
        // Padding that is shorter than a length runs into the next group. A length may begin with zeros too.
        let padding = &bytes[offset..(offset + 1).next_multiple_of(SECTOR_BYTES).min(bytes.len())];
        let is_record = is_one_group && length > 0 || padding.iter().any(|&byte| byte != 0);
        match rest.get(..length as usize).filter(|_| is_record) {
            Some(content) => {
                offset = bytes.len() - rest.len() + content.len();
                batches.extend(read(content));
            }
            None => offset += padding.len(),
        }
    }
    batches
}

struct Watched {
    disk: Box<dyn Disk>,
    replica: ReplicaId,
    read: Reader,
    disks: Disks,
    writing: VecDeque<(Ticket, Vec<(LaneId, u64)>)>,
}

impl Disk for Watched {
    fn write(&mut self, name: &str, offset: u64, bytes: Vec<u8>) -> Ticket {
        let batches = batches_in(&bytes, self.read, true);
        let ticket = self.disk.write(name, offset, bytes);
        self.writing.push_back((ticket, batches));
        ticket
    }

    fn completed(&mut self) -> io::Result<Ticket> {
        let completed = self.disk.completed()?;
        while let Some((_, batches)) = self.writing.pop_front_if(|(ticket, _)| *ticket <= completed) {
            self.disks.note(self.replica, batches);
        }
        Ok(completed)
    }

    fn prepare(&mut self, name: &str, length: u64) -> Ticket {
        self.disk.prepare(name, length)
    }

    fn put(&mut self, name: &str, producer: Producer) -> Ticket {
        self.disk.put(name, producer)
    }

    fn remove(&mut self, name: &str) -> Ticket {
        self.disk.remove(name)
    }

    fn rename(&mut self, name: &str, new_name: &str) -> Ticket {
        self.disk.rename(name, new_name)
    }

    fn run(&mut self, task: Task) -> Ticket {
        self.disk.run(task)
    }

    fn files(&self) -> Arc<dyn Files> {
        self.disk.files()
    }

    fn space(&self) -> io::Result<Space> {
        self.disk.space()
    }

    fn segment_bytes(&self) -> u64 {
        self.disk.segment_bytes()
    }

    fn second_queue(&self) -> Box<dyn Disk> {
        self.disk.second_queue()
    }
}
