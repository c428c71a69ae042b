//! Takes over the state of rules 3. This is the only place where the live engine knows of older rules.
//!
//! It reads nothing but the [`Export`], so every replica makes the same state of it, whichever snapshot it ran from.
//! A row whose layout has not changed is copied by its bytes, with [`same`]. **If you change a stored row, convert it
//! here,** from the frozen row's fields.

use std::any::type_name;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules_v3::export::Export;
use tidewater_types::codec;
use tidewater_types::seal::Rules;

use crate::Engine;
use crate::snapshot::Saved;

/// The live value that has the bytes of a frozen one.
fn same<New: BorshDeserialize>(old: &impl BorshSerialize) -> New {
    New::try_from_slice(&codec::encode(old))
        .unwrap_or_else(|error| panic!("{} is not laid out as under rules 3: {error}", type_name::<New>()))
}

impl Engine {
    /// Its header is the last of rules 3, whose state hash is by those rules. So it can be snapshotted only after its
    /// next seal.
    pub fn import(old: &Export) -> Self {
        let Export { ladders, early_cancels, guards, notes, labels, label_fences, links, sweeps, .. } = old;
        let Export { epoch_ends, pledges, settling, stranded, kept_places, passed, .. } = old;
        let saved = Saved {
            header: same(&old.header),
            totals: same(&old.totals),
            policy: same(&old.policy),
            senders: same(&old.senders),
            registry: same(&old.registry),
            grants: same(&old.grants),
            fences: same(&old.fences),
            markets: same(&old.markets),
            accounts: same(&old.accounts),
            positions: same(&old.positions),
            orders: same(&old.orders),
            waiting: same(&old.waiting),
            side_tables: same(&(ladders, early_cancels, guards, notes, labels, label_fences, links, sweeps)),
            keys: same(&old.keys),
            added: Some(same(&(Rules::V4, epoch_ends, pledges, settling, stranded, kept_places, passed))),
        };
        saved.into_engine().expect("every take that waits has its key")
    }
}
