//! Amounts laid end to end in the order of their keys, so that one can be found by its place in their sum.

use crate::limits::sized;

/// The most entries in a node.
const WIDTH: usize = sized(64, 3);

/// A B-tree whose nodes know their sums. Its shape depends on its history, and no answer does.
#[derive(Default)]
pub struct Tally {
    root: Node,
    total: u64,
    len: usize,
}

#[derive(Default)]
struct Node {
    /// In a branch, no key below a child is less than the child's. Its first child also takes all lesser keys.
    keys: Vec<u32>,
    /// None is 0.
    amounts: Vec<u64>,
    /// Empty in a leaf.
    children: Vec<Node>,
}

impl Tally {
    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// An amount of 0 removes the key. Returns the amount that it had.
    pub fn set(&mut self, key: u32, amount: u64) -> u64 {
        let before = self.root.set(key, amount);
        self.total = self.total - before + amount;
        self.len = self.len - usize::from(before > 0) + usize::from(amount > 0);
        if self.root.keys.len() > WIDTH {
            let only = std::mem::take(&mut self.root);
            self.root = Node { keys: vec![only.keys[0]], amounts: vec![self.total], children: vec![only] };
            self.root.split(0);
        }
        before
    }

    /// The key whose amount covers `place`, which must be below the total, and where that amount ends.
    pub fn find(&self, place: u64) -> (u32, u64) {
        let (mut node, mut end) = (&self.root, 0);
        loop {
            let covers = |&amount: &u64| {
                end += amount;
                end > place
            };
            let at = node.amounts.iter().position(covers).expect("the place is below the total");
            let Some(child) = node.children.get(at) else { return (node.keys[at], end) };
            (node, end) = (child, end - node.amounts[at]);
        }
    }
}

impl Node {
    fn set(&mut self, key: u32, amount: u64) -> u64 {
        let (at, before) = if self.children.is_empty() {
            let at = self.keys.binary_search(&key).unwrap_or_else(|at| {
                self.keys.insert(at, key);
                self.amounts.insert(at, 0);
                at
            });
            (at, self.amounts[at])
        } else {
            let at = self.keys[1..].partition_point(|&least| least <= key);
            (at, self.children[at].set(key, amount))
        };
        self.amounts[at] = self.amounts[at] - before + amount;
        if self.amounts[at] == 0 {
            self.keys.remove(at);
            self.amounts.remove(at);
            if !self.children.is_empty() {
                self.children.remove(at);
            }
        } else if self.children.get(at).is_some_and(|child| child.keys.len() > WIDTH) {
            self.split(at);
        }
        before
    }

    fn split(&mut self, at: usize) {
        let (left, half) = (&mut self.children[at], WIDTH.div_ceil(2));
        let right = Self {
            keys: left.keys.split_off(half),
            amounts: left.amounts.split_off(half),
            children: left.children.split_off(half.min(left.children.len())),
        };
        let moved: u64 = right.amounts.iter().sum();
        self.amounts[at] -= moved;
        self.keys.insert(at + 1, right.keys[0]);
        self.amounts.insert(at + 1, moved);
        self.children.insert(at + 1, right);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::Tally;

    #[test]
    fn it_agrees_with_a_map_as_it_fills_and_empties() {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(0);
        let (mut tally, mut map) = (Tally::default(), BTreeMap::new());
        for step in 0..20_000 {
            let is_filling = step / 2_000 % 2 == 0;
            let (key, amount) =
                (rng.random_range(0..200), if is_filling { rng.random_range(0..4) } else { 0 });
            let before = if amount > 0 { map.insert(key, amount) } else { map.remove(&key) };
            assert_eq!(tally.set(key, amount), before.unwrap_or(0));
            let mut end = 0;
            for (&key, &amount) in &map {
                end += amount;
                assert_eq!([end - amount, end - 1].map(|place| tally.find(place)), [(key, end); 2]);
            }
            assert_eq!((tally.total(), tally.len()), (end, map.len()));
        }
    }
}
