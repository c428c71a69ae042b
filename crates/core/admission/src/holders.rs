//! What each holder has lately offered in one class, and the verdict on a copy.

use tidewater_shares::{Amount, Counts, UNIT};
use tidewater_types::venue::Policy;
use tidewater_types::{HolderId, Micros, SenderId};

use crate::forecast::Outlook;
use crate::gossip::Used;
use crate::heavy::Sending;
use crate::meter::{Meter, Passed};
use crate::recent::Recent;
use crate::report::Busiest;
use crate::window::{Pair, Periods, Weight, Windows};
use crate::{Offer, seconds};

/// Half the window over which demand is measured. That is about what a holder can save up.
const HALF_US: Micros = 100_000;
/// Rows last for one or two of these. With the delay between replicas, that is less than the contract counts a crowd for.
const PERIOD_US: Micros = 400_000;
/// The part of a holder's share that its owner's key can always have, and that its starved minted keys can have between them.
const RESERVED_PART: f64 = 0.5;

#[derive(Default)]
pub struct Holder {
    pub weight: Weight,
    pub meter: Meter,
    pub sending: Sending,
    /// Cost that the other replicas have not been told of.
    pub unreported: u32,
    /// By period: what it offered, and whether it is in the crowd.
    offered: Pair<u32>,
    is_in_crowd: Pair<bool>,
    /// For the engine's own test of the floor.
    counts: Counts,
    /// In each window: the pulls among its demand, its longest wait at any replica, and the minted keys that it used.
    pulls: Pair<u32>,
    waited_ms: Pair<u32>,
    keys: Pair<u32>,
    /// What passed only because its minted key was starved.
    relief: Passed,
}

impl Holder {
    #[inline]
    pub fn floor_per_s(&self, outlook: &Outlook) -> f64 {
        outlook.floor_per_s * f64::from(self.weight.units)
    }

    /// What all workers together pass of it. A small share gets more leeway, since its copies come by chance.
    #[inline]
    pub fn rate_per_s(&self, outlook: &Outlook, leeway: f64) -> f64 {
        let share_per_s = outlook.level_per_s * f64::from(self.weight.units);
        (leeway * (share_per_s + share_per_s.sqrt().min(0.2 * share_per_s))).max(f64::MIN_POSITIVE)
    }

    #[inline]
    fn is_within_floor(&self, now_us: Micros, outlook: &Outlook) -> bool {
        let per_ms = (self.floor_per_s(outlook).min(u32::MAX.into()) * (UNIT as f64 / 1e3)).ceil() as Amount;
        // That test does not see copies which waited for longer than it looks back.
        let most =
            1.0 + self.floor_per_s(outlook) * seconds(1_000 * Micros::from(self.waited_ms.old) + 5 * HALF_US);
        f64::from(self.meter.demand.old - self.pulls.old.min(self.meter.demand.old)) <= most
            && self.counts.room(now_us / 1_000, per_ms) >= 0
    }
}

pub struct Holders {
    holders: Recent<HolderId, Holder>,
    /// Only of holders that use minted keys.
    keys: Recent<SenderId, Meter>,
    pub windows: Windows,
    periods: Periods,
    /// The weight of those who sent in the last two periods, and in this one.
    crowd: Pair<u64>,
    pub busiest: Busiest,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Here,
    Peer,
    /// A peer that saved the copies up. The floor's test must not take them for a burst.
    Lump,
}

/// A sender's rows.
pub struct Rows<'a> {
    pub holder: &'a mut Holder,
    key: Option<&'a mut Meter>,
    windows: &'a mut Windows,
    crowd: &'a mut Pair<u64>,
    busiest: &'a mut Busiest,
}

impl Holders {
    pub fn new() -> Self {
        let (holders, keys, crowd, busiest) = Default::default();
        Self {
            holders,
            keys,
            windows: Windows::new(HALF_US),
            periods: Periods::new(PERIOD_US),
            crowd,
            busiest,
        }
    }

    pub fn roll(&mut self, now_us: Micros) {
        self.windows.roll(now_us);
        let periods = self.periods.roll(now_us);
        if periods > 0 {
            self.holders.end_periods(periods);
            self.keys.end_periods(periods);
            self.crowd.shift(periods);
            self.busiest.roll();
        }
    }

    pub fn crowd(&self) -> u64 {
        self.crowd.old
    }

    /// What the holder offers at all replicas.
    pub fn offered_per_s(&self, now_us: Micros, holder: HolderId) -> f64 {
        let Some((Holder { offered, .. }, is_current)) = self.holders.get(holder) else { return 0.0 };
        f64::from(if is_current { offered.old } else { offered.young }) / self.periods.age_s(now_us)
    }

