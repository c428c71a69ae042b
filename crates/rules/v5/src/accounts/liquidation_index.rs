//! Open positions in the orders that liquidation needs them in, so that it never scans accounts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use tidewater_types::cache::prefetch_all;
use tidewater_types::{AccountId, MarketId, Side};

use super::account::{Guard, Position, closable};
use crate::limits::sized;
use crate::markets::{Leverage, Market};
use crate::store::{Heap, Places, Slot, Tally, prefetch};

/// So many changes are followed together, in steps that each load what the next one reads.
const CHANGES_TOGETHER: usize = sized(64, 3);
/// That of the sizes of 300,000 positions.
const DEPTH: usize = 4;
const RESIZED_TOGETHER: usize = sized(128, 3);

type ByPrice = Heap<Reverse<(i64, AccountId)>>;

/// The positions held on one side of one market.
#[derive(Default)]
struct Holders {
    /// By what the liquidation prices guard.
    by_price: [ByPrice; 3],
    /// Those that guard the maintenance margin of a tier, since a lot's health depends on that.
    by_tier: BTreeMap<Leverage, ByPrice>,
    /// By account.
    sizes: Box<Tally>,
    /// Sizes that have yet to be set. Only deleveraging reads them, and many together cost little more than one.
    resized: Vec<(u32, u64)>,
}

impl Holders {
    fn resize(&mut self, account: AccountId, lots: u64) {
        self.resized.push((account.0, lots));
        if self.resized.len() >= RESIZED_TOGETHER {
            self.sizes();
        }
    }

    fn sizes(&mut self) -> &mut Tally {
        for depth in 1..DEPTH {
            self.resized.iter().for_each(|&(account, _)| self.sizes.prefetch(account, depth));
        }
        self.resized.drain(..).for_each(|(account, lots)| _ = self.sizes.set(account, lots));
        &mut self.sizes
    }

    #[inline]
    fn heap(&mut self, (guard, tier): (Guard, Leverage)) -> &mut ByPrice {
        match guard {
            Guard::Maintenance if tier != Leverage::ANY => self.by_tier.entry(tier).or_default(),
            _ => &mut self.by_price[guard as usize],
        }
    }

    #[inline]
    fn heaps(&self, guard: Guard) -> impl Iterator<Item = (Leverage, &ByPrice)> {
        let tiers = self.by_tier.iter().filter(move |_| guard == Guard::Maintenance);
        [(Leverage::ANY, &self.by_price[guard as usize])].into_iter().chain(tiers.map(|it| (*it.0, it.1)))
    }
}

/// What the heaps need to follow a change in one position.
struct Change {
    position: Slot,
    account: AccountId,
    market: MarketId,
    before: Option<Side>,
    after: Option<Side>,
    /// Before and after.
    guards: [(Guard, Leverage); 2],
    /// `None` for a rank that stays as it is.
    liquidation_price: Option<i64>,
    lots: u64,
}

#[derive(Default)]
pub struct LiquidationIndex {
    /// Cancels wait for a seal's fills, so the heaps follow afterwards, and at the latest when they are read.
    changes: VecDeque<Change>,
    /// How many of them may be followed by now.
    due: usize,
    markets: Vec<[Holders; 2]>,
    /// By market and side. Every order reads these, so they lie close together.
    lots: Vec<[u64; 2]>,
    /// By position.
    price_places: Places,
}

impl LiquidationIndex {
    pub(super) fn add_market(&mut self) {
        self.markets.push(Default::default());
        self.lots.push([0; 2]);
    }

    /// Follows a change in one position.
    pub(super) fn update(&mut self, market: &Market, position: Slot, before: &Position, after: &Position) {
        let sides = &mut self.lots[usize::from(market.id.0)];
        for side in [Side::Buy, Side::Sell] {
            let [before, after] = [before, after].map(|it| closable(it.lots, side.opposite()));
            sides[side as usize] = sides[side as usize] - before + after;
        }
        let has_turned = before.side() != after.side();
        let guards = [before, after].map(|it| (it.guard, it.tier));
        let is_repriced =
            has_turned || guards[0] != guards[1] || before.liquidation_price != after.liquidation_price;
        let liquidation_price = is_repriced.then_some(after.liquidation_price);
        if liquidation_price.is_none() && before.lots == after.lots {
            return;
        }
        self.changes.push_back(Change {
            position,
            account: after.account,
            market: market.id,
            before: before.side(),
            after: after.side(),
            guards,
            liquidation_price,
            lots: after.lots.unsigned_abs(),
        });
    }

    /// Carries about `more` changes into the heaps. A few wait for a later call, unless that is `usize::MAX`.
    #[inline]
    pub fn catch_up(&mut self, more: usize) {
        self.due = self.due.saturating_add(more).min(self.changes.len());
        while let count @ 1.. = self.changes.len().min(CHANGES_TOGETHER)
            && self.due >= count
        {
            self.due -= count;
            self.follow_next(count);
        }
    }

    #[inline(never)]
    fn follow_next(&mut self, count: usize) {
        for step in (0..2).take_while(|_| count > 1) {
            self.changes.range(..count).for_each(|change| self.prefetch(change, step));
        }
        for _ in 0..count {
            let change = self.changes.pop_front().expect("there are so many");
            self.follow(change);
        }
    }

    fn follow(&mut self, change: Change) {
        let Change { position, account, before, after, guards: [old, new], liquidation_price, .. } = change;
        let sides = &mut self.markets[usize::from(change.market.0)];
        if let Some(holders) = before.map(|side| &mut sides[side as usize]) {
            if (before, old) != (after, new) {
                holders.heap(old).remove(&mut self.price_places, position);
            }
            if before != after {
                holders.resize(account, 0);
            }
        }
        if let Some(holders) = after.map(|side| &mut sides[side as usize]) {
            if let Some(liquidation_price) = liquidation_price {
                let rank = Reverse((liquidation_price, account));
                holders.heap(new).set(&mut self.price_places, position, rank);
            }
            holders.resize(account, change.lots);
        }
    }

