//! What no trade may do while a price is pending, and how winners share a deficit.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_engine::Engine;
use tidewater_types::balance::{Cause, FillKind};
use tidewater_types::block::{Fill, Record};
use tidewater_types::query::{Answer, Audit, Query};
use tidewater_types::risk::MarketRisk;
use tidewater_types::*;

use super::fills::Pool;
use super::giving_back::owner;
use super::{Verdict, Watch, ensure, exact, lots_in, value};

type Lots = BTreeMap<(AccountId, MarketId), i128>;

/// A run of deleveraging fills of one position.
struct Deal {
    last: Fill,
    /// What everybody held before the first.
    before: Lots,
    /// It closes at the mark what was left once the deficit was made up.
    is_rest: bool,
}

impl Watch {
    /// Returns the markets in which a trade has let a winner out.
    pub(super) fn check_trades(
        &mut self,
        engine: &Engine,
        risks: &[MarketRisk],
        before: &Audit,
        records: &[Record],
    ) -> Result<BTreeSet<MarketId>, &'static str> {
        let Some(Answer::FullMarkets(markets)) = engine.query(SenderId::OPERATOR, &Query::FullMarkets) else {
            panic!()
        };
        let (markets, mut left_by_winners) = (&markets, BTreeSet::new());
        let mut equities: BTreeMap<_, _> = self.accounts().map(|it| (it, self.equity(it))).collect();
        for (account, gain) in records.iter().flat_map(|record| self.gains(record)) {
            *equities.get_mut(&account).unwrap() -= gain;
        }
        let pairs = self.accounts().flat_map(|account| risks.iter().map(move |it| (account, it.market)));
        let mut lots: Lots = pairs.map(|it| (it, lots_in(before, it.0, it.1).into())).collect();
        let marks = Vec::from_iter(risks.iter().map(|it| self.mark(it.market)));
        let pending = |risk: &MarketRisk| {
            risk.pending_price.map_or(0, |price| value(price) - value(marks[usize::from(risk.market.0)]))
        };
        let mut deal: Option<Deal> = None;
        // Earlier in this block.
        let (mut liquidated, mut bankrupt) = (BTreeSet::new(), BTreeSet::new());
        self.note_bankrupt(&equities);
        for (at, record) in records.iter().enumerate() {
            let gains = self.gains(record);
            for &(account, gain) in &gains {
                let equity = equities.get_mut(&account).unwrap();
                bankrupt.extend((*equity < self.frozen_gain(account).max(0)).then_some(account));
                *equity += gain;
            }
            if let Record::Balance(change) = record {
                let lots = &|it| lots[&(change.account, it)];
                Pool { markets, equity: equities[&change.account], lots }.check_payment(change)?;
            }
            let Record::Fill(fill) = record else { continue };
            let is_dealt_late =
                fill.maker.order.is_none() && gains[0].1 > 1 && left_by_winners.contains(&fill.market);
            ensure(!is_dealt_late, "a winner gets out before a deficit is dealt")?;
            if let (account, gain) = gains[0]
                && fill.taker.order.is_none()
                && fill.maker.order.is_some()
                && liquidated.insert(account)
            {
                let is_sound =
                    self.is_sound(markets, account, equities[&account] - gain, |it| lots[&(account, it)]);
                ensure(!is_sound || bankrupt.contains(&account), "a sound account is liquidated")?;
            }
            let is_dealt = matches!(records.get(at + 1), Some(Record::Balance(it))
                if matches!(it.cause, Cause::Fill { kind: FillKind::Deleveraging, .. }))
                && (owner(engine, self.pools.real(fill.maker.account))
                    != owner(engine, self.pools.real(fill.taker.account)));
            let is_at_mark = |it: &Fill| it.price == self.mark(it.market);
            let last = deal
                .as_ref()
                .map(|it| it.last)
                .filter(|it| is_dealt && (it.market, it.taker.account) == (fill.market, fill.taker.account));
            let is_rest = last.is_some_and(|it| !is_at_mark(&it) && is_at_mark(fill));
            if let Some(deal) = deal.take_if(|_| last.is_none() || is_rest) {
                self.check_deal(deal, &lots)?;
            }
            if is_dealt {
                deal.get_or_insert_with(|| Deal { last: *fill, before: lots.clone(), is_rest }).last = *fill;
            }
            let bought = i128::from(fill.taker_side.sign()) * i128::from(fill.size.0);
            for ((party, bought), (account, gain)) in
                [(fill.taker, bought), (fill.maker, -bought)].into_iter().zip(gains)
            {
                let winning =
                    (exact(self.mark(fill.market)) - self.bases[usize::from(fill.market.0)]).signum();
                let is_trade = fill.taker.order.is_some()
                    || fill.maker.order.is_some() && !bankrupt.contains(&fill.taker.account);
                if is_trade && winning * lots[&(account, fill.market)] > 0 && winning * bought < 0 {
                    left_by_winners.insert(fill.market);
                }
                *lots.get_mut(&(account, fill.market)).unwrap() += bought;
                if party.order.is_some() && self.pools.real(account) == account {
                    let pool = Pool { markets, equity: equities[&account], lots: &|it| lots[&(account, it)] };
                    pool.check_fill(fill, party, bought, &risks[usize::from(fill.market.0)])?;
                }
                // A post-only order is accepted without its fee.
                let fee = party.fee.0.max(0);
                let lost = -gain - fee - bought * pending(&risks[usize::from(fill.market.0)]);
                // An isolated position's margin comes just after the fill that it is for.
                let lines =
                    records[at + 3..].iter().take_while(|it| matches!(it, Record::Balance(_))).take(4);
                let brought = lines
                    .flat_map(|it| self.gains(it))
                    .filter(|it| it.0 == account && self.pools.real(account) != account);
                let brought: i128 = brought.take(1).map(|it| it.1.max(0)).sum();
                let left = equities[&account]
                    + brought
                    + fee
                    + risks.iter().map(|it| lots[&(account, it.market)] * pending(it)).sum::<i128>();
                let is_chosen = party.order.is_some()
                    || fill.maker.order.is_some() && !self.were_bankrupt.contains(&account);
                ensure(
                    !is_chosen || lost <= brought || left >= 0,
                    "a trade adds to a deficit at the pending prices",
                )?;
            }
            self.note_bankrupt(&equities);
        }
        deal.map_or(Ok(()), |deal| self.check_deal(deal, &lots)).map(|()| left_by_winners)
    }

    fn note_bankrupt(&mut self, equities: &BTreeMap<AccountId, i128>) {
        for (&account, &equity) in equities {
            if equity < self.frozen_gain(account).max(0) {
                self.were_bankrupt.insert(account);
            }
        }
    }

    /// Only those who have been bankrupt themselves may be passed over. The last lot is dealt apart, so a share may be two out.
    /// The rest is one deal.
    fn check_deal(&self, Deal { last: fill, before, is_rest }: Deal, after: &Lots) -> Verdict {
        let out = if is_rest { 1 } else { 2 };
        let (market, side) = (fill.market, i128::from(fill.taker_side.sign()));
        let holders = self.accounts().filter(|it| !self.were_bankrupt.contains(it));
        let sizes = holders.map(|it| [&before, after].map(|lots| side * lots[&(it, market)]));
        let shares = Vec::from_iter(sizes.filter(|it| it[0] > 0).map(|[held, left]| (held, held - left)));
        for (&(held, closed), &(other_held, other_closed)) in
            shares.iter().flat_map(|it| shares.iter().map(move |other| (it, other)))
        {
            ensure(
                (closed - out) * other_held <= (other_closed + out) * held,
                "winners do not share in proportion",
            )?;
        }
        Ok(())
    }
}
