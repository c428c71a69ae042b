//! Stops: orders that wait off the book until the mark reaches their trigger. A take-profit is one too.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::{OrderRef, Removal};
use crate::label::Label;
use crate::later::Delimited;
use crate::query::past::OrderStatus;
use crate::{Action, Effect, Key, Order, Price, Side, Size, TimeInForce, UnixMillis};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TriggerKind {
    /// A sell fires when the mark falls to the price, and a buy when it rises to it.
    Stop,
    /// The other way round.
    TakeProfit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trigger {
    pub kind: TriggerKind,
    pub price: Price,
    /// It cannot fire before this order's first fill, and ends if that order ends with none. Like `pair`, it is of the
    /// same sender, account and market, and may still be on its way.
    pub entry: Option<Key>,
    /// Another stop, or an order. Once either has filled, the other is removed.
    pub pair: Option<Key>,
    /// Its size is that of the position when it fires. The order's own size must be 0.
    pub whole_position: bool,
}

impl Trigger {
    pub fn stop(price: Price) -> Self {
        Self { kind: TriggerKind::Stop, price, entry: None, pair: None, whole_position: false }
    }

    pub fn take_profit(price: Price) -> Self {
        Self { kind: TriggerKind::TakeProfit, ..Self::stop(price) }
    }

    /// Whether an order on this side waits for the mark to rise.
    pub fn awaits_rise(&self, side: Side) -> bool {
        (self.kind == TriggerKind::Stop) == (side == Side::Buy)
    }
}

/// The message that places a stop. Its outcome is [`Effect::Done`], and a [`Fired`] record tells of its firing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stop {
    /// What it places when it fires.
    pub order: Order,
    pub trigger: Trigger,
    /// The stop or order that it replaces. That one stays if this one is rejected.
    pub replaces: Option<Key>,
    /// If it has not been accepted by this time, by the venue's clock, it is rejected.
    pub deadline: Option<UnixMillis>,
    pub label: Option<Label>,
    /// After this time it is removed, whether it waits or rests.
    pub expires: Option<UnixMillis>,
}

impl Stop {
    pub fn new(order: Order, trigger: Trigger) -> Self {
        Self { order, trigger, replaces: None, deadline: None, label: None, expires: None }
    }

    /// What is wrong with it under `key`, whatever the venue's state.
    pub fn fault(&self, key: Key) -> Option<&'static str> {
        let (order, Trigger { price, entry, pair, whole_position, .. }) = (&self.order, self.trigger);
        let named = [Some(key), self.replaces, entry, pair];
        Some(match order.time_in_force {
            TimeInForce::PostOnly | TimeInForce::FillOrKill => "a stop cannot be post-only or fill-or-kill",
            _ if price.0 == 0 => "a stop's trigger must be above 0",
            limit if limit != TimeInForce::Market && order.price.0 == 0 => "a stop's limit must be above 0",
            _ if whole_position && order.size.0 > 0 => "a stop for the whole position must have a size of 0",
            _ if !whole_position && order.size.0 == 0 => "an order's size must be above 0",
            _ if !order.reduce_only && (whole_position || entry.is_some()) => {
                "a stop that has an entry, or is for the whole position, must be reduce-only"
            }
            _ if (1..named.len()).any(|at| named[at].is_some() && named[..at].contains(&named[at])) => {
                "a stop, its entry, its pair and the order that it replaces must all differ"
            }
            _ => return None,
        })
    }
}

impl From<Stop> for Action {
    fn from(stop: Stop) -> Self {
        Self::PlaceStop(Delimited(Box::new(stop)))
    }
}

impl Action {
    /// The order that it places, at once or when it fires.
    pub fn order_or_stop(&self) -> Option<&Order> {
        self.order().or_else(|| self.stop().map(|stop| &stop.order))
    }

    #[inline]
    pub fn stop(&self) -> Option<&Stop> {
        if let Self::PlaceStop(Delimited(stop)) = self { Some(stop) } else { None }
    }
}

impl Removal {
    /// Whether a sweep with this cause only cuts risk, and so leaves a position its reduce-only stops.
    pub fn spares_exits(self) -> bool {
        matches!(self, Self::DeadMan | Self::Protection | Self::Liquidation | Self::Breach(_))
    }
}

/// A stop that has yet to fire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WaitingStop {
    pub name: OrderRef,
    /// With the size that is left.
    pub order: Order,
    /// With its entry and its pair as they are named now, while those are open.
    pub trigger: Trigger,
    pub label: Option<Label>,
    /// Its entry has yet to fill.
    pub awaits_entry: bool,
    /// By earlier firings.
    pub filled: Size,
    pub expires: Option<UnixMillis>,
}

/// A stop fired. Its fills come before this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fired {
    pub name: OrderRef,
    /// As it ran: cut to the position, and with a limit that the band, its margin and its grant allowed.
    pub order: Order,
    pub trigger: Trigger,
    pub label: Option<Label>,
    /// `Placed` or `Rejected`.
    pub effect: Effect,
    /// What it has not filled is a waiting stop again.
    pub waits_again: bool,
    /// What its grant's largest order kept out of `order`.
    pub withheld: Size,
}

impl Fired {
    /// What it filled, what it left unfilled, and its status after that.
    pub fn result(&self) -> (Size, Size, OrderStatus) {
        let (filled, resting) = match self.effect {
            Effect::Placed { filled, resting, .. } => (filled, resting),
            _ => Default::default(),
        };
        let unfilled = Size(self.order.size.0.saturating_sub(filled.0).saturating_add(self.withheld.0));
        match self.effect {
            _ if self.waits_again => (filled, unfilled, OrderStatus::WAITING),
            _ if resting.0 > 0 => (filled, resting, OrderStatus::Open),
            Effect::Rejected(rejection) => (filled, unfilled, OrderStatus::Rejected(rejection)),
            _ if unfilled.0 == 0 => (filled, unfilled, OrderStatus::Filled),
            _ => (filled, unfilled, OrderStatus::Lapsed),
        }
    }
}
