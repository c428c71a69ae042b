//! The usual course, traded by agents with loss limits, whose positions the venue closes.
//!
//! The gang tries to gain by those closings. Each agent is also held to its limit, as judged from balances and marks alone.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rand::prelude::*;
use tidewater_types::TimeInForce::PostOnly;
use tidewater_types::balance::{Cause, FillKind};
use tidewater_types::block::{OrderRef, Record};
use tidewater_types::grants::{Budget, Closure, Delegation, Lift, LossLimit, OnBreach};
use tidewater_types::query::{Answer, Query};
use tidewater_types::*;

use super::{FEW, HOUR_MS, STAKE, Search, Verdict, assert_nothing_found};
use crate::desk::changes;
use crate::money::invariants::{TICK_VALUE, ensure};

pub(super) struct Agent {
    pub sender: SenderId,
    max_loss: i128,
    /// At the end of each block since its last lift, with the time. Transfers are added to all of them.
    equities: Vec<(UnixMillis, i128)>,
    is_breached: bool,
}

/// The venue's closing of a position must meet all that its account's own order would.
pub(super) fn name_closings(records: &mut [Record]) {
    for at in 0..records.len() {
        if let [Record::Fill(fill), _, Record::Balance(takers), ..] = &mut records[at..]
            && let Cause::Fill { kind: FillKind::Trade, .. } = takers.cause
        {
            fill.taker.order.get_or_insert(OrderRef { sender: SenderId::OPERATOR, key: Key::default() });
        }
    }
}

impl Search {
    fn appoint_agents(&mut self) -> Verdict {
        for (owner, account) in self.gang.clone() {
            let (sender, max_loss) = (self.venue.onboard(), STAKE / self.pick(&[2, 10, 100]));
            let limit = LossLimit {
                max_loss: Money(max_loss),
                on_breach: self.pick(&[OnBreach::Close, OnBreach::Close, OnBreach::Freeze]),
                max_slippage_bps: self.pick(&[10, 100, 1_000]),
            };
            let budget = Budget {
                loss: Some(limit),
                max_total_value: self.pick(&[Some(Money(1_000 * STAKE)), Some(Money(30 * STAKE))]),
            };
            self.venue.send(owner, Delegation { budget, ..Delegation::new(account, sender) }.into());
            self.agents.insert(account, Agent { sender, max_loss, equities: Vec::new(), is_breached: false });
        }
        self.block(20)
    }

    /// Call once the watch has followed the block.
    pub(super) fn check_agents(&mut self, records: &[Record]) -> Verdict {
        for (&account, agent) in &mut self.agents {
            let is_transfer =
                |cause| matches!(cause, Cause::Deposit | Cause::Withdrawal { .. } | Cause::Transfer { .. });
            let moved: i128 = changes(records)
                .filter(|it| it.account == account && is_transfer(it.cause))
                .map(|it| it.amount.0)
                .sum();
            agent.equities.retain(|it| it.0 + 24 * HOUR_MS >= self.venue.now);
            agent.equities.iter_mut().for_each(|it| it.1 += moved);
            let (equity, highest) = (self.watch.equity(account), agent.equities.iter().map(|it| it.1).max());

            // From the end of the block back, so that `equity` and `lots` are as each fill found them.
            let (mut before, mut lots) =
                (equity, Vec::from_iter((0..=self.moving).map(|it| self.watch.lots(account, MarketId(it)))));
            for record in records.iter().rev() {
                match record {
                    Record::Balance(it)
                        if it.account == account && matches!(it.cause, Cause::Penalty | Cause::Insurance) =>
                    {
                        before -= it.amount.0
                    }
                    Record::Fill(fill) => {
                        let taken = fill.taker_side.sign() * i64::from(fill.size.0);
                        for (party, bought) in [(fill.taker, taken), (fill.maker, -taken)]
                            .into_iter()
                            .filter(|it| it.0.account == account)
                        {
                            let ticks = i128::from(self.watch.mark(fill.market).0) - i128::from(fill.price.0);
                            let (gain, held) = (
                                i128::from(bought) * ticks * TICK_VALUE - party.fee.0,
                                &mut lots[usize::from(fill.market.0)],
                            );
                            let opens =
                                *held * bought > 0 && party.order.is_some_and(|it| it.sender == agent.sender);
                            (before, *held) = (before - gain, *held - bought);
                            // Rounding may add a unit to a fee.
                            let but_a_lot = before + gain - gain / i128::from(fill.size.0) + 2;
                            let is_within =
                                highest.is_none_or(|it| it - but_a_lot.max(before + gain) <= agent.max_loss);
                            ensure(
                                !opens || is_within && !agent.is_breached,
                                "an agent opens lots beyond its loss limit",
                            )?;
                        }
                    }
                    _ => {}
                }
            }

            let query = Query::OwnGrants { after: None };
            let Some(Answer::Grants { grants, .. }) = self.venue.engine.query(agent.sender, &query) else {
                panic!()
            };
            let is_lifted = records.iter().any(|it| matches!(it, Record::Ran { entry: Entry { action: Action::LiftBreach(it), .. }, .. } if it.0.account == account));
            agent.is_breached = grants[0].breach.is_some();
            if is_lifted {
                agent.equities.clear();
            } else {
                ensure(
                    agent.is_breached || highest.is_none_or(|it| it - equity < agent.max_loss),
                    "a loss passes its limit unseen",
                )?;
            }
            agent.equities.push((self.venue.now, equity));
        }
        Ok(())
    }

    /// A friend waits at a bad price for a position that the venue may close, or is asked to.
    fn lie_in_wait(&mut self) {
        let [trader @ (owner, account), friend] = self.gang.choose_multiple_array(&mut self.rng).unwrap();
        if let Some(market) = self.held_by(account) {
            let (held, mark) = (self.watch.held(account, market), i64::from(self.watch.mark(market).0));
            let price = mark - held.signum() * mark * self.pick(&[0, 5, 9, 60, 95]) / 1000;
            self.place(friend, market, held, price.max(1) as u32, PostOnly);
        }
        if self.rng.random_ratio(1, 3) {
            let closure =
                Closure { account, markets: Vec::new(), max_slippage_bps: self.pick(&[100, 1_000]) };
            self.venue.send(trader.0, closure.into());
        } else if self.agents[&account].is_breached {
            self.venue.send(owner, Lift { account, agent: self.agents[&account].sender }.into());
        }
    }

    fn run_budgets(&mut self) -> Verdict {
        self.appoint_agents()?;
        self.play(8)?;
        for _ in 0..self.rng.random_range(4..16) {
            (0..3).try_for_each(|_| self.step())?;
            self.jump();
            for _ in 0..3 {
                (0..2).for_each(|_| self.lie_in_wait());
                self.block(1_100)?;
            }
        }
        self.finish()
    }
}

#[test]
fn no_gang_gains_by_budgets_and_no_agent_passes_one() {
    assert_nothing_found(FEW, 2, Search::run_budgets);
}

#[test]
fn its_breaches_are_often_followed_by_closings_that_trade() {
    static CLOSINGS: AtomicUsize = AtomicUsize::new(0);
    fn count(records: &mut [Record]) {
        let closed = records
            .iter()
            .filter(|it| matches!(it, Record::Closed(it) if it.0.agent.is_some() && it.0.filled > 0));
        CLOSINGS.fetch_add(closed.count(), Relaxed);
    }
    (0..200).for_each(|seed| _ = Search { plant: count, ..Search::new(&FEW, seed) }.run_budgets());
    assert!(CLOSINGS.load(Relaxed) >= 100, "only {CLOSINGS:?}");
}
