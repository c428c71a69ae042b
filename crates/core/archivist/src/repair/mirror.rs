//! Keeps a copy of the archive in a store, and fetches from it what no peer has.
//!
//! Every replica could upload everything, but the store needs one copy. So each waits for a time of its own,
//! and then uploads only the pieces that add something. Each epoch has a folder, since a restore gives a
//! block's number to another block.

use std::io;
use std::sync::Arc;

use tidewater_archive::{Archive, Kind, Piece, Store, attempt_prefix};
use tidewater_types::disk::Disk;
use tidewater_types::epoch::{Epoch, Lineage};
use tidewater_types::machine::Status;
use tidewater_types::{Height, Micros};

use super::attempt::Attempt;
use super::remote::{Remote, Troubles, Turn};
use crate::epochs::{Owner, Sought};
use crate::history::History;
use crate::snapshot::Snapshots;
use crate::task::{Pending, finished};

const TURN_EVERY_US: Micros = 1_000_000;
/// The cause may change while the store stays down, as from no answer to no bucket.
const WARN_EVERY_US: Micros = 30_000_000;
/// Each replica leaves a piece to the ones before it for this much longer.
const WAIT_PER_RANK_US: Micros = 10_000_000;

pub struct Mirror {
    pub store: Arc<dyn Store>,
    queue: Box<dyn Disk>,
    wait_us: Micros,
    lineage: Lineage,
    /// The attempt in which the spans' keeper has met another history's file.
    pub intruded: Option<(Epoch, u32)>,
    remote: Remote,
    turn: Option<Pending<(Remote, io::Result<()>)>>,
    turn_us: Micros,
    wanted: Option<Piece>,
    /// What no peer had in the last round.
    gaps: Vec<Piece>,
    /// What they were when the store was last listed for them. Peers may have left them to it since any earlier listing.
    listed_for: Vec<Piece>,
    /// Once this epoch's folder has nothing more to give.
    sought: Option<Sought>,
    fetched: Option<(Piece, Vec<u8>)>,
    must_list: bool,
    must_confirm: bool,
    /// `None` before the first turn has ended.
    is_reachable: Option<bool>,
    warned_us: Micros,
    /// The store had every piece from before this, when the last turn began.
    whole_us: Micros,
    lag_us: Micros,
    /// When the last turn began, and for how long the one that is running has.
    began_us: Micros,
    waited_us: Micros,
    pub troubles: Troubles,
}

impl Mirror {
    /// A node of a lower `rank` uploads sooner.
    pub fn new(store: Arc<dyn Store>, queue: Box<dyn Disk>, rank: u64, lineage: Lineage) -> Self {
        Self {
            store,
            queue,
            wait_us: rank * WAIT_PER_RANK_US,
            lineage,
            intruded: None,
            remote: Remote::default(),
            turn: None,
            turn_us: 0,
            wanted: None,
            gaps: Vec::new(),
            listed_for: Vec::new(),
            must_list: false,
            sought: None,
            fetched: None,
            must_confirm: false,
            is_reachable: None,
            warned_us: 0,
            whole_us: 0,
            lag_us: 0,
            began_us: 0,
            waited_us: 0,
            troubles: Troubles::default(),
        }
    }

    /// Whether the store has been seen to hold a sound copy of one of the oldest pieces. If not, the next turn looks.
    pub fn confirm(&mut self, piece: Piece) -> bool {
        self.must_confirm = !(self.remote.confirmed.contains(&piece) && self.remote.catalog.covers(piece));
        !self.must_confirm
    }

    /// Fetches a piece that reaches into `gaps`. Says whether the store has one, or may have, even if it is down.
    pub(super) fn want(&mut self, gaps: &[Piece], local: &Archive) -> bool {
        let offered = gaps.iter().flat_map(|&gap| self.remote.catalog.reaching_into(gap).rev());
        self.wanted =
            offered.map(|(piece, _)| piece).find(|piece| !self.remote.of_other_version.contains(piece));
        self.gaps = gaps.to_vec();
        let is_listed = gaps.iter().all(|gap| gap.start >= self.remote.listed_from[gap.kind as usize]);
        let may_inherit =
            is_listed && self.wanted.is_none() && !gaps.is_empty() && self.remote.epoch > Epoch(0);
        self.sought = may_inherit.then(|| Sought::new(gaps, local));
        self.sought.take_if(|sought| self.remote.ended.sought_in_vain.as_ref() == Some(sought));
        let may_have = self.wanted.is_some() || self.sought.is_some() || !is_listed;
        if !may_have && !gaps.is_empty() && self.listed_for != gaps {
            (self.listed_for, self.must_list) = (gaps.to_vec(), true);
        }
        let may_have = may_have || self.must_list;
        if may_have && self.is_reachable == Some(true) {
            self.turn_us = 0;
        }
        !gaps.is_empty() && (may_have || self.remote.listed_us.is_none())
    }

