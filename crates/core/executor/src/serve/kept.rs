//! What a gateway was told of its recent keys, or would have been, and no look-up in the engine finds.
//!
//! Gateways ask when executors are slow, so no answer searches what is kept. But most executors are never asked by
//! most gateways, so an item is indexed only by the first answer after it.

use std::{iter, mem};

use foldhash::HashMap;
use tidewater_types::peer::ANSWER_TIMEOUT_US;
use tidewater_types::{Key, SenderId, UnixMillis};

/// An item stays until this many have followed it, which is a second of a full gateway's refusals.
const LEAST_KEPT: usize = 1 << 16;
/// Or until its gateway has given up on it.
const KEPT_MS: u64 = ANSWER_TIMEOUT_US / 1_000 + 1_000;
/// Only the newest of a key are told again. A gateway has fewer copies of one key waiting.
const MOST_PER_KEY: usize = 128;

struct Generation<T> {
    items: Vec<((SenderId, Key), T)>,
    /// For each that is indexed, the place of the one before it that has its key.
    before: Vec<Option<u32>>,
    /// The place of each key's last item, and the first link on which the key has not been asked for.
    newest: HashMap<(SenderId, Key), (u32, u32)>,
}

pub struct Kept<T> {
    /// The younger comes first.
    generations: [Generation<T>; 2],
    turned: UnixMillis,
    /// Counts the gateway's links.
    link: u32,
}

impl<T> Default for Kept<T> {
    fn default() -> Self {
        let empty = |()| Generation { items: Vec::new(), before: Vec::new(), newest: HashMap::default() };
        Self { generations: [(); 2].map(empty), turned: 0, link: 0 }
    }
}

impl<T: Copy> Kept<T> {
    pub fn push(&mut self, time: UnixMillis, name: (SenderId, Key), item: T) {
        let [young, old] = &mut self.generations;
        if young.items.len() == LEAST_KEPT || time > self.turned + KEPT_MS {
            mem::swap(young, old);
            young.items.clear();
            young.before.clear();
            young.newest.clear();
            self.turned = time;
        }
        young.items.push((name, item));
    }

    /// What was told on it may be lost.
    pub fn link_down(&mut self) {
        self.link += 1;
    }

    /// The items of these keys, unless this link has had them as an answer. Those of one key keep their order.
    pub fn answer(&mut self, names: &[(SenderId, Key)]) -> Vec<T> {
        let mut found = Vec::new();
        for Generation { items, before, newest } in &mut self.generations {
            for (place, &(name, _)) in items.iter().enumerate().skip(before.len()) {
                before.push(newest.insert(name, (place as u32, 0)).map(|it| it.0));
            }
            for name in names.iter().rev() {
                let Some((last, link)) = newest.get_mut(name).filter(|it| it.1 <= self.link) else {
                    continue;
                };
                *link = self.link + 1;
                let places = iter::successors(Some(*last), |&place| before[place as usize]);
                found.extend(places.take(MOST_PER_KEY).map(|place| items[place as usize].1));
            }
        }
        found.reverse();
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_item_outlasts_one_generation_and_not_two() {
        let (mut kept, name) = (Kept::default(), |number| (SenderId(2), Key::new(1, number)));
        kept.push(1, name(0), 'a');
        kept.push(1, name(0), 'b');
        (0..LEAST_KEPT).for_each(|_| kept.push(1, name(1), 'x'));
        kept.push(2, name(0), 'c');
        assert_eq!(kept.answer(&[name(0), name(2)]), ['a', 'b', 'c']);
        assert_eq!(kept.answer(&[name(1)]).len(), MOST_PER_KEY + 2);
        assert_eq!(kept.answer(&[name(0)]), []);
        kept.link_down();
        kept.push(2 + KEPT_MS, name(2), 'd');
        assert_eq!(kept.answer(&[name(0), name(2)]), ['c', 'd']);
    }
}
