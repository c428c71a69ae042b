//! An isolated position bears its own fills and funding, gets margin only when it opens lots or its trader asks, and keeps none
//! once it is closed. So it loses no more than it was given.

use std::collections::BTreeSet;

use foldhash::HashMap;
use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::later::Delimited;
use tidewater_types::margin::{MarginChange, MarginMove};
use tidewater_types::{AccountId, Action, Effect, Height, MarketId};

use crate::findings::{Findings, Promise};

#[derive(Default)]
struct Position {
    lots: i64,
    margin: i128,
    /// Its last fill was of its own order and opened lots, and has yet to move margin.
    has_opened: bool,
}

#[derive(Default)]
pub(super) struct Isolated(HashMap<(AccountId, MarketId), Position>);

impl Isolated {
    pub fn check_block(&mut self, height: Height, records: &[Record], findings: &mut Findings) {
        let mut traded = BTreeSet::new();
        for (at, record) in records.iter().enumerate() {
            match record {
                Record::Ran { entry, effect: Effect::Done, .. }
                    if let Action::SetLeverage(it) = &entry.action =>
                {
                    let id = (it.0.account, it.0.market);
                    if it.0.isolated {
                        self.0.entry(id).or_default();
                    } else if self.0.remove(&id).is_some_and(|it| it.lots != 0) {
                        findings.add(Promise::Money, || {
                            format!("block {height} ends the isolation of an open position, {id:?}")
                        });
                    }
                }
                _ if self.0.is_empty() && !matches!(record, Record::IsolatedMargin(_)) => {}
                Record::Fill(fill) => {
                    let bought = fill.taker_side.sign() * i64::from(fill.size.0);
                    for (party, bought) in [(fill.maker, -bought), (fill.taker, bought)] {
                        if let Some(position) = self.0.get_mut(&(party.account, fill.market)) {
                            position.lots += bought;
                            position.has_opened =
                                party.order.is_some() && position.lots.signum() == bought.signum();
                            traded.insert((party.account, fill.market));
                        }
                    }
                }
                Record::Balance(line)
                    if let Cause::Fill { market, .. } | Cause::Funding { market, .. } = line.cause =>
                {
                    self.0.entry((line.account, market)).and_modify(|it| it.margin += line.amount.0);
                }
                &Record::IsolatedMargin(Delimited(change))
                    if !self.follow(change, records[..at].last(), records.get(at + 1)) =>
                {
                    findings
                        .add(Promise::Money, || format!("nothing in block {height} accounts for {change:?}"));
                }
                _ => {}
            }
        }
        for id in
            traded.into_iter().filter(|id| self.0.get(id).is_some_and(|it| it.lots == 0 && it.margin != 0))
        {
            findings.add(Promise::Money, || {
                format!("block {height} closes {id:?} with a margin of {}", self.0[&id].margin)
            });
        }
    }

    /// Says whether the change is right, given the records on either side of it.
    fn follow(&mut self, change: MarginChange, last: Option<&Record>, next: Option<&Record>) -> bool {
        let MarginChange { account, market, moved, margin } = change;
        let Some(position) = self.0.get_mut(&(account, market)) else { return false };
        let insured = match last {
            Some(Record::Balance(line))
                if moved.0 == 0 && matches!(line.cause, Cause::Penalty | Cause::Insurance) =>
            {
                line.amount.0
            }
            _ => 0,
        };
        let asking = Action::from(MarginMove { account, market, amount: moved });
        let was_asked =
            matches!(next, Some(Record::Ran { entry, effect: Effect::Done, .. }) if entry.action == asking);
        let may_take = std::mem::take(&mut position.has_opened) || was_asked;
        std::mem::replace(&mut position.margin, margin.0) + insured + moved.0 == margin.0
            && (moved.0 <= 0 || may_take)
    }
}
