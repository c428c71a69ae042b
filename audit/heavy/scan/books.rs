//! Every resting order, and the levels that they add up to.

use std::collections::BTreeMap;

use crate::findings::Findings;
use crate::wire::*;

/// A key may be 1 s ahead of its arrival. An order is surely ahead of one whose key was made this long after it rested.
const HEAD_START_MS: Time = 1500;

/// The market, the sign of the side, and the price.
type Place = (MarketId, i64, Price);

#[derive(Debug)]
pub struct Resting {
    pub account: AccountId,
    pub size: Size,
    place: Place,
    rested: Time,
    /// Whether it may have its predecessor's place in the queue.
    inherits: bool,
}

#[derive(Default)]
struct Level {
    living: u64,
    dead: u64,
    published: u64,
}

#[derive(Default)]
pub struct Books {
    pub living: Table<Name, Resting>,
    /// Killed by a large sweep, and yet to get their own records.
    dead: Table<Name, Resting>,
    levels: Table<Place, Level>,
    /// For each side, how many orders rested at each price and time, the first in line first.
    queues: Table<(MarketId, i64), BTreeMap<(i64, Time), u32>>,
    /// How many orders each sender has on each account.
    held: BTreeMap<(SenderId, AccountId), u32>,
    touched: Vec<Place>,
}

fn count_down<K: Ord>(counts: &mut BTreeMap<K, u32>, key: K) {
    match counts.get_mut(&key) {
        Some(count) if *count > 1 => *count -= 1,
        _ => drop(counts.remove(&key)),
    }
}

impl Books {
    fn level(&mut self, place: Place) -> &mut Level {
        self.touched.push(place);
        self.levels.entry(place).or_default()
    }

    fn first(&self, market: MarketId, sign: i64) -> Option<(Price, Time)> {
        let (&(rank, rested), _) = self.queues.get(&(market, sign))?.first_key_value()?;
        Some((rank.unsigned_abs() as Price, rested))
    }

    pub fn meets(&self, order: &Order) -> bool {
        let sign = order.side.sign();
        self.first(order.market, -sign)
            .is_some_and(|it| sign * i64::from(it.0) <= sign * i64::from(order.price))
    }

    pub fn holds(&self, sender: SenderId, account: Option<AccountId>) -> bool {
        let accounts = (sender, account.unwrap_or(0))..=(sender, account.unwrap_or(AccountId::MAX));
        self.held.range(accounts).next().is_some()
    }

    pub fn rest(&mut self, name: Name, order: &Order, size: Size, rested: Time, inherits: bool) {
        let place @ (market, sign, price) = (order.market, order.side.sign(), order.price);
        self.level(place).living += u64::from(size);
        let queue = self.queues.entry((market, sign)).or_default();
        *queue.entry((-sign * i64::from(price), rested)).or_default() += 1;
        *self.held.entry((name.0, order.account)).or_default() += 1;
        self.living.insert(name, Resting { account: order.account, size, place, rested, inherits });
    }

    fn lift(&mut self, name: Name) -> Option<Resting> {
        let order = self.living.remove(&name)?;
        let (market, sign, price) = order.place;
        self.level(order.place).living -= u64::from(order.size);
        count_down(self.queues.get_mut(&(market, sign))?, (-sign * i64::from(price), order.rested));
        count_down(&mut self.held, (name.0, order.account));
        Some(order)
    }

    /// Gives the size that it had, living or dead.
    pub fn remove(&mut self, name: Name) -> Size {
        if let Some(order) = self.lift(name) {
            return order.size;
        }
        let Some(order) = self.dead.remove(&name) else { return 0 };
        self.level(order.place).dead -= u64::from(order.size);
        order.size
    }

    /// Says whether it had that much.
    pub fn reduce(&mut self, name: Name, by: Size) -> bool {
        let Some(order) = self.living.get_mut(&name).filter(|it| it.size >= by) else { return false };
        order.size -= by;
        let (place, left) = (order.place, order.size);
        self.level(place).living -= u64::from(by);
        if left == 0 {
            self.lift(name);
        }
        true
    }

    pub fn sweep(&mut self, sweep: &Sweep) {
        let covers = |(name, order): &(&Name, &Resting)| {
            sweep.sender.is_none_or(|it| it == name.0)
                && sweep.account.is_none_or(|it| it == order.account)
                && sweep.market.is_none_or(|it| it == order.place.0)
        };
        for name in self.living.iter().filter(covers).map(|it| *it.0).collect::<Vec<_>>() {
            let order = self.lift(name).unwrap();
            self.level(order.place).dead += u64::from(order.size);
            self.dead.insert(name, order);
        }
    }

    pub fn fill(&mut self, name: Name, fill: &Fill, found: &mut Findings) {
        let sign = -fill.taker_side.sign();
        let (maker, first) = (self.living.get(&name), self.first(fill.market, sign));
        let is_next = maker.zip(first).is_some_and(|(maker, (best, oldest))| {
            (maker.place, maker.account, best)
                == ((fill.market, sign, fill.price), fill.maker.account, fill.price)
                && (maker.inherits || created(&name.1) < oldest + HEAD_START_MS)
        });
        found.require(is_next, "matching", || {
            format!("{maker:?} was not next, after {first:?}, for {fill:?}")
        });
        found.require(self.reduce(name, fill.size), "matching", || format!("too little rested for {fill:?}"));
    }

    pub fn publish(&mut self, place: Place, size: u64) {
        self.level(place).published = size;
    }

    pub fn seal(&mut self, found: &mut Findings) {
        for place in self.touched.drain(..) {
            let Level { living, dead, published } = self.levels[&place];
            found.require((living..=living + dead).contains(&published), "levels", || {
                format!("{place:?} shows {published} lots, and has {living} living and {dead} dead")
            });
        }
    }
}
