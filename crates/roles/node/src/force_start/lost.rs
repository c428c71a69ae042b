//! What runs in the place of a primary that is named as lost and has data. See [`Comparison`].

use anyhow::{Context, Result};
use tidewater_net::mono_us;
use tidewater_ordering::{Comparison, Verdict};
use tidewater_types::ReplicaId;
use tidewater_types::disk::Disk;
use tidewater_types::venue::Layout;

use crate::driver::Driver;

/// What `tidewater force-start` has noted on such a replica's host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lost {
    /// Its data is set aside only if the survivors have all of it.
    Compared,
    /// The operator gives up whatever they lack.
    Discarded,
}

/// Ends with a restart as an empty replica, unless it fails.
pub(crate) fn compare(
    me: ReplicaId,
    layout: &Layout,
    lost: Lost,
    disk: Result<Box<dyn Disk>>,
    mut driver: Driver,
) -> Result<()> {
    let opened = disk.and_then(|disk| Ok(Comparison::open(me, layout, driver.epochs.plan, disk)?));
    let mut comparison = match (opened, lost) {
        (Err(error), Lost::Discarded) => {
            tracing::warn!("giving up a log that cannot be read: {error:#}");
            return driver.epochs.start_empty();
        }
        (opened, _) => opened.context(
            "this replica is named as lost, and its log cannot be compared with the survivors'. To give it up unread, run \
             `tidewater force-start --discard` on this host",
        )?,
    };
    let height = comparison.height();
    loop {
        driver.epochs.take_greetings().for_each(|(peer, theirs)| comparison.note_greeting(peer, theirs));
        match comparison.verdict(mono_us()) {
            Verdict::Covered => {
                tracing::info!(%height, "the survivors lack nothing that this data could add")
            }
            Verdict::Trading => tracing::warn!(%height, "the venue has gone on without this data"),
            Verdict::Ahead(excess) if lost == Lost::Discarded => {
                tracing::warn!("on the operator's word, the start undoes {excess}")
            }
            Verdict::Unheard(_) | Verdict::Ahead(_) | Verdict::Overtaken => {
                let deadline_us = driver.settle(&mut comparison)?;
                driver.wait(&mut comparison, deadline_us)?;
                continue;
            }
        }
        return driver.epochs.start_empty();
    }
}
