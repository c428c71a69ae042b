//! Pays a holder that floods with takes by its own clock: the arrival of its copies.
//!
//! Workers thin a flood as it arrives, but only by list prices. So while takes are being cut, the ledger alone splits that class,
//! and it sees takes late and in bunches. Were debts paid meanwhile, they would run out, the level would rise to a lone holder's,
//! and the first takes of each bunch would get all.
//!
//! So a *flooder*, which has used up its allowance, goes on counting as a debtor, and its payments are *held*. Each copy may use
//! those from before it arrived. A flood ends when its holder leaves some unused, or has sent nothing while others were limited.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Class, HolderId};

use crate::history::MEMORY_MS;
use crate::ledger::{Ledger, Standing, paid_in};
use crate::payment::{ALLOWANCE_MS, MOST_ARREARS_MS};
use crate::table::Id;
use crate::{Amount, Offer};

/// Each block hashes them all. Any others are paid as time passes.
const MOST_FLOODERS: usize = 1_024;
/// Seals are counted as they begin, so the first of these has yet to run its takes.
pub const SEALS_AWAITED: u8 = 2;

/// Amounts are for each unit of weight.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Flood {
    weight: u32,
    /// The payments since `paid_until_ms`.
    pub held: Amount,
    paid_until_ms: u64,
    /// What it has spent of those.
    pub advanced: Amount,
    /// Its clock is so far ahead of arrivals: the least that its copies have waited, or what is usual.
    lead_ms: u64,
    /// When its newest copy arrived.
    sent_ms: u64,
    /// It may have takes waiting, until so many more seals have passed its copies over.
    seals_awaited: u8,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Floods {
    pub flooders: BTreeMap<HolderId, Flood>,
    /// The seal of the first cut has ended. Until then credit may be a lone holder's, and only the class's own bound splits it.
    may_begin: bool,
    /// When a take was last cut.
    pub cut_ms: u64,
    /// The newest arrival of a take that has run.
    pub ran_ms: u64,
    /// The same of a flooder's copy, or one of any class that was refused or cut.
    limited_ms: u64,
    /// When a flooder's copy was last judged or run.
    pub heard_ms: u64,
    /// What was held while none was heard. Others' late copies may draw on it, as on capacity that went unused.
    pub spare: Amount,
}

fn part_of(amount: Amount, part: i64, whole: i64) -> Amount {
    if part >= whole { amount } else { (i128::from(amount) * i128::from(part) / i128::from(whole)) as Amount }
}

impl Flood {
    fn held_until(&self, at_ms: u64, now_ms: u64) -> Amount {
        let [part, whole] = [at_ms, now_ms].map(|it| it.saturating_sub(self.paid_until_ms) as i64);
        part_of(self.held, part, whole)
    }

    /// What a copy of that time may spend. It is negative if later ones have been ahead of it.
    fn credit(&self, at_ms: u64, now_ms: u64) -> Amount {
        self.held_until(at_ms, now_ms) - self.advanced
    }

    /// Moves its clock on, and returns what that pays of its debt.
    fn release(&mut self, at_ms: u64, now_ms: u64) -> Amount {
        let released = self.held_until(at_ms, now_ms);
        let spent = released.min(self.advanced);
        (self.held, self.advanced) = (self.held - released, self.advanced - spent);
        self.paid_until_ms = self.paid_until_ms.max(at_ms.min(now_ms));
        released - spent
    }
}

impl Floods {
    fn has_place_for(&self, holder: HolderId) -> bool {
        self.may_begin && self.flooders.len() < MOST_FLOODERS && !self.flooders.contains_key(&holder)
    }

    /// Others' copies were held up too, so what they have drawn comes out of what is held. Returns the arrears that are left.
    fn settle(&mut self, arrears: Amount) -> Amount {
        let held: Amount = self.flooders.values().map(|it| it.held * Amount::from(it.weight)).sum();
        let taken = arrears.clamp(0, self.spare.min(held));
        self.spare = self.spare.min(held) - taken;
        let each = taken / self.weight().max(1);
        for flood in self.flooders.values_mut() {
            let part = each.min(flood.held);
            (flood.held, flood.advanced) = (flood.held - part, flood.advanced + each - part);
        }
        arrears - taken
    }

    pub fn weight(&self) -> Amount {
        self.flooders.values().map(|it| Amount::from(it.weight)).sum()
    }

    pub fn note_seal(&mut self) {
        for flood in self.flooders.values_mut() {
            let is_passed = flood.paid_until_ms + ALLOWANCE_MS < flood.sent_ms.min(self.ran_ms);
            flood.seals_awaited = flood.seals_awaited.saturating_sub(is_passed.into());
        }
    }

    /// Returns how much of it they got.
    fn share_out(&mut self, amount: Amount) -> Amount {
        let weight = self.weight();
        let each = amount / weight.max(1);
        self.flooders.values_mut().for_each(|it| it.held += each);
        each * weight
    }

    /// Shrinks all that is held to `part` in `whole`.
    pub fn keep(&mut self, part: Amount, whole: Amount) {
        self.flooders.values_mut().for_each(|it| it.held = part_of(it.held, part, whole));
    }

    fn are_over(&self, now_ms: u64) -> bool {
        self.cut_ms + MEMORY_MS < now_ms
    }

    fn take_ended(&mut self, now_ms: u64, is_seal: bool) -> Vec<(HolderId, Flood)> {
        let (are_over, limited_ms) = (self.are_over(now_ms), self.limited_ms);
        let has_ended = |_: &HolderId, it: &mut Flood| {
            let has_takes_waiting = it.seals_awaited > 0 && it.paid_until_ms < it.sent_ms;
            let has_stopped = it.sent_ms + ALLOWANCE_MS < limited_ms && (is_seal || !has_takes_waiting);
            are_over || has_stopped || it.paid_until_ms + MEMORY_MS < now_ms
        };
        self.flooders.extract_if(.., has_ended).collect()
    }
}

