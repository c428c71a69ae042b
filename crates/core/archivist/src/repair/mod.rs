//! Finds what the archive lacks or has lost, and gets it back: from peers, then from the store, then by replay.
//!
//! All of it waits while the node has more pressing work. While it gives records up only input is fetched, since the logs
//! cannot be pruned without it.
//!
//! Replica N uploads what the store still lacks after 10 × N seconds. Each checks one stored piece a minute
//! and one snapshot every half hour, and replaces what is damaged. One that discards first reads the store's copy.

mod attempt;
mod chain;
mod kept;
mod mirror;
mod peers;
mod rebuild;
mod remote;
mod streams;

use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;

use tidewater_archive::{Archive, Kind, Piece, ReadError, check};
use tidewater_runner::ReplayError;
use tidewater_types::machine::{Context, Status};
use tidewater_types::peer::Repair;
use tidewater_types::{Height, Micros, NodeId};

pub use self::attempt::Attempt;
pub use self::chain::{ABANDONED, Intruded, OwnChain, header_in, is_off_chain, is_on_chain};
pub use self::kept::KeptSnapshots;
pub use self::mirror::Mirror;
use self::peers::Peers;
pub use self::peers::offer;
pub use self::rebuild::Rebuild;
pub use self::remote::longest_piece;
pub use self::streams::{check_snapshot, put_snapshot};
use crate::history::{History, Run};
use crate::snapshot::{Name, Snapshots};
use crate::spans::Keeper;
use crate::task::{Pending, finished};

/// The rest between two rounds.
const ROUND_EVERY_US: Micros = 1_000_000;
/// Pieces are read and checked newest first, and round and round. A pass takes this long if the limits below allow.
const SCRUB_PASS_US: Micros = 60_000_000;
const SCRUB_EVERY_US: RangeInclusive<Micros> = 100_000..=2_000_000;
/// A few times what a normal day writes, so that a pass keeps up with the archive's growth.
const SCRUB_BYTES_PER_US: u64 = 8;
/// The rest after records were given up, or a replay failed.
const CALM_US: Micros = 10_000_000;

/// With its length.
type Scrubbed = (Piece, io::Result<u64>);
type Replayed = Result<(Run, Option<Rebuild>), ReplayError>;

/// How much the node can spare for repairs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Headroom {
    None,
    ForInput,
    Full,
}

/// What the disk has room for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MayAdd {
    Nothing,
    /// Of the blocks from this number on. Their logs take more room, and go once it is here.
    InputFrom(u64),
    Anything,
}

/// What a round asks peers for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    InputFrom(u64),
    All,
}

pub struct Repairs {
    peers: Peers,
    pub mirror: Option<Mirror>,
    pub keeper: Option<Keeper>,
    /// Of the newest round.
    scope: Scope,
    in_round: bool,
    round_us: Micros,
    /// Where the fates ended as this round began. A gap beyond that did not show yet.
    round_fates_end: u64,
    checking: Option<Pending<(Piece, io::Result<Vec<u8>>)>>,
    rebuild: Option<Rebuild>,
    replaying: Option<Pending<Replayed>>,
    replay_us: Micros,
    /// The gaps in the fates that a replay has been tried for, since anything was last lost or fetched.
    tried: BTreeSet<Piece>,
    scrubbing: Option<Pending<Vec<Scrubbed>>>,
    scrubbed: Option<Piece>,
    scrub_us: Micros,
    calm_us: Micros,
    fetched: u64,
    replayed: u64,
}

impl Repairs {
    pub fn new(peers: Vec<NodeId>) -> Self {
        Self {
            peers: Peers::new(peers),
            mirror: None,
            keeper: None,
            scope: Scope::All,
            in_round: false,
            round_us: 0,
            round_fates_end: 0,
            checking: None,
            rebuild: None,
            replaying: None,
            replay_us: 0,
            tried: BTreeSet::new(),
            scrubbing: None,
            scrubbed: None,
            scrub_us: 0,
            calm_us: 0,
            fetched: 0,
            replayed: 0,
        }
    }

    pub fn handle_message(&mut self, from: NodeId, message: Repair, history: &mut History, now_us: Micros) {
        if let Some((piece, file)) = self.peers.handle_message(from, message, now_us) {
            self.checking = Some(Pending::start(&mut *history.background, move || {
                let file = file.into_vec();
                (piece, check(piece, &file).map(|()| file))
            }));
        }
    }

