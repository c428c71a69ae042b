//! Closes the positions of accounts below maintenance margin: on the book, or else by deleveraging.

use std::collections::BTreeSet;

use tidewater_types::action::SelfTrade;
use tidewater_types::balance::FillKind;
use tidewater_types::block::Removal;
use tidewater_types::seal::Rules;
use tidewater_types::{AccountId, Price};

use crate::Engine;
use crate::account::Standing;
use crate::fences::Scope;
use crate::ledger::Ledger;
use crate::limits::{
    LIQUIDATION_OVERRUN, MAX_MATCHES, MAX_OWN_ACCOUNTS, MESSAGES_PER_STEP, SHORT_TURN_FILLS, SMALL_SWEEP,
};
use crate::market::{MILLION, div_up};
use crate::matching::Taker;
use crate::store::Slot;

/// One account's turn. It has its own limits, so that neither the book nor the account's orders can keep
/// deleveraging from it.
struct Turn<'a> {
    account: AccountId,
    orders_left: usize,
    closings_left: usize,
    /// Accounts that were deleveraged against, and have negative equity.
    bankrupted: &'a mut BTreeSet<AccountId>,
}

/// What a position counts for when its account's deficit is shared out, or the sum over several.
#[derive(Clone, Copy, Default)]
struct Blame {
    recent_loss: i128,
    value: i128,
}

impl Blame {
    /// A deficit goes to the markets that have moved against the account, and only beyond that by value.
    fn share(self, of: Self, deficit: i128) -> i128 {
        let part = |amount: i128, own: i128, all: i128| div_up(amount * div_up(own * MILLION, all), MILLION);
        match deficit - of.recent_loss {
            _ if deficit <= 0 => 0,
            ..=0 => part(deficit, self.recent_loss, of.recent_loss),
            beyond => self.recent_loss + part(beyond, self.value, of.value),
        }
    }
}

impl Engine {
    pub(crate) fn liquidate(&mut self) {
        let budget = self.liquidation_budget();
        let mut accounts: Vec<_> =
            self.find_distressed_and_doubts(budget).into_iter().map(|rank| rank.1).collect();
        let (mut steps, mut served) = (0, BTreeSet::new());
        // Those whom deleveraging bankrupts follow in the same block, before their counterparties can leave.
        while self.is_liquidating() && !accounts.is_empty() {
            let mut bankrupted = BTreeSet::new();
            for account in accounts {
                // Past the budget, each market that has had no turn still gets a short one.
                let markets = self.ledger.open_positions(account).map(|(_, position)| position.market);
                let is_first = markets.filter(|&market| served.insert(market)).count() > 0;
                if steps < LIQUIDATION_OVERRUN * budget {
                    steps += self.liquidate_account(account, MAX_MATCHES, &mut bankrupted);
                } else if is_first {
                    self.liquidate_account(account, SHORT_TURN_FILLS, &mut bankrupted);
                }
            }
            accounts = bankrupted.into_iter().collect();
        }
        for id in self.markets.ids() {
            let market = &self.markets[id];
            let is_unsettled = self.ledger.risk_index.may_hold_bankrupt(market);
            if is_unsettled != market.is_unsettled || !is_unsettled && market.prices.recent().width() > 0 {
                self.markets.change(id, |market| market.set_unsettled(is_unsettled));
            }
        }
        self.settle_delisted();
    }

    fn standing(&mut self, account: AccountId) -> Standing {
        self.ledger.standing(&self.markets, account)
    }

    /// Without the doubtful profit of positions that have to wait, which can't pay for closing the others.
    fn firm_standing(&mut self, account: AccountId) -> Standing {
        let standing = self.standing(account);
        self.ledger.without_doubt(&self.markets, account, standing, |market| !self.liquidates_in(market))
    }

    /// Returns the steps taken. Each leaves a sound state, from which a later block goes on.
    fn liquidate_account(
        &mut self,
        account: AccountId,
        most: usize,
        bankrupted: &mut BTreeSet<AccountId>,
    ) -> usize {
        self.pay_all_funding(account);
        let open: Vec<Slot> = self.ledger.open_positions(account).map(|(slot, _)| slot).collect();
        let closable: Vec<Slot> = open
            .iter()
            .copied()
            .filter(|&slot| self.liquidates_in(self.ledger.positions[slot].market))
            .collect();
        let lots_before = self.ledger.lots_held(account);
        let mut turn = Turn { account, orders_left: most, closings_left: most, bankrupted };
        let (standing, mut swept) = (self.standing(account), 0);
        if standing.slack() < 0 && (open.is_empty() || !closable.is_empty()) {
            swept = self.sweep_all(
                Scope { sender: None, account: Some(account), market: None },
                Removal::Liquidation,
            );
            if self.firm_standing(account).equity < 0 {
                self.close_bankrupt(&mut turn, &open, &closable);
            } else {
                closable.iter().for_each(|&slot| self.reduce_solvent(&mut turn, slot));
            }
        }
        self.ledger.liquidations += u64::from(self.ledger.lots_held(account) < lots_before);
        let positions = self.ledger.review(&self.markets, account);
        positions + swept.min(SMALL_SWEEP as usize) / MESSAGES_PER_STEP + 2 * most
            - turn.orders_left
            - turn.closings_left
    }

