//! The Borsh encodings of orders, cancels and fills, written out.
//!
//! Every replica reads and writes them millions of times a second, and the derived code takes several
//! times as long. Tests compare the two.

mod entries;
mod frames;
pub(crate) mod notices;
mod records;

use std::io;

use borsh::BorshDeserialize;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::records::Records;
use crate::action::SelfTrade;
use crate::attempt::Attempt;
use crate::balance::{BalanceChange, Cause};
use crate::batch::{Plain, PlainBytes, PlainKind, Routed, SIGNATORY_TAG};
use crate::block::{Fill, OrderRef, Party, Removal};
use crate::login::Signatory;
use crate::stamp::Stamp;
use crate::{
    AccountId, Action, Effect, Entry, GatewayId, Key, MarketId, Order, Price, SenderId, Side, Size,
    TimeInForce,
};

const KEY_AT: usize = size_of::<GatewayId>() + size_of::<Stamp>() + size_of::<SenderId>();
const ORDER_BYTES: usize = 18;
const PLACE_BYTES: usize = 1 + ORDER_BYTES;
const CANCEL_BYTES: usize = 1 + size_of::<Key>();
const REPLACE_BYTES: usize = CANCEL_BYTES + ORDER_BYTES;
/// The first byte of a [`Record::Ran`](crate::block::Record::Ran).
pub const RAN_TAG: u8 = 0;
const PLACED_TAG: u8 = 0;
const CANCELLED_TAG: u8 = 1;
const REJECTED_TAG: u8 = 7;
const REMOVED_TAG: u8 = 4;
const FILL_TAG: u8 = 3;
const BALANCE_TAG: u8 = 8;
const FILL_CAUSE_TAG: u8 = 2;
const PLACE_TAG: u8 = 0;
const CANCEL_TAG: u8 = 1;
const REPLACE_TAG: u8 = 2;

impl Routed {
    /// Takes one encoded entry off `bytes` and returns it with its key, without decoding the common
    /// actions, whose sizes are fixed.
    #[inline(always)]
    pub fn split_off<'a>(bytes: &mut &'a [u8]) -> Option<(Key, &'a [u8])> {
        let (key, rest) = bytes.get(KEY_AT..)?.split_first_chunk()?;
        let attempt_bytes = if Attempt::begins_with(*rest.first()?) { Attempt::BYTES } else { 0 };
        let action = rest.get(attempt_bytes..)?;
        let action_bytes = match *action.first()? {
            PLACE_TAG => PLACE_BYTES,
            CANCEL_TAG => CANCEL_BYTES,
            REPLACE_TAG => REPLACE_BYTES,
            _ => rare_action_bytes(action)?,
        };
        Some((Key(*key), bytes.split_off(..KEY_AT + key.len() + attempt_bytes + action_bytes)?))
    }

    /// The sender of an entry that [`Self::split_off`] gave, and its signatory and action, which all copies share.
    #[inline]
    pub fn content(encoded: &[u8]) -> (SenderId, &[u8]) {
        let sender = encoded[..KEY_AT].last_chunk().expect("the sender comes before the key");
        let rest = &encoded[KEY_AT + size_of::<Key>()..];
        let attempt_bytes = if Attempt::begins_with(rest[0]) { Attempt::BYTES } else { 0 };
        (SenderId(u32::from_le_bytes(*sender)), &rest[attempt_bytes..])
    }

    /// Whether an entry that [`Self::split_off`] gave is a [trial](Attempt::is_trial).
    #[inline]
    pub fn is_trial(encoded: &[u8]) -> bool {
        let attempt = encoded[KEY_AT + size_of::<Key>()..].first_chunk();
        attempt.is_some_and(|&bytes: &[u8; _]| {
            Attempt::begins_with(bytes[0]) && Attempt::from_bytes(bytes).is_trial
        })
    }

    /// As [`Self::write`], if the entry is an order or a cancel.
    #[inline]
    pub(crate) fn write_common(
        (gateway, stamp, attempt): (GatewayId, Stamp, Attempt),
        entry: &Entry,
        writer: &mut impl io::Write,
    ) -> Option<io::Result<()>> {
        let mut bytes = [0; MOST_BYTES];
        let head = Cursor::new(&mut bytes).put(gateway.0.to_le_bytes()).put(stamp.0.to_le_bytes());
        head.put(entry.sender.0.to_le_bytes()).put(entry.key.0).put(attempt.to_bytes()).action(
            &entry.action,
            #[inline(always)]
            |cursor| cursor.write_to(writer),
        )
    }

    /// Replaces the attempt of an encoded entry that has one.
    #[inline]
    pub fn rewrite(encoded: &mut [u8], attempt: Attempt) {
        encoded[KEY_AT + size_of::<Key>()..][..Attempt::BYTES].copy_from_slice(&attempt.to_bytes());
    }
}

