//! How cancels and sweeps end stops, and which ones queries show.

use std::iter;

use tidewater_policy::planted::Mistake;
use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::stops::{Trigger, WaitingStop};
use tidewater_types::{AccountId, Key, MarketId, Order, Price};

use super::{Stage, Waiting};
use crate::access::Access;
use crate::accounts::Accounts;
use crate::books::{Books, Resting, Trading, order_id};
use crate::limits::{MAX_STOPS_PER_POSITION, PAGE, STOPS_PER_SEARCH_STEP};
use crate::pipeline::{Prefetch, pipeline};
use crate::scope::Scope;
use crate::store::Slot;

impl Waiting {
    /// As a cancel sees it. It has no price, so no replacement keeps its place.
    fn as_order(&self) -> Resting {
        let (OrderRef { sender, key }, (priority, location)) = (self.name, Default::default());
        let Order { account, market, side, reduce_only, size: remaining, .. } = self.order;
        Resting {
            key,
            priority,
            sender,
            account,
            price: Price(0),
            remaining,
            market,
            side,
            reduce_only,
            location,
        }
    }
}

impl Books {
    /// It may have ended.
    pub fn order_or_stop(&self, name: OrderRef) -> Option<Resting> {
        self.order(order_id(name.sender, name.key))
            .copied()
            .or_else(|| self.stops.get(name).map(Waiting::as_order))
    }

    /// Likewise, unless it has ended.
    pub fn live_order_or_stop(&self, access: &Access, name: OrderRef) -> Option<Resting> {
        self.order_or_stop(name).filter(|order| match self.stops.get(name) {
            Some(stop) => !self.has_stop_ended(access, stop),
            None => !self.is_ended(access, order),
        })
    }

    #[cold]
    pub(in crate::books) fn take_stop(&mut self, name: OrderRef) -> Option<Resting> {
        let stop = self.stops.remove(self.stops.table.find(name)?);
        self.labels.forget(name);
        self.expiries.forget(name);
        Some(stop.as_order())
    }

    /// A switch and protection leave a position its exits. Liquidation only wants margin back, and a stop holds none. One that
    /// waits for an entry goes with that.
    fn outlives(&self, stop: &Waiting, cause: Removal) -> bool {
        let awaited = |stop: &Waiting| {
            let entry = stop.trigger.entry.filter(|_| stop.stage == Stage::AwaitsEntry);
            self.order_or_stop(OrderRef { key: entry?, ..stop.name })
        };
        let is_spared = |order: Resting, is_stop: bool| match is_stop {
            true => {
                cause == Removal::Liquidation
                    || order.reduce_only && cause.spares_exits() && !Mistake::SwitchEndsExits.is_planted()
            }
            false => self.is_exit(&order),
        };
        // An entry may be a stop that awaits another, even in a circle.
        let entries = iter::successors(awaited(stop), |entry| awaited(self.stops.get(entry.name())?));
        is_spared(stop.as_order(), true)
            && entries
                .take(MAX_STOPS_PER_POSITION)
                .all(|it| is_spared(it, self.stops.get(it.name()).is_some()))
    }

    pub(super) fn has_stop_ended(&self, access: &Access, stop: &Waiting) -> bool {
        let (account, sender) = (stop.order.account, stop.name.sender);
        access.is_overdue(account, sender)
            && (!self.outlives(stop, Removal::DeadMan) || access.is_grant_overdue(account, sender))
    }

    /// By account, market and name, and how many others were passed over.
    pub(in crate::books) fn stops_in(&self, scope: Scope) -> (Vec<&Waiting>, usize) {
        let (stops, mut passed) = (&self.stops, 0);
        let slots: Vec<Slot> = match (scope.sender, scope.account) {
            (Some(sender), account) => {
                let first = (account.unwrap_or_default(), MarketId(0), Key::default());
                let later = stops.by_sender.get(&sender).into_iter().flat_map(|all| all.range(first..));
                let on_account = later.take_while(|(id, _)| account.is_none_or(|it| it == id.0));
                let wanted = on_account
                    .inspect(|_| passed += 1)
                    .filter(|(id, _)| scope.market.is_none_or(|it| it == id.1));
                wanted.map(|(_, &slot)| slot).collect()
            }
            (None, account) => account.into_iter().flat_map(|it| stops.on(it, scope.market)).collect(),
        };
        (
            stops.table.load_each(&slots).map(|(_, stop)| stop).collect(),
            usize::saturating_sub(passed, slots.len()),
        )
    }

