//! The ledger while it is awake: its rows, and its verdicts.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Class, codec};
use xxhash_rust::xxh3::xxh3_128;

use crate::census::{Census, Period};
use crate::counts::Counts;
use crate::debtors::{Debt, Debtors, ListNumber};
use crate::floods::{Floods, SEALS_AWAITED};
use crate::history::{History, MEMORY_MS};
use crate::keys::{KeyRow, Part, Rivals, overdraft};
use crate::payment::{ALLOWANCE_MS, MOST_SPARE_MS, idle_figures, most_owed};
use crate::table::{Id, Place, Table};
use crate::{Amount, Figures, Offer, Terms, Throttle, UNIT, is_exempt, price, quiet, tiny};

/// An older copy does not put its holder in the crowd, where it would stay for longer than the contract counts it.
const CROWD_MS: u64 = 900;
const LONGEST_RETRY_MS: i64 = 10_000;
/// A holder may owe so many large messages: a flooding agent's, a quiet one's and its owner's.
const MOST_LARGE: u64 = 3;
/// Credit keeps a debt at one in so many parts of the allowance. The rest stays free for the copies that come in time.
pub const CREDIT_KEEPS_DEBT_AT: Amount = 5;

/// One holder in one class.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Row {
    /// Its debt ends when [`Figures::paid`] reaches this, so a payment need not write to it.
    pub due: Amount,
    pub weight: u32,
    /// When its largest recent message is paid for, at the level at which it ran.
    pub large_until_ms: u64,
    /// How long that takes if no other key goes ahead of it.
    large_ms: u64,
    /// The most credit that a recent copy had. It runs down as `due` does.
    credit_due: Amount,
    /// What it has used of that. It gets it back as it leaves its share unused.
    pub drawn: Amount,
    /// [`Figures::paid`] when it last owed nothing. It has left no later payment unused.
    pub clear_at: Amount,
    pub seen: Period,
    pub counts: Counts,
    pub rivals: Rivals,
    /// Or 0.
    #[borsh(skip)]
    pub parked_in: ListNumber,
}

impl Row {
    /// For each unit of weight. If it is negative, the holder could have been paid so much more.
    #[inline]
    pub fn debt(&self, figures: &Figures) -> Amount {
        self.due.wrapping_sub(figures.paid)
    }

    /// The copies of a backlog come in any order, so each has the credit of the oldest. Returns that.
    #[inline]
    pub fn note_credit(&mut self, own_credit: Amount, paid: Amount) -> Amount {
        let most_credit = self.credit_due.wrapping_sub(paid).max(own_credit);
        self.credit_due = paid.wrapping_add(most_credit);
        most_credit
    }

    /// What is left to pay of its largest recent message.
    #[inline]
    pub fn large_debt(&self, now_ms: u64, figures: &Figures) -> Amount {
        paid_in(self.large_until_ms.saturating_sub(now_ms), figures)
    }
}

/// What the level pays in that time.
#[inline]
pub fn paid_in(span_ms: u64, figures: &Figures) -> Amount {
    figures.level_per_ms.saturating_mul(span_ms as i64).min(Amount::MAX / 4)
}

/// All but the rows.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Venue {
    // These change only between commits.
    pub now_ms: u64,
    pub terms: Terms,
    pub figures: [Figures; 4],
    pub history: History,
    /// When it last had cause to be awake.
    pub busy_ms: u64,
    /// The last seal, and how long blocks have lately been.
    pub sealed_ms: Option<u64>,
    pub block_ms: u64,
    /// The arrears have room.
    pub gives_credit: bool,
    /// The `excess` is so small that it may be only a stall on the way in.
    pub has_room: bool,

    // Sums.
    pub owed: [Amount; 4],
    /// The part of that which is in no row, less what has been paid and is in none yet.
    pub quiet_owed: [Amount; 4],
    /// What the class drew on credit, less what its budget would have paid since.
    pub drawn: [Amount; 4],
    /// What ran only for its floor, fading over a second.
    pub floored: [Amount; 4],
    pub crowds: [Census; 4],
    /// What copies have drawn on payments from before they were judged, less the capacity that went unused lately.
    pub arrears: Amount,
    /// An imagined queue of all that was offered, but for what ran on credit, served at the capacity.
    pub excess: Amount,

    // Rules 4 had none of these, so they are encoded apart.
    /// By class.
    #[borsh(skip)]
    pub are_tiny: [bool; 4],
    /// While any are: how much more than the capacity has run.
    #[borsh(skip)]
    pub lead: Amount,
    /// Only while takes are being cut.
    #[borsh(skip)]
    pub floods: Option<Floods>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
