//! The machine that joins the parts.

mod doubtful;
mod machine;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use tidewater_archive::Store;
use tidewater_archivist::epochs::{Reclaim, SetAside};
use tidewater_archivist::history::{Backlog, History};
use tidewater_archivist::repair::{Headroom, KeptSnapshots, Mirror, Repairs};
use tidewater_archivist::snapshot::{Download, Downloaded, Schedule, SnapshotServer, Snapshots};
use tidewater_archivist::space::SpaceWatch;
use tidewater_archivist::{ArchiveReader, Loaded};
use tidewater_past::{Index, Memory};
use tidewater_runner::{Progress, Runner, Sealed};
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::disk::Disk;
use tidewater_types::machine::{Context, Halt, Links, Outbox};
use tidewater_types::peer::{Replay, Stored, ToExecutor, ToGateway};
use tidewater_types::query::QueryError;
use tidewater_types::seal::Rules;
use tidewater_types::venue::{Genesis, Layout};
use tidewater_types::{Epoch, Micros, NodeId, REPLICAS, ReplicaId};

use crate::Retention;
use crate::doubt::Doubt;
use crate::feed::Feed;
use crate::follower::FollowerFeed;
use crate::given_hashes::GivenHashes;
use crate::load::Load;
use crate::replica::ReplicaFeed;
use crate::serve::{Heartbeats, Notices, Reader, Requests, Streams};
use crate::surge::Surge;

/// The longest time between two polls, and so the grain of the feeds' timeouts.
const PACES_PER_TICK: u64 = 5;
/// A poll stops after this many entries, about a millisecond's work, so that what it has to say goes out.
const ENTRIES_PER_POLL: usize = 2_048;
/// The status shows the state hashes of a few round heights, so that those of different nodes overlap.
const SHOWN_HASHES: usize = 8;
const SHOWN_EVERY_BLOCKS: u64 = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    Replica(ReplicaId),
    /// `upstreams` are executors or other followers, best first.
    Follower {
        upstreams: Vec<NodeId>,
    },
}

pub struct Executor {
    layout: Layout,
    disk: Box<dyn Disk>,
    links: Links,
    dialled: bool,
    is_draining: bool,
    feed: Box<dyn Feed>,
    runner: Runner,
    history: History,
    given: GivenHashes,
    /// `None` on a follower, whose blocks come with their headers and so leave no doubt.
    replica: Option<ReplicaId>,
    doubt: Option<Doubt>,
    restored_into: Epoch,
    reclaim: Reclaim,
    repairs: Repairs,
    kept: KeptSnapshots,
    space: SpaceWatch,
    archive_reader: ArchiveReader,
    snapshots: Snapshots,
    surge: Surge,
    load: Load,
    snapshot_server: SnapshotServer,
    download: Option<Download>,
    notices: Notices,
    requests: Requests,
    block_streams: Streams<Block>,
    replay_streams: Streams<Arc<Replay>>,
    heartbeats: Heartbeats,
    shown: VecDeque<BlockHeader>,
    executed: u64,
    duplicates: u64,
}

