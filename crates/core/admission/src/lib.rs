//! Fair admission: admits or throttles each copy at once, so that the whole venue stays within its
//! capacity and busy holders split what quiet ones leave.
//!
//! Each worker runs one [`Admission`]. The seven workers of a shard tell each other what their senders
//! used, so each knows its holders' venue-wide usage one network delay later. The shards of a replica
//! pool their demand, and from the sum each works out the same *level*: the weighted max-min rate of a
//! class. A holder's deficit is refilled at that level. Each gateway runs a [`Shedder`], which spares
//! the workers most of a flood.
//!
//! Nothing here is replicated state, so floating point is safe: a disagreement costs only fairness.

mod control;
mod curve;
mod gossip;
mod lateness;
mod ledger;
mod report;
mod restrictions;
mod shedder;
mod strain;
mod table;
mod throttled;
mod window;

use bytes::Bytes;
use tidewater_types::peer::{Shed, Throttle};
use tidewater_types::venue::{Layout, Policy};
use tidewater_types::{Class, HolderId, Micros, REPLICAS, ReplicaId, SenderId, Shard, codec};

use control::{Controller, Limits};
use gossip::{Demand, Flow, Source, Usage, Used};
use lateness::Lateness;
use ledger::Ledger;
use restrictions::Restrictions;
pub use shedder::{Offer, Shedder};
use throttled::Throttled;

/// The least time between two control steps. It grows with the shards, which all hear from each other.
const STEP_US: Micros = 5_000;
/// The least time between two reports of usage.
const USAGE_US: Micros = 2_000;
/// A worker that has not run for this long was paused, and must not judge by what it knew before.
const PAUSE_US: Micros = 100_000;

/// One worker's admission.
pub struct Admission {
    shard: Shard,
    step_us: Micros,
    stepped_us: Option<Micros>,
    reported_us: Micros,
    /// Whether the same shard on other replicas has yet to hear of the newest limits.
    limits_are_news: bool,
    ledger: Ledger,
    restrictions: Restrictions,
    controller: Controller,
    backlog_us: Micros,
    lateness: Lateness,
    /// What this shard's holders sent to any replica since the last step.
    shard_flow: Flow,
    /// What the other shards' holders did.
    sibling_flow: Flow,
    /// What this worker itself has judged since it started.
    judged: Flow,
    throttled: Throttled,
    siblings: Vec<Source<Demand>>,
    peers: [Source<Limits>; REPLICAS],
    nearest: Vec<ReplicaId>,
}

impl Admission {
    pub fn new(layout: &Layout, replica: ReplicaId, shard: Shard) -> Self {
        let step_us = STEP_US.max(2 * layout.pace_us).max(1_000 * Micros::from(layout.shards));
        let delay_us = layout.longest_round_trip_us() / 2;
        Self {
            shard,
            step_us,
            stepped_us: None,
            reported_us: 0,
            limits_are_news: false,
            ledger: Ledger::new(layout.shards, delay_us, u64::from(replica.0)),
            restrictions: Restrictions::default(),
            controller: Controller::new(delay_us),
            backlog_us: 0,
            lateness: Lateness::new(layout.pace_us, step_us),
            shard_flow: Flow::default(),
            sibling_flow: Flow::default(),
            judged: Flow::default(),
            throttled: Throttled::default(),
            siblings: (0..layout.shards).map(|_| Source::new(step_us)).collect(),
            peers: std::array::from_fn(|_| Source::new(step_us)),
            nearest: layout.nearest(replica),
        }
    }

    /// Capacity and budgets apply from the next control step, and a weight within half a second.
    pub fn set_policy(&mut self, policy: &Policy) {
        self.controller.set_policy(policy);
        self.ledger.set_weights(&policy.weights);
    }

    /// Holds each of these holders to so many messages a second in the classes `make` and `take` together.
    pub fn set_restrictions(&mut self, limits: &[(HolderId, u32)]) {
        self.restrictions.set(limits);
    }

    /// Says how far execution or replication trails. A lasting backlog lowers the capacity.
    pub fn set_backlog(&mut self, backlog_us: Micros) {
        self.backlog_us = backlog_us;
    }

    /// Says how long after it was due the worker has got round to a turn. Lasting lateness is a backlog too.
    pub fn note_turn(&mut self, now_us: Micros, late_us: Micros) {
        self.lateness.note_turn(now_us, late_us);
    }

    /// How late the worker's recent turns were.
    pub fn late_us(&self) -> Micros {
        self.lateness.own_us()
    }

    /// Judges one copy of a holder of this shard. Refused copies count as demand too.
    ///
    /// Each counts by its `cost`. One that is admitted may overdraw its holder's deficit, so a small share still
    /// pays for a large message in the end.
    #[inline]
    pub fn admit(
        &mut self,
        now_us: Micros,
        holder: HolderId,
        sender: SenderId,
        class: Class,
        cost: u32,
    ) -> Result<(), Throttle> {
        self.wake(now_us);
        if let Err(throttle) = self.restrictions.check(now_us, holder, class) {
            // It is no demand, since no level would admit it.
            self.judged.count(class, cost, 0);
            self.throttled.note(now_us, holder, class, cost);
            return Err(throttle);
        }
        let verdict = self.ledger.judge(now_us, holder, sender, class, cost);
        let admitted = if verdict.is_ok() { cost } else { 0 };
        self.restrictions.charge(now_us, holder, class, admitted);
        if verdict.is_err() {
            self.throttled.note(now_us, holder, class, cost);
        }
        self.shard_flow.count(class, cost, admitted);
        self.judged.count(class, cost, admitted);
        verdict.map_err(|throttle| Throttle {
            rationed: throttle.ban_us > 0 && self.lateness.is_late(),
            ..throttle
        })
    }

