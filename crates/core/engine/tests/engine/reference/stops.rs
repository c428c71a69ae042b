//! Stops. They are kept in the order in which they came to their stages.

use std::collections::BTreeSet;

use tidewater_types::Rejection::*;
use tidewater_types::batch::Routed;
use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::later::Delimited;
use tidewater_types::stamp::Stamp;
use tidewater_types::stops::{Fired, Stop, Trigger, TriggerKind, WaitingStop};
use tidewater_types::*;

use super::trading::direction;
use super::{Exchange, Open, Reference, ensure, name};

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    AwaitsEntry,
    Armed,
    DueIn(usize),
    PausedUntil(u64),
}

#[derive(Clone, Copy)]
pub struct Waiting {
    name: OrderRef,
    order: Order,
    trigger: Trigger,
    stage: Stage,
    filled: u32,
    misses: u32,
}

fn position(order: &Order) -> (AccountId, MarketId) {
    (order.account, order.market)
}

pub fn only_cuts_risk(cause: Removal) -> bool {
    [Removal::DeadMan, Removal::Protection, Removal::Liquidation, Removal::BREACH].contains(&cause)
}

impl Waiting {
    fn open(&self) -> Open {
        Open { name: self.name, order: self.order }
    }

    fn other(&self, key: Key) -> OrderRef {
        OrderRef { sender: self.name.sender, key }
    }

    /// 1 if the mark must rise.
    fn way(&self) -> i128 {
        direction(self.order.side) * if self.trigger.kind == TriggerKind::Stop { 1 } else { -1 }
    }

    fn nearness(&self) -> (MarketId, i128, i128) {
        (self.order.market, self.way(), self.way() * i128::from(self.trigger.price.0))
    }

    fn round(&self) -> Option<usize> {
        if let Stage::DueIn(round) = self.stage { Some(round) } else { None }
    }
}

impl Exchange {
    /// All that a cancel can find.
    pub fn orders_and_stops(&self) -> Vec<Open> {
        self.open.iter().cloned().chain(self.stops.iter().map(Waiting::open)).collect()
    }

    pub fn find(&self, name: OrderRef) -> Option<Open> {
        self.orders_and_stops().into_iter().find(|open| open.name == name)
    }

    pub fn take_out(&mut self, name: OrderRef) -> Option<Open> {
        let found = self.find(name);
        self.open.retain(|open| open.name != name);
        self.stops.retain(|stop| stop.name != name);
        found
    }

    fn stop(&self, name: OrderRef) -> Option<Waiting> {
        self.stops.iter().copied().find(|stop| stop.name == name)
    }

    fn stop_mut(&mut self, name: OrderRef) -> Option<&mut Waiting> {
        self.stops.iter_mut().find(|stop| stop.name == name)
    }

    fn stops_by<K: Ord>(&self, key: impl Fn(&Waiting) -> Option<K>) -> Vec<Waiting> {
        let mut stops = Vec::from_iter(self.stops.iter().copied().filter(|stop| key(stop).is_some()));
        stops.sort_by_key(key);
        stops
    }

    fn stage(&mut self, name: OrderRef, stage: Stage) {
        let stop = self.stop(name).unwrap();
        self.take_out(name);
        self.stops.push(Waiting { stage, ..stop });
    }

    fn closable(&self, order: &Order) -> i128 {
        (-direction(order.side) * self.size(self.holder(order.account, order.market), order.market)).max(0)
    }

    fn lots_of(&self, Waiting { order, trigger, .. }: &Waiting) -> u32 {
        let most = if trigger.whole_position { u32::MAX } else { order.size.0 };
        if order.reduce_only { self.closable(order).min(most.into()) as u32 } else { most }
    }

    fn has_reached(&self, stop: &Waiting) -> bool {
        stop.way() * (self.market(stop.order.market).mark - i128::from(stop.trigger.price.0)) >= 0
    }

    fn fires_in(&self, market: MarketId) -> bool {
        self.liquidates_in(market) && !self.market(market).delisted
    }

    pub fn may_fire(&self, order: &Order) -> bool {
        let market = self.market(order.market);
        let is_losers = order.reduce_only && market.moved() * direction(order.side) > 0;
        self.fires_in(order.market) && (!market.is_unsettled || is_losers)
    }

