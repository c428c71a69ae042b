//! Every holder's and sender's recent use, and the verdict on one copy.

mod account;
mod deficit;
mod tally;

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::peer::{Bill, Throttle};
use tidewater_types::venue::{Policy, weight_of};
use tidewater_types::{Class, HolderId, Micros};

use self::account::{Account, Grant};
use self::deficit::{Deficit, Refill};
use self::tally::Tally;
use crate::control::Limits;
use crate::curve::Curve;
use crate::gossip::Used;
use crate::markups::Markups;
use crate::report::Busiest;
use crate::table::Table;
use crate::window::{Pair, Weight, Windows};
use crate::{Offer, seconds};

/// Half the short window, which sees a burst begin.
const FAST_HALF_US: Micros = 20_000;
/// Half the long window, which sees sparse and pulsing holders. The floor test is lenient only while
/// the whole window, with the delay between replicas, stays under the second that the promise looks back.
const SLOW_HALF_US: Micros = 400_000;
/// How much later than it was due a cost may be counted, as copies bunch on the way in.
const BUNCHING_S: f64 = 0.05;
/// How far ahead of the floor a holder may be: the promised 100 ms, and room for bunching.
const FLOOR_LEAD_S: f64 = 0.1 + BUNCHING_S;
/// How far back a single copy counts against the floor: the promised second, less the same room.
const FLOOR_MEMORY_S: f64 = 0.88;
/// How far back the promise looks.
const PROMISED_S: f64 = 1.0;
/// A message runs within three blocks, each of about a round trip. So its bill comes within this many one-way delays.
const BILL_DELAYS: f64 = 6.0;
/// The older window closes within the promised second of a message whose bill took this long.
const LONGEST_BILL_S: f64 = PROMISED_S - SLOW_HALF_US as f64 * 1e-6;

/// One holder in one class.
#[derive(Default)]
struct Holder {
    weight: Weight,
    fast_epoch: u32,
    slow_epoch: u32,
    /// The slow epoch in which it last claimed a part of the floor.
    floor_epoch: u16,
    /// The longest that a copy of this slow epoch had waited.
    waited_ms: u16,
    /// Time at the floor that was let off for waits, and that the holder has not left unused since.
    excused_s: f32,
    /// Copies offered at any replica, and those of them offered here.
    fast: Pair<u32>,
    fast_here: Pair<u32>,
    slow: Pair<u32>,
    slow_here: Pair<u32>,
    senders: Pair<u32>,
    /// When the copies of each slow window would all be through, if served at the floor.
    floor_done_s: Pair<f64>,
    /// The time that the bills among them take at the floor.
    billed_s: Pair<f32>,
    /// When its newest copy came, or 0.
    last_s: f64,
    /// Charged for what any replica admitted.
    deficit: Deficit,
    /// Charged for what this replica admitted, scaled up by the part of the copies that go elsewhere.
    local: Deficit,
    /// Charged for what starved minted keys were admitted on an empty `deficit`.
    relief: Deficit,
}

/// One sender in one class.
#[derive(Default)]
struct Sender {
    slow_epoch: u32,
    deficit: Deficit,
}

/// Most holders only ever use their own key, so the two are kept together.
#[derive(Default)]
#[repr(align(64))]
struct Slot {
    holder: Holder,
    owner: Sender,
}

struct ClassLedger {
    holders: Table<Slot>,
    minted: Table<Sender>,
    /// For each holder, the repeats that this worker has not counted against it.
    repeats: Table<Deficit>,
    fast: Windows,
    slow: Windows,
    refill: Refill,
    /// The time that one copy takes at the floor.
    floor_s: f64,
    floor_per_s: f64,
    /// The weight of the holders that split the floor in each slow window.
    floor_weight: Pair<u64>,
    busiest: Busiest,
}

pub struct Ledger {
    delay_s: f64,
    /// How long after its message a bill may come.
    bill_s: f64,
    weights: Vec<(HolderId, u32)>,
    classes: [ClassLedger; 4],
    /// Admitted here while their class was not limited, or shed by a gateway, and not yet entered under their holders.
    unsettled: Tally,
    unreported: Tally,
    dice: Xoshiro256PlusPlus,
    markups: Markups,
}

