//! Finds the accounts that are below maintenance margin, with bounded work in each block.
//!
//! No price makes the engine scan accounts. Each position has a liquidation price, set so that its account is safe
//! while no market has passed one. Markets take turns, at least one in eight blocks, and each turn reviews
//! the liquidation price that the mark has passed furthest. That finds a bankrupt account before sound ones whose risk
//! lies in that market alone. Accounts that are sound only through their other positions can come before it.
//!
//! A block has 8,192 steps, less one for every four messages, and at least 1,024. A review is one step and
//! closing a position about three. So an idle venue closes 1,536 bankrupt accounts in a block, and a busy one
//! 192. In its turn an account meets at most 4,096 orders, and begins no deal once it has met as many opposite positions.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{AccountId, MarketId, Side};

use super::RiskPass;
use crate::accounts::{Pool, Rank};
use crate::limits::{BLOCKS_PER_TURN, MAX_LIQUIDATION_STEPS, MESSAGES_PER_STEP, MIN_LIQUIDATION_STEPS};

const FIRST: Pool = Pool { account: AccountId(0), isolated: None };
pub const BANKRUPT: Range<Rank> = (i32::MIN, FIRST)..(0, FIRST);
const SOLVENT: Range<Rank> = BANKRUPT.end..(i32::MAX, FIRST);
/// What closing a position costs, beside the 1 of its review.
const CLOSING_STEPS: usize = 3;

/// Where the search goes on in the next block.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Turns {
    market: MarketId,
    /// Among the accounts that are known to be bankrupt, and the other distressed ones. `None` is the worst.
    retries: [Option<Rank>; 2],
}

impl RiskPass<'_> {
    /// Liquidation gets the work that the block's messages leave.
    pub(super) fn liquidation_budget(&self, messages: usize) -> usize {
        self.budget(
            MAX_LIQUIDATION_STEPS.saturating_sub(messages / MESSAGES_PER_STEP).max(MIN_LIQUIDATION_STEPS),
        )
    }

    /// As many as `budget` allows to close. Each source has a part of it that the others can't use up.
    pub(super) fn find_distressed(&mut self, budget: usize) -> BTreeSet<Rank> {
        let mut found = BTreeSet::new();
        let most = (budget * 3 / 4).max(1);
        let mut steps = self.review_markets(most, &mut found)
            + self.review_again(0, BANKRUPT, self.budget(MIN_LIQUIDATION_STEPS / 8), &mut found);
        steps +=
            self.review_again(1, SOLVENT, budget.saturating_sub(steps).max(budget / 8).max(1), &mut found);
        // No liquidation price says when a bankrupt pool recovers, and until that is seen it keeps its markets unsettled.
        if steps < most {
            self.review_again(0, BANKRUPT, most - steps, &mut found);
        }
        found
    }

    /// Returns the steps that it took, and that closing the account will take.
    fn review_into(&mut self, pool: Pool, found: &mut BTreeSet<Rank>) -> usize {
        let positions = self.accounts.review(self.markets, pool);
        let distress = self.accounts.distress(pool);
        let is_new = distress.is_some_and(|ratio| found.insert((ratio, pool)));
        positions * if is_new { 1 + CLOSING_STEPS } else { 1 }
    }

    /// The sides of markets take turns. A turn reviews the worst of the holders that are known to be bankrupt and
    /// can be closed, or else the one whose liquidation price the mark has passed furthest.
    fn review_markets(&mut self, budget: usize, found: &mut BTreeSet<Rank>) -> usize {
        let mut turns = VecDeque::new();
        for market in self.markets.ids() {
            let has_bankrupt = self.markets[market].is_unsettled && self.liquidates_in(market);
            for side in [Side::Buy, Side::Sell] {
                if has_bankrupt
                    || self.accounts.index_mut().most_exposed(&self.markets[market], side).is_some()
                {
                    turns.push_back((market, side, Vec::new()));
                }
            }
        }
        let each = (budget / turns.len().max(1 + CLOSING_STEPS)).max(1);
        for (market, side, bankrupt) in
            turns.iter_mut().filter(|turn| self.liquidates_in(turn.0)).collect::<Vec<_>>()
        {
            *bankrupt = self.accounts.index_mut().bankrupt(*market, *side, each);
            bankrupt.reverse();
        }
        turns.rotate_left(turns.partition_point(|turn| turn.0 < self.risk.turns.market));

        let (mut owed, mut steps) = (turns.len().div_ceil(BLOCKS_PER_TURN), 0);
        while (owed > 0 || steps < budget)
            && let Some((market, side, mut bankrupt)) = turns.pop_front()
        {
            owed = owed.saturating_sub(1);
            let most_exposed = || self.accounts.index_mut().most_exposed(&self.markets[market], side);
            if let Some(account) = bankrupt.pop().or_else(most_exposed) {
                steps += self.review_into(self.accounts.pool_of(account, market), found);
                turns.push_back((market, side, bankrupt));
            }
        }
        self.risk.turns.market = turns.front().map_or(MarketId(0), |turn| turn.0);
        steps
    }

    /// Goes round the accounts that earlier blocks could not close, so that those that still can't be closed
    /// starve nobody. After a pause it starts from the worst.
    fn review_again(
        &mut self,
        turn: usize,
        ranks: Range<Rank>,
        budget: usize,
        found: &mut BTreeSet<Rank>,
    ) -> usize {
        let from = self.risk.turns.retries[turn].take().unwrap_or(ranks.start);
        let distressed = self.accounts.distressed();
        let round = distressed.range(from..ranks.end).chain(distressed.range(ranks.start..from));
        let waiting: Vec<Rank> =
            round.filter(|rank| !found.contains(rank)).take(budget + 1).copied().collect();
        let mut steps = 0;
        for rank in waiting {
            if steps >= budget {
                self.risk.turns.retries[turn] = self.is_liquidating().then_some(rank);
                break;
            }
            steps += self.review_into(rank.1, found);
        }
        steps
    }
}
