//! A pledge is just what its debtor was given.

use std::collections::BTreeMap;

use tidewater_engine::Pledge;
use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::*;

use super::{BILLION, Verdict, Watch, ceil, ensure, exact};

pub type Pledges = BTreeMap<Pledge, i128>;

pub fn sum(pledges: &Pledges, counts: impl Fn(&Pledge) -> bool) -> i128 {
    pledges.iter().filter(|(pledge, _)| counts(pledge)).map(|(_, amount)| amount).sum()
}

pub fn is_insurance(record: &Record) -> bool {
    matches!(record, Record::Balance(it) if it.cause == Cause::Insurance)
}

impl Watch {
    /// What it has gained by the marks of frozen markets, rounded up for each lot.
    pub(super) fn frozen_gain(&self, account: AccountId) -> i128 {
        let gain = |&id: &MarketId| {
            let (lots, moved) =
                (self.lots(account, id), exact(self.mark(id)) - self.bases[usize::from(id.0)]);
            i128::from(lots.abs()) * ceil(i128::from(lots.signum()) * moved, BILLION)
        };
        self.frozen.iter().map(gain).sum()
    }

    /// What the account has won, and what it has lost, by the records that `counts` picks.
    pub(super) fn gains_by(
        &self,
        account: AccountId,
        records: &[Record],
        counts: impl Fn(&Record) -> bool,
    ) -> [i128; 2] {
        let gains = records.iter().filter(|it| counts(it)).flat_map(|it| self.gains(it));
        gains
            .filter(|it| it.0 == account)
            .fold([0; 2], |[won, lost], (_, it)| [won + it.max(0), lost - it.min(0)])
    }

    pub(super) fn check_pledges(&self, records: &[Record], earlier: &Pledges) -> Verdict {
        let growth = |counts: &dyn Fn(&Pledge) -> bool| sum(&self.pledges, counts) - sum(earlier, counts);
        let is_forced = |it: &Record| matches!(it, Record::Fill(fill) if fill.maker.order.is_none());
        let holds_frozen = |account| self.frozen.iter().any(|&id| self.lots(account, id) != 0);
        for &pledge @ Pledge { market, debtor, backer } in self.pledges.keys() {
            let is_its = |it: &Record| match (it, backer) {
                (Record::Fill(fill), Some(backer)) => {
                    (fill.market, self.pools.real(fill.maker.account)) == (market, backer)
                }
                _ => backer.is_none() && is_insurance(it),
            };
            ensure(
                growth(&|it| *it == pledge) <= self.gains_by(debtor, records, is_its)[0],
                "a debt was never paid",
            )?;
        }
        for debtor in self.accounts().filter(|&it| holds_frozen(it)) {
            let kept = self.gains_by(debtor, records, is_forced)[0]
                - self.gains_by(debtor, records, is_insurance)[1];
            let is_owed = growth(&|it| it.debtor == debtor) >= kept;
            ensure(is_owed, "a deficit that a frozen market may yet pay is made up for good")?;
        }
        Ok(())
    }
}
