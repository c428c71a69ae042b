//! How rules 2 doubted profit and shared out a deficit. Only their blocks run this.
//!
//! They had no settled values. A market kept the range of its marks since it last had no bankrupt holder, and a deficit was
//! split by each position's loss within that range, and beyond that by value. Profit was in doubt only while a bankrupt
//! account waited in a market that could not liquidate, and an account's triggers left it out.

use std::collections::BTreeSet;

use tidewater_types::{AccountId, Side};

use super::deleveraging::part_of;
use super::{Part, Turn};
use crate::Engine;
use crate::account::Standing;
use crate::distress::Rank;
use crate::doubt::Basis;
use crate::market::Market;
use crate::oracle::Range;
use crate::store::Slot;

/// Through how many markets a doubt spread in one block.
const DOUBT_PASSES: usize = 3;

/// What a position counts for when its account's deficit is shared out, or the sum over several.
#[derive(Clone, Copy, Default)]
struct Blame {
    recent_loss: i128,
    value: i128,
}

impl Blame {
    fn share(self, of: Self, deficit: i128) -> i128 {
        match deficit - of.recent_loss {
            _ if deficit <= 0 => 0,
            ..=0 => part_of(deficit, self.recent_loss, of.recent_loss),
            beyond => self.recent_loss + part_of(beyond, self.value, of.value),
        }
    }
}

impl Market {
    /// What is in doubt of one lot held on `side`: its gain since its worst recent mark. It is 0 under newer rules.
    #[inline]
    pub fn doubt_v2(&self, side: Side) -> i128 {
        match self.basis {
            Basis::RecentMarks(sides) if sides[side as usize] => self.recent_loss(side.opposite()),
            _ => 0,
        }
    }

    /// What a lot held on `side` has lost since its best recent mark.
    fn recent_loss(&self, side: Side) -> i128 {
        let Range { low, high } = self.prices.recent;
        (self.lot_value(if side == Side::Buy { high } else { low }) - self.worth()).abs()
    }
}

impl Engine {
    pub(super) fn liquidate_v2(&mut self, budget: usize) {
        let mut found = self.find_distressed(budget);
        for _ in 0..DOUBT_PASSES {
            if !self.update_doubts() {
                break;
            }
            let earlier: BTreeSet<Rank> = std::mem::replace(&mut found, self.find_distressed(budget));
            let rank_now = |&(_, account): &Rank| Some((self.ledger.accounts[account.0].distress?, account));
            found.extend(earlier.iter().filter_map(rank_now));
        }
        self.take_turns_to_close(found.into_iter().map(|rank| rank.1).collect(), budget);
        for id in self.markets.ids() {
            let (market, index) = (&self.markets[id], &mut self.ledger.risk_index);
            let is_unsettled =
                [Side::Buy, Side::Sell].into_iter().any(|side| index.may_hold_bankrupt_on(market, side));
            if is_unsettled != market.is_unsettled || !is_unsettled && market.prices.recent.width() > 0 {
                self.markets.change(id, |market| {
                    market.is_unsettled = is_unsettled;
                    if !is_unsettled {
                        market.prices.recent = Range::at(market.mark);
                    }
                });
            }
        }
    }

    /// Says whether any changed.
    fn update_doubts(&mut self) -> bool {
        let mut doubts = Vec::new();
        for id in self.markets.ids() {
            let (market, risk_index) = (&self.markets[id], &mut self.ledger.risk_index);
            let mut sides = [false; 2];
            for side in [Side::Buy, Side::Sell] {
                sides[side as usize] = risk_index.may_hold_bankrupt_on(market, side.opposite());
            }
            doubts.push((id, sides));
        }
        let is_waiting = doubts.iter().any(|&(id, sides)| sides.contains(&true) && !self.liquidates_in(id));
        let mut has_changed = false;
        for (id, sides) in doubts {
            let basis = Basis::RecentMarks(sides.map(|is_in_doubt| is_in_doubt && is_waiting));
            if self.markets[id].basis != basis {
                self.markets.change(id, |market| market.basis = basis);
                has_changed = true;
            }
        }
        has_changed
    }

    /// Without the doubtful profit of positions that have to wait, which can't pay for closing the others.
    pub(super) fn closing_standing_v2(&mut self, account: AccountId) -> Standing {
        let standing = self.standing(account);
        self.ledger.without_doubt(&self.markets, account, standing, |market| !self.liquidates_in(market))
    }

    pub(super) fn close_bankrupt_v2(&mut self, turn: &mut Turn, open: &[Slot], closable: &[Slot]) {
        let (mut all, mut doubted_swing) = (Blame::default(), 0);
        for &slot in open {
            let (mut own, position) = (self.blame(slot), &self.ledger.positions[slot]);
            let doubt = self.markets[position.market].doubt(position.lots);
            if doubt > 0 && !self.liquidates_in(position.market) {
                doubted_swing += doubt + std::mem::take(&mut own.recent_loss);
            }
            all = Blame { recent_loss: all.recent_loss + own.recent_loss, value: all.value + own.value };
        }
        let left_to_wait =
            (-self.closing_standing_v2(turn.account).equity - all.recent_loss).clamp(0, doubted_swing);
        for &slot in closable {
            let (own, equity) = (self.blame(slot), self.closing_standing_v2(turn.account).equity);
            if !self.make_up(turn, Part::all(slot), own.share(all, -equity - left_to_wait)) {
                return;
            }
            all = Blame { recent_loss: all.recent_loss - own.recent_loss, value: all.value - own.value };
        }
    }

    fn blame(&self, slot: Slot) -> Blame {
        let position = &self.ledger.positions[slot];
        let (market, lots) = (&self.markets[position.market], i128::from(position.lots.abs()));
        let recent_loss = lots * market.recent_loss(position.closing_side().opposite());
        Blame { recent_loss, value: lots * market.worth() }
    }
}