impl Executor {
    /// Starts from the newest whole snapshot on `disk`, which no other machine may use.
    pub fn open(
        role: Role,
        layout: Layout,
        genesis: &Genesis,
        retention: Retention,
        mut disk: Box<dyn Disk>,
    ) -> io::Result<Self> {
        let every_ms = retention.snapshot_every_ms;
        let offset_ms = match &role {
            _ if !(1..=60_000).contains(&every_ms) => {
                return Err(io::Error::other("snapshot_every_ms must be from 1 to 60000"));
            }
            Role::Follower { upstreams } if upstreams.is_empty() => {
                return Err(io::Error::other("a follower needs at least one upstream"));
            }
            Role::Follower { .. } => every_ms / (2 * REPLICAS as u64),
            // Neighbours take turns far apart, so a restart without one region still finds a recent snapshot.
            Role::Replica(replica) => {
                every_ms * (3 * u64::from(replica.0) % REPLICAS as u64) / REPLICAS as u64
            }
        };
        let listing = disk.list()?;
        let schedule = Schedule { every_ms, offset_ms };
        let (snapshots, runner) = Snapshots::open(&mut *disk, &listing, genesis, layout.shards, schedule)?;
        let replica = match role {
            Role::Replica(replica) => Some(replica),
            Role::Follower { .. } => None,
        };
        let feed: Box<dyn Feed> = match role {
            Role::Replica(replica) => {
                Box::new(ReplicaFeed::new(replica, layout.clone(), runner.anchor.clone()))
            }
            Role::Follower { upstreams } => Box::new(FollowerFeed::new(upstreams, &layout, &runner)),
        };
        Ok(Self {
            kept: KeptSnapshots::new(Download::new(feed.source_peers(), layout.longest_round_trip_us())),
            layout,
            history: History::open(
                &*disk,
                &listing,
                retention.discard_beyond_mb.filter(|_| !retention.everything),
                runner.retired_until(),
            ),
            given: GivenHashes::open(&*disk),
            replica,
            doubt: None,
            restored_into: Epoch(0),
            reclaim: Reclaim::default(),
            repairs: Repairs::new(feed.source_peers()),
            space: SpaceWatch::new(retention.reserve_mb),
            archive_reader: ArchiveReader::new(
                disk.background_queue(),
                Index::new(Box::new(Memory::default())),
            ),
            disk,
            links: Links::new(),
            dialled: false,
            is_draining: false,
            feed,
            runner,
            snapshots,
            surge: Surge::default(),
            load: Load::default(),
            snapshot_server: SnapshotServer::default(),
            download: None,
            notices: Notices::default(),
            requests: Requests::new(),
            block_streams: Streams::new(),
            replay_streams: Streams::new(),
            heartbeats: Heartbeats::default(),
            shown: VecDeque::new(),
            executed: 0,
            duplicates: 0,
        })
    }

    /// Keeps the index of the past in `store`, and not in memory. Nodes of different `rank` write it by turns.
    pub fn with_index(mut self, store: Box<dyn tidewater_past::Store>, rank: usize) -> Self {
        self.archive_reader.replace_index(Index::new(store).staggered(rank % REPLICAS, REPLICAS));
        self
    }

    /// Keeps a copy of the archive in `store`. A node of a lower `rank` uploads sooner.
    pub fn with_store(mut self, store: Arc<dyn Store>, rank: u64) -> Self {
        self.repairs.mirror = Some(Mirror::new(store, self.disk.background_queue(), rank));
        self
    }

    /// Takes back from `folder` whatever the archive lacks and no epoch has undone.
    pub fn with_set_aside(mut self, folder: Box<dyn SetAside>) -> Self {
        self.reclaim.add(folder);
        self
    }

    /// The epoch of the operator's last restore. Only a block before it may be made without its header: see `doubt`.
    pub fn restored_into(mut self, epoch: Epoch) -> Self {
        self.restored_into = epoch;
        self
    }

    pub fn with_backlog(mut self, backlog: Backlog) -> Self {
        self.history.writer.backlog = backlog;
        self
    }

    /// The newest sealed block.
    pub fn header(&self) -> BlockHeader {
        self.runner.header()
    }

    /// Old rules only replay.
    fn is_serving(&self) -> bool {
        self.feed.is_caught_up() && self.runner.engine.live().is_some()
    }

    /// Runs committed work for a short while, and says whether more may be ready.
    fn execute(&mut self, now_us: Micros, out: &mut Outbox) -> Result<bool, Halt> {
        let (mut work, mut sealed) = (0, None);
        let more = loop {
            let mut notify = |gateway, notice, quiet| self.notices.push(gateway, notice, quiet);
            let progress = self.runner.step(|| self.feed.next_job(), &mut notify);
            match progress.map_err(|error| Halt::Unsafe(format!("the next block cannot be run: {error}")))? {
                Progress::Idle => break false,
                Progress::Ran { urgent: true, .. } if self.notices.is_waiting() => break true,
                Progress::Ran { entries, .. } => work += entries + 1,
                // A seal takes a while, and the cancels before it are final already.
                Progress::SealDue if self.notices.is_waiting() => break true,
                Progress::SealDue => {
                    sealed = self.seal_unless_in_doubt(now_us, out)?;
                    break sealed.is_some();
                }
            }
            if work >= ENTRIES_PER_POLL {
                break true;
            }
        };
        if let Some(engine) = self.runner.engine.live_mut() {
            self.notices.explain(engine.take_details(), out);
        }
        self.notices.flush(self.runner.anchor.time, sealed, out);
        if let Some(engine) = self.runner.engine.live_mut() {
            crate::logouts::announce(engine, self.feed.is_caught_up(), &self.links, out);
        }
        Ok(more)
    }

