//! What each busy holder has lately offered in one class, and the verdict on a copy. A holder that is far below the level has
//! no row, and counts only in a sum.

use tidewater_policy::bucket::Bucket;
use tidewater_shares::{Amount, Counts, UNIT};
use tidewater_types::venue::Policy;
use tidewater_types::{HolderId, Micros, REPLICAS, SenderId};

use crate::door::{self, Door};
use crate::forecast::{LEAST_LEEWAY, Outlook};
use crate::gossip::Used;
use crate::heavy::Sending;
use crate::meter::Meter;
use crate::recent::Recent;
use crate::relief::Relief;
use crate::report::Busiest;
use crate::window::{Pair, Periods, Weight, Windows};
use crate::{Offer, seconds};

/// Half the window over which demand is measured. That is about what a holder can save up.
const HALF_US: Micros = 100_000;
/// Rows last for one or two of these. With the delay between replicas, that is less than the contract counts a crowd for.
const PERIOD_US: Micros = 400_000;
/// The part of a holder's share that its owner's key can always have, and that its starved minted keys can have between them.
const RESERVED_PART: f64 = 0.5;
/// A holder is busy if it sends more than one in so many of its shard's copies, or this much in a period.
const BUSY_HOLDERS: f64 = 2_000.0;
const BUSY_COST: f64 = 32.0;
/// The engine may be unable to refuse copies that all come this late.
const LATE_US: u32 = 60_000;
/// The engine is sure to count a holder in its crowd for so long after a message.
const SEEN_S: f64 = 0.5;
/// A holder can save up its pulls for so long, since a maker requotes all its markets at once.
const SAVED_PULLS_US: Micros = 1_000_000;

#[derive(Default)]
pub struct Holder {
    pub weight: Weight,
    pub meter: Meter,
    pub sending: Sending,
    /// By period: what it offered, and whether it is in the crowd.
    offered: Pair<u32>,
    is_in_crowd: Pair<bool>,
    is_unseen: Pair<bool>,
    /// For the engine's own test of the floor.
    counts: Counts,
    /// In each window: its longest wait at any replica, and the minted keys that it used.
    waited_ms: Pair<u32>,
    keys: Pair<u32>,
    /// What passed only because its minted key was starved.
    relief: Relief,
    pulls: Bucket,
}

impl Holder {
    #[inline]
    pub fn floor_per_s(&self, outlook: &Outlook) -> f64 {
        outlook.floor_per_s * f64::from(self.weight.units)
    }

    /// What all workers together pass of it.
    #[inline]
    pub fn rate_per_s(&self, now_us: Micros, outlook: &Outlook) -> f64 {
        let runs_anyway =
            self.meter.lasting_wait_us() > LATE_US || outlook.is_engines_floor_high && !self.is_unseen.old;
        let leeway = if runs_anyway { LEAST_LEEWAY } else { outlook.leeway };
        let is_held = outlook.is_wary && self.sending.is_suspect(now_us);
        let level_per_s = if is_held { outlook.modest_per_s } else { outlook.level_per_s };
        (leeway * level_per_s * f64::from(self.weight.units)).max(f64::MIN_POSITIVE)
    }

    /// Passes a pull, or says how long it is until one may pass. Pulls use no share. Like the copies that the engine refuses, they
    /// are little work, and each worker has as much room for them as all have for those.
    #[inline]
    pub fn pass_pull(&mut self, now_us: Micros, outlook: &Outlook) -> Result<(), f64> {
        match self.pulls.ahead_us(now_us + SAVED_PULLS_US) {
            0 => self.pulls.fill(now_us, 1, self.pulls_per_s(now_us, outlook).into()),
            wait_us => return Err(seconds(wait_us)),
        }
        Ok(())
    }

    #[inline]
    pub fn pulls_per_s(&self, now_us: Micros, outlook: &Outlook) -> u32 {
        ((outlook.leeway - 1.0) / outlook.leeway * self.rate_per_s(now_us, outlook)).ceil() as u32
    }

    #[inline]
    fn is_within_floor(&self, now_us: Micros, offer: &Offer, outlook: &Outlook) -> bool {
        let per_s = self.floor_per_s(outlook);
        let per_ms = (per_s.min(u32::MAX.into()) * (UNIT as f64 / 1e3)).ceil() as Amount;
        let arrived_ms = (now_us / 1_000).saturating_sub((offer.waited_us / 1_000).into());
        if self.counts.remembers(arrived_ms) && self.counts.room(arrived_ms, per_ms) >= 0 {
            return true;
        }
        // All of a backlog counts at its start, though it may have come at any time since. So it is tested at its end too.
        // That test does not see copies which waited for longer than it looks back.
        let most = 1.0 + per_s * seconds(1_000 * Micros::from(self.waited_ms.old) + 5 * HALF_US);
        f64::from(self.meter.demand.old) <= most
            && self.counts.room(now_us.saturating_sub(self.meter.lasting_wait_us().into()) / 1_000, per_ms)
                >= 0
    }
}

