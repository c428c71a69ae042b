//! *Unnetted* orders, which touch no position and no stake of their market.
//!
//! An order's exact margin depends on its account's position and other orders in that market. Most quotes are cancelled before
//! anything needs that figure. So an order with [headroom](super::headroom) only joins its account's [basket](super::basket), and
//! counts gross: as if it offset nothing. *Netting* moves it to its stake and its position, where other orders rest from the start.
//!
//! Which orders are netted differs between replicas, and decides nothing. So whatever reads initial margin, or the lots
//! behind a position, must do one of three things:
//!
//! | it must | as do |
//! |---|---|
//! | Show that it passes with a bound, and so would with the exact figure | Nearly all orders and fills |
//! | [Net](Trading::net) the account first, which moves a few hundred orders at most | The exact checks of an order or a stop, withdrawals, a change of leverage |
//! | [Add](OpenLots) the basket's lots to copies of the positions | Queries, a fill that may lack margin |

use std::collections::BTreeMap;

use tidewater_types::{AccountId, MarketId, Order, Side};

use super::basket::Unnetted;
use super::order::{Location, Resting};
use super::prefetch::Netted;
use super::stakes::{ALL_MARKETS, StakeId};
use super::{Books, Trading};
use crate::accounts::{Accounts, Position};
use crate::limits::sized;
use crate::markets::Markets;
use crate::pipeline::pipeline;
use crate::scope::Scope;
use crate::store::{NONE, Slot};

/// Their copies stay in the cache.
const NETTED_TOGETHER: usize = sized(512, 3);

impl Trading<'_> {
    /// Puts an order that will have this slot in its account's basket. `None`, with nothing done, if it must be netted.
    #[inline(always)]
    pub(super) fn join_basket(&mut self, order: &Resting, slot: Slot) -> Option<Location> {
        let &Resting { account, sender, market, side, remaining, .. } = order;
        // A mass quote finds its old quotes through their stake.
        (!order.is_quote()).then_some(())?;
        let each = self.accounts.most_lot_margin(self.markets, account, market)?;
        let item = Unnetted::new(slot, market, side, remaining)?;
        let mut at = self.books.stakes.basket_slot(account);
        let own =
            (at != NONE).then(|| &mut self.books.stakes.baskets[at]).filter(|basket| basket.sender == sender);
        let basket = match own {
            Some(basket) => basket,
            None => {
                at = self.aside().open_basket(&{ *order })?;
                &mut self.books.stakes.baskets[at]
            }
        };
        let location = Location::unnetted(basket.stake, at, basket.orders.insert(item)?);
        basket.add_gross(each, remaining);
        self.books.stakes.count(order, false);
        Some(location)
    }

    #[inline(never)]
    fn open_basket(&mut self, &Resting { account, sender, .. }: &Resting) -> Option<Slot> {
        self.books.stakes.basket_of(account).is_none_or(|other| other.orders.is_empty()).then_some(())?;
        self.books.eviction.note_opening();
        self.drop_idle_rows();
        Some(self.books.stakes.open_basket(account, sender, self.markets))
    }

    /// Makes the account's positions and its margin exact. It moves no row, so a caller may hold their slots.
    #[inline]
    pub fn net(&mut self, account: AccountId) {
        if let Some(basket) = self.books.stakes.basket_of(account).filter(|it| !it.orders.is_empty()) {
            let mut orders = Vec::from_iter(basket.orders.iter());
            orders.sort_unstable_by_key(|it| it.market());
            self.aside().net_orders(&Vec::from_iter(orders.iter().map(|it| it.slot)));
        }
    }

    /// The stakes in `scope` that have live orders, in no order. If it names a market, that market's orders are netted for this,
    /// so that no basket is among them.
    pub(super) fn stakes_in(&mut self, scope: Scope) -> Vec<(StakeId, Slot)> {
        if let Some(market) = scope.market {
            let stakes = &mut self.books.stakes;
            let found = stakes.in_scope(Scope { market: Some(ALL_MARKETS), ..scope });
            let baskets = Vec::from_iter(found.iter().map(|&(_, stake)| stakes.slab[stake].position));
            stakes.baskets.load_each(&baskets).for_each(|(_, basket)| basket.orders.prefetch_all());
            let mut slots = Vec::new();
            for (_, basket) in stakes.baskets.load_each(&baskets) {
                let before = slots.len();
                slots.extend(basket.orders.iter().filter(|it| it.market() == market).map(|it| it.slot));
                // Each search nets something, or else one message could have the same baskets read again and again.
                slots.extend(basket.orders.iter().take((slots.len() == before).into()).map(|it| it.slot));
            }
            self.net_orders(&slots);
        }
        self.books.stakes.in_scope(scope)
    }

    /// Orders that follow one another and share a stake move together.
    #[inline(never)]
    fn net_orders(&mut self, slots: &[Slot]) {
        for slots in slots.chunks(NETTED_TOGETHER) {
            let orders =
                Vec::from_iter(self.books.orders.load_each(slots).map(|(slot, &order)| (slot, order)));
            let groups = Vec::from_iter(
                orders.chunk_by(|one, next| one.1.stake_id() == next.1.stake_id()).map(Netted),
            );
            pipeline(self, &groups, |trading, _, &Netted(orders), stake| {
                trading.net_group(orders, stake.slot)
            });
        }
    }

    fn net_group(&mut self, orders: &[(Slot, Resting)], guess: Slot) {
        let (opened, mut lots) = (self.open_stake(orders[0].1.stake_id(), guess), [0; 2]);
        for &(slot, ref order) in orders {
            self.books.stakes.remove(order);
            let location = self.books.orders.derived_mut(slot);
            *location = opened;
            location.cell = self.books.stakes.add(opened.stake, order, slot);
            location.enqueue(order.place());
            lots[order.side as usize] += i64::from(order.remaining.0);
        }
        for side in [Side::Buy, Side::Sell] {
            self.expose(&Resting { side, location: opened, ..orders[0].1 }, lots[side as usize]);
        }
    }
}

