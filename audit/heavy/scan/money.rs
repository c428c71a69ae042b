//! Every account's ledger and positions, against the operator's audit.

use crate::findings::Findings;
use crate::wire::*;

#[derive(Clone, Default)]
pub struct Ledgers {
    balances: Table<AccountId, Money>,
    /// By account: what its positions cost, which is what fills paid for them plus the profit that they booked.
    costs: Table<AccountId, Money>,
    lots: Table<(AccountId, MarketId), i64>,
    paid_in: Money,
}

impl Ledgers {
    pub fn position(&self, account: AccountId, market: MarketId) -> i64 {
        self.lots.get(&(account, market)).copied().unwrap_or(0)
    }

    /// Gives how many lots that opened.
    pub fn trade(&mut self, account: AccountId, market: MarketId, bought: i64, lot_value: Money) -> i64 {
        *self.costs.entry(account).or_default() += Money::from(bought) * lot_value;
        let lots = self.lots.entry((account, market)).or_default();
        *lots += bought;
        (*lots * bought.signum()).clamp(0, bought.abs())
    }

    pub fn book(&mut self, change: &BalanceChange, found: &mut Findings) {
        let before = self.balances.insert(change.account, change.balance).unwrap_or(0);
        found.require(before + change.amount == change.balance, "ledger", || {
            format!("{change:?} follows {before}")
        });
        match change.cause {
            Cause::Deposit | Cause::Withdrawal { .. } => self.paid_in += change.amount,
            Cause::Fill { profit, .. } => *self.costs.entry(change.account).or_default() += profit,
            _ => {}
        }
    }

    pub fn fund_insurance(&mut self, amount: Money) {
        self.paid_in += amount;
    }

    pub fn compare(&self, audit: &Audit, found: &mut Findings) {
        let (mut total, mut positions) = (audit.fees + audit.insurance, 0);
        for (account, (balance, held)) in (0..).zip(&audit.accounts) {
            let cost: Money = held.iter().map(|it| it.cost).sum();
            let due = [&self.balances, &self.costs].map(|it| it.get(&account).copied().unwrap_or(0));
            let has_its_fills = held.iter().all(|it| it.size == self.position(account, it.market));
            found.require([*balance, cost] == due && has_its_fills, "money", || {
                format!("account {account} has {balance} and {held:?}, and its records give {due:?}")
            });
            let value = |it: &PositionView| {
                let MarketView { spec, mark, .. } = &audit.markets[usize::from(it.market)];
                Money::from(it.size)
                    * Money::from(*mark)
                    * Money::from(spec.tick_micros * spec.lot_micros / 1_000_000)
            };
            let equity = balance - cost + held.iter().map(value).sum::<Money>();
            found.require(equity >= 0, "negative_equity", || format!("account {account} ends with {equity}"));
            total += balance - cost;
            positions += held.iter().filter(|it| it.size != 0).count();
        }
        // Every fill has two sides, so longs equal shorts if the audit has just the positions that fills give.
        let due = (self.paid_in, self.lots.values().filter(|lots| **lots != 0).count());
        found.require((total, positions) == due, "money", || {
            format!("{total} in {positions} positions, not {due:?}")
        });
        found.count("accounts audited", audit.accounts.len() as u64);
    }
}
