//! The machine that joins the parts.

mod requests;

use std::io;
use std::sync::Arc;

use tidewater_archive::spans::{Cache, Scratch};
use tidewater_archive::{Piece, Store, join_tail};
use tidewater_past::{Index, Memory};
use tidewater_runner::Runner;
use tidewater_types::block::BlockHeader;
use tidewater_types::disk::Disk;
use tidewater_types::epoch::{EpochTag, Lineage};
use tidewater_types::machine::{Context, Halt, Links, Outbox, Status};
use tidewater_types::peer::{Stored, ToExecutor};
use tidewater_types::retention::Retention;
use tidewater_types::venue::{Genesis, Layout};
use tidewater_types::{Micros, NodeId, REPLICAS, ReplicaId};

use crate::epochs::{Forks, Reclaim, SetAside};
use crate::given_hashes::GivenHashes;
use crate::history::{Backlog, History};
use crate::indexers::{CURRENT_BLOCKS, Indexers};
use crate::queue::{self, Borrowed, Conditions, Event, Inbox, Queue, Report, Request};
use crate::reader::ArchiveReader;
use crate::repair::{Headroom, KeptSnapshots, MayAdd, Mirror, Repairs};
use crate::snapshot::{Download, Name, SnapshotServer, Snapshots};
use crate::space::{LowDisks, SpaceWatch};
use crate::spans::Keeper;
use crate::survey::{Survey, Surveyor};
use crate::task::{Pending, finished};
use crate::watched::Attempts;

/// The longest time between two polls.
const TICK_US: Micros = 50_000;
/// Without a block for this long, no burst is going on, and no new snapshot is to be expected.
pub const STALLED_US: Micros = 500_000;
/// How long input may be only in memory, and how long in a burst. The write itself has the rest of a second.
const UNSAVED_US: Micros = 400_000;
const UNSAVED_IN_A_BURST_US: Micros = 750_000;
/// Without a block for this long, the last ones become pieces, which peers and the store can be given.
const IDLE_US: Micros = 1_000_000;

/// What an executor starts from.
pub struct Start {
    /// The state in the newest whole snapshot, or else the genesis.
    pub runner: Runner,
    /// Whether that is on the disk.
    pub is_stored: bool,
    pub low_disks: LowDisks,
    pub queue: Queue,
}

enum Stage {
    /// The last run's tail, in these files, is becoming a piece. That is here until its write has begun.
    Starting(Vec<Piece>, Option<(Piece, Vec<u8>)>),
    Running,
    Closing,
}

pub struct Archivist {
    stage: Stage,
    inbox: Inbox,
    /// The next request, which begins an epoch and waits for the disk to show what that undid.
    put_off: Option<Request>,
    undoings: Attempts,
    /// For [`Self::hand_back`].
    events: Vec<Event>,
    out: Outbox,
    reported: Report,
    /// The queue of the archive's input.
    disk: Box<dyn Disk>,
    /// For listing and filling the shelves, which may take long.
    shelves: Box<dyn Disk>,
    retention: Retention,
    history: History,
    surveyor: Surveyor,
    /// Whether the start does not wait for the survey.
    surveys_later: bool,
    surveying: Option<Pending<io::Result<Survey>>>,
    surveys: Attempts,
    given: GivenHashes,
    snapshots: Snapshots,
    reclaim: Reclaim,
    repairs: Repairs,
    kept: KeptSnapshots,
    space: SpaceWatch,
    /// As they are stored.
    low_disks: LowDisks,
    reader: ArchiveReader,
    /// `None` on a follower, which always indexes.
    indexers: Option<Indexers>,
    snapshot_server: SnapshotServer,
    download: Option<Download>,
    /// Whom to ask for a snapshot or a piece, best first.
    peers: Vec<NodeId>,
    round_trip_us: Micros,
    lineage: Lineage,
    /// The rest is what the executor has said.
    newest: BlockHeader,
    sealed_us: Option<Micros>,
    conditions: Conditions,
    links: Links,
}