    /// This history's epoch and attempt, once its blocks have been compared with those there.
    pub fn folder(&self) -> Option<(Epoch, u32)> {
        self.remote.is_ours.then_some((self.remote.epoch, self.remote.attempt))
    }

    pub(super) fn is_down(&self) -> bool {
        self.is_reachable == Some(false)
    }

    pub(super) fn take_fetched(&mut self) -> Option<(Piece, Vec<u8>)> {
        self.fetched.take()
    }

    pub fn poll(&mut self, history: &mut History, snapshots: &Snapshots, newest: Height, now_us: Micros) {
        if let Some((mut remote, result)) = finished(&mut self.turn) {
            if let Err(error) = &result
                && (self.is_reachable != Some(false) || now_us >= self.warned_us + WARN_EVERY_US)
            {
                self.warned_us = now_us;
                tracing::warn!(%error, "the archive's store cannot be used; its pieces wait here");
            }
            for (piece, error) in remote.unreadable.drain(..).filter_map(Arc::into_inner) {
                history.note_failed_read((piece, error));
            }
            let Troubles { damaged_files, failed_deletes } = std::mem::take(&mut remote.troubles);
            self.troubles.damaged_files += damaged_files;
            self.troubles.failed_deletes += failed_deletes;
            self.fetched = remote.fetched.take();
            self.wanted.take_if(|wanted| self.fetched.as_ref().is_some_and(|(piece, _)| piece == wanted));
            self.sought.take_if(|sought| {
                self.fetched.is_some() || remote.ended.sought_in_vain.as_ref() == Some(sought)
            });
            self.turn_us = if result.is_ok() && remote.has_more { now_us } else { now_us + TURN_EVERY_US };
            (self.remote, self.is_reachable) = (remote, Some(result.is_ok()));
        }
        self.waited_us = self.turn.as_ref().map_or(0, |_| now_us - self.began_us);
        if self.turn.is_some() {
            self.lag_us = now_us - self.whole_us;
            return;
        }
        // A node that has yet to get a snapshot would list the whole past.
        if now_us < self.turn_us || newest == Height(0) {
            return;
        }
        // Until its first new block, a restored node cannot say whose history it is.
        if newest.epoch() < self.lineage.epoch {
            return;
        }
        let owner = Owner { history: history.forks.history_of(newest.epoch()), restore: self.lineage.plan };
        if self.remote.owner != owner {
            (self.remote, self.wanted, self.sought) = (Remote::of(owner), None, None);
        }
        if self.intruded.take() == Some((self.remote.epoch, self.remote.attempt)) {
            self.remote.move_on();
        }
        // A store that is down and was never listed may lack anything.
        let known_us = if self.is_down() && self.remote.listed_us.is_none() { self.whole_us } else { now_us };
        self.whole_us = self.remote.since_us.values().copied().fold(known_us, Micros::min);
        self.lag_us = now_us - self.whole_us;
        let store =
            Arc::new(Attempt { store: self.store.clone(), prefix: attempt_prefix(self.remote.attempt) });
        let (local, wanted) = (history.archive(), self.wanted.take());
        let from = Kind::ALL.map(|kind| {
            let gaps = self.gaps.iter().filter(|gap| gap.kind == kind).map(|gap| gap.start);
            let next = if kind == Kind::Fates { history.loaded_fates_end } else { newest.number() };
            gaps.chain(local.catalog.held(kind).first().map(|first| first.start)).min().unwrap_or(next)
        });
        let turn = Turn {
            store,
            from,
            local,
            forks: history.forks.clone(),
            snapshots: snapshots.names(),
            wanted,
            sought: self.sought.take(),
            whole_store: self.store.clone(),
            must_confirm: std::mem::take(&mut self.must_confirm),
            wait_us: self.wait_us,
            now_us,
        };
        if std::mem::take(&mut self.must_list) {
            self.remote.listed_us = None;
        }
        let since_us = std::mem::take(&mut self.remote.since_us);
        let mut remote = self.remote.clone();
        (remote.since_us, self.began_us) = (since_us, now_us);
        self.turn = Some(Pending::start(&mut *self.queue, move || {
            let result = remote.take_turn(&turn);
            (remote, result)
        }));
    }

    pub fn describe(&self, status: &mut Status) {
        status.add("archive_store_up", &[], f64::from(u8::from(!self.is_down())));
        status.add("archive_store_lag_seconds", &[], self.lag_us as f64 / 1e6);
        status.add("archive_store_wait_seconds", &[], self.waited_us as f64 / 1e6);
        status.add("archive_store_damage_found_total", &[], self.troubles.damaged_files as f64);
        status.add("archive_store_failed_deletes_total", &[], self.troubles.failed_deletes as f64);
    }
}