    /// Each lot may lose its own share of equity, to the book and the penalty together. So the fund never
    /// pays for a bad price on the book, and what is left is no nearer to bankruptcy.
    fn reduce_solvent(&mut self, turn: &mut Turn, slot: Slot) {
        let (before, market) = (self.standing(turn.account), self.ledger.positions[slot].market);
        if before.slack() < 0 {
            let maintenance = i128::from(self.markets[market].maintenance);
            let share = self.firm_standing(turn.account).share_of_equity(maintenance);
            let closed = self.close_on_book(turn, slot, share);
            let left = closed * share + self.standing(turn.account).equity - before.equity;
            self.charge_penalty(turn.account, market, left.min(closed * maintenance / 2));
        }
    }

    /// Closes each position at a price that makes up its market's share of the deficit. The share of a
    /// market that can't liquidate now waits with its position.
    fn close_bankrupt(&mut self, turn: &mut Turn, open: &[Slot], closable: &[Slot]) {
        let (mut all, mut doubted_swing) = (Blame::default(), 0);
        for &slot in open {
            let (mut own, position) = (self.blame(slot), &self.ledger.positions[slot]);
            let doubt = position.doubt(&self.markets[position.market]);
            // Its fall may be from a profit that was never real, so it answers only for what the others can't.
            if doubt > 0 && !self.liquidates_in(position.market) {
                doubted_swing += doubt + std::mem::take(&mut own.recent_loss);
            }
            all = Blame { recent_loss: all.recent_loss + own.recent_loss, value: all.value + own.value };
        }
        let left_to_wait =
            (-self.firm_standing(turn.account).equity - all.recent_loss).clamp(0, doubted_swing);
        for &slot in closable {
            let (own, equity) = (self.blame(slot), self.firm_standing(turn.account).equity);
            self.make_up(turn, slot, own.share(all, -equity - left_to_wait));
            all = Blame { recent_loss: all.recent_loss - own.recent_loss, value: all.value - own.value };
            if self.ledger.positions[slot].lots != 0 {
                return;
            }
        }
        if open.len() == closable.len() {
            let deficit = -self.standing(turn.account).equity;
            self.draw_reserve(turn.account, deficit.max(0));
        }
    }

    fn blame(&self, slot: Slot) -> Blame {
        let position = &self.ledger.positions[slot];
        let (market, lots) = (&self.markets[position.market], i128::from(position.lots.abs()));
        let recent_loss = lots * market.recent_loss(position.closing_side().opposite());
        Blame { recent_loss, value: lots * market.worth() }
    }

    /// Closes a position so that it gains `deficit` over the mark: from its owner's other accounts, the book, the
    /// market's cover, and last the opposite holders.
    fn make_up(&mut self, turn: &mut Turn, slot: Slot, deficit: i128) {
        let deficit = self.net_with_owner(turn, slot, deficit);
        let (position, account) = (self.ledger.positions[slot], turn.account);
        if position.lots == 0 {
            return;
        }
        let (market, equity) = (position.market, self.standing(account).equity);
        let uncovered = (deficit - self.cover(market)).max(0);
        self.close_on_book(turn, slot, -div_up(uncovered, position.lots.abs().into()));
        let mut deficit = (deficit + equity - self.standing(account).equity).max(0);
        deficit -= self.draw_cover(account, market, deficit);

        if self.ledger.positions[slot].lots == 0 {
            return;
        }
        let price = self.price_to_gain(slot, deficit);
        while turn.closings_left > 0 && self.ledger.positions[slot].lots != 0 {
            turn.closings_left -= 1;
            let other = self.close_by_force(slot, price, FillKind::Liquidation);
            if self.standing(other).equity < 0 {
                turn.bankrupted.insert(other);
            }
        }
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
                turn.closings_left -= 1;
                self.close_against(slot, other, price, FillKind::Liquidation);
                if self.standing(other).equity < 0 {
                    turn.bankrupted.insert(other);
                }
            }
        }
        (deficit + equity - self.standing(turn.account).equity).max(0)
    }

    /// The price at which closing the whole position gains `amount` over the mark.
    fn price_to_gain(&self, slot: Slot, amount: i128) -> Price {
        let position = &self.ledger.positions[slot];
        let (market, lots) = (&self.markets[position.market], i128::from(position.lots.abs()));
        market.worse_by(position.closing_side(), -div_up(amount, lots * i128::from(market.tick_value)))
    }

    /// Offers a whole position to the book, for at most `loss` a lot against the mark. Returns the lots closed.
    fn close_on_book(&mut self, turn: &mut Turn, slot: Slot, loss: i128) -> i128 {
        let position = &self.ledger.positions[slot];
        let (market, side) = (&self.markets[position.market], position.closing_side());
        if market.delisted {
            return 0;
        }
        let taker = Taker {
            account: turn.account,
            position: slot,
            order: None,
            market: market.id,
            side,
            limit: market.worse_by(side, loss.div_euclid(market.tick_value.into())),
            lots: position.lots.unsigned_abs(),
            self_trade: SelfTrade::CancelResting,
        };
        let reach = self.plan(&taker, turn.orders_left);
        self.carry_out(&taker);
        if self.rules >= Rules::V3 {
            self.follow_trades();
        }
        turn.orders_left -= reach.orders_met;
        reach.lots.into()
    }
}