    pub fn link_up(&mut self, peer: NodeId) {
        self.peers.link_up(peer);
    }

    /// Returns when to call again.
    pub fn poll(
        &mut self,
        history: &mut History,
        snapshots: &Snapshots,
        newest: Height,
        headroom: Headroom,
        may_add: MayAdd,
        context: &mut Context,
    ) -> Micros {
        let now_us = context.now_us;
        if let Some(mirror) = self.mirror.as_mut().filter(|_| headroom != Headroom::None) {
            mirror.poll(history, snapshots, newest, now_us);
            self.keeper.iter_mut().for_each(|it| it.poll(history, snapshots, mirror, newest, now_us));
        }
        history.discard(|piece| self.mirror.as_mut().is_none_or(|mirror| mirror.confirm(piece)));
        self.collect(history, now_us);
        if std::mem::take(&mut history.writer.has_given_up) {
            // Only the first loss starts a new round, or under load no fetch of input would ever end.
            history.has_new_loss |= now_us >= self.calm_us;
            (history.is_repairing, self.calm_us) = (true, now_us + CALM_US);
        }
        if std::mem::take(&mut history.has_new_loss) {
            // What peers have said so far was about other gaps.
            (self.in_round, self.round_us) = (false, 0);
            self.tried.clear();
        }
        let is_busy =
            self.checking.is_some() || self.replaying.is_some() || !history.writer.is_background_idle();
        if headroom == Headroom::None || may_add == MayAdd::Nothing || is_busy {
            return Micros::MAX;
        }
        if let MayAdd::InputFrom(first) = may_add {
            return self.ask_peers(Scope::InputFrom(first), history, newest.number(), context).0;
        }
        if headroom == Headroom::ForInput || now_us < self.calm_us {
            return self.ask_peers(Scope::InputFrom(0), history, newest.number(), context).0;
        }
        if !history.writer.is_idle() {
            return Micros::MAX;
        }
        if now_us >= self.scrub_us && self.scrubbing.is_none() {
            self.scrub(history, now_us);
        }
        if let Some(rebuild) = self.rebuild.take() {
            self.replay(rebuild, history);
            return Micros::MAX;
        }
        let (again_us, has_ended) = self.ask_peers(Scope::All, history, newest.number(), context);
        if has_ended {
            self.end_round(history, snapshots, newest.number(), now_us);
        }
        again_us
    }

    /// Goes on with a round, or starts one if that is due. Returns when to call again, and whether it has ended.
    fn ask_peers(
        &mut self,
        scope: Scope,
        history: &History,
        newest: u64,
        context: &mut Context,
    ) -> (Micros, bool) {
        if scope != self.scope || !self.in_round && context.now_us >= self.round_us {
            (self.scope, self.in_round) = (scope, true);
            self.round_fates_end = history.held(Kind::Fates).last().map_or(0, |last| last.end);
            self.peers.wants_oldest_first = history.wants_oldest_first();
            self.peers.start_round(context.links);
        }
        let wanted = |gap: Piece| match scope {
            Scope::All => Some(gap),
            Scope::InputFrom(first) => (gap.kind == Kind::Input && first < gap.end)
                .then(|| Piece::new(gap.kind, gap.start.max(first)..gap.end)),
        };
        let of_the_store =
            || history.stored.wanted.iter().copied().filter(|&it| !history.catalog().covers(it));
        let gaps = || history.gaps(newest).into_iter().chain(of_the_store()).filter_map(wanted).collect();
        let again_us = self.peers.poll(gaps, context);
        let has_ended = self.in_round && self.peers.is_done();
        if has_ended {
            (self.in_round, self.round_us) = (false, context.now_us + ROUND_EVERY_US);
        }
        (again_us, has_ended)
    }

