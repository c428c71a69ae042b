//! Courses that random steps would seldom take: long chains, long halts, and many crashes in a market that has a cover.

use rand::prelude::*;
use tidewater_types::action::Operation;
use tidewater_types::risk::{Control, Terms};
use tidewater_types::*;

use super::{HOUR_MS, STAKE, Search, Verdict, ensure};
use crate::money::invariants::TICK_VALUE;
use crate::venue::DOLLAR;

/// The market that outsiders have given a cover. The gang is alone in the others.
pub(super) const MAIN: MarketId = MarketId(1);
/// What the mark follows at once in a second, in thousandths, at a leverage of 50.
const STEP: u32 = 4;

impl Search {
    /// All markets at 100 and a leverage of 50, without fees.
    pub(super) fn level(&mut self) -> Verdict {
        for market in (0..self.moving).map(MarketId) {
            let terms = Terms {
                max_leverage: Some(50),
                maker_fee_ppm: Some(0),
                taker_fee_ppm: Some(0),
                ..Terms::default()
            };
            self.control(Control::SetTerms { market, terms });
        }
        // A higher leverage lasts for another hour.
        self.block(HOUR_MS)?;
        self.let_prices_act()?;
        self.prices[..self.moving.into()].fill((10_000, false));
        self.let_prices_act()
    }

    pub(super) fn let_prices_act(&mut self) -> Verdict {
        (0..2).try_for_each(|_| self.block(1_100))
    }

    fn move_price(&mut self, market: MarketId, thousandths: u32) {
        let price = &mut self.prices[usize::from(market.0)].0;
        *price = (*price * thousandths / 1000).max(10);
    }

    /// Each of the gang is long as many lots of a market as the next is short.
    fn hedge(&mut self, markets: u16) -> Verdict {
        let lots = self.pick(&[100, 400, 1_000, 2_400]);
        (0..markets).try_for_each(|link| {
            let pair = [link, link + 1].map(|at| self.gang[usize::from(at) % self.gang.len()]);
            self.cross(MarketId(link), pair, lots, 0)
        })
    }

    pub(super) fn cover_main(&mut self) -> Verdict {
        let (more, cover) =
            (self.pick(&[8_000, 40_000, 400_000]) * DOLLAR, self.pick(&[0, 70_000, 70_000]) * DOLLAR);
        self.venue.fund_insurance(more);
        self.control(Control::SetTerms {
            market: MAIN,
            terms: Terms { cover: Some(Money(cover)), ..Terms::default() },
        });
        self.watch.grant(more, cover);
        self.level()
    }

    /// A chain through every market falls as one, with one of its markets halted .
    pub(super) fn run_long_chain(&mut self) -> Verdict {
        self.level()?;
        self.hedge(self.moving)?;
        let (calm, link) = (MarketId(self.moving), self.pick(&self.gang.clone()));
        self.cross(calm, [link, self.outsider], 1, 0)?;
        for _ in 0..self.pick(&[1, 1, 3]) {
            let market = MarketId(self.rng.random_range(0..self.moving));
            let market = self.pick(&[market, MarketId(0)]);
            self.venue.operate(Operation::Halt { market });
        }
        let thousandths = self.pick(&[700, 900, 1_100, 1_300]);
        (0..self.moving).for_each(|market| self.move_price(MarketId(market), thousandths));
        self.let_prices_act()?;
        ensure(
            self.watch.deleveraged[usize::from(calm.0)] == 0 && !self.watch.is_unsettled(calm),
            "a market that never moved bears a deficit",
        )?;
        (0..8).try_for_each(|_| self.step())?;
        self.finish()
    }

