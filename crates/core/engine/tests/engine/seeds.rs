//! Which seeds a search runs.

use std::ops::Range;

/// One in `rarity` of as many as the variable `count` says, such as `MONEY_SEEDS=100000`. They begin at `FIRST_SEED`, or at 0.
pub fn seeds(count: &str, default: u64, rarity: u64) -> Range<u64> {
    let read = |name| std::env::var(name).ok().map(|it| it.parse::<u64>().expect("a number"));
    let first = read("FIRST_SEED").unwrap_or(0);
    first..first + read(count).unwrap_or(default) / rarity
}
