//! Amounts laid end to end in the order of their keys, so that one can be found by its place in their sum.

use tidewater_types::cache::prefetch_all;

use crate::limits::sized;

/// The most entries in a node.
const WIDTH: usize = sized(31, 3);

/// A B-tree whose nodes know their sums. Its shape depends on its history, and no answer does.
#[derive(Clone, Default)]
pub struct Tally {
    root: Node,
    total: u64,
    len: usize,
}

#[derive(Clone, Default)]
struct Node {
    /// In a branch, no key below a child is less than the child's. Its first child also takes all lesser keys.
    keys: [u32; WIDTH + 1],
    /// None of the first `len` is 0.
    amounts: [u64; WIDTH + 1],
    len: usize,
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
        if self.root.len > WIDTH {
            let only = std::mem::take(&mut self.root);
            self.root.insert(0, only.keys[0], self.total);
            self.root.children.push(only);
            self.root.split(0);
        }
        while let [only] = &mut self.root.children[..] {
            self.root = std::mem::take(only);
        }
        before
    }

    /// Starts loading the node at this depth on the way to `key`. Those above it should have been loaded.
    #[inline]
    pub fn prefetch(&self, key: u32, depth: usize) {
        let node = (0..depth).try_fold(&self.root, |node, _| {
            if node.children.is_empty() { None } else { Some(&node.children[node.child_for(key)]) }
        });
        node.inspect(|node| prefetch_all(*node));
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
    #[inline(always)]
    fn child_for(&self, key: u32) -> usize {
        self.keys[1..self.len].partition_point(|&least| least <= key)
    }

    fn set(&mut self, key: u32, amount: u64) -> u64 {
        let (at, before) = if self.children.is_empty() {
            let at = self.keys[..self.len].binary_search(&key).unwrap_or_else(|at| {
                self.insert(at, key, 0);
                at
            });
            (at, self.amounts[at])
        } else {
            let at = self.child_for(key);
            (at, self.children[at].set(key, amount))
        };
        self.amounts[at] = self.amounts[at] - before + amount;
        if self.amounts[at] == 0 {
            self.remove(at);
            if !self.children.is_empty() {
                self.children.remove(at);
            }
        } else if self.children.get(at).is_some_and(|child| child.len > WIDTH) {
            self.split(at);
        } else if amount == 0 && self.children.len() > 1 && self.children[at].len <= WIDTH.div_ceil(4) {
            self.join(at.saturating_sub(1));
        }
        before
    }

    fn insert(&mut self, at: usize, key: u32, amount: u64) {
        self.keys.copy_within(at..self.len, at + 1);
        self.amounts.copy_within(at..self.len, at + 1);
        (self.keys[at], self.amounts[at], self.len) = (key, amount, self.len + 1);
    }

    /// Makes one of this child and the next, if they fit with room to spare.
    fn join(&mut self, at: usize) {
        if self.children[at].len + self.children[at + 1].len > WIDTH - WIDTH / 4 {
            return;
        }
        let (mut right, left) = (self.children.remove(at + 1), &mut self.children[at]);
        if !right.children.is_empty() {
            // Its first child has also taken the keys from here up to its own.
            right.keys[0] = self.keys[at + 1];
        }
        (0..right.len).for_each(|from| left.insert(left.len, right.keys[from], right.amounts[from]));
        left.children.append(&mut right.children);
        self.amounts[at] += self.amounts[at + 1];
        self.remove(at + 1);
    }

    fn remove(&mut self, at: usize) {
        self.keys.copy_within(at + 1..self.len, at);
        self.amounts.copy_within(at + 1..self.len, at);
        self.len -= 1;
    }

    fn split(&mut self, at: usize) {
        let (left, half) = (&mut self.children[at], WIDTH.div_ceil(2));
        let children = left.children.split_off(half.min(left.children.len()));
        let mut right = Self { len: left.len - half, children, ..*left };
        right.keys.rotate_left(half);
        right.amounts.rotate_left(half);
        left.len = half;
        let moved: u64 = right.amounts[..right.len].iter().sum();
        self.amounts[at] -= moved;
        self.insert(at + 1, right.keys[0], moved);
        self.children.insert(at + 1, right);
    }
}