    #[inline]
    pub fn rows(&mut self, id: HolderId, sender: SenderId, policy: &Policy) -> Rows<'_> {
        let Self { holders, keys, windows, crowd, busiest, .. } = self;
        let epoch = windows.epoch();
        let catch_up = |holder: &mut Holder| match holder.meter.catch_up(epoch) {
            0 => {}
            halves => [&mut holder.pulls, &mut holder.waited_ms, &mut holder.keys]
                .into_iter()
                .for_each(|it| it.shift(halves)),
        };
        let holder = holders.entry(id, |holder| {
            holder.offered.shift(1);
            holder.is_in_crowd.shift(1);
            let weight = policy.weight(id);
            if weight != holder.weight.units {
                catch_up(holder);
                windows.forget(&mut holder.meter.demand, holder.weight);
                holder.weight = Weight::new(weight);
            }
        });
        catch_up(holder);
        let is_minted = sender.0 != id.0;
        let key = (is_minted || holder.keys.old > 0).then(|| {
            let key = keys.entry(sender, |_| {});
            let halves = key.catch_up(epoch) * u32::from(is_minted);
            holder.keys.young += u32::from(halves > 0);
            holder.keys.old += u32::from(halves > 1);
            key
        });
        Rows { holder, key, windows, crowd, busiest }
    }
}

impl Rows<'_> {
    /// Counts what any replica was offered.
    #[inline]
    pub fn count(&mut self, now_us: Micros, used: &Used, source: Source) {
        let holder = &mut *self.holder;
        self.windows.count(&mut holder.meter.demand, holder.weight, used.demand());
        holder.meter.note_place(now_us, used.cost, source == Source::Here);
        if let Some(key) = &mut self.key {
            key.demand.add(used.demand());
            key.note_place(now_us, used.cost, source == Source::Here);
        }
        holder.waited_ms.raise(used.waited_ms.into());
        holder.offered.add(used.cost);
        self.busiest.note(used.holder, holder.offered.young, used.cost);
        if used.is_pull {
            holder.pulls.add(used.demand());
        } else {
            let was_in = std::mem::replace(&mut holder.is_in_crowd, Pair { old: true, young: true });
            self.crowd.old += u64::from(holder.weight.units) * u64::from(!was_in.old);
            self.crowd.young += u64::from(holder.weight.units) * u64::from(!was_in.young);
            if source != Source::Lump {
                holder.counts.add((now_us / 1_000).saturating_sub(used.waited_ms.into()), used.cost);
            }
        }
    }

    /// Counts a copy that this worker was offered, and returns it as the others would be told of it.
    #[inline]
    pub fn count_here(&mut self, now_us: Micros, offer: &Offer, excuses_backlogs: bool) -> Used {
        let used = Used::new(offer, self.holder.meter.is_backlog(offer.waited_us) && excuses_backlogs);
        self.count(now_us, &used, Source::Here);
        self.windows.count_total(used.cost.into());
        used
    }

    #[inline]
    pub fn keeps_to(&self, now_us: Micros, rate_per_s: f64) -> bool {
        self.holder.meter.keeps_to(rate_per_s, self.windows.age_s(now_us))
    }

    pub fn has_many_keys(&self) -> bool {
        self.key.is_some()
    }

    /// Passes a copy that added this much `demand`, or says in how many seconds the next may pass.
    #[inline]
    pub fn thin(
        &mut self,
        now_us: Micros,
        offer: &Offer,
        demand: u32,
        outlook: &Outlook,
        leeway: f64,
    ) -> Result<(), f64> {
        let (holder, window_s) = (&mut *self.holder, self.windows.age_s(now_us));
        let (rate_per_s, is_owner) = (holder.rate_per_s(outlook, leeway), offer.sender.0 == offer.holder.0);
        let keys_per_s =
            rate_per_s * if is_owner { RESERVED_PART } else { 1.0 / f64::from(holder.keys.old.max(1)) };
        let wait_s = holder.meter.wait_s(now_us, rate_per_s, window_s);
        if wait_s > 0.0 && (offer.is_pull || !holder.is_within_floor(now_us, outlook)) {
            // A key that has had less than its part passes, and the holder's busier keys make up for it.
            let relief_per_s = RESERVED_PART * rate_per_s;
            if self.key.as_mut().is_none_or(|key| key.wait_s(now_us, keys_per_s, window_s) > 0.0)
                || !is_owner && holder.relief.wait_s(now_us, relief_per_s) > 0.0
            {
                return Err(wait_s);
            }
            holder.relief.add(now_us, relief_per_s, if is_owner { 0 } else { offer.cost });
        }
        let cost = if holder.meter.keeps_to(rate_per_s, window_s) { demand } else { offer.cost };
        holder.meter.pass(now_us, rate_per_s, cost);
        self.key.iter_mut().for_each(|key| key.pass(now_us, keys_per_s, cost));
        Ok(())
    }
}
