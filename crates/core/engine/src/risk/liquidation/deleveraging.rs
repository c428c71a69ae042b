//! Closes a bankrupt account's positions, and makes up its deficit from the profit that its losses would have paid.
//!
//! Only a deficit at the marks of the markets that are not frozen is made up. No price is beyond a market's settled value, and profit in doubt neither pays
//! for closing a lot nor is collected. So no step breaks the rule in `doubt`, in whatever order accounts take their turns,
//! and wherever a turn ends.

use std::cmp::Reverse;
use std::iter::repeat;

use tidewater_types::balance::FillKind;
use tidewater_types::{AccountId, MarketId, Side};

use super::{Part, Sequel, Turn};
use crate::accounts::Pool;
use crate::limits::MAX_MATCHES;
use crate::markets::{BILLION, Basis, MILLION, Market, div_up};
use crate::risk::RiskPass;
use crate::risk::forced::ForcedPrice;
use crate::store::{Slot, Tally};

/// `own / all` of `amount`, rounded up.
pub fn part_of(amount: i128, own: i128, all: i128) -> i128 {
    div_up(amount * div_up(own * MILLION, all), MILLION)
}

impl Market {
    /// The settled value, for a loser's lot that is closed on `side`.
    pub(super) fn settled_price(&self, side: Side) -> ForcedPrice {
        self.price_to_gain(side, div_up(self.unsettled_move().abs(), BILLION))
    }

    /// Where a lot that is closed on `side` gains `relief` over the mark, rounded up to a tick or to the settled value.
    fn price_to_gain(&self, side: Side, relief: i128) -> ForcedPrice {
        let tick = i128::from(self.tick_value);
        let Basis::Settled(_) = self.basis else {
            return ForcedPrice::At(self.worse_by(side, -div_up(relief, tick)));
        };
        let (ticks, most) = (div_up(relief, tick), self.unsettled_move().abs() / BILLION / tick);
        let price = self.worse_by(side, -ticks.min(most));
        match relief - (self.lot_value(price) - self.worth()).abs() {
            ..=0 => ForcedPrice::At(price),
            rest if ticks <= most => ForcedPrice::Beyond(price, rest),
            _ => ForcedPrice::Settled(price),
        }
    }
}