    /// `behind` are the stops that await it.
    fn is_spared(&self, name: OrderRef, cause: Removal, behind: &[OrderRef]) -> bool {
        let Some(stop) = self.stop(name) else {
            return self.find(name).is_none() || self.exits.contains(&name);
        };
        let entry =
            stop.trigger.entry.filter(|_| stop.stage == Stage::AwaitsEntry && !behind.contains(&name));
        only_cuts_risk(cause)
            && (stop.order.reduce_only || cause == Removal::Liquidation)
            && entry.is_none_or(|key| self.is_spared(stop.other(key), cause, &[behind, &[name]].concat()))
    }

    pub fn sweep_stops(&mut self, cause: Removal, is_swept: impl Fn(&Open) -> bool) -> usize {
        let swept = self.stops_by(|stop| {
            let is_spared = self.is_spared(stop.name, cause, &[]);
            (is_swept(&stop.open()) && !is_spared).then_some((position(&stop.order), stop.name))
        });
        swept.iter().for_each(|stop| self.remove(stop.name, cause));
        swept.len()
    }

    pub fn clear_stops(&mut self, market: MarketId) {
        for stop in self
            .stops_by(|it| (it.order.market == market && it.stage == Stage::Armed).then_some(it.nearness()))
        {
            self.remove(stop.name, Removal::Delisted);
        }
    }

    pub fn follow_fills(&mut self) {
        let fills = std::mem::take(&mut self.unfollowed);
        let sides = || fills.iter().flat_map(|fill| [fill.maker, fill.taker].map(|party| (party, fill)));
        for stop @ Waiting { name, order, trigger, .. } in
            self.stops_by(|it| Some((position(&it.order), it.name)))
        {
            let own = || sides().filter(|(party, fill)| (party.account, fill.market) == position(&order));
            let filled = |key: Option<Key>| -> u32 {
                let is_its = |order: Option<OrderRef>| key.is_some_and(|key| order == Some(stop.other(key)));
                own().filter(|(party, _)| is_its(party.order)).map(|(_, fill)| fill.size.0).sum()
            };
            let (by_pair, is_flat) = (filled(trigger.pair), order.reduce_only && self.closable(&order) == 0);
            if own().next().is_none() {
                continue;
            }
            let cut = if trigger.whole_position { 0 } else { by_pair };
            let has_entry = trigger.entry.is_some_and(|key| {
                self.find(stop.other(key)).is_some() || self.awaited.contains(&stop.other(key))
            });
            if by_pair > 0 && (is_flat && !has_entry || !order.reduce_only) || cut > 0 && cut >= order.size.0
            {
                self.remove(name, Removal::PAIR);
                continue;
            }
            if cut > 0 {
                self.stop_mut(name).unwrap().order.size.0 -= cut;
                let (account, market) = position(&order);
                self.records.push(Record::Reduced { order: name, account, market, size: Size(cut) });
            }
            if stop.stage == Stage::AwaitsEntry {
                let opener =
                    |fill: &block::Fill| if fill.taker_side == order.side { fill.maker } else { fill.taker };
                let entry = trigger.entry.map(|key| stop.other(key));
                if own().any(|(party, fill)| party == opener(fill) && party.order == entry) && !is_flat {
                    self.stage(name, Stage::Armed);
                }
            } else if is_flat && has_entry {
                self.stage(name, Stage::AwaitsEntry);
            } else if is_flat {
                self.remove(name, Removal::ReduceOnly);
            }
        }
    }

    fn watchers(&self, name: OrderRef) -> Vec<Waiting> {
        let names = |it: &Waiting| {
            it.name.sender == name.sender && [it.trigger.entry, it.trigger.pair].contains(&Some(name.key))
        };
        self.stops_by(|it| names(it).then_some(it.name))
    }

    fn rename(&mut self, watcher: OrderRef, old: Key, new: Option<Key>) {
        let Trigger { entry, pair, .. } = &mut self.stop_mut(watcher).unwrap().trigger;
        [entry, pair].into_iter().filter(|key| **key == Some(old)).for_each(|key| *key = new);
    }

    pub fn filled_as_stop(&self, name: OrderRef) -> u32 {
        self.stop(name).map_or(0, |stop| stop.filled)
    }

    /// The pair that goes if the stop `old` is replaced by this plain order.
    pub fn pair_ended_by(&self, old: OrderRef, new: OrderRef, order: &Order) -> Option<OrderRef> {
        let stop = self.stop(old).filter(|it| position(&it.order) == position(order))?;
        Some(stop.other(stop.trigger.pair?)).filter(|&pair| pair != new && self.stop(pair).is_none())
    }