    #[inline(always)]
    fn prefetch(&self, change @ &Change { position, market, before, after, .. }: &Change, step: usize) {
        for side in [before, after.filter(|_| after != before)].into_iter().flatten() {
            let holders = self.holders(market, side);
            match step {
                0 => prefetch_all(holders),
                _ => prefetch(holders.resized.as_ptr_range().end),
            }
            match step {
                _ if change.liquidation_price.is_none() => {}
                0 => self.price_places.prefetch(position),
                _ => holders.by_price[Guard::Maintenance as usize].prefetch(&self.price_places, position),
            }
        }
    }

    pub(super) fn is_balanced(&self) -> bool {
        self.lots.iter().all(|[long, short]| long == short)
    }

    #[inline(always)]
    pub fn open_interest(&self, market: MarketId) -> u64 {
        self.lots[usize::from(market.0)][Side::Buy as usize]
    }

    /// An account whose liquidation price on `side` the market has passed: a distressed one, or else the one whose
    /// liquidation price it has passed furthest.
    pub fn most_exposed(&mut self, market: &Market, side: Side) -> Option<AccountId> {
        self.passed(market, side, Guard::Solvency, |_| 0)
            .or_else(|| self.passed(market, side, Guard::Maintenance, |_| 0))
    }

    /// Up to `most` of the holders on `side` that are known to be bankrupt, the worst first.
    pub fn bankrupt(&mut self, market: MarketId, side: Side, most: usize) -> Vec<AccountId> {
        self.catch_up(usize::MAX);
        let holders = self.holders(market, side).by_price[Guard::Nothing as usize].ascending();
        holders.take(most).map(|Reverse((_, account))| account).collect()
    }

    /// Whether a holder on `side` is bankrupt, or the market has moved far enough that one not yet reviewed could be.
    pub fn may_hold_bankrupt_on(&mut self, market: &Market, side: Side) -> bool {
        self.passed(market, side, Guard::Solvency, |_| 0).is_some()
            || self.holders(market.id, side).by_price[Guard::Nothing as usize].least().is_some()
            || self.passed(market, side, Guard::Maintenance, |tier| market.maintenance_at(tier)).is_some()
    }

    /// The holders on `side` whose liquidation prices do not vouch for them if a lot adds only so much to what is guarded: of the
    /// distressed, and of the others. That leaves out those known to be bankrupt. Call [`Self::catch_up`] first.
    pub fn at_risk(
        &self,
        market: MarketId,
        side: Side,
        healths: [i128; 2],
    ) -> impl Iterator<Item = AccountId> {
        let holders = self.holders(market, side);
        let each = [Guard::Solvency, Guard::Maintenance].into_iter();
        let is_passed =
            |health| move |&Reverse((price, _)): &Reverse<(i64, AccountId)>| health < i128::from(price);
        each.flat_map(move |guard| holders.heaps(guard).map(move |it| (it.1, healths[guard as usize])))
            .filter(move |&(heap, health)| heap.least().as_ref().is_some_and(is_passed(health)))
            .flat_map(move |(heap, health)| heap.ascending().take_while(is_passed(health)))
            .map(|Reverse((_, account))| account)
    }

    #[inline]
    fn passed(
        &mut self,
        market: &Market,
        side: Side,
        guard: Guard,
        by: impl Fn(Leverage) -> i128,
    ) -> Option<AccountId> {
        self.catch_up(usize::MAX);
        let passed = self.holders(market.id, side).heaps(guard).filter_map(|(tier, heap)| {
            let Reverse((price, account)) = heap.least()?;
            (guard.health(market, side, tier) + by(tier) < price.into()).then_some((price, account))
        });
        passed.max().map(|(_, account)| account)
    }

    /// The holders that are in a tier, and the distressed ones, whose tiers are not kept here.
    pub(super) fn may_be_tiered(&mut self, market: MarketId) -> Vec<AccountId> {
        self.catch_up(usize::MAX);
        let heaps = self.markets[usize::from(market.0)].iter().flat_map(|it| {
            it.by_tier
                .values()
                .chain([Guard::Solvency, Guard::Nothing].map(|guard| &it.by_price[guard as usize]))
        });
        heaps.flat_map(ByPrice::ascending).map(|Reverse((_, account))| account).collect()
    }

    /// The lowest account that holds `side`.
    pub fn first_holder(&mut self, market: MarketId, side: Side) -> Option<AccountId> {
        self.with_sizes(market, side, &[], |sizes| (sizes.total() > 0).then(|| AccountId(sizes.find(0).0)))
    }

    /// Shows `read` the lots on `side` by account, but for those of the accounts that are `passed` over.
    pub fn with_sizes<R>(
        &mut self,
        market: MarketId,
        side: Side,
        passed: &[AccountId],
        read: impl FnOnce(&Tally) -> R,
    ) -> R {
        self.catch_up(usize::MAX);
        let sizes = self.markets[usize::from(market.0)][side as usize].sizes();
        let hidden = Vec::from_iter(passed.iter().map(|account| (account.0, sizes.set(account.0, 0))));
        let result = read(sizes);
        hidden.into_iter().for_each(|(account, lots)| _ = sizes.set(account, lots));
        result
    }

    fn holders(&self, market: MarketId, side: Side) -> &Holders {
        &self.markets[usize::from(market.0)][side as usize]
    }
}
