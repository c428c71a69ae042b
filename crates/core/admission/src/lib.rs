//! Fair admission: admits or throttles each copy at once, so that the whole venue stays within its
//! capacity and busy holders split what quiet ones leave.
//!
//! Each worker runs one [`Admission`]. The seven workers of a shard tell each other what their senders
//! used, so each knows its holders' venue-wide usage one network delay later. The shards of a replica
//! pool their demand, and from the sum each works out the same *level*: the weighted max-min rate of a
//! class. A holder's deficit is refilled at that level. Each gateway runs a [`Shedder`], which spares
//! the workers most of a flood. The leader runs a [`CapacityFinder`], for machines that carry less than the
//! operator allows. All of them count cost: a message's list price at once, and the rest when its bill comes.
//!
//! Nothing here is replicated state, so floating point is safe: a disagreement costs only fairness.

mod capacity;
mod control;
mod curve;
mod gossip;
mod heavy;
mod lateness;
mod ledger;
mod markups;
mod offer;
mod report;
mod restrictions;
mod shedder;
mod table;
mod throttled;
mod transit;
mod window;

use bytes::Bytes;
use tidewater_types::peer::{Bill, Ration, Refused, Shed, Throttle};
use tidewater_types::venue::{Layout, Policy};
use tidewater_types::{Class, HolderId, Micros, REPLICAS, ReplicaId, Shard, codec};

pub use capacity::{CapacityFinder, Load};
use control::{Controller, Limits};
use gossip::{Demand, Flow, Source, Usage, Used};
use heavy::{Heavy, Recency};
pub use lateness::Lateness;
use ledger::Ledger;
pub use offer::Offer;
use restrictions::Restrictions;
pub use shedder::Shedder;
use throttled::Throttled;
pub use transit::Transit;

/// The least time between two control steps. It grows with the shards, which all hear from each other.
const STEP_US: Micros = 5_000;
/// With no copy for this long every window is empty and every limit lifted, so steps are this far apart.
const IDLE_US: Micros = 2_000_000;
const IDLE_STEP_US: Micros = 50_000;
/// The least time between two reports of usage.
const USAGE_US: Micros = 2_000;
/// A worker that has not run for this long was paused, and must not judge by what it knew before.
const PAUSE_US: Micros = 100_000;

/// How an admitted message's holder is sending. A heavy one's messages may wait behind the light ones'.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admitted {
    Light,
    Heavy,
}

/// One worker's admission.
pub struct Admission {
    shard: Shard,
    step_us: Micros,
    stepped_us: Option<Micros>,
    /// The last step that saw any copy in the venue.
    offered_us: Micros,
    reported_us: Micros,
    /// Whether the same shard on other replicas has yet to hear of the newest limits.
    limits_are_news: bool,
    ledger: Ledger,
    restrictions: Restrictions,
    controller: Controller,
    heavy: Heavy,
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
            offered_us: 0,
            reported_us: 0,
            limits_are_news: false,
            ledger: Ledger::new(delay_us, u64::from(replica.0)),
            restrictions: Restrictions::default(),
            controller: Controller::new(delay_us),
            heavy: Heavy::default(),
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

    /// Takes the newest committed figure of the [`CapacityFinder`].
    pub fn set_working_capacity(&mut self, per_s: Option<u32>) {
        self.controller.working_per_s = per_s;
    }

    /// Whether the venue is offered more than its capacity, and so holds some class to its level.
    pub fn is_limiting(&self) -> bool {
        self.controller.limits().is_limiting()
    }