    /// For an amendment that has inherited fills.
    pub fn arm_stops_of(&mut self, entry: OrderRef, order: &Order) {
        for stop in self.watchers(entry) {
            let awaits = stop.stage == Stage::AwaitsEntry && stop.trigger.entry == Some(entry.key);
            let closes = position(&stop.order) == position(order) && stop.order.side != order.side;
            if awaits && closes && self.closable(&stop.order) > 0 {
                self.stage(stop.name, Stage::Armed);
            }
        }
    }

    pub fn pass_on_links(&mut self, old: OrderRef, new: OrderRef, order: &Order) {
        let watchers = self.watchers(old);
        if watchers.iter().chain(&self.watchers(new)).all(|it| position(&it.order) == position(order)) {
            self.awaited.insert(new);
            watchers.iter().for_each(|it| self.rename(it.name, old.key, Some(new.key)));
        }
    }

    fn make_due(&mut self, name: OrderRef) {
        let holder = |name: OrderRef| self.senders[name.sender.0 as usize].1;
        let current = self.stops.iter().filter_map(Waiting::round).min().unwrap_or(0);
        let before =
            self.stops.iter().filter(|it| it.round().is_some() && holder(it.name) == holder(name)).count();
        self.stage(name, Stage::DueIn(current + before));
    }

    fn is_ready(&self, it: &Waiting) -> bool {
        (it.misses > 0 || self.has_reached(it)) && self.fires_in(it.order.market)
    }

    /// Those that would close the holder's positions now.
    fn ready_stops(&self, holder: AccountId) -> Vec<Waiting> {
        self.stops_by(|it| {
            let closes = self.holder(it.order.account, it.order.market) == holder
                && it.order.reduce_only
                && it.stage != Stage::AwaitsEntry;
            (closes && self.is_ready(it)).then_some((it.order.market, it.name))
        })
    }

    pub fn has_stop(&self, account: AccountId, market: MarketId) -> bool {
        self.stops.iter().any(|it| (it.order.account, it.order.market) == (account, market))
    }

    pub fn has_ready_stop(&self, holder: AccountId, market: MarketId) -> bool {
        self.ready_stops(holder).iter().any(|it| it.order.market == market)
    }

    /// Goes as far from the mark towards the order's price as its margin and its grant allow.
    fn allowed_limit(&self, name: OrderRef, order: Order) -> Price {
        let (mark, sign) = (self.market(order.market).mark, direction(order.side));
        let price = |ticks: i128| Price((mark + sign * ticks) as u32);
        let most = sign * (i128::from(order.price.0) - mark);
        let allows = |ticks| {
            ticks <= most
                && self.afforded(&order, mark + sign * ticks) == mark + sign * ticks
                && !matches!(
                    self.clone().place(name, Order { price: price(ticks), ..order }),
                    Err(Margin | GrantLimit | TotalValue | StaleOracle)
                )
        };
        price((0..32).rev().fold(most.min(0), |ticks, bit| {
            if allows(ticks + (1 << bit)) { ticks + (1 << bit) } else { ticks }
        }))
    }
}

impl Reference {
    fn is_coming(&self, name: OrderRef) -> bool {
        matches!(self.fate(name), Fate::Unseen | Fate::Committed { .. })
    }

    pub fn place_stop(&mut self, entry: &Entry, stop: &Stop) -> Result<Effect, Rejection> {
        let name = name(entry);
        self.fates.insert(name, Fate::Committed { content: entry.action.fingerprint() });
        self.label_for(entry).into_iter().for_each(|label| self.attach(name, label));
        let checked = self.check_standing(entry).and_then(|()| self.check_stop(name, stop));
        if let Some(after) = entry.action.predecessor()
            && checked.is_ok()
        {
            self.succeed(entry, after);
        }
        let mut new = checked?;
        self.vetoes.get(&name).map_or(Ok(()), |&rejection| Err(rejection))?;
        let is_pair =
            |it: &Waiting| it.trigger.pair == Some(name.key) && position(&it.order) == position(&stop.order);
        let first = self.exchange.watchers(name).into_iter().find(is_pair);
        new.trigger.pair = new.trigger.pair.or(first.map(|it| it.name.key));
        if let Some(other) = new.trigger.pair.and_then(|key| self.exchange.stop_mut(new.other(key))) {
            other.trigger.pair = Some(name.key);
        }
        let coming = new.trigger.entry.map(|key| new.other(key)).filter(|&it| self.is_coming(it));
        self.exchange.awaited.extend(coming);
        self.exchange.stops.push(new);
        Ok(Effect::Done)
    }

