//! Thins a flood to a little over its fair share, before it is replicated. The engine then makes the exact decision, by
//! `tidewater_shares`. So a worker may pass too much, but must never refuse what is within a share.
//!
//! Each worker runs one [`Admission`]. The seven workers of a shard tell each other what they are offered, and the shards
//! of a replica pool that. From the sum each forecasts the *level*: the weighted max-min rate of a class, at list prices.
//! Each gateway runs a [`Shedder`], which spares the workers most of a flood. Each primary runs a [`CapacityFinder`], for
//! machines that carry less than the operator allows.
//!
//! Nothing here is replicated state, so floating point is safe.

mod averages;
mod capacity;
mod costs;
mod curve;
mod door;
mod duplicates;
mod forecast;
mod gossip;
mod heavy;
mod holders;
mod lateness;
mod meter;
mod offer;
mod peers;
mod recent;
mod relief;
mod report;
mod restrictions;
mod shedder;
mod tally;
mod throttled;
mod transit;
mod trickle;
mod window;

use std::collections::BTreeMap;

use tidewater_types::peer::{Bill, Ration, Refused, Shed, Throttle};
use tidewater_types::venue::{Layout, Policy};
use tidewater_types::{Class, HolderId, Micros, REPLICAS, Shard};

use averages::Averages;
pub use capacity::{CapacityFinder, Load};
use costs::Costs;
pub use duplicates::Duplicate;
use forecast::{Forecast, Outlook};
pub use gossip::Offers;
use gossip::{Demand, Peer};
use holders::{Holders, Rows};
pub use lateness::Lateness;
pub use offer::Offer;
use peers::Outgoing;
use restrictions::Restrictions;
pub use shedder::Shedder;
use throttled::Throttled;
pub use transit::Transit;
use trickle::Trickle;

/// A smaller share gets no ration.
const LEAST_RATIONED_PER_S: f64 = 300.0;
/// A class counts as limited for this long after a throttle, so that it outlasts the gap between pulses.
const LIMITED_US: Micros = 300_000;
/// What a large message that was then refused took of a rate is given back, but for this time's worth.
const LEAST_RETRY_US: Micros = 100_000;

/// How a passed message's holder is sending. A heavy one's messages may wait behind the light ones'.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admitted {
    Light,
    Heavy,
}

/// One worker's admission.
pub struct Admission {
    shard: Shard,
    pace_us: Micros,
    /// A heavy batch that waits longer for its commit is in a queue.
    queued_us: Micros,
    stepped_us: Option<Micros>,
    long_turns_until_us: Micros,
    /// The last time that any copy in the venue was heard of.
    offered_us: Micros,
    forecast: Forecast,
    /// For how long it has lately shown an overload, and until when it may raise no level.
    overloaded_us: Micros,
    blind_until_us: Micros,
    /// By class.
    holders: [Holders; 4],
    /// By class: until when the engine's last refusal counts, and the level that it named.
    refusing: [(Micros, f64); 4],
    /// The same of its last cut of a take. It is shown, and decides nothing.
    cutting: (Micros, f64),
    is_limiting: bool,
    restrictions: Restrictions,
    /// By class, while the policy is strict.
    trickles: Option<Box<[Trickle; 4]>>,
    outgoing: Outgoing,
    peers: [Peer; REPLICAS],
    siblings: BTreeMap<Shard, (Micros, Demand)>,
    throttled: Throttled,
    averages: Averages,
    costs: Costs,
}

impl Admission {
    pub fn new(layout: &Layout, shard: Shard) -> Self {
        Self {
            shard,
            pace_us: layout.pace_us,
            queued_us: 2 * layout.longest_round_trip_us() + 10 * layout.pace_us,
            stepped_us: None,
            long_turns_until_us: 0,
            offered_us: 0,
            forecast: Forecast::default(),
            overloaded_us: 0,
            blind_until_us: 0,
            holders: std::array::from_fn(|_| Holders::new()),
            refusing: Default::default(),
            cutting: Default::default(),
            is_limiting: false,
            restrictions: Restrictions::default(),
            trickles: None,
            outgoing: Outgoing::default(),
            peers: Default::default(),
            siblings: BTreeMap::new(),
            throttled: Throttled::default(),
            averages: Averages::default(),
            costs: Costs::new(),
        }
    }

