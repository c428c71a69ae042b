//! Pays the capacity towards the debts, bounds them, and works out the figures.
//!
//! A payment waits until it is worth a quarter of a message to each debtor, or else for 50 ms, and then most of them are
//! [parked](crate::debtors). So its work is in proportion to what the venue is sent, however many holders there are.

use tidewater_types::{Class, HolderId};

use crate::census::Period;
use crate::debtors::{Debtors, fill};
use crate::history::MEMORY_MS;
use crate::keys::OWNERS_STEPS;
use crate::ledger::Ledger;
use crate::{Amount, Figures, Terms, UNIT, price, quiet, tiny};

/// A holder may owe so much of the level.
pub const ALLOWANCE_MS: u64 = 100;
const LONGEST_WAIT_MS: u64 = 50;
/// A class's budget follows what the others leave over about this time.
const BUDGET_MS: i64 = 25;
const FLOORED_MS: i64 = 1_000;
/// Arrears are paid over about this time, and unused capacity is forgotten over it.
const ARREARS_MS: i64 = 500;
/// They take one in so many parts of the capacity at most, or the level would fall on holders that had drawn nothing.
const INSTALMENT_PARTS: i64 = 12;
/// More are forgiven.
pub const MOST_ARREARS_MS: i64 = ARREARS_MS * 2 / 5;
pub const MOST_SPARE_MS: i64 = 1_000;
/// Until so much more than the capacity has been offered, or this time's worth if that is less, each holder has the allowance
/// of one that is alone. That costs a small venue little to run.
const CHEAP_EXCESS: Amount = 20_000 * UNIT;
const CHEAP_EXCESS_MS: i64 = 200;
/// No more is remembered. It outlasts the gap between pulses.
const MOST_EXCESS_MS: i64 = 1_200;
/// A row that has not been seen for so many periods has nothing left that a verdict could read.
const IDLE_PERIODS: u64 = 4;
/// A debt of so many marks takes a second or more to pay, and may be parked.
const PARKED_MARKS: Amount = 8;

/// Takes spend only at seals, so their allowance must last from one to the next.
fn allowance_ms(terms: &Terms, block_ms: u64, class: Class) -> u64 {
    let block_ms = block_ms.max(terms.stall_ms() / 4);
    if class == Class::Take { ALLOWANCE_MS.max(block_ms) } else { ALLOWANCE_MS }
}

/// A class may owe a quarter more than its holders' allowances add up to when all are busy.
pub fn most_owed(terms: &Terms, block_ms: u64, class: Class, budget_per_ms: Amount) -> Amount {
    budget_per_ms * allowance_ms(terms, block_ms, class) as i64 / 4 * 5
}

pub fn idle_figures(terms: &Terms) -> [Figures; 4] {
    let per_ms = terms.capacity_per_ms();
    Class::ALL.map(|class| Figures {
        level_per_ms: per_ms,
        floor_per_ms: terms.guarantee_of(class, per_ms),
        allowance: per_ms * allowance_ms(terms, 0, class) as i64,
        budget_per_ms: per_ms,
        ..Figures::default()
    })
}

