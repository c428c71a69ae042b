//! Which seeds a search runs, and on how many threads.

use std::collections::BTreeSet;
use std::ops::Range;

fn read(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|it| it.parse().expect("a number"))
}

/// One in `rarity` of as many as the variable `count` says, such as `MONEY_SEEDS=100000`. They begin at `FIRST_SEED`, or at 0.
pub fn seeds(count: &str, default: u64, rarity: u64) -> Range<u64> {
    let first = read("FIRST_SEED").unwrap_or(0);
    first..first + read(count).unwrap_or(default) / rarity
}

/// All that the seeds give, on 4 threads unless `SEARCH_THREADS` says otherwise.
pub fn on_threads<Each: IntoIterator<Item: Ord + Send>>(
    Range { start, end }: Range<u64>,
    run: impl Fn(u64) -> Each + Sync,
) -> BTreeSet<Each::Item> {
    let count = read("SEARCH_THREADS").unwrap_or(4);
    let share = &|first| BTreeSet::from_iter((start + first..end).step_by(count as usize).flat_map(&run));
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..count).map(|first| scope.spawn(move || share(first))));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}
