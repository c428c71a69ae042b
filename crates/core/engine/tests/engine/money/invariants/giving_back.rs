//! A pledge goes back as soon as its debtor can spare it, in the promised order, and is dropped only if it never can.

use std::collections::BTreeMap;

use tidewater_engine::Engine;
use tidewater_types::balance::Cause;
use tidewater_types::block::Record;
use tidewater_types::query::{Answer, Query};
use tidewater_types::*;

use super::pledges::{Pledges, is_insurance, sum};
use super::{Verdict, Watch, ensure, exact};
use crate::desk::changes;

/// What the members of a ring may keep.
const DUST: i128 = 1_000;

/// The debtor, the backer unless that is a cover, and the amount.
type Payment = (AccountId, Option<AccountId>, i128);

/// A backer's credit follows its debtor's debit. What a cover pays comes before them all.
fn payments(records: &[Record]) -> Vec<Payment> {
    let mut payments: Vec<Payment> = Vec::new();
    for change in changes(records).filter(|it| it.cause == Cause::Insurance) {
        if change.amount.0 < 0 {
            payments.push((change.account, None, -change.amount.0));
        } else if let Some(last) = payments.last_mut() {
            last.1 = Some(change.account);
        }
    }
    payments
}

pub(super) fn owner(engine: &Engine, account: AccountId) -> SenderId {
    let Some(Answer::Account(view)) = engine.query(SenderId::OPERATOR, &Query::Account { account }) else {
        panic!()
    };
    view.owner
}

impl Watch {
    /// At both the marks and the bases.
    fn spare(&self, debtor: AccountId) -> i128 {
        let worth = |id: MarketId| match self.frozen.contains(&id) {
            true => exact(self.mark(id)),
            false => self.bases[usize::from(id.0)],
        };
        // That rounds each position up, where the venue rounds down.
        let settled = self.equity_at(debtor, worth) - self.bases.len() as i128;
        self.equity(debtor).min(settled) - self.frozen_gain(debtor)
    }

    /// A debtor's delay begins anew only when a payment leaves it nothing to spare. Takes come after all payments.
    pub(super) fn check_giving_back(&mut self, records: &[Record]) -> Verdict {
        let payments = payments(records);
        let afterwards = records.rsplit(is_insurance).next().unwrap();
        for debtor in self.accounts() {
            let delay = self.delays.remove(&debtor).unwrap_or(0);
            if sum(&self.pledges, |it| it.debtor == debtor) > 0 && self.spare(debtor) > 0 {
                let [won, lost] = self.gains_by(debtor, afterwards, |_| true);
                let (mut spare, mut gave_all) = (self.spare(debtor) - won + lost, false);
                for &(from, to, amount) in payments.iter().rev() {
                    gave_all |= from == debtor && spare <= 0;
                    spare += amount * (i128::from(from == debtor) - i128::from(to == Some(debtor)));
                }
                let delay = if gave_all { 1 } else { delay + 1 };
                self.delays.insert(debtor, delay);
                ensure(delay <= self.longest_delay, "a pledge outlives its loss")?;
            }
        }
        Ok(())
    }

    pub(super) fn check_who_is_repaid(
        &self,
        engine: &Engine,
        records: &[Record],
        earlier: &Pledges,
    ) -> Verdict {
        let payments = payments(records);
        for debtor in self.accounts() {
            // For each backer: what was owed before the block, what is still owed, and what was given back.
            let mut claims: BTreeMap<Option<AccountId>, [i128; 3]> = BTreeMap::new();
            for (at, pledges) in [earlier, &self.pledges].into_iter().enumerate() {
                for (pledge, amount) in pledges.iter().filter(|it| it.0.debtor == debtor) {
                    claims.entry(pledge.backer).or_default()[at] += amount;
                }
            }
            for &(_, backer, amount) in payments.iter().filter(|it| it.0 == debtor) {
                claims.entry(backer).or_default()[2] += amount;
            }
            if claims.values().all(|&[before, after, paid]| before <= after && paid == 0) {
                continue;
            }
            if claims.values().any(|&[before, after, paid]| before > after + paid) {
                let waits =
                    |id| self.lots(debtor, id) != 0 && (self.frozen.contains(&id) || self.is_unsettled(id));
                let may_recover = self.audit.markets.iter().any(|it| waits(it.id))
                    || sum(&self.pledges, |it| it.backer == Some(debtor)) > 0;
                ensure(!may_recover, "a pledge is dropped though its debtor may yet recover")?;
                // A ring may close in the block that ends it.
                let backs = |record: &Record| {
                    matches!(record, Record::Fill(it) if it.maker.order.is_none() && self.pools.real(it.maker.account) == debtor)
                        && self.gains(record)[0].1 > 0
                };
                let is_backer = sum(earlier, |it| it.backer == Some(debtor)) > 0 || records.iter().any(backs);
                let dust = if is_backer { DUST } else { 0 };
                ensure(self.spare(debtor) <= dust, "a pledge is dropped though its debtor could pay")?;
            }
            // What is pledged and dropped within one block never shows, but it is no more than this.
            let is_relief = |it: &Record| matches!(it, Record::Fill(fill) if fill.maker.order.is_none());
            let is_dropped = claims.values().all(|it| it[1] == 0);
            let unseen = if is_dropped { self.gains_by(debtor, records, is_relief)[0] } else { 0 };
            let rank = |backer: Option<AccountId>| {
                backer.map_or(1, |it| if owner(engine, it) == owner(engine, debtor) { 2 } else { 0 })
            };
            let claims = Vec::from_iter(
                claims
                    .into_iter()
                    .map(|(it, [before, after, paid])| (rank(it), before.max(after + paid), paid)),
            );
            // A share is rounded up to a millionth of its payment, and a ring makes many payments.
            let rounding = DUST + claims.iter().map(|it| it.2).sum::<i128>() / 50_000;
            for &(rank, owed, paid) in &claims {
                for &(other_rank, other_owed, other_paid) in &claims {
                    let is_passed = rank < other_rank && paid < owed && other_paid > 0;
                    ensure(!is_passed, "a pledge goes back out of its order")?;
                    let is_short = rank == other_rank
                        && paid + rounding < owed * (other_paid - rounding) / (other_owed + unseen);
                    ensure(!is_short, "equal backers do not share in proportion")?;
                }
            }
        }
        Ok(())
    }
}