/// Those who sent in some time.
#[derive(Clone, Copy, Default)]
struct Crowd {
    weight: u64,
    sampled: u64,
    /// The weight of those that the engine may leave out of its own crowd.
    unseen: u64,
}

pub struct Holders {
    door: Door,
    holders: Recent<HolderId, Holder>,
    /// Only of holders that use minted keys.
    keys: Recent<SenderId, Meter>,
    pub windows: Windows,
    periods: Periods,
    /// Of the last two periods, and of this one.
    crowd: Pair<Crowd>,
    pub busiest: Busiest,
    /// For each unit of weight: the largest message that passes often enough to keep its holder in the engine's crowd.
    seen_cost: f64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Here,
    Peer,
}

/// A sender's rows.
pub struct Rows<'a> {
    pub holder: &'a mut Holder,
    key: Option<&'a mut Meter>,
    windows: &'a mut Windows,
    crowd: &'a mut Pair<Crowd>,
    busiest: &'a mut Busiest,
    seen_cost: f64,
}

impl Holders {
    pub fn new() -> Self {
        let (door, holders, keys, crowd, busiest) = Default::default();
        Self {
            door,
            holders,
            keys,
            windows: Windows::new(HALF_US),
            periods: Periods::new(PERIOD_US),
            crowd,
            busiest,
            seen_cost: f64::MAX,
        }
    }

    pub fn roll(&mut self, now_us: Micros, has_long_turns: bool, outlook: &Outlook) {
        self.windows.roll(now_us, has_long_turns);
        self.seen_cost = if outlook.is_overloaded { SEEN_S * outlook.level_per_s } else { f64::MAX };
        // A quiet holder is under the level even if it sends as much to every replica, all at once.
        let each_per_s = REPLICAS as f64 / seconds(HALF_US);
        let notable = self.windows.total_per_s(now_us) * seconds(PERIOD_US) / BUSY_HOLDERS;
        self.door.most = (outlook.level_per_s / each_per_s).min(notable).min(BUSY_COST) as u8;
        self.windows.bound_quiet(each_per_s as u32 * u32::from(self.door.most));
        let periods = self.periods.roll(now_us);
        if periods > 0 {
            self.door.end_period();
            self.holders.end_periods(periods);
            self.keys.end_periods(periods);
            self.crowd.shift(periods);
            self.busiest.roll();
        }
    }

    /// No more than the weight of those who sent lately.
    pub fn crowd(&self) -> u64 {
        self.crowd.old.weight.max(door::least_crowd(self.crowd.old.sampled))
    }

    pub fn unseen(&self) -> u64 {
        self.crowd.old.unseen
    }

    /// Counts a copy in the sum, if its holder needs no row.
    #[inline]
    pub fn count_if_quiet(&mut self, offer: &Offer) -> bool {
        let most = self.door.most.into();
        let is_quiet = most > 0
            && !(offer.is_pull || offer.is_repeat || door::is_sampled(offer.holder))
            && (self.holders.get(offer.holder))
                .is_none_or(|(row, is_current)| !is_current && row.offered.young <= most)
            && self.door.lets_by(offer.holder, offer.cost);
        if is_quiet {
            self.windows.count_quiet(offer.cost.into());
        }
        is_quiet
    }

    /// Whether the next [`roll`](Self::roll) ends a period.
    pub fn is_period_over(&self, now_us: Micros) -> bool {
        self.periods.is_due(now_us)
    }

    /// What the holder has offered at all replicas in this period.
    pub fn offered_in_period(&self, holder: HolderId) -> u32 {
        self.holders.get(holder).filter(|&(_, is_current)| is_current).map_or(0, |(it, _)| it.offered.young)
    }

    /// What the holder offers at all replicas.
    pub fn offered_per_s(&self, now_us: Micros, holder: HolderId) -> f64 {
        let Some((Holder { offered, .. }, is_current)) = self.holders.get(holder) else { return 0.0 };
        f64::from(if is_current { offered.old } else { offered.young }) / self.periods.age_s(now_us)
    }

