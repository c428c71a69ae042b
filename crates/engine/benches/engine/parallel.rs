//! An upper bound on what an engine split by market could gain.
//!
//! Eight whole engines each take the markets of one residue, and meet at a barrier after every commit and
//! every seal. It leaves out all that a real one would have to add: each cancel is routed by an oracle that
//! knows its order's market, and margin, keys and cancel-alls are not shared between shards. The shards
//! are fixed, so the result does not depend on the number of threads.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use tidewater_engine::Engine;
use tidewater_types::batch::Routed;
use tidewater_types::*;

use crate::load::{BLOCK_MS, Load, genesis};
use crate::{FULL_BLOCK, QUIET};

const SHARDS: usize = 8;
const MEASURED_BLOCKS: usize = 100;

/// A block's time, and its entries by commit and shard.
type Split = (UnixMillis, Vec<Vec<Vec<Routed>>>);

fn split(tape: &[(UnixMillis, Vec<Routed>)], shards: usize) -> Vec<Split> {
    let mut markets = HashMap::new();
    let mut commit = |entries: &[Routed]| {
        let mut parts = vec![Vec::new(); shards];
        for routed in entries {
            let market = match routed.entry.action {
                Action::Place(order) => Some(order.market),
                Action::Replace { old, order } => Some(markets.remove(&old).unwrap_or(order.market)),
                Action::Cancel { order } => Some(markets.remove(&order).unwrap_or_default()),
                _ => None,
            };
            let Some(market) = market else {
                parts.iter_mut().for_each(|part| part.push(routed.clone()));
                continue;
            };
            let mut routed = routed.clone();
            if let Action::Place(order) | Action::Replace { order, .. } = &mut routed.entry.action {
                order.market = market;
                markets.insert(routed.entry.key, market);
            }
            parts[usize::from(market.0) % shards].push(routed);
        }
        parts
    };
    let blocks = tape.iter().map(|(time, entries)| {
        (*time, entries.chunks(FULL_BLOCK / BLOCK_MS as usize).map(&mut commit).collect())
    });
    blocks.collect()
}

/// The time that the measured blocks took, and a hash of the shards' states.
fn play(blocks: &[Split], shards: usize, threads: usize) -> (Duration, Digest) {
    let arrived = AtomicUsize::new(0);
    let work = |thread: usize| {
        let mut engines: Vec<_> =
            (thread..shards).step_by(threads).map(|shard| (shard, Engine::new(&genesis()))).collect();
        let (mut meetings, mut start) = (0, Instant::now());
        let mut meet = || {
            meetings += 1;
            arrived.fetch_add(1, Ordering::AcqRel);
            while arrived.load(Ordering::Acquire) < meetings * threads {
                std::hint::spin_loop();
            }
        };
        for (number, (time, commits)) in blocks.iter().enumerate() {
            if number == blocks.len() - MEASURED_BLOCKS {
                start = Instant::now();
            }
            for commit in commits {
                for (shard, engine) in &mut engines {
                    engine.advance(*time);
                    engine.apply(&commit[*shard], &mut |_, notice| _ = std::hint::black_box(notice));
                }
                meet();
            }
            for (_, engine) in &mut engines {
                engine.seal(&mut |_, notice| _ = std::hint::black_box(notice));
            }
            meet();
        }
        (
            start.elapsed(),
            engines.iter().map(|(shard, engine)| (*shard, engine.header().state)).collect::<Vec<_>>(),
        )
    };
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|thread| scope.spawn(move || work(thread))).collect();
        threads.into_iter().map(|thread| thread.join().expect("no shard panics")).collect()
    });
    let mut states: Vec<_> = results.iter().flat_map(|(_, states)| states.clone()).collect();
    states.sort();
    (
        results[0].0,
        Digest::of(&codec::encode(&states.into_iter().map(|(_, state)| state).collect::<Vec<_>>())),
    )
}

pub fn compare() {
    for skew in [0.0, 1.1, 6.0] {
        let mut load = Load::new(QUIET, skew);
        load.rest(8000);
        load.run(30 + MEASURED_BLOCKS, FULL_BLOCK, Load::mixed);
        let (whole, sharded) = (split(&load.tape, 1), split(&load.tape, SHARDS));
        drop(load);
        let last = &sharded[sharded.len() - 2].1;
        let busiest =
            (0..SHARDS).map(|shard| last.iter().map(|commit| commit[shard].len()).sum::<usize>()).max();
        println!("skew {skew}: the busiest shard has {}%", busiest.unwrap_or(0) * 100 / FULL_BLOCK);
        for (blocks, shards, threads) in [
            (&whole, 1, 1),
            (&sharded, SHARDS, 1),
            (&sharded, SHARDS, 2),
            (&sharded, SHARDS, 4),
            (&sharded, SHARDS, 8),
        ] {
            let (time, state) = play(blocks, shards, threads);
            let each = time.as_nanos() / (MEASURED_BLOCKS * FULL_BLOCK) as u128;
            println!("  {shards} shards on {threads} threads: {each:>5} ns a message, state {state:.8}");
        }
    }
}
