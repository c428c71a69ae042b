//! An engine that takes its shortcuts, against one that takes none.

use rand::prelude::*;
use tidewater_types::batch::Routed;
use tidewater_types::seal::Rules;
use tidewater_types::stamp::Stamp;
use tidewater_types::*;

use super::rough::{Input, Rough};
use super::{BLOCKS, account_views, assert_same, for_each_seed, play, records};
use crate::block::name_of;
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

/// Flurries, which fill the books. Or else cancels of most orders that rest, with a flurry's entries among them. Some name an order
/// twice, and some repeat or reuse a key.
fn burst(traffic: &mut Traffic, engine: &Engine) -> Vec<Routed> {
    if !traffic.one_in(4) {
        return (0..3).flat_map(|_| flurry(traffic)).collect();
    }
    let mut batch = if traffic.one_in(2) { flurry(traffic) } else { Vec::new() };
    let Traffic { rng, made, now, .. } = traffic;
    let (mut resting, mut cancels, mut last_key) = (engine.books.names(), Vec::new(), Key::new(*now, 0));
    resting.shuffle(rng);
    for like in resting {
        for _ in 0..[0, 1, 1, 1, 1, 2][rng.random_range(0..6)] {
            // Keys lie in several buckets.
            let fresh = Key::new(now.saturating_sub(rng.random_range(0..4) * 20), rng.random());
            last_key = if rng.random_ratio(1, 10) { last_key } else { fresh };
            cancels.push(Entry {
                sender: like.sender,
                key: last_key,
                action: Action::Cancel { order: like.key },
            });
        }
    }
    let mut place = 0;
    for entry in &cancels {
        place = batch.len().min(place + usize::from(rng.random_ratio(1, 6)));
        batch.insert(place, Routed::new(GatewayId(rng.random_range(0..3)), Stamp::at(*now), entry.clone()));
        place += 1;
    }
    made.append(&mut cancels);
    add_attempts(&mut batch);
    batch
}

/// One replica takes no shortcut. Returns the sum of what `count` says of the other. That one is restored now and then, which empties
/// its caches. Some begin under rules 5. Each block ends with what `more` makes.
fn compare(seed: u64, more: fn(&mut Traffic, &Engine) -> Vec<Routed>, count: fn(&Engine) -> u64) -> u64 {
    let shortcuts = Shortcuts::default().with_piece([1, 2, 3, 8, 128][seed as usize % 5]);
    let mut rough = Rough::new(seed);
    let rules = if seed % 7 == 6 { Rules::V5 } else { Rules::NEWEST };
    let [mut quick, mut full] = [(); 2].map(|()| Engine::under(rules, &genesis()));
    let (mut taken, mut is_restored, mut serials) = (0, false, 0..);
    quick.set_shortcuts(shortcuts);
    full.set_shortcuts(Shortcuts::NONE);
    for block in 0..BLOCKS {
        rough.traffic.rules = quick.rules();
        let Input { mut commits, epoch, seal } = rough.block();
        commits.extend((block > 0).then(|| (rough.traffic.now, more(&mut rough.traffic, &full))));
        for (time, batch) in commits {
            // A batch keeps waits only roughly.
            let mut batch: Vec<Routed> = borsh::from_slice(&borsh::to_vec(&batch).unwrap()).unwrap();
            for (attempt, serial) in batch.iter_mut().flat_map(|it| &mut it.attempt).zip(&mut serials) {
                attempt.serial = serial * 100;
            }
            let [told, all] = [&mut quick, &mut full].map(|engine| {
                let mut told = Vec::new();
                engine.advance(time);
                engine.apply(&batch, &mut |gateway, notice| told.push((gateway, notice)));
                told
            });
            assert_same(told, all);
            for routed in &batch {
                let attempt = routed.attempt.map(|it| (name_of(&routed.entry), it.serial));
                let [claimed, all] =
                    [&quick, &full].map(|it| it.trace(routed.gateway, Vec::from_iter(attempt)).claimed);
                assert_eq!(claimed, all);
            }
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
            taken += count(&quick);
            quick = restored(&quick.snapshot());
            quick.set_shortcuts(shortcuts);
        }
        if quick.rules() == Rules::V5 && rough.traffic.one_in(60) {
            [&mut quick, &mut full].into_iter().for_each(|engine| engine.adopt(Rules::NEWEST));
        }
    }
    taken + count(&quick)
}

#[test]
fn shortcuts_change_no_block_and_no_notice() {
    let taken = std::cell::Cell::new(0);
    for_each_seed(300, |seed| {
        taken.set(taken.get() + compare(seed, |it, _| flurry(it), Engine::direct_total))
    });
    assert!(taken.get() > 100_000, "only {} entries took the direct path", taken.get());
}

#[test]
fn the_short_way_through_a_burst_changes_no_block_and_no_notice() {
    let taken = std::cell::Cell::new(0);
    for_each_seed(400, |seed| taken.set(taken.get() + compare(seed, burst, |it| it.intake.followers_total)));
    assert!(taken.get() > 5_000, "only {} cancels ran together with an earlier one", taken.get());
}