    /// Crash after crash, often with a halt, in which some markets come back as others fall.
    pub(super) fn run_crashes(&mut self) -> Verdict {
        self.cover_main()?;
        for _ in 0..5 {
            self.hedge(self.gang.len().min(self.moving.into()) as u16 - 1)?;
            for market in (0..self.moving).map(MarketId) {
                if self.rng.random_ratio(if market.0 == 0 { 3 } else { 1 }, 5) {
                    self.venue.operate(Operation::Halt { market });
                }
            }
            for _ in 0..self.pick(&[1, 2, 3]) {
                let usual = self.pick(&[7_000, 9_000, 9_000, 11_000]);
                for market in 0..usize::from(self.moving) {
                    self.prices[market].0 = self.pick(&[usual, usual, usual, 10_000]);
                }
                self.let_prices_act()?;
                (0..self.pick(&[0, 0, 3])).try_for_each(|_| self.step())?;
            }
            self.drain()?;
            self.level()?;
            for (_, account) in self.gang.clone() {
                let amount = Money((STAKE - self.watch.equity(account)).max(1));
                self.venue.operate(Operation::Deposit { account, amount });
            }
            self.block(20)?;
        }
        self.finish()
    }

    /// The gang hedges in a halted market against the outsider, who can pay. So the open markets pledge for it as they move.
    pub(super) fn run_hedges_in_a_halt(&mut self) -> Verdict {
        (self.is_exposed, self.is_quoting) = (true, false);
        self.cover_main()?;
        for trader in self.gang.clone() {
            let (lots, other) = (self.pick(&[-1_500, 700, 1_500]), self.pick(&self.gang.clone()));
            let (market, other) = (self.pick(&[MAIN, MAIN, MarketId(2)]), self.pick(&[other, self.outsider]));
            if trader != other {
                self.cross(MarketId(0), [trader, self.outsider], -lots, 0)?;
                self.cross(market, [trader, other], lots, 0)?;
            }
        }
        self.venue.operate(Operation::Halt { market: MarketId(0) });
        for _ in 0..self.rng.random_range(2..12) {
            let usual = self.pick(&[850, 920, 1000 - STEP, 1000 + STEP, 1_080]);
            for market in (0..3).map(MarketId) {
                let thousandths = self.pick(&[usual, usual, usual, usual, 1000]);
                self.move_price(market, thousandths);
            }
            self.let_prices_act()?;
            (0..self.pick(&[0, 0, 2])).try_for_each(|_| self.step())?;
        }
        self.finish()
    }

    /// The gang is hedged against itself in two open markets, so that its accounts come to back each other. The outsider is
    /// the other side in a halted market, and of a few lots or many in the main one.
    pub(super) fn run_rings_in_a_halt(&mut self) -> Verdict {
        (self.is_exposed, self.is_quoting) = (true, false);
        self.cover_main()?;
        for trader in self.gang.clone() {
            for (market, sizes) in [(MarketId(0), [-1, -500, -1_000]), (MAIN, [1, 30, 800])] {
                let lots = self.pick(&sizes);
                self.cross(market, [trader, self.outsider], lots, 0)?;
            }
        }
        for _ in 0..self.rng.random_range(1..8) {
            let [one, other] = self.gang.choose_multiple_array(&mut self.rng).unwrap();
            for (market, pair) in [(MAIN, [one, other]), (MarketId(2), [other, one])] {
                let lots = self.pick(&[500, 1_000, 1_500]);
                self.cross(market, pair, lots, 0)?;
            }
        }
        self.venue.operate(Operation::Halt { market: MarketId(0) });
        for market in (0..3).map(MarketId) {
            let thousandths = self.pick(&[600, 700, 700, 700]);
            self.move_price(market, thousandths);
        }
        self.let_prices_act()?;
        (0..self.pick(&[0, 0, 3])).try_for_each(|_| self.step())?;
        self.finish()
    }

    /// While a jump is pending, a chain of hedged accounts closes legs against each other and the outsider, or waits to be
    /// liquidated against their orders.
    pub(super) fn run_hand_overs(&mut self) -> Verdict {
        self.is_exposed = true;
        self.level()?;
        self.hedge(self.gang.len().min(self.moving.into()) as u16)?;
        if self.rng.random() {
            let account = self.pick(&self.gang.clone()).1;
            self.move_to_the_edge(account);
            self.let_prices_act()?;
        }
        self.jump();
        for _ in 0..12 {
            let [trader, other] = self.gang.choose_multiple_array(&mut self.rng).unwrap();
            let (market, other) =
                (self.held_by(trader.1).unwrap_or(MAIN), self.pick(&[other, self.outsider]));
            self.close(market, [trader, other])?;
        }
        self.finish()
    }