    fn check_stop(
        &self,
        name: OrderRef,
        stop @ &Stop { order, trigger, replaces, .. }: &Stop,
    ) -> Result<Waiting, Rejection> {
        ensure(stop.fault(name.key).is_none(), OutOfRange)?;
        let (exchange, other) = (&self.exchange, |key| OrderRef { key, ..name });
        let mut new = Waiting { name, order, trigger, stage: Stage::Armed, filled: 0, misses: 0 };
        let is_open = |key: Key| {
            let is_near = key.created() <= exchange.now.max(name.key.created()).saturating_add(1000);
            exchange.find(other(key)).is_some()
                || self.is_queued(other(key))
                || is_near && self.is_coming(other(key))
        };
        for key in
            [trigger.entry, trigger.pair].into_iter().flatten().filter(|&key| is_open(key)).chain([name.key])
        {
            let mut orders = exchange
                .watchers(other(key))
                .into_iter()
                .map(|it| it.open())
                .chain(exchange.find(other(key)));
            ensure(orders.all(|it| position(&it.order) == position(&order)), NotLinkable)?;
        }
        new.trigger.entry = trigger.entry.filter(|&key| is_open(key));
        let follows_entry = trigger.entry.is_some();
        match trigger.entry.filter(|&key| !is_open(key)).map(|key| self.fate(other(key))) {
            Some(Fate::Ran { outcome: Outcome { effect: Effect::Placed { filled, .. }, .. }, .. }) => {
                let its = self.orders[&other(trigger.entry.unwrap())];
                ensure(
                    filled.0 > 0 && position(&its) == position(&order) && its.side != order.side,
                    NotLinkable,
                )?
            }
            fate => ensure(fate.is_none(), NotLinkable)?,
        }
        if let Some(key) = new.trigger.entry {
            let entry = exchange.find(other(key));
            ensure(entry.as_ref().is_none_or(|it| it.order.side != order.side), NotLinkable)?;
            let has_filled = |key| {
                let is_armed = |it: &Waiting| {
                    it.trigger.entry == Some(key)
                        && it.order.side == order.side
                        && it.stage != Stage::AwaitsEntry
                };
                let is_current = exchange.stop(other(key)).is_none() && is_open(key);
                is_current && exchange.filled(other(key)) > 0
                    || exchange.watchers(other(key)).iter().any(is_armed)
            };
            let is_unseen = entry.is_none() && !self.is_queued(other(key));
            let before =
                replaces.and_then(|old| exchange.stop(other(old))?.trigger.entry).filter(|_| is_unseen);
            if !has_filled(key) && !before.is_some_and(has_filled) || exchange.closable(&order) == 0 {
                new.stage = Stage::AwaitsEntry;
            }
        }
        if let Some(key) = trigger.pair {
            let its = exchange.stop(other(key)).and_then(|it| it.trigger.pair).filter(|&key| is_open(key));
            ensure(is_open(key) && [None, Some(name.key), replaces].contains(&its), NotLinkable)?;
        }
        let old = replaces
            .and_then(|key| exchange.stop(other(key)))
            .filter(|old| position(&old.order) == position(&order));
        if let Some(old) = old {
            let taken = [Some(name.key), new.trigger.entry, new.trigger.pair];
            let kept = |key: Option<Key>| key.filter(|&it| !taken.contains(&key) && is_open(it));
            new.trigger.pair = new.trigger.pair.or(kept(old.trigger.pair));
            if new.trigger.entry.is_none() && order.reduce_only && order.side == old.order.side {
                new.trigger.entry = kept(old.trigger.entry);
                if new.trigger.entry.is_some() && old.stage == Stage::AwaitsEntry {
                    new.stage = old.stage;
                }
            }
        }
        exchange.check_trading(order.market)?;
        let is_armed = new.stage == Stage::Armed;
        let size = if is_armed { exchange.lots_of(&new) } else { order.size.0 };
        ensure(!is_armed || follows_entry || !exchange.has_reached(&new), TriggerReached)?;
        ensure(order.reduce_only || order.size >= exchange.market(order.market).spec.min_size, TooSmall)?;
        ensure(!is_armed || size > 0, WouldNotReduce)?;
        exchange.check_grant(
            name.sender,
            &Order { size: Size(size.max(1)), ..order },
            exchange.market(order.market).mark,
        )?;
        let others = exchange.stops.iter().filter(|it| position(&it.order) == position(&order)).count();
        ensure(old.is_some() || others < 32, TooManyStops).map(|()| new)
    }