    /// Judges one copy of a holder of this shard. Refused copies count as demand too.
    ///
    /// Each counts by its `cost`. One that is admitted may overdraw its holder's deficit, so a small share still
    /// pays for a large message in the end.
    #[inline]
    pub fn admit(&mut self, now_us: Micros, offer: Offer) -> Result<Admitted, Throttle> {
        let Offer { holder, class, cost, is_pull, .. } = offer;
        self.wake(now_us);
        self.shard_flow.note_wait(offer.waited_us);
        if let Err(throttle) = self.restrictions.check(now_us, holder, class) {
            // It is no demand, since no level would admit it.
            self.show_refused(now_us, offer);
            return Err(throttle);
        }
        if !(offer.is_repeat && self.ledger.takes_repeat(now_us, offer)) {
            let verdict = self.ledger.judge(now_us, offer);
            let charged = verdict.inspect_err(|_| self.count_refused(now_us, offer))?.saturating_add(cost);
            self.shard_flow.count(class, charged, charged);
        }
        self.restrictions.charge(now_us, holder, class, cost);
        self.judged.count(class, cost, cost);
        let is_heavy = match class {
            Class::Exit => false,
            _ if is_pull => self.controller.limits().classes[class as usize].enforced,
            _ => self.is_heavy(now_us, offer),
        };
        Ok(if is_heavy { Admitted::Heavy } else { Admitted::Light })
    }

    /// Counts an admitted message, and says whether it may wait behind others.
    #[inline]
    fn is_heavy(&mut self, now_us: Micros, Offer { holder, class, cost, .. }: Offer) -> bool {
        let modest_per_s =
            self.ledger.share_per_s(holder, class) * self.controller.light_parts[class as usize];
        // Seals pass heavy lanes in an overload, which must not hold up a class that keeps to its guarantee.
        let is_borrowing = self.controller.limits().classes[class as usize].enforced;
        let light_per_s = match self.heavy.throttled(now_us, holder, class) {
            _ if !self.is_limiting() => modest_per_s.min(heavy::LIGHT_PER_S),
            Recency::Now => return true,
            Recency::Lately => 0.0,
            Recency::Never if is_borrowing && self.controller.is_untried() => modest_per_s,
            Recency::Never => return false,
        };
        let (cost, floor_per_s) =
            (self.ledger.expected_cost(holder, class, cost), self.ledger.floor_per_s(holder, class) as f64);
        self.heavy.is_fast(now_us, holder, class, cost, light_per_s, floor_per_s)
    }

    /// Counts copies that a gateway's [`Shedder`] refused, and returns the terms on which it should go on.
    pub fn count_shed(&mut self, now_us: Micros, Shed { holder, sender, class, copies }: Shed) -> Ration {
        self.wake(now_us);
        let offer = Offer::new(holder, sender, class, copies);
        self.ledger.count_judged(Used { admitted: 0, largest: 0, ..offer.into() });
        self.count_refused(now_us, offer);
        let (share_per_s, per_s) =
            (self.share_per_s(holder, class) as u32, self.ledger.ration_per_s(holder, class));
        Ration { sender, class, share_per_s: share_per_s.max(1), per_s }
    }

    #[inline]
    fn count_refused(&mut self, now_us: Micros, offer: Offer) {
        let Offer { holder, class, cost, is_pull, .. } = offer;
        self.shard_flow.count(class, self.ledger.expected_cost(holder, class, cost), 0);
        self.show_refused(now_us, offer);
        if !is_pull {
            self.heavy.note_throttle(now_us, holder, class);
        }
    }

    /// The operator's views add up all workers, so only the first that a copy was given to shows it.
    #[inline]
    fn show_refused(&mut self, now_us: Micros, Offer { holder, class, cost, is_repeat, .. }: Offer) {
        if !is_repeat {
            self.judged.count(class, cost, 0);
            self.throttled.note(now_us, holder, class, cost);
        }
    }

    /// Shows a copy that this worker admitted, and the engine refused, as throttled too.
    pub fn show_engines_refusal(
        &mut self,
        now_us: Micros,
        &Refused { holder, sender, class, cost, .. }: &Refused,
    ) {
        self.show_refused(now_us, Offer::new(holder, sender, class, cost));
    }

    /// Charges what messages cost beyond their list price. Every replica's executor tells its own workers.
    pub fn pay(&mut self, now_us: Micros, bill: Bill) {
        self.wake(now_us);
        let charged = self.ledger.pay(now_us, bill);
        self.shard_flow.count(bill.class, charged, charged);
    }

