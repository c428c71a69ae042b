//! When each order arrived.

use std::collections::BTreeMap;

use tidewater_types::GatewayId;
use tidewater_types::batch::Routed;
use tidewater_types::block::OrderRef;
use tidewater_types::seal::Seal;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::name;

#[derive(Clone, Copy)]
pub struct Arrival {
    tick: u64,
    lot: u64,
    commit: usize,
    gateway: GatewayId,
}

fn lot(draw: u64, salt: u64, gateway: GatewayId) -> u64 {
    xxh3_64_with_seed(&(salt << 16 | u64::from(gateway.0)).to_le_bytes(), draw)
}

impl Arrival {
    pub fn place_in_queue(self) -> (u64, u64, usize) {
        (self.tick, self.lot, self.commit)
    }

    pub fn turn_to_take(self, seal: Seal) -> (u64, u64, usize) {
        (self.tick, lot(seal.draw, self.lot, self.gateway), self.commit)
    }
}

#[derive(Clone, Default)]
pub struct Arrivals {
    all: BTreeMap<OrderRef, Arrival>,
    /// By tick.
    draws: BTreeMap<u64, u64>,
    last_draw: u64,
    complete: u64,
}

impl Arrivals {
    fn earliest(&self, now: u64) -> u64 {
        self.complete.max(now.saturating_sub(11_002))
    }

    pub fn note(&mut self, Routed { gateway, stamp, entry }: &Routed, now: u64) {
        let tick = stamp.time(now).clamp(self.earliest(now), now) / 2;
        let lot = lot(*self.draws.entry(tick).or_insert(self.last_draw), tick, *gateway) >> 56;
        self.all.insert(name(entry), Arrival { tick, lot, commit: self.all.len(), gateway: *gateway });
    }

    pub fn of(&self, name: OrderRef) -> Arrival {
        self.all[&name]
    }

    pub fn is_complete(&self, name: OrderRef, seal: Seal, now: u64) -> bool {
        2 * self.of(name).tick + 1 < seal.complete.saturating_add(1).max(self.earliest(now))
    }

    pub fn seal(&mut self, seal: Seal, now: u64) {
        self.complete = self.complete.max(seal.complete.saturating_add(1).min(now));
        self.last_draw = seal.draw;
    }
}
