//! Virtual time, and what is due to happen in it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewater_types::Micros;

/// Events due at one time happen in the order that they were first added.
pub type Order = u64;

pub struct Agenda<T> {
    now_us: Micros,
    added: Order,
    due: BinaryHeap<Reverse<(Micros, Order, usize)>>,
    /// The events stay out of the heap, which would otherwise move them about.
    slots: Vec<Option<T>>,
    free: Vec<usize>,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { now_us: 0, added: 0, due: BinaryHeap::new(), slots: Vec::new(), free: Vec::new() }
    }

    pub fn now_us(&self) -> Micros {
        self.now_us
    }

    pub fn add(&mut self, at_us: Micros, event: T) {
        self.added += 1;
        self.put_off(at_us, self.added, event);
    }

    /// Adds an event again, ahead of all that were added after it.
    pub fn put_off(&mut self, at_us: Micros, order: Order, event: T) {
        let slot = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.due.push(Reverse((at_us.max(self.now_us), order, slot)));
    }

    /// Moves the clock to the next event and takes it, or to `until_us` if none is due by then.
    pub fn next(&mut self, until_us: Micros) -> Option<(Order, T)> {
        if self.due.peek().is_none_or(|Reverse((at_us, ..))| *at_us > until_us) {
            self.now_us = self.now_us.max(until_us);
            return None;
        }
        let Reverse((at_us, order, slot)) = self.due.pop()?;
        self.now_us = at_us;
        self.free.push(slot);
        Some((order, self.slots[slot].take()?))
    }
}
