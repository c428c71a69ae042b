//! Funding, liquidation, the insurance fund and auto-deleveraging.

use tidewater_types::action::SelfTrade;
use tidewater_types::block::{Fill, Party, Record, Removal};
use tidewater_types::{AccountId, MarketId, Money, Side, Size};

use super::matching::Taker;
use crate::market::{MILLION, div_up};
use crate::{Engine, Market, Position, Scope};

const FUNDING_SAMPLE_MS: u64 = 5_000;
const FUNDING_INTERVAL_MS: u64 = 3_600_000;
const REVIEWS_PER_BLOCK: usize = 512;
const STEPS_PER_BLOCK: usize = 512;
const SIDES: [Side; 2] = [Side::Buy, Side::Sell];

fn closing_side(position: &Position) -> Side {
    position.side().expect("the position is open").opposite()
}

impl Engine {
    fn market_ids(&self) -> impl Iterator<Item = MarketId> + use<> {
        (0..self.state.markets.len() as u16).map(MarketId)
    }

    pub(crate) fn fund(&mut self) {
        let [samples, pays] =
            [FUNDING_SAMPLE_MS, FUNDING_INTERVAL_MS].map(|ms| self.now / ms > self.state.header.time / ms);
        for market in self.market_ids().filter(|_| samples) {
            if self.state.markets[&market].check_trading(self.now).is_ok() {
                self.state
                    .markets
                    .update(market, |it| it.sample(SIDES.map(|side| self.books.best(market, side))));
            }
            if pays && let Some(per_lot) = self.state.markets.update(market, Market::pay_funding) {
                self.record(&Record::Funding { market, per_lot: Money(per_lot) });
            }
        }
    }

    pub(crate) fn liquidate(&mut self) {
        let mut work = 0;
        for (market, side) in self.market_ids().flat_map(|market| SIDES.map(|side| (market, side))) {
            let health = self.state.markets[&market].health(side);
            let passed =
                (market, side, health + 1, AccountId(0))..=(market, side, i128::MAX, AccountId(u32::MAX));
            while work < REVIEWS_PER_BLOCK
                && let Some(&(.., account)) = self.watch.by_trigger.range(passed.clone()).next_back()
            {
                work += self.review(account);
            }
        }
        let mut steps = STEPS_PER_BLOCK;
        for account in self.next_distressed() {
            if steps == 0 {
                self.state.totals.next_to_liquidate = account;
                break;
            }
            self.liquidate_account(account, &mut steps);
            self.review(account);
        }
    }

    /// The next accounts in turn that are still below maintenance margin.
    fn next_distressed(&mut self) -> Vec<AccountId> {
        let (mut accounts, mut work) = (Vec::new(), 0);
        let mut next = self.watch.distressed.range(self.state.totals.next_to_liquidate..).next().copied();
        while let Some(account) = next.filter(|_| work < STEPS_PER_BLOCK / 2) {
            work += self.review(account);
            accounts.extend(self.watch.distressed.get(&account));
            next = self.watch.distressed.range(AccountId(account.0 + 1)..).next().copied();
        }
        self.state.totals.next_to_liquidate = next.unwrap_or_default();
        accounts
    }

    fn liquidate_account(&mut self, account: AccountId, steps: &mut usize) {
        let positions = self.open_positions(account);
        let is_paused =
            positions.iter().any(|it| self.state.markets[&it.market].check_trading(self.now).is_err());
        if is_paused || self.standing(account).slack >= 0 {
            return;
        }
        let scope = Scope { account: Some(account), ..Scope::default() };
        *steps -= self.sweep_some(scope, |_, _| true, *steps, Removal::Liquidation);
        for Position { market, .. } in positions {
            if *steps == 0 || self.standing(account).slack >= 0 {
                return;
            }
            *steps -= self.close_on_book(self.position(account, market), *steps);
        }
        let deficit = -self.standing(account).equity;
        if *steps > 0 && deficit > 0 {
            let covered = deficit.min(self.state.totals.insurance);
            self.insure(account, covered);
            self.deleverage(account, deficit - covered, steps);
        }
    }

    /// Offers the whole position at a loss that the account and the fund can bear. Returns the orders met.
    fn close_on_book(&mut self, position: Position, most: usize) -> usize {
        let Position { account, market, .. } = position;
        let (side, lots, terms) =
            (closing_side(&position), position.lots.unsigned_abs(), &self.state.markets[&market]);
        let (funds, maintenance) =
            (self.standing(account).equity + self.state.totals.insurance, terms.maintenance.into());
        let bearable = funds.div_euclid(lots.into()).min(maintenance);
        let limit = terms.worse_by(side, bearable.div_euclid(terms.tick_value.into()));
        let taker =
            Taker { account, order: None, market, side, limit, lots, self_trade: SelfTrade::CancelResting };
        let plan = self.plan(&taker, most);
        self.carry_out(&taker, &plan);
        self.insure(
            account,
            -(i128::from(plan.lots) * maintenance / 2).min(self.standing(account).equity.max(0)),
        );
        plan.orders_met
    }

    /// Closes every position against the most profitable opposite ones, at prices that make up `deficit`.
    fn deleverage(&mut self, account: AccountId, deficit: i128, steps: &mut usize) {
        let positions = self.open_positions(account);
        let worth = |it: &Position| {
            let market = &self.state.markets[&it.market];
            i128::from(it.lots.abs()) * market.lot_value(market.mark)
        };
        let value: i128 = positions.iter().map(worth).sum();
        for position @ Position { market, .. } in positions {
            let (terms, taker_side) = (&self.state.markets[&market], closing_side(&position));
            let shift_ppm = div_up(deficit.min(value) * MILLION, value);
            let price = terms.worse_by(taker_side, -div_up(i128::from(terms.mark.0) * shift_ppm, MILLION));
            while *steps > 0 && self.position(account, market).lots != 0 {
                let best = self.watch.by_entry.range((market, taker_side, i64::MIN, AccountId(0))..).next();
                let &(.., other) = best.expect("longs equal shorts");
                let [maker, taker] =
                    [other, account].map(|account| Party { account, order: None, fee: Money(0) });
                let held = |account| self.position(account, market).lots.unsigned_abs();
                let size = Size(held(account).min(held(other)).try_into().unwrap_or(u32::MAX));
                self.settle(Fill { market, price, size, taker_side, maker, taker });
                *steps -= 1;
            }
        }
    }

    /// Pays from the insurance fund, or into it if `amount` is negative.
    fn insure(&mut self, account: AccountId, amount: i128) {
        if amount != 0 {
            self.state.totals.insurance -= amount;
            self.credit(account, amount);
            self.record(&Record::Insurance { account, amount: Money(amount) });
        }
    }
}