impl Ledger {
    pub fn advance(&mut self, now_ms: u64, terms: Terms) {
        let (venue, now) = (&mut self.venue, Period::at(now_ms));
        let (before_per_ms, per_ms) = (venue.terms.capacity_per_ms(), terms.capacity_per_ms());
        let served = per_ms * (now_ms - venue.now_ms).min(MEMORY_MS) as i64;
        venue.excess = (venue.excess - served).clamp(0, per_ms * MOST_EXCESS_MS);
        let cheap = if venue.has_room { CHEAP_EXCESS.min(per_ms * CHEAP_EXCESS_MS) } else { 0 };
        // A flooder takes all that it is given. That runs on credit, so the excess does not show it.
        venue.has_room = venue.excess <= cheap && !(terms.flood_leaves_no_room && venue.has_flooders());
        (venue.now_ms, venue.terms) = (now_ms, terms);
        venue.history.note_capacity(now_ms, before_per_ms, per_ms);
        if per_ms < before_per_ms {
            // The machines could not have run what went unused of the old capacity.
            venue.arrears = venue.arrears.max(0);
            venue.floods.iter_mut().for_each(|it| it.keep(per_ms, before_per_ms));
        }
        for (class, figures) in Class::ALL.into_iter().zip(&mut venue.figures) {
            figures.crowd = venue.crowds[class as usize].total(now);
            figures.floor_per_ms = terms.guarantee_of(class, per_ms) / figures.crowd.max(1) as i64;
            figures.budget_per_ms = figures.budget_per_ms.clamp(terms.guarantee_of(class, per_ms), per_ms);
        }
        if terms.is_cause_to_wake((venue.owed.iter().sum::<Amount>() / UNIT) as u64) {
            venue.busy_ms = now_ms;
        }
        let span_ms = (now_ms - venue.history.paid_until_ms()).min(MEMORY_MS);
        let debtors = self.debtors.iter().map(Debtors::count).sum::<usize>() as i64;
        if span_ms >= LONGEST_WAIT_MS || per_ms * span_ms as i64 > debtors * UNIT / 4 {
            self.pay(span_ms as i64);
        }
        self.venue.gives_credit = self.venue.arrears < per_ms * MOST_ARREARS_MS / 4 * 3;
        let figures = &self.venue.figures;
        self.holders.forget(now_ms, |id, row| {
            let (figures, is_idle) = (&figures[id.class()], now.since(row.seen) >= IDLE_PERIODS);
            let is_quiet = is_idle || row.counts.total() < quiet::most_cost(figures).into();
            (is_quiet && row.debt(figures) <= 0).then(|| if is_idle { 0 } else { quiet::note(row.seen, 0) })
        });
        self.keys.forget(now_ms, |id, key| {
            let owes = key.debt(&figures[id.class()]) > 0;
            (now.since(key.seen) >= IDLE_PERIODS && !owes).then_some(0)
        });
    }

    fn pay(&mut self, span_ms: i64) {
        self.venue.note_lead(span_ms);
        self.review_floods(false);
        let venue = &mut self.venue;
        let (per_ms, mut owed) = (venue.terms.capacity_per_ms(), venue.owed);
        if venue.has_flooders() {
            owed[Class::Take as usize] += per_ms * span_ms;
        }
        venue.arrears = venue.arrears.clamp(-per_ms * MOST_SPARE_MS, per_ms * MOST_ARREARS_MS);
        let owed_in_all = owed.iter().sum::<Amount>();
        let instalment =
            (venue.arrears / ARREARS_MS).min(per_ms / INSTALMENT_PARTS) * span_ms.min(ARREARS_MS);
        let pot = (per_ms + if venue.lags() { per_ms / 8 } else { 0 }) * span_ms - instalment.max(0);
        // Unused capacity is forgotten no faster than capacity is used, so a stall's is all there at its end.
        venue.arrears -= instalment.max(-owed_in_all) + (pot - owed_in_all).max(0);
        // The floors of a large crowd can come to more than their class's guarantee. The other classes must then make room.
        let percents = std::array::from_fn(|class| {
            let floored = &mut venue.floored[class];
            *floored -= *floored / FLOORED_MS * span_ms.min(FLOORED_MS);
            (*floored / (per_ms * (FLOORED_MS / 100))).clamp(1, 100).max(venue.terms.budgets.0[class].into())
        });
        for class in Class::ALL {
            self.pay_class(class, span_ms, left_by_others(percents, class, pot, owed));
        }
        let venue = &mut self.venue;
        venue.history.note_payment(venue.now_ms, venue.figures.map(|figures| figures.paid));
    }

