//! What a block's records mean to each account.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::balance::{BalanceChange, Cause, FillKind};
use tidewater_types::block::{Block, Fill, OrderRef, Party, Record, Removal};
use tidewater_types::label::{Fence, Label};
use tidewater_types::orders::{Predecessor, Quoted, Sweep};
use tidewater_types::query::market::FundingRate;
use tidewater_types::query::past::{Cursor, OrderStatus, PastFill, PastOrder, Realised, Row};
use tidewater_types::stops::{Fired, Trigger};
use tidewater_types::{AccountId, Action, Effect, Entry, Key, MarketId, Money, SenderId, Size, UnixMillis};

#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// Each fill is two of these, with one cursor.
    Fill(PastFill),
    /// A change of the balance that is not a fill's.
    Balance(BalanceChange),
    Placed(Placed),
    /// A resting order left the book without filling.
    Ended(OrderRef, MarketId, OrderStatus),
    /// A resting order lost this much of its size.
    Reduced(OrderRef, MarketId, Size),
    Fired(Fired),
    Opened,
    /// A message of the operator's ran. It comes under [`Party::HIDDEN`]'s account, which nobody has.
    Operated,
    /// A large sweep began. It comes under the same account, since it may be of many.
    Swept(Sweep),
    /// So does this.
    Rate(FundingRate),
    /// And these three.
    Registered(SenderId),
    Fenced(SenderId, Fence),
    /// A labelled order on an account that its sender could not trade, and so is not of that account's history.
    Unauthorised(Placed),
}

/// An order as it ran.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Placed {
    /// An amendment may be `Lapsed` here, and yet be complete with what it inherited. No record says how much that is.
    pub order: PastOrder,
    pub resting: Size,
    pub label: Option<Label>,
    pub after: Option<Predecessor>,
    /// Of a stop. The index stores it apart, so that other orders keep their layout.
    #[borsh(skip)]
    pub trigger: Option<Trigger>,
    /// Likewise.
    #[borsh(skip)]
    pub expires: Option<UnixMillis>,
}

impl Placed {
    /// The key of the order that it amends.
    pub fn amends(&self) -> Option<Key> {
        self.after.filter(|it| matches!(it, Predecessor::Amend(_))).map(Predecessor::key)
    }
}

impl Event {
    /// The line that it adds to `account`'s ledger.
    pub fn ledger_line(self, account: AccountId) -> Option<BalanceChange> {
        match self {
            Self::Balance(change) => Some(change),
            Self::Fill(PastFill {
                market, kind, fee, realised: Some(Realised { profit, balance }), ..
            }) => Some(BalanceChange {
                account,
                amount: Money(profit.0 - fee.0),
                balance,
                cause: Cause::Fill { market, kind, profit },
            }),
            _ => None,
        }
    }
}

