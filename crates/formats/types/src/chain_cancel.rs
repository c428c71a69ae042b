//! The cancel of a chain of replaces. It names earlier orders besides those that its caller asked for.
//!
//! A client sends it as a `CancelMany` with a divider between the two lists, which every release takes. Once the rules have
//! [`Fix::ChainsCancelIsPlain`], the gateway makes that an [`Action::CancelChains`]. So no client needs to know the rules.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::OrderRef;
use crate::fixes::Fix;
use crate::later::Delimited;
use crate::seal::Rules;
use crate::{Action, Key, SenderId};

/// The divider for a caller's `CancelMany`. That of a `Cancel` has its order's key instead.
pub const DIVIDER: OrderRef = OrderRef { sender: SenderId::READER, key: Key([0; 16]) };

/// The earlier orders, a divider, and the orders that the caller named.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainCancel {
    pub names: Vec<OrderRef>,
}

fn is_divider(name: &OrderRef) -> bool {
    name.sender == DIVIDER.sender
}

impl ChainCancel {
    /// The earlier orders, and those that the caller named.
    pub fn parts(&self) -> (&[OrderRef], &[OrderRef]) {
        match self.names.iter().position(is_divider) {
            Some(place) => (&self.names[..place], &self.names[place + 1..]),
            None => (&[], &self.names),
        }
    }

    /// The one order, if the caller asked for a plain `Cancel`.
    pub fn plain(&self) -> Option<OrderRef> {
        let (earlier, &[named]) = self.parts() else { return None };
        let divider = self.names[earlier.len()];
        (is_divider(&divider) && divider.key == named.key && divider != DIVIDER).then_some(named)
    }

    /// What the caller asked for. It has the same fingerprint, so a copy of either is a retry of the other.
    pub fn asked(&self) -> Action {
        match self.plain() {
            Some(name) => Action::Cancel { order: name.key },
            None => Action::CancelMany { orders: self.parts().1.to_vec() },
        }
    }

    pub fn orders(&self) -> impl Iterator<Item = OrderRef> {
        let (earlier, named) = self.parts();
        earlier.iter().chain(named).copied()
    }
}

impl Action {
    /// Makes a `CancelMany` that has a divider a `CancelChains`, if the rules know that.
    #[inline]
    pub fn resolve_chains(&mut self, rules: Rules) {
        if let Self::CancelMany { orders } = self
            && rules.has(Fix::ChainsCancelIsPlain)
            && orders.iter().any(is_divider)
        {
            *self = Self::CancelChains(Box::new(Delimited(ChainCancel { names: std::mem::take(orders) })));
        }
    }
}
