//! Makes a stopped replica's logs fit to start every replica from.
//!
//! A primary records commits whose batches its own workers never got, if they stopped first or were behind. After a
//! restore nobody has those batches, so the chain must end before them.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use tidewater_log::{Condition, format, read_log, segment_headers};
use tidewater_ordering::{Primary, Record};
use tidewater_store::RealDisk;
use tidewater_types::batch::Batch;
use tidewater_types::dag::Anchor;
use tidewater_types::{Height, NodeId, ReplicaId, Shard};

use super::source::part;
use crate::data;

/// By index.
type Anchors = BTreeMap<u64, Arc<Anchor>>;

const PRIMARY: NodeId = NodeId::Primary(ReplicaId(0));

/// What a backup's logs add to its archive.
#[derive(Clone, Copy)]
pub struct Reach {
    /// The last block that they seal.
    pub height: Height,
    /// Whether later commits had to be left out.
    pub is_cut: bool,
}

/// Fails if a log of the backup in `folder` was damaged before it was copied.
pub(super) fn check_whole(folder: &Path) -> Result<()> {
    let logs = folder.join("logs");
    for name in if logs.exists() { data::names(&logs)? } else { Vec::new() } {
        let disk = RealDisk::inspect(&logs.join(&name));
        // The upgrade converts those of release 0.1.0, and they are checked then.
        if segment_headers(&disk, &[tidewater_upgrade::RELEASED_LOG])
            .is_ok_and(|it| it.values().any(Option::is_some))
        {
            continue;
        }
        let condition = read_log(&disk, format::VERSION, |_| Ok(()))?;
        ensure!(condition != Condition::Damaged, "the log of its {name} is damaged");
    }
    Ok(())
}

/// Changes the logs in `folder`, which is laid out like a backup. `archived` sealed the archive's last block.
/// Returns `None` if they do not lead on from there.
pub(super) fn settle(folder: &Path, shards: u8, archived: &Anchor) -> Result<Option<Reach>> {
    let workers = (0..shards).map(|shard| NodeId::Worker(ReplicaId(0), Shard(shard)));
    for node in workers.clone().chain([PRIMARY]) {
        tidewater_upgrade::upgrade_folder(node, &folder.join(part(node)))?;
    }
    check_whole(folder).context("`--archive-only` restores it without its logs")?;
    let disk = |node| RealDisk::inspect(&folder.join(part(node)));
    let (anchors, recalled) = read_chain(&disk(PRIMARY))?;
    let had = anchors.range(archived.id.index..).map(|(_, anchor)| anchor.cut.shards()).max().unwrap_or(0);
    ensure!(
        had <= shards,
        "its replica still had {had} workers, and it holds the logs of {shards}. Back up a replica that is running, or give \
         `--archive-only` to drop what was not archived yet"
    );
    let (mut held, mut pruned) = (BTreeMap::new(), 0);
    for worker in workers {
        let (its_pruned, its_held) = tidewater_worker::held_batches(&disk(worker))?;
        held.extend(its_held);
        pruned = pruned.max(its_pruned);
    }
    for batch in recalled {
        let last = held.entry(batch.lane).or_default();
        *last += u64::from(batch.tip.seq == *last + 1);
    }

    // A log that has never been pruned begins after the genesis.
    let is_on_it = anchors.get(&archived.id.index).map_or(archived.id.index == 0, |it| it.id == archived.id);
    if !is_on_it || pruned > archived.id.index {
        return Ok(None);
    }
    let mut last = archived;
    while let Some(next) = anchors.get(&(last.id.index + 1))
        && tidewater_dag::moved(last, next).all(|(lane, tip)| held.get(&lane) >= Some(&tip.seq))
    {
        last = next;
    }
    let is_cut = anchors.range(last.id.index + 1..).next().is_some();
    if last.id.index == 0 {
        return Ok(None);
    } else if is_cut {
        let disk = RealDisk::open(&folder.join(part(PRIMARY)), Arc::new(|| {}))?;
        Primary::cut_back(Box::new(disk), shards, last.id.index + 1, || {
            thread::sleep(Duration::from_millis(1))
        })?;
    }
    Ok(Some(Reach { height: last.height, is_cut }))
}

/// Whether the logs of the backup in `folder` are shown to have no block that leads on from the genesis.
pub(super) fn lack_the_first_block(folder: &Path) -> bool {
    read_chain(&RealDisk::inspect(&folder.join(part(PRIMARY)))).is_ok_and(|(anchors, _)| {
        !anchors.contains_key(&1) || anchors.values().all(|anchor| anchor.height == Height(0))
    })
}

/// The anchors, and the batches that an upgrade left in the log, in order.
fn read_chain(disk: &RealDisk) -> io::Result<(Anchors, Vec<Batch>)> {
    let (mut anchors, mut recalled) = (BTreeMap::new(), Vec::new());
    read_log(disk, format::VERSION, |content| {
        match Record::try_from_slice(content)? {
            Record::V1 { anchor: Some(anchor), .. } => {
                anchors.split_off(&anchor.id.index);
                // A replica that skipped ahead began its chain anew.
                if anchors.last_key_value().is_some_and(|(&last, _)| last + 1 != anchor.id.index) {
                    anchors.clear();
                }
                anchors.insert(anchor.id.index, anchor);
            }
            Record::BatchesV1(batches) => recalled.extend(batches),
            _ => {}
        }
        Ok(())
    })?;
    recalled.sort_by_key(|batch| batch.tip.seq);
    Ok((anchors, recalled))
}