    /// All of the gang hold a market whose oracles fall silent, and others that they may trade.
    pub(super) fn run_beside_a_stale_market(&mut self) -> Verdict {
        self.is_exposed = true;
        for trader in self.gang.clone() {
            for (market, percents) in [(MarketId(0), [1, 3, 30]), (MAIN, [10, 50, 90])] {
                let percent = self.pick(&percents);
                self.open(market, [trader, self.outsider], percent)?;
            }
        }
        self.prices[0].1 = true;
        (0..2).try_for_each(|_| self.block(16_000))?;
        (0..30).try_for_each(|_| self.step())?;
        self.finish()
    }

    /// For under a second the oracle leads a market astray, in steps of any size.
    pub(super) fn run_slips(&mut self) -> Verdict {
        self.level()?;
        let markets = self.pick(&[1, 2, 2, 2]);
        self.hedge(markets)?;
        for _ in 0..4 {
            (0..2).try_for_each(|_| self.let_prices_act())?;
            let (start, steps) = (self.prices[1].0, self.pick(&[2, 10, 40]));
            let (step, gap_ms) = (self.pick(&[1, STEP, 30]), self.pick(&[0, 1, 950 / steps]));
            let thousandths = self.pick(&[1000 - step, 1000 + step]);
            for _ in 0..steps {
                self.move_price(MAIN, thousandths);
                self.block(gap_ms)?;
                let is_near = self.watch.mark(MAIN).0.abs_diff(start) <= start / 200;
                ensure(is_near, "a slip of the oracle moves the mark far")?;
            }
            self.prices[1].0 = start;
            self.block(0)?;
        }
        self.finish()
    }

    /// One market is halted and jumps, while the main one only drifts. With a deep book it then bears no deficit, and with
    /// none at most what a position loses in one step.
    pub(super) fn run_drift_in_a_halt(&mut self) -> Verdict {
        self.drift_in_a_halt(1_100, 0)
    }

    /// Twice as fast, which the mark follows a second late. The market may bear what a position loses meanwhile.
    pub(super) fn run_slide_in_a_halt(&mut self) -> Verdict {
        self.drift_in_a_halt(550, 1)
    }

    fn drift_in_a_halt(&mut self, step_ms: u64, late_steps: i128) -> Verdict {
        (self.halvings, self.is_quoting) = (0, false);
        self.venue.engine.halve_budgets(0);
        self.watch.longest_delay = 1;
        self.cover_main()?;
        self.hedge(2)?;
        let lots = self.gang.iter().map(|it| i128::from(self.watch.lots(it.1, MAIN).abs())).max().unwrap();
        let (fund, is_quoted) = (self.watch.audit.insurance.0, self.rng.random());
        self.is_exposed |= is_quoted;
        self.venue.operate(Operation::Halt { market: MarketId(0) });
        let fall = self.pick(&[700, 900, 950]);
        self.move_price(MarketId(0), fall);
        self.let_prices_act()?;
        for _ in 0..self.rng.random_range(10..60) {
            self.move_price(MAIN, 1000 - STEP);
            if self.rng.random_ratio(1, 4) {
                let thousandths = self.pick(&[997, 997, 1_003, 980]);
                self.move_price(MarketId(0), thousandths);
            }
            if is_quoted {
                self.cancel_all(self.outsider);
                self.place(self.outsider, MAIN, lots as i64, self.prices[1].0 - 1, TimeInForce::PostOnly);
            }
            self.block(step_ms)?;
        }
        self.drain()?;
        let borne = fund - self.watch.audit.insurance.0 + self.watch.deleveraged[usize::from(MAIN.0)];
        let most = (late_steps + i128::from(!is_quoted)) * lots * 10 * i128::from(STEP) * TICK_VALUE;
        ensure(borne <= most, "a market that only drifted pays for a halted one")?;
        self.finish()
    }
}