impl RiskPass<'_> {
    /// Makes up the deficit from each position by what it has lost. The share of a market that has only just reopened
    /// waits with its position. Positions that have lost only to spent accounts make up what the others could not.
    pub(super) fn close_bankrupt(&mut self, turn: &mut Turn, mut closable: Vec<Slot>) {
        let pool = turn.pool;
        if self.has_doubt(pool) {
            turn.sequel.unfinished.insert(pool);
            if !turn.is_in_large_ring() {
                self.note_cut(turn);
            }
            // Positions may stay open, so a turn that is cut short must not always be spent on a small one.
            closable.sort_by_key(|&slot| Reverse(self.loss_of(slot)));
        }
        let dead_ends = Vec::from_iter(closable.extract_if(.., |&mut slot| {
            let crowd = turn.sequel.crowd.as_mut().filter(|_| turn.is_back);
            self.is_dead_end(slot, &turn.spent)
                || self.outsiders(crowd, slot).is_some_and(|it| it.total() == 0)
        }));
        let mut all: i128 = self.accounts.positions_in(pool).map(|(slot, _)| self.loss_of(slot)).sum();
        let spared: i128 = dead_ends.iter().map(|&slot| self.loss_of(slot)).sum();
        for (slot, spared) in
            closable.into_iter().zip(repeat(spared)).chain(dead_ends.into_iter().zip(repeat(0)))
        {
            let (own, deficit) = (self.loss_of(slot), -self.frozen_equity(pool));
            let is_done = match own {
                0 => self.is_in_doubt(slot) || self.make_up(turn, Part::all(slot), 0),
                _ => self.close_loss(turn, slot, part_of(deficit, own, all - spared).clamp(0, own)),
            };
            if !is_done {
                break;
            }
            all -= own;
        }
    }

    /// Makes up `deficit` with as many lots as the account can pay for at the settled values. With no profit in doubt,
    /// that is all of them. Says whether the turn allowed it.
    fn close_loss(&mut self, turn: &mut Turn, slot: Slot, deficit: i128) -> bool {
        let (position, equity) = (self.accounts.positions()[slot], self.standing(turn.pool).equity);
        let (market, held) = (&self.markets[position.market], position.lots.unsigned_abs());
        let (own, moved) = (self.loss_of(slot), market.unsettled_move().abs());
        let means = deficit + self.settled_equity(turn.pool, |_| true).max(0);
        let kept = if means >= own { 0 } else { held - (means * BILLION / moved) as u64 };
        let most = own + market.unsettled_gain(position.lots.signum() * kept as i64);
        let settled = market.settled_price(position.closing_side());
        if deficit > 0 && self.has_doubt_in_closed_ring(turn) {
            return self.close_by_force(turn, Part::all(slot), settled);
        }
        if !self.make_up(turn, Part { slot, kept }, deficit.min(most)) {
            return false;
        }
        // What is left is less than one lot has lost, and only its settled value costs the account nothing.
        let left = deficit + equity - self.standing(turn.pool).equity;
        if kept > 0 && left > 0 && self.draw_cover(turn.pool, position.market, left) < left {
            return self.close_by_force(turn, Part { slot, kept: kept - 1 }, settled);
        }
        true
    }

    /// Closes at the mark what the unfinished accounts still hold in the markets that have since been settled.
    pub(super) fn finish_closing(&mut self, budget: usize, sequel: &mut Sequel) {
        let mut steps = 0;
        for pool in std::mem::take(&mut sequel.unfinished) {
            let is_free = |market| self.liquidates_in(market) && !self.markets[market].is_unsettled;
            let positions = self.accounts.positions_in(pool).filter(|(_, it)| is_free(it.market));
            let mut turn = Turn::new(pool, self.budget(MAX_MATCHES), sequel);
            for slot in Vec::from_iter(positions.map(|(slot, _)| slot)) {
                self.make_up(&mut turn, Part::all(slot), 0);
            }
            steps += turn.steps() + self.accounts.review(self.markets, pool);
            if steps >= budget {
                break;
            }
        }
    }

    pub(super) fn loss_of(&self, slot: Slot) -> i128 {
        let position = &self.accounts.positions()[slot];
        position.unsettled_loss(&self.markets[position.market])
    }

    pub(super) fn has_doubt(&self, pool: Pool) -> bool {
        self.accounts.positions_in(pool).any(|(slot, _)| self.is_in_doubt(slot))
    }

    /// The position must be open, and the markets just settled.
    pub(super) fn is_in_doubt(&self, slot: Slot) -> bool {
        let position = &self.accounts.positions()[slot];
        self.markets[position.market].winners() == position.side()
    }

    /// Closes lots so that they gain `deficit` over the mark: from their owner's other accounts, the book, the market's
    /// cover, and last the opposite holders. Says whether the turn allowed it.
    pub(super) fn make_up(&mut self, turn: &mut Turn, part: Part, deficit: i128) -> bool {
        // The best order must not get a gain that the pool's creditors are denied. So a position that is about to gain stays
        // open, to pay them, and one that must make up a deficit first stays off the book.
        let may_gain = self.may_gain(&self.accounts.positions()[part.slot]);
        if self.lots_in(part) == 0 || may_gain && self.loss_of(part.slot) == 0 {
            return true;
        }
        let deficit = self.net_with_owner(turn, part, deficit);
        let (lots, pool) = (self.lots_in(part), turn.pool);
        if lots == 0 {
            return true;
        }
        let (market, equity) = (self.accounts.positions()[part.slot].market, self.standing(pool).equity);
        let uncovered = (deficit - self.accounts.treasury().cover(market)).max(0);
        if !may_gain {
            self.close_on_book(turn, part, -div_up(uncovered, lots.into()), None);
        }
        let mut deficit = (deficit + equity - self.standing(pool).equity).max(0);
        deficit -= self.draw_cover(pool, market, deficit);
        self.lots_in(part) == 0 || self.close_by_force(turn, part, self.price_to_gain(part, deficit))
    }

    /// Pays what the market's cover allows of `deficit`, and returns that.
    fn draw_cover(&mut self, pool: Pool, market: MarketId, deficit: i128) -> i128 {
        let paid = self.ledger().draw_cover(pool, market, deficit);
        self.note_paid(pool, market, None, paid);
        paid
    }

    /// Deals the lots among the opposite holders, the spent ones last. Says whether all are closed.
    fn close_by_force(&mut self, turn: &mut Turn, part: Part, price: ForcedPrice) -> bool {
        let position = self.accounts.positions()[part.slot];
        let (market, side) = (position.market, position.closing_side());
        if turn.is_in_large_ring() && self.loss_of(part.slot) > 0 {
            // The holders have next to nothing together, so there is nothing to share.
            while turn.closings_left > 0 && self.lots_in(part) > 0 {
                let other = self.accounts.index_mut().first_holder(market, side).expect("longs equal shorts");
                self.deleverage(turn, part, other, price);
            }
            return self.lots_in(part) == 0;
        }
        if turn.closings_left > 0 {
            self.deal_to_outsiders(turn, part, price);
        }
        let spent = Vec::from_iter(self.opposite(part.slot, &turn.spent).map(|it| it.0));
        for passed in [&spent[..], &[]] {
            let (lots, dealer) = (self.lots_in(part), &turn.sequel.dealer);
            if lots == 0 || turn.closings_left == 0 {
                break;
            }
            // A deal is carried out whole, even past the turn's limit, or else it would fall on the lowest accounts.
            let deal = |sizes: &Tally| {
                (dealer.deal(sizes, (turn.pool.account, market), lots, turn.most), lots.min(sizes.total()))
            };
            let (shares, due) = self.accounts.index_mut().with_sizes(market, side, passed, deal);
            self.close_shares(turn, part, shares, price);
            if lots - self.lots_in(part) < due {
                break;
            }
        }
        self.lots_in(part) == 0
    }

    pub(super) fn close_shares(
        &mut self,
        turn: &mut Turn,
        part: Part,
        shares: Vec<(AccountId, u64)>,
        price: ForcedPrice,
    ) {
        let market = self.accounts.positions()[part.slot].market;
        for &(other, _) in &shares {
            self.accounts.prefetch_position(other, market, 0);
            self.accounts.prefetch_account(other);
        }
        shares.iter().for_each(|&(other, _)| self.accounts.prefetch_position(other, market, 1));
        for (other, share) in shares {
            self.deleverage_all(
                turn,
                Part { kept: part.kept + self.lots_in(part) - share, ..part },
                other,
                price,
            );
        }
    }

    /// `other` must hold as many lots.
    pub(super) fn deleverage_all(
        &mut self,
        turn: &mut Turn,
        part: Part,
        other: AccountId,
        price: ForcedPrice,
    ) {
        while self.lots_in(part) > 0 {
            self.deleverage(turn, part, other, price);
        }
    }

    /// An owner can hold both sides in two accounts, and a jump either way would then pay it at others' cost. So its
    /// own opposite positions take their part of the deficit first. Returns what is left of that.
    fn net_with_owner(&mut self, turn: &mut Turn, part: Part, deficit: i128) -> i128 {
        let (position, price) = (self.accounts.positions()[part.slot], self.price_to_gain(part, deficit));
        let owner = self.accounts.owner(turn.pool.account).expect("it has a position");
        let (market, side, equity) =
            (position.market, position.closing_side(), self.standing(turn.pool).equity);
        let others = self.accounts.holders_of(owner, market, side).take(turn.closings_left);
        for other in Vec::from_iter(others) {
            while turn.closings_left > 0
                && self.lots_in(part) > 0
                && self.accounts.position_in(other, market).lots != 0
            {
                self.deleverage(turn, part, other, price);
            }
        }
        (deficit + equity - self.standing(turn.pool).equity).max(0)
    }

    fn deleverage(&mut self, turn: &mut Turn, part: Part, other: AccountId, price: ForcedPrice) {
        turn.closings_left = turn.closings_left.saturating_sub(1);
        let (pool, market) = (turn.pool, self.accounts.positions()[part.slot].market);
        let before = self.standing(pool).equity;
        self.close_against(part.slot, self.lots_in(part), other, price, FillKind::Liquidation);
        let paid = self.standing(pool).equity - before;
        self.note_paid(pool, market, Some(other), paid);
        let other = self.accounts.pool_of(other, market);
        if self.worst_standing(other).equity < 0 {
            turn.sequel.bankrupted.insert(other);
        }
    }

    /// The price at which closing the lots gains `amount` over the mark.
    fn price_to_gain(&self, part: Part, amount: i128) -> ForcedPrice {
        let position = &self.accounts.positions()[part.slot];
        let relief = div_up(amount, self.lots_in(part).into());
        let market = &self.markets[position.market];
        match market.price_to_gain(position.closing_side(), relief) {
            ForcedPrice::At(price) => {
                ForcedPrice::Beyond(price, relief - (market.lot_value(price) - market.worth()).abs())
            }
            price => price,
        }
    }
}
