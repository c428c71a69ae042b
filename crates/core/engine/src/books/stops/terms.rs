//! The checks on a new stop. Margin and the band count only when it fires.

use tidewater_types::{Order, Rejection, Size};

use super::{Stage, Waiting};
use crate::accounts::{Accounts, closable};
use crate::books::{Authority, Trading};
use crate::limits::{MAX_STOPS, MAX_STOPS_PER_HOLDER, MAX_STOPS_PER_POSITION, STOPS_PER_WEIGHT};
use crate::scope::Scope;

fn closable_by(accounts: &Accounts, order: &Order) -> u64 {
    let position = accounts.positions().by_id((order.account, order.market));
    position.map_or(0, |position| closable(position.lots, order.side))
}

impl Waiting {
    /// What it would place now.
    pub(super) fn size_in(&self, accounts: &Accounts) -> Size {
        let Self { order, trigger, .. } = self;
        let most = if trigger.whole_position { u32::MAX } else { order.size.0 };
        Size(if order.reduce_only { closable_by(accounts, order).min(most.into()) as u32 } else { most })
    }
}

impl Trading<'_> {
    /// The lots of its position that this order could close.
    pub fn closable_by(&self, order: &Order) -> u64 {
        closable_by(self.accounts, order)
    }

    pub(super) fn size_of_stop(&self, stop: &Waiting) -> Size {
        stop.size_in(self.accounts)
    }

    /// One that `follows_entry` is judged only once that has filled, so the mark may be anywhere.
    pub fn check_stop(
        &mut self,
        stop: &Waiting,
        authority: Authority,
        follows_entry: bool,
    ) -> Result<(), Rejection> {
        if authority.is_limited {
            self.net(stop.order.account);
        }
        let (order, market) = (&stop.order, &self.markets[stop.order.market]);
        self.controls.check_open()?;
        market.check_trading(self.now)?;
        let is_armed = stop.stage == Stage::Armed;
        let size = if is_armed { self.size_of_stop(stop) } else { order.size };
        match () {
            () if is_armed && !follows_entry && stop.is_reached_by(market.mark) => {
                Err(Rejection::TriggerReached)
            }
            () if !order.reduce_only && size < market.spec.min_size => Err(Rejection::TooSmall),
            () if is_armed && size.0 == 0 => Err(Rejection::WouldNotReduce),
            () if authority.is_limited => {
                self.check_grant_limits(stop.name.sender, order, market.mark, size.max(Size(1)))
            }
            () => Ok(()),
        }
    }

    /// `weight` is its holder's. The stop that it `replaces` makes room.
    pub fn check_room_for_stop(
        &self,
        stop: &Waiting,
        weight: u32,
        replaces: Option<&Waiting>,
    ) -> Result<(), Rejection> {
        let (stops, (account, market)) = (&self.books.stops, stop.position());
        let most = weight.saturating_mul(STOPS_PER_WEIGHT).min(MAX_STOPS_PER_HOLDER);
        let fits_holder =
            replaces.is_some() || stops.counts(stop.holder).all < most && stops.table.len() < MAX_STOPS;
        let fits_position = replaces.is_some_and(|old| old.position() == stop.position())
            || stops.on(account, Some(market)).count() < MAX_STOPS_PER_POSITION;
        if fits_holder && fits_position { Ok(()) } else { Err(Rejection::TooManyStops) }
    }

    /// Comes before anything reads an account's stops, so that none of them has ended.
    pub fn fire_overdue_around(&mut self, order: &Order) {
        self.fire_overdue_in(Scope::of_account(order.account));
    }
}
