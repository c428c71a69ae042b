//! Makes a killed folder into one that a power cut could have left.

use std::fs;
use std::path::Path;

use tidewater_log::format::{self, Header};
use tidewater_log::{file_name, read_log};
use tidewater_store::RealDisk;
use tidewater_types::batch::Batch;
use tidewater_types::{Entry, GatewayId, codec};

const VERSION: u32 = 3;
/// The tags of a primary's record of unsynced batches, and of a worker's record of one batch.
const BATCHES: u8 = 1;
const BATCH: u8 = 0;

fn records(folder: &Path) -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    let collect = |content: &[u8]| {
        all.push(content.to_vec());
        Ok(())
    };
    read_log(&RealDisk::inspect(folder), VERSION, collect).unwrap();
    all
}

/// The release committed cancels on the strength of copies in its primaries' logs. This takes the last such
/// batches out of every worker's log, and returns their entries.
pub fn lose_what_no_worker_had_synced(folder: &Path) -> Vec<Entry> {
    let logged =
        records(&folder.join("data/primary-0")).into_iter().rfind(|record| record[0] == BATCHES).unwrap();
    let lost: Vec<Batch> = borsh::from_slice(&logged[1..]).unwrap();
    let is_lost = |record: &[u8]| {
        let batch = record.strip_prefix(&[BATCH]).map(|batch| borsh::from_slice::<Batch>(batch).unwrap());
        batch.is_some_and(|batch| lost.iter().any(|it| it.lane == batch.lane && it.tip.seq <= batch.tip.seq))
    };
    for (replica, shard) in (0..6).flat_map(|replica| [(replica, 0), (replica, 1)]) {
        let (worker, mut segment) = (folder.join(format!("data/worker-{replica}-{shard}")), Vec::new());
        // With no segment before it, this one is the whole log.
        let header = Header { version: VERSION, number: 1_000, previous: 0, previous_end: 0, oldest: 0 };
        format::append_record(&mut segment, 0, 0, &header);
        format::pad(&mut segment);
        for record in records(&worker).into_iter().filter(|record| !is_lost(record)) {
            let offset = segment.len() as u64;
            format::append_record(&mut segment, header.number, offset, &Verbatim(record));
        }
        format::pad(&mut segment);
        fs::write(worker.join(file_name(header.number)), segment).unwrap();
    }
    let entries = lost.iter().flat_map(|batch| codec::sequence::<(GatewayId, Entry)>(&batch.body));
    entries.map(|routed| routed.unwrap().1).collect()
}

struct Verbatim(Vec<u8>);

impl borsh::BorshSerialize for Verbatim {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(&self.0)
    }
}
