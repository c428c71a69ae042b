//! Budgets: limits so tight that a few trades or one price breach them, amid the faults.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use tidewater_types::block::{Block, Record};
use tidewater_types::grants::{Budget, Closure, Delegation, Dismissal, Lift, LossLimit, OnBreach};
use tidewater_types::*;

use crate::Random;
use crate::scenario::pick;

pub fn grant(random: &mut Random, account: AccountId, agent: SenderId) -> Action {
    let limit = LossLimit {
        max_loss: Money(pick(random, &[1, 5_000, 50_000])),
        on_breach: pick(random, &[OnBreach::Close, OnBreach::Close, OnBreach::Freeze]),
        max_slippage_bps: pick(random, &[100, 2_000]),
    };
    let budget = Budget {
        max_total_value: pick(random, &[Some(Money(1 << 50)), Some(Money(40_000_000))]),
        loss: Some(limit),
    };
    Delegation { budget, may_set_leverage: random.random(), ..Delegation::new(account, agent) }.into()
}

pub fn action(
    random: &mut Random,
    account: AccountId,
    [owner, agent, supervisor]: [SenderId; 3],
) -> (SenderId, Action) {
    let (closer, max_slippage_bps) = (pick(random, &[owner, supervisor]), 100);
    match random.random_range(0..10) {
        0 => (closer, Dismissal { account, agent, max_slippage_bps }.into()),
        1 => (closer, Closure { account, markets: Vec::new(), max_slippage_bps }.into()),
        2..7 => (owner, Lift { account, agent }.into()),
        _ => (owner, grant(random, account, agent)),
    }
}

/// Reads the blocks in order, for what an owner counts on: no fill of a breached agent's opens lots, whatever has restarted.
#[derive(Default)]
pub struct Breaches {
    standing: BTreeSet<(AccountId, SenderId)>,
    lots: BTreeMap<(AccountId, MarketId), i64>,
    pub begun: u64,
    /// The tries that followed a breach and traded.
    pub closed: u64,
}

impl Breaches {
    pub fn read(&mut self, block: &Block) -> Result<(), String> {
        for record in block.records().flatten() {
            match record {
                Record::Breach(it) => {
                    self.begun += 1;
                    if !self.standing.insert((it.0.account, it.0.agent)) {
                        return Err(format!("block {} repeats a breach: {it:?}", block.header.height));
                    }
                }
                Record::Closed(it) if it.0.filled > 0 => {
                    self.closed += u64::from(
                        it.0.agent.is_some_and(|agent| self.standing.contains(&(it.0.account, agent))),
                    );
                }
                Record::Ran {
                    entry: Entry { action, .. },
                    effect: Effect::Done | Effect::Swept { .. },
                    ..
                } => {
                    let unlimited = action.delegation().filter(|it| it.budget.loss.is_none());
                    let lifted = if let Action::LiftBreach(it) = action {
                        Some((it.0.account, it.0.agent))
                    } else {
                        None
                    };
                    let ended = lifted.or(action.revocation()).or(unlimited.map(|it| (it.account, it.agent)));
                    self.standing.retain(|&it| Some(it) != ended);
                }
                Record::Fill(fill) => {
                    let taken = fill.taker_side.sign() * i64::from(fill.size.0);
                    for (party, bought) in [(fill.taker, taken), (fill.maker, -taken)] {
                        let lots = self.lots.entry((party.account, fill.market)).or_default();
                        *lots += bought;
                        let is_breached =
                            party.order.is_some_and(|it| self.standing.contains(&(party.account, it.sender)));
                        if is_breached && *lots * bought > 0 {
                            return Err(format!(
                                "a breached agent opens lots in block {}: {fill:?}",
                                block.header.height
                            ));
                        }
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}
