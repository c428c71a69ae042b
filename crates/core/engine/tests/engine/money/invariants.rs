//! What must hold of the venue's money after every block, judged from its records and its answers alone.
//!
//! A market's *base* is what a lot was worth when the market last held nothing back, plus the funding since.
//! It is in billionths, as funding is.

mod fills;
mod giving_back;
mod pledges;
mod pools;
mod relief;
mod soundness;
mod trades;

use std::collections::{BTreeMap, BTreeSet};

use tidewater_engine::Engine;
use tidewater_types::balance::Cause;
use tidewater_types::block::{Fill, Record};
use tidewater_types::query::{Answer, Audit, Query};
use tidewater_types::risk::MarketRisk;
use tidewater_types::*;

use self::pledges::Pledges;
use self::pools::Pools;
use crate::venue::audit;

pub const TICK_VALUE: i128 = 10_000;
const BILLION: i128 = 1_000_000_000;

pub type Verdict = Result<(), &'static str>;

pub fn ensure(holds: bool, finding: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(finding) }
}

fn value(price: Price) -> i128 {
    i128::from(price.0) * TICK_VALUE
}

fn exact(price: Price) -> i128 {
    value(price) * BILLION
}

fn ceil(a: i128, b: i128) -> i128 {
    -(-a).div_euclid(b)
}

pub struct Watch {
    /// After the last block, with an account for each of `pools`.
    pub audit: Audit,
    pub pools: Pools,
    bases: Vec<i128>,
    /// Funding that is not yet booked.
    owed: BTreeMap<(AccountId, MarketId), i128>,
    /// What the operator put into the fund.
    fund: i128,
    /// The cover that it gave one market, and what liquidations have added to the fund.
    cover: i128,
    penalties: i128,
    pub pledges: Pledges,
    /// The markets in which nobody could trade in the last block.
    frozen: BTreeSet<MarketId>,
    /// For how many blocks each debtor has kept what it could give back, and how many it may.
    delays: BTreeMap<AccountId, usize>,
    pub longest_delay: usize,
    /// The accounts that have had negative equity, with frozen markets at their bases or their marks.
    were_bankrupt: BTreeSet<AccountId>,
    /// By market: what deleveraging has taken from winners.
    pub deleveraged: Vec<i128>,
}

impl Watch {
    pub fn new(engine: &Engine) -> Self {
        let audit = audit(engine);
        let bases = audit.markets.iter().map(|market| exact(market.mark)).collect();
        let (fund, deleveraged) = (audit.insurance.0, vec![0; audit.markets.len()]);
        Self {
            pools: Pools::default(),
            frozen: BTreeSet::new(),
            delays: BTreeMap::new(),
            were_bankrupt: BTreeSet::new(),
            longest_delay: 1,
            fund,
            audit,
            bases,
            owed: BTreeMap::new(),
            cover: 0,
            penalties: 0,
            pledges: Pledges::new(),
            deleveraged,
        }
    }

    /// These positions, which must be in order, may be isolated from now on.
    pub fn expect_isolated(&mut self, engine: &Engine, positions: Vec<(AccountId, MarketId)>) {
        self.pools = Pools::new(engine, positions);
        self.audit = self.pools.audit(engine);
    }

    /// The watcher's account that has a real account's position.
    pub fn holder(&self, account: AccountId, market: MarketId) -> AccountId {
        self.pools.of(account, market).filter(|&pool| self.lots(pool, market) != 0).unwrap_or(account)
    }

    /// By a real account, isolated or not.
    pub fn held(&self, account: AccountId, market: MarketId) -> i64 {
        self.lots(self.holder(account, market), market)
    }

    /// The operator adds `more` to the fund, and gives one market a cover.
    pub fn grant(&mut self, more: i128, cover: i128) {
        self.fund += more;
        self.cover = cover;
    }