impl Ledger {
    pub fn new(delay_us: Micros, seed: u64) -> Self {
        let capacity_per_s = f64::from(Policy::default().capacity);
        let class = |_| ClassLedger {
            holders: Table::default(),
            minted: Table::default(),
            repeats: Table::default(),
            fast: Windows::new(FAST_HALF_US),
            slow: Windows::new(SLOW_HALF_US),
            refill: Refill::new(capacity_per_s),
            floor_s: 0.0,
            floor_per_s: 0.0,
            floor_weight: Pair::default(),
            busiest: Busiest::default(),
        };
        Self {
            delay_s: seconds(delay_us),
            bill_s: (BILL_DELAYS * seconds(delay_us)).min(LONGEST_BILL_S),
            weights: Vec::new(),
            classes: std::array::from_fn(class),
            unsettled: Tally::default(),
            unreported: Tally::default(),
            dice: Xoshiro256PlusPlus::seed_from_u64(seed),
            markups: Markups::default(),
        }
    }

    pub fn set_weights(&mut self, weights: &[(HolderId, u32)]) {
        weights.clone_into(&mut self.weights);
    }

    pub fn set_limits(&mut self, now_us: Micros, limits: &Limits) {
        for (ledger, limit) in self.classes.iter_mut().zip(&limits.classes) {
            ledger.refill.set(now_us, limit);
            (ledger.floor_s, ledger.floor_per_s) = (1.0 / limit.floor_per_s, limit.floor_per_s);
        }
    }

    pub fn roll(&mut self, now_us: Micros) {
        self.settle(now_us);
        self.markups.age(now_us, |id, class, prepaid| {
            let Slot { holder, .. } = self.classes[class as usize].holders.entry(id.0);
            holder.deficit.refund(prepaid, holder.weight);
        });
        for ledger in &mut self.classes {
            ledger.fast.roll(now_us);
            let epoch = ledger.slow.epoch;
            if ledger.slow.roll(now_us) {
                ledger.floor_weight.shift(ledger.slow.epoch.wrapping_sub(epoch));
                ledger.busiest.roll();
            }
        }
    }

    /// Each class's demand in this shard, and the weight of its holders. Either window alone can only
    /// understate what a level would admit, so the larger reading is the better one.
    pub fn demand(&self, now_us: Micros) -> ([Curve; 4], [u64; 4]) {
        let classes = self.classes.each_ref();
        let curves = classes.map(|ledger| ledger.fast.curve(now_us).max(&ledger.slow.curve(now_us)));
        (curves, classes.map(|ledger| ledger.floor_weight.old))
    }

    /// What was judged here since the last call.
    pub fn take_unreported(&mut self, now_us: Micros) -> Vec<Used> {
        self.settle(now_us);
        let next = Vec::with_capacity(self.unreported.entries.len());
        std::mem::replace(&mut self.unreported.entries, next)
    }

    fn settle(&mut self, now_us: Micros) {
        for used in self.unsettled.entries.drain(..) {
            let ledger = &mut self.classes[used.class as usize];
            let demand = demand(&used, self.markups.note(&used));
            ledger.offer(now_us, &used, demand, &self.weights).holder.count_here(demand);
            self.unreported.add(used);
        }
    }

    pub fn share_per_s(&self, holder: HolderId, class: Class) -> f64 {
        self.classes[class as usize].refill.level_per_s * f64::from(weight_of(&self.weights, holder))
    }

    /// The holder's part of the class's guarantee, if all who sent in it lately wanted theirs.
    #[inline]
    pub fn floor_per_s(&self, holder: HolderId, class: Class) -> u64 {
        (self.classes[class as usize].floor_per_s * f64::from(weight_of(&self.weights, holder))) as u64
    }

    pub fn ration_per_s(&self, id: HolderId, class: Class) -> u32 {
        let ledger = &self.classes[class as usize];
        let slot = ledger.holders.get(id.0).filter(|_| ledger.refill.enforced);
        let share_per_s = self.share_per_s(id, class) / self.markups.of(id, class);
        slot.map_or(0, |slot| slot.holder.ration_per_s(share_per_s, self.floor_per_s(id, class) as f64))
    }

    /// What messages of this list price will cost, going by the holder's last.
    #[inline]
    pub fn expected_cost(&self, holder: HolderId, class: Class, listed: u32) -> u32 {
        marked_up(listed, self.markups.of(holder, class))
    }

