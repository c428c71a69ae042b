//! What an engine tells other nodes.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::OrderRef;
use crate::{Class, Fate, GatewayId, Height, HolderId, Key, Micros, SenderId, UnixMillis};

/// How long a gateway waits for the answer to a query, a look-up or a login.
pub const ANSWER_TIMEOUT_US: Micros = 5_000_000;

/// The fate of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    pub sender: SenderId,
    pub key: Key,
    pub fate: Fate,
}

/// An attempt of the gateway's own: its key and its serial.
pub type Trace = (OrderRef, u32);

/// The answer to [`ToExecutor::Trace`](super::ToExecutor::Trace). It leaves out attempts whose keys are still free.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Traced {
    pub claimed: Vec<Trace>,
    /// These have not claimed their keys in any block after `since`, and never will.
    pub others: Vec<Trace>,
    pub since: Option<Height>,
}

/// For one or more messages of a sender that cost more than their list price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bill {
    pub holder: HolderId,
    pub sender: SenderId,
    pub class: Class,
    pub listed: u32,
    pub extra: u32,
}

/// What the engine asks of the venue's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClockOrder {
    /// The operator has said, in this block, that the replicas' wall clocks are right.
    Set(Height),
    /// An earlier release used the times before this, and then set its clock back.
    SkipTo(UnixMillis),
}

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