/// Gives `visit` each event of `block`, in order.
pub fn events(block: &Block, mut visit: impl FnMut(AccountId, Row<Event>)) -> io::Result<()> {
    // Both are of the message whose `Ran` comes next.
    let (mut labelled, mut cancelled) = (None, None);
    // Adapters would move each record through memory several times.
    let (mut records, mut place) = (block.records(), 0);
    while let Some(record) = records.next() {
        let cursor = Cursor { height: block.header.height, place };
        place += 1;
        let mut emit = |account, item| visit(account, Row { cursor, time: block.header.time, item });
        match record? {
            Record::Fill(fill) => {
                for (party, is_maker) in [(fill.maker, true), (fill.taker, false)] {
                    let mut ahead = records.clone();
                    let is_its_line = |next: &Record| matches!(next, Record::Balance(BalanceChange { account, cause: Cause::Fill { .. }, .. }) if *account == party.account);
                    let line = ahead.next().and_then(Result::ok).filter(is_its_line);
                    if line.is_some() {
                        (records, place) = (ahead, place + 1);
                    }
                    emit(party.account, Event::Fill(side_of(fill, party, is_maker, line)));
                }
            }
            Record::Balance(change) => emit(change.account, Event::Balance(change)),
            Record::Removed { order, account, market, cause, .. } => {
                let status = if cause == Removal::Cancelled {
                    cancelled = Some(order.key);
                    OrderStatus::Cancelled
                } else {
                    OrderStatus::Removed(cause)
                };
                emit(account, Event::Ended(order, market, status));
            }
            Record::Reduced { order, account, market, size } => {
                emit(account, Event::Reduced(order, market, size))
            }
            Record::Quoted(Quoted { name, order, rejection }) => {
                let status = rejection.map_or(OrderStatus::Open, OrderStatus::Rejected);
                let resting = if rejection.is_none() { order.size } else { Size(0) };
                let order = PastOrder { name, order, filled: Size(0), status };
                emit(
                    order.order.account,
                    Event::Placed(Placed {
                        order,
                        resting,
                        label: None,
                        after: None,
                        trigger: None,
                        expires: None,
                    }),
                );
            }
            Record::Sweep(sweep) if sweep.pending > 0 => emit(Party::HIDDEN.account, Event::Swept(sweep)),
            Record::Fired(fired) => emit(fired.0.order.account, Event::Fired(*fired.0)),
            Record::FundingRate { market, rate_ppb, price } => {
                emit(Party::HIDDEN.account, Event::Rate(FundingRate { market, rate_ppb, price }))
            }
            Record::Labelled { label, .. } => labelled = Some(label),
            Record::Ran { entry, account, effect } => {
                if let Effect::Opened { account } = effect {
                    emit(account, Event::Opened);
                }
                if entry.sender.operates() {
                    emit(Party::HIDDEN.account, Event::Operated);
                }
                if let Some(event) = of_sender(&entry, account, effect) {
                    emit(Party::HIDDEN.account, event);
                }
                // An owner's cancel of its agent's order has a record that names the order in full.
                let is_told = cancelled.take().is_some_and(|order| entry.action == Action::Cancel { order });
                let event = of_message(&entry, effect, labelled.take()).filter(|_| !is_told);
                if let Some((account, event)) = account.zip(event) {
                    emit(account, event);
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// The answer to [`PastQuery::Marks`](tidewater_types::query::past::PastQuery::Marks).
pub(crate) fn marks(block: &Block, account: AccountId) -> Vec<(u32, tidewater_types::Price)> {
    let (mut marks, mut mark) = (Vec::new(), None);
    for (place, record) in (0..).zip(block.records().map_while(Result::ok)) {
        match (record, mark.take()) {
            (Record::Mark(it), _) => mark = Some(it.0.price),
            (Record::Fill(fill), Some(mark)) if fill.taker.account == account => marks.push((place, mark)),
            _ => {}
        }
    }
    marks
}

fn side_of(fill: Fill, party: Party, is_maker: bool, line: Option<Record>) -> PastFill {
    let (kind, realised) = match line {
        Some(Record::Balance(BalanceChange { balance, cause: Cause::Fill { kind, profit, .. }, .. })) => {
            (kind, Some(Realised { profit, balance }))
        }
        _ if party.order.is_some() => (FillKind::Trade, None),
        _ => (if is_maker { FillKind::Deleveraging } else { FillKind::Liquidation }, None),
    };
    let Fill { market, price, size, taker_side, .. } = fill;
    let side = if is_maker { taker_side.opposite() } else { taker_side };
    PastFill { market, side, price, size, is_maker, kind, order: party.order, fee: party.fee, realised }
}

#[inline]
fn of_sender(entry: &Entry, account: Option<AccountId>, effect: Effect) -> Option<Event> {
    match (effect, &entry.action) {
        (Effect::Registered { sender }, _) => Some(Event::Registered(sender)),
        (Effect::Done, Action::FenceLabel(it)) => Some(Event::Fenced(entry.sender, it.0)),
        (Effect::Rejected(_), action) if account.is_none() => {
            match of_message(entry, effect, Some(action.label()?))? {
                Event::Placed(placed) => Some(Event::Unauthorised(placed)),
                _ => None,
            }
        }
        _ => None,
    }
}

#[inline(always)]
fn of_message(
    &Entry { sender, key, ref action }: &Entry,
    effect: Effect,
    label: Option<Label>,
) -> Option<Event> {
    if let (&Action::Cancel { order: key }, Effect::Cancelled { market: Some(market), .. }) = (action, effect)
    {
        return Some(Event::Ended(OrderRef { sender, key }, market, OrderStatus::Cancelled));
    }
    let order = *action.order_or_stop()?;
    let (filled, resting, status) = match effect {
        Effect::Placed { filled, resting, .. } if resting.0 > 0 => (filled, resting, OrderStatus::Open),
        Effect::Placed { filled, .. } if filled == order.size => (filled, Size(0), OrderStatus::Filled),
        Effect::Placed { filled, .. } => (filled, Size(0), OrderStatus::Lapsed),
        Effect::Done => (Size(0), order.size, OrderStatus::WAITING),
        Effect::Rejected(reason) => (Size(0), Size(0), OrderStatus::Rejected(reason)),
        _ => return None,
    };
    let order = PastOrder { name: OrderRef { sender, key }, order, filled, status };
    let (after, trigger) = (action.predecessor(), action.stop().map(|stop| stop.trigger));
    let expires = match action {
        Action::PlaceUntil(it) => Some(it.0.expires),
        _ => action.stop().and_then(|stop| stop.expires),
    };
    Some(Event::Placed(Placed { order, resting, label, after, trigger, expires }))
}
