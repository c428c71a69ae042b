//! The rows of one class whose debt is above 0, kept so that a payment need not read them all.
//!
//! The lower the capacity, the longer a debt lasts, until every holder has one. If each payment read each debtor, a venue that
//! lowers its capacity because it is too slow would get more work by it. So small debts that no payment will end soon are
//! *parked*, in the order of their ends, and count as one. Which are parked changes no result.

use std::collections::BTreeSet;

use tidewater_types::cache::prefetch;

use crate::ledger::Row;
use crate::table::{Place, Table};
use crate::{Amount, Figures};

/// So many rows are loaded before any is read, so that their cache misses overlap.
const TOGETHER: usize = 128;

/// What a holder owes for each unit of its weight, and that weight.
pub type Debt = (Amount, i64);

#[derive(Clone, Default)]
pub struct Debtors {
    /// Those that each payment reads.
    pub listed: Vec<Place>,
    pub parked: Parked,
}

#[derive(Clone, Default)]
pub struct Parked {
    /// By what `paid` must reach to end the debt.
    ends: BTreeSet<(i128, Place)>,
    /// As [`Figures::paid`], but it does not wrap.
    paid: i128,
    weight: i64,
    pub owed: Amount,
}

impl Parked {
    pub fn add(&mut self, place: Place, row: &mut Row, figures: &Figures) {
        let (debt, weight) = (row.debt(figures), i64::from(row.weight));
        self.ends.insert((self.paid + i128::from(debt), place));
        (self.weight, self.owed, row.is_parked) = (self.weight + weight, self.owed + debt * weight, true);
    }

    pub fn pay(&mut self, each: Amount) {
        (self.paid, self.owed) = (self.paid + i128::from(each), self.owed - each * self.weight);
    }

    /// At any level below the least of them, this does what they all would. Its weight is 0 if there are none.
    fn as_one(&self) -> Debt {
        (self.ends.last().map_or(0, |(end, _)| (end - self.paid) as Amount), self.weight)
    }

    fn first_within(&self, level: Amount) -> Option<Place> {
        self.ends.first().filter(|(end, _)| end - self.paid <= level.into()).map(|&(_, place)| place)
    }
}

impl Debtors {
    pub fn count(&self) -> usize {
        self.listed.len() + self.parked.ends.len()
    }

    /// Must come before any change to a parked row's debt or weight.
    #[cold]
    pub fn unpark(&mut self, place: Place, row: &mut Row, figures: &Figures) {
        let (parked, debt, weight) = (&mut self.parked, row.debt(figures), i64::from(row.weight));
        assert!(parked.ends.remove(&(parked.paid + i128::from(debt), place)), "a parked debt has changed");
        (parked.weight, parked.owed) = (parked.weight - weight, parked.owed - debt * weight);
        row.is_parked = false;
        self.listed.push(place);
    }

    /// Sets `debts` to the parked ones as one, and then each that is listed. No supply up to `most` ends a parked one.
    pub fn read(&mut self, most: Amount, rows: &mut Table<Row>, figures: &Figures, debts: &mut Vec<Debt>) {
        debts.clear();
        debts.push(Debt::default());
        loop {
            debts[0] = self.parked.as_one();
            for places in self.listed[debts.len() - 1..].chunks(TOGETHER) {
                let rows = places.iter().map(|&place| &rows[place]);
                rows.clone().for_each(|row| _ = (prefetch(&row.due), prefetch(&row.weight)));
                debts.extend(rows.map(|row| (row.debt(figures), row.weight.into())));
            }
            let level = if self.parked.ends.is_empty() { 0 } else { fill(most, debts) };
            while let Some(place) = self.parked.first_within(level) {
                self.unpark(place, &mut rows[place], figures);
            }
            if self.listed.len() < debts.len() {
                return;
            }
        }
    }
}

/// The max-min level at which the debts use up `supply`. If they all fit, it is what the largest could rise to.
pub fn fill(supply: Amount, debts: &[Debt]) -> Amount {
    let mut level = 0;
    loop {
        let (mut left, mut above, mut largest) = (supply, 0, 0);
        for &(debt, weight) in debts {
            (left, above) =
                if debt <= level { (left - debt * weight, above) } else { (left, above + weight) };
            largest = debt.max(largest);
        }
        match left.checked_div(above) {
            None => return largest + left,
            Some(next) if next <= level => return level,
            Some(next) => level = next,
        }
    }
}
