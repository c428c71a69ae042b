//! The books in a snapshot, which holds the orders but not their places.

use std::sync::Arc;
use std::{io, mem};

use borsh::BorshDeserialize;
use tidewater_types::block::OrderRef;

use super::labels::Labels;
use super::order::Resting;
use super::prefetch::{Guesses, Restored};
use super::{Books, Trading};
use crate::limits::sized;
use crate::pipeline::pipeline;
use crate::store::{FrozenSection, Reader, Row, Section, Sum, Table, Visit, Whole};

/// Orders are gathered in runs that fit the cache, so that their misses overlap.
const RESTORED_AT_ONCE: usize = sized(1024, 4);

/// In place of a sweep's number.
const ALIVE: u64 = u64::MAX;

/// Orders are read without an index, which they get as they go back on the books. A row that is repeated changes the hash.
struct Orders<'a> {
    placed: &'a mut Table<Resting>,
    unplaced: &'a mut Vec<Resting>,
}

impl Section for Orders<'_> {
    fn sum(&mut self) -> Sum {
        let mut sum = Table::sum(self.placed);
        self.unplaced.iter().for_each(|order| sum.add(order.sum()));
        sum
    }

    fn freeze(&mut self) -> Arc<dyn FrozenSection> {
        Section::freeze(self.placed)
    }

    fn read(&mut self, reader: &mut Reader) -> io::Result<()> {
        Vec::deserialize_reader(reader).map(|orders| *self.unplaced = orders)
    }
}

impl Books {
    pub fn sections(&mut self, visit: &mut Visit) {
        visit("orders", &mut Orders { placed: &mut self.orders, unplaced: &mut self.unplaced });
        visit("notes", &mut self.notes);
        visit("labels", &mut self.labels.table);
        visit("ticks", &mut Whole(&mut self.ticks));
        visit("sweeps", &mut self.sweeps);
        self.stops.sections(visit);
        visit("exits", self.exits.section());
        visit("expiries", &mut self.expiries.table);
        visit("passed_expiries", self.expiries.passed.section());
        visit("self_trades", &mut self.self_trades);
        self.closings.sections(visit);
    }
}

impl Trading<'_> {
    /// Puts the orders that were read back on the books.
    pub fn derive(&mut self) {
        self.books.fit(self.access, self.accounts);
        self.markets.ids().for_each(|_| self.books.add_market());
        self.books.exits.derive();
        self.books.closings.derive();
        // A sweep's dead go back before any later orders, whose order groups they would share.
        let saved = mem::take(&mut self.books.unplaced);
        let killer = |order| self.books.sweeps.killer_of(order, self.books.is_exit(order));
        let turn = |order| (killer(order).unwrap_or(ALIVE), order.priority, order);
        let mut in_turn = Vec::from_iter(saved.iter().map(turn));
        in_turn.sort_unstable_by_key(|&(sweep, priority, _)| (sweep, priority));
        for group in in_turn.chunk_by(|one, next| one.0 == next.0) {
            let (sweep, mut order_groups) = (group[0].0, Vec::new());
            for run in group.chunks(RESTORED_AT_ONCE) {
                let orders = Vec::from_iter(run.iter().map(|&(.., &order)| Restored(order)));
                pipeline(self, &orders, |trading, _, &Restored(order), notes| {
                    let has_tiers = trading.markets.terms(order.market).has_tiers();
                    let slot = trading.rest(
                        order,
                        Guesses::of(notes),
                        sweep == ALIVE && !order.reduce_only && !has_tiers,
                    );
                    let order_group = trading.books.orders[slot].order_group();
                    if sweep != ALIVE && trading.books.order_groups.slab[order_group].netted() == 1 {
                        order_groups.push(order_group);
                    }
                });
            }
            order_groups.into_iter().for_each(|order_group| self.kill(order_group, sweep));
        }
        let books = &mut *self.books;
        books.labels = Labels::restore(mem::take(&mut books.labels.table));
        let noted = books
            .notes
            .sorted()
            .map(|note| note.order)
            .chain(books.labels.table.sorted().map(|tag| tag.order))
            .chain(books.exits.iter().map(|&((_, sender, _), key)| OrderRef { sender, key }));
        Vec::from_iter(noted).into_iter().for_each(|name| _ = books.mark_noted(name));
        books.derive_stops();
        books.derive_expiries();
        self.favour_exits();
        self.pass_again();
        self.books.levels.take_changes().for_each(drop);
    }
}