#[borsh(init = list_debtors)]
pub struct Ledger {
    pub venue: Venue,
    pub holders: Table<Row>,
    pub keys: Table<KeyRow>,
    /// By class.
    #[borsh(skip)]
    pub debtors: [Debtors; 4],
    #[borsh(skip)]
    pub scratch: Vec<Debt>,
}

/// Where a copy's holder and key stand.
pub struct Standing {
    pub place: Place,
    pub debt: Amount,
    /// What the copy may use of the payments from while it waited.
    pub credit: Amount,
    key: Option<Place>,
    /// `None` if its key has no rival.
    part: Option<Part>,
    /// Its credit is then of what is held for it.
    is_flooder: bool,
}

impl Venue {
    /// What rules 5 add to the encoding, if anything.
    pub fn additions(&self) -> Option<impl BorshSerialize> {
        (self.are_tiny != [false; 4] || self.lead != 0 || self.floods.is_some()).then_some((
            self.are_tiny,
            self.lead,
            &self.floods,
        ))
    }

    pub fn has_flooders(&self) -> bool {
        self.floods.as_ref().is_some_and(|it| !it.flooders.is_empty())
    }

    /// The latest that a copy can have arrived.
    #[inline]
    fn stamp_ms(&self, offer: &Offer) -> u64 {
        offer.stamp_ms.min(self.now_ms)
    }

    /// The earliest that it can have arrived. It is counted at this time, since that can only help its holder.
    #[inline]
    pub fn arrived_ms(&self, offer: &Offer) -> u64 {
        self.stamp_ms(offer).saturating_sub(offer.waited_ms.into())
    }

    #[inline]
    fn age_ms(&self, offer: &Offer) -> u64 {
        self.now_ms - self.arrived_ms(offer)
    }

    #[inline]
    pub fn is_of_the_crowd(&self, offer: &Offer) -> bool {
        !offer.is_pull && self.age_ms(offer) < CROWD_MS
    }

    /// How long a copy may take to be judged, and be in time.
    #[inline]
    pub fn usual_ms(&self) -> u64 {
        self.terms.stall_ms() / 5
    }

    /// What its holder could have been paid while it waited for longer than is usual. The heavy lanes also wait
    /// because the machines are full, and such a backlog is just what must be refused.
    #[inline]
    pub fn credit(&self, offer: &Offer) -> Amount {
        self.credited_from_ms(offer).map_or(0, |at_ms| self.history.paid_since(offer.class, at_ms))
    }

    /// The same, and quicker for a copy as late as the last.
    #[inline(always)]
    pub fn credit_again(&mut self, offer: &Offer) -> Amount {
        self.credited_from_ms(offer).map_or(0, |at_ms| self.history.paid_since_again(offer.class, at_ms))
    }

    #[inline(always)]
    fn credited_from_ms(&self, offer: &Offer) -> Option<u64> {
        let usual_ms = self.usual_ms() + if offer.class == Class::Take { self.block_ms } else { 0 };
        match self.age_ms(offer).min(MEMORY_MS).saturating_sub(usual_ms) {
            0 => None,
            _ if !self.gives_credit => None,
            _ if offer.is_heavy && self.arrears >= self.floods.as_ref().map_or(0, |it| it.spare) => None,
            late_ms => Some(self.now_ms - late_ms),
        }
    }

    /// The other half of the time for a cancel is for the refusal's way back. One that lay unread for all that time met a fault.
    #[inline]
    fn is_too_old_to_refuse(&self, offer: &Offer) -> bool {
        let is_urgent = matches!(offer.class, Class::Exit | Class::Cancel)
            && u64::from(offer.waited_ms) < self.terms.stall_ms();
        self.age_ms(offer) > if is_urgent { self.terms.stall_ms() / 2 } else { MEMORY_MS }
    }

    #[inline]
    fn floor_room(&self, counts: &Counts, offer: &Offer, crowd: u64) -> i64 {
        if offer.is_pull {
            return -1;
        }
        let capacity_per_ms = self.history.capacity_per_ms(self.arrived_ms(offer));
        let guarantee = self.terms.guarantee_of(offer.class, capacity_per_ms) as u64;
        let weight = u64::from(offer.weight);
        let crowd = crowd.max(weight);
        let per_ms = (u128::from(guarantee) * u128::from(weight)).div_ceil(crowd.into()) as Amount;
        let (room, arrived_ms) = (counts.room(self.stamp_ms(offer), per_ms), self.arrived_ms(offer));
        // What its holder sent while it lay unread may have overtaken it.
        if offer.waited_ms > 0 && counts.remembers(arrived_ms) {
            room.max(counts.room(arrived_ms, per_ms))
        } else {
            room
        }
    }
}

