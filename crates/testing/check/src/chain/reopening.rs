//! `reopening`: after an outage nobody takes liquidity or is liquidated, until makers have had time to cancel.
//!
//! All times are the venue's. A message ran between the time of the block before and that of its own, so
//! each rule uses whichever of the two cannot wrong the venue.

use foldhash::{HashMap, HashSet};
use tidewater_types::action::Operation;
use tidewater_types::balance::{BalanceChange, Cause, FillKind};
use tidewater_types::block::{BlockHeader, Record};
use tidewater_types::risk::Control;
use tidewater_types::{Action, Effect, MarketId, Rejection, TimeInForce, UnixMillis};

use super::{Chain, succeeded};
use crate::findings::{Findings, Promise};
use crate::headers::Headers;
use crate::run::Run;

const OUTAGE_MS: u64 = 1_000;
const SHORTEST_MS: u64 = 2_000;
const LONGEST_MS: u64 = 60_000;
const STALE_MS: u64 = 30_000;
/// Nobody is liquidated this soon after a halt, a stale price or nearly full disks end.
const GRACE_MS: u64 = 2_000;

/// What one block did that a reopening bears on.
#[derive(Clone, Copy, Default)]
pub(crate) struct Trading {
    /// An order took liquidity, or an account was liquidated.
    matched: bool,
    turned_takes_away: bool,
    /// The operator set how long the reopening lasts from here.
    reopens_in_ms: Option<u32>,
}

/// Follows each market through the blocks.
#[derive(Default)]
pub(super) struct Markets {
    previous: UnixMillis,
    priced: HashMap<MarketId, UnixMillis>,
    halted: HashSet<MarketId>,
    /// Settling one closes positions whatever the state of trading.
    delisted: HashSet<MarketId>,
    /// `None` stands for all markets.
    grace_until: HashMap<Option<MarketId>, UnixMillis>,
}

impl Markets {
    pub fn apply(&mut self, header: &BlockHeader, records: &[Record], findings: &mut Findings) -> Trading {
        let mut trading = Trading::default();
        let mut broken = |problem: String| {
            findings.add(Promise::Reopening, || format!("block {} {problem}", header.height))
        };
        for record in records {
            let Record::Ran { entry, effect, .. } = record else { continue };
            match (&entry.action, *effect) {
                (action, Effect::Rejected(Rejection::Reopening)) => {
                    trading.turned_takes_away = true;
                    if action.order().is_none_or(|order| order.time_in_force == TimeInForce::PostOnly) {
                        broken(format!("rejects {entry:?} for a reopening, though it cannot take"));
                    }
                }
                (_, Effect::Rejected(Rejection::DisksFull)) => self.begin_grace(None),
                (_, Effect::Listed { market }) => _ = self.priced.insert(market, header.time),
                (Action::Prices(prices), effect) if succeeded(effect) => {
                    prices.iter().for_each(|&(market, _)| self.priced(market, header.time))
                }
                (Action::Operate(operation), effect) if succeeded(effect) => {
                    self.operate(operation, &mut trading)
                }
                _ => {}
            }
        }
        for record in records {
            match *record {
                Record::Fill(fill) => trading.matched |= fill.taker.order.is_some(),
                Record::Balance(BalanceChange {
                    account,
                    cause: Cause::Fill { market, kind: FillKind::Liquidation | FillKind::Deleveraging, .. },
                    ..
                }) if !self.delisted.contains(&market) => {
                    trading.matched = true;
                    let mut graces =
                        [None, Some(market)].into_iter().filter_map(|it| self.grace_until.get(&it));
                    if graces.any(|&until| header.time < until) {
                        broken(format!(
                            "closes account {account}'s position within 2 s of market {market} trading again"
                        ));
                    }
                }
                _ => {}
            }
        }
        self.previous = header.time;
        trading
    }

    fn priced(&mut self, market: MarketId, time: UnixMillis) {
        if self.priced.insert(market, time).is_some_and(|before| self.previous > before + STALE_MS) {
            self.begin_grace(Some(market));
        }
    }

    fn operate(&mut self, operation: &Operation, trading: &mut Trading) {
        match *operation {
            Operation::Halt { market } => _ = self.halted.insert(market),
            Operation::Resume { market } if self.halted.remove(&market) => self.begin_grace(Some(market)),
            Operation::Control(Control::Delist { market, .. }) => _ = self.delisted.insert(market),
            Operation::Control(Control::Reopen { in_ms }) => trading.reopens_in_ms = Some(in_ms),
            _ => {}
        }
    }

    fn begin_grace(&mut self, market: Option<MarketId>) {
        self.grace_until.insert(market, self.previous + GRACE_MS);
    }
}

pub(crate) fn check_reopenings(run: &Run, chain: &Chain, headers: &Headers, findings: &mut Findings) {
    let after_gap = |time: UnixMillis, gap_ms: u64| time + gap_ms.clamp(SHORTEST_MS, LONGEST_MS);
    let (mut must_until, mut may_until) = (0, 0);
    for (before, block) in chain.blocks().zip(chain.blocks().skip(1)) {
        let (BlockHeader { height, time, .. }, trading) = (block.header, block.trading);
        let gap_ms = time.saturating_sub(before.header.time);
        let seen_us = |height| headers.first_seen_from(height).unwrap_or(run.facts.end_us);
        // The gap is between the two seals, and the first may have been seen long after it was written.
        let began_us =
            seen_us(before.header.height).min(seen_us(height).saturating_sub(gap_ms.saturating_mul(1000)));
        if gap_ms > OUTAGE_MS && gap_ms * 1000 > run.longest_gap_us(&(began_us..seen_us(height) + 1)) {
            must_until = must_until.max(after_gap(time, gap_ms));
        }
        if gap_ms > OUTAGE_MS {
            may_until = may_until.max(after_gap(time, gap_ms));
        }
        if let Some(in_ms) = trading.reopens_in_ms {
            must_until = before.header.time + u64::from(in_ms);
            may_until = time + u64::from(in_ms);
        } else if trading.matched && time < must_until {
            findings.add(Promise::Reopening, || {
                format!(
                    "block {height} takes or liquidates {} ms before a reopening may end",
                    must_until - time
                )
            });
        } else if trading.turned_takes_away && before.header.time >= may_until {
            findings.add(Promise::Reopening, || {
                format!("block {height} rejects orders for a reopening, and none is due")
            });
        }
    }
}
