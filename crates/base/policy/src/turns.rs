//! A bounded queue for each client, served in turn.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

pub struct Turns<C, T> {
    queues: BTreeMap<C, VecDeque<T>>,
    served: Bound<C>,
    most_each: usize,
    len: usize,
}

/// With no bound.
impl<C: Copy + Ord, T> Default for Turns<C, T> {
    fn default() -> Self {
        Self::new(usize::MAX)
    }
}

impl<C: Copy + Ord, T> Turns<C, T> {
    pub fn new(most_each: usize) -> Self {
        Self { queues: BTreeMap::new(), served: Bound::Unbounded, most_each, len: 0 }
    }

    /// Adds as many as fit.
    pub fn extend(&mut self, client: C, items: impl IntoIterator<Item = T>) {
        let mut items = items.into_iter().peekable();
        if items.peek().is_none() {
            return;
        }
        let queue = self.queues.entry(client).or_default();
        let before = queue.len();
        queue.extend(items.take(self.most_each - before));
        self.len += queue.len() - before;
    }

    /// Up to `most` items of the client whose turn it is.
    pub fn next(&mut self, most: usize) -> Option<(C, Vec<T>)> {
        let later = self.queues.range((self.served, Bound::Unbounded));
        let client = *later.chain(&self.queues).next()?.0;
        self.served = Bound::Excluded(client);
        let queue = self.queues.get_mut(&client)?;
        let items: Vec<T> = queue.drain(..most.min(queue.len())).collect();
        if queue.is_empty() {
            self.queues.remove(&client);
        }
        self.len -= items.len();
        Some((client, items))
    }

    /// The next item of the client whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        self.next(1)?.1.pop()
    }

    /// Serves clients in turn, until `most` items are done.
    pub fn serve(&mut self, mut most: usize, mut answer: impl FnMut(C, Vec<T>)) {
        while most > 0
            && let Some((client, items)) = self.next(most)
        {
            most -= items.len();
            answer(client, items);
        }
    }

    pub fn forget(&mut self, client: C) {
        self.len -= self.queues.remove(&client).map_or(0, |queue| queue.len());
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&T) -> bool) {
        self.queues.retain(|_, queue| {
            queue.retain(&mut keep);
            !queue.is_empty()
        });
        self.len = self.queues.values().map(VecDeque::len).sum();
    }

    pub fn count(&self, client: C) -> usize {
        self.queues.get(&client).map_or(0, VecDeque::len)
    }

    pub fn is_full(&self, client: C) -> bool {
        self.queues.get(&client).is_some_and(|queue| queue.len() >= self.most_each)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}