impl Ledger {
    pub fn new(now_ms: u64, terms: Terms) -> Self {
        let (owed, crowds, holders, keys, debtors, scratch) = Default::default();
        let venue = Venue {
            now_ms,
            terms,
            figures: idle_figures(&terms),
            history: History::new(now_ms, terms.capacity_per_ms()),
            busy_ms: now_ms,
            sealed_ms: None,
            block_ms: 0,
            gives_credit: true,
            has_room: true,
            excess: 0,
            owed,
            quiet_owed: [0; 4],
            drawn: [0; 4],
            floored: [0; 4],
            crowds,
            are_tiny: [false; 4],
            lead: 0,
            floods: None,
            arrears: -terms.capacity_per_ms() * MOST_SPARE_MS,
        };
        Self { venue, holders, keys, debtors, scratch }
    }

    fn list_debtors(&mut self) {
        for (id, place, row) in self.holders.iter() {
            if row.debt(&self.venue.figures[id.class()]) > 0 {
                self.debtors[id.class()].listed.push(place);
            }
        }
    }

    #[inline(always)]
    pub fn judge(&mut self, offer: &Offer) -> Result<(), Throttle> {
        if self.charge_if_shallow(offer) { Ok(()) } else { self.judge_in_full(offer) }
    }

    #[inline(never)]
    pub fn judge_in_full(&mut self, offer: &Offer) -> Result<(), Throttle> {
        if offer.is_pull || self.venue.is_of_the_crowd(offer) && self.charge_if_quiet(offer) {
            return Ok(());
        }
        let standing = self.look_up(offer);
        let uncounted = if offer.is_repeat { offer.cost } else { 0 };
        self.count(&standing, offer, offer.cost - uncounted);
        let (venue, room) = (&self.venue, self.share_room(&standing, offer));
        let figures = &venue.figures[offer.class as usize];
        let waits = venue.holds_back(offer.class)
            && standing.debt > 0
            && tiny::is_tiny(price(1, offer.weight), figures)
            && standing.part.is_none_or(|it| it.steps == 0);
        let runs = room > 0 && !waits
            || venue.has_room
                && !standing.is_flooder
                && standing.debt
                    < venue.terms.capacity_per_ms() * ALLOWANCE_MS as i64 / Amount::from(offer.weight)
            || offer.cost == 1 && standing.part.is_some_and(|part| part.is_clear_owner)
            || offer.sender.0 == offer.holder.0 && standing.part.is_some_and(|part| part.is_quiet)
            || is_exempt(offer.sender, offer.class)
            || venue.is_too_old_to_refuse(offer);
        if runs
            || venue.floor_room(&self.holders[standing.place].counts, offer, figures.crowd)
                >= uncounted.into()
        {
            self.venue.floored[offer.class as usize] += if runs { 0 } else { price(offer.cost, 1) };
            self.count(&standing, offer, uncounted);
            self.add_debt(&standing, offer, offer.cost);
            return Ok(());
        }
        if let Some(at) = standing.key {
            self.keys[at].is_flooding = true;
        }
        let per_ms = figures.level_per_ms.max(figures.floor_per_ms).saturating_mul(offer.weight.into());
        // Its worker has counted this one as passed.
        let least = if venue.terms.waits_a_message { price(1, offer.weight) } else { 0 };
        let throttle = Throttle {
            rate_per_s: (per_ms.min(venue.terms.capacity_per_ms()) * 1_000 / UNIT).max(1) as u32,
            retry_after_ms: (1 + (-room).max(least) / figures.level_per_ms).min(LONGEST_RETRY_MS) as u32,
        };
        self.note_limit(&standing, offer, 0);
        Err(throttle)
    }

    pub fn note_cut(&mut self, offer: &Offer) {
        let arrived_ms = self.venue.arrived_ms(offer);
        let floods = self.venue.floods.get_or_insert_default();
        (floods.cut_ms, floods.ran_ms) = (self.venue.now_ms, floods.ran_ms.max(arrived_ms));
        let standing = self.look_up(offer);
        self.note_limit(&standing, offer, SEALS_AWAITED);
    }

    pub fn charge(&mut self, offer: &Offer, cost: u32) {
        let standing = self.look_up(offer);
        self.count(&standing, offer, cost);
        self.add_debt(&standing, offer, cost);
    }

    pub fn charge_unsent(&mut self, offer: &Offer, cost: u32) {
        let standing = self.look_up(offer);
        self.add_debt(&standing, offer, cost);
    }

