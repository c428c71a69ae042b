//! The lean path, on one thread and on several, against the full rules.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use rand::prelude::*;
use tidewater_types::batch::Routed;
use tidewater_types::seal::Rules;
use tidewater_types::stamp::Stamp;
use tidewater_types::*;

use super::rough::{Input, Rough};
use super::{BLOCKS, assert_same, for_each_seed, play, records};
use crate::generate::{Traffic, add_attempts};
use crate::venue::{genesis, restored};
use crate::{Crew, Engine, Helpers};

/// So many threads are started for each job. With none, every table is as far behind as it can be.
struct Threads(usize);

struct Dismissal<'a>(&'a AtomicBool);

impl Drop for Dismissal<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Helpers for Threads {
    fn count(&self) -> usize {
        self.0.max(1)
    }

    fn beside(&self, help: &(dyn Fn(usize) + Sync), lead: &mut dyn FnMut()) {
        let is_over = &AtomicBool::new(false);
        thread::scope(|scope| {
            let _dismissal = Dismissal(is_over);
            for number in 0..self.0 {
                scope.spawn(move || {
                    while !is_over.load(Relaxed) {
                        help(number);
                        thread::yield_now();
                    }
                });
            }
            lead();
        });
    }
}

/// A long run of plain entries, made from recent orders. They name one another, cross, repeat, reuse keys and overtake.
fn flurry(traffic: &mut Traffic) -> Vec<Routed> {
    let (Traffic { rng, made, now, .. }, mut batch) = (traffic, Vec::new());
    for _ in 0..rng.random_range(0..24) {
        let mut earlier = made.iter().rev().skip(rng.random_range(0..60));
        let Some((like, order)) = earlier.find_map(|it| Some((it.clone(), *it.action.order()?))) else {
            break;
        };
        let price = Price(order.price.0.saturating_add_signed(rng.random_range(-2..=2)));
        let (time_in_force, size) = (TimeInForce::PostOnly, Size(rng.random_range(1..12)));
        let order = match rng.random_range(0..8) {
            0 => Order { size: Size(order.size.0.saturating_sub(1)), ..order },
            1 => Order { time_in_force, size, side: order.side.opposite(), ..order },
            _ => Order { time_in_force, size, price, reduce_only: false, ..order },
        };
        let used = made.iter().rev().filter(|it| it.sender == like.sender).nth(rng.random_range(0..4));
        let key = used.filter(|_| rng.random_ratio(1, 12)).map_or(Key::new(*now, rng.random()), |it| it.key);
        let entry = match rng.random_range(0..12) {
            0 => like,
            1..4 => Entry { key, action: Action::Cancel { order: like.key }, ..like },
            4..7 => Entry { key, action: Action::Replace { old: like.key, order }, ..like },
            _ => Entry { key, action: Action::Place(order), ..like },
        };
        made.push(entry.clone());
        let place = if rng.random_ratio(1, 4) { rng.random_range(0..=batch.len()) } else { batch.len() };
        batch.insert(place, Routed::new(GatewayId(rng.random_range(0..3)), Stamp::at(*now), entry));
    }
    add_attempts(&mut batch);
    batch
}

/// One twin decodes every entry, loads nothing ahead and never takes the short way. Returns how many the other did.
/// That one is restored now and then, which empties its caches. Some begin under rules 5.
fn compare(seed: u64, crew: impl Fn() -> Crew, blocks: usize) -> u64 {
    let mut rough = Rough::new(seed);
    let rules = if seed % 7 == 6 { Rules::V5 } else { Rules::NEWEST };
    let [mut lean, mut full] = [(); 2].map(|()| Engine::under(rules, &genesis()));
    let (mut taken, mut is_restored) = (0, false);
    lean.set_crew(crew());
    for block in 0..blocks {
        rough.traffic.rules = lean.rules();
        let Input { mut commits, epoch, seal } = rough.block();
        commits.extend((block > 0).then(|| (rough.traffic.now, flurry(&mut rough.traffic))));
        for (time, batch) in commits {
            // A batch keeps waits only roughly.
            let batch: Vec<Routed> = borsh::from_slice(&borsh::to_vec(&batch).unwrap()).unwrap();
            let mut told = Vec::new();
            lean.advance(time);
            lean.apply(&batch, &mut |gateway, notice| told.push((gateway, notice.key, notice.fate)));
            full.advance(time);
            let run =
                |it: &Routed| Some((it.gateway, it.entry.key, full.run_in_full(it, &Default::default())?));
            assert_same(told, batch.iter().filter_map(run));
            assert_same(lean.take_refusals(), full.take_refusals());
            assert_same(lean.take_duplicates(), full.take_duplicates());
        }
        let end = Input { commits: Vec::new(), epoch, seal };
        let [block, fulls] = [&mut lean, &mut full].map(|engine| play(engine, &end));
        assert_same(records(&block), records(&fulls));
        assert_eq!(block.header, fulls.header);
        // Which copies wait for a second notice is no part of the state.
        let [known, all] = [&mut lean, &mut full].map(|engine| Vec::from_iter(engine.take_duplicates()));
        assert!(
            known == all || is_restored && known.iter().all(|it| all.contains(it)),
            "{known:?} of {all:?}"
        );
        if rough.traffic.one_in(30) {
            is_restored = true;
            taken += lean.lean_total();
            lean = restored(&lean.snapshot());
            lean.set_crew(crew());
        }
        if lean.rules() == Rules::V5 && rough.traffic.one_in(60) {
            [&mut lean, &mut full].into_iter().for_each(|engine| engine.adopt(Rules::NEWEST));
        }
    }
    taken + lean.lean_total()
}

#[test]
fn the_lean_path_makes_the_same_blocks_and_notices_as_the_full_rules() {
    let taken = std::cell::Cell::new(0);
    for_each_seed(300, |seed| {
        let crew = || if seed % 2 == 0 { Crew::default() } else { Crew::of(Arc::new(Threads(0))) };
        taken.set(
            taken.get() + compare(seed, || crew().with_grain([1, 2, 3, 4, 8][seed as usize % 5]), BLOCKS),
        );
    });
    assert!(taken.get() > 100_000, "only {} entries went the lean way", taken.get());
}

#[test]
fn so_it_does_on_several_threads() {
    for_each_seed(4, |seed| {
        let crew = || Crew::of(Arc::new(Threads(1 + seed as usize % Crew::MOST_HELPERS)));
        assert!(compare(seed, || crew().with_grain(2), BLOCKS / 4) > 0);
    });
}