impl Archivist {
    /// It writes nothing yet. No other machine may use `disk`. `peers` are those to ask for a snapshot or a piece, best first.
    pub fn open(
        mut disk: Box<dyn Disk>,
        layout: &Layout,
        genesis: &Genesis,
        retention: Retention,
        peers: Vec<NodeId>,
    ) -> io::Result<(Self, Start)> {
        let (recent, has_shelves) = disk.files().list_recent()?;
        let (snapshots, runner) = Snapshots::open(&mut *disk, &recent, genesis, layout.shards)?;
        let (origin, forks) = (snapshots.origin.clone(), Forks::of(&runner.engine));
        let surveyor = Surveyor { files: disk.files(), origin, height: runner.anchor.height, forks };
        let enough = has_shelves.then(|| surveyor.enough_for_a_start(&recent)).flatten();
        let (surveys_later, listing) = (enough.is_some(), enough.map_or_else(|| disk.list(), Ok)?);
        let limit_mb = retention.discard_beyond_mb.filter(|_| !retention.everything);
        let history =
            History::open(&*disk, &listing, limit_mb, runner.retired_until(), surveyor.forks.clone());
        let tail = listing.iter().filter_map(|(name, _)| Piece::parse_tail(name)).collect();
        let ((queue, inbox), round_trip_us) = (queue::open(), layout.farthest_round_trip_us());
        let (low_disks, mut space) = (LowDisks::recall(&*disk), SpaceWatch::new(retention.reserve_mb));
        space.is_low = low_disks.archive;
        let archivist = Self {
            stage: Stage::Starting(tail, join_tail(disk.files(), &listing, runner.anchor.height)?),
            inbox,
            put_off: None,
            undoings: Attempts::default(),
            events: Vec::new(),
            out: Outbox::default(),
            reported: Report { is_disk_low: low_disks.archive, ..Report::default() },
            retention,
            history,
            surveyor,
            surveys_later,
            surveying: None,
            surveys: Attempts::default(),
            given: GivenHashes::new(&*disk),
            snapshots,
            reclaim: Reclaim::default(),
            repairs: Repairs::new(peers.clone()),
            kept: KeptSnapshots::new(Download::new(peers.clone(), round_trip_us)),
            space,
            low_disks,
            reader: ArchiveReader::new(disk.background_queue(), Index::new(Box::new(Memory::default()))),
            indexers: None,
            snapshot_server: SnapshotServer::default(),
            download: None,
            shelves: disk.background_queue(),
            disk,
            peers,
            round_trip_us,
            lineage: Lineage::default(),
            newest: runner.header(),
            sealed_us: None,
            conditions: Conditions { low_workers: low_disks.workers, ..Conditions::default() },
            links: Links::new(),
        };
        let is_stored = archivist.snapshots.newest().is_some();
        Ok((archivist, Start { runner, is_stored, low_disks, queue }))
    }

    /// Fails if the newest snapshot is of a rival of the history that this node is `known` to be in.
    pub fn check_history(&self, known: EpochTag) -> io::Result<()> {
        match self.snapshots.newest().filter(|_| known.has_rival_in(&self.history.forks.tags)) {
            None => Ok(()),
            Some((name, _)) => Err(io::Error::other(format!(
                "{} is of another restore or forced start that also began epoch {}. Take it out of this node's \
                 data folder",
                name.file(),
                known.epoch
            ))),
        }
    }

    /// Keeps the index of the past in `store`, and not in memory. Nodes of different `rank` write it by turns.
    pub fn with_index(mut self, store: Box<dyn tidewater_past::Store>, rank: usize) -> Self {
        self.reader.replace_index(Index::new(store).staggered(rank % REPLICAS, REPLICAS));
        self
    }

    /// Lets the replica `me` leave the index to others at so many messages a second.
    pub fn with_indexers(mut self, me: ReplicaId, layout: &Layout, heavy_per_s: u64) -> Self {
        self.indexers = Some(Indexers::new(me, layout, heavy_per_s, &self.newest));
        self
    }

    /// Says which epoch and restore the node is in, which its blocks may not show yet. It comes before [`Self::with_store`].
    pub fn with_lineage(mut self, lineage: Lineage) -> Self {
        self.lineage = lineage;
        self
    }

