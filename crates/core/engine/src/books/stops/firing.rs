//! From a passed trigger to an order.
//!
//! A seal reads only the nearest trigger of each market, each way. Those that the mark has reached become *due*, and fire in
//! rounds, in each of which a holder has one turn.
//!
//! A reduce-only stop is there to get its account out. So it is not rejected for a limit that it cannot afford, and a market
//! one does not lapse for a thin book. What is left is tried again after a pause, wherever the mark then is.

use tidewater_policy::planted::Mistake;
use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::later::Delimited;
use tidewater_types::stamp::Stamp;
use tidewater_types::stops::{Fired, Trigger};
use tidewater_types::{
    AccountId, Effect, GatewayId, MarketId, Order, Price, Rejection, SenderId, Size, TimeInForce,
};

use super::{Stage, Stops, Waiting, rank};
use crate::accounts::Pool;
use crate::books::{Authority, Guesses, Trading, order_id};
use crate::incoming::Incoming;
use crate::limits::{MAX_STOP_PAUSE_DOUBLINGS, STOP_PAUSE_MS};
use crate::markets::reaches;
use crate::store::Slot;

impl Stops {
    fn nearest_reached(&self, market: MarketId, rises: bool, mark: Price) -> Option<Slot> {
        let (&(nearest, _), &slot) =
            self.armed[usize::from(market.0)][usize::from(rises)].first_key_value()?;
        (nearest <= rank(rises, mark)).then_some(slot)
    }

    fn make_due(&mut self, slot: Slot) {
        let current = self.due.first_key_value().map_or(0, |(&(round, _), _)| round);
        let round = current + u64::from(self.counts(self.table[slot].holder).due);
        self.set_stage(slot, Stage::Due { round });
    }

    pub fn next_due(&self) -> Option<OrderRef> {
        self.due.first_key_value().map(|(_, &slot)| self.table[slot].name)
    }
}

