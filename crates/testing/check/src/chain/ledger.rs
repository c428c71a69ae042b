//! Each account's ledger lines add up to its balance, and withdrawals are numbered without a gap.

use foldhash::HashMap;
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::query::Audit;
use tidewater_types::{AccountId, Height};

use crate::findings::{Findings, Promise};

#[derive(Default)]
pub(super) struct Ledger {
    balances: HashMap<AccountId, i128>,
    withdrawals: u64,
}

impl Ledger {
    pub fn apply(&mut self, height: Height, change: &BalanceChange, findings: &mut Findings) {
        let balance = self.balances.entry(change.account).or_default();
        let before = std::mem::replace(balance, change.balance.0);
        if before + change.amount.0 != change.balance.0 {
            findings
                .add(Promise::Money, || format!("block {height} has {change:?} after a balance of {before}"));
        }
        if let Cause::Withdrawal { number } = change.cause
            && number != std::mem::replace(&mut self.withdrawals, number) + 1
        {
            findings
                .add(Promise::Money, || format!("block {height} numbers a withdrawal {number}, out of turn"));
        }
    }

    pub fn check(&self, audit: &Audit, findings: &mut Findings) {
        for ((balance, _), account) in audit.accounts.iter().zip((0..).map(AccountId)) {
            let sum = self.balances.get(&account).copied().unwrap_or(0);
            if sum != balance.0 {
                findings.add(Promise::Money, || {
                    format!(
                        "at block {} account {account} has {}, and its ledger gives {sum}",
                        audit.height, balance.0
                    )
                });
            }
        }
    }
}
