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

    pub fn turn_to_take(self, seal: Seal) -> (u64, u64, u64, usize) {
        (self.tick, lot(seal.draw, self.lot, self.gateway), self.lot, self.commit)
    }
}

#[derive(Clone, Default)]
pub struct Arrivals {
    all: BTreeMap<OrderRef, Arrival>,
    /// By tick.
    draws: BTreeMap<u64, u64>,
    last_draw: u64,
    commits: usize,
    complete: u64,
}

impl Arrivals {
    fn earliest(&self, now: u64) -> u64 {
        self.complete.max(now.saturating_sub(11_002))
    }

    fn arrive(&mut self, Routed { gateway, stamp, .. }: &Routed, now: u64) -> Arrival {
        let tick = stamp.time(now).clamp(self.earliest(now), now) / 2;
        let lot = lot(*self.draws.entry(tick).or_insert(self.last_draw), tick, *gateway) >> 56;
        self.commits += 1;
        Arrival { tick, lot, commit: self.commits, gateway: *gateway }
    }

    pub fn note(&mut self, routed: &Routed, now: u64) {
        let arrival = self.arrive(routed, now);
        self.all.insert(name(&routed.entry), arrival);
    }

    /// A later copy counts if it arrived in an earlier tick.
    pub fn retry(&mut self, routed: &Routed, now: u64) {
        let (arrival, first) = (self.arrive(routed, now), self.of(name(&routed.entry)));
        if arrival.tick < first.tick {
            self.all.insert(name(&routed.entry), Arrival { gateway: first.gateway, ..arrival });
        }
    }

    pub fn inherit(&mut self, heir: OrderRef, old: OrderRef) {
        let gateway = self.all.get(&heir).map_or(GatewayId(0), |arrival| arrival.gateway);
        self.all.insert(heir, Arrival { gateway, ..self.of(old) });
    }

    /// For an order of a mass quote.
    pub fn follow(&mut self, quote: OrderRef, message: OrderRef) {
        self.commits += 1;
        self.all.insert(quote, Arrival { commit: self.commits, ..self.of(message) });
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