    /// Capacity and budgets apply from the next step, and a weight within half a second.
    pub fn set_policy(&mut self, policy: &Policy) {
        self.forecast.policy.clone_from(policy);
    }

    /// Says whether the capacity binds even the holders that keep to their floors, as it does with nearly full disks.
    pub fn set_strict(&mut self, is_strict: bool) {
        self.trickles = is_strict.then(|| self.trickles.take().unwrap_or_default());
    }

    /// Holds each of these holders to so many messages a second in the classes `make` and `take` together.
    pub fn set_restrictions(&mut self, limits: &[(HolderId, u32)]) {
        self.restrictions.set(limits);
    }

    /// Takes the newest committed figure of the [`CapacityFinder`].
    pub fn set_working_capacity(&mut self, per_s: Option<u32>) {
        self.forecast.working_per_s = per_s;
    }

    /// Says how long the oldest batch of this worker's heavy lane has waited for its commit.
    pub fn set_heavy_wait(&mut self, wait_us: Micros) {
        self.forecast.is_queued = wait_us > self.queued_us;
    }

    /// Says whether heavy batches have lately waited at this worker, for links or disks.
    pub fn set_holding(&mut self, is_holding: bool) {
        self.forecast.is_holding = is_holding;
    }

    /// While they are, every holder that is over its floor is heavy.
    pub fn set_links_narrow(&mut self, are_narrow: bool) {
        self.forecast.are_links_narrow = are_narrow;
    }

    /// While it is, the links could not carry even the floors of a high capacity.
    pub fn set_pace_slow(&mut self, is_slow: bool) {
        self.forecast.is_pace_slow = is_slow;
    }

    /// Whether the venue is offered more than its capacity, and so holds some class to its level.
    pub fn is_limiting(&self) -> bool {
        self.is_limiting
    }

    /// Judges one copy of a holder of this shard, by its list price. Refused copies count as demand too.
    #[inline]
    pub fn admit(&mut self, now_us: Micros, offer: Offer) -> Result<Admitted, Throttle> {
        self.wake(now_us);
        // What a restriction refuses is no demand, since no level would admit it.
        let verdict = self.restrictions.check(now_us, &offer).and_then(|is_restricted| {
            let mut verdict = self.judge(now_us, &offer);
            if self.trickles.is_some() {
                verdict = self.judge_strictly(now_us, &offer, verdict);
            }
            let admitted = verdict?;
            if is_restricted {
                self.restrictions.charge(now_us, offer.holder, Some(offer.sender), offer.cost);
                self.outgoing.usage.add_restricted(&offer);
            }
            Ok(admitted)
        });
        // The operator's views add up all workers, so only the first that a copy was given to shows it.
        if verdict.is_err() && !offer.is_pull {
            self.throttled.note(
                now_us,
                offer.holder,
                offer.class,
                if offer.is_repeat { 0 } else { offer.cost },
            );
        }
        verdict
    }

