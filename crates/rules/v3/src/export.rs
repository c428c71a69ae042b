//! The whole state after a block of rules 3, as plain rows, for the next rules to import.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::Height;
use tidewater_types::block::BlockHeader;
use tidewater_types::seal::Rules;
use tidewater_types::venue::Policy;

use crate::Engine;
use crate::account::{Account, Position};
use crate::early_cancels::EarlyCancel;
use crate::engine::Totals;
use crate::fences::Fence;
use crate::grants::Grant;
use crate::kept_places::KeptPlace;
use crate::key_row::KeyRow;
use crate::labels::{LabelFence, Tag};
use crate::links::LinkRow;
use crate::market::Market;
use crate::notes::Note;
use crate::order::Resting;
use crate::pledges::Pledges;
use crate::protection::Guard;
use crate::registry::Fact;
use crate::senders::Sender;
use crate::settling_budget::SettlingBudget;
use crate::stranded::Stranded;
use crate::sweeps::{Passed, Sweep};
use crate::takes::Waiting;

/// It is a snapshot's content, so it holds nothing that is derived. Senders, markets and accounts are in order of id,
/// `waiting`, `sweeps` and `keys` in an order that is state, and other rows in one that differs between replicas.
#[derive(BorshDeserialize)]
pub struct Export {
    pub header: BlockHeader,
    pub totals: Totals,
    pub policy: Policy,
    pub senders: Vec<Sender>,
    pub registry: Vec<Fact>,
    pub grants: Vec<Grant>,
    pub fences: Vec<Fence>,
    pub markets: Vec<Market>,
    pub accounts: Vec<Account>,
    pub positions: Vec<Position>,
    pub orders: Vec<Resting>,
    pub waiting: Vec<Waiting>,
    pub ladders: Vec<Fence>,
    pub early_cancels: Vec<EarlyCancel>,
    pub guards: Vec<Guard>,
    pub notes: Vec<Note>,
    pub labels: Vec<Tag>,
    pub label_fences: Vec<LabelFence>,
    pub links: Vec<LinkRow>,
    pub sweeps: Vec<Sweep>,
    pub keys: Vec<KeyBucket>,
    pub rules: Rules,
    pub epoch_ends: Vec<Height>,
    pub pledges: Pledges,
    pub settling: SettlingBudget,
    pub stranded: Vec<Stranded>,
    pub kept_places: Vec<KeptPlace>,
    pub passed: Passed,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct KeyBucket {
    pub number: u64,
    pub first_height: Height,
    /// In an order that differs between replicas.
    pub rows: Vec<KeyRow>,
}

impl Engine {
    /// # Panics
    /// Unless the last call sealed a block of rules 3, or restored one.
    pub fn export(&mut self) -> Export {
        assert_eq!(self.rules, Rules::V3);
        let mut bytes = Vec::new();
        self.snapshot().write_to(&mut bytes).expect("writing to memory cannot fail");
        let (_magic, _version, export) =
            <([u8; 4], u32, Export)>::deserialize(&mut &bytes[..]).expect("it has just been written");
        export
    }
}
