//! Halts in which prices step and wobble, among accounts that are hedged in chains and rings.

use rand::prelude::*;
use tidewater_types::action::Operation;
use tidewater_types::*;

use super::scenarios::MAIN;
use super::{Search, Verdict, ensure};
use crate::desk::Trader;
use crate::money::invariants::TICK_VALUE;
use crate::venue::{DOLLAR, audit};

/// The main one has the cover.
const HALTED: [MarketId; 4] = [MarketId(0), MAIN, MarketId(2), SIDE];
/// One of the gang holds it against the outsider.
const SIDE: MarketId = MarketId(3);
const OPEN: MarketId = MarketId(4);
const START: u32 = 10_000;

impl Search {
    fn go_to(&mut self, market: MarketId, cents: u32) -> Verdict {
        self.prices[usize::from(market.0)].0 = cents;
        self.let_prices_act()
    }

    /// The two accounts that have one owner.
    fn twins(&self) -> Vec<Trader> {
        let is_twin = |it: &Trader| self.gang.iter().filter(|other| other.0 == it.0).count() == 2;
        self.gang.iter().copied().filter(is_twin).collect()
    }

    /// What is pledged to them in the main market: by the cover, and by each other.
    fn pledged_to_twins(&self) -> [i128; 2] {
        let twins = self.twins();
        let is_twin = |account| twins.iter().any(|it| it.1 == account);
        [None, Some(true)].map(|backer| {
            let theirs = self.watch.pledges.iter().filter(|it| it.0.market == MAIN && is_twin(it.0.debtor));
            theirs.filter(|it| it.0.backer.map(is_twin) == backer).map(|it| it.1).sum()
        })
    }

    /// Random pairs and rings, and an owner on both sides of the main market.
    fn entangle(&mut self) -> Verdict {
        let twins = self.twins();
        let lots = self.pick(&[1, 1, 2_000, 3_500]);
        self.cross(MAIN, [twins[0], twins[1]], lots, 0)?;
        self.cross(MAIN, [twins[0], self.outsider], lots / 3 + 1, 0)?;
        let (trader, lots) = (self.pick(&self.gang.clone()), self.pick(&[-1_000, 1_000]));
        self.cross(SIDE, [trader, self.outsider], lots, 0)?;
        for _ in 0..self.rng.random_range(1..7) {
            let (lots, length) = (self.pick(&[3, 1_000, 1_500, 2_400]), self.pick(&[1, 1, 2, 3]));
            let mut markets = HALTED[..3].to_vec();
            markets.shuffle(&mut self.rng);
            self.gang.shuffle(&mut self.rng);
            for (link, &market) in markets.iter().enumerate().take(length) {
                self.cross(market, [self.gang[link], self.gang[(link + 1) % length.max(2)]], lots, 0)?;
            }
        }
        Ok(())
    }

    /// Adds an account that is short one lot of the main market, and needs that profit for one of the open market.
    fn lean_on_main(&mut self) -> Verdict {
        let trader = (self.venue.open(6 * DOLLAR).0, AccountId(self.watch.audit.accounts.len() as u32));
        self.venue.seal();
        self.watch.audit = audit(&self.venue.engine);
        for (market, lots) in [(OPEN, 1), (MAIN, -1)] {
            // A trade in pieces may come to nothing.
            while self.watch.lots(trader.1, market) == 0 {
                self.cross(market, [trader, self.outsider], lots, 0)?;
            }
        }
        Ok(())
    }

    /// After one jump from the start, a market would bear no more of a deficit than the debtor has lost in it.
    fn check_against_one_jump(&self) -> Verdict {
        let pledged: i128 = self.watch.pledges.iter().filter(|it| it.0.market == SIDE).map(|it| it.1).sum();
        let rise = (i128::from(self.watch.mark(SIDE).0) - i128::from(START)) * TICK_VALUE;
        let lost = i128::from(self.watch.lots(self.outsider.1, SIDE)) * rise;
        // The account that leans on the main market has spent its profit.
        ensure(pledged <= lost.max(0) + 40 * DOLLAR, "a market bears more than was lost there in its halt")
    }

    /// The side market moves alone and while all are settled, and the others fall in steps. Or all `swing` at will.
    pub(super) fn run_paths_in_a_halt(&mut self, swing: bool) -> Verdict {
        (self.halvings, self.is_quoting, self.is_exposed) = (0, false, true);
        self.venue.engine.halve_budgets(0);
        self.cover_main()?;
        self.lean_on_main()?;
        self.entangle()?;
        HALTED.into_iter().for_each(|market| self.venue.operate(Operation::Halt { market }));
        let usual = self.pick(&[7_000, 9_000]);
        for _ in 0..self.rng.random_range(1..5) {
            let [side, prices @ ..] =
                [(); 4].map(|()| self.pick(&[usual, usual, usual, usual, 9_500, START, 11_000]));
            if swing {
                self.prices[usize::from(SIDE.0)].0 = side;
            } else if !self.watch.holds_back() {
                self.go_to(SIDE, side)?;
            }
            for (it, price) in self.prices.iter_mut().zip(prices) {
                it.0 = if swing { price } else { price.min(it.0) };
            }
            self.go_to(OPEN, self.prices[usize::from(MAIN.0)].0 - 300)?;
        }
        if self.rng.random() && (swing || !self.watch.holds_back()) {
            self.go_to(SIDE, START)?;
        }
        self.check_open_markets()?;
        self.check_against_one_jump()?;

        let (rest, by) = (self.watch.mark(MAIN).0, self.pick(&[-30, 30, 80]));
        let mut pledged = Vec::new();
        for cents in [rest.strict_add_signed(by), rest].repeat(6) {
            self.go_to(MAIN, cents)?;
            pledged.push(self.pledged_to_twins());
        }
        let ([cover, own], [later_cover, later_own]) = (pledged[5], pledged[11]);
        let has_passed = (later_cover - cover).min(own - later_own) > DOLLAR;
        ensure(!has_passed, "each wobble moves more of an owner's pledge to the cover")?;
        self.finish()
    }
}
