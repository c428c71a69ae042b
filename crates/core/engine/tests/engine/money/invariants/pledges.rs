//! Pledges count towards solvency only because these checks tie each one to a move of its own market.

use std::collections::BTreeMap;

use tidewater_engine::Pledge;
use tidewater_types::block::Record;
use tidewater_types::query::Audit;
use tidewater_types::*;

use super::{BILLION, Verdict, Watch, ceil, ensure, lots_in};

pub type Pledges = BTreeMap<Pledge, i128>;

pub fn sum(pledges: &Pledges, counts: impl Fn(&Pledge) -> bool) -> i128 {
    pledges.iter().filter(|(pledge, _)| counts(pledge)).map(|(_, amount)| amount).sum()
}

impl Watch {
    /// Those to the account, less those by it.
    pub fn pledged(&self, account: AccountId) -> i128 {
        sum(&self.pledges, |it| it.debtor == account) - sum(&self.pledges, |it| it.backer == Some(account))
    }

    pub(super) fn follow_swings(&mut self, records: &[Record], moves: &[i128]) {
        for record in records {
            if let Record::Fill(fill) = record {
                self.swings[usize::from(fill.market.0)] = [0; 2];
            }
        }
        for ([fall, rise], moved) in self.swings.iter_mut().zip(moves) {
            (*fall, *rise) = ((*fall - moved).max(0), (*rise + moved).max(0));
        }
    }

    /// The most that a position of `lots` can have gained since its market's last trade.
    fn swing(&self, market: MarketId, lots: i64) -> i128 {
        ceil(i128::from(lots.abs()) * self.swings[usize::from(market.0)][usize::from(lots > 0)], BILLION)
    }

    /// Pledges grow by at most this block's move, or stay within the move since the last trade.
    /// `moves` is how far each market's base has moved in this block, apart from funding.
    pub(super) fn check_pledges(&self, before: &Audit, earlier: &Pledges, moves: &[i128]) -> Verdict {
        let rounding = self.audit.accounts.len() as i128;
        for (&Pledge { market, debtor, backer }, &amount) in &self.pledges {
            let gain = |account| {
                let lots = [lots_in(before, account, market), self.lots(account, market)];
                lots.map(|lots| ceil(i128::from(lots) * moves[usize::from(market.0)], BILLION))
            };
            let sums = |counts: &dyn Fn(&Pledge) -> bool| {
                [earlier, &self.pledges].map(|pledges| sum(pledges, |it| it.market == market && counts(it)))
            };
            let ([old, new], regained) =
                (sums(&|it| it.debtor == debtor), gain(debtor).into_iter().min().unwrap());
            let lost = self.swing(market, -self.lots(debtor, market));
            ensure(
                new <= lost.max(old + (-regained).max(0)) + rounding,
                "more is pledged than was lost there",
            )?;
            if let Some(backer) = backer {
                let ([old, new], gained) = (sums(&|it| it.backer == Some(backer)), gain(backer)[0]);
                let most = self.swing(market, self.lots(backer, market)).max(old + gained.max(0));
                ensure(new <= most + rounding, "a backer pledges more than it gained there")?;
            } else {
                ensure(amount <= lost.max(old - regained) + rounding, "a pledge outlives its loss")?;
            }
        }
        Ok(())
    }
}
