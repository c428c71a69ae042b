//! Adds up each account's ledger, apart from the engine, to compare the sums with its balances.

use tidewater_rules::AnyEngine;
use tidewater_types::Money;
use tidewater_types::balance::Cause;
use tidewater_types::block::{Block, Record};

/// By account.
pub struct Ledgers(Vec<Money>);

impl Ledgers {
    /// Each ledger begins with the account's balance in `engine`.
    pub fn open(engine: &AnyEngine) -> Self {
        Self(engine.balances())
    }

    pub fn add(&mut self, block: &Block) -> Result<(), String> {
        let height = block.header.height;
        for record in block.records() {
            let record = record.map_err(|error| format!("block {height} has a bad record: {error}"))?;
            let Record::Balance(change) = record else { continue };
            let account = change.account.0 as usize;
            self.0.resize(self.0.len().max(account + 1), Money(0));
            // An upgraded ledger opens with the balance that was there, which may have been counted already.
            if change.cause == Cause::Opening && self.0[account] == change.amount {
                self.0[account] = Money(0);
            }
            self.0[account].0 += change.amount.0;
            if self.0[account] != change.balance {
                let (sum, balance) = (self.0[account], change.balance);
                return Err(format!(
                    "in block {height}, account {account}'s ledger adds up to {sum}, not {balance}"
                ));
            }
        }
        Ok(())
    }

    /// Compares the sums with the balances in `engine`, and returns the number of accounts.
    pub fn close(mut self, engine: &AnyEngine) -> Result<usize, String> {
        let balances = engine.balances();
        self.0.resize(self.0.len().max(balances.len()), Money(0));
        match self.0.iter().enumerate().find(|&(account, sum)| balances.get(account) != Some(sum)) {
            Some((account, sum)) => {
                Err(format!("account {account}'s ledger adds up to {sum}, which is not its balance"))
            }
            None => Ok(balances.len()),
        }
    }
}