    fn seal(&mut self, now_us: Micros) -> Result<BlockHeader, Halt> {
        let (parent, retired_until) = (self.runner.anchor.height, self.runner.retired_until());
        let (mut block, mut replay) =
            self.runner.seal(&mut |gateway, notice| self.notices.push(gateway, notice, false))?;
        self.given.check(&mut self.runner.engine, &mut block, &self.history)?;
        let header = block.header;
        replay.header = header;
        if header.height.epoch() > parent.epoch() {
            self.history.begin_epoch(&mut *self.disk, header.height, retired_until)?;
        }
        self.executed += u64::from(header.executed);
        self.duplicates += u64::from(header.duplicates);
        if header.height.0.is_multiple_of(SHOWN_EVERY_BLOCKS) {
            self.shown.push_front(header);
            self.shown.truncate(SHOWN_HASHES);
        }
        let pinned =
            self.replay_streams.pinned().into_iter().chain(self.snapshot_server.pinned(now_us)).min();
        let retired = self.runner.engine.take_retired().into_iter().map(Arc::new).collect();
        let sealed = Sealed { replay: Arc::new(replay), block, retired };
        debug_assert!(sealed.tells_the_fates_of(&self.runner.engine));
        self.history.replays.push(sealed.replay.clone(), pinned);
        self.history.blocks.push(sealed.block.clone(), self.block_streams.pinned());
        self.history.push(&mut *self.disk, sealed);
        let entries = u64::from(header.executed) + u64::from(header.duplicates);
        self.surge.note_block(entries);
        self.load.note_block(entries, header.time, now_us);
        if self.snapshots.is_due_after(entries, &self.runner.anchor, self.feed.is_caught_up(), now_us)
            && !self.surge.is_surging()
            && self.runner.engine.rules() > Rules::V1
        {
            self.take_snapshot(now_us);
        }
        Ok(header)
    }

    fn take_snapshot(&mut self, now_us: Micros) {
        self.history.flush(&mut *self.disk);
        self.snapshots.take(&mut *self.disk, &mut self.runner, now_us);
    }

    /// Jumps to a snapshot from a peer. The primary hears of it as a snapshot only once it is on disk, and
    /// of the gap that it leaves in the archive. One that this node has already run past is only stored.
    fn install(&mut self, file: Downloaded, from: NodeId, now_us: Micros, out: &mut Outbox) {
        match self.snapshots.origin.load(|| Ok(file.clone())) {
            Ok(runner) if runner.anchor.height > self.runner.anchor.height => {
                tracing::info!(%from, height = runner.anchor.height.0, "loaded a snapshot");
                self.history.loaded_fates_end = runner.retired_until();
                self.runner = runner;
                self.doubt = None;
                self.download = None;
                self.history.note_loss();
                self.history.flush(&mut *self.disk);
                self.snapshots
                    .store(&mut *self.disk, &self.runner.anchor, now_us, |output| file.write_to(output));
                self.feed.restart(&self.runner, &mut Context { now_us, links: &self.links, out });
            }
            Ok(runner) if self.snapshots.would_be_newest(runner.anchor.id.index) => {
                tracing::info!(%from, height = runner.anchor.height.0, "storing a peer's snapshot");
                self.history.flush(&mut *self.disk);
                self.snapshots.store(&mut *self.disk, &runner.anchor, now_us, |output| file.write_to(output));
            }
            Ok(_) => {}
            Err(error) => tracing::warn!(%from, %error, "discarding a downloaded snapshot"),
        }
    }