    fn pay_class(&mut self, class: Class, span_ms: i64, supply: Amount) {
        let is_held_back = self.venue.holds_back(class);
        let Self { venue, holders, scratch: debts, .. } = self;
        let (figures, debtors) = (&mut venue.figures[class as usize], &mut self.debtors[class as usize]);
        figures.budget_per_ms +=
            (supply / span_ms - figures.budget_per_ms) / BUDGET_MS * span_ms.min(BUDGET_MS);
        venue.are_tiny[class as usize] = tiny::are_tiny(debtors.count(), figures);
        let supply = if is_held_back { supply / 4 * 3 } else { supply };
        let first = venue.quiet_owed[class as usize].min(supply);
        venue.quiet_owed[class as usize] -= first;
        venue.drawn[class as usize] = (venue.drawn[class as usize].min(venue.arrears) - supply).max(0);
        let most_owed = most_owed(&venue.terms, venue.block_ms, class, figures.budget_per_ms);
        debtors.read(most_owed.max(supply - first), holders, figures, debts);
        let mut flooders = venue.floods.as_mut().filter(|_| class == Class::Take).map(|it| &mut it.flooders);
        // A flooder takes all that it is given.
        let wants = flooders.as_ref().map(|flooders| {
            let floods = |place| flooders.contains_key(&HolderId(holders.id(place).number()));
            let want = |(&place, &(debt, weight))| (if floods(place) { Amount::MAX } else { debt }, weight);
            Vec::from_iter(debtors.listed.iter().zip(&debts[1..]).map(want).chain([debts[0]]))
        });
        let wants = wants.as_ref().unwrap_or(debts);
        let (each, allowance_ms) =
            (fill(supply - first, wants), allowance_ms(&venue.terms, venue.block_ms, class) as i64);
        if wants.iter().any(|&(debt, _)| debt > each) {
            // What does not divide among the weights is kept for the next payment.
            let spent: Amount = wants.iter().map(|&(debt, weight)| debt.min(each) * weight).sum();
            venue.quiet_owed[class as usize] -= supply - first - spent;
        }
        figures.is_limiting = debts.iter().any(|&(debt, weight)| weight > 0 && debt >= figures.allowance);

        // The largest debts are cut to the *mark*, at which the class owes the most that it may. Or else a crowd that joins
        // would take the old level, and an old debt would shut its holder out at the new.
        let mark = fill(most_owed, debts);
        let lately = venue.history.paid_since(class, venue.now_ms.saturating_sub(allowance_ms as u64))
            + each / span_ms * span_ms.min(allowance_ms);
        figures.allowance = lately.min(fill(figures.budget_per_ms * allowance_ms, debts));
        figures.level_per_ms = (figures.allowance / allowance_ms).max(1);
        let kept =
            mark.clamp(figures.allowance + OWNERS_STEPS * (figures.allowance / 10), 2 * figures.allowance);

        figures.paid = figures.paid.wrapping_add(each);
        let Debtors { listed, parked } = debtors;
        parked.pay(each);
        let (mut debts, mut owed) = (debts[1..].iter(), venue.quiet_owed[class as usize] + parked.owed);
        listed.retain(|&place| {
            let &(mut debt, weight) = debts.next().expect("each debtor has a debt");
            let least_overdraft = || price(2 + OWNERS_STEPS as u32, weight as u32);
            let (mut kept, mut is_flooder) = (kept, false);
            if let Some(flood) =
                flooders.as_mut().and_then(|it| it.get_mut(&HolderId(holders.id(place).number())))
            {
                (flood.held, debt) = (flood.held + each, debt + each);
                holders[place].due = holders[place].due.wrapping_add(each);
                (kept, is_flooder) = (kept + flood.held, true);
            }
            if debt > kept && debt > kept + least_overdraft() {
                let overdraft = least_overdraft() + holders[place].large_debt(venue.now_ms, figures);
                if debt > kept + overdraft {
                    debt = kept + overdraft;
                    holders[place].due = figures.paid.wrapping_add(debt - each);
                }
            }
            owed += (debt - each).max(0) * weight;
            // A larger one may have to be cut.
            let is_parked = !is_flooder
                && debt - each > mark.saturating_mul(PARKED_MARKS)
                && debt - each <= least_overdraft();
            if is_parked {
                parked.add(place, holders, figures);
            }
            debt > each && !is_parked
        });
        (figures.owed, venue.owed[class as usize]) = (owed, owed);
        let due_ms = venue.now_ms.saturating_sub(venue.usual_ms());
        if let Some(floods) = venue.floods.as_mut().filter(|_| class == Class::Take) {
            let unheard_ms = due_ms.saturating_sub(floods.heard_ms).min(span_ms as u64) as i64;
            floods.spare += each * floods.weight() / span_ms * unheard_ms;
        }
    }
}

/// What a class could have of the pot, if each of the others takes no more than it owes.
fn left_by_others(percents: [i64; 4], class: Class, mut pot: Amount, owed: [Amount; 4]) -> Amount {
    let mut others = [1, 2, 3].map(|step| (class as usize + step) % 4);
    others.sort_by_key(|&other| owed[other] / percents[other]);
    let mut claims: i64 = percents.iter().sum();
    for other in others {
        pot -= owed[other].min(pot / claims * percents[other]);
        claims -= percents[other];
    }
    pot
}
