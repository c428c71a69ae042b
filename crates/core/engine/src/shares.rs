//! The ledger of fair shares, on the terms that the operator and the last seal have set.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_shares::{Shares, Terms};
use tidewater_types::UnixMillis;
use tidewater_types::clock::ClockState;
use tidewater_types::fixes::Fix;
use tidewater_types::seal::{Rules, Seal};
use tidewater_types::venue::Policy;

use crate::store::{FrozenSection, Reader, Section, Sum};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct FairShares {
    pub ledger: Shares,
    sealed: Sealed,
}

/// As the last seal had them.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Sealed {
    capacity: Option<u32>,
    stall_ms: u32,
    is_easing: bool,
}

impl FairShares {
    pub fn advance(&mut self, now: UnixMillis, policy: &Policy, rules: Rules) {
        let Sealed { capacity, stall_ms, is_easing } = self.sealed;
        let capacity = policy.capacity.min(capacity.unwrap_or(u32::MAX));
        // A second of a clock that eases lasts for two.
        let capacity = if is_easing { capacity.saturating_mul(2) } else { capacity };
        let flood_leaves_no_room = rules.has(Fix::FloodLeavesNoRoom);
        let (budgets, waits_a_message) = (policy.budgets, rules >= Rules::V7);
        self.ledger
            .advance(now, Terms { capacity, budgets, stall_ms, flood_leaves_no_room, waits_a_message });
    }

    /// Its terms hold from the next commit.
    pub fn follow_seal(&mut self, seal: &Seal) {
        self.ledger.note_seal();
        let is_easing = seal.clock == ClockState::Easing;
        self.sealed = Sealed { capacity: seal.capacity, stall_ms: seal.outage_ms, is_easing };
    }
}

impl Section for FairShares {
    fn sum(&mut self) -> Sum {
        Sum::of(&(self.ledger.checksum(), self.sealed))
    }

    fn freeze(&mut self) -> Arc<dyn FrozenSection> {
        Arc::new(self.clone())
    }

    fn read(&mut self, reader: &mut Reader) -> io::Result<()> {
        Self::deserialize_reader(reader).map(|shares| *self = shares)
    }
}