impl Books {
    /// The lots of the account's position, and at least those of all its orders on this side of that market. That is exact
    /// once it is netted.
    #[inline]
    pub(super) fn lots_held_and_open(&self, accounts: &Accounts, order: &Order) -> (i64, i64) {
        let &Order { account, market, side, .. } = order;
        let position = accounts.positions().by_id((account, market));
        let (held, netted) = position.map_or((0, 0), |it| (it.lots, it.open_lots[side as usize]));
        (held, netted + self.stakes.basket_of(account).map_or(0, |basket| basket.most_lots_on(market, side)))
    }

    /// What netting the account would add to its initial margin.
    pub(super) fn unnetted_margin(
        &self,
        (accounts, markets): (&Accounts, &Markets),
        account: AccountId,
    ) -> i128 {
        let mut changes = OpenLots::default();
        changes.add_unnetted(self, account);
        changes.added_margin((accounts, markets), account)
    }
}

/// Changes to the lots behind one account's positions, by market and side.
#[derive(Default)]
pub(super) struct OpenLots(BTreeMap<MarketId, [i64; 2]>);

impl OpenLots {
    pub fn add(&mut self, market: MarketId, side: usize, lots: i64) {
        self.0.entry(market).or_default()[side] += lots;
    }

    pub fn add_unnetted(&mut self, books: &Books, account: AccountId) {
        let orders = books.stakes.basket_of(account).into_iter().flat_map(|basket| basket.orders.iter());
        orders.for_each(|it| self.add(it.market(), it.side(), it.lots()));
    }

    pub fn added_margin(&self, (accounts, markets): (&Accounts, &Markets), account: AccountId) -> i128 {
        let added = |(&market, lots): (&MarketId, &[i64; 2])| {
            let before = accounts.position_in(account, market);
            let after =
                Position { open_lots: [0, 1].map(|side| before.open_lots[side] + lots[side]), ..before };
            after.cross_initial(&markets[market]) - before.cross_initial(&markets[market])
        };
        self.0.iter().map(added).sum()
    }
}
