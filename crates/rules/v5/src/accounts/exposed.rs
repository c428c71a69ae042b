//! Takes over the blank positions behind books that were built ahead. Their orders know them by slot.

use std::mem;

use super::Accounts;
use super::account::Position;
use crate::store::Table;

impl Accounts {
    /// Returns the positions that were read, which have yet to be stored.
    pub(super) fn adopt_positions(&mut self, mut exposed: Self) -> Table<Position> {
        for account in 0..exposed.len() as u32 {
            self.holdings[account].positions = mem::take(&mut exposed.holdings[account].positions);
        }
        for &(account, market) in &self.set_markets {
            if let Some(slot) = exposed.positions.find((account, market)) {
                let blank = self.blank(account, market);
                exposed.positions.update(slot, |it| *it = Position { open_lots: it.open_lots, ..blank });
            }
        }
        mem::replace(&mut self.positions, exposed.positions)
    }
}
