//! From a gateway's copies to this worker's batches: the duplicate filter, then admission, then a lane.

use std::io;

use tidewater_admission::{Admission, Admitted, Duplicate, Offer};
use tidewater_policy::bucket::Bucket;
use tidewater_policy::planted::Bug;
use tidewater_types::attempt::Attempt;
use tidewater_types::batch::{Batch, LaneId, LaneKind, Routed};
use tidewater_types::machine::Now;
use tidewater_types::packed::PackedBatch;
use tidewater_types::peer::{Decline, KeyGroup, Refused, Submission};
use tidewater_types::venue::Layout;
use tidewater_types::{Class, GatewayId, Incarnation, Key, Micros, ReplicaId, SenderId, Shard, UnixMillis};

use crate::author::Author;
use crate::contents::Contents;
use crate::delayed_retries::DelayedRetries;
use crate::filter::{DuplicateFilter, Removed};
use crate::second_attempts::SecondAttempts;
use crate::timing::Timing;
use crate::unindexed::Unindexed;
use crate::watermark::Arrivals;

/// Trials use no share, so this bounds them: enough for hundreds of gateways at once.
const TRIAL_BYTES_PER_S: u64 = 1 << 20;
const SAVED_TRIALS_US: Micros = 200_000;
/// No second attempt takes a key beyond this, so the filter can count them though all seven workers add theirs at once.
const MOST_ATTEMPTS: u64 = 8;

pub struct Intake {
    pub admission: Admission,
    pub authors: [Author; 3],
    pub arrivals: Arrivals,
    /// Of the heavy lane's next batch.
    pub contents: Contents,
    /// A heavy copy would wait too long at this worker.
    pub is_full: bool,
    pub unindexed: Unindexed,
    filter: DuplicateFilter,
    replica: ReplicaId,
    pub duplicates: u64,
    /// Copies that this worker passed on, and the engine refused.
    pub refused: u64,
    pub delayed_retries: DelayedRetries,
    pub timing: Timing,
    second_attempts: SecondAttempts,
    trials: Bucket,
    scratch: Vec<u8>,
}

impl Intake {
    pub fn new(replica: ReplicaId, shard: Shard, layout: &Layout, incarnation: Incarnation) -> Self {
        let author = |kind| Author::new(LaneId { shard, replica, kind, incarnation });
        Self {
            admission: Admission::new(layout, shard),
            authors: LaneKind::ALL.map(author),
            arrivals: Arrivals::default(),
            filter: DuplicateFilter::new(incarnation.0),
            contents: Contents::default(),
            is_full: false,
            unindexed: Unindexed::new(),
            replica,
            duplicates: 0,
            refused: 0,
            delayed_retries: DelayedRetries::new(layout, replica),
            timing: Timing::default(),
            second_attempts: SecondAttempts::default(),
            trials: Bucket::default(),
            scratch: Vec::new(),
        }
    }

    /// Puts one copy into its lane's next batch, or says why not. One that has not `waited` may be kept
    /// among the delayed retries first.
    pub fn take(
        &mut self,
        now: Now,
        gateway: GatewayId,
        copy: &Submission,
        waited: bool,
    ) -> Result<(), Decline> {
        let (now_us, entry) = (now.mono_us, &copy.entry);
        self.scratch.clear();
        let stamp = self.arrivals.stamp(now_us.saturating_sub(copy.age_us.into()));
        let waited_ms = (copy.unread_us / 1_000).try_into().unwrap_or(u16::MAX);
        let Submission { serial, is_trial, is_repeat, .. } = *copy;
        let attempt = Attempt { serial, waited_ms, is_trial, is_repeat, is_heavy: false };
        Routed::write((gateway, stamp, Some(attempt)), entry, copy.signatory.as_deref(), &mut self.scratch)
            .expect("writing to memory cannot fail");
        let class = entry.action.class();
        let mut kind = LaneKind::of(class);
        if is_trial {
            if class.is_some() && self.trials.ahead_us(now_us + SAVED_TRIALS_US) == 0 {
                self.trials.fill(now_us, self.scratch.len() as u64, TRIAL_BYTES_PER_S);
                self.authors[kind as usize].push(&self.scratch, entry.action.cost());
            }
            return Ok(());
        }
        let (group, print) =
            (KeyGroup::of(entry.sender, entry.key), self.filter.print(entry.key, &self.scratch));
        self.meet(now_us, group, self.replica);
        if !copy.insist && self.filter.turns_away(entry.key, print) {
            if self.filter.attempts(entry.key, print) < MOST_ATTEMPTS
                && self.second_attempts.allow(now_us, copy.holder, self.scratch.len() as u64)
            {
                Routed::rewrite(&mut self.scratch, Attempt { is_repeat: true, ..attempt });
                self.filter.insert(entry.key, print, false);
                self.authors[kind as usize].push(&self.scratch, entry.action.cost());
                return Ok(());
            }
            self.duplicates += 1;
            return Err(Decline::Duplicate);
        }
        if !copy.insist && !waited && self.delayed_retries.keep(now, gateway, copy, print) {
            return Ok(());
        }
        if let Some(class) = class {
            let waited_us = copy.age_us.saturating_add(copy.unread_us);
            let offer =
                Offer { waited_us, is_repeat: copy.is_repeat, ..Offer::of(copy.holder, entry, class) };
            let admitted = match self.admission.admit(now_us, offer) {
                Ok(admitted) => admitted,
                // The engine runs a cancel that is too old to refuse, and only it knows which are.
                Err(_)
                    if copy.insist
                        && kind == LaneKind::Cancels
                        && !self.filter.turns_away(entry.key, print) =>
                {
                    if class == Class::Exit {
                        Admitted::Light
                    } else {
                        Admitted::Heavy
                    }
                }
                Err(throttle) => return Err(Decline::Throttled(offer.class, throttle)),
            };
            if admitted == Admitted::Heavy {
                // One that is insisted on may be all that is left of a dead worker's, and a pull removes stale quotes.
                if self.is_full && !copy.insist && !offer.is_pull {
                    let throttle = self.admission.throttle_if_over(now_us, &offer);
                    return Err(throttle.map_or(Decline::Full, |it| Decline::Throttled(class, it)));
                }
                kind = LaneKind::Heavy;
                self.contents.add(group);
                Routed::rewrite(&mut self.scratch, Attempt { is_heavy: true, ..attempt });
            }
            self.timing.took(now_us, kind, class);
        }
        self.filter.insert(entry.key, print, !copy.is_repeat);
        self.authors[kind as usize].push(&self.scratch, entry.action.cost());
        Ok(())
    }

