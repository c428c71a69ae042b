//! Funding, liquidation, the insurance fund and auto-deleveraging, with bounded work in each block.

use tidewater_types::action::SelfTrade;
use tidewater_types::block::{Fill, Party, Record, Removal};
use tidewater_types::{AccountId, Money, Side, Size};

use crate::Engine;
use crate::account::Position;
use crate::fences::Scope;
use crate::limits::{FUNDING_INTERVAL_MS, FUNDING_SAMPLE_MS, LIQUIDATION_STEPS_PER_BLOCK, REVIEWS_PER_BLOCK};
use crate::market::{MILLION, div_up};
use crate::matching::Taker;
use crate::store::Slot;

/// The side of the order that closes an open position.
fn closing_side(position: &Position) -> Side {
    position.side().expect("the position is open").opposite()
}

impl Engine {
    /// Samples the books and pays funding, if the clock has entered a new period since the last block.
    pub(crate) fn fund(&mut self) {
        let is_due = |period_ms: u64| self.now / period_ms > self.header.time / period_ms;
        let (sample, pay) = (is_due(FUNDING_SAMPLE_MS), is_due(FUNDING_INTERVAL_MS));
        for market in self.markets.ids().filter(|_| sample) {
            if self.markets[market].check_trading(self.now).is_ok() {
                self.markets.sample(
                    market,
                    self.books.best(market, Side::Buy),
                    self.books.best(market, Side::Sell),
                );
            }
            if pay && let Some(per_lot) = self.markets.pay_funding(market) {
                self.block.record(&Record::Funding { market, per_lot: Money(per_lot) });
            }
        }
    }

    pub(crate) fn liquidate(&mut self) {
        self.review_triggered();
        let (accounts, next) = self.next_distressed();
        self.totals.next_to_liquidate = next;
        let mut steps = LIQUIDATION_STEPS_PER_BLOCK;
        for account in accounts {
            if steps == 0 {
                self.totals.next_to_liquidate = account;
                break;
            }
            self.liquidate_account(account, &mut steps);
            self.ledger.review(&self.markets, account);
        }
    }

    fn review_triggered(&mut self) {
        let mut work = 0;
        for market in self.markets.ids() {
            for side in [Side::Buy, Side::Sell] {
                while work < REVIEWS_PER_BLOCK
                    && let Some(account) = self.ledger.watch.triggered(&self.markets[market], side)
                {
                    work += self.ledger.review(&self.markets, account);
                }
            }
        }
    }

    /// The next accounts in turn that are still below maintenance margin, and where the turn goes on.
    /// Taking turns keeps accounts that cannot be closed yet from starving the rest.
    fn next_distressed(&mut self) -> (Vec<AccountId>, AccountId) {
        let (mut accounts, mut from, mut work) = (Vec::new(), self.totals.next_to_liquidate, 0);
        while let Some(&account) = self.ledger.distressed.range(from..).next() {
            if work >= LIQUIDATION_STEPS_PER_BLOCK / 2 {
                return (accounts, account);
            }
            work += self.ledger.review(&self.markets, account);
            accounts.extend(self.ledger.distressed.get(&account));
            from = AccountId(account.0 + 1);
        }
        (accounts, AccountId(0))
    }

    /// Stops when `steps` runs out. Every step leaves a sound state, from which a later block goes on.
    fn liquidate_account(&mut self, account: AccountId, steps: &mut usize) {
        let positions: Vec<Slot> = self.ledger.open_positions(account).map(|(slot, _)| slot).collect();
        let is_trading =
            |&slot: &Slot| self.markets[self.ledger.positions[slot].market].check_trading(self.now).is_ok();
        if !positions.iter().all(is_trading) || self.ledger.standing(&self.markets, account).slack() >= 0 {
            return;
        }
        let stakes = self.stakes.in_scope(Scope { sender: None, account: Some(account), market: None }, None);
        *steps -= self.sweep(&stakes, None, *steps, Removal::Liquidation);
        for &slot in &positions {
            if *steps == 0 || self.ledger.standing(&self.markets, account).slack() >= 0 {
                return;
            }
            self.close_on_book(slot, steps);
        }
        if *steps == 0 {
            return;
        }
        let deficit = -self.ledger.standing(&self.markets, account).equity;
        if deficit > 0 {
            let covered = deficit.min(self.totals.insurance);
            self.insure(account, covered);
            self.deleverage(account, deficit - covered, steps);
        }
    }

    /// Offers the whole position to the book, at a loss that the account and the fund can bear.
    fn close_on_book(&mut self, slot: Slot, steps: &mut usize) {
        let position = self.ledger.positions[slot];
        let (account, side, lots) = (position.account, closing_side(&position), position.lots.unsigned_abs());
        let equity = self.ledger.standing(&self.markets, account).equity;
        let market = &self.markets[position.market];
        let maintenance = i128::from(market.maintenance);
        let bearable = (equity + self.totals.insurance).div_euclid(lots.into()).min(maintenance);
        let limit = market.worse_by(side, bearable.div_euclid(market.tick_value.into()));
        let self_trade = SelfTrade::CancelResting;
        let taker =
            Taker { account, position: slot, order: None, market: market.id, side, limit, lots, self_trade };
        let reach = self.plan(&taker, *steps);
        self.carry_out(&taker);
        *steps -= reach.orders_met;

        let equity = self.ledger.standing(&self.markets, account).equity;
        self.insure(account, -(i128::from(reach.lots) * maintenance / 2).min(equity.max(0)));
    }

    /// Closes all of the account's positions against the most profitable opposite ones, at prices moved
    /// from the marks by the one fraction that makes up `deficit`.
    fn deleverage(&mut self, account: AccountId, deficit: i128, steps: &mut usize) {
        let positions: Vec<(Slot, Position)> =
            self.ledger.open_positions(account).map(|(slot, position)| (slot, *position)).collect();
        let value = |(_, position): &(Slot, Position)| {
            let market = &self.markets[position.market];
            i128::from(position.lots.abs()) * market.lot_value(market.mark)
        };
        let value: i128 = positions.iter().map(value).sum();
        for (slot, position) in positions {
            let (market, side) = (&self.markets[position.market], closing_side(&position));
            let shift_ppm = div_up(deficit.min(value) * MILLION, value);
            let price = market.worse_by(side, -div_up(i128::from(market.mark.0) * shift_ppm, MILLION));
            let market = market.id;
            while *steps > 0 && self.ledger.positions[slot].lots != 0 {
                let other = self.ledger.watch.most_profitable(market, side).expect("longs equal shorts");
                let other_slot = self.ledger.position(other, market);
                let held = |slot: Slot| self.ledger.positions[slot].lots.unsigned_abs();
                let size = Size(held(slot).min(held(other_slot)).try_into().unwrap_or(u32::MAX));
                let party = |account| Party { account, order: None, fee: Money(0) };
                let fill = Fill {
                    market,
                    price,
                    size,
                    taker_side: side,
                    maker: party(other),
                    taker: party(account),
                };
                self.settle(fill, other_slot, slot);
                *steps -= 1;
            }
        }
    }

    /// Pays from the insurance fund, or into it if `amount` is negative.
    fn insure(&mut self, account: AccountId, amount: i128) {
        if amount != 0 {
            self.totals.insurance -= amount;
            self.ledger.credit(&self.markets, account, amount);
            self.block.record(&Record::Insurance { account, amount: Money(amount) });
        }
    }
}
