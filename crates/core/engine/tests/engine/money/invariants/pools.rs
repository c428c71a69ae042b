//! Shows the watcher each isolated position as an account of its own, and judges what moves between it and its real account.

use std::collections::BTreeMap;

use tidewater_engine::Engine;
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::Record;
use tidewater_types::later::Delimited;
use tidewater_types::margin::{MarginChange, MarginMove};
use tidewater_types::query::Audit;
use tidewater_types::*;

use super::{Verdict, ensure, lots_in};
use crate::venue::audit;

/// The positions that may ever be isolated, with the numbers of their accounts, which follow the real ones.
#[derive(Default)]
pub struct Pools(BTreeMap<(AccountId, MarketId), AccountId>);

fn margin_change(record: &Record) -> Option<MarginChange> {
    if let &Record::IsolatedMargin(Delimited(change)) = record { Some(change) } else { None }
}

impl Pools {
    /// `positions` must be in order.
    pub fn new(engine: &Engine, positions: Vec<(AccountId, MarketId)>) -> Self {
        Self(positions.into_iter().zip((audit(engine).accounts.len() as u32..).map(AccountId)).collect())
    }

    pub fn positions(&self) -> Vec<(AccountId, MarketId)> {
        self.0.keys().copied().collect()
    }

    pub fn of(&self, account: AccountId, market: MarketId) -> Option<AccountId> {
        self.0.get(&(account, market)).copied()
    }

    pub fn real(&self, account: AccountId) -> AccountId {
        self.0.iter().find(|it| *it.1 == account).map_or(account, |it| it.0.0)
    }

    pub fn audit(&self, engine: &Engine) -> Audit {
        let mut audit = audit(engine);
        for &(account, market) in self.0.keys() {
            let shown = engine.margin_view(account).positions.into_iter().find(|it| it.market == market);
            let (balance, positions) = &mut audit.accounts[account.0 as usize];
            let own = shown.and_then(|it| it.isolated_margin).map(|margin| {
                balance.0 -= margin.0;
                (margin, positions.extract_if(.., |it| it.market == market).collect())
            });
            audit.accounts.push(own.unwrap_or_default());
        }
        audit
    }

    /// A block's records as they would be with those accounts, given the audits before and after it.
    pub fn records(
        &self,
        [before, after]: [&Audit; 2],
        records: &[Record],
    ) -> Result<Vec<Record>, &'static str> {
        let (mut shown, mut traded) = (records.to_vec(), BTreeMap::new());
        let mut opened = Vec::new();
        for (at, record) in records.iter().enumerate() {
            let pool_after = |skipped, account| {
                let mut changes = records[at + skipped..].iter().map_while(margin_change).take(2);
                changes.find(|it| it.account == account).map(|it| (it, self.0[&(account, it.market)]))
            };
            match *record {
                Record::Fill(mut fill) => {
                    let (market, bought) = (fill.market, fill.taker_side.sign() * i64::from(fill.size.0));
                    opened.clear();
                    for (line, party, bought) in [(1, &mut fill.maker, -bought), (2, &mut fill.taker, bought)]
                    {
                        let Some((_, pool)) = pool_after(3, party.account).filter(|it| it.0.market == market)
                        else {
                            continue;
                        };
                        let Record::Balance(line) = &mut shown[at + line] else {
                            panic!("a fill has its lines")
                        };
                        (party.account, line.account) = (pool, pool);
                        let lots = traded.entry(pool).or_insert_with(|| lots_in(before, pool, market));
                        *lots += bought;
                        opened.extend(
                            (party.order.is_some() && lots.signum() == bought.signum()).then_some(pool),
                        );
                    }
                    shown[at] = Record::Fill(fill);
                }
                Record::Balance(line) if !matches!(line.cause, Cause::Fill { .. }) => {
                    let pool = pool_after(1, line.account).filter(|it| it.0.moved.0 == 0);
                    shown[at] = Record::Balance(BalanceChange {
                        account: pool.map_or(line.account, |it| it.1),
                        ..line
                    });
                }
                Record::IsolatedMargin(Delimited(change)) => {
                    self.check_move(change, &opened, records.get(at + 1))?
                }
                _ => {}
            }
        }
        let mut own = self.0.values().map(|it| &after.accounts[it.0 as usize]);
        ensure(own.all(|(margin, held)| margin.0 == 0 || !held.is_empty()), "margin outlasts its position")?;
        Ok(shown
            .into_iter()
            .flat_map(|it| margin_change(&it).map_or(vec![it], |it| self.transfer(it)))
            .collect())
    }

    fn check_move(&self, change: MarginChange, opened: &[AccountId], next: Option<&Record>) -> Verdict {
        let MarginChange { account, market, moved: amount, .. } = change;
        let asking = Action::from(MarginMove { account, market, amount });
        let was_asked = matches!(next, Some(Record::Ran { entry, .. }) if entry.action == asking);
        ensure(
            amount.0 <= 0 || was_asked || opened.contains(&self.0[&(account, market)]),
            "an isolated position takes more than its own margin",
        )
    }

    fn transfer(&self, MarginChange { account, market, moved, .. }: MarginChange) -> Vec<Record> {
        let pool = self.0[&(account, market)];
        let line = |(account, other, amount)| {
            Record::Balance(BalanceChange {
                account,
                amount: Money(amount),
                balance: Money(0),
                cause: Cause::Transfer { other },
            })
        };
        [(account, pool, -moved.0), (pool, account, moved.0)].map(line).into()
    }
}
