//! An engine that takes its shortcuts, against one that takes none.

use rand::prelude::*;
use tidewater_types::batch::Routed;
use tidewater_types::seal::Rules;
use tidewater_types::stamp::Stamp;
use tidewater_types::*;

use super::rough::{Input, Rough};
use super::{BLOCKS, account_views, assert_same, for_each_seed, play, records};
use crate::generate::{Traffic, add_attempts};
use crate::venue::{genesis, restored};
use crate::{Engine, Shortcuts};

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

/// One twin takes no shortcut. Returns how many entries the other ran on the direct path. That one is restored now and then,
/// which empties its caches. Some begin under rules 5.
fn compare(seed: u64, shortcuts: Shortcuts) -> u64 {
    let mut rough = Rough::new(seed);
    let rules = if seed % 7 == 6 { Rules::V5 } else { Rules::NEWEST };
    let [mut quick, mut full] = [(); 2].map(|()| Engine::under(rules, &genesis()));
    let (mut taken, mut is_restored) = (0, false);
    quick.set_shortcuts(shortcuts);
    full.set_shortcuts(Shortcuts::NONE);
    for block in 0..BLOCKS {
        rough.traffic.rules = quick.rules();
        let Input { mut commits, epoch, seal } = rough.block();
        commits.extend((block > 0).then(|| (rough.traffic.now, flurry(&mut rough.traffic))));
        for (time, batch) in commits {
            // A batch keeps waits only roughly.
            let batch: Vec<Routed> = borsh::from_slice(&borsh::to_vec(&batch).unwrap()).unwrap();
            let [told, all] = [&mut quick, &mut full].map(|engine| {
                let mut told = Vec::new();
                engine.advance(time);
                engine.apply(&batch, &mut |gateway, notice| told.push((gateway, notice)));
                told
            });
            assert_same(told, all);
            assert_same(quick.take_refusals(), full.take_refusals());
            assert_same(quick.take_duplicates(), full.take_duplicates());
        }
        let end = Input { commits: Vec::new(), epoch, seal };
        let [block, fulls] = [&mut quick, &mut full].map(|engine| play(engine, &end));
        assert_same(records(&block), records(&fulls));
        assert_eq!(block.header, fulls.header);
        assert_same(account_views(&quick), account_views(&full));
        // Which copies wait for a second notice is no part of the state.
        let [known, all] = [&mut quick, &mut full].map(|engine| Vec::from_iter(engine.take_duplicates()));
        assert!(
            known == all || is_restored && known.iter().all(|it| all.contains(it)),
            "{known:?} of {all:?}"
        );
        if rough.traffic.one_in(30) {
            is_restored = true;
            taken += quick.direct_total();
            quick = restored(&quick.snapshot());
            quick.set_shortcuts(shortcuts);
        }
        if quick.rules() == Rules::V5 && rough.traffic.one_in(60) {
            [&mut quick, &mut full].into_iter().for_each(|engine| engine.adopt(Rules::NEWEST));
        }
    }
    taken + quick.direct_total()
}

#[test]
fn shortcuts_change_no_block_and_no_notice() {
    let taken = std::cell::Cell::new(0);
    for_each_seed(300, |seed| {
        let shortcuts = Shortcuts::default().with_piece([1, 2, 3, 8, 128][seed as usize % 5]);
        taken.set(taken.get() + compare(seed, shortcuts));
    });
    assert!(taken.get() > 100_000, "only {} entries took the direct path", taken.get());
}
