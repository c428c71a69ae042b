//! The first settled values, for a venue that leaves rules 2.
//!
//! Those rules kept only the range of each market's recent marks. So this looks for values at which every account is
//! solvent. Each account that is not moves them its way, most where it holds most, until none needs to.

use std::collections::BTreeSet;

use tidewater_types::{AccountId, MarketId};

use super::deleveraging::part_of;
use crate::Engine;
use crate::doubt::Basis;
use crate::limits::MAX_LOT_VALUE;
use crate::market::{BILLION, MILLION, Market, div_up};

/// How often the search reads all accounts, and how many more turns those that moved the values then take among themselves.
/// A pass that finds a new mover is free, once for each market, since a chain of hedged accounts shows one link at a time.
const PASSES: u32 = 16;
const TURNS: usize = 16_384;

/// The least and the most that a lot's settled value may be.
type Bounds = [i128; 2];

#[derive(Clone, Copy)]
struct Attempt<'a> {
    /// By market.
    bounds: &'a [Bounds],
    /// Values only move away from the marks, and just as far as is needed. No account then undoes another's move, so a
    /// chain takes one move for each link.
    is_outward: bool,
    pass: u32,
}

fn recent_marks(market: &Market) -> Bounds {
    let range = market.prices.recent;
    [range.low.min(market.mark), range.high.max(market.mark)].map(|price| market.lot_value(price))
}

fn with_last_funding(market: &Market) -> Bounds {
    let ([low, high], funding) = (recent_marks(market), market.owed(1));
    [(low + funding.min(0).div_euclid(BILLION)).max(1), high + div_up(funding.max(0), BILLION)]
}

/// For a deficit that nothing recent explains, such as one from release 0.1.0.
fn any_price(market: &Market) -> Bounds {
    [market.tick_value.into(), MAX_LOT_VALUE]
}

impl Engine {
    /// Rules 2 forgot a market's recent marks too soon. The prices at which its positions were opened still show where it
    /// has been, and set it apart from one that never moved.
    fn with_entry_prices(&self, mut bounds: Vec<Bounds>) -> Vec<Bounds> {
        for (_, position) in self.ledger.accounts.iter().flat_map(|it| self.ledger.open_positions(it.id)) {
            let ([low, high], entry) =
                (&mut bounds[usize::from(position.market.0)], position.cost / i128::from(position.lots));
            (*low, *high) = (entry.max(1).min(*low), entry.min(MAX_LOT_VALUE).max(*high));
        }
        bounds
    }

    /// If no values are found at which all are solvent, it takes those that left the least debt.
    pub(crate) fn leave_recent_marks(&mut self) {
        let mut best = (i128::MAX, Vec::from_iter(self.markets.table.iter().map(|it| Basis::at(it.worth()))));
        let each = |bounds: fn(&Market) -> Bounds| Vec::from_iter(self.markets.table.iter().map(bounds));
        let near = [each(recent_marks), each(with_last_funding)];
        let stages =
            [&near[..], &near.clone().map(|it| self.with_entry_prices(it)), &[each(any_price)]].concat();
        for (bounds, is_outward) in stages.iter().flat_map(|bounds| [(bounds, true), (bounds, false)]) {
            if best.0 == 0 {
                break;
            }
            self.set_bases(&best.1);
            for (id, &[low, high]) in self.markets.ids().zip(bounds) {
                let basis = Basis::at((self.settled_value(id) / BILLION).clamp(low, high));
                self.markets.change(id, |market| market.basis = basis);
            }
            let mut movers = BTreeSet::new();
            let (mut pass, mut free_passes) = (0, self.markets.table.len());
            while pass < PASSES {
                let all = (0..self.ledger.accounts.len() as u32).map(AccountId);
                let (mut debt, known) = (0, movers.len());
                for (account, equity) in
                    all.map(|it| (it, self.settled_equity(it, |_| true))).filter(|it| it.1 < 0)
                {
                    movers.insert(account);
                    debt -= equity;
                }
                if debt < best.0 {
                    best = (debt, self.markets.table.iter().map(|market| market.basis).collect());
                }
                if !self.take_turns_to_move(&movers, Attempt { bounds, is_outward, pass }) {
                    break;
                }
                if movers.len() > known && free_passes > 0 {
                    free_passes -= 1;
                } else {
                    pass += 1;
                }
            }
        }
        self.set_bases(&best.1);
        for id in self.markets.ids() {
            self.markets.change(id, |market| market.is_unsettled |= market.unsettled_move() != 0);
        }
    }

    fn set_bases(&mut self, bases: &[Basis]) {
        for (id, &basis) in self.markets.ids().zip(bases) {
            self.markets.change(id, |market| market.basis = basis);
        }
    }

    /// Says whether any value moved, as does the next.
    fn take_turns_to_move(&mut self, movers: &BTreeSet<AccountId>, attempt: Attempt) -> bool {
        let has_moved =
            |_: &usize| movers.iter().filter(|&&it| self.move_values_for(it, attempt)).count() > 0;
        (0..TURNS.div_ceil(movers.len().max(1))).take_while(has_moved).count() > 0
    }

    /// If they may go either way, they go further than is needed, by less in each pass. Otherwise two accounts could take
    /// turns for ever.
    fn move_values_for(&mut self, account: AccountId, attempt: Attempt) -> bool {
        let deficit = -self.settled_equity(account, |_| true);
        if deficit <= 0 {
            return false;
        }
        let Attempt { bounds, is_outward, pass } = attempt;
        let extra = deficit / 2 + (self.standing(account).maintenance >> (pass + 2));
        let wanted = deficit + if is_outward { 0 } else { extra };
        let mut bearers: Vec<(MarketId, i128, i128, i128)> = Vec::new();
        for (_, position) in self.ledger.open_positions(account) {
            let (market, lots) = (&self.markets[position.market], i128::from(position.lots));
            let ([low, high], [least, most]) = (bounds[usize::from(market.id.0)], recent_marks(market));
            let value = self.settled_value(market.id) / BILLION;
            let room = lots.signum() * (if lots > 0 { high } else { low } - value);
            // Progress is slow where one market outweighs the rest, so passes take turns between two measures.
            let spans = [most - least + div_up(market.worth(), 100), value];
            let stake = lots.abs() * spans[pass as usize % spans.len()];
            let is_inward = lots.signum() * market.unsettled_move() > 0;
            bearers
                .extend((room > 0 && !(is_outward && is_inward)).then_some((market.id, lots, room, stake)));
        }
        let most = bearers.iter().map(|&(.., stake)| stake).max().unwrap_or(1);
        let weight = |stake| part_of(MILLION, stake, most).pow(2);
        let all = bearers.iter().map(|&(.., stake)| weight(stake)).sum();
        for &(id, lots, room, stake) in &bearers {
            let each = div_up(part_of(wanted, weight(stake), all), lots.abs());
            let basis = Basis::at(self.settled_value(id) / BILLION + lots.signum() * each.min(room));
            self.markets.change(id, |market| market.basis = basis);
        }
        !bearers.is_empty()
    }
}
