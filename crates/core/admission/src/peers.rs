//! How a worker learns what the whole venue is offered: from its shard on the other replicas, and from its replica's other shards.

use std::mem;

use bytes::Bytes;
use tidewater_types::{Class, Micros, ReplicaId, Shard, codec};

use crate::forecast::Outlook;
use crate::gossip::{Demand, Usage, Used};
use crate::holders::{Rows, Source};
use crate::tally::Tally;
use crate::{Admission, Duplicate, Offer, seconds};

/// The least time between two steps of the forecast. It grows with the shards, which all hear from each other.
const STEP_US: Micros = 5_000;
/// With no copy for this long every window is empty, so steps are this far apart.
const IDLE_US: Micros = 2_000_000;
const IDLE_STEP_US: Micros = 50_000;
/// The least time between two reports of usage.
const USAGE_US: Micros = 2_000;
/// A worker that has not run for this long was paused, and must not judge by what it knew before.
const PAUSE_US: Micros = 100_000;
/// An overload that is measured for longer than a window is no single backlog. It is then remembered for so long.
const LASTING_US: Micros = 220_000;
const REMEMBERED_US: Micros = 2_000_000;
/// A shard that has been silent for this long is left out.
const SILENCE_US: Micros = 150_000;

/// What the other replicas have yet to be told.
#[derive(Default)]
pub struct Outgoing {
    pub usage: Usage,
    tally: Tally,
    /// Until then an overload lasts. Full machines deliver everything in bunches, and those must count.
    lasts_until_us: Micros,
    reported_us: Micros,
}

impl Outgoing {
    /// Counts a copy that this worker was offered, and returns what it adds to the demand.
    #[inline]
    pub fn count(&mut self, now_us: Micros, rows: &mut Rows, offer: &Offer) -> u32 {
        let used = rows.count_here(now_us, offer, now_us >= self.lasts_until_us);
        self.tally.add(used);
        used.demand()
    }
}

impl Admission {
    /// What to tell the same shard on the other replicas, if anything. Call it once a pace, when all that has passed has been
    /// sent in batches.
    pub fn take_usage(&mut self, now_us: Micros) -> Option<Bytes> {
        let Outgoing { usage, tally, reported_us, .. } = &mut self.outgoing;
        let span_us = now_us.saturating_sub(*reported_us);
        if span_us < USAGE_US || usage.is_empty() && tally.entries.is_empty() {
            return None;
        }
        *reported_us = now_us;
        (usage.span_us, usage.used) = (span_us, tally.entries.drain(..).map(Used::pack).collect());
        Some(codec::encode(&mem::take(usage)).into())
    }

    /// Takes a copy off the next report `from` a replica, whose batch has shown it.
    pub fn note_duplicate(&mut self, from: ReplicaId, duplicate: Duplicate) {
        self.peers.get_mut(from.index()).into_iter().for_each(|peer| peer.duplicates.add(duplicate));
    }

    /// Takes in another replica's [`take_usage`](Self::take_usage). Bytes that don't decode are ignored.
    pub fn apply_usage(&mut self, now_us: Micros, from: ReplicaId, bytes: &[u8]) {
        self.wake(now_us);
        let longest_us = 2 * self.step_us();
        let (Some(peer), Ok(usage)) = (self.peers.get_mut(from.index()), borsh::from_slice::<Usage>(bytes))
        else {
            return;
        };
        let mut duplicates = mem::take(&mut peer.duplicates);
        if !peer.is_timely(now_us, usage.span_us.min(longest_us)) {
            return;
        }
        let mut restricted_duplicates = None;
        for (holder, sender, mut cost) in usage.restricted() {
            let duplicates = restricted_duplicates.get_or_insert_with(|| duplicates.clone());
            for class in [Class::Make, Class::Take] {
                cost -= sender.map_or(0, |sender| duplicates.take(sender, class, cost).cost);
            }
            self.restrictions.charge(now_us, holder, sender, cost);
        }
        for mut used in usage.used.into_iter().map(Used::unpack) {
            let overlap = duplicates.take(used.sender, used.class, used.cost);
            used.cost -= overlap.cost;
            let mut rows =
                self.holders[used.class as usize].rows(used.holder, used.sender, &self.forecast.policy);
            rows.count(now_us, &used, Source::Peer);
            rows.note_duplicates(overlap.own);
        }
        for (class, holders) in self.holders.iter_mut().enumerate() {
            holders.windows.count_quiet(usage.quiet[class].saturating_sub(duplicates.left[class]));
        }
    }