    /// Keeps the archive in `store`, and only its newest part here, unless this node is to keep everything. A node of a lower
    /// `rank` uploads sooner.
    pub fn with_store(mut self, store: Arc<dyn Store>, scratch: Box<dyn Scratch>, rank: u64) -> Self {
        self.repairs.mirror =
            Some(Mirror::new(store.clone(), self.disk.background_queue(), rank, self.lineage));
        if !self.retention.everything {
            let cache = Arc::new(Cache::new(self.space.guard(scratch), self.retention.cache_bytes()));
            let span_blocks = self.retention.span_blocks();
            self.history.stored.cache = Some((cache.clone(), span_blocks));
            self.reader.fetch_from(store.clone(), &*self.disk);
            self.repairs.keeper =
                Some(Keeper::new(store, cache, self.disk.background_queue(), span_blocks, rank));
        }
        self
    }

    /// An archive follower has every block from this `number` on, so no span is made without them.
    pub fn with_an_archive_from(mut self, number: Option<u64>) -> Self {
        self.history.stored.archive_from = number;
        self
    }

    /// Takes back from `folder` whatever the archive lacks and no epoch has undone.
    pub fn with_set_aside(mut self, folder: Box<dyn SetAside>) -> Self {
        self.reclaim.add(folder);
        self
    }

    pub fn with_backlog(mut self, backlog: Backlog) -> Self {
        self.history.writer.backlog = backlog;
        self
    }

    /// Call at the start, when the executor has sent something and when disk work completes, and then call
    /// [`Self::hand_back`]. It may block on the disk. Returns when to call again, or `None` once it has ended.
    pub fn poll(&mut self, now_us: Micros) -> Option<Micros> {
        self.try_poll(now_us).unwrap_or_else(|halt| {
            self.events.push(Event::Halted(halt));
            None
        })
    }

    /// Gives the executor what the last poll has for it. Says whether there was anything, so that it must be polled.
    pub fn hand_back(&mut self) -> bool {
        self.events.extend((!self.out.0.is_empty()).then(|| Event::Send(std::mem::take(&mut self.out))));
        self.events.drain(..).map(|event| self.inbox.send(event)).count() > 0
    }

    /// Lets the executor serve no more blocks, and ends once all that it did serve are in pieces on the disk.
    pub fn close(&mut self) {
        self.inbox.close();
        self.stage = Stage::Closing;
    }

    fn try_poll(&mut self, now_us: Micros) -> Result<Option<Micros>, Halt> {
        if let Stage::Starting(tail, joined) = &mut self.stage {
            if let Some((piece, file)) = joined.take() {
                self.history.writer.input.start_file(&mut *self.disk, piece, file);
            }
            let completed = self.disk.completed()?;
            self.history.poll(&mut *self.disk, completed, false)?;
            if !self.history.writer.input.is_empty() {
                return Ok(Some(now_us + TICK_US));
            }
            self.history.inherit_tail(&std::mem::take(tail));
            self.survey(now_us)?;
            self.events.extend(self.given.read(now_us).map(Event::Served));
            if self.history.is_partial && !self.surveys_later || !self.given.is_read() {
                return Ok(Some(now_us + TICK_US));
            }
            self.events.push(Event::Holds(self.history.archive().numbers()));
            self.stage = Stage::Running;
        }
        self.survey(now_us)?;
        while let Some(request) = self.put_off.take().or_else(|| self.inbox.next_request()) {
            if !self.make_way_for(&request, now_us)? {
                self.put_off = Some(request);
                break;
            }
            self.handle(request, now_us);
        }
        if let Stage::Closing = self.stage {
            self.conditions =
                Conditions { low_workers: self.conditions.low_workers, ..Conditions::default() };
            self.history.flush(&mut *self.disk);
            self.write(now_us)?;
            let has_more = self.put_off.is_some() || !self.history.writer.is_idle();
            return Ok(has_more.then_some(now_us + TICK_US));
        }
        let again_us = [self.write(now_us)?, self.repair(now_us)?, self.borrow(now_us), self.serve(now_us)];
        self.report(now_us);
        Ok(Some(again_us.into_iter().fold(now_us + TICK_US, Micros::min)))
    }

