//! The engine's refusal of one attempt.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Class, GatewayId, HolderId, Key, SenderId};

/// A committed entry that was over its holder's share. It did not run, and its key is still free.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refused {
    /// These four name the [attempt](crate::attempt::Attempt). Any other at the same key may yet run.
    pub gateway: GatewayId,
    pub serial: u32,
    pub sender: SenderId,
    pub key: Key,
    pub holder: HolderId,
    pub class: Class,
    /// Its list price, or 0 for a [trial](crate::attempt::Attempt::is_trial).
    pub cost: u32,
    /// The holder's share of the class.
    pub rate_per_s: u32,
    pub retry_after_ms: u32,
}

impl Refused {
    pub fn is_trial(&self) -> bool {
        self.cost == 0
    }
}
