//! A vector and its frozen ones against plain copies, with items that own memory and items that can be torn.

use std::fmt::Debug;
use std::sync::{Arc, mpsc};
use std::thread;

use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::{Flat, Frozen, mapped_bytes, touch_ahead};

trait Item: Clone + PartialEq + Debug + Send + Sync {
    fn change(&mut self, to: u64);
}

/// Its size divides no step.
impl Item for [u64; 23] {
    fn change(&mut self, to: u64) {
        self.fill(to);
    }
}

/// The count shows that each is dropped once.
impl Item for (Vec<u64>, Arc<()>) {
    /// Sometimes in place, and sometimes to new memory.
    fn change(&mut self, to: u64) {
        self.0.fill(to);
        self.0.resize(to as usize % 9, to);
        if to.is_multiple_of(3) {
            self.0.shrink_to_fit();
        }
    }
}

type Pair<T> = (Frozen<T>, Vec<T>);

fn assert_same<T: Item>((frozen, copy): &Pair<T>) {
    let mut expected = copy.iter();
    frozen.for_each(|item| assert_eq!(Some(item), expected.next()));
    assert_eq!(expected.next(), None);
}

/// Half of the writes go to a few items, so that a reader meets them.
fn play<T: Item>(seed: u64, steps: u64, first: &T, mut froze: impl FnMut(Pair<T>)) {
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let (mut flat, mut model) = (Flat::<T>::default(), Vec::new());
    let (pushes_in_100, freezes_one_in) =
        ([1, 10, 60][seed as usize % 3], [steps / 300, steps / 20][seed as usize % 2]);
    for step in 0..steps {
        if model.is_empty() || rng.random_ratio(pushes_in_100, 100) {
            assert_eq!(flat.push(first.clone()) as usize, model.len());
            model.push(first.clone());
        }
        let end = if rng.random() { model.len() } else { model.len().min(100) };
        let place = rng.random_range(0..end);
        flat[place as u32].change(step);
        model[place].change(step);
        if rng.random_range(0..freezes_one_in) == 0 {
            froze((flat.freeze(), model.clone()));
        }
    }
    assert!(flat.items() == model && flat.get(model.len() as u32).is_none(), "seed {seed}");
}

/// Several live at once, each is read twice, and the last outlive the vector.
fn read_late<T: Item>(first: &T) {
    for seed in 0..12 {
        let (rng, mut waiting) = (&mut Xoshiro256PlusPlus::seed_from_u64(seed), Vec::new());
        play(seed, 60_000, first, |pair| {
            waiting.extract_if(.., |_| rng.random()).for_each(|it| assert_same(&it));
            waiting.first().inspect(|it| assert_same(it));
            waiting.push(pair);
        });
        waiting.iter().for_each(assert_same);
    }
}

fn read_meanwhile<T: Item>(first: &T) {
    for seed in 0..6 {
        thread::scope(|scope| {
            let readers = [(); 2].map(|()| {
                let (sender, pairs) = mpsc::sync_channel::<Pair<T>>(1);
                scope.spawn(|| pairs.into_iter().for_each(|pair| (0..3).for_each(|_| assert_same(&pair))));
                sender
            });
            let mut readers = readers.iter().cycle();
            play(seed, 100_000, first, |pair| readers.next().unwrap().send(pair).unwrap());
        });
    }
}

#[test]
fn a_frozen_one_stays_as_it_was_and_everything_is_given_back() {
    let count = Arc::new(());
    read_late(&[0; 23]);
    read_late(&(Vec::new(), count.clone()));
    assert_eq!((Arc::strong_count(&count), mapped_bytes()), (1, 0));
}

#[test]
fn so_it_does_while_other_threads_read_it() {
    thread::spawn(touch_ahead);
    let count = Arc::new(());
    read_meanwhile(&[0; 23]);
    read_meanwhile(&(Vec::new(), count.clone()));
    assert_eq!(Arc::strong_count(&count), 1);
}

/// The writes come from within the reading, and so between its copy of a group and its use of that.
#[test]
fn what_an_item_owns_outlasts_a_write_that_follows_its_reading() {
    let mut flat = Flat::default();
    (0..200).for_each(|number| _ = flat.push(vec![number; 4]));
    let (mut other, frozen, mut place) = (Some(flat.freeze()), flat.freeze(), 0);
    frozen.for_each(|item| {
        flat[place].fill(u32::MAX);
        flat[place] = Vec::new();
        other.take();
        assert_eq!(*item, [place; 4]);
        place += 1;
    });
}

#[test]
fn a_large_one_takes_little_more_memory_than_its_items_and_saves_nothing_for_a_reader_that_has_gone() {
    let mut flat = Flat::default();
    (0..1 << 20).for_each(|item: u64| _ = flat.push(item));
    assert!((8 << 20..(8 << 20) / 100 * 106).contains(&mapped_bytes()), "{}", mapped_bytes());
    drop(flat.freeze());
    flat[0] = 1;
    assert!(flat.savers.is_empty());
}