impl Trading<'_> {
    /// Stops wait exactly as long as liquidations do. So makers have had time to fill the book, and stops still go first.
    pub(in crate::books) fn fires_in(&self, market: MarketId) -> bool {
        let market = &self.markets[market];
        self.controls.is_liquidating(self.now)
            && market.check_trading(self.now).is_ok()
            && self.now >= market.liquidates_from
    }

    /// Ends pauses, and finds about `most` of the stops that the marks have reached. Markets share the work equally.
    pub fn find_due_stops(&mut self, most: usize) {
        let stops = &mut self.books.stops;
        let rested = stops
            .paused
            .range(..=(self.now, u64::MAX))
            .take(most / 2)
            .filter(|_| !Mistake::FiredStopSleeps.is_planted());
        for slot in Vec::from_iter(rested.map(|(_, &slot)| slot)) {
            stops.make_due(slot);
        }
        let rearmed = stops.rearmed.values().copied().take(most / 2);
        let unfinished = rearmed.filter(|&slot| !self.markets[stops.table[slot].order.market].delisted);
        Vec::from_iter(unfinished).into_iter().for_each(|slot| stops.make_due(slot));
        let lines =
            self.markets.ids().take(stops.armed.len()).flat_map(|market| [(market, false), (market, true)]);
        let reached = |trading: &Self, (market, rises)| {
            trading.books.stops.nearest_reached(market, rises, trading.markets.terms(market).mark)
        };
        let lines =
            Vec::from_iter(lines.filter(|&line| reached(self, line).is_some() && self.fires_in(line.0)));
        for &line in &lines {
            let mut left = most.div_ceil(lines.len());
            while left > 0
                && let Some(slot) = reached(self, line)
            {
                self.fire_overdue_around(&{ self.books.stops.table[slot].order });
                if self.books.stops.table.get(slot).is_some() {
                    self.books.stops.make_due(slot);
                    left -= 1;
                }
            }
        }
    }

    /// The pool's reduce-only stops that the mark has reached, whatever their turns, and whether each has had a try. Of those
    /// that have, it gives one for each position.
    pub fn reached_stops(&mut self, pool: Pool) -> Vec<(OrderRef, bool)> {
        let (stops, mut tried_in) = (&self.books.stops, None);
        let reached =
            stops.on(pool.account, pool.isolated).map(|slot| &stops.table[slot]).filter_map(|stop| {
                let (market, is_tried) =
                    (stop.order.market, stop.has_fired() || matches!(stop.stage, Stage::Paused { .. }));
                let is_ready = stop.order.reduce_only
                    && stop.stage != Stage::AwaitsEntry
                    && (stop.has_fired() || stop.is_reached_by(self.markets[market].mark))
                    && self.fires_in(market)
                    && self.accounts.pool_of(pool.account, market) == pool
                    && !self.books.has_stop_ended(self.access, stop);
                (is_ready && (!is_tried || tried_in.replace(market) != Some(market)))
                    .then_some((stop.name, is_tried))
            });
        reached.collect()
    }

    /// It is due again afterwards, wherever the mark then is.
    fn put_off(&mut self, slot: Slot, ms: u64) {
        self.books.stops.set_stage(slot, Stage::Paused { until: self.now.saturating_add(ms) });
    }

    /// Gives a stop its turn, and says whether it traded.
    pub fn fire_stop(&mut self, name: OrderRef, has_share: bool) -> bool {
        let slot = self.books.stops.table.find(name).expect("it waits");
        let stop @ Waiting { order: Order { market, side, reduce_only, .. }, .. } =
            self.books.stops.table[slot];
        let is_losers = reduce_only && self.markets[market].winners() == Some(side);
        if self.books.expiries.has_passed(name, self.now) {
            self.remove_stop(name, Removal::EXPIRED);
        } else if !self.fires_in(market) {
            // A delisted market's stops are cleared from among the armed.
            match stop.has_fired() && !self.markets[market].delisted {
                true => self.put_off(slot, STOP_PAUSE_MS << MAX_STOP_PAUSE_DOUBLINGS),
                false => self.books.stops.set_stage(slot, Stage::Armed),
            }
        } else if self.markets[market].is_unsettled && !is_losers {
            // A winner must not leave with profit in doubt just before it is asked for its share of a deficit.
            self.put_off(slot, 1);
        } else if !has_share {
            self.put_off(slot, STOP_PAUSE_MS);
        } else {
            return self.place_stop(slot);
        }
        false
    }

    fn place_stop(&mut self, slot: Slot) -> bool {
        let legacy = self.legacy(self.books.stops.table[slot].name);
        let stop @ Waiting { name, order: asked, trigger, .. } = self.books.stops.remove(slot);
        let pair = trigger.pair.filter(|&key| self.books.stops.get(OrderRef { key, ..name }).is_some());
        if let Some(key) = trigger.entry {
            self.end_linked(OrderRef { key, ..name }, asked.account, Removal::ENTRY);
        }
        self.hand_on(&legacy, &Incoming::plain(name, &asked));

        let size = self.size_of_stop(&stop);
        let (mut order, is_market) = (Order { size, ..asked }, asked.time_in_force == TimeInForce::Market);
        let limit =
            self.markets[order.market].limit(order.side, if is_market { order.price.0 } else { u32::MAX });
        if is_market {
            (order.time_in_force, order.price) = (TimeInForce::ImmediateOrCancel, limit);
        } else if !reaches(order.side, limit, order.price) {
            order.price = limit;
        }
        let (own_limit, mut is_held_back) = (order.price, false);
        let is_too_large = trigger.whole_position && self.closable_by(&order) > size.0.into();
        let result = self.authorise(name.sender, order.account, order.market).and_then(|authority| {
            self.net(order.account);
            let position = self.position(order.account, order.market);
            if order.reduce_only {
                order.size = self.allowed_size(name.sender, &order);
                order.price = self.allowed_limit(name.sender, &order, (authority, position));
            } else if is_market && u64::from(size.0) <= self.closable_by(&order) {
                // Like any market order that only closes, it takes what its margin allows.
                order.price = self.affordable_limit(&order, position, order.price);
            }
            is_held_back = order.size < size
                || order.price != own_limit && !Mistake::HeldBackStopEnds.is_planted()
                || is_too_large;
            // Only the last piece may rest, since all have the stop's name.
            if is_held_back {
                order.time_in_force = TimeInForce::ImmediateOrCancel;
            }
            let priority = self.books.ticks.admit(Stamp::at(self.now), GatewayId(0), self.now);
            (self.books.plan.is_barred, self.books.plan.is_over_budget) = (false, false);
            let incoming = Incoming { has_fired: true, ..Incoming::plain(name, &order) };
            let result = self.place(&incoming, (authority, Guesses::NONE), priority, Size(0));
            is_held_back |= self.books.plan.is_barred || self.books.plan.is_over_budget;
            result
        });

        let filled = if let Ok(Effect::Placed { filled, .. }) = result { filled.0 } else { 0 };
        let mut rest = Waiting { trigger: Trigger { entry: None, pair, ..trigger }, ..stop };
        if filled > 0 {
            (rest.filled.0, rest.misses) = (rest.filled.0.saturating_add(filled), 0);
            rest.order.size.0 = size.0 - filled;
        }
        // It would not reduce while nearer orders cover its position, and those may yet go.
        let may_pass = |why| {
            matches!(
                why,
                Rejection::Margin
                    | Rejection::OpenInterest
                    | Rejection::GrantLimit
                    | Rejection::TotalValue
                    | Rejection::LossLimit
                    | Rejection::StaleOracle
                    | Rejection::WouldNotReduce
            )
        };
        let waits_again = order.reduce_only
            && self.size_of_stop(&rest).0 > 0
            && result.map_or_else(may_pass, |_| is_market || is_held_back);
        if waits_again {
            let until = self.now.saturating_add(STOP_PAUSE_MS << rest.misses.min(MAX_STOP_PAUSE_DOUBLINGS));
            // Its own fills may have ended its pair.
            rest.trigger.pair = pair.filter(|&key| self.books.stops.get(OrderRef { key, ..name }).is_some());
            self.books.insert_stop(Waiting {
                stage: Stage::Paused { until },
                misses: rest.misses.saturating_add(1),
                ..rest
            });
        }
        if let Some(&resting) = self.books.order(order_id(name.sender, name.key)) {
            if legacy.filled.0 > 0 {
                self.books.annotate(&resting, |note| note.add_fill(legacy.filled));
            }
            if order.reduce_only {
                self.books.mark_exit(&resting);
            }
            self.books.note_firing(name, Trigger { entry: None, pair: None, ..trigger });
        }
        if filled > 0 || !waits_again {
            let (label, effect) = (self.books.labels.of(name), result.unwrap_or_else(Effect::Rejected));
            let trigger = Trigger { entry: None, pair: None, ..trigger };
            self.block.record(&Record::Fired(Delimited(Box::new(Fired {
                name,
                order,
                trigger,
                label,
                effect,
                waits_again,
                withheld: Size(size.0 - order.size.0),
            }))));
        }
        self.books.conclude_label(name);
        self.books.conclude_watched(name);
        filled > 0
    }

    /// Ends the entry or the pair of a stop on this account. Either may have yet to run.
    pub(in crate::books) fn end_linked(
        &mut self,
        name @ OrderRef { sender, key }: OrderRef,
        account: AccountId,
        cause: Removal,
    ) {
        if !self.remove(order_id(sender, key), cause)
            && key.deadline() >= self.block.parent().time
            && let Ok(owner) = self.accounts.owner(account)
        {
            self.fences.cancel_named(owner, name, self.now);
        }
    }

    /// As much of the order as its grant allows in one, and at least a lot.
    fn allowed_size(&self, sender: SenderId, order: &Order) -> Size {
        let limits = self.access.grants().terms(order.account, sender).and_then(|it| it.limits.as_deref());
        let Some(most) = limits.and_then(|it| it.max_order_value) else { return order.size };
        Size((most.0 / self.markets[order.market].worth()).max(1).min(order.size.0.into()) as u32)
    }

    /// The worst price up to the order's own at which its margin and its grant let it run. If none does, the mark.
    fn allowed_limit(&mut self, sender: SenderId, order: &Order, footing: (Authority, Slot)) -> Price {
        let mark = self.markets[order.market].mark;
        let mut allows = |price| self.check_limits(sender, order, footing, Price(price), order.size).is_ok();
        if reaches(order.side, mark, order.price) || allows(order.price.0) {
            return order.price;
        }
        let (mut allowed, mut refused) = (mark.0, if allows(mark.0) { order.price.0 } else { mark.0 });
        while allowed.abs_diff(refused) > 1 {
            let middle = allowed.midpoint(refused);
            *if allows(middle) { &mut allowed } else { &mut refused } = middle;
        }
        Price(allowed)
    }
}
