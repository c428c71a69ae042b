//! Closes a bankrupt account's positions, and makes up its deficit from the profit that its losses would have paid.
//!
//! No price here is beyond a market's settled value, so no step breaks the rule in `doubt`. That holds in whatever order
//! accounts take their turns, and wherever a turn ends.

use std::collections::BTreeSet;

use tidewater_types::balance::FillKind;
use tidewater_types::{AccountId, Side};

use super::Turn;
use crate::Engine;
use crate::doubt::Basis;
use crate::fills::ForcedPrice;
use crate::ledger::Ledger;
use crate::limits::{MAX_MATCHES, MAX_OWN_ACCOUNTS};
use crate::market::{BILLION, MILLION, Market, div_up};
use crate::store::Slot;

/// `own / all` of `amount`, rounded up.
pub fn part_of(amount: i128, own: i128, all: i128) -> i128 {
    div_up(amount * div_up(own * MILLION, all), MILLION)
}

impl Market {
    /// Where a lot that is closed on `side` gains `relief` over the mark, rounded up to a tick or to the settled value.
    fn price_to_gain(&self, side: Side, relief: i128) -> ForcedPrice {
        let tick = i128::from(self.tick_value);
        let Basis::Settled(_) = self.basis else {
            return ForcedPrice::At(self.worse_by(side, -div_up(relief, tick)));
        };
        let price =
            self.worse_by(side, -div_up(relief, tick).min(self.unsettled_move().abs() / BILLION / tick));
        let is_enough = (self.lot_value(price) - self.worth()).abs() >= relief;
        if is_enough { ForcedPrice::At(price) } else { ForcedPrice::Settled(price) }
    }
}

impl Engine {
    /// Collects the account's profit in doubt, and then closes the rest at prices that make up its deficit. The share of a
    /// market that can't liquidate now waits with its position.
    pub(super) fn close_bankrupt(&mut self, turn: &mut Turn, closable: &[Slot]) {
        let (winning, rest): (Vec<Slot>, Vec<Slot>) =
            closable.iter().partition(|&&slot| self.is_in_doubt(slot));
        if winning.into_iter().all(|slot| self.collect_profit(turn, slot)) {
            self.make_up_each(turn, &rest);
        }
    }

    /// An account that needs profit in a halted or stale market to pay its losses keeps their markets unsettled for as
    /// long. So that a small one cannot, those losses are closed if each market's cover could pay all that it lacks.
    /// Says whether any were.
    pub(super) fn close_covered(&mut self, waiting: BTreeSet<AccountId>, budget: usize) -> bool {
        let mut steps = 0;
        for account in waiting {
            self.pay_all_funding(account);
            let lacking = -self.firm_standing(account).equity;
            let (losing, markets): (Vec<Slot>, Vec<_>) = (self.ledger.open_positions(account))
                .filter(|(_, it)| {
                    self.liquidates_in(it.market) && it.unsettled_loss(&self.markets[it.market]) > 0
                })
                .map(|(slot, it)| (slot, it.market))
                .unzip();
            if lacking > 0 && markets.iter().all(|&market| self.cover(market) >= lacking) {
                let mut bankrupted = BTreeSet::new();
                let mut turn = Turn::new(account, self.budget(MAX_MATCHES), &mut bankrupted);
                self.make_up_each(&mut turn, &losing);
                steps += turn.steps();
            }
            if steps >= budget {
                break;
            }
        }
        steps > 0
    }

    /// The position must be open, and the markets just settled.
    pub(super) fn is_in_doubt(&self, slot: Slot) -> bool {
        let position = &self.ledger.positions[slot];
        self.markets[position.market].winners() == position.side()
    }

    /// What the position's account cannot pay of its loss. An account pays the same part of all its unsettled losses.
    fn unpayable(&mut self, slot: Slot) -> i128 {
        let position = self.ledger.positions[slot];
        let own = position.unsettled_loss(&self.markets[position.market]);
        if own == 0 {
            return 0;
        }
        let deficit = -self.firm_standing(position.account).equity;
        let positions = self.ledger.open_positions(position.account);
        let all = positions.map(|(_, it)| it.unsettled_loss(&self.markets[it.market])).sum();
        part_of(deficit, own, all).clamp(0, own)
    }