    /// The model keeps no ledger. Once capacity has been set, it is told which stops have `fired`, and takes any other that
    /// opens a position to have waited for its holder's share.
    pub fn fire_stops(&mut self, distressed: &[AccountId], fired: &BTreeSet<OrderRef>) {
        let exchange = &mut self.exchange;
        let (now, first_record) = (exchange.now, exchange.records.len());
        // The model keeps no ledger. A debt is still there in the block that raises the capacity.
        let is_tiny = exchange.policy.capacity < 1000;
        let may_lack_share = std::mem::replace(&mut exchange.controls.was_capacity_tiny, is_tiny) || is_tiny;
        for stop in exchange.stops_by(|it| {
            if let Stage::PausedUntil(at) = it.stage { (at <= now).then_some(at) } else { None }
        }) {
            exchange.make_due(stop.name);
        }
        for stop in exchange
            .stops_by(|it| (it.stage == Stage::Armed && exchange.is_ready(it)).then_some(it.nearness()))
        {
            exchange.make_due(stop.name);
        }
        while let Some(&stop) = self.exchange.stops_by(Waiting::round).first() {
            if !stop.order.reduce_only
                && may_lack_share
                && !fired.contains(&stop.name)
                && self.exchange.may_fire(&stop.order)
            {
                self.exchange.stage(stop.name, Stage::PausedUntil(now.saturating_add(100)));
            } else {
                self.give_turn(stop);
            }
        }
        for &account in distressed {
            let mut stops = self.exchange.ready_stops(account);
            let mut retried = BTreeSet::new();
            stops.retain(|it| {
                it.misses == 0 && !matches!(it.stage, Stage::PausedUntil(_))
                    || retried.insert(it.order.market)
            });
            for stop in stops {
                self.exchange
                    .stop(stop.name)
                    .filter(|it| it.stage != Stage::AwaitsEntry)
                    .into_iter()
                    .for_each(|it| self.give_turn(it));
            }
        }
        if self.exchange.records[first_record..].iter().any(|it| matches!(it, Record::Fill(_))) {
            self.exchange.settle_markets();
        }
    }

    fn give_turn(&mut self, stop: Waiting) {
        if self.exchange.may_fire(&stop.order) {
            self.fire(stop);
        } else if self.exchange.fires_in(stop.order.market) {
            self.exchange.stage(stop.name, Stage::PausedUntil(self.exchange.now.saturating_add(1)));
        } else if stop.misses > 0 && !self.exchange.market(stop.order.market).delisted {
            self.exchange.stage(stop.name, Stage::PausedUntil(self.exchange.now.saturating_add(1_600)));
        } else {
            self.exchange.stage(stop.name, Stage::Armed);
        }
    }