/// With its signatory, if it has one.
#[inline(never)]
fn rare_action_bytes(mut action: &[u8]) -> Option<usize> {
    match *action.first()? {
        SIGNATORY_TAG => {
            borsh::object_length(&<(u8, Signatory, Action)>::deserialize(&mut action).ok()?).ok()
        }
        _ => borsh::object_length(&Action::deserialize(&mut action).ok()?).ok(),
    }
}

#[inline(always)]
fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

#[inline(always)]
fn read<const N: usize>(reader: &mut impl io::Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}

#[inline(always)]
fn take_order(bytes: &mut &[u8]) -> Option<Order> {
    #[inline(always)]
    fn variant<T: Copy>(bytes: &mut &[u8], variants: &[T]) -> Option<T> {
        variants.get(usize::from(*bytes.split_off_first()?)).copied()
    }
    use {SelfTrade::*, TimeInForce::*};
    Some(Order {
        account: AccountId(u32::from_le_bytes(take(bytes)?)),
        market: MarketId(u16::from_le_bytes(take(bytes)?)),
        side: variant(bytes, &[Side::Buy, Side::Sell])?,
        time_in_force: variant(bytes, &[GoodTillCancelled, PostOnly, ImmediateOrCancel, FillOrKill, Market])?,
        reduce_only: variant(bytes, &[false, true])?,
        self_trade: variant(bytes, &[CancelResting, CancelIncoming, CancelBoth])?,
        price: Price(u32::from_le_bytes(take(bytes)?)),
        size: Size(u32::from_le_bytes(take(bytes)?)),
    })
}

#[inline(always)]
pub(crate) fn encode_order(order: &Order) -> [u8; ORDER_BYTES] {
    *Cursor::new(&mut [0; MOST_BYTES]).order(order).bytes.first_chunk().expect("it is longer")
}

/// The most that a [`Cursor`] is asked to hold.
pub const MOST_BYTES: usize = 96;

/// Once its calls are inlined, each field is one move.
pub struct Cursor<'a> {
    bytes: &'a mut [u8; MOST_BYTES],
    len: usize,
}