    #[inline]
    fn judge(&mut self, now_us: Micros, offer: &Offer) -> Result<Admitted, Throttle> {
        let (forecast, class) = (&self.forecast, offer.class as usize);
        if self.holders[class].count_if_quiet(offer) {
            self.outgoing.usage.quiet[class] += u64::from(offer.cost);
            return Ok(Admitted::Light);
        }
        if tidewater_shares::is_exempt(offer.sender, offer.class) {
            return Ok(Admitted::Light);
        }
        let outlook = &forecast.classes[class];
        let mut rows = self.holders[class].rows(offer.holder, offer.sender, &forecast.policy);
        let verdict = if offer.is_pull {
            rows.holder.pass_pull(now_us, outlook)
        } else {
            let demand = if offer.is_repeat { 0 } else { self.outgoing.count(now_us, &mut rows, offer) };
            if outlook.is_overloaded { rows.thin(now_us, offer, demand, outlook) } else { Ok(()) }
        };
        if let Err(wait_s) = verdict {
            rows.note_throttle(now_us);
            let ration_per_s = match offer.is_pull {
                true => rows.holder.pulls_per_s(now_us, outlook),
                false => ration_per_s(now_us, &rows, outlook),
            };
            let weight = rows.holder.weight.units;
            let rate_per_s = (self.level_per_s(now_us, offer.class) * f64::from(weight)).max(1.0) as u32;
            // This worker passes more than the share, and the engine would refuse what came sooner.
            let wait_s = wait_s.max(1.0 / f64::from(rate_per_s));
            return Err(Throttle {
                rate_per_s,
                retry_after_ms: ((1e3 * wait_s) as u32).min(999) + 1,
                ration_per_s,
            });
        }
        let is_heavy = offer.is_pull
            || rows.holder.sending.is_heavy(
                now_us,
                offer,
                rows.holder.weight.units,
                forecast,
                self.is_limiting,
            );
        Ok(if is_heavy { Admitted::Heavy } else { Admitted::Light })
    }

    /// Lets a copy earn its part of the budget. Returns its class's [`Trickle`], if that holds anything back.
    fn earn(&mut self, offer: &Offer) -> Option<&mut Trickle> {
        let (forecast, class) = (&self.forecast, offer.class as usize);
        let trickle = &mut self.trickles.as_mut().filter(|_| forecast.classes[class].is_overloaded)?[class];
        if !offer.is_pull && !offer.is_repeat {
            trickle.earn(
                f64::from(offer.cost) * forecast.admitted_per_s[class]
                    / forecast.offered_per_s[class].max(1.0),
            );
        }
        Some(trickle)
    }

    #[cold]
    fn judge_strictly(
        &mut self,
        now_us: Micros,
        offer: &Offer,
        verdict: Result<Admitted, Throttle>,
    ) -> Result<Admitted, Throttle> {
        let weight = self.forecast.policy.weight(offer.holder);
        let Some(trickle) = self.earn(offer) else { return verdict };
        let admitted = verdict?;
        let passes =
            tidewater_shares::is_exempt(offer.sender, offer.class) || trickle.pass(now_us, offer, weight);
        passes.then_some(admitted).ok_or(Throttle { rate_per_s: 1, retry_after_ms: 1_000, ration_per_s: 0 })
    }

    /// The terms on which to throttle a heavy copy that has passed, and that its worker has no room for. There are none unless its holder
    /// is over its share.
    pub fn throttle_if_over(&mut self, now_us: Micros, offer: &Offer) -> Option<Throttle> {
        let (forecast, class) = (&self.forecast, offer.class as usize);
        let rows = self.holders[class].rows(offer.holder, offer.sender, &forecast.policy);
        let outlook = &forecast.classes[class];
        if !outlook.is_overloaded || !rows.holder.sending.is_suspect(now_us) {
            return None;
        }
        let ration_per_s = ration_per_s(now_us, &rows, outlook);
        self.throttled.note(now_us, offer.holder, offer.class, if offer.is_repeat { 0 } else { offer.cost });
        let rate_per_s = (self.share_per_s(now_us, offer.holder, offer.class) as u32).max(1);
        Some(Throttle { rate_per_s, retry_after_ms: (LEAST_RETRY_US / 1_000) as u32, ration_per_s })
    }

    /// Counts copies that a gateway's [`Shedder`] refused, and returns the terms on which it should go on.
    pub fn count_shed(&mut self, now_us: Micros, Shed { holder, sender, class, copies }: Shed) -> Ration {
        self.wake(now_us);
        let mut rows = self.holders[class as usize].rows(holder, sender, &self.forecast.policy);
        // They came with the copies that were passed on, and so have waited as long as those.
        let offer =
            Offer { waited_us: rows.holder.meter.last_wait_us, ..Offer::new(holder, sender, class, copies) };
        self.outgoing.count(now_us, &mut rows, &offer);
        rows.note_throttle(now_us);
        let per_s = ration_per_s(now_us, &rows, &self.forecast.classes[class as usize]);
        self.throttled.note(now_us, holder, class, copies);
        self.earn(&offer);
        Ration { sender, class, share_per_s: (self.share_per_s(now_us, holder, class) as u32).max(1), per_s }
    }

