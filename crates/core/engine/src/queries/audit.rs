//! Every account's money at one instant. Gathering it takes long, so it is done from frozen tables, on any thread.

use tidewater_types::Money;
use tidewater_types::query::{Audit, PositionView};

use crate::Engine;
use crate::accounts::{Account, Position};
use crate::store::FrozenTable;

/// It shares memory with the engine, which copies a row before changing it, so gather it soon.
pub struct FrozenAudit {
    totals: Audit,
    accounts: FrozenTable<Account>,
    positions: FrozenTable<Position>,
}

impl Engine {
    /// It copies no account.
    pub fn freeze_audit(&mut self) -> FrozenAudit {
        let (accounts, positions) = self.accounts.freeze();
        FrozenAudit { totals: self.audit_totals(), accounts, positions }
    }

    pub(super) fn audit_totals(&self) -> Audit {
        Audit {
            height: self.block.parent().height,
            fees: Money(self.accounts.treasury().fees() + self.accounts.collection().in_passing()),
            insurance: Money(self.accounts.treasury().insurance()),
            markets: self.market_views(),
            accounts: Vec::new(),
        }
    }
}

impl FrozenAudit {
    pub fn gather(self) -> Audit {
        let mut accounts = Vec::new();
        self.accounts.for_each(|it| accounts.push((Money(it.balance), Vec::new())));
        self.positions.for_each(|&Position { account, market, lots, cost, .. }| {
            if lots != 0 {
                accounts[account.0 as usize].1.push(PositionView { market, size: lots, cost: Money(cost) });
            }
        });
        accounts.iter_mut().for_each(|(_, positions)| positions.sort_unstable_by_key(|it| it.market));
        Audit { accounts, ..self.totals }
    }
}