    /// Learns the entries of another replica's batch, now or once they matter.
    pub fn observe(&mut self, now_us: Micros, packed: &PackedBatch) -> io::Result<()> {
        if !self.unindexed.keep(packed) {
            let (batch, mut last) = (packed.unpack()?, None);
            for (key, entry) in entries(&batch) {
                let group = KeyGroup::of(Routed::content(entry).0, key);
                // A busy sender's entries come in runs.
                if last.replace(group) != Some(group) {
                    self.meet(now_us, group, batch.lane.replica);
                }
                self.index(now_us, batch.lane.replica, key, entry);
            }
        }
        Ok(())
    }

    /// Readies the filter for a key of this group that has come through `replica`.
    #[inline]
    fn meet(&mut self, now_us: Micros, group: KeyGroup, replica: ReplicaId) {
        for packed in self.unindexed.meet(group, replica) {
            self.index_late(now_us, &packed);
        }
    }

    #[cold]
    fn index_late(&mut self, now_us: Micros, packed: &PackedBatch) {
        let replica = packed.0.lane.replica;
        match packed.unpack() {
            Ok(batch) => entries(&batch).for_each(|(key, entry)| self.index(now_us, replica, key, entry)),
            Err(error) => {
                tracing::warn!(%error, lane = ?packed.0.lane, "cannot filter the retries of a batch")
            }
        }
    }

    #[inline]
    fn index(&mut self, now_us: Micros, from: ReplicaId, key: Key, entry: &[u8]) {
        let print = self.filter.print(key, entry);
        if let Some(is_own) = self.filter.insert(key, print, false)
            && let Ok(Routed { attempt, entry, .. }) = borsh::from_slice(entry)
            && let Some(class) = entry.action.class()
            && !(entry.action.is_pull() || attempt.is_some_and(|it| it.is_repeat))
        {
            let duplicate = Duplicate { sender: entry.sender, class, cost: entry.action.cost(), is_own };
            self.admission.note_duplicate(from, duplicate);
        }
        self.delayed_retries.observe(now_us, print);
    }

    /// Takes one attempt out of the filter, which must have read it first.
    fn remove(&mut self, now_us: Micros, sender: SenderId, key: Key) -> Removed {
        for packed in self.unindexed.take(KeyGroup::of(sender, key)) {
            self.index_late(now_us, &packed);
        }
        self.filter.remove(sender, key)
    }

    /// Forgets the keys whose deadline has passed.
    pub fn advance(&mut self, venue_time: UnixMillis) {
        self.filter.advance(venue_time);
        self.unindexed.advance(venue_time);
    }

    /// Learns the entries of a batch that is committed already, and so is no longer demand.
    pub fn learn(&mut self, batch: &Batch) {
        entries(batch)
            .for_each(|(key, entry)| _ = self.filter.insert(key, self.filter.print(key, entry), false));
    }

    /// Frees the key of an attempt that the engine refused. Returns it if a copy may be waiting for that attempt.
    pub fn note_refused(&mut self, now_us: Micros, refused: &Refused) -> Option<(SenderId, Key)> {
        if Bug::KeepRefusedKeys.is_planted() {
            return None;
        }
        let removed = self.remove(now_us, refused.sender, refused.key);
        self.admission.note_refused(now_us, refused, removed.is_own);
        self.second_attempts.note_refused(now_us, refused.holder);
        self.refused += u64::from(removed.is_own);
        removed.has_turned_away.then_some((refused.sender, refused.key))
    }

    /// The batch will never be committed, so a retry of one of its entries is no duplicate.
    pub fn forget(&mut self, now_us: Micros, batch: &Batch) {
        entries(batch).for_each(|(key, entry)| _ = self.remove(now_us, Routed::content(entry).0, key));
    }
}

#[inline]
fn entries(batch: &Batch) -> impl Iterator<Item = (Key, &[u8])> {
    let mut rest = &batch.body[..];
    std::iter::from_fn(move || Routed::split_off(&mut rest)).filter(|(_, entry)| !Routed::is_trial(entry))
}