impl Ledger {
    /// A copy has been refused or cut. That begins a flood if its holder, and not only its class, had little room left.
    pub fn note_limit(
        &mut self,
        &Standing { place, debt, credit, .. }: &Standing,
        offer: &Offer,
        seals_awaited: u8,
    ) {
        let Some(mut floods) = self.venue.floods.take() else { return };
        let (venue, row) = (&mut self.venue, &mut self.holders[place]);
        let sent_ms = venue.arrived_ms(offer);
        floods.limited_ms = floods.limited_ms.max(sent_ms);
        if offer.class == Class::Take && debt > 0 && floods.has_place_for(offer.holder) {
            // Credit from an idle time, or from a higher capacity, can be far more than the venue has.
            let per_ms = venue.terms.capacity_per_ms();
            let most = per_ms * MEMORY_MS as i64 / Amount::from(offer.weight);
            let credit = credit.min(most);
            let held = venue.credit(offer).min(credit + row.drawn).clamp(credit, most);
            let (weight, advanced) = (offer.weight, held - credit);
            if debt + advanced >= venue.figures[Class::Take as usize].allowance / 4 * 3
                && (credit == 0 || venue.arrears + credit * Amount::from(weight) <= per_ms * MOST_ARREARS_MS)
            {
                row.drawn += credit;
                venue.arrears += credit * Amount::from(weight);
                let lead_ms = venue.usual_ms().min(venue.now_ms - sent_ms);
                let paid_until_ms = sent_ms + lead_ms;
                floods.flooders.insert(
                    offer.holder,
                    Flood { weight, held, paid_until_ms, advanced, lead_ms, sent_ms, seals_awaited },
                );
                floods.heard_ms = venue.now_ms;
            }
        }
        venue.floods = Some(floods);
    }

    /// Pays a flooder what was held for it, and returns what that leaves unused. It keeps the least debt, and so its place
    /// among the debtors.
    fn pay_flooder(&mut self, holder: HolderId, amount: Amount) -> Amount {
        let (venue, class) = (&mut self.venue, Class::Take as usize);
        let Some(place) = self.holders.find(Id::new(holder.0, Class::Take)) else { return 0 };
        let (row, figures) = (&mut self.holders[place], &venue.figures[class]);
        let paid = amount.min(row.debt(figures) - 1);
        row.due = row.due.wrapping_sub(paid);
        venue.owed[class] -= paid * Amount::from(row.weight);
        let unused = (amount - paid) * Amount::from(row.weight);
        if unused > 0 {
            (row.clear_at, row.drawn) = (figures.paid, (row.drawn - (amount - paid)).max(0));
            venue.arrears -= unused;
        }
        unused
    }

    /// Moves a flooder's clock on to this copy, unless that would pass takes of its own that still wait. Returns the copy's
    /// credit, if the flood goes on.
    pub fn follow_flood(&mut self, offer: &Offer, is_its_turn: bool) -> Option<Amount> {
        let venue = &mut self.venue;
        let (now_ms, sent_ms) = (venue.now_ms, venue.arrived_ms(offer));
        let floods = venue.floods.as_mut()?;
        floods.ran_ms = floods.ran_ms.max(if is_its_turn { sent_ms } else { 0 });
        let flood = floods.flooders.get_mut(&offer.holder)?;
        (flood.sent_ms, floods.limited_ms) = (flood.sent_ms.max(sent_ms), floods.limited_ms.max(sent_ms));
        floods.heard_ms = now_ms;
        let is_next = is_its_turn || flood.seals_awaited == 0;
        flood.lead_ms = if is_next { flood.lead_ms.min(now_ms - sent_ms) } else { flood.lead_ms };
        let at_ms = sent_ms + flood.lead_ms;
        let released = if is_next { flood.release(at_ms, now_ms) } else { 0 };
        flood.seals_awaited = if is_its_turn { SEALS_AWAITED } else { flood.seals_awaited };
        let (credit, is_same) = (flood.credit(at_ms, now_ms), flood.weight == offer.weight);
        // Its allowance need not last from seal to seal.
        let figures = &venue.figures[Class::Take as usize];
        let needless = (figures.allowance - paid_in(ALLOWANCE_MS, figures)).max(0);
        if self.pay_flooder(offer.holder, released) == 0 && is_same {
            return Some(credit - needless);
        }
        let mut flood = self.venue.floods.as_mut()?.flooders.remove(&offer.holder)?;
        self.pay_flooder(offer.holder, flood.release(now_ms, now_ms));
        None
    }

    /// Ends the floods that have stopped. What was held for them is the other flooders', if their takes of that time have yet to run.
    pub fn review_floods(&mut self, is_seal: bool) {
        let Some(mut floods) = self.venue.floods.take() else { return };
        let (now_ms, ran_ms, mut left) = (self.venue.now_ms, floods.ran_ms, 0);
        for (holder, mut flood) in floods.take_ended(now_ms, is_seal) {
            self.pay_flooder(holder, flood.release(ran_ms + flood.lead_ms, now_ms));
            left += self.pay_flooder(holder, flood.release(now_ms, now_ms));
        }
        self.venue.arrears += floods.share_out(left);
        self.venue.arrears = floods.settle(self.venue.arrears);
        self.venue.floods = Some(Floods { may_begin: true, ..floods }).filter(|it| !it.are_over(now_ms));
    }
}
