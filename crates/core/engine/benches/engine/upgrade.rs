//! What an upgrade while trading costs the engine's thread, at normal load with a million resting orders.

use std::time::{Duration, Instant};

use tidewater_engine::Successor;
use tidewater_types::release::TEST_RULES;

use crate::load::Load;
use crate::{SKEW, messages, millis, once};

const BLOCKS: u32 = 200;
const CALM_BLOCK: usize = 1200;

pub fn copy_ahead(quiet: usize) {
    let mut load = Load::new(quiet, SKEW);
    load.rest(22_000);
    messages("mix before an upgrade", &mut load, 1000, CALM_BLOCK, Load::mixed);
    println!("{:34}{quiet:>11}", "  quiet accounts");
    println!("{:34}{:>11}", "  resting orders", load.engine.resting_orders());
    drop(once("  a switch with no copy", || Successor::of(load.engine.snapshot()).finish(TEST_RULES)));
    let (snapshot, mut watch) = once("  beginning to copy", || load.engine.watch());
    let mut successor = once("  first round, on another thread", || Successor::of(snapshot));
    messages("  mix during the first round", &mut load, 70, CALM_BLOCK, Load::mixed);
    let changes = once("  listing its changes", || watch.changes(&mut load.engine));
    once("  second round, on another thread", || successor.follow(changes));
    let (mut listing, mut following) = (Duration::ZERO, Duration::ZERO);
    crate::measure("  mix once the copy keeps up", &mut load, |load| {
        for _ in 0..BLOCKS {
            load.run(1, CALM_BLOCK, Load::mixed);
            let start = Instant::now();
            let changes = watch.changes(&mut load.engine);
            let listed = Instant::now();
            successor.follow(changes);
            (listing, following) = (listing + (listed - start), following + listed.elapsed());
        }
        None
    });
    println!("{:34}{:>20}", "  listing a block's changes", millis(listing / BLOCKS));
    println!("{:34}{:>20}", "  copying them", millis(following / BLOCKS));
    drop(once("  the switch", || successor.finish(TEST_RULES)));
    watch.end(&mut load.engine);
    once("  a switch in place, as to rules 5", || load.engine.adopt(TEST_RULES));
}