    /// Takes in the engine's refusal of a copy, which `is_own` if this worker passed it.
    pub fn note_refused(&mut self, now_us: Micros, refused: &Refused, is_own: bool) {
        let Refused { holder, sender, class, cost, rate_per_s, retry_after_ms, .. } = *refused;
        let row = self.holders[class as usize].rows(holder, sender, &self.forecast.policy).holder;
        row.sending.note_throttle(now_us);
        // Large messages pass seldom, and one that came just too early must not cost its holder a whole turn.
        if cost > 1 {
            let per_s = row.rate_per_s(now_us, &self.forecast.classes[class as usize]) * row.meter.part();
            row.meter.passed.open_within(
                now_us,
                per_s,
                seconds(LEAST_RETRY_US.max(1_000 * Micros::from(retry_after_ms))),
            );
        }
        self.refusing[class as usize] =
            (now_us + LIMITED_US, f64::from(rate_per_s) / f64::from(row.weight.units));
        if is_own {
            self.throttled.note(now_us, holder, class, cost);
        }
    }

    /// Takes in that the engine has throttled copies which this worker passed, though they have outcomes.
    pub fn note_throttled(&mut self, now_us: Micros, Shed { holder, class, copies, .. }: Shed) {
        self.throttled.note(now_us, holder, class, copies);
    }

    /// Takes in that the engine has cut takes, to show it. Their list prices may fit, and then none is refused.
    pub fn note_cut(&mut self, now_us: Micros, level_per_s: u32) {
        self.cutting = (now_us + LIMITED_US, level_per_s.into());
    }

    /// Takes in what messages cost beyond their list price, to show it.
    pub fn note_cost(&mut self, bill: Bill) {
        self.costs.note(bill);
    }

    fn is_limited(&self, now_us: Micros, class: Class) -> bool {
        self.forecast.classes[class as usize].is_overloaded || now_us < self.refusing[class as usize].0
    }

    fn is_cut(&self, now_us: Micros, class: Class) -> bool {
        class == Class::Take && now_us < self.cutting.0
    }

    /// The engine knows it better than the forecast, which goes by list prices.
    #[inline]
    fn level_per_s(&self, now_us: Micros, class: Class) -> f64 {
        match self.refusing[class as usize] {
            (until_us, level_per_s) if now_us < until_us => level_per_s,
            _ if self.is_cut(now_us, class) => self.cutting.1,
            _ => self.forecast.classes[class as usize].level_per_s,
        }
    }

    fn share_per_s(&self, now_us: Micros, holder: HolderId, class: Class) -> f64 {
        let limit = self.restrictions.rate_per_s(holder, class).map_or(f64::MAX, f64::from);
        (self.level_per_s(now_us, class) * f64::from(self.forecast.policy.weight(holder))).min(limit)
    }
}

/// How many of a sender's copies a gateway should pass on to this worker. 0 is all.
#[inline]
fn ration_per_s(now_us: Micros, rows: &Rows, outlook: &Outlook) -> u32 {
    let rate_per_s = rows.holder.rate_per_s(now_us, outlook);
    if !outlook.is_overloaded || rate_per_s < LEAST_RATIONED_PER_S || rows.keeps_to(now_us, rate_per_s) {
        return 0;
    }
    // Its traffic may be moving here, and a quiet key may be the only one that comes here.
    let part = if rows.has_many_keys() { 1.0 } else { (2.0 * rows.holder.meter.part()).min(1.0) };
    (part * rate_per_s).max(rows.holder.floor_per_s(outlook)).ceil() as u32
}

fn seconds(span_us: Micros) -> f64 {
    span_us as f64 * 1e-6
}
