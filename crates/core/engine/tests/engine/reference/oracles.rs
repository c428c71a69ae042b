//! The median of the oracles' prices.

use std::collections::BTreeMap;

use tidewater_types::{Key, SenderId};

/// Each oracle's newest price, its key, and when it ran.
pub type Votes = BTreeMap<SenderId, (i128, Key, u64)>;

/// With the latest time since which a majority have run, and that since which a majority were made.
pub fn median(
    votes: &Votes,
    oracles: &BTreeMap<SenderId, bool>,
    leverage: i128,
    now: u64,
) -> Option<(i128, u64, u64)> {
    let fresh = oracles.keys().filter_map(|it| votes.get(it)).filter(|it| now - it.2 <= 30_000);
    let electors = oracles.values().filter(|&&counts| counts).count();
    let latest = |times: Vec<u64>| {
        times
            .iter()
            .copied()
            .filter(|since| 2 * times.iter().filter(|&it| it >= since).count() > electors)
            .max()
    };
    let ran = latest(fresh.clone().map(|it| it.2).collect())?;
    let made = latest(fresh.clone().map(|it| it.1.created()).collect())?;
    let mut prices: Vec<i128> = fresh.map(|it| it.0).collect();
    prices.sort();
    while prices.len() > 2 {
        prices = prices[1..prices.len() - 1].to_vec();
    }
    let (low, high) = (prices[0], prices[prices.len() - 1]);
    ((high - low) * 4 * leverage <= high).then_some(((low + high) / 2, ran, made))
}
