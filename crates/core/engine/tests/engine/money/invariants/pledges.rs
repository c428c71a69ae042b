//! Pledges count towards solvency only because these checks tie each one to a move of its own market, and to a deficit.

use std::collections::BTreeMap;

use tidewater_engine::Pledge;
use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::query::Audit;
use tidewater_types::*;

use super::{BILLION, Verdict, Watch, ceil, ensure, exact, lots_in};

pub type Pledges = BTreeMap<Pledge, i128>;

pub fn sum(pledges: &Pledges, counts: impl Fn(&Pledge) -> bool) -> i128 {
    pledges.iter().filter(|(pledge, _)| counts(pledge)).map(|(_, amount)| amount).sum()
}

/// Those to the account, and those by it.
pub fn unpaid(pledges: &Pledges, account: AccountId) -> [i128; 2] {
    let to = sum(pledges, |it| !it.is_paid && it.debtor == account);
    [to, sum(pledges, |it| !it.is_paid && it.backer == Some(account))]
}

impl Watch {
    /// What unpaid pledges add to the account's equity.
    pub fn pledged(&self, account: AccountId) -> i128 {
        let [to, by] = unpaid(&self.pledges, account);
        to - by
    }

    /// What it has gained by the marks of frozen markets, rounded up for each lot.
    pub(super) fn frozen_gain(&self, account: AccountId) -> i128 {
        let gain = |&id: &MarketId| {
            let (lots, moved) =
                (self.lots(account, id), exact(self.mark(id)) - self.bases[usize::from(id.0)]);
            i128::from(lots.abs()) * ceil(i128::from(lots.signum()) * moved, BILLION)
        };
        self.frozen.iter().map(gain).sum()
    }

    fn frozen_equity(&self, account: AccountId) -> i128 {
        self.equity(account) + self.pledged(account) - self.frozen_gain(account)
    }

    /// `moves` is how far each market's base has moved in this block, apart from funding.
    pub(super) fn check_pledges(
        &self,
        before: &Audit,
        records: &[Record],
        earlier: &Pledges,
        moves: &[i128],
    ) -> Verdict {
        let rounding = self.audit.accounts.len() as i128;
        let growth = |counts: &dyn Fn(&Pledge) -> bool| sum(&self.pledges, counts) - sum(earlier, counts);
        let gains_by = |account, counts: &dyn Fn(&Record) -> bool| {
            let gains = records.iter().filter(|it| counts(it)).flat_map(|it| self.gains(it));
            gains
                .filter(|it| it.0 == account)
                .fold([0; 2], |[won, lost], (_, it)| [won + it.max(0), lost - it.min(0)])
        };
        let is_forced = |it: &Record| matches!(it, Record::Fill(fill) if fill.maker.order.is_none());
        let is_insurance = |it: &Record| matches!(it, Record::Balance(it) if it.cause == Cause::Insurance);
        let holds_frozen = |account| self.frozen.iter().any(|&id| self.lots(account, id) != 0);
        let grown = self.pledges.iter().filter(|(it, amount)| earlier.get(it) < Some(amount));
        for (&pledge @ Pledge { market, debtor, backer, is_paid, .. }, _) in grown {
            if is_paid {
                let is_its = |it: &Record| match (it, backer) {
                    (Record::Fill(fill), Some(backer)) => {
                        (fill.market, fill.maker.account) == (market, backer)
                    }
                    _ => backer.is_none() && is_insurance(it),
                };
                ensure(growth(&|it| *it == pledge) <= gains_by(debtor, &is_its)[0], "a debt was never paid")?;
                continue;
            }
            let moved = |account| i128::from(lots_in(before, account, market)) * moves[usize::from(market.0)];
            let here = |it: &Pledge| it.market == market && !it.is_paid;
            let lost = ceil(-moved(debtor), BILLION);
            ensure(
                growth(&|it| here(it) && it.debtor == debtor) <= lost,
                "more is pledged than was lost there",
            )?;
            let is_gain =
                |by| growth(&|it| here(it) && it.backer == backer) <= ceil(moved(by), BILLION) + rounding;
            ensure(backer.is_none_or(is_gain), "a backer pledges more than it gained there")?;
            let [won, lost] = gains_by(debtor, &|_| true);
            ensure(self.frozen_equity(debtor) <= won, "more is pledged than a deficit")?;
            ensure(holds_frozen(debtor) && self.equity(debtor) + lost >= 0, "a bankrupt account is spared")?;
        }
        for debtor in self.accounts().filter(|&it| holds_frozen(it)) {
            let kept = gains_by(debtor, &is_forced)[0] - gains_by(debtor, &is_insurance)[1];
            let is_owed = growth(&|it| it.is_paid && it.debtor == debtor) >= kept;
            ensure(is_owed, "a deficit that a frozen market may yet pay is made up for good")?;
        }
        Ok(())
    }

    /// What a debtor can spare, at both the marks and the bases, it gives back in its next turn.
    pub(super) fn check_giving_back(&mut self, earlier: &Pledges) -> Verdict {
        for debtor in self.accounts() {
            let [old, owed] = [earlier, &self.pledges].map(|pledges| sum(pledges, |it| it.debtor == debtor));
            let worth = |id: MarketId| match self.frozen.contains(&id) {
                true => exact(self.mark(id)),
                false => self.bases[usize::from(id.0)],
            };
            // That rounds each position up, where the venue rounds down.
            let settled = || self.equity_at(debtor, worth) - self.equity(debtor) - self.bases.len() as i128;
            let keeps = owed > 0 && owed >= old && self.frozen_equity(debtor) + settled().min(0) > 0;
            let delay = self.delays.remove(&debtor).unwrap_or(0) + 1;
            self.delays.extend(keeps.then_some((debtor, delay)));
            ensure(!keeps || delay <= self.longest_delay, "a pledge outlives its loss")?;
        }
        Ok(())
    }
}