    fn fire(&mut self, mut stop @ Waiting { name, mut order, trigger, .. }: Waiting) {
        let exchange = &mut self.exchange;
        exchange.take_out(name);
        let waits = |exchange: &Exchange, key: Key| exchange.stop(OrderRef { key, ..name }).is_some();
        let placed_pair = trigger.pair.filter(|&key| !waits(exchange, key));
        for (key, cause) in [(trigger.entry, Removal::ENTRY), (placed_pair, Removal::PAIR)] {
            match key.map(|key| stop.other(key)) {
                Some(other) if exchange.find(other).is_some() => exchange.remove(other, cause),
                Some(other) => _ = self.named.insert((other, exchange.owner(order.account).unwrap(), vec![])),
                None => {}
            }
        }
        let is_market = order.time_in_force == TimeInForce::Market;
        let widest = Order { time_in_force: TimeInForce::Market, price: Price(u32::MAX), ..order };
        order.price = Price(exchange.limit_price(&order).or(exchange.limit_price(&widest)).unwrap() as u32);
        order.time_in_force = if is_market { TimeInForce::ImmediateOrCancel } else { order.time_in_force };
        let lots = exchange.lots_of(&stop);
        order.size = Size(lots);
        let entry = Entry { sender: name.sender, key: name.key, action: Action::Place(order) };
        exchange.arrivals.note(&Routed::new(GatewayId(0), Stamp::at(exchange.now), entry), exchange.now);
        let own_limit = order.price;
        if order.reduce_only {
            exchange.exits.insert(name);
            if let Some(most) =
                exchange.limits.get(&(order.account, name.sender)).and_then(|it| it.max_order_value)
            {
                order.size.0 =
                    i128::from(lots).min(1.max(most.0 / exchange.market(order.market).lot())) as u32;
            }
            order.price = exchange.allowed_limit(name, order);
        } else if is_market && exchange.closable(&order) >= lots.into() {
            order.price = Price(exchange.afforded(&order, order.price.0.into()) as u32);
        }
        let is_too_large = trigger.whole_position && exchange.closable(&order) > lots.into();
        let is_piece = order.size.0 < lots || order.price != own_limit || is_too_large;
        order.time_in_force = if is_piece { TimeInForce::ImmediateOrCancel } else { order.time_in_force };
        let effect = exchange.place(name, order).unwrap_or_else(Effect::Rejected);
        let (filled, tries_again) = match effect {
            Effect::Placed { filled, .. } => (filled.0, is_market || is_piece || exchange.was_barred),
            _ => (
                0,
                [Margin, OpenInterest, GrantLimit, TotalValue, LossLimit, StaleOracle, WouldNotReduce]
                    .map(Effect::Rejected)
                    .contains(&effect),
            ),
        };
        if exchange.find(name).is_some() {
            exchange.add_filled(name, stop.filled);
        }
        if filled > 0 {
            (stop.filled, stop.misses) = (stop.filled.saturating_add(filled), 0);
            stop.order.size.0 = lots - filled;
        }
        let waits_again = order.reduce_only && tries_again && exchange.lots_of(&stop) > 0;
        let alone = Trigger { entry: None, pair: None, ..trigger };
        if waits_again {
            stop.trigger = Trigger { pair: trigger.pair.filter(|&key| waits(exchange, key)), ..alone };
            let stage = Stage::PausedUntil(exchange.now.saturating_add(100 << stop.misses.min(4)));
            exchange.stops.push(Waiting { stage, misses: stop.misses + 1, ..stop });
        }
        if filled > 0 || !waits_again {
            let fired = Fired {
                name,
                order,
                trigger: alone,
                label: self.labels.get(&name).copied(),
                effect,
                waits_again,
                withheld: Size(lots - order.size.0),
            };
            exchange.records.push(Record::Fired(Delimited(fired.into())));
        }
    }

    fn untie(&mut self, stop: Waiting, key: Key) {
        if stop.stage == Stage::AwaitsEntry && stop.trigger.entry == Some(key) {
            self.exchange.remove(stop.name, Removal::ENTRY);
        } else {
            self.exchange.rename(stop.name, key, None);
        }
    }

    pub fn drop_ended_links(&mut self) {
        for stop in self.exchange.stops_by(|it| Some((it.other(it.trigger.entry?), it.name))) {
            let key = stop.trigger.entry.unwrap();
            if self.exchange.find(stop.other(key)).is_some_and(|entry| entry.order.side == stop.order.side) {
                self.untie(stop, key);
            }
        }
        loop {
            let links = self
                .exchange
                .stops
                .iter()
                .flat_map(|it| [it.trigger.entry, it.trigger.pair].map(|key| Some((it, it.other(key?)))));
            let is_gone = |&(stop, other): &(&Waiting, OrderRef)| {
                !self.is_coming(other)
                    && self.exchange.find(other).is_none_or(|it| position(&it.order) != position(&stop.order))
            };
            let gone = BTreeSet::from_iter(links.flatten().filter(is_gone).map(|(_, other)| other));
            if gone.is_empty() {
                return;
            }
            for other in gone {
                for stop in self.exchange.watchers(other) {
                    self.untie(stop, other.key);
                }
            }
        }
    }

    pub fn stops_of(&self, account: AccountId) -> Vec<WaitingStop> {
        let show = |stop @ Waiting { name, mut order, mut trigger, .. }| {
            if trigger.whole_position && stop.filled > 0 {
                order.size.0 = self.exchange.closable(&order).clamp(0, u32::MAX.into()) as u32;
            }
            for key in [&mut trigger.entry, &mut trigger.pair] {
                *key = key.filter(|&it| {
                    self.is_coming(stop.other(it)) || self.exchange.find(stop.other(it)).is_some()
                });
            }
            let (label, awaits_entry) = (self.labels.get(&name).copied(), stop.stage == Stage::AwaitsEntry);
            WaitingStop {
                name,
                order,
                trigger,
                label,
                awaits_entry,
                filled: Size(stop.filled),
                expires: self.expiry_of(name),
            }
        };
        self.exchange
            .stops_by(|it| (it.order.account == account).then_some(it.name))
            .into_iter()
            .map(show)
            .collect()
    }
}
