//! Whom deleveraging and the fund may act on, and how much they may give.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::balance::{Cause, FillKind};
use tidewater_types::block::Record;
use tidewater_types::query::Audit;

use super::pledges::{Pledges, sum};
use super::{BILLION, TICK_VALUE, Verdict, Watch, ceil, ensure, exact, lots_in};

impl Watch {
    /// They act only on accounts with negative equity, and give them only what they lack with frozen markets at their bases.
    /// A price may be rounded up to a tick, and a size to a lot. Any other money through the fund must be a pledge's.
    ///
    /// An account may take more from one that has been bankrupt and has less than a lot's move, if it keeps none of that.
    pub(super) fn check_relief(&self, before: &Audit, records: &[Record], earlier: &Pledges) -> Verdict {
        let mut equities: BTreeMap<_, _> = self.accounts().map(|it| (it, self.equity(it))).collect();
        for (account, gain) in records.iter().flat_map(|record| self.gains(record)) {
            *equities.get_mut(&account).unwrap() -= gain;
        }
        // What each account may still be given back, and what it may be made to pay.
        let mut claims = BTreeMap::from_iter(self.accounts().map(|account| {
            (
                account,
                [sum(earlier, |it| it.backer == Some(account)), sum(earlier, |it| it.debtor == account)],
            )
        }));
        let (mut bankrupt, mut traded, mut overpaid) = (BTreeSet::new(), 0, BTreeMap::new());
        let moves =
            self.audit.markets.iter().zip(&self.bases).map(|(it, base)| (exact(it.mark) - base).abs());
        let dust = ceil(moves.max().unwrap(), BILLION);
        for (at, record) in records.iter().enumerate() {
            let gains = self.gains(record);
            for (account, gain) in &gains {
                let equity = equities.get_mut(account).unwrap();
                bankrupt.extend((*equity < self.frozen_gain(*account).max(0)).then_some(*account));
                *equity += gain;
            }
            match (record, records.get(at + 1)) {
                (Record::Balance(change), _) if change.cause == Cause::Insurance => {
                    let (account, paid) = (change.account, change.amount.0);
                    let [due, owed] = claims.get_mut(&account).unwrap();
                    if paid < 0 {
                        *owed += paid;
                        ensure(*owed >= 0, "the fund takes more than a pledge")?;
                    } else if equities[&account] <= self.frozen_gain(account) {
                        *owed += paid;
                    } else {
                        *due -= paid;
                        ensure(*due >= 0, "the fund pays more than a deficit")?;
                    }
                }
                (Record::Fill(fill), _) if fill.maker.order.is_some() => traded += i128::from(fill.size.0),
                (Record::Fill(fill), Some(Record::Balance(change)))
                    if matches!(change.cause, Cause::Fill { kind: FillKind::Deleveraging, .. }) =>
                {
                    let [(account, gain), (other, other_gain)] = gains[..] else { panic!() };
                    ensure(bankrupt.contains(&account), "an account that is not bankrupt is deleveraged")?;
                    ensure(other_gain <= 1, "the other side gains by deleveraging")?;
                    let lots = i128::from(lots_in(before, account, fill.market).abs()) + traded;
                    let moved = exact(self.mark(fill.market)) - self.bases[usize::from(fill.market.0)];
                    let rounding = lots * TICK_VALUE + ceil(moved.abs(), BILLION);
                    if gain > 1 && equities[&account] > rounding + self.frozen_gain(account) {
                        let had = equities[&other] - other_gain - self.frozen_gain(other);
                        ensure(
                            self.were_bankrupt.contains(&other) && had < dust,
                            "deleveraging takes more than a deficit",
                        )?;
                        overpaid.insert(account, rounding + dust * self.audit.accounts.len() as i128);
                    }
                    claims.get_mut(&account).unwrap()[1] += gain.max(0);
                    claims.get_mut(&self.pools.real(other)).unwrap()[0] += gain.max(0);
                }
                _ => {}
            }
        }
        let kept = |account| equities[&account] - self.frozen_gain(account);
        let is_over = self.accounts().all(|it| kept(it) >= 0);
        ensure(
            !is_over || overpaid.into_iter().all(|(it, most)| kept(it) <= most),
            "a ring's member keeps more than its deficit",
        )
    }
}