    /// Keeps the feed supplied and the disk written. Returns when to call again.
    fn keep_up(&mut self, now_us: Micros, out: &mut Outbox) -> Result<Micros, Halt> {
        let completed = self.disk.completed()?;
        // A node that has stopped to wait for its disk seals nothing that could end the surge.
        let is_surging = self.surge.is_surging() && !self.history.writer.is_backed_up();
        self.history.writer.defers_derived = self.load.is_heavy(now_us);
        self.history.poll(&mut *self.disk, completed, is_surging)?;
        self.given.poll(now_us)?;
        self.snapshots.settle(&mut *self.disk, completed, &self.history, now_us);
        let (snapshot, snapshot_bytes) =
            self.snapshots.newest().map_or_else(Default::default, |(name, bytes)| {
                (
                    Stored {
                        index: name.index,
                        unarchived: self.history.newest_unarchived(name.height.number()),
                    },
                    bytes,
                )
            });
        self.space.poll(&*self.disk, snapshot_bytes, now_us);
        let context = &mut Context { now_us, links: &self.links, out };
        let headroom = match self.feed.is_caught_up() {
            true if is_surging => Headroom::None,
            true if self.load.is_heavy(now_us) => Headroom::ForInput,
            true => Headroom::Full,
            // The venue may be waiting for four archives to cover batches that it can no longer fetch.
            false if self.download.is_none() && self.snapshots.is_stalled(now_us) => Headroom::ForInput,
            false => Headroom::None,
        };
        let is_reclaiming = headroom != Headroom::None
            && self.history.writer.is_background_idle()
            && self.reclaim.poll(&mut self.history, &mut self.snapshots, &self.runner.engine);
        let height = self.runner.anchor.height;
        self.history.kept_from = self.archive_reader.index_needs_from;
        self.history.index_written = self.archive_reader.index_written;
        let repairs_us = self.repairs.poll(
            &mut self.history,
            &self.snapshots,
            height,
            headroom,
            !self.space.is_low && !is_reclaiming,
            context,
        );
        self.feed.set_disk_low(self.space.is_low);
        let feed_us = self.feed.poll(&mut self.runner, snapshot, context).min(repairs_us);
        let uncovered = self.snapshots.needed_from_a_peer(now_us);
        let Some(covering) = self.feed.needs_snapshot().or(uncovered).max(self.doubtful_anchor()) else {
            self.download = None;
            if headroom != Headroom::Full || self.space.is_low {
                return Ok(feed_us);
            }
            return Ok(feed_us.min(self.kept.poll(
                &mut self.snapshots,
                &mut *self.history.background,
                context,
            )?));
        };
        let start = || Download::new(self.feed.source_peers(), self.layout.longest_round_trip_us());
        Ok(feed_us
            .min(self.download.get_or_insert_with(start).poll(ToExecutor::NeedState { covering }, context)))
    }

    /// Does a little of what others have asked for. Returns when to call again.
    fn serve(&mut self, now_us: Micros, out: &mut Outbox) -> Micros {
        let (serving, height) = (self.is_serving(), self.runner.anchor.height);
        self.heartbeats.poll(
            serving && !self.is_draining,
            height,
            self.runner.anchor.time,
            &self.notices,
            out,
        );
        for loaded in self.archive_reader.collect(now_us, out) {
            match loaded {
                Loaded::Block(height, block) => self.block_streams.loaded(height, block),
                Loaded::Replay(height, replay) => self.replay_streams.loaded(height, replay),
            }
        }
        let (history, disk, archive_reader) = (&self.history, &*self.disk, &mut self.archive_reader);
        let requests_us = if let Some(engine) = self.runner.engine.live().filter(|_| serving) {
            self.requests.poll(&Reader { engine, history, now_us }, archive_reader, out)
        } else {
            self.requests.refuse_queries(out);
            Micros::MAX
        };
        let context = &mut Context { now_us, links: &self.links, out };
        let to_gateway = |next, block: Result<Block, QueryError>| {
            block.map_or_else(|reason| ToGateway::BlocksEnded { next, reason }, ToGateway::Block).into()
        };
        let blocks_us = self.block_streams.poll(
            &history.blocks,
            height,
            context,
            |at| archive_reader.load_block(at),
            to_gateway,
        );
        let to_follower = |_, replay: Result<Arc<Replay>, QueryError>| {
            let newest = self.feed.is_caught_up().then_some(height);
            replay.map_or(ToExecutor::ReplaysEnded, |replay| ToExecutor::Replay { replay, newest }).into()
        };
        let replays_us = self.replay_streams.poll(
            &history.replays,
            height,
            context,
            |at| archive_reader.load_replay(at),
            to_follower,
        );
        if serving && !self.surge.is_surging() && !self.load.is_heavy(now_us) {
            archive_reader.index(height, history.awaited_of_index, now_us);
        }
        let desk_us = archive_reader.start(history, self.runner.header(), now_us);
        let lender_us = self.snapshot_server.poll(&self.snapshots, disk, context);
        let tick_us = now_us + PACES_PER_TICK * self.layout.pace_us;
        tick_us.min(requests_us).min(blocks_us).min(replays_us).min(lender_us).min(desk_us)
    }
}
