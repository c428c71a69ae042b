//! Opens each role's machine on its disk, and runs it.

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result};
use tidewater_archivist::Archivist;
use tidewater_bucket::{Bucket, Credentials};
use tidewater_config::{ClusterFile, Store};
use tidewater_executor::{Executor, Role, WorkerSpace};
use tidewater_feeds::Relay;
use tidewater_log::note_failed_start;
use tidewater_net::{Wake, give_way};
use tidewater_ordering::Primary;
use tidewater_store::{RealDisk, ScratchFolder};
use tidewater_types::disk::Disk;
use tidewater_types::retention::Retention;
use tidewater_types::{FollowerId, NodeId, REPLICAS};
use tidewater_worker::Worker;

use crate::archivist::{self, Bell};
use crate::driver::Driver;
use crate::epochs::set_aside::Discarded;
use crate::shutdown::Shutdown;
use crate::stop::Stop;
use crate::{Options, data, epochs, force_start, gateway, incarnation, roll_call};

const MOST_ARCHIVES_DIALLED: usize = 3;

pub(crate) fn run(
    cluster: &ClusterFile,
    node: NodeId,
    mut driver: Driver,
    shutdown: Shutdown,
    options: Options,
) -> Result<()> {
    let (layout, wake, bell) = (cluster.layout(), driver.net.waker(), Bell::new());
    let folder = cluster.folder.data(node);
    let note_failure = |error: &io::Error, driver: &mut Driver| {
        let can_be_spared = || roll_call::finds_a_quorum(node, &mut driver.epochs, &mut driver.net);
        note_failed_start(&RealDisk::inspect(&folder), error, can_be_spared);
    };
    let disk_waking = |driver: &mut Driver, wake: Wake| -> Result<Box<RealDisk>> {
        tidewater_upgrade::upgrade_folder(node, &folder)
            .inspect_err(|error| note_failure(error, driver))
            .with_context(|| format!("cannot open {}", folder.display()))?;
        let disk = RealDisk::open(&folder, wake)?.giving_way_by(Arc::new(move || {
            give_way();
            // A failure costs only time.
            _ = options.background_core.map(crate::add_core);
        }));
        Ok(Box::new(if options.frugal { disk.with_small_segments() } else { disk }))
    };
    // Its name keeps it out of backups, and of what an epoch sets aside.
    let scratch = Box::new(ScratchFolder::new(folder.join(".cache")));
    let disk = |driver: &mut Driver| {
        disk_waking(driver, wake).inspect(|disk| {
            let syncs = disk.sync_times();
            driver.describe = Box::new(move |status| syncs.report(status));
        })
    };
    match node {
        NodeId::Primary(replica) => {
            if let Some(lost) = driver.epochs.lost {
                let disk = disk(&mut driver).map(|disk| disk as Box<dyn Disk>);
                return force_start::compare(replica, &layout, lost, disk, driver);
            }
            let mut primary = Primary::open(replica, layout, incarnation(), disk(&mut driver)?)
                .inspect_err(|error| note_failure(error, &mut driver))?;
            primary.call_an_outage_after(options.least_outage_us);
            if cluster.certify_first {
                primary.certify_first();
            }
            epochs::run_primary(driver, shutdown.watch(primary), cluster.has_replaced_every_replica())
        }
        NodeId::Executor(replica) => {
            let (executor, mut archivist) = executor(
                cluster,
                node,
                Role::Replica(replica),
                cluster.history,
                disk_waking(&mut driver, bell.ring.clone())?,
            )?;
            archivist
                .check_history(driver.epochs.lineage.epoch_tag())
                .map_err(|it| Stop::for_good(it.into()))?;
            if let Some(store) = open_store(cluster)? {
                archivist = archivist.with_lineage(driver.epochs.lineage).with_store(
                    store,
                    scratch,
                    replica.0.into(),
                );
            }
            archivist::run((executor, archivist), bell, driver, shutdown)
        }
        NodeId::Worker(replica, shard) => {
            force_start::await_disk(node, replica, &mut driver)?;
            let disk = disk(&mut driver)?;
            let watched = disk.background_queue();
            let worker = Worker::open(replica, shard, layout, incarnation(), disk)
                .inspect_err(|error| note_failure(error, &mut driver))?;
            driver.run(shutdown.watch(WorkerSpace::new(worker, replica, watched, cluster.history.reserve_mb)))
        }
        NodeId::Gateway(id) => gateway::run(cluster, id, driver, shutdown, options),
        NodeId::Relay(_) => {
            epochs::run_relay(driver, Relay::new(&cluster.feed_sources(node), &layout), &shutdown)
        }
        NodeId::Follower(id) => {
            let follower = cluster.follower(id);
            data::keep_archive(&folder, follower.archive)?;
            let role = Role::Follower { upstreams: follower.upstreams.iter().map(|name| name.0).collect() };
            let history = cluster.retention(node);
            let (executor, mut archivist) =
                executor(cluster, node, role, history, disk_waking(&mut driver, bell.ring.clone())?)?;
            archivist
                .check_history(driver.epochs.lineage.epoch_tag())
                .map_err(|it| Stop::for_good(it.into()))?;
            if follower.archive {
                other_archives(cluster, id).for_each(|archive| driver.out.dial(archive));
            }
            match open_store(cluster) {
                Ok(Some(store)) => {
                    archivist = archivist.with_lineage(driver.epochs.lineage).with_store(
                        store,
                        scratch,
                        REPLICAS as u64,
                    )
                }
                Ok(None) => {}
                // The operator need not trust a follower with the store's keys.
                Err(error) => tracing::warn!("{error:#}; this follower gets only what other nodes keep"),
            }
            archivist::run((executor, archivist), bell, driver, shutdown)
        }
    }
}

