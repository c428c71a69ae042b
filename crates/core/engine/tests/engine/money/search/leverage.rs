//! The search's courses again, with isolated positions, chosen leverages, tiers, reduce-only markets and holders' own fees.

use rand::prelude::*;
use tidewater_types::action::Operation;
use tidewater_types::block::Record;
use tidewater_types::later::Delimited;
use tidewater_types::margin::{LeverageChoice, MarginMove, MarketTiers, Tier};
use tidewater_types::*;

use super::{FEW, Search, Verdict, assert_nothing_found, search};
use crate::desk::Trader;

impl Search {
    pub(super) fn isolate_some(&mut self) {
        let mut positions = Vec::new();
        for &(_, account) in &self.gang {
            positions.extend((0..self.moving).map(|market| (account, MarketId(market))));
        }
        let share = self.pick(&[2, 5, 9]);
        positions.retain(|_| self.rng.random_ratio(share, 10));
        positions.sort();
        self.watch.expect_isolated(&self.venue.engine, positions.clone());
        positions.into_iter().for_each(|it| self.choose(it, true));
    }

    pub(super) fn run_with_leverage(&mut self) -> Verdict {
        self.isolate_some();
        (0..self.pick(&[0, 3, 9])).for_each(|_| self.set_tiers());
        self.block(20)?;
        let courses = [
            Self::run,
            Self::run,
            Self::run,
            Self::run_crashes,
            Self::run_hand_overs,
            Self::run_hedges_in_a_halt,
            Self::run_rings_in_a_halt,
        ];
        self.pick(&courses)(self)
    }

    /// Accounts drift to their maintenance margin over a deep book, while tiers change and markets are halted or delisted.
    pub(super) fn run_to_maintenance(&mut self) -> Verdict {
        self.is_exposed = true;
        (0..5).for_each(|_| self.set_tiers());
        self.block(20)?;
        for trader in self.gang.repeat(3) {
            let (market, percent) =
                (MarketId(self.rng.random_range(0..self.moving)), self.pick(&[10, 50, 90]));
            self.open(market, [trader, self.outsider], percent)?;
        }
        self.is_quoting = true;
        self.block(20)?;
        let trends = Vec::from_iter((0..self.moving).map(|_| self.pick(&[990, 997, 1_000, 1_003, 1_010])));
        for _ in 0..25 {
            self.prices.iter_mut().zip(&trends).for_each(|(it, trend)| it.0 = (it.0 * trend / 1_000).max(10));
            let market = MarketId(self.rng.random_range(0..self.moving));
            match self.rng.random_range(0..4) {
                0 => self.set_tiers(),
                1 => self.disturb(market),
                _ => {}
            }
            self.block(1_100)?;
        }
        self.finish()
    }

    fn trader(&self, account: AccountId) -> Trader {
        *self.gang.iter().find(|it| it.1 == account).unwrap()
    }

    fn choose(&mut self, (account, market): (AccountId, MarketId), isolated: bool) {
        let leverage = self.pick(&[None, None, None, Some(2), Some(10), Some(40)]);
        self.venue
            .send(self.trader(account).0, LeverageChoice { account, market, leverage, isolated }.into());
    }

    fn set_tiers(&mut self) {
        let (market, above) =
            (MarketId(self.rng.random_range(0..self.moving)), self.pick(&[50, 400, 1_200, 9_000]));
        let leverages: &[u16] = self.pick(&[&[][..], &[40], &[40, 25], &[8, 3], &[100, 9, 1]]);
        let tiers =
            (1..).zip(leverages).map(|(place, &max_leverage)| Tier { above: place * above, max_leverage });
        self.venue.operate(MarketTiers { market, tiers: tiers.collect() }.into());
    }

    /// Comes before each block. Most moves of margin are of just as much as seems free.
    pub(super) fn use_leverage(&mut self) {
        let positions = self.watch.pools.positions();
        let Some(&(account, market)) = positions.choose(&mut self.rng) else { return };
        let view = self.venue.engine.margin_view(account);
        let held = view
            .positions
            .iter()
            .filter(|it| it.size != 0)
            .filter_map(|it| Some((it, it.isolated_margin?.0)));
        match (self.rng.random_range(0..40), held.choose(&mut self.rng)) {
            (0..12, Some((it, margin))) => {
                let profit = i128::from(it.size) * i128::from(it.mark.0) * super::TICK_VALUE - it.cost.0;
                let spare = margin.min(margin + profit - it.initial_margin.0);
                let amount = Money(self.pick(&[
                    -spare,
                    -spare,
                    -margin,
                    view.withdrawable.0,
                    view.withdrawable.0 / 9,
                ]));
                self.venue
                    .send(self.trader(account).0, MarginMove { account, market: it.market, amount }.into());
            }
            (12..16, _) => {
                let isolated = self.rng.random_ratio(3, 4);
                self.choose((account, market), isolated);
            }
            (16, _) => self.set_tiers(),
            (18, _) => {
                let rates = fees::FeeRates {
                    maker_fee_ppm: self.pick(&[-50_000, 0]),
                    taker_fee_ppm: self.pick(&[0, 100, 500]),
                };
                self.venue.operate(
                    fees::HolderFees { holder: HolderId(self.trader(account).0.0), rates: Some(rates) }
                        .into(),
                );
            }
            // That would end a halt, which a course may count on.
            (17, _)
                if self.rng.random_ratio(1, 4) && !self.watch.audit.markets[usize::from(market.0)].halted =>
            {
                self.venue.operate(Operation::ReduceOnly(Delimited(market)));
            }
            _ => {}
        }
    }
}

#[test]
fn no_gang_gains_by_isolated_margin_or_tiers() {
    assert_nothing_found(FEW, 2, Search::run_with_leverage);
}

#[test]
fn no_sound_account_is_liquidated() {
    assert_nothing_found(FEW, 4, Search::run_to_maintenance);
}

/// One winner's share is rounded up in all three: the deficit's lots, its last lot, and the rest.
#[test]
fn each_deal_of_one_position_is_in_proportion() {
    assert_eq!(Search::new(&FEW, 1_011_008).run_to_maintenance(), Ok(()));
}

#[test]
fn margin_that_moves_the_wrong_way_is_found() {
    let found = search(&FEW, 100, &|search: &mut Search| {
        search.plant = |records| {
            for record in records {
                if let Record::IsolatedMargin(change) = record {
                    change.0.moved.0 = change.0.moved.0.abs();
                }
            }
        };
        search.run_with_leverage()
    });
    assert!(found.contains_key("an isolated position takes more than its own margin"), "{found:#?}");
}