    /// Ends the survey, or begins one if that is due.
    fn survey(&mut self, now_us: Micros) -> io::Result<()> {
        let mut survey = finished(&mut self.surveying);
        if self.history.is_partial
            && survey.is_none()
            && self.surveying.is_none()
            && self.surveys.is_due(now_us)
        {
            let surveyor = self.surveyor.clone();
            if self.surveys_later {
                self.surveying = Some(Pending::start(&mut *self.shelves, move || surveyor.survey()));
            } else {
                survey = Some(surveyor.survey());
            }
        }
        match survey.transpose()? {
            Some(survey) if survey.has_read_all || self.surveys.are_spent(now_us) => {
                self.reclaim.unproven = survey.apply(&mut self.history, &mut self.snapshots).into();
            }
            Some(_) => self.surveys.note_failure(now_us),
            None => {}
        }
        Ok(())
    }

    fn is_stalled(&self, now_us: Micros) -> bool {
        self.sealed_us.is_none_or(|sealed_us| now_us >= sealed_us + STALLED_US)
    }

    /// Only a block can end a surge, and none may come.
    fn is_surging(&self, now_us: Micros) -> bool {
        self.conditions.is_surging && !self.is_stalled(now_us) && !self.history.writer.is_backed_up()
    }

    /// Keeps the disk written.
    fn write(&mut self, now_us: Micros) -> Result<Micros, Halt> {
        if self.sealed_us.is_some_and(|sealed_us| now_us >= sealed_us + IDLE_US) {
            self.history.flush(&mut *self.disk);
        }
        let (completed, is_surging) = (self.disk.completed()?, self.is_surging(now_us));
        self.history.poll(&mut *self.disk, completed, is_surging)?;
        self.given.poll(now_us)?;
        let stored = self.snapshots.stored_total;
        self.snapshots.queue.hold(is_surging);
        self.snapshots.settle(completed, &self.history, now_us)?;
        if self.snapshots.stored_total > stored {
            self.shelves.shelve();
        }
        if self.space.is_due(now_us)
            && let Ok(space) = self.disk.space()
        {
            self.space.note(space, self.snapshots.newest().map_or(0, |(_, bytes)| bytes));
        }
        let low_disks = LowDisks { archive: self.space.is_low, workers: self.conditions.low_workers };
        if std::mem::replace(&mut self.low_disks, low_disks) != low_disks {
            low_disks.store(&mut *self.disk);
        }
        let wait_us = match self.stage {
            Stage::Closing => 0,
            _ if is_surging => UNSAVED_IN_A_BURST_US,
            _ => UNSAVED_US,
        };
        Ok(self.history.save_tail(wait_us, now_us)?)
    }

    /// Gets back what is missing or damaged, as far as trading leaves room for that.
    fn repair(&mut self, now_us: Micros) -> io::Result<Micros> {
        if self.history.is_partial || self.put_off.is_some() {
            return Ok(Micros::MAX);
        }
        let headroom = match self.conditions.is_caught_up {
            true if self.is_surging(now_us) => Headroom::None,
            true => Headroom::Full,
            // The venue may be waiting for four archives to cover batches that it can no longer fetch.
            false if self.download.is_none() && self.is_stalled(now_us) => Headroom::ForInput,
            false => Headroom::None,
        };
        let (history, height) = (&mut self.history, self.newest.height);
        let is_reclaiming = headroom != Headroom::None
            && history.writer.is_background_idle()
            && self.reclaim.poll(history, &mut self.snapshots, height, now_us);
        (history.kept_from, history.index_written) =
            (self.reader.index_needs_from, self.reader.index_written);
        let context = &mut Context { now_us, links: &self.links, out: &mut self.out };
        (history.stored.lacks_room, history.stored.is_disk_low) =
            (!self.space.has_spare_room(), self.space.is_low);
        history.drop_needless_marks();
        let may_add = match self.conditions.awaited_input {
            _ if is_reclaiming => MayAdd::Nothing,
            _ if !self.space.is_low && !history.awaits_spans(height.number()) => MayAdd::Anything,
            awaited => awaited.map_or(MayAdd::Nothing, MayAdd::InputFrom),
        };
        let again_us = self.repairs.poll(history, &self.snapshots, height, headroom, may_add, context);
        if headroom != Headroom::Full || self.space.is_low || self.conditions.needs_snapshot.is_some() {
            return Ok(again_us);
        }
        Ok(again_us.min(self.kept.poll(&mut self.snapshots, &mut *history.background, context)?))
    }