    /// What that market may draw, beyond what its traders pay in.
    pub fn granted(&self) -> i128 {
        self.cover.min((self.fund + self.penalties) / 4)
    }

    pub fn mark(&self, market: MarketId) -> Price {
        self.audit.markets[usize::from(market.0)].mark
    }

    pub fn lots(&self, account: AccountId, market: MarketId) -> i64 {
        lots_in(&self.audit, account, market)
    }

    pub fn accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        (0..self.audit.accounts.len() as u32).map(AccountId)
    }

    pub fn equity(&self, account: AccountId) -> i128 {
        self.equity_at(account, |market| exact(self.mark(market)))
    }

    fn equity_at(&self, account: AccountId, worth: impl Fn(MarketId) -> i128) -> i128 {
        let (balance, positions) = &self.audit.accounts[account.0 as usize];
        let owed = |market| self.owed.get(&(account, market)).unwrap_or(&0);
        let gains = positions
            .iter()
            .map(|it| ceil(i128::from(it.size) * worth(it.market), BILLION) - it.cost.0 - owed(it.market));
        balance.0 + gains.sum::<i128>()
    }

    /// The funding that it has yet to pay.
    pub fn unbooked(&self, account: AccountId) -> i128 {
        self.owed.range((account, MarketId(0))..=(account, MarketId(u16::MAX))).map(|it| it.1).sum()
    }

    pub fn holds_back(&self) -> bool {
        self.audit.markets.iter().any(|market| self.is_unsettled(market.id))
    }

    pub fn is_unsettled(&self, market: MarketId) -> bool {
        exact(self.mark(market)) != self.bases[usize::from(market.0)]
    }

    pub fn follow(&mut self, engine: &Engine, records: &[Record]) -> Verdict {
        let before = std::mem::replace(&mut self.audit, self.pools.audit(engine));
        let records = &self.pools.records([&before, &self.audit], records)?;
        for record in records {
            match record {
                &Record::FundingRate { market, rate_ppb, price } => {
                    self.charge(&before, market, value(price) * i128::from(rate_ppb));
                }
                Record::Balance(change) if let Cause::Funding { market, .. } = change.cause => {
                    let owed = self.owed.remove(&(change.account, market));
                    ensure(owed == Some(-change.amount.0), "funding is not what was owed")?;
                }
                Record::Balance(change) if change.cause == Cause::Penalty => {
                    self.penalties -= change.amount.0
                }
                Record::Fill(fill) if fill.maker.order.is_none() => {
                    self.check_forced(fill)?;
                    self.deleveraged[usize::from(fill.market.0)] += self.gains(record)[0].1;
                }
                _ => {}
            }
        }
        let (bases, earlier) =
            (self.bases.clone(), std::mem::replace(&mut self.pledges, engine.pledges().collect()));
        let status = engine.status();
        let is_matching = !status.stopped && !status.disks_full && status.reopening_until.is_none();
        self.frozen = (before.markets.iter().filter(|it| it.open_interest > 0).map(|it| it.id))
            .filter(|id| !is_matching || status.halted.contains(id) || status.stale.contains(id))
            .collect();
        let Some(Answer::Risk(risks)) = engine.query(SenderId::OPERATOR, &Query::Risk) else { panic!() };
        let left_by_winners = self.check_trades(engine, &risks, &before, records)?;
        self.check_relief(&before, records, &earlier)?;
        self.move_bases(&risks);
        ensure(
            !left_by_winners.iter().any(|&it| self.is_unsettled(it)),
            "a winner gets out of an unsettled market",
        )?;
        let has_stood = |id: &MarketId| self.bases[usize::from(id.0)] == bases[usize::from(id.0)];
        ensure(self.frozen.iter().all(has_stood), "a price at which nobody could trade is settled")?;
        self.check_pledges(records, &earlier)?;
        self.check_who_is_repaid(engine, records, &earlier)?;
        if is_matching {
            self.check_giving_back(records)?;
        }
        self.check_newcomers(&before)?;
        self.check_solvency()
    }

    fn check_solvency(&self) -> Verdict {
        let can_pay = |account| self.equity_at(account, |market| self.bases[usize::from(market.0)]) >= 0;
        ensure(self.accounts().all(can_pay), "profit is let go that the other side cannot pay")?;
        let unbooked: i128 = self.owed.values().sum();
        ensure(self.audit.insurance.0 >= 0, "the fund pays more than it has")?;
        let kept = self.audit.insurance.0 + self.audit.fees.0 + unbooked;
        let excess = self.fund - self.granted() - kept;
        ensure(excess <= 10, "the fund pays more than its markets' cover")?;
        ensure(excess <= 0, "the fund pays up to ten millionths beyond its markets' cover")
    }

    fn charge(&mut self, holdings: &Audit, market: MarketId, billionths: i128) {
        self.bases[usize::from(market.0)] += billionths;
        for account in self.accounts() {
            let lots = i128::from(lots_in(holdings, account, market));
            self.owed.insert((account, market), ceil(lots * billionths, BILLION));
        }
    }

    /// A position's funding was rounded as a whole, so a part of it may be a unit out.
    fn check_forced(&self, fill: &Fill) -> Verdict {
        let (lots, bought) = (i128::from(fill.size.0), i128::from(fill.taker_side.sign()));
        let ends =
            [exact(self.mark(fill.market)), self.bases[usize::from(fill.market.0)]].map(|it| lots * it);
        let moved = ends[0].min(ends[1]).div_euclid(BILLION)..=ceil(ends[0].max(ends[1]), BILLION);
        let paid = [fill.taker.fee.0, -fill.maker.fee.0].map(|fee| lots * value(fill.price) + bought * fee);
        ensure((paid[0] - paid[1]).abs() <= 1, "the venue earns from deleveraging")?;
        let is_within = paid.iter().all(|amount| moved.contains(amount));
        ensure(is_within, "a position is closed further from the mark than its market has moved")
    }

    /// What a record adds to accounts' equity at the marks. Funding counts from its rate, which comes before liquidation.
    fn gains(&self, record: &Record) -> Vec<(AccountId, i128)> {
        match record {
            Record::Fill(fill) => {
                let bought = i128::from(fill.taker_side.sign()) * i128::from(fill.size.0);
                let gain = bought * (value(self.mark(fill.market)) - value(fill.price));
                [(fill.taker, gain), (fill.maker, -gain)]
                    .map(|(it, gain)| (it.account, gain - it.fee.0))
                    .into()
            }
            Record::Balance(it) if !matches!(it.cause, Cause::Fill { .. } | Cause::Funding { .. }) => {
                vec![(it.account, it.amount.0)]
            }
            _ => vec![],
        }
    }

    fn move_bases(&mut self, risks: &[MarketRisk]) {
        for ((market, risk), base) in self.audit.markets.iter().zip(risks).zip(&mut self.bases) {
            let worth = value(market.mark);
            let pending = risk.pending_price.map_or(0, |price| (value(price) - worth).abs());
            if risk.initial_margin.0 == ceil(worth, market.spec.max_leverage.into()) + pending {
                *base = exact(market.mark);
            }
        }
    }

    fn check_newcomers(&self, before: &Audit) -> Verdict {
        for (market, base) in self.audit.markets.iter().zip(&self.bases) {
            let winning = (exact(market.mark) - base).signum() as i64;
            let has_joined =
                |it| winning * self.lots(it, market.id) > (winning * lots_in(before, it, market.id)).max(0);
            ensure(!self.accounts().any(has_joined), "a newcomer may have to give back another's profit")?;
        }
        Ok(())
    }
}

fn lots_in(audit: &Audit, account: AccountId, market: MarketId) -> i64 {
    let positions = &audit.accounts[account.0 as usize].1;
    positions.iter().find(|it| it.market == market).map_or(0, |it| it.size)
}
