//! Whether an order of this client's may rest. Fills go unseen here, so it errs towards yes.

use std::collections::{HashMap, HashSet};

use tidewater_types::{Action, Effect, Entry, Key, SenderId, Size};

use crate::chains::cancelled;

/// Of one sender. Past this, its orders are no longer told apart.
const MOST_KEYS: usize = 1024;

#[derive(Default)]
pub struct Resting(HashMap<SenderId, Orders>);

#[derive(Default)]
struct Orders {
    keys: HashSet<Key>,
    /// The greatest key behind ladders and other orders that are not in `keys`.
    unnamed: Option<Key>,
}

impl Resting {
    pub fn any(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn ran(&mut self, &Entry { sender, key, ref action }: &Entry, effect: Effect) {
        if matches!(effect, Effect::Rejected(_)) {
            return;
        }
        let orders = self.0.entry(sender).or_default();
        let own = cancelled(sender, action).filter(|name| name.sender == sender).map(|name| name.key);
        for gone in own.chain(action.predecessor().map(|old| old.key())) {
            orders.keys.remove(&gone);
        }
        match (action, effect) {
            (_, Effect::Placed { resting: Size(1..), .. }) if orders.keys.len() < MOST_KEYS => {
                orders.keys.insert(key);
            }
            (_, Effect::Placed { resting: Size(1..), .. } | Effect::Quoted { .. } | Effect::Unknown(_)) => {
                orders.unnamed = orders.unnamed.max(Some(key));
            }
            (Action::CancelAll { account: None, market: None, agent: None }, _) => {
                orders.keys.retain(|&order| order > key);
                orders.unnamed.take_if(|order| *order < key);
            }
            _ => {}
        }
        if orders.keys.is_empty() && orders.unnamed.is_none() {
            self.0.remove(&sender);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::MarketId;

    use super::*;

    #[test]
    fn a_sweep_of_other_orders_leaves_ours_resting() {
        let mut resting = Resting::default();
        let mut ran = |number, action, effect| {
            resting.ran(&Entry { sender: SenderId(5), key: Key::new(number, 0), action }, effect);
            resting.any()
        };
        let all = |market| Action::CancelAll { account: None, market, agent: None };
        let (market, size) = (MarketId(0), Size(1));
        assert!(ran(1, Action::AddAccount, Effect::Placed { market, filled: Size(0), resting: size }));
        assert!(ran(2, all(Some(MarketId(1))), Effect::Swept { orders: 2 }));
        assert!(!ran(3, all(None), Effect::Swept { orders: 1 }));
    }
}
