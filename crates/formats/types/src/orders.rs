//! Amendments, deadlines, mass quotes and limits on agents, and the records that go with them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::{OrderRef, Removal};
use crate::{
    AccountId, Action, Class, Digest, Key, MarketId, Money, Order, Price, Rejection, SenderId, Side, Size,
    TimeInForce, UnixMillis,
};

/// The most orders that one [`Action::CancelMany`] may name.
pub const MAX_CANCELS: usize = 200;
/// The slots on each side of a [`Ladder`].
pub const MAX_SLOTS: usize = 32;
/// The most [`ClientSwitch`]es that one sender may have armed, besides its plain one.
pub const MAX_CLIENT_SWITCHES: usize = 64;
/// Why a gateway refuses an action that is newer than the venue's rules.
pub const AWAITS_FINALIZE: &str = "this action is known only once the venue's upgrade has been finalized";
/// The longest window of a [`Protection`].
pub const MAX_WINDOW_MS: u32 = 60_000;

/// The order that a new one takes over from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Predecessor {
    /// As in [`Action::Replace`].
    Replace(Key),
    /// Likewise, but the new order's size includes all that the old one has filled.
    Amend(Key),
}

impl Predecessor {
    #[inline]
    pub fn key(self) -> Key {
        let (Self::Replace(key) | Self::Amend(key)) = self;
        key
    }
}

/// An order, with all that a message can say of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placement {
    pub order: Order,
    pub after: Option<Predecessor>,
    /// If it has not run by this time, by the venue's clock, it is rejected. Once it rests, it stays.
    pub deadline: Option<UnixMillis>,
}

impl From<Placement> for Action {
    /// The shortest action that says it.
    fn from(placement: Placement) -> Self {
        match placement {
            Placement { order, after: None, deadline: None } => Self::Place(order),
            Placement { order, after: Some(Predecessor::Replace(old)), deadline: None } => {
                Self::Replace { old, order }
            }
            _ => Self::PlaceWith(Box::new(placement)),
        }
    }
}

/// An order that is removed once the venue's clock has passed `expires`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Expiring {
    pub placement: Placement,
    pub label: Option<crate::label::Label>,
    pub expires: UnixMillis,
}

impl From<Expiring> for Action {
    fn from(order: Expiring) -> Self {
        Self::PlaceUntil(crate::later::Delimited(order).into())
    }
}

/// All of a sender's quotes on one account in one market. A quote's place in its list is its slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ladder {
    pub account: AccountId,
    pub market: MarketId,
    /// A size of 0 leaves the slot empty.
    pub bids: Vec<(Price, Size)>,
    pub asks: Vec<(Price, Size)>,
    /// The venue sets it on a message whose orders it has throttled, which then only pulls the old quotes. It is no
    /// part of the fingerprint.
    pub cancels_only: bool,
}

impl Ladder {
    /// The slots that are not empty.
    pub fn quotes(&self) -> impl Iterator<Item = (QuoteSlot, Price, Size)> {
        let sides = [(Side::Buy, &self.bids), (Side::Sell, &self.asks)].into_iter();
        let slots = sides.flat_map(|(side, quotes)| {
            (0..=u8::MAX)
                .zip(quotes)
                .map(move |(number, &(price, size))| (QuoteSlot { side, number }, price, size))
        });
        slots.filter(|(.., size)| size.0 > 0)
    }

    /// The order that one of its quotes stands for.
    pub fn order(&self, QuoteSlot { side, .. }: QuoteSlot, price: Price, size: Size) -> Order {
        let (&Self { account, market, .. }, time_in_force) = (self, TimeInForce::PostOnly);
        Order {
            account,
            market,
            side,
            time_in_force,
            reduce_only: false,
            self_trade: Default::default(),
            price,
            size,
        }
    }

    pub fn is_too_long(&self) -> bool {
        self.bids.len().max(self.asks.len()) > MAX_SLOTS
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct QuoteSlot {
    pub side: Side,
    pub number: u8,
}

impl QuoteSlot {
    /// The key that names the order which the mass quote with key `message` puts here: a creation time of 0, which no
    /// message can run with, nine bytes of the hash of `message`, and the slot.
    pub fn key(self, message: Key) -> Key {
        Self::keys(message)(self)
    }

    /// [`key`](Self::key) for many slots, with one hash.
    pub fn keys(message: Key) -> impl Fn(Self) -> Key {
        let mut key = [0; 16];
        key[6..15].copy_from_slice(&Digest::of(&message.0).0[..9]);
        move |slot| {
            let mut key = key;
            key[15] = (slot.side as u8) << 7 | slot.number;
            Key(key)
        }
    }

    /// `None` unless the key names an order of a mass quote.
    #[inline]
    pub fn of(key: Key) -> Option<Self> {
        let side = if key.0[15] >> 7 == Side::Buy as u8 { Side::Buy } else { Side::Sell };
        (key.created() == 0).then_some(Self { side, number: key.0[15] & 0x7f })
    }
}

/// Market-maker protection: the sender's orders are pulled once they have filled, as makers, for `limit` or more
/// within `window_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Protection {
    pub limit: Money,
    pub window_ms: u32,
}

/// What an agent's orders must stay within. Values are taken at the mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Limits {
    pub max_order_value: Option<Money>,
    /// Of the account's position in one market, if all of its open orders on the order's side filled.
    pub max_position_value: Option<Money>,
    /// How far above the mark a buy may be priced, or below it a sell.
    pub max_distance_bps: Option<u16>,
}

