//! Open positions in the orders that liquidation needs them in, so that it never scans accounts.

use std::collections::BTreeSet;

use tidewater_types::{AccountId, MarketId, Side};

use crate::account::Position;
use crate::market::Market;

/// The positions held on one side of one market.
#[derive(Default)]
struct Holders {
    by_trigger: BTreeSet<(i128, AccountId)>,
    /// By cost per lot, which is negative for shorts: the most profitable come first.
    by_entry: BTreeSet<(i64, AccountId)>,
    lots: u64,
}

#[derive(Default)]
pub struct Watch {
    markets: Vec<[Holders; 2]>,
}

impl Watch {
    pub fn add_market(&mut self) {
        self.markets.push(Default::default());
    }

    /// Follows a change in one position.
    pub fn update(&mut self, market: &Market, before: &Position, after: &Position) {
        let sides = &mut self.markets[usize::from(market.id.0)];
        let trigger =
            |position: &Position| Some((position.side()?, position.watched.then_some(position.trigger)?));
        let entry = |position: &Position| {
            let side = position.side()?;
            let ticks = position.cost / (i128::from(position.lots.abs()) * i128::from(market.tick_value));
            Some((side, ticks as i64))
        };
        shift(sides, |holders| &mut holders.by_trigger, after.account, trigger(before), trigger(after));
        if (before.lots, before.cost) != (after.lots, after.cost) {
            shift(sides, |holders| &mut holders.by_entry, after.account, entry(before), entry(after));
        }
        let longs = &mut sides[Side::Buy as usize].lots;
        *longs = *longs - before.lots.max(0) as u64 + after.lots.max(0) as u64;
    }

    pub fn open_interest(&self, market: MarketId) -> u64 {
        self.holders(market, Side::Buy).lots
    }

    /// An account whose trigger on `side` the market has passed: the one that it passed first.
    pub fn triggered(&self, market: &Market, side: Side) -> Option<AccountId> {
        let &(trigger, account) = self.holders(market.id, side).by_trigger.last()?;
        (market.health(side) < trigger).then_some(account)
    }

    /// The holder on `side` with the best entry price, in whole ticks; the lowest account of equals.
    pub fn most_profitable(&self, market: MarketId, side: Side) -> Option<AccountId> {
        self.holders(market, side).by_entry.first().map(|&(_, account)| account)
    }

    fn holders(&self, market: MarketId, side: Side) -> &Holders {
        &self.markets[usize::from(market.0)][side as usize]
    }
}

/// Moves an account within, into or out of one kind of set.
fn shift<Rank: Ord>(
    sides: &mut [Holders; 2],
    set: fn(&mut Holders) -> &mut BTreeSet<(Rank, AccountId)>,
    account: AccountId,
    from: Option<(Side, Rank)>,
    to: Option<(Side, Rank)>,
) {
    if from == to {
        return;
    }
    if let Some((side, rank)) = from {
        set(&mut sides[side as usize]).remove(&(rank, account));
    }
    if let Some((side, rank)) = to {
        set(&mut sides[side as usize]).insert((rank, account));
    }
}