    /// Closes a winning position against losers, each at the mark or as near as it can pay. Says whether all of it is.
    fn collect_profit(&mut self, turn: &mut Turn, slot: Slot) -> bool {
        while turn.closings_left > 0 && self.ledger.positions[slot].lots != 0 {
            let other = self.first_opposite(slot);
            self.pay_all_funding(other);
            let losing = self.ledger.position(other, self.ledger.positions[slot].market);
            let unpayable = self.unpayable(losing);
            self.deleverage(turn, slot, other, self.price_to_gain(losing, unpayable));
        }
        self.ledger.positions[slot].lots == 0
    }

    fn make_up_each(&mut self, turn: &mut Turn, slots: &[Slot]) {
        for &slot in slots {
            let deficit = self.unpayable(slot);
            if !self.make_up(turn, slot, deficit) {
                break;
            }
        }
    }

    /// Closes a position so that it gains `deficit` over the mark: from its owner's other accounts, the book, the
    /// market's cover, and last the opposite holders. Says whether all of it is closed.
    pub(super) fn make_up(&mut self, turn: &mut Turn, slot: Slot, deficit: i128) -> bool {
        let deficit = self.net_with_owner(turn, slot, deficit);
        let (position, account) = (self.ledger.positions[slot], turn.account);
        if position.lots == 0 {
            return true;
        }
        let (market, equity) = (position.market, self.standing(account).equity);
        let uncovered = (deficit - self.cover(market)).max(0);
        self.close_on_book(turn, slot, -div_up(uncovered, position.lots.abs().into()));
        let mut deficit = (deficit + equity - self.standing(account).equity).max(0);
        deficit -= self.draw_cover(account, market, deficit);

        if self.ledger.positions[slot].lots == 0 {
            return true;
        }
        let price = self.price_to_gain(slot, deficit);
        while turn.closings_left > 0 && self.ledger.positions[slot].lots != 0 {
            let other = self.first_opposite(slot);
            self.deleverage(turn, slot, other, price);
        }
        self.ledger.positions[slot].lots == 0
    }

    /// An owner can hold both sides in two accounts, and a jump either way would then pay it at others' cost. So its
    /// own opposite positions take their part of the deficit first. Returns what is left of that.
    fn net_with_owner(&mut self, turn: &mut Turn, slot: Slot, deficit: i128) -> i128 {
        let (position, price) = (self.ledger.positions[slot], self.price_to_gain(slot, deficit));
        let owner = self.ledger.owner(turn.account).expect("it has a position");
        let holds = |ledger: &Ledger, account, sign| {
            ledger.positions.by_id((account, position.market)).is_some_and(|it| it.lots.signum() == sign)
        };
        let (sign, equity) = (position.lots.signum(), self.standing(turn.account).equity);
        let accounts = self.registry.accounts(owner).take(MAX_OWN_ACCOUNTS);
        for other in accounts.filter(|&other| holds(&self.ledger, other, -sign)).collect::<Vec<_>>() {
            while turn.closings_left > 0
                && holds(&self.ledger, turn.account, sign)
                && holds(&self.ledger, other, -sign)
            {
                self.deleverage(turn, slot, other, price);
            }
        }
        (deficit + equity - self.standing(turn.account).equity).max(0)
    }

    fn deleverage(&mut self, turn: &mut Turn, slot: Slot, other: AccountId, price: ForcedPrice) {
        turn.closings_left -= 1;
        self.close_against(slot, other, price, FillKind::Liquidation);
        if self.standing(other).equity < 0 {
            turn.bankrupted.insert(other);
        }
    }

    /// The price at which closing the whole position gains `amount` over the mark.
    fn price_to_gain(&self, slot: Slot, amount: i128) -> ForcedPrice {
        let position = &self.ledger.positions[slot];
        let relief = div_up(amount, position.lots.abs().into());
        self.markets[position.market].price_to_gain(position.closing_side(), relief)
    }
}
