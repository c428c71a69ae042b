//! A grant's limit on the value of its account's positions and open orders, over all of the grant's markets.
//!
//! A position counts as the largest that it could become if the orders of one side all filled. So no fill of an order that was
//! let in, and no cancel, raises the total. But the limit may be newer than an order, or somebody else may close the position
//! that it was set against. So a resting order is also held to the limit as it fills.

use std::collections::BTreeMap;

use tidewater_types::{AccountId, MarketId, Money, Order, Rejection, SenderId};

use super::{Books, Resting, Trading};
use crate::access::GrantTerms;
use crate::accounts::{Accounts, Position, closable};
use crate::markets::Markets;

/// The largest position that each agent may have in the market of one match, given its others.
pub(super) type Rooms = BTreeMap<(AccountId, SenderId), i64>;

/// While its market stays within its bounds.
#[inline(always)]
fn most_value(markets: &Markets, market: MarketId, lots: i64) -> i64 {
    markets.bounds(market).most_worth().saturating_mul(lots)
}

impl Trading<'_> {
    /// Call for every order before it is placed, whoever sends it. If this says yes, the exact check would too.
    #[inline(always)]
    pub(super) fn count_towards_total(&mut self, sender: SenderId, order: &Order) -> bool {
        !self.access.grants().totals().has_limit(order.account) || {
            let value = most_value(self.markets, order.market, order.size.0.into());
            self.access.totals_mut().add(self.markets, order.account, value)
                || self.aside().recount_total(sender, order.account, value)
        }
    }

    #[inline(never)]
    fn recount_total(&mut self, sender: SenderId, account: AccountId, value: i64) -> bool {
        let terms = self.access.grants().terms(account, sender);
        let Some(limit) = terms.and_then(GrantTerms::max_total_value) else { return true };
        if !self.access.grants().totals().is_within(self.markets, account, 0, limit) {
            let most = self.books.most_total((self.accounts, self.markets), account) + i128::from(value);
            self.access.totals_mut().set(self.markets, account, most);
        }
        self.access.grants().totals().is_within(self.markets, account, 0, limit)
    }

    /// How much of a resting order may fill, while its account `holds` so many lots. It may always close them.
    #[inline(never)]
    pub(super) fn most_lots_within_total(&self, order: &Resting, holds: i64, rooms: &mut Rooms) -> u64 {
        let (&Resting { account, sender, market, side, .. }, grants) = (order, self.access.grants());
        let Some(terms) = grants.terms(account, sender) else { return u64::MAX };
        let Some(limit) = terms.max_total_value() else { return u64::MAX };
        if self.books.shortcuts.are_on() && grants.totals().is_within(self.markets, account, 0, limit) {
            return u64::MAX;
        }
        let room = *rooms.entry((account, sender)).or_insert_with(|| {
            let others = self.accounts.all_positions(account).filter(|it| it.market != market);
            let held = total(self.markets, terms, others.map(|&it| Position { open_lots: [0; 2], ..it }));
            ((limit.0 - held.0).max(0) / self.markets[market].worth()).try_into().unwrap_or(i64::MAX)
        });
        closable(holds, side).max(room.saturating_sub(side.sign() * holds).max(0) as u64)
    }

    /// The account must be [netted](Self::net). An order that can't make its position larger passes, however far prices have
    /// taken the total.
    #[inline(never)]
    pub(super) fn check_total_value(
        &self,
        agent: SenderId,
        order: &Order,
        lots: i64,
    ) -> Result<(), Rejection> {
        let (&Order { account, market, .. }, grants) = (order, self.access.grants());
        let Some(terms) = grants.terms(account, agent) else { return Ok(()) };
        let Some(limit) = terms.max_total_value() else { return Ok(()) };
        let position = self.accounts.position_in(account, market);
        let reached = self.lots_reached_by(order, lots);
        let added = (reached - position.worst_lots()).max(0);
        let is_within = reached <= position.lots.abs()
            || self.books.shortcuts.are_on()
                && grants.totals().is_within(
                    self.markets,
                    account,
                    most_value(self.markets, market, added),
                    limit,
                )
            || total(self.markets, terms, self.accounts.all_positions(account).copied()).0
                + i128::from(added) * self.markets[market].worth()
                <= limit.0;
        if is_within { Ok(()) } else { Err(Rejection::TotalValue) }
    }
}

fn total(markets: &Markets, terms: &GrantTerms, positions: impl Iterator<Item = Position>) -> Money {
    let covered = positions.filter(|it| terms.covers(it.market));
    Money(covered.map(|it| i128::from(it.worst_lots()) * markets[it.market].worth()).sum())
}

impl Books {
    /// At least the account's total in all markets, until it places another order. Unlike the exact figure, it sets no position
    /// against the orders that would close it, since a forced fill may take that position away.
    fn most_total(&self, (accounts, markets): (&Accounts, &Markets), account: AccountId) -> i128 {
        let netted = accounts.all_positions(account).map(
            |&Position { market, lots, open_lots: [bids, asks], .. }| {
                (market, (lots.max(0) + bids).max(asks - lots.min(0)))
            },
        );
        let unnetted =
            self.order_groups.basket_of(account).into_iter().flat_map(|basket| basket.orders.iter());
        let all = netted.chain(unnetted.map(|it| (it.market(), it.lots())));
        all.map(|(market, lots)| i128::from(most_value(markets, market, lots))).sum()
    }
}

/// An account's positions with the lots of all its orders, for a reader that cannot net it.
pub struct Exposure(BTreeMap<MarketId, Position>);

impl Exposure {
    /// `changes` are to the lots behind its positions.
    pub(super) fn new(
        accounts: &Accounts,
        account: AccountId,
        changes: impl Iterator<Item = (MarketId, [i64; 2])>,
    ) -> Self {
        let mut positions = BTreeMap::from_iter(accounts.all_positions(account).map(|it| (it.market, *it)));
        for (market, lots) in changes {
            let position = positions.entry(market).or_insert_with(|| accounts.position_in(account, market));
            position.open_lots = [0, 1].map(|side| position.open_lots[side] + lots[side]);
        }
        Self(positions)
    }

    pub fn total_under(&self, markets: &Markets, terms: &GrantTerms) -> Money {
        total(markets, terms, self.0.values().copied())
    }
}