    fn step_us(&self) -> Micros {
        STEP_US.max(2 * self.pace_us).max(1_000 * (1 + self.siblings.len() as Micros))
    }

    /// When the next step of the forecast is due. Any copy, here or in another worker's report, ends an idle spell at once.
    pub fn due_us(&self) -> Micros {
        let Some(stepped_us) = self.stepped_us else { return 0 };
        let is_idle = stepped_us > self.offered_us + IDLE_US;
        stepped_us + if is_idle { self.step_us().max(IDLE_STEP_US) } else { self.step_us() }
    }

    /// Takes that step if it is due, and returns what to tell the replica's other shards.
    pub fn tick(&mut self, now_us: Micros) -> Option<Bytes> {
        let demand = (now_us >= self.due_us()).then(|| self.step(now_us))?;
        (demand.crowds != [0; 4] || demand.offered_per_s != [0.0; 4]).then(|| demand.encode().into())
    }

    /// Takes in another shard's [`tick`](Self::tick). Bytes that don't decode are ignored.
    pub fn apply_demand(&mut self, now_us: Micros, from: Shard, bytes: &[u8]) {
        self.wake(now_us);
        if let Some(demand) = Demand::decode(bytes)
            && from != self.shard
        {
            self.siblings.insert(from, (now_us, demand));
        }
    }

    /// Comes before any copy is counted.
    #[inline]
    pub(crate) fn wake(&mut self, now_us: Micros) {
        self.offered_us = now_us;
        let was_paused =
            self.stepped_us.is_none_or(|stepped_us| now_us > stepped_us + 2 * self.pace_us + PAUSE_US);
        if was_paused && !self.has_long_turns() {
            self.step(now_us);
        }
    }

    /// Whether it has hardly run since its last long wait. One more is then no pause, but the pace of a worker that is full.
    fn has_long_turns(&self) -> bool {
        self.stepped_us.is_some_and(|stepped_us| stepped_us < self.long_turns_until_us)
    }

    fn step(&mut self, now_us: Micros) -> Demand {
        let has_long_turns = self.has_long_turns();
        let span_us = now_us.saturating_sub(self.stepped_us.replace(now_us).unwrap_or(now_us));
        if span_us > PAUSE_US / 2 {
            self.long_turns_until_us = now_us + PAUSE_US / 2;
        }
        self.costs.roll(now_us);
        self.roll_averages(now_us);
        for (holders, outlook) in self.holders.iter_mut().zip(&self.forecast.classes) {
            holders.roll(now_us, has_long_turns, outlook);
        }
        let classes = self.holders.each_ref();
        let own = Demand {
            offered_per_s: classes.map(|holders| holders.windows.total_per_s(now_us)),
            curves: classes.map(|holders| holders.windows.curve(now_us)),
            crowds: classes.map(|holders| holders.crowd()),
            unseen: classes.map(|holders| holders.unseen()),
        };
        let (mut venue, silence_us) = (own.clone(), SILENCE_US + self.step_us());
        self.siblings.retain(|_, (at_us, _)| now_us <= *at_us + silence_us);
        self.siblings.values().for_each(|(_, sibling)| venue.add(sibling));
        // A pause empties the windows, and all that gathered in it would pass. Long turns do not, and may go on for ever.
        if span_us > PAUSE_US / 2 && !has_long_turns && now_us < self.outgoing.lasts_until_us {
            self.blind_until_us = now_us + PAUSE_US;
        }
        let before = self.forecast.classes;
        self.forecast.step(seconds(span_us), &venue);
        if !self.forecast.classes.iter().any(|outlook| outlook.is_overloaded) {
            self.overloaded_us = self.overloaded_us.saturating_sub(span_us.min(self.step_us()));
        } else if self.overloaded_us < LASTING_US {
            self.overloaded_us += span_us;
        } else {
            self.outgoing.lasts_until_us = now_us + REMEMBERED_US;
        }
        for (outlook, before) in self.forecast.classes.iter_mut().zip(before) {
            if now_us < self.blind_until_us
                && before.is_overloaded
                && before.level_per_s < outlook.level_per_s
            {
                *outlook = Outlook { floor_per_s: outlook.floor_per_s, ..before };
            }
        }
        self.is_limiting = Class::ALL.into_iter().any(|class| self.is_limited(now_us, class));
        own
    }
}
