//! Orders that have been read, and are not yet back on the books.

use std::collections::BTreeMap;
use std::io;

use borsh::BorshDeserialize;

use super::order::{OrderId, Resting};
use super::ticks::Priority;
use crate::store::{Keyed, Row, Rows, Sum};

#[derive(Default)]
pub struct Unplaced {
    /// From a snapshot, until the first change.
    read: Vec<Resting>,
    /// A copy that is made ahead keeps them in their turn, so that the switch has nothing to sort.
    in_turn: BTreeMap<(Priority, OrderId), Resting>,
    sum: Sum,
}

fn turn(order: &Resting) -> (Priority, OrderId) {
    (order.priority, order.id())
}

impl Unplaced {
    pub fn new(read: Vec<Resting>) -> Self {
        let mut sum = Sum::default();
        read.iter().for_each(|order| sum.add(order.sum()));
        Self { read, in_turn: BTreeMap::new(), sum }
    }

    pub fn sum(&self) -> Sum {
        self.sum
    }

    pub fn iter(&self) -> impl Iterator<Item = &Resting> {
        self.read.iter().chain(self.in_turn.values())
    }

    pub fn follow(&mut self, rows: Rows) -> io::Result<()> {
        if rows.begins_anew {
            *self = Self::default();
        } else if !self.read.is_empty() {
            self.in_turn = std::mem::take(&mut self.read).into_iter().map(|it| (turn(&it), it)).collect();
        }
        for bytes in rows.gone {
            let gone = self.in_turn.remove(&turn(&Resting::try_from_slice(&bytes)?));
            self.sum.subtract(gone.ok_or(io::ErrorKind::NotFound)?.sum());
        }
        for bytes in rows.come {
            let order = Resting::try_from_slice(&bytes)?;
            self.sum.add(order.sum());
            self.in_turn.insert(turn(&order), order);
        }
        Ok(())
    }
}