    /// The floor is for what a holder sends, and so gives it none.
    pub fn has_share(&mut self, offer: &Offer) -> bool {
        self.look_up_if_known(offer).is_none_or(|standing| self.share_room(&standing, offer) > 0)
    }

    fn look_up_if_known(&mut self, offer: &Offer) -> Option<Standing> {
        self.holders.get(Id::new(offer.holder.0, offer.class)).is_some().then(|| self.look_up(offer))
    }

    pub fn room(&mut self, offer: &Offer) -> u32 {
        let class = offer.class as usize;
        if offer.class == Class::Take {
            self.follow_flood(offer, true);
        }
        let mut standing = self.look_up_if_known(offer);
        if let Some(it) = standing.as_mut().filter(|it| !it.is_flooder) {
            // What was paid while it waited is for the takes that came meanwhile, other holders' among them.
            let later = self.venue.credit(offer);
            it.credit = (it.credit - later).max(-self.holders[it.place].drawn);
        }
        let (venue, figures) = (&self.venue, &self.venue.figures[class]);
        let (room, counts) = match standing {
            Some(standing) => (self.share_room(&standing, offer), self.holders[standing.place].counts),
            None => (figures.allowance + price(1, offer.weight) + venue.credit(offer), Counts::default()),
        };
        // Until the next payment, each of a crowd that comes at once has the allowance of a holder that is alone.
        let left = most_owed(&venue.terms, venue.block_ms, offer.class, figures.budget_per_ms)
            - venue.owed[class]
            - venue.arrears.clamp(0, venue.drawn[class]);
        let share = room.saturating_mul(offer.weight.into()).min(left) / UNIT;
        let crowd = venue.crowds[class].total(Period::at(venue.now_ms));
        share.max(venue.floor_room(&counts, offer, crowd)).clamp(0, u32::MAX.into()) as u32
    }

    /// Finds the copy's rows, and notes that its holder and its key have been seen.
    #[inline(always)]
    fn look_up(&mut self, offer: &Offer) -> Standing {
        let may_flood = offer.class == Class::Take && self.venue.floods.is_some();
        let held = if may_flood { self.follow_flood(offer, false) } else { None };
        let Self { venue, holders, keys, debtors, .. } = self;
        let own_credit = if held.is_some() { 0 } else { venue.credit_again(offer) };
        let (figures, now) = (&venue.figures[offer.class as usize], Period::at(venue.now_ms));
        let id = Id::new(offer.holder.0, offer.class);
        let note = holders.note(id);
        let place = holders.find_or_add(id, venue.now_ms, || {
            let (seen, (counts, rivals)) = (quiet::last_seen(note.unwrap_or(0), now), Default::default());
            let (due, weight) = (figures.paid, offer.weight);
            Row {
                due,
                weight,
                large_until_ms: 0,
                large_ms: 0,
                credit_due: due,
                drawn: 0,
                clear_at: due,
                seen,
                counts,
                rivals,
                parked_in: 0,
            }
        });
        if may_flood || holders[place].weight != offer.weight {
            debtors[offer.class as usize].unpark(place, holders, figures);
        }
        let row = &mut holders[place];
        if row.weight != offer.weight {
            let owed = row.debt(figures).max(0) as u64 * u64::from(row.weight);
            row.due = figures.paid.wrapping_add(owed.div_ceil(offer.weight.into()) as Amount);
            row.weight = offer.weight;
        }
        if venue.is_of_the_crowd(offer) {
            venue.crowds[offer.class as usize].note(now, &mut row.seen, offer.weight);
        }
        let (debt, unused) = (row.debt(figures).max(0), -row.debt(figures).min(0));
        (row.due, row.drawn) = (figures.paid.wrapping_add(debt), (row.drawn - unused).max(0));
        let most_credit = row.note_credit(own_credit, figures.paid);
        row.clear_at = if debt == 0 { figures.paid } else { row.clear_at };
        let used = figures.paid.wrapping_sub(row.clear_at).clamp(0, most_credit) + row.drawn;
        let credit = if own_credit > 0 { (most_credit - used).max(0) } else { 0 };
        let is_owner = offer.sender.0 == offer.holder.0;
        row.rivals.note_sender(now, is_owner);
        let (mut key, mut part, depth) =
            (None, None, debt + price(offer.cost.saturating_sub(1), offer.weight));
        if row.rivals.had_agents() && depth - held.unwrap_or(0).min(0) > figures.allowance / 2 {
            let at =
                keys.find_or_add(Id::new(offer.sender.0, offer.class), venue.now_ms, || KeyRow::new(figures));
            (key, part) = (Some(at), row.rivals.note(now, &mut keys[at], is_owner, figures));
        }
        Standing { place, debt, credit: held.unwrap_or(credit), key, part, is_flooder: held.is_some() }
    }

