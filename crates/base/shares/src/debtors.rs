//! The rows of one class whose debt is above 0, kept so that a payment need not read them all.
//!
//! The lower the capacity, the longer a debt lasts, until every holder has one. If each payment read each debtor, a venue that
//! lowers its capacity because it is too slow would get more work by it. So small debts that no payment will end soon are
//! *parked*, in the order of their ends, and count as one. Which are parked changes no result.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::mem;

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

/// Names a [`List`], and is never 0.
pub type ListNumber = u32;

/// The debts that end together. A row that has been unparked stays here, and no longer names the list.
#[derive(Clone, Default)]
struct List {
    end: i128,
    places: Vec<Place>,
    /// Of the rows that name it. It is free at 0.
    count: usize,
}

#[derive(Clone, Default)]
pub struct Parked {
    /// By what `paid` must reach to end the debt. All who sent one message between two payments have the same, so these are few.
    ends: BTreeMap<i128, ListNumber>,
    /// The same again, since most are looked for and few are made.
    by_hash: foldhash::HashMap<i128, ListNumber>,
    lists: Vec<List>,
    free: Vec<ListNumber>,
    count: usize,
    /// As [`Figures::paid`], but it does not wrap.
    paid: i128,
    weight: i64,
    pub owed: Amount,
}

impl Parked {
    pub fn add(&mut self, place: Place, rows: &mut Table<Row>, figures: &Figures) {
        let end = self.paid + i128::from(rows[place].debt(figures));
        let number = *self.by_hash.entry(end).or_insert_with(|| {
            let number = self.free.pop().unwrap_or_else(|| {
                self.lists.push(List::default());
                self.lists.len() as ListNumber
            });
            self.ends.insert(end, number);
            number
        });
        let list = &mut self.lists[number as usize - 1];
        (list.end, list.count) = (end, list.count + 1);
        list.places.push(place);
        rows.unstored_mut(place).parked_in = number;
        self.count_in(1, &rows[place], figures);
    }

    fn remove(&mut self, place: Place, rows: &mut Table<Row>, figures: &Figures) {
        let number = mem::take(&mut rows.unstored_mut(place).parked_in);
        let list = &mut self.lists[number as usize - 1];
        assert!(list.end == self.paid + i128::from(rows[place].debt(figures)), "a parked debt has changed");
        list.count -= 1;
        if list.count == 0 {
            let end = mem::take(list).end;
            self.ends.remove(&end);
            self.by_hash.remove(&end);
            self.free.push(number);
        }
        self.count_in(-1, &rows[place], figures);
    }

    fn count_in(&mut self, sign: isize, row: &Row, figures: &Figures) {
        let weight = i64::from(row.weight) * sign as i64;
        (self.weight, self.owed) = (self.weight + weight, self.owed + row.debt(figures) * weight);
        self.count = self.count.wrapping_add_signed(sign);
    }

    pub fn pay(&mut self, each: Amount) {
        (self.paid, self.owed) = (self.paid + i128::from(each), self.owed - each * self.weight);
    }

    /// At any level below the least of them, this does what they all would. Its weight is 0 if there are none.
    fn as_one(&self) -> Debt {
        (self.ends.last_key_value().map_or(0, |(end, _)| (end - self.paid) as Amount), self.weight)
    }

    /// The list that ends first, if that is within `level`, and what it holds. Its rows must then be removed.
    fn first_within(&mut self, level: Amount) -> Option<(ListNumber, Vec<Place>)> {
        let (_, &number) = self.ends.first_key_value().filter(|(end, _)| *end - self.paid <= level.into())?;
        Some((number, mem::take(&mut self.lists[number as usize - 1].places)))
    }
}

impl Debtors {
    pub fn count(&self) -> usize {
        self.listed.len() + self.parked.count
    }

    /// Must come before any change to a row's debt or weight, and before its holder can become a flooder.
    #[inline(always)]
    pub fn unpark(&mut self, place: Place, rows: &mut Table<Row>, figures: &Figures) {
        if rows[place].parked_in != 0 {
            self.list(place, rows, figures);
        }
    }

    #[inline(never)]
    fn list(&mut self, place: Place, rows: &mut Table<Row>, figures: &Figures) {
        self.parked.remove(place, rows, figures);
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
            while let Some((number, ending)) = self.parked.first_within(level) {
                for places in ending.chunks(TOGETHER) {
                    places.iter().for_each(|&place| prefetch_all(&rows[place]));
                    for &place in places {
                        if rows[place].parked_in == number {
                            self.list(place, rows, figures);
                        }
                    }
                }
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