    /// Counts copies that a gateway's [`Shedder`] refused.
    pub fn count_shed(&mut self, now_us: Micros, Shed { holder, sender, class, copies }: Shed) {
        self.wake(now_us);
        self.ledger.count_judged(Used { holder, sender, class, offered: copies, admitted: 0, relieved: 0 });
        self.shard_flow.count(class, copies, 0);
        self.judged.count(class, copies, 0);
        self.throttled.note(now_us, holder, class, copies);
    }

    /// What to tell the same shard on the other replicas, if anything. Call it once a pace.
    pub fn take_usage(&mut self, now_us: Micros) -> Option<Bytes> {
        let span_us = now_us.saturating_sub(self.reported_us);
        if span_us < USAGE_US {
            return None;
        }
        let used = self.ledger.take_unreported(now_us);
        if used.is_empty() && !self.limits_are_news && !self.lateness.is_late() {
            return None;
        }
        self.reported_us = now_us;
        let limits = std::mem::take(&mut self.limits_are_news).then(|| self.controller.limits());
        let usage = Usage { span_us, late_us: self.late_us(), limits, used };
        Some(codec::encode(&usage).into())
    }

    /// Takes in another replica's [`take_usage`](Self::take_usage). Bytes that don't decode are ignored.
    pub fn apply_usage(&mut self, now_us: Micros, from: ReplicaId, bytes: &[u8]) {
        self.wake(now_us);
        let (Some(peer), Ok(usage)) = (self.peers.get_mut(from.index()), borsh::from_slice::<Usage>(bytes))
        else {
            return;
        };
        if !peer.is_timely(now_us, usage.span_us, self.controller.limits().is_limiting()) {
            return;
        }
        self.lateness.hear(now_us, from, usage.late_us);
        if let Some(limits) = usage.limits {
            peer.remember(now_us, limits);
        }
        for used in &usage.used {
            let Used { class, offered, admitted, .. } = *used;
            self.ledger.charge(now_us, used);
            self.restrictions.charge(now_us, used.holder, class, admitted);
            self.shard_flow.count(class, offered, admitted);
        }
    }

    /// Runs the control step if it is due, and returns what to tell the replica's other shards.
    pub fn tick(&mut self, now_us: Micros) -> Option<Bytes> {
        if self.stepped_us.is_some_and(|stepped_us| now_us < stepped_us + self.step_us) {
            return None;
        }
        let demand = self.step(now_us);
        (self.siblings.len() > 1).then(|| codec::encode(&demand).into())
    }

    /// Takes in another shard's [`tick`](Self::tick). Bytes that don't decode are ignored.
    pub fn apply_demand(&mut self, now_us: Micros, from: Shard, bytes: &[u8]) {
        self.wake(now_us);
        let sibling = self.siblings.get_mut(usize::from(from.0)).filter(|_| from != self.shard);
        let (Some(sibling), Ok(demand)) = (sibling, borsh::from_slice::<Demand>(bytes)) else { return };
        if sibling.is_timely(now_us, demand.span_us, self.controller.limits().is_limiting()) {
            self.sibling_flow.add(&demand.flow);
            sibling.remember(now_us, demand);
        }
    }

    /// The messages a second that `holder` can have in each class, in the order of [`Class::ALL`].
    pub fn share(&self, holder: HolderId) -> [u32; 4] {
        Class::ALL.map(|class| self.share_per_s(holder, class) as u32)
    }

    fn share_per_s(&self, holder: HolderId, class: Class) -> f64 {
        let limit = self.restrictions.rate_per_s(holder, class).map_or(f64::MAX, f64::from);
        self.ledger.share_per_s(holder, class).min(limit)
    }

    #[inline]
    fn wake(&mut self, now_us: Micros) {
        if self.stepped_us.is_none_or(|stepped_us| now_us > stepped_us + self.step_us + PAUSE_US) {
            self.step(now_us);
        }
    }

    fn step(&mut self, now_us: Micros) -> Demand {
        let span_us = self.stepped_us.replace(now_us).map_or(self.step_us, |last_us| now_us - last_us);
        self.ledger.roll(now_us);
        let (curves, weights) = self.ledger.demand(now_us);
        let own = Demand { span_us, flow: std::mem::take(&mut self.shard_flow), curves, weights };

        let mut venue = own.clone();
        venue.flow.add(&std::mem::take(&mut self.sibling_flow));
        let mut shards_heard = 1;
        for sibling in self.siblings.iter().filter_map(|sibling| sibling.recent(now_us)) {
            venue.add_standing(sibling);
            shards_heard += 1;
        }
        let complete = shards_heard == self.siblings.len();
        let peers = self.nearest.iter().filter_map(|peer| self.peers[peer.index()].recent(now_us));
        let was_limiting = self.controller.limits().is_limiting();
        self.controller.set_backlog(self.backlog_us.max(self.lateness.as_backlog_us(now_us)));
        let limits = self.controller.step(&venue, complete, peers);
        self.limits_are_news |= complete && (was_limiting || limits.is_limiting());
        self.ledger.set_limits(now_us, &limits);
        own
    }
}

fn seconds(span_us: Micros) -> f64 {
    span_us as f64 * 1e-6
}