/// An [`Action::Grant`] with limits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LimitedGrant {
    pub account: AccountId,
    pub agent: SenderId,
    pub markets: Vec<MarketId>,
    pub expires: Option<UnixMillis>,
    pub limits: Limits,
}

/// A large sweep. All that rested in its scope when it began is dead: `pending` of those orders have yet to get their
/// `Removed` record, and may still count in the public depth. A last record with 0 says that all have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sweep {
    /// `None` means any, here and in the next two.
    pub sender: Option<SenderId>,
    pub account: Option<AccountId>,
    pub market: Option<MarketId>,
    pub cause: Removal,
    pub pending: u32,
}

/// A grant under which `agent` cannot trade, but may read the account, cancel all of its orders, [close](crate::grants::Closure)
/// its positions, and revoke its agents other than supervisors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Supervisor {
    pub account: AccountId,
    pub agent: SenderId,
}

impl From<Supervisor> for Action {
    fn from(supervisor: Supervisor) -> Self {
        Self::GrantSupervisor(crate::later::Delimited(supervisor))
    }
}

/// The dead-man switch of one of a sender's clients. No other client moves it, and it ends all of the sender's orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClientSwitch {
    /// A number that the client chooses. 0 names the switch that [`Action::DeadMan`] sets.
    pub client: u32,
    /// `None` disarms it.
    pub at: Option<UnixMillis>,
}

impl From<ClientSwitch> for Action {
    fn from(switch: ClientSwitch) -> Self {
        Self::ClientDeadMan(crate::later::Delimited(switch))
    }
}

/// A mass quote put an order on the book, or else was told why not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quoted {
    pub name: OrderRef,
    pub order: Order,
    pub rejection: Option<Rejection>,
}

impl Action {
    /// The order that this message places under its own key, unless that is a [stop](Self::stop).
    #[inline(always)]
    pub fn order(&self) -> Option<&Order> {
        match self {
            Self::Place(order) | Self::Replace { order, .. } => Some(order),
            _ => self.placement().map(|placement| &placement.order),
        }
    }

    #[inline(always)]
    pub fn predecessor(&self) -> Option<Predecessor> {
        match self {
            Self::Replace { old, .. } => Some(Predecessor::Replace(*old)),
            Self::PlaceStop(stop) => stop.0.replaces.map(Predecessor::Replace),
            _ => self.placement()?.after,
        }
    }

    /// Of the actions that hold one.
    #[inline(always)]
    pub fn placement(&self) -> Option<&Placement> {
        match self {
            Self::PlaceWith(placement) => Some(placement),
            Self::PlaceLabelled(labelled) => Some(&labelled.placement),
            Self::PlaceUntil(expiring) => Some(&expiring.0.placement),
            _ => None,
        }
    }

    /// Turns a mass quote that was throttled into one that only pulls the old quotes, and so draws on the budget for
    /// cancels. False for any other action, and if it already does.
    #[inline]
    pub fn keep_only_cancels(&mut self) -> bool {
        let is_making = self.class() == Some(Class::Make);
        let Self::Quote(ladder) = self else { return false };
        ladder.cancels_only |= is_making;
        is_making
    }

    /// Whether [`Self::keep_only_cancels`] would change it.
    #[inline]
    pub fn has_pull(&self) -> bool {
        matches!(self, Self::Quote(_)) && self.class() == Some(Class::Make)
    }

    /// Whether [`Self::keep_only_cancels`] has changed it.
    #[inline]
    pub fn is_pull(&self) -> bool {
        matches!(self, Self::Quote(ladder) if ladder.cancels_only)
    }

    /// Its list price, in its [class](Self::class): 1, or the number of its parts.
    #[inline]
    pub fn cost(&self) -> u32 {
        match self {
            Self::CancelMany { orders } => orders.len().max(1) as u32,
            Self::CancelChains(it) => it.0.orders().count().max(1) as u32,
            Self::Quote(ladder) if !ladder.cancels_only => ladder.quotes().count().max(1) as u32,
            _ => self.listed_markets().len().max(1) as u32,
        }
    }
}
