//! *Unnetted* orders, which touch no position and no order group of their market.
//!
//! An order's exact margin depends on its account's position and other orders in that market. Most quotes are cancelled before
//! anything needs that figure. So an order with [headroom](super::headroom) only joins its account's [basket](super::basket), and
//! counts gross: as if it offset nothing. *Netting* moves it to its order group and its position, where other orders rest from the start.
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
use super::order_groups::{ALL_MARKETS, OrderGroupId};
use super::prefetch::Netted;
use super::{Books, Trading};
use crate::accounts::{Accounts, Position};
use crate::limits::sized;
use crate::markets::Markets;
use crate::pipeline::pipeline;
use crate::scope::Scope;
use crate::store::{NONE, Slot};

/// Their copies stay in the cache.
const NETTED_TOGETHER: usize = sized(512, 3);
/// A sweep's steps pay for searching a basket with so many orders.
const PAID_FOR_ORDERS: u32 = sized(64, 4) as u32;

impl Trading<'_> {
    /// Puts an order that will have this slot in its account's basket. `None`, with nothing done, if it must be netted.
    #[inline(always)]
    pub(super) fn join_basket(&mut self, order: &Resting, slot: Slot) -> Option<Location> {
        let &Resting { account, sender, market, side, remaining, .. } = order;
        // A mass quote finds its old quotes through their order group.
        (!order.is_quote()).then_some(())?;
        let each = self.accounts.most_lot_margin(self.markets, account, market)?;
        let item = Unnetted::new(slot, market, side, remaining)?;
        let mut at = self.books.order_groups.basket_slot(account);
        let own = (at != NONE)
            .then(|| &mut self.books.order_groups.baskets[at])
            .filter(|basket| basket.sender == sender);
        let basket = match own {
            Some(basket) => basket,
            None => {
                at = self.aside().open_basket(&{ *order })?;
                &mut self.books.order_groups.baskets[at]
            }
        };
        let location = Location::in_cell(basket.order_group, at, basket.orders.insert(item)?);
        basket.add_gross(each, remaining);
        self.books.order_groups.count(order, false);
        Some(location)
    }

    #[inline(never)]
    fn open_basket(&mut self, &Resting { account, sender, .. }: &Resting) -> Option<Slot> {
        self.books
            .order_groups
            .basket_of(account)
            .is_none_or(|other| other.orders.is_empty())
            .then_some(())?;
        self.books.eviction.note_opening();
        self.drop_idle_rows();
        Some(self.books.order_groups.open_basket(account, sender, self.markets))
    }

    /// Makes the account's positions and its margin exact. It moves no row, so a caller may hold their slots.
    #[inline]
    pub fn net(&mut self, account: AccountId) {
        if let Some(basket) = self.books.order_groups.basket_of(account).filter(|it| !it.orders.is_empty()) {
            let mut orders = Vec::from_iter(basket.orders.iter());
            orders.sort_unstable_by_key(|it| it.market());
            self.aside().net_orders(&Vec::from_iter(orders.iter().map(|it| it.slot)));
        }
    }

    /// The order groups in `scope` that have live orders, in no order. If it names a market, that market's orders are netted for this,
    /// so that no basket is among them.
    pub(super) fn order_groups_in(&mut self, scope: Scope) -> Vec<(OrderGroupId, Slot)> {
        if let Some(market) = scope.market {
            let order_groups = &mut self.books.order_groups;
            let found = order_groups.in_scope(Scope { market: Some(ALL_MARKETS), ..scope });
            let baskets =
                Vec::from_iter(found.iter().map(|&(_, order_group)| order_groups.slab[order_group].position));
            order_groups.baskets.load_each(&baskets).for_each(|(_, basket)| basket.orders.prefetch_all());
            let mut slots = Vec::new();
            for (_, basket) in order_groups.baskets.load_each(&baskets) {
                let before = slots.len();
                basket.orders.filtered(|it| it.market() == market).for_each(|it| slots.push(it.slot));
                // Or else one message could have many small baskets read again and again, at no cost.
                if slots.len() == before && basket.orders.len() < PAID_FOR_ORDERS {
                    slots.extend(basket.orders.iter().next().map(|it| it.slot));
                }
            }
            self.net_orders(&slots);
        }
        self.books.order_groups.in_scope(scope)
    }

    /// Orders that follow one another and share an order group move together.
    #[inline(never)]
    fn net_orders(&mut self, slots: &[Slot]) {
        for slots in slots.chunks(NETTED_TOGETHER) {
            let orders =
                Vec::from_iter(self.books.orders.load_each(slots).map(|(slot, &order)| (slot, order)));
            let groups = Vec::from_iter(
                orders.chunk_by(|one, next| one.1.order_group_id() == next.1.order_group_id()).map(Netted),
            );
            pipeline(self, &groups, |trading, _, &Netted(orders), order_group| {
                trading.net_group(orders, order_group.slot)
            });
        }
    }

    fn net_group(&mut self, orders: &[(Slot, Resting)], guess: Slot) {
        let (opened, mut lots) = (self.open_order_group(orders[0].1.order_group_id(), guess), [0; 2]);
        for &(slot, ref order) in orders {
            self.books.order_groups.remove(order);
            let location = self.books.orders.derived_mut(slot);
            *location = opened;
            location.cell = self.books.order_groups.add(opened.order_group, order, slot);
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
        (
            held,
            netted
                + self.order_groups.basket_of(account).map_or(0, |basket| basket.most_lots_on(market, side)),
        )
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
        let orders =
            books.order_groups.basket_of(account).into_iter().flat_map(|basket| basket.orders.iter());
        orders.for_each(|it| self.add(it.market(), it.side(), it.lots()));
    }

    pub fn by_market(self) -> impl Iterator<Item = (MarketId, [i64; 2])> {
        self.0.into_iter()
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
