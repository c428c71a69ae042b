//! Placing an order: its checks, in the order that they are made, and what is left to rest.

use tidewater_policy::planted::Mistake;
use tidewater_types::block::OrderRef;
use tidewater_types::fees::FeeRates;
use tidewater_types::fixes::Fix;
use tidewater_types::{AccountId, Effect, Order, Price, Rejection, SenderId, Size, TimeInForce};

use super::Trading;
use super::authority::Authority;
use super::matching::{Reach, Taker};
use super::order::{Location, Resting};
use super::prefetch::Guesses;
use super::ticks::Priority;
use crate::accounts::{Checked, Shortfall, closable};
use crate::incoming::{Incoming, may_rest};
use crate::limits::{
    FREE_STEPS, MAX_MATCHES, MAX_OPEN_ORDERS, MAX_POSITION_LOTS, STEPS_PER_ORDER_MET, has_room_for_order,
};
use crate::markets::reaches;
use crate::scope::Scope;
use crate::store::Slot;

impl Trading<'_> {
    /// `inherited` is how much of its size the orders that it amends have filled.
    #[inline(always)]
    pub fn place(
        &mut self,
        incoming @ &Incoming { name: OrderRef { sender, key }, terms: order, .. }: &Incoming,
        (authority, guesses): (Authority, Guesses),
        priority: Priority,
        inherited: Size,
    ) -> Result<Effect, Rejection> {
        let Order { account, market, side, price, size, .. } = *order;
        let has_headroom = self.count_towards_total(sender, order)
            && inherited.0 == 0
            && self.has_headroom(sender, order)
            && (!authority.is_limited
                || self.aside().check_grant_limits(sender, &{ *order }, price, size).is_ok());
        if has_headroom
            && may_rest(order)
            && !self.crosses(order, price)
            && !self.books.sweeps.may_kill(priority)
        {
            let (remaining, reduce_only, location) = (size, false, Location::default());
            let order = Resting {
                key,
                priority,
                sender,
                account,
                price,
                remaining,
                market,
                side,
                reduce_only,
                location,
            };
            self.rest(order, guesses, true);
            return Ok(Effect::Placed { market, filled: Size(0), resting: size });
        }
        // An effect that came from a call would keep the short way's in memory too, where its small fields stall the processor.
        let (filled, resting) = self.aside().place_in_full(
            &{ *incoming },
            (authority, guesses),
            priority,
            inherited,
            has_headroom,
        )?;
        Ok(Effect::Placed { market, filled, resting })
    }

    /// Returns how much has filled, and how much rests.
    #[inline(never)]
    fn place_in_full(
        &mut self,
        &Incoming { name, terms: order, has_fired, .. }: &Incoming,
        (authority, guesses): (Authority, Guesses),
        priority: Priority,
        inherited: Size,
        has_headroom: bool,
    ) -> Result<(Size, Size), Rejection> {
        let OrderRef { sender, key } = name;
        let Order { account, market, side, time_in_force, reduce_only, self_trade, .. } = *order;
        if inherited.0 > 0 && inherited >= order.size {
            return Ok((Size(0), Size(0)));
        }
        self.drop_idle_rows();
        let position = self.position(account, market);
        let (asked, price, size) = match has_headroom {
            true => (order.price, order.price, order.size),
            false => {
                self.check_exactly(sender, order, (authority, position), Size(order.size.0 - inherited.0))?
            }
        };
        if self.any_passable() && self.crosses(order, price) {
            self.pass_front((market, side.opposite()), price);
        }

        let taker = Taker {
            account,
            position,
            order: Some(name),
            is_liquidation: false,
            market,
            side,
            limit: price,
            lots: size.0.into(),
            self_trade,
            staying: None,
        };
        // An order whose limit was moved in must not be told that the book was thin, if more rests within its own.
        let if_short = |trading: &mut Self| match price != asked && trading.is_held_back(order, &taker, asked)
        {
            true => trading.check_limits(sender, order, (authority, position), asked, size).map(drop),
            false => Ok(()),
        };

        let mut filled = 0;
        let mut rests = may_rest(order);
        if self.crosses(order, price) {
            if time_in_force == TimeInForce::PostOnly {
                return Err(Rejection::WouldTake);
            }
            if self.controls.is_reopening(self.now) {
                return Err(Rejection::Reopening);
            }
            let reach = self.plan_take(order, &taker, if_short)?;
            self.carry_out(&taker);
            self.follow_trades();
            filled = reach.lots as u32;
            rests &= !reach.stopped;
        } else if time_in_force == TimeInForce::FillOrKill {
            return if_short(self).and(Err(Rejection::CannotFill));
        } else {
            if_short(self)?;
        }

        let mut rest = Resting {
            key,
            priority,
            sender,
            account,
            price,
            remaining: Size(if rests { size.0 - filled } else { 0 }),
            market,
            side,
            reduce_only,
            location: Location::default(),
        };
        // A large sweep since it got its priority has killed only what rested then. Its own trades may have set that off.
        if self.books.sweeps.any() && self.books.sweeps.killer(&{ rest }).is_some() {
            rest.priority = self.books.ticks.rejoin(priority);
            #[cfg(test)]
            {
                self.books.sweeps.has_put_back = true;
            }
        }
        if reduce_only && rest.remaining.0 > 0 {
            let is_exit = has_fired && self.block.has(Fix::FiredStopGivesWayLast);
            rest.remaining = self.backed_part(&{ rest }, is_exit);
            if rest.remaining.0 == 0 && filled == 0 {
                return Err(Rejection::WouldNotReduce);
            }
        }
        if rest.remaining.0 > 0 {
            let slot = self.rest(rest, guesses, has_headroom);
            if let filled @ 1.. = inherited.0 + filled {
                self.books.annotate(&{ self.books.orders[slot] }, |note| note.add_fill(Size(filled)));
            }
            if reduce_only {
                if has_fired {
                    self.favour_exit(slot);
                }
                self.trim_reduce_only();
            }
        }
        Ok((Size(filled), rest.remaining))
    }

    /// Trades a reduce-only order that the venue has made for its account, in a market that is open. Returns the lots filled.
    pub(super) fn take_for_account(&mut self, order: &Order) -> Result<u64, Rejection> {
        let Order { account, market, side, self_trade, size, .. } = *order;
        self.release_overdue_in(Scope::of_account(account));
        self.net(account);
        let position = self.position(account, market);
        let (limit, checked) = (self.affordable_limit(order, position, order.price), self.checked(order));
        self.accounts
            .check_margin(self.markets, &checked, position, limit, size)
            .map_err(|_| Rejection::Margin)?;
        if self.any_passable() && self.crosses(order, limit) {
            self.pass_front((market, side.opposite()), limit);
        }
        let (lots, is_liquidation) = (size.0.into(), false);
        let taker = Taker {
            account,
            position,
            order: None,
            is_liquidation,
            market,
            side,
            limit,
            lots,
            self_trade,
            staying: None,
        };
        let reach = self.plan_take(order, &taker, |_| Ok(()))?;
        self.carry_out(&taker);
        self.follow_trades();
        Ok(reach.lots)
    }

    /// Returns the limit that the order asks for, the one that its margin pays for, and what it may trade.
    #[inline]
    fn check_exactly(
        &mut self,
        sender: SenderId,
        order: &Order,
        (authority, position): (Authority, Slot),
        unfilled: Size,
    ) -> Result<(Price, Price, Size), Rejection> {
        self.controls.check_open()?;
        let asked = self.markets[order.market].check_price(order, self.now)?;
        self.net(order.account);
        let price = self.affordable_limit(order, position, asked);
        loop {
            match self.check_limits(sender, order, (authority, position), price, unfilled) {
                Err(rejection) if self.make_room(sender, order.account, rejection) => {}
                result => return result.map(|size| (asked, price, size)),
            }
        }
    }

    /// Plans an order's trades as far as its holder's share pays for them, and counts their steps.
    #[inline]
    fn plan_take(
        &mut self,
        order: &Order,
        taker: &Taker,
        if_short: impl FnOnce(&mut Self) -> Result<(), Rejection>,
    ) -> Result<Reach, Rejection> {
        let is_whole = order.time_in_force == TimeInForce::FillOrKill;
        // All but the last of the orders that a closing order meets leave the book, and their makers have paid for that.
        let is_closing = order.reduce_only && !is_whole;
        let winners = self.winners_in_doubt(taker.market).filter(|_| is_closing);
        let barring = winners
            .filter(|_| self.block.has(Fix::CloseEndsWhereBarred) && !Mistake::WinnersLeave.is_planted());
        // Under rules 5 a barred one removes nothing, so a holder with no share left must not try again and again.
        let is_probing = winners.is_some() && barring.is_none() && self.block.meter.room == 0;
        let paid_for = match () {
            () if is_closing && !is_probing => usize::MAX,
            // Once it is known to fill, it may overdraw for the trades.
            () if is_whole => self.block.meter.orders_paid_for(STEPS_PER_ORDER_MET),
            () => self.block.meter.orders_paid_for(2 * STEPS_PER_ORDER_MET),
        };
        let reach = self.plan(taker, MAX_MATCHES, paid_for, barring);
        let steps = STEPS_PER_ORDER_MET * (reach.orders_met - reach.orders_overdue);
        self.block.meter.steps += steps;
        // A rejection removes no order, so nobody would pay for a closing order's long walk.
        if reach.lots < taker.lots && !reach.stopped && !(is_closing && steps > FREE_STEPS) {
            if_short(self)?;
        }
        if self.books.plan.is_over_budget && (is_whole || reach.lots == 0) {
            return Err(Rejection::LossLimit);
        }
        if is_whole && reach.lots < taker.lots {
            self.block.meter.is_cut = reach.is_cut;
            return Err(if reach.is_cut { Rejection::Overloaded } else { Rejection::CannotFill });
        }
        if self.books.plan.is_barred && reach.orders_met - reach.orders_overdue == 1
            || is_probing && reach.is_cut
        {
            return Err(Rejection::OpenInterest);
        }
        // A plan that only closes adds no open interest.
        if barring.is_none() {
            self.check_open_interest(taker, reach.lots)?;
        }
        self.block.meter.steps += steps;
        self.block.meter.is_cut = reach.is_cut;
        if is_closing {
            self.block.meter.waive();
        }
        Ok(reach)
    }

    #[inline(always)]
    fn crosses(&self, order: &Order, price: Price) -> bool {
        self.books
            .levels
            .best(order.market, order.side.opposite())
            .is_some_and(|best| reaches(order.side, price, best))
    }

    #[inline]
    pub(super) fn taker_fee_ppm(&self, order: &Order) -> i32 {
        let pays_own = order.time_in_force != TimeInForce::PostOnly;
        let own = pays_own.then(|| self.access.fees_of(self.accounts, order.account)).flatten();
        FeeRates::in_market(&self.markets[order.market].spec, own).taker_fee_ppm
    }

    #[inline]
    fn checked(&self, order: &Order) -> Checked {
        Checked::new(*order, self.taker_fee_ppm(order))
    }

    #[inline]
    pub(super) fn affordable_limit(&mut self, order: &Order, position: Slot, asked: Price) -> Price {
        let order = self.checked(order);
        self.accounts.affordable_limit(self.markets, &order, position, asked)
    }

    /// Ends the overdue orders that may have made a check fail. False if there are none.
    #[cold]
    fn make_room(&mut self, sender: SenderId, account: AccountId, rejection: Rejection) -> bool {
        self.release_overdue_in(Scope::of_account(account))
            || rejection == Rejection::TooManyOrders && self.release_overdue_in(Scope::of_sender(sender))
    }

    /// The checks that overdue orders can make fail, and never pass. The account must be [netted](Self::net).
    #[inline]
    pub(super) fn check_limits(
        &mut self,
        sender: SenderId,
        order: &Order,
        (authority, position): (Authority, Slot),
        price: Price,
        unfilled: Size,
    ) -> Result<Size, Rejection> {
        let size = self.check_size(sender, order, position, unfilled)?;
        if authority.is_limited {
            self.check_grant_limits(sender, order, price, size)?;
        }
        if self.access.grants().totals().has_limit(order.account) {
            self.check_total_value(sender, order, size.0.into())?;
        }
        let order = self.checked(order);
        let margin = self.accounts.check_margin(self.markets, &order, position, price, size);
        margin.map(|()| size).map_err(|shortfall| match shortfall {
            Shortfall::Margin(lacking) => self.block.lacks_margin(lacking),
            Shortfall::Stale => Rejection::StaleOracle,
        })
    }

    /// What the order may trade, cut to the position if it is reduce-only.
    #[inline]
    fn check_size(
        &self,
        sender: SenderId,
        order: &Order,
        position: Slot,
        unfilled: Size,
    ) -> Result<Size, Rejection> {
        let position = &self.accounts.positions()[position];
        // A position below the minimum size must still be closable.
        if order.size < if order.reduce_only { Size(1) } else { self.markets[order.market].spec.min_size } {
            return Err(Rejection::TooSmall);
        }
        let open = self.books.order_groups.orders_on(order.account);
        let alive = self.books.orders.len() - self.books.sweeps.dead();
        let has_room = open.max(self.books.order_groups.orders_of(sender)) < MAX_OPEN_ORDERS
            && has_room_for_order(open, alive, self.accounts.len());
        if !has_room && may_rest(order) {
            return Err(Rejection::TooManyOrders);
        }
        let lots = u64::from(unfilled.0);
        if order.reduce_only {
            return match closable(position.lots, order.side).min(lots) {
                0 => Err(Rejection::WouldNotReduce),
                lots => Ok(Size(lots as u32)),
            };
        }
        let open = position.open_lots[order.side as usize] as u64 + lots;
        if self.markets[order.market].reduce_only && open > closable(position.lots, order.side) {
            return Err(Rejection::WouldNotReduce);
        }
        let total = position.lots.unsigned_abs() + open;
        if total > MAX_POSITION_LOTS { Err(Rejection::OutOfRange) } else { Ok(unfilled) }
    }
}