    #[inline]
    pub fn rows(&mut self, id: HolderId, sender: SenderId, policy: &Policy) -> Rows<'_> {
        let Self { door, holders, keys, windows, crowd, busiest, .. } = self;
        let epoch = windows.epoch();
        let catch_up = |holder: &mut Holder| match holder.meter.catch_up(epoch) {
            0 => {}
            halves => [&mut holder.waited_ms, &mut holder.keys].into_iter().for_each(|it| it.shift(halves)),
        };
        let holder = holders.entry(id, |holder| {
            holder.offered.shift(1);
            holder.is_in_crowd.shift(1);
            holder.is_unseen.shift(1);
            if holder.weight.units == 0 {
                holder.sending = Sending::after(door.count(id));
            }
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
        Rows { holder, key, windows, crowd, busiest, seen_cost: self.seen_cost }
    }
}

impl Rows<'_> {
    /// Counts what any replica was offered.
    #[inline]
    pub fn count(&mut self, now_us: Micros, used: &Used, source: Source) {
        let holder = &mut *self.holder;
        self.windows.count(&mut holder.meter.demand, holder.weight, used.demand());
        self.windows.count_total(used.cost.into());
        holder.meter.note_place(now_us, used.cost, source == Source::Here);
        if let Some(key) = &mut self.key {
            key.demand.add(used.demand());
            key.note_place(now_us, used.cost, source == Source::Here);
        }
        holder.waited_ms.raise(used.waited_ms.into());
        holder.offered.add(used.cost);
        self.busiest.note(used.holder, holder.offered.young, used.cost);
        let was_in = std::mem::replace(&mut holder.is_in_crowd, Pair { old: true, young: true });
        for (crowd, was_in) in [(&mut self.crowd.old, was_in.old), (&mut self.crowd.young, was_in.young)] {
            if !was_in {
                crowd.weight += u64::from(holder.weight.units);
                crowd.sampled += u64::from(door::is_sampled(used.holder));
            }
        }
        if used.is_unseen {
            let was = std::mem::replace(&mut holder.is_unseen, Pair { old: true, young: true });
            self.crowd.old.unseen += u64::from(holder.weight.units) * u64::from(!was.old);
            self.crowd.young.unseen += u64::from(holder.weight.units) * u64::from(!was.young);
        }
        holder.counts.add((now_us / 1_000).saturating_sub(used.waited_ms.into()), used.cost);
    }

    /// Another worker has passed so much that this one passed too.
    #[inline]
    pub fn note_duplicates(&mut self, cost: u32) {
        self.holder.meter.duplicates.add(cost);
        self.key.iter_mut().for_each(|key| key.duplicates.add(cost));
    }

    #[inline]
    pub fn note_throttle(&mut self, now_us: Micros) {
        self.holder.sending.note_throttle(now_us);
        self.key.iter_mut().for_each(|key| key.is_flooding = true);
    }

    /// Counts a copy that this worker was offered, and returns it as the others would be told of it.
    #[inline]
    pub fn count_here(&mut self, now_us: Micros, offer: &Offer, excuses_backlogs: bool) -> Used {
        let Holder { meter, weight, .. } = self.holder;
        let is_unseen = meter.passed.last > (self.seen_cost * f64::from(weight.units)).max(1.0);
        let used = Used::new(offer, meter.is_backlog(offer.waited_us) && excuses_backlogs, is_unseen);
        self.count(now_us, &used, Source::Here);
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
    pub fn thin(&mut self, now_us: Micros, offer: &Offer, demand: u32, outlook: &Outlook) -> Result<(), f64> {
        let (holder, window_s) = (&mut *self.holder, self.windows.age_s(now_us));
        let (rate_per_s, is_owner) = (holder.rate_per_s(now_us, outlook), offer.is_owners());
        let keys_per_s =
            rate_per_s * if is_owner { RESERVED_PART } else { 1.0 / f64::from(holder.keys.old.max(1)) };
        let wait_s = holder.meter.wait_s(now_us, rate_per_s, window_s);
        if wait_s > 0.0 && !holder.is_within_floor(now_us, offer, outlook) {
            // A key that has had less than its part passes, and the holder's busier keys make up for it.
            let key = self.key.as_mut().ok_or(wait_s)?;
            if key.wait_s(now_us, keys_per_s, window_s) > 0.0
                || !is_owner
                    && !holder.relief.take(now_us, RESERVED_PART * rate_per_s, offer.cost, !key.is_flooding)
            {
                return Err(wait_s);
            }
        }
        let cost = if holder.meter.keeps_to(rate_per_s, window_s) { demand } else { offer.cost };
        holder.meter.pass(now_us, rate_per_s, cost);
        self.key.iter_mut().for_each(|key| key.pass(now_us, keys_per_s, cost));
        Ok(())
    }
}