    pub fn stops_on(&self, account: AccountId) -> usize {
        self.stops.by_account.get(&account).map_or(0, |all| all.len())
    }

    /// One page, by name. It reads the names of all the account's.
    pub fn waiting_stops(
        &self,
        (access, accounts): (&Access, &Accounts),
        account: AccountId,
        after: Option<OrderRef>,
        may_still_run: impl Fn(OrderRef) -> bool,
    ) -> (Vec<WaitingStop>, bool) {
        let all = self.stops.by_account.get(&account).into_iter().flatten();
        let mut later =
            Vec::from_iter(all.map(|(&(_, name), &slot)| (name, slot)).filter(|it| Some(it.0) > after));
        later.sort_unstable_by_key(|&(name, _)| name);
        let stops = later.into_iter().map(|(_, slot)| &self.stops.table[slot]);
        let stops = stops.filter(|stop| !self.expiries.is_overdue_name(stop.name));
        let mut shown = stops.filter(|stop| !self.has_stop_ended(access, stop)).map(|stop| {
            let Waiting { name, mut order, trigger, stage, filled, .. } = *stop;
            if trigger.whole_position && filled.0 > 0 {
                order.size = stop.size_in(accounts);
            }
            let is_open = |&key: &Key| {
                let other = OrderRef { key, ..name };
                may_still_run(other) || self.live_order_or_stop(access, other).is_some()
            };
            let trigger = Trigger {
                entry: trigger.entry.filter(is_open),
                pair: trigger.pair.filter(is_open),
                ..trigger
            };
            WaitingStop {
                name,
                order,
                trigger,
                label: self.labels.of(name),
                awaits_entry: stage == Stage::AwaitsEntry,
                filled,
                expires: self.expiry(name),
            }
        });
        (shown.by_ref().take(PAGE).collect(), shown.next().is_some())
    }
}

/// A stop that is about to be removed.
struct Ending(OrderRef);

impl Prefetch<Trading<'_>> for Ending {
    /// The hash of its name.
    type Notes = u32;

    #[inline(always)]
    fn prefetch(&self, trading: &Trading, stage: usize, hash: &mut u32) {
        let table = &trading.books.stops.table;
        match stage {
            0 => {
                *hash = table.hash(self.0);
                table.prefetch_insertion_at(*hash);
            }
            2 => _ = table.guess(*hash).inspect(|&slot| table.prefetch_row(slot)),
            _ => {}
        }
    }
}

impl Trading<'_> {
    pub(super) fn remove_stop(&mut self, name: OrderRef, cause: Removal) {
        self.books.take_stop(name).expect("it waits").record_removal(self.block, cause);
    }

    /// Returns how many it ended. A holder has few enough for each to go at once.
    pub(in crate::books) fn sweep_stops(&mut self, scope: Scope, cause: Removal) -> usize {
        let (stops, passed) = self.books.stops_in(scope);
        let ended = stops.into_iter().filter(|stop| !self.books.outlives(stop, cause));
        let names = Vec::from_iter(ended.map(|stop| Ending(stop.name)));
        self.block.meter.steps += passed / STOPS_PER_SEARCH_STEP;
        pipeline(self, &names, |trading, _, &Ending(name), _| trading.remove_stop(name, cause));
        names.len()
    }

    /// Removes up to `most` of a delisted market's, and returns how many. All come to be armed, or end with their entries.
    pub(in crate::books) fn clear_stops(&mut self, market: MarketId, most: usize) -> usize {
        let stops = &self.books.stops;
        let armed =
            stops.armed.get(usize::from(market.0)).into_iter().flatten().flat_map(|line| line.values());
        let names = Vec::from_iter(armed.take(most).map(|&slot| stops.table[slot].name));
        names.iter().for_each(|&name| self.remove_stop(name, Removal::Delisted));
        names.len()
    }
}