impl<'a> Cursor<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a mut [u8; MOST_BYTES]) -> Self {
        Self { bytes, len: 0 }
    }

    /// The XXH3 hash of the action's encoding, if it is an order or a cancel.
    #[inline(always)]
    pub(crate) fn hash(self, action: &Action) -> Option<u64> {
        self.action(
            action,
            #[inline(always)]
            |cursor| xxh3_64(&cursor.bytes[..cursor.len]),
        )
    }

    /// Writes the [`Record::Ran`](crate::block::Record::Ran) of an order or a cancel, and returns its length.
    #[inline(always)]
    pub fn ran(self, entry: &Entry, account: Option<AccountId>, effect: Effect) -> Option<usize> {
        let head = self.put([RAN_TAG]).put(entry.sender.0.to_le_bytes()).put(entry.key.0);
        head.action(&entry.action, |cursor| cursor)?.outcome(account, effect)
    }

    /// Likewise, for an entry that has not been decoded. `kind` is its own.
    #[inline(always)]
    pub fn ran_plain(
        self,
        (plain, kind): (&Plain<impl PlainBytes>, PlainKind),
        account: Option<AccountId>,
        effect: Effect,
    ) -> Option<usize> {
        let (head, action) =
            (self.put([RAN_TAG]).put(plain.sender().0.to_le_bytes()).put(plain.key().0), plain.action(kind));
        head.bytes[head.len..][..action.len()].copy_from_slice(action);
        Self { len: head.len + action.len(), ..head }.outcome(account, effect)
    }

    #[inline(always)]
    fn outcome(self, account: Option<AccountId>, effect: Effect) -> Option<usize> {
        let cursor = match account {
            Some(account) => self.put([1]).put(account.0.to_le_bytes()),
            None => self.put([0]),
        };
        let cursor = match effect {
            Effect::Placed { market, filled, resting } => cursor
                .put([PLACED_TAG])
                .put(market.0.to_le_bytes())
                .put(filled.0.to_le_bytes())
                .put(resting.0.to_le_bytes()),
            Effect::Cancelled { market: Some(market), size } => {
                cursor.put([CANCELLED_TAG, 1]).put(market.0.to_le_bytes()).put(size.0.to_le_bytes())
            }
            Effect::Cancelled { market: None, size } => {
                cursor.put([CANCELLED_TAG, 0]).put(size.0.to_le_bytes())
            }
            Effect::Rejected(rejection) => cursor.put([REJECTED_TAG, rejection as u8]),
            _ => return None,
        };
        Some(cursor.len)
    }

    /// Writes a [`Record::Removed`](crate::block::Record::Removed) whose cause is a message, and returns its length.
    #[inline(always)]
    pub fn removed(
        self,
        order: OrderRef,
        account: AccountId,
        market: MarketId,
        size: Size,
        cause: Removal,
    ) -> Option<usize> {
        let head = self.put([REMOVED_TAG]).put(order.sender.0.to_le_bytes()).put(order.key.0);
        let cursor = head.put(account.0.to_le_bytes()).put(market.0.to_le_bytes()).put(size.0.to_le_bytes());
        let cursor = match cause {
            Removal::Replaced { by } => cursor.put([0]).put(by.0),
            Removal::CancelAll => cursor.put([1]),
            Removal::Revoked => cursor.put([3]),
            _ => return None,
        };
        Some(cursor.len)
    }

    /// Writes a [`Record::Fill`](crate::block::Record::Fill) between two orders, and returns its length.
    #[inline(always)]
    pub fn fill(self, fill: &Fill) -> Option<usize> {
        let head = self.put([FILL_TAG]).put(fill.market.0.to_le_bytes()).put(fill.price.0.to_le_bytes());
        let head = head.put(fill.size.0.to_le_bytes()).put([fill.taker_side as u8]);
        Some(head.party(&fill.maker)?.party(&fill.taker)?.len)
    }

    #[inline(always)]
    fn party(self, party: &Party) -> Option<Self> {
        let OrderRef { sender, key } = party.order?;
        let order = self.put(party.account.0.to_le_bytes()).put([1]).put(sender.0.to_le_bytes()).put(key.0);
        Some(order.put(party.fee.0.to_le_bytes()))
    }

    /// Writes the [`Record::Balance`](crate::block::Record::Balance) of a fill, and returns its length.
    #[inline(always)]
    pub fn balance(self, change: &BalanceChange) -> Option<usize> {
        let BalanceChange { account, amount, balance, cause } = *change;
        let Cause::Fill { market, kind, profit } = cause else { return None };
        let head = self.put([BALANCE_TAG]).put(account.0.to_le_bytes());
        let head = head.put(amount.0.to_le_bytes()).put(balance.0.to_le_bytes());
        let cause = head.put([FILL_CAUSE_TAG]).put(market.0.to_le_bytes()).put([kind as u8]);
        Some(cause.put(profit.0.to_le_bytes()).len)
    }

    /// Each kind of action calls `then` itself, which so is compiled for a known length.
    #[inline(always)]
    fn action<R>(self, action: &Action, then: impl FnOnce(Self) -> R) -> Option<R> {
        Some(match action {
            Action::Place(order) => then(self.put([PLACE_TAG]).order(order)),
            Action::Cancel { order } => then(self.put([CANCEL_TAG]).put(order.0)),
            Action::Replace { old, order } => then(self.put([REPLACE_TAG]).put(old.0).order(order)),
            _ => return None,
        })
    }

    #[inline(always)]
    fn order(self, order: &Order) -> Self {
        let Order { account, market, side, time_in_force, reduce_only, self_trade, price, size } = *order;
        self.put(account.0.to_le_bytes())
            .put(market.0.to_le_bytes())
            .put([side as u8, time_in_force as u8, reduce_only.into(), self_trade as u8])
            .put(price.0.to_le_bytes())
            .put(size.0.to_le_bytes())
    }

    #[inline(always)]
    fn write_to(self, writer: &mut impl io::Write) -> io::Result<()> {
        writer.write_all(&self.bytes[..self.len])
    }

    #[inline(always)]
    fn put<const N: usize>(self, field: [u8; N]) -> Self {
        self.bytes[self.len..][..N].copy_from_slice(&field);
        Self { len: self.len + N, ..self }
    }
}