    /// What to tell the same shard on the other replicas, if anything. Call it once a pace.
    pub fn take_usage(&mut self, now_us: Micros) -> Option<Bytes> {
        let span_us = now_us.saturating_sub(self.reported_us);
        if span_us < USAGE_US {
            return None;
        }
        let used = self.ledger.take_unreported(now_us);
        if used.is_empty() && !self.limits_are_news {
            return None;
        }
        self.reported_us = now_us;
        let limits = std::mem::take(&mut self.limits_are_news).then(|| self.controller.limits());
        let usage = Usage { span_us, limits, used };
        Some(codec::encode(&usage).into())
    }

    /// Takes in another replica's [`take_usage`](Self::take_usage). Bytes that don't decode are ignored.
    pub fn apply_usage(&mut self, now_us: Micros, from: ReplicaId, bytes: &[u8]) {
        self.wake(now_us);
        let is_limiting = self.is_limiting();
        let (Some(peer), Ok(usage)) = (self.peers.get_mut(from.index()), borsh::from_slice::<Usage>(bytes))
        else {
            return;
        };
        if !peer.is_timely(now_us, usage.span_us, is_limiting) {
            return;
        }
        if let Some(limits) = usage.limits {
            peer.remember(now_us, limits);
        }
        for used in &usage.used {
            let Used { class, admitted, .. } = *used;
            let (demand, prepaid) = self.ledger.charge(now_us, used);
            self.restrictions.charge(now_us, used.holder, class, admitted);
            self.shard_flow.count(class, demand.saturating_add(prepaid), admitted.saturating_add(prepaid));
            self.shard_flow.note_wait(used.waited_us);
        }
    }

    /// When the next control step is due. Any copy, here or in another worker's report, ends an idle spell at once.
    pub fn due_us(&self) -> Micros {
        let Some(stepped_us) = self.stepped_us else { return 0 };
        let is_idle = stepped_us > self.offered_us + IDLE_US
            && self.shard_flow.is_empty()
            && self.sibling_flow.is_empty();
        stepped_us + if is_idle { self.step_us.max(IDLE_STEP_US) } else { self.step_us }
    }

    /// Runs the control step if it is due, and returns what to tell the replica's other shards.
    pub fn tick(&mut self, now_us: Micros) -> Option<Bytes> {
        if now_us < self.due_us() {
            return None;
        }
        let demand = self.step(now_us);
        (self.siblings.len() > 1).then(|| codec::encode(&demand).into())
    }

    /// Holders are now dealt to this many shards, so only those have demand to tell of.
    pub fn set_shards(&mut self, shards: u8) {
        self.siblings.resize_with(shards.max(self.shard.0 + 1).into(), || Source::new(self.step_us));
    }

    /// Takes in another shard's [`tick`](Self::tick). Bytes that don't decode are ignored.
    pub fn apply_demand(&mut self, now_us: Micros, from: Shard, bytes: &[u8]) {
        self.wake(now_us);
        let is_limiting = self.is_limiting();
        let sibling = self.siblings.get_mut(usize::from(from.0)).filter(|_| from != self.shard);
        let (Some(sibling), Ok(demand)) = (sibling, borsh::from_slice::<Demand>(bytes)) else { return };
        if sibling.is_timely(now_us, demand.span_us, is_limiting) {
            self.sibling_flow.add(&demand.flow);
            sibling.remember(now_us, demand);
        }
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
        self.offered_us = if venue.flow.is_empty() { self.offered_us } else { now_us };
        let mut shards_heard = 1;
        for sibling in self.siblings.iter().filter_map(|sibling| sibling.recent(now_us)) {
            venue.add_standing(sibling);
            shards_heard += 1;
        }
        let complete = shards_heard == self.siblings.len();
        let peers = self.nearest.iter().filter_map(|peer| self.peers[peer.index()].recent(now_us));
        let was_limiting = self.is_limiting();
        let limits = self.controller.step(&venue, complete, peers);
        self.limits_are_news |= complete && (was_limiting || limits.is_limiting());
        self.ledger.set_limits(now_us, &limits);
        own
    }
}

fn seconds(span_us: Micros) -> f64 {
    span_us as f64 * 1e-6
}