    pub fn busiest(&self, class: Class) -> impl Iterator<Item = HolderId> {
        self.classes[class as usize].busiest.holders()
    }

    /// What the holder offers at all replicas.
    pub fn offered_per_s(&self, now_us: Micros, id: HolderId, class: Class) -> f64 {
        let ledger = &self.classes[class as usize];
        let Some(Slot { holder, .. }) = ledger.holders.get(id.0) else { return 0.0 };
        let mut counts = holder.slow;
        if holder.slow_epoch != ledger.slow.epoch {
            counts.shift(ledger.slow.epoch.wrapping_sub(holder.slow_epoch));
        }
        f64::from(counts.old) / ledger.slow.age_s(now_us)
    }

    /// Judges a copy offered here, and returns what it prepaid.
    #[inline]
    pub fn judge(&mut self, now_us: Micros, offer: Offer) -> Result<u32, Throttle> {
        let used = Used::from(offer);
        if self.classes[used.class as usize].refill.enforced {
            return self.judge_limited(now_us, used);
        }
        self.count_judged(used);
        Ok(0)
    }

    /// Whether a [repeat](Offer::is_repeat) is admitted without being counted. The first worker may never have seen it,
    /// so that holds only for a holder within its share, and for one share of repeats.
    pub fn takes_repeat(&mut self, now_us: Micros, offer: Offer) -> bool {
        let ledger = &mut self.classes[offer.class as usize];
        if !ledger.refill.enforced {
            return true;
        }
        let nothing = Used { offered: 0, pulls: 0, ..offer.into() };
        let account = ledger.offer(now_us, &nothing, 0, &self.weights);
        let (holder, share) = (&*account.holder, account.share(now_us));
        let lead_s = holder.floor_done_s.old - seconds(now_us) - f64::from(offer.cost) / account.floor_per_s;
        let is_within = lead_s <= holder.allowed_lead_s(self.bill_s) + self.delay_s
            || f64::from(holder.slow.old) <= share.allows(account.slow.age_s(now_us) + account.waited_s);
        let repeats = ledger.repeats.entry(offer.holder.0);
        let is_taken = is_within && share.credit(*repeats) >= 1.0;
        if is_taken {
            share.spend(repeats, offer.cost.into());
        }
        is_taken
    }

    /// Counts copies offered here that charge no deficit.
    #[inline]
    pub fn count_judged(&mut self, used: Used) {
        self.unsettled.add(used);
    }

    #[inline]
    fn judge_limited(&mut self, now_us: Micros, used: Used) -> Result<u32, Throttle> {
        let ledger = &mut self.classes[used.class as usize];
        let markup = self.markups.of(used.holder, used.class);
        let expected = marked_up(used.offered, markup);
        let mut account = ledger.offer(now_us, &used, used.offered, &self.weights);
        account.holder.count_here(used.offered);
        // Copies that went elsewhere were counted late, which makes them look bunched.
        account.lead_s -= account.holder.allowed_lead_s(self.bill_s)
            + if account.holder.is_spread() { self.delay_s } else { 0.0 };
        let verdict = account.judge(now_us, used.offered, markup, &mut self.dice);
        if verdict.is_err() && expected > used.offered {
            let (unlisted, rest) = (Used { offered: 0, pulls: 0, ..used }, expected - used.offered);
            ledger.offer(now_us, &unlisted, rest, &self.weights).holder.count_here(rest);
        }
        let [admitted, relieved] = [verdict.is_ok(), matches!(verdict, Ok((Grant::Relief, _)))]
            .map(|is_so| used.offered * u32::from(is_so));
        let judged = Used { admitted, relieved, largest: admitted, ..used };
        self.markups.note(&judged);
        self.unreported.add(judged);
        let (_, prepaid) = verdict?;
        self.markups.note_prepaid(used.holder, used.class, prepaid);
        Ok(prepaid)
    }

    /// Counts what another replica judged, and returns it as demand, and what it prepaid.
    pub fn charge(&mut self, now_us: Micros, used: &Used) -> (u32, u32) {
        let markup = self.markups.note(used);
        let demand = demand(used, markup);
        let ledger = &mut self.classes[used.class as usize];
        let mut account = ledger.offer(now_us, used, demand, &self.weights);
        let is_charged = account.refill.enforced && used.admitted > 0;
        let prepaid = if is_charged { account.charge(now_us, used, markup) } else { 0 };
        self.markups.note_prepaid(used.holder, used.class, prepaid);
        (demand, prepaid)
    }

