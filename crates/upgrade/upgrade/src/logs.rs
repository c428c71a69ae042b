//! Logs of version 3. Their framing is today's.

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_log::format::{self, Header, VERSION};
use tidewater_log::{Condition, file_name, read_log, segment_headers};
use tidewater_ordering::Record;
use tidewater_rules::AnchorOfRules1;
use tidewater_types::batch::{Batch, LaneId};
use tidewater_types::dag::Term;

use crate::Folder;

const RELEASED_VERSION: u32 = 3;

#[derive(BorshDeserialize)]
enum StoredRecord {
    Vote {
        term: Term,
        committed: u64,
        anchor: Option<AnchorOfRules1>,
        on_trust: Vec<LaneId>,
    },
    /// These may be on no worker's disk, although they were answered.
    Batches(Vec<Batch>),
}

impl From<StoredRecord> for Record {
    fn from(record: StoredRecord) -> Self {
        match record {
            StoredRecord::Vote { term, committed, anchor, on_trust } => {
                Self::V1 { term, committed, anchor: anchor.map(|it| Arc::new(it.into())), on_trust }
            }
            StoredRecord::Batches(batches) => Self::BatchesV1(batches),
        }
    }
}

fn first_sector(header: Header) -> Vec<u8> {
    let mut sector = Vec::new();
    format::append_record(&mut sector, 0, 0, &Header { version: VERSION, ..header });
    format::pad(&mut sector);
    sector
}

pub fn raise_version(folder: &mut Folder) -> io::Result<()> {
    for (file, header) in segment_headers(folder.disk, &[RELEASED_VERSION, VERSION])? {
        if let Some(header @ Header { version: RELEASED_VERSION, .. }) = header {
            folder.perform(|disk| disk.write(&file_name(file), 0, first_sector(header)))?;
        }
    }
    Ok(())
}

/// The whole log becomes one segment, which appears at once. With that there, the old ones only have to go.
pub fn rewrite_chain(folder: &mut Folder) -> io::Result<()> {
    let files = segment_headers(folder.disk, &[RELEASED_VERSION, VERSION])?;
    let with_version =
        |version| files.iter().filter(move |(_, it)| it.is_some_and(|it| it.version == version));
    if with_version(RELEASED_VERSION).next().is_some() && with_version(VERSION).next().is_none() {
        let unused = files.keys().last().map_or(0, |file| file + 1);
        for (file, segment) in (unused..).zip(segments(folder)?) {
            folder
                .perform(|disk| disk.put(&file_name(file), Box::new(move |out| out.write_all(&segment))))?;
        }
        tracing::info!("converted the log of release 0.1.0");
    }
    with_version(RELEASED_VERSION)
        .try_for_each(|(&file, _)| folder.perform(|disk| disk.remove(&file_name(file))))
}

fn segments(folder: &Folder) -> io::Result<Vec<Vec<u8>>> {
    let header = Header { version: VERSION, number: 1, previous: 0, previous_end: 0, oldest: 1 };
    let mut segment = first_sector(header);
    let condition = read_log(folder.disk, RELEASED_VERSION, |content| {
        let (record, offset) = (Record::from(StoredRecord::try_from_slice(content)?), segment.len() as u64);
        format::append_record(&mut segment, header.number, offset, &record);
        Ok(())
    })?;
    format::pad(&mut segment);
    // A damaged log must not pass for a whole one. It stays damaged if a second segment says that more was written.
    let second = Header { number: 2, previous: 1, previous_end: segment.len() as u64 + 1, ..header };
    Ok([segment].into_iter().chain((condition == Condition::Damaged).then(|| first_sector(second))).collect())
}
