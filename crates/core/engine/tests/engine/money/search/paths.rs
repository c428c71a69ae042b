//! Halts in which prices step and wobble, among accounts that are hedged in chains and rings.

use rand::prelude::*;
use tidewater_types::action::Operation;
use tidewater_types::*;

use super::scenarios::MAIN;
use super::{FEW, Search, Verdict, ensure};
use crate::desk::Trader;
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

    /// All halted markets swing at will, and then the main one wobbles. Unless `is_direct`: then they reach the same
    /// prices in one jump. Returns what each account and the fund are left with.
    fn take_a_path(&mut self, is_direct: bool) -> Result<Vec<i128>, &'static str> {
        (self.halvings, self.is_quoting, self.is_exposed) = (0, false, true);
        self.venue.engine.halve_budgets(0);
        self.watch.longest_delay = 1;
        self.cover_main()?;
        self.lean_on_main()?;
        self.entangle()?;
        HALTED.into_iter().for_each(|market| self.venue.operate(Operation::Halt { market }));
        let (usual, mut path) = (self.pick(&[7_000, 9_000]), Vec::new());
        for _ in 0..self.rng.random_range(1..5) {
            path.push(HALTED.map(|_| self.pick(&[usual, usual, usual, usual, 9_500, START, 11_000])));
        }
        let mut last = path[path.len() - 1];
        last[usize::from(SIDE.0)] = self.pick(&[last[usize::from(SIDE.0)], START]);
        let (mut wobble, by) = (last, self.pick(&[-30, 30, 80]));
        wobble[usize::from(MAIN.0)] = last[usize::from(MAIN.0)].strict_add_signed(by);
        path.extend([last, wobble].repeat(6).into_iter().chain([last]));
        for (at, prices) in path.iter().enumerate() {
            if !is_direct || at == path.len() - 1 {
                self.prices.iter_mut().zip(prices).for_each(|(it, &price)| it.0 = price);
            }
            self.go_to(OPEN, prices[usize::from(MAIN.0)] - 300)?;
        }
        self.finish()?;
        let equities = self.watch.accounts().map(|it| self.watch.equity(it));
        Ok(equities.chain([self.watch.audit.insurance.0]).collect())
    }

    /// Both must end alike to the last unit.
    pub(super) fn run_paths_in_a_halt(&mut self) -> Verdict {
        let direct = Self::new(&FEW, self.seed).take_a_path(true)?;
        ensure(direct == self.take_a_path(false)?, "the path of prices decides who pays")
    }
}
