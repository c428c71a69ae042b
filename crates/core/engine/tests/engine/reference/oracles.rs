//! The price that most oracles have reached.

use std::collections::BTreeMap;

use tidewater_types::{Key, SenderId};

/// Each oracle's newest price, its key, and when it ran.
pub type Votes = BTreeMap<SenderId, (i128, Key, u64)>;

/// The least age of each oracle's keys, in each 10 s.
pub type Ages = BTreeMap<SenderId, BTreeMap<u64, i128>>;

/// The price, unless they are split. With the latest time since which a majority have run, and that since which a majority were made.
pub fn agreed(
    votes: &Votes,
    oracles: &BTreeMap<SenderId, bool>,
    ages: &Ages,
    (mark, leverage, priced_at): (i128, i128, u64),
    now: u64,
) -> Option<(Option<i128>, u64, u64)> {
    let was_stale = |at: u64| at > priced_at.saturating_add(30_000);
    let is_heeded = |ran: u64| now - ran <= 30_000 && was_stale(ran) >= was_stale(now);
    let fresh = oracles.keys().filter_map(|it| votes.get(it)).filter(|it| is_heeded(it.2));
    let electors = oracles.values().filter(|&&counts| counts).count();
    let latest = |times: Vec<u64>| {
        times
            .iter()
            .copied()
            .filter(|since| 2 * times.iter().filter(|&it| it >= since).count() > electors)
            .max()
    };
    let ran = latest(fresh.clone().map(|it| it.2).collect())?;
    let lag = |oracle| ages.get(oracle).and_then(|it| it.values().rev().take(2).min().copied()).unwrap_or(0);
    let voters = votes.iter().filter(|(oracle, it)| oracles.contains_key(oracle) && is_heeded(it.2));
    let made = latest(
        voters
            .map(|(oracle, it)| (i128::from(it.1.created()) + lag(oracle)).min(u64::MAX.into()) as u64)
            .collect(),
    )?;
    let mut prices: Vec<i128> = fresh.map(|it| it.0).collect();
    let reached = |sign: i128| {
        let is_reached =
            |it: &i128| 2 * prices.iter().filter(|&other| sign * other >= *it).count() > electors;
        sign * prices.iter().map(|it| sign * it).filter(is_reached).max().unwrap()
    };
    let (up, down) = (reached(1), reached(-1));
    prices.sort();
    while prices.len() > 2 {
        prices = prices[1..prices.len() - 1].to_vec();
    }
    let are_near = |low: i128, high: i128| (high - low) * 4 * leverage <= high;
    let is_split = !are_near(up, prices[prices.len() - 1]) || !are_near(prices[0], down);
    let price = match () {
        () if is_split && was_stale(now) => None,
        () if up > mark => Some(up),
        () if down < mark => Some(down),
        () => (!is_split).then_some(mark),
    };
    Some((price, ran, made))
}
