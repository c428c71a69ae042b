//! The rows of one class whose debt is above 0, kept so that a payment need not read them all.
//!
//! The lower the capacity, the longer a debt lasts, until every holder has one. If each payment read each debtor, a venue that
//! lowers its capacity because it is too slow would get more work by it. So small debts that no payment will end soon are
//! *parked*, in the order of their ends, and count as one. Which are parked changes no result.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use tidewater_types::cache::{prefetch, prefetch_all};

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
    /// By what `paid` must reach to end the debt. All who sent one message between two payments have the same, so these are few.
    ends: BTreeMap<i128, Vec<Place>>,
    /// By place, where each is in its list.
    spots: Vec<u32>,
    count: usize,
    /// As [`Figures::paid`], but it does not wrap.
    paid: i128,
    weight: i64,
    pub owed: Amount,
}

impl Parked {
    pub fn add(&mut self, place: Place, rows: &mut Table<Row>, figures: &Figures) {
        let list = self.ends.entry(self.paid + i128::from(rows[place].debt(figures))).or_default();
        self.spots.resize(self.spots.len().max(place.number() + 1), 0);
        self.spots[place.number()] = list.len() as u32;
        list.push(place);
        self.count_in(true, place, rows, figures);
    }

    fn count_in(&mut self, is_parked: bool, place: Place, rows: &mut Table<Row>, figures: &Figures) {
        let (row, sign) = (rows.unstored_mut(place), if is_parked { 1 } else { -1 });
        let weight = i64::from(row.weight) * sign as i64;
        (self.weight, self.owed) = (self.weight + weight, self.owed + row.debt(figures) * weight);
        (self.count, row.is_parked) = (self.count.wrapping_add_signed(sign), is_parked);
    }

    pub fn pay(&mut self, each: Amount) {
        (self.paid, self.owed) = (self.paid + i128::from(each), self.owed - each * self.weight);
    }

    /// At any level below the least of them, this does what they all would. Its weight is 0 if there are none.
    fn as_one(&self) -> Debt {
        (self.ends.last_key_value().map_or(0, |(end, _)| (end - self.paid) as Amount), self.weight)
    }

    fn pop_within(&mut self, level: Amount) -> Option<Vec<Place>> {
        self.ends.first_entry().filter(|first| first.key() - self.paid <= level.into()).map(|it| it.remove())
    }
}

impl Debtors {
    pub fn count(&self) -> usize {
        self.listed.len() + self.parked.count
    }

    /// Must come before any change to a parked row's debt or weight.
    #[cold]
    pub fn unpark(&mut self, place: Place, rows: &mut Table<Row>, figures: &Figures) {
        let Parked { ends, spots, paid, .. } = &mut self.parked;
        let Entry::Occupied(mut entry) = ends.entry(*paid + i128::from(rows[place].debt(figures))) else {
            panic!("a parked debt has changed")
        };
        let (list, spot) = (entry.get_mut(), spots[place.number()]);
        assert!(list.swap_remove(spot as usize) == place, "a parked debt has changed");
        list.get(spot as usize).inspect(|moved| spots[moved.number()] = spot);
        if list.is_empty() {
            entry.remove();
        }
        self.parked.count_in(false, place, rows, figures);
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
            while let Some(ending) = self.parked.pop_within(level) {
                for places in ending.chunks(TOGETHER) {
                    places.iter().for_each(|&place| prefetch_all(&rows[place]));
                    places.iter().for_each(|&place| self.parked.count_in(false, place, rows, figures));
                }
                self.listed.extend(ending);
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