    /// Turns to the store and to replay, for what no peer had.
    fn end_round(&mut self, history: &mut History, snapshots: &Snapshots, newest: u64, now_us: Micros) {
        let gaps = history.gaps(newest);
        let is_fetching = self.mirror.as_mut().is_some_and(|mirror| mirror.want(&gaps, &history.archive()));
        let is_getting = is_fetching && self.mirror.as_ref().is_some_and(|mirror| !mirror.is_down());
        let may_replay = !is_getting && now_us >= self.replay_us;
        let rebuild = may_replay.then(|| self.plan(&gaps, &snapshots.names(), &history.archive())).flatten();
        history.may_get_more = self.peers.has_unanswered();
        // The one that fell silent may be an archive, and alone in having them.
        history.fates_sought_below = if history.may_get_more { 0 } else { self.round_fates_end };
        history.is_repairing =
            is_fetching || rebuild.is_some() || !gaps.is_empty() && !self.peers.have_denied();
        history.is_fetching &= history.is_repairing;
        history.denied =
            if !history.is_repairing && self.peers.have_all_denied() { gaps } else { Vec::new() };
        if let Some(rebuild) = rebuild {
            self.replay(rebuild, history);
        }
    }

    fn plan(&mut self, gaps: &[Piece], snapshots: &[Name], archive: &Archive) -> Option<Rebuild> {
        Rebuild::of_records(gaps, snapshots, archive).or_else(|| {
            let gap = gaps.iter().rfind(|&&gap| gap.kind == Kind::Fates && self.tried.insert(gap))?;
            Rebuild::of_fates(*gap, snapshots, archive)
        })
    }

    fn replay(&mut self, rebuild: Rebuild, history: &mut History) {
        let archive = history.archive();
        self.replaying = Some(Pending::start(&mut *history.background, move || rebuild.step(&archive)));
    }

    fn scrub(&mut self, history: &mut History, now_us: Micros) {
        let catalog = history.catalog();
        self.scrubbed = catalog.before(self.scrubbed);
        let bytes = self.scrubbed.and_then(|piece| catalog.reaching_into(piece).find(|it| it.0 == piece));
        let rest_us =
            (SCRUB_PASS_US / (catalog.count() + 1)).clamp(*SCRUB_EVERY_US.start(), *SCRUB_EVERY_US.end());
        self.scrub_us = now_us + rest_us.max(bytes.map_or(0, |(_, bytes)| bytes / SCRUB_BYTES_PER_US));
        let (files, pieces) = (history.background.files(), [self.scrubbed, history.next_unread()]);
        let scrub = move |piece: Piece| {
            let file = files.read(&piece.name(), 0, usize::MAX);
            (piece, file.and_then(|file| check(piece, &file).map(|()| file.len() as u64)))
        };
        let scrub_all = move || pieces.into_iter().flatten().map(scrub).collect();
        self.scrubbing = (pieces != [None; 2]).then(|| Pending::start(&mut *history.background, scrub_all));
    }

    /// Takes in the results of work on other threads.
    fn collect(&mut self, history: &mut History, now_us: Micros) {
        let from_store = self.mirror.as_mut().and_then(Mirror::take_fetched);
        match finished(&mut self.checking) {
            Some((piece, Ok(file))) => self.adopt(piece, file, history),
            Some((piece, Err(error))) => {
                tracing::warn!(%piece, %error, "a peer's copy of a piece is damaged");
                self.peers.leave();
            }
            None => {}
        }
        if let Some((piece, file)) = from_store {
            self.adopt(piece, file, history);
            self.round_us = 0;
        }
        for (piece, result) in finished(&mut self.scrubbing).into_iter().flatten() {
            match result {
                Ok(bytes) => history.note_sound(piece, bytes),
                Err(error) => history.note_failed_read((piece, error)),
            }
        }
        match finished(&mut self.replaying) {
            Some(Ok((run, rest))) => {
                self.replayed += run.blocks.len() as u64;
                history.adopt_run(run);
                self.rebuild = rest;
            }
            Some(Err(error)) => {
                tracing::warn!(%error, "records cannot be made again by replay");
                self.replay_us = now_us + CALM_US;
                self.tried.clear();
                if let ReplayError::Read(ReadError::Damaged(piece, error)) = error {
                    history.note_failed_read((piece, error));
                }
            }
            None => {}
        }
    }

    fn adopt(&mut self, piece: Piece, file: Vec<u8>, history: &mut History) {
        self.fetched += 1;
        self.tried.clear();
        history.is_repairing = true;
        history.adopt_file(piece, file);
    }

    pub fn describe(&self, status: &mut Status) {
        status.add("archive_fetched_pieces_total", &[], self.fetched as f64);
        status.add("archive_replayed_blocks_total", &[], self.replayed as f64);
        if let Some(mirror) = &self.mirror {
            mirror.describe(status);
        }
        self.keeper.iter().for_each(|keeper| keeper.describe(status));
    }
}