    /// Returns how much of it counts as admitted now.
    pub fn pay(&mut self, now_us: Micros, bill @ Bill { holder, sender, class, extra, .. }: Bill) -> u32 {
        let unpaid = self.markups.note_bill(now_us, bill);
        let nothing = Used::from(Offer::new(holder, sender, class, 0));
        let mut account = self.classes[class as usize].offer(now_us, &nothing, extra, &self.weights);
        let outlives_promise = self.bill_s + account.slow.young_lasts_s(now_us) > PROMISED_S;
        account.holder.count_bill(seconds(now_us), f64::from(extra) / account.floor_per_s, outlives_promise);
        // A bill does not say where its messages came in, and must not change the part that seems to come here.
        account.holder.count_here((f64::from(extra) * account.holder.part_here_before(extra)) as u32);
        if account.refill.enforced { account.pay(now_us, extra, unpaid) } else { unpaid }
    }
}

#[inline]
fn marked_up(listed: u32, markup: f64) -> u32 {
    (f64::from(listed) * markup) as u32
}

/// What was admitted counts at list price until its bill comes. What was refused gets none, so it is marked up.
#[inline]
fn demand(used: &Used, markup: f64) -> u32 {
    used.admitted.saturating_add(marked_up(used.offered.saturating_sub(used.admitted), markup))
}

impl ClassLedger {
    /// Counts offered copies against the floor, and as this much `demand`.
    #[inline]
    fn offer(
        &mut self,
        now_us: Micros,
        used: &Used,
        demand: u32,
        weights: &[(HolderId, u32)],
    ) -> Account<'_> {
        let Slot { holder, owner } = self.holders.entry(used.holder.0);
        if (holder.fast_epoch, holder.slow_epoch) != (self.fast.epoch, self.slow.epoch) {
            holder.catch_up(&mut self.fast, &mut self.slow, self.floor_s, || weight_of(weights, used.holder));
        }
        self.fast.count(&mut holder.fast, holder.weight, demand);
        self.slow.count(&mut holder.slow, holder.weight, demand);
        self.busiest.note(used.holder, holder.slow.young, demand);

        let is_owner = used.sender.0 == used.holder.0;
        let sender = if is_owner { owner } else { self.minted.entry(used.sender.0) };
        let halves = self.slow.epoch.wrapping_sub(std::mem::replace(&mut sender.slow_epoch, self.slow.epoch));
        holder.senders.young += u32::from(halves > 0);
        holder.senders.old += u32::from(halves > 1);

        // A holder that was silent before its copies began to wait had no part in the level, and has only its floor.
        let waited_s = seconds(used.waited_us.into());
        let waited_s =
            if seconds(now_us) - holder.last_s < waited_s + FLOOR_MEMORY_S { waited_s } else { 0.0 };
        let each_s = self.floor_s * f64::from(holder.weight.inverse);
        let mut lead_s = f64::INFINITY;
        if used.offered > used.pulls {
            let epoch = self.slow.epoch as u16;
            let halves = epoch.wrapping_sub(std::mem::replace(&mut holder.floor_epoch, epoch));
            self.floor_weight.young += u64::from(holder.weight.units) * u64::from(halves > 0);
            self.floor_weight.old += u64::from(holder.weight.units) * u64::from(halves > 1);
            lead_s = holder.count_against_floor(seconds(now_us), used, each_s);
        }
        let (refill, fast, slow) = (&self.refill, &self.fast, &self.slow);
        let floor_per_s = 1.0 / each_s;
        Account { holder, sender, is_owner, floor_per_s, lead_s, waited_s, refill, fast, slow }
    }
}