    /// How far the holder's debt is below what this key may take it to.
    #[inline(always)]
    fn share_room(&self, standing: &Standing, offer: &Offer) -> Amount {
        let (figures, one) = (&self.venue.figures[offer.class as usize], price(1, offer.weight));
        let room =
            figures.allowance + one - tiny::stagger(offer, one, figures) + standing.credit - standing.debt;
        let Some(Part { steps: steps @ 1.., is_quiet, .. }) = standing.part else { return room };
        let (row, own) = (&self.holders[standing.place], price(offer.cost, offer.weight));
        let left = row.large_debt(self.venue.now_ms, figures);
        // The owner stays a message ahead of a quiet agent.
        let ahead = overdraft(if left > 0 { paid_in(row.large_ms, figures) } else { 0 }, own, is_quiet)
            + (steps - 1) * one;
        room + steps * (one + figures.allowance / 10) + ahead
    }

    #[inline(always)]
    fn count(&mut self, standing: &Standing, offer: &Offer, cost: u32) {
        self.venue.excess += price(cost, 1);
        if cost > 0 && !offer.is_pull {
            self.holders[standing.place].counts.add(self.venue.arrived_ms(offer), cost);
        }
    }

    #[inline(always)]
    fn add_debt(
        &mut self,
        &Standing { place, debt, credit, key, part, is_flooder }: &Standing,
        offer: &Offer,
        cost: u32,
    ) {
        let (price, venue, class) = (self.venue.price(offer, cost), &mut self.venue, offer.class as usize);
        self.debtors[class].unpark(place, &mut self.holders, &venue.figures[class]);
        let (row, figures) = (&mut self.holders[place], &venue.figures[class]);
        let drawn = (debt + price - figures.allowance / CREDIT_KEEPS_DEBT_AT).min(price).min(credit).max(0);
        row.due = row.due.wrapping_add(price - drawn);
        venue.owed[class] += (price - drawn) * Amount::from(offer.weight);
        if is_flooder
            && let Some(flood) = venue.floods.as_mut().and_then(|it| it.flooders.get_mut(&offer.holder))
        {
            flood.advanced += drawn;
        } else {
            row.drawn += drawn;
            venue.arrears += drawn * Amount::from(offer.weight);
            venue.drawn[class] += drawn * Amount::from(offer.weight);
        }
        venue.excess -= drawn * Amount::from(offer.weight);
        if debt == 0 && price > drawn {
            self.debtors[class].listed.push(place);
        }
        let goes_ahead = part.is_some_and(|part| part.steps > 0) && row.large_until_ms > venue.now_ms;
        let (own_ms, left_ms) = (
            || (price as u64).div_ceil(figures.level_per_ms as u64),
            row.large_until_ms.saturating_sub(venue.now_ms),
        );
        let (is_quiet, is_beyond) =
            (part.is_some_and(|part| part.is_quiet), debt > figures.allowance + credit);
        if (left_ms > 0 || is_quiet) && is_beyond {
            // Or else the next payment would forgive it.
            row.large_ms = own_ms().max(if left_ms > 0 { row.large_ms } else { 0 });
            let most_ms = if is_quiet { MOST_LARGE * row.large_ms + ALLOWANCE_MS } else { row.large_ms };
            row.large_until_ms = venue.now_ms.saturating_add((left_ms + own_ms()).min(most_ms).max(left_ms));
        } else if cost > 1 || goes_ahead {
            let own_ms = own_ms();
            row.large_ms = if own_ms >= left_ms { own_ms } else { row.large_ms };
            let left_ms = if goes_ahead { (left_ms + own_ms).min(row.large_ms) } else { left_ms.max(own_ms) };
            row.large_until_ms = venue.now_ms.saturating_add(left_ms);
        }
        if let Some((at, part)) = key.zip(part) {
            self.keys[at].charge(price, part, figures);
        }
    }

    pub fn figures(&self) -> [Figures; 4] {
        self.venue.figures
    }

    pub fn calm_ms(&self) -> u64 {
        self.venue.now_ms - self.venue.busy_ms
    }

    pub fn rows(&self) -> usize {
        self.holders.len() + self.keys.len()
    }

    pub fn checksum(&mut self) -> u128 {
        let mut bytes = codec::encode(&(&self.venue, self.holders.checksum(), self.keys.checksum()));
        self.venue.additions().inspect(|it| codec::append(&mut bytes, it));
        xxh3_128(&bytes)
    }
}
