//! Time priority by arrival.
//!
//! Orders are committed in another order than they arrived in. So each gets a [`Priority`] at its commit, which
//! sorts by the tick of its stamp, then by a lot drawn for its gateway in that tick, and then by commit.
//!
//! A post-only order is on the book before its seal is known. A tick's lots therefore come from the draw of the
//! last seal before its first order was committed, and are kept for as long as the tick is *open* to more orders.
//!
//! Takes use the draw of the seal that runs them.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::key::{KEY_FUTURE_MS, KEY_LIFETIME_MS};
use tidewater_types::seal::Seal;
use tidewater_types::stamp::{Stamp, TICK_MS};
use tidewater_types::{GatewayId, UnixMillis};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Gateways that draw the same lot, as one pair in 256 does, keep the order of their commits.
const LOT_BITS: u32 = 8;
const COUNT_BITS: u32 = 17;
const TICK_SHIFT: u32 = LOT_BITS + COUNT_BITS;
/// An order that arrived longer ago than this has passed its key's deadline.
const MOST_OPEN_TICKS: u64 = (KEY_LIFETIME_MS + KEY_FUTURE_MS) / TICK_MS + 1;

/// Least goes first. From the top: the tick's number, the gateway's lot, and the orders committed before it in the tick.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Priority(pub u64);

impl Priority {
    #[inline(always)]
    pub fn tick(self) -> u64 {
        self.0 >> TICK_SHIFT
    }

    /// Takes run in order of this. Unlike the lots of the queue, it is drawn anew by the seal that runs them.
    pub fn turn_to_take(self, gateway: GatewayId, seal: &Seal) -> (u64, u64, Self) {
        (self.tick(), lot(seal.draw, self.lot(), gateway), self)
    }

    fn lot(self) -> u64 {
        (self.0 >> COUNT_BITS) % (1 << LOT_BITS)
    }
}

/// A gateway's place among the others. `salt` differs from tick to tick.
#[inline(always)]
fn lot(draw: u64, salt: u64, gateway: GatewayId) -> u64 {
    xxh3_64_with_seed(&(salt << u16::BITS | u64::from(gateway.0)).to_le_bytes(), draw)
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct OpenTick {
    number: u64,
    draw: u64,
    orders: u32,
}

/// One moment in the order of commits.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    floor_number: u64,
    /// How many orders each open tick had.
    open: Vec<(u64, u32)>,
}

impl Cut {
    /// Whether this priority was given before it.
    #[inline]
    pub fn is_after(&self, priority: Priority) -> bool {
        let place = || self.open.binary_search_by_key(&priority.tick(), |&(number, _)| number);
        priority.tick() < self.floor_number
            || place().is_ok_and(|at| priority.0 % (1 << COUNT_BITS) < self.open[at].1.into())
    }
}

/// Ticks have numbers of their own, which pass over idle time. They last for 34
/// years of orders in every tick.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Ticks {
    /// The earliest tick that an order can still join, by the clock and by number.
    floor: u64,
    floor_number: u64,
    /// Of the last seal.
    draw: u64,
    /// Those from the floor on that have orders, by number.
    open: Vec<OpenTick>,
    /// What the last order had, and the place of its tick and its priority. Most orders of a batch have the same.
    #[borsh(skip)]
    last: Option<((Stamp, GatewayId), usize, Priority)>,
}

impl Ticks {
    /// Keeps the floor near the clock.
    pub fn follow(&mut self, now: UnixMillis) {
        self.raise_floor((now / TICK_MS).saturating_sub(MOST_OPEN_TICKS));
    }

    /// The priority of an order that is committed at `now`, which has been [followed](Self::follow).
    #[inline(always)]
    pub fn admit(&mut self, stamp: Stamp, gateway: GatewayId, now: UnixMillis) -> Priority {
        if let Some((origin, at, Priority(last))) = self.last
            && origin == (stamp, gateway)
            && let OpenTick { orders, .. } = &mut self.open[at]
            && *orders < 1 << COUNT_BITS
        {
            *orders += 1;
            return Priority(last >> COUNT_BITS << COUNT_BITS | u64::from(*orders - 1));
        }
        self.admit_another(stamp, gateway, now)
    }

    #[inline(never)]
    fn admit_another(&mut self, stamp: Stamp, gateway: GatewayId, now: UnixMillis) -> Priority {
        let tick = (stamp.time(now).min(now) / TICK_MS).max(self.floor);
        let priority =
            self.join(self.number(tick), |draw| lot(draw, tick, gateway) >> (u64::BITS - LOT_BITS));
        self.last = Some(((stamp, gateway), self.place(priority.tick()), priority));
        priority
    }

    /// A priority as near behind `earlier` as can be given now.
    pub fn rejoin(&mut self, earlier: Priority) -> Priority {
        self.join(earlier.tick().max(self.floor_number), |_| earlier.lot())
    }

    pub fn cut(&self) -> Cut {
        Cut {
            floor_number: self.floor_number,
            open: self.open.iter().map(|tick| (tick.number, tick.orders)).collect(),
        }
    }

    /// The number of the first tick that `seal` does not cover to its end.
    pub fn first_incomplete(&self, seal: &Seal) -> u64 {
        self.number(seal.complete.saturating_add(1) / TICK_MS)
    }

    /// Closes the ticks that are both complete and over.
    pub fn seal(&mut self, seal: &Seal, now: UnixMillis) {
        self.draw = seal.draw;
        self.raise_floor(seal.complete.saturating_add(1).min(now) / TICK_MS);
    }

    #[inline(always)]
    fn number(&self, tick: u64) -> u64 {
        self.floor_number + tick.saturating_sub(self.floor)
    }

    /// Puts an order last among its gateway's in this tick, or in the next that has room.
    #[inline(always)]
    fn join(&mut self, mut number: u64, lot: impl Fn(u64) -> u64) -> Priority {
        loop {
            let at = self.place(number);
            let tick = &mut self.open[at];
            if tick.orders < 1 << COUNT_BITS {
                let lot = lot(tick.draw);
                tick.orders += 1;
                return Priority(number << TICK_SHIFT | lot << COUNT_BITS | u64::from(tick.orders - 1));
            }
            number += 1;
        }
    }

    /// On a busy venue the newest numbers have no gaps, so a guess finds it.
    #[inline(always)]
    fn place(&mut self, number: u64) -> usize {
        let after_last = self.open.last().map_or(0, |last| last.number + 1);
        let guess = self.open.len().wrapping_sub(after_last.wrapping_sub(number) as usize);
        if self.open.get(guess).is_some_and(|tick| tick.number == number) {
            guess
        } else {
            self.search(number)
        }
    }

    #[inline(never)]
    fn search(&mut self, number: u64) -> usize {
        self.open.binary_search_by_key(&number, |tick| tick.number).unwrap_or_else(|at| {
            self.last = None;
            self.open.insert(at, OpenTick { number, draw: self.draw, orders: 0 });
            at
        })
    }

    fn raise_floor(&mut self, floor: u64) {
        self.last = None;
        let (floor, number) = (floor.max(self.floor), self.number(floor));
        if self.open.last().is_none_or(|last| last.number < number) {
            return self.close_all(floor);
        }
        self.open.retain(|tick| tick.number >= number);
        (self.floor, self.floor_number) = (floor, number);
    }

    fn close_all(&mut self, floor: u64) {
        self.floor_number = self.open.last().map_or(self.floor_number, |last| last.number + 1);
        self.floor = floor;
        self.open.clear();
    }
}