impl Holder {
    /// Returns how far ahead of its floor the copies put it, when one takes `each_s` there.
    #[inline]
    fn count_against_floor(&mut self, now_s: f64, used: &Used, each_s: f64) -> f64 {
        // Copies that waited were sent over that time, so as many as the floor passes in it are no burst.
        // They bunch only after a gap, which pays for the last bunch. A delay that lasts is thus let off once.
        let unused_s = (now_s - self.floor_done_s.old.max(self.last_s)).max(0.0);
        self.excused_s = (self.excused_s - unused_s as f32).max(0.0);
        self.waited_ms = self.waited_ms.max((used.waited_us / 1_000).try_into().unwrap_or(u16::MAX));
        let (waited_s, listed_s) =
            (f64::from(self.waited_ms) * 1e-3, f64::from(used.offered - used.pulls) * each_s);
        let excused_s = (waited_s - f64::from(self.excused_s)).clamp(0.0, listed_s);
        self.excused_s += excused_s as f32;
        let takes_s = listed_s - excused_s;
        // The window may have dropped the last copy sooner than the promise does.
        let gap_s = now_s - std::mem::replace(&mut self.last_s, now_s);
        let after_last_s = if gap_s < FLOOR_MEMORY_S.min(now_s) { each_s - gap_s - waited_s } else { 0.0 };
        // The promise allows one unit of cost beyond the rate, however many the copy has.
        let lead_s = after_last_s.max(self.floor_done_s.old - now_s).max(0.0) + takes_s - each_s;
        for done_s in [&mut self.floor_done_s.old, &mut self.floor_done_s.young] {
            *done_s = done_s.max(now_s) + takes_s;
        }
        lead_s
    }

    /// Counts a bill that takes `takes_s` at the floor. The younger window is spared it if that window `outlives_promise`:
    /// it would still be open a second after the bill's messages were sent.
    fn count_bill(&mut self, now_s: f64, takes_s: f64, outlives_promise: bool) {
        let old = (&mut self.floor_done_s.old, &mut self.billed_s.old);
        let young = (&mut self.floor_done_s.young, &mut self.billed_s.young);
        for (done_s, billed_s) in std::iter::once(old).chain((!outlives_promise).then_some(young)) {
            *done_s = done_s.max(now_s) + takes_s;
            *billed_s += takes_s as f32;
        }
    }

    /// How far ahead of its floor it may be. Its bills were counted up to `bill_s` late, and so seem to last that much longer.
    #[inline]
    fn allowed_lead_s(&self, bill_s: f64) -> f64 {
        FLOOR_LEAD_S + (bill_s - BUNCHING_S).min(self.billed_s.old.into()).max(0.0)
    }

    #[inline]
    fn count_here(&mut self, copies: u32) {
        self.fast_here.add(copies);
        self.slow_here.add(copies);
    }

    /// Whether it has sent through another replica lately.
    #[inline]
    fn is_spread(&self) -> bool {
        self.slow.old != self.slow_here.old
    }

    /// The part of its recent copies that came through this replica.
    #[inline]
    fn part_here(&self) -> f64 {
        f64::from(self.slow_here.old) / f64::from(self.slow.old.max(1))
    }

    fn part_here_before(&self, counted: u32) -> f64 {
        f64::from(self.slow_here.old) / f64::from(self.slow.old.saturating_sub(counted).max(1))
    }

    /// Drops the windows that closed since the holder was last seen.
    fn catch_up(
        &mut self,
        fast: &mut Windows,
        slow: &mut Windows,
        floor_s: f64,
        weight: impl FnOnce() -> u32,
    ) {
        let halves = fast.epoch.wrapping_sub(std::mem::replace(&mut self.fast_epoch, fast.epoch));
        if halves > 0 {
            self.fast.shift(halves);
            self.fast_here.shift(halves);
        }
        let halves = slow.epoch.wrapping_sub(std::mem::replace(&mut self.slow_epoch, slow.epoch));
        if halves == 0 {
            return;
        }
        // One that kept to its floor for a whole epoch may soon be within its share, whatever it did before.
        if f64::from(self.slow.young) * floor_s * f64::from(self.weight.inverse) <= seconds(SLOW_HALF_US) {
            self.excused_s = 0.0;
        }
        self.slow.shift(halves);
        self.slow_here.shift(halves);
        self.senders.shift(halves);
        self.floor_done_s.shift(halves);
        self.billed_s.shift(halves);
        self.waited_ms = 0;
        let weight = weight();
        if weight != self.weight.units {
            fast.forget(&mut self.fast, self.weight);
            slow.forget(&mut self.slow, self.weight);
            (self.fast_here, self.slow_here) = Default::default();
            self.weight = Weight::new(weight);
        }
    }
}
