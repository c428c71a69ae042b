//! The senders and accounts with many resting orders, whose cancel-alls the workers pace. It is no part of the state.

use std::collections::BTreeSet;

use tidewater_types::{AccountId, SenderId};

use crate::Engine;
use crate::order::Resting;

/// A sweep of fewer takes no longer than a poll of the executor.
const LEAST_ORDERS: u32 = 1024;
const MOST_LISTED: usize = 4096;

/// Those that have reached [`LEAST_ORDERS`] since they were last found to have fewer.
#[derive(Default)]
pub struct Hoards {
    senders: BTreeSet<SenderId>,
    accounts: BTreeSet<AccountId>,
}

impl Engine {
    /// Call when an order has been counted.
    #[inline(always)]
    pub(crate) fn note_hoards(&mut self, order: &Resting) {
        if self.piles.sent_orders(order.sender) == LEAST_ORDERS {
            self.hoards.senders.insert(order.sender);
        }
        if self.piles.open_orders(order.account) == LEAST_ORDERS {
            self.hoards.accounts.insert(order.account);
        }
    }

    pub fn hoards(&mut self) -> Vec<Hoard> {
        let Self { hoards: Hoards { senders, accounts }, piles, ledger, .. } = self;
        senders.retain(|&sender| piles.sent_orders(sender) >= LEAST_ORDERS);
        accounts.retain(|&account| piles.open_orders(account) >= LEAST_ORDERS);
        let own =
            senders.iter().map(|&sender| Hoard { sender, account: None, orders: piles.sent_orders(sender) });
        let owned = accounts.iter().map(|&account| Hoard {
            sender: ledger.owner(account).expect("it has orders"),
            account: Some(account),
            orders: piles.open_orders(account),
        });
        own.chain(owned).take(MOST_LISTED).collect()
    }
}

pub struct Hoard {
    pub sender: SenderId,
    pub account: Option<AccountId>,
    pub orders: u32,
}