/// The earlier archives that this one links to. Linked followers fetch from each other what the replicas have discarded.
fn other_archives(cluster: &ClusterFile, id: FollowerId) -> impl Iterator<Item = NodeId> {
    let earlier = cluster.follower_ids().filter(move |&other| other < id && cluster.follower(other).archive);
    earlier.take(MOST_ARCHIVES_DIALLED).map(NodeId::Follower)
}

/// The venue's store, if it has one.
fn open_store(cluster: &ClusterFile) -> Result<Option<Arc<dyn tidewater_archive::Store>>> {
    let Some(Store { url, endpoint, region }) = &cluster.store else { return Ok(None) };
    let bucket = Credentials::from_env().and_then(|keys| Bucket::open(url, endpoint, region, keys));
    let bucket = bucket.with_context(|| format!("cannot use the store {url}"))?;
    Ok(Some(Arc::new(bucket.of_venue(&cluster.genesis()))))
}

fn executor(
    cluster: &ClusterFile,
    node: NodeId,
    role: Role,
    history: Retention,
    disk: Box<RealDisk>,
) -> Result<(Executor, Archivist)> {
    let rank = if let Role::Replica(replica) = role { replica.index() } else { 0 };
    let folder = cluster.folder.data(node);
    let discards = history.discard_beyond_mb.is_some();
    let index = tidewater_index::OnDisk::new(folder.join("index")).discarding(discards);
    let (executor, archivist) = Executor::open(role, cluster.layout(), &cluster.genesis(), history, disk)?;
    let executor = executor.restored_into(cluster.restore.as_ref().map(|it| it.epoch).unwrap_or_default());
    let archives = cluster.follower_ids().map(|id| cluster.follower(id)).filter(|it| it.archive);
    let archive_from = archives.map(|it| it.archive_from.unwrap_or(1)).min();
    let archivist = archivist.with_index(Box::new(index), rank).with_an_archive_from(archive_from);
    let restored = cluster.restore.as_ref().and_then(|it| Some(it.plan()?.id));
    let set_aside = Discarded::all_in(node, &folder, restored)?;
    Ok((executor, set_aside.fold(archivist, |all, it| all.with_set_aside(Box::new(it)))))
}