    /// Fetches a peer's snapshot for as long as the executor needs one.
    fn borrow(&mut self, now_us: Micros) -> Micros {
        let Some(covering) = self.conditions.needs_snapshot else {
            self.download = None;
            return Micros::MAX;
        };
        if let Some((runner, file)) = self.snapshots.read_again(&*self.disk, covering, now_us) {
            let (lender, taken_us) = (self.peers[0], 0);
            self.events.push(Event::Downloaded(Box::new(Borrowed { runner, file, lender, taken_us })));
        }
        let download =
            self.download.get_or_insert_with(|| Download::new(self.peers.clone(), self.round_trip_us));
        let context = &mut Context { now_us, links: &self.links, out: &mut self.out };
        download.poll(ToExecutor::NeedState { covering }, context)
    }

    /// Does a little of what others have asked for.
    fn serve(&mut self, now_us: Micros) -> Micros {
        self.events.extend(
            self.reader.collect(&mut self.history, now_us, &mut self.out).into_iter().map(Event::Loaded),
        );
        if !self.reader.is_held_up && self.put_off.is_none() {
            self.inbox.beat();
        }
        // What an index has put off may be many times the reserve.
        let may_rest = self.space.is_scarce
            && self.newest.height.number() > self.reader.indexed + CURRENT_BLOCKS
            || self.indexers.as_ref().is_some_and(Indexers::may_rest);
        // The rows of blocks that are discarded would be lost.
        let is_resting = may_rest && self.history.limit_bytes().is_none();
        self.history.unindexed.release(if is_resting { u64::MAX } else { self.reader.indexed });
        if let Some(indexers) = &mut self.indexers {
            let is_indexing = self.conditions.is_serving && !is_resting;
            for (question, fate) in indexers.poll(self.reader.indexed, is_indexing, now_us, &mut self.out) {
                self.reader.ask(fate, question, self.newest.height, &mut self.out);
            }
        }
        if self.conditions.is_serving && !self.is_surging(now_us) {
            let can_wait = self.indexers.as_ref().is_some_and(Indexers::can_wait);
            if !(can_wait && self.reader.is_wanted_for_reads(now_us)) {
                self.reader.index(self.newest.height, self.history.awaited_of_index, is_resting, now_us);
            }
        }
        let context = &mut Context { now_us, links: &self.links, out: &mut self.out };
        let lender_us = self.snapshot_server.poll(&self.snapshots, &*self.disk.files(), context);
        lender_us.min(self.reader.start(&self.history, self.newest, now_us))
    }

    fn report(&mut self, now_us: Micros) {
        let stored = |(name, _): (Name, _)| Stored {
            index: name.index,
            unarchived: self.history.newest_unarchived(name.height.number()),
        };
        let report = Report {
            snapshot: self.snapshots.newest().map(stored).unwrap_or_default(),
            snapshots_stored: self.snapshots.stored_total,
            is_disk_low: self.space.is_low,
            is_backed_up: self.history.writer.is_backed_up(),
            behind_ms: self.history.writer.behind_ms(),
            pinned: self.snapshot_server.pinned(now_us),
        };
        if std::mem::replace(&mut self.reported, report) != report {
            // Ahead of `Holds`, after which the executor speaks of its snapshot.
            self.events.insert(0, Event::Report(report));
        }
    }

    /// For [`Status::join`] with the executor's.
    pub fn status(&self) -> Status {
        let mut status =
            Status { waiting_for: self.download.as_ref().map(Download::describe), ..Status::default() };
        self.history.describe(self.newest.height.number(), &mut status);
        self.repairs.describe(&mut status);
        self.kept.describe(&mut status);
        self.space.describe(&mut status);
        self.reader.describe(self.newest.height, &mut status);
        let stand_in = self.indexers.as_ref().and_then(Indexers::stand_in);
        status.add("index_left_to_others", &[], f64::from(u8::from(stand_in.is_some())));
        let (height, bytes) = self.snapshots.newest().map_or((0, 0), |(name, bytes)| (name.height.0, bytes));
        status.add("snapshot_height", &[], height as f64);
        status.add("snapshot_bytes", &[], bytes as f64);
        status
    }
}
