//! The engine behind the workers: its ledger, and nothing else.

use tidewater_admission::{Admitted, Offer};
use tidewater_shares::{Shares, Terms};
use tidewater_types::peer::Refused;
use tidewater_types::venue::Policy;
use tidewater_types::{GatewayId, Key};

/// The venue's clock when a test begins.
const EPOCH_MS: u64 = 1_800_000_000_037;

pub struct Engine {
    shares: Shares,
    pub policy: Policy,
    pub working_per_s: Option<u32>,
    stall_ms: u32,
}

impl Engine {
    pub fn new(longest_round_trip_ms: u64) -> Self {
        let stall_ms = (4 * longest_round_trip_ms as u32).max(250);
        Self { shares: Shares::default(), policy: Policy::default(), working_per_s: None, stall_ms }
    }

    pub fn advance(&mut self, now_ms: u64) {
        let capacity = self.policy.capacity.min(self.working_per_s.unwrap_or(u32::MAX));
        self.shares.advance(
            EPOCH_MS + now_ms,
            Terms {
                capacity,
                budgets: self.policy.budgets,
                stall_ms: self.stall_ms,
                flood_leaves_no_room: true,
                waits_a_message: true,
            },
        );
    }

    pub fn seal(&mut self) {
        self.shares.note_seal();
    }

    /// The entry for a copy that a worker passed at `now_ms`.
    pub fn entry(&self, now_ms: u64, offer: Offer, lane: Admitted) -> tidewater_shares::Offer {
        let Offer { holder, sender, class, cost, is_pull, waited_us, is_repeat, .. } = offer;
        tidewater_shares::Offer {
            holder,
            sender,
            weight: self.policy.weight(holder),
            class,
            cost,
            stamp_ms: EPOCH_MS + now_ms,
            waited_ms: waited_us / 1_000,
            is_repeat,
            is_heavy: lane == Admitted::Heavy,
            is_pull,
        }
    }

    pub fn judge(&mut self, entry: tidewater_shares::Offer) -> Result<(), Refused> {
        self.shares.judge(entry).map_err(|throttle| Refused {
            gateway: GatewayId(0),
            serial: 0,
            sender: entry.sender,
            key: Key::default(),
            holder: entry.holder,
            class: entry.class,
            cost: entry.cost,
            rate_per_s: throttle.rate_per_s,
            retry_after_ms: throttle.retry_after_ms,
        })
    }

    /// Charges the `extra` steps of a message that cannot be cut, and runs as soon as it is judged.
    pub fn charge(&mut self, entry: tidewater_shares::Offer, extra: u32) {
        self.shares.charge(entry, extra);
    }

    /// Runs a take that was admitted at `sent_ms`, and returns how many of its `extra` steps it got before it was cut.
    pub fn run_take(&mut self, sent_ms: u64, offer: Offer, extra: u32) -> u32 {
        let entry = self.entry(sent_ms, offer, Admitted::Light);
        let steps = if extra > 0 { extra.min(self.shares.room(entry)) } else { 0 };
        self.shares.charge(entry, steps);
        if steps < extra {
            self.shares.note_cut(entry);
        }
        steps
    }
}
