//! The base protocol: the replies that a client can read if it has not sent
//! [`Request::Extend`](crate::client::Request::Extend).
//!
//! Such a client fails on a tag that it does not know. So each later variant becomes the nearest base
//! one, or is left out. No match here has a wildcard: whoever appends a variant must decide its arm. An
//! answer or an update that only a later query or topic can ask for passes as it is.

use crate::action::{Operation, SelfTrade};
use crate::admin::Admin;
use crate::balance::{BalanceChange, Cause};
use crate::block::{Block, Record, Removal};
use crate::client::{Reply, Update, Verdict};
use crate::orders::Quoted;
use crate::query::{Answer, QueryError};
use crate::{
    Action, Effect, Entry, Fate, Key, Money, Order, Outcome, Refusal, Rejection, SenderId, Size, TimeInForce,
    codec,
};

/// `reply` in the base protocol, or `None` if it has no place there.
#[inline]
pub fn reply(reply: Reply) -> Option<Reply> {
    Some(match reply {
        Reply::Copy { id, arrived, verdict: it } => Reply::Copy { id, arrived, verdict: verdict(it) },
        Reply::Answer { id, answer: it } => Reply::Answer { id, answer: answer(it) },
        Reply::Feed { id, height, update: it } => Reply::Feed { id, height, update: update(it) },
        Reply::FeedEnded { id, next, reason } => Reply::FeedEnded { id, next, reason: query_error(reason) },
        Reply::Detail { .. } => return None,
        Reply::Hello { .. }
        | Reply::LoggedIn { .. }
        | Reply::LoginFailed { .. }
        | Reply::Pong { .. }
        | Reply::Goodbye { .. } => reply,
    })
}

#[inline]
fn verdict(verdict: Verdict) -> Verdict {
    match verdict {
        Verdict::Outcome { outcome: it, duplicate } => Verdict::Outcome { outcome: outcome(it), duplicate },
        Verdict::Refused(it) => Verdict::Refused(refusal(it)),
        Verdict::Ack | Verdict::InDoubt | Verdict::Expired | Verdict::KeyReused | Verdict::TooOld => verdict,
    }
}

#[inline]
fn refusal(refusal: Refusal) -> Refusal {
    match refusal {
        Refusal::Throttled { .. }
        | Refusal::Unavailable
        | Refusal::KeyInFuture
        | Refusal::NotLoggedIn
        | Refusal::Invalid(_) => refusal,
    }
}

#[inline]
fn outcome(Outcome { height, effect: it }: Outcome) -> Outcome {
    Outcome { height, effect: effect(it) }
}

#[inline]
fn effect(effect: Effect) -> Effect {
    match effect {
        Effect::Quoted { .. } => Effect::Done,
        Effect::Rejected(it) => Effect::Rejected(rejection(it)),
        Effect::PartlyPriced { .. } => Effect::Done,
        Effect::Placed { .. }
        | Effect::Cancelled { .. }
        | Effect::Swept { .. }
        | Effect::Registered { .. }
        | Effect::Opened { .. }
        | Effect::Listed { .. }
        | Effect::Done => effect,
    }
}

#[inline]
fn rejection(rejection: Rejection) -> Rejection {
    match rejection {
        Rejection::Reopening | Rejection::Stopped | Rejection::DisksFull | Rejection::Delisted => {
            Rejection::Halted
        }
        Rejection::Late | Rejection::Overloaded => Rejection::OutOfRange,
        Rejection::UnknownOrder => Rejection::OrderGone,
        Rejection::Ambiguous => Rejection::OutOfRange,
        Rejection::CancelsOnly => Rejection::CancelledFirst,
        Rejection::Protected => Rejection::CancelledFirst,
        Rejection::GrantLimit => Rejection::NotAuthorised,
        Rejection::Frozen => Rejection::NotAuthorised,
        Rejection::ReferenceUsed => Rejection::AlreadyExists,
        Rejection::UnknownReference => Rejection::OutOfRange,
        Rejection::OpenInterest | Rejection::KeyInFuture => Rejection::OutOfRange,
        Rejection::NotAuthorised
        | Rejection::UnknownAccount
        | Rejection::UnknownMarket
        | Rejection::UnknownSender
        | Rejection::OrderGone
        | Rejection::CancelledFirst
        | Rejection::WouldTake
        | Rejection::CannotFill
        | Rejection::WouldNotReduce
        | Rejection::Margin
        | Rejection::PriceBand
        | Rejection::TooSmall
        | Rejection::TooManyOrders
        | Rejection::Halted
        | Rejection::StaleOracle
        | Rejection::AlreadyExists
        | Rejection::OutOfRange
        | Rejection::Superseded => rejection,
    }
}

fn answer(answer: Answer) -> Answer {
    match answer {
        Answer::Fate(it) => Answer::Fate(fate(it)),
        Answer::Block(it) => Answer::Block(block(it)),
        Answer::Error(it) => Answer::Error(query_error(it)),
        Answer::Markets(_)
        | Answer::Book(_)
        | Answer::Account(_)
        | Answer::OpenOrders { .. }
        | Answer::Fills { .. }
        | Answer::Share(_)
        | Answer::Usage(_)
        | Answer::Header(_)
        | Answer::Audit(_)
        | Answer::Status(_)
        | Answer::Risk(_)
        | Answer::Past(_)
        | Answer::Market(_)
        | Answer::LabelledOrders { .. }
        | Answer::WorkingOrders { .. }
        | Answer::MarkedAccount { .. }
        | Answer::Accounts { .. }
        | Answer::Signers(_)
        | Answer::Details(_)
        | Answer::Admin(_)
        | Answer::Policy(_) => answer,
    }
}

fn fate(fate: Fate) -> Fate {
    match fate {
        Fate::Ran { content, outcome: it } => Fate::Ran { content, outcome: outcome(it) },
        Fate::Committed { .. } | Fate::Unseen | Fate::NeverRan | Fate::TooOld => fate,
    }
}

fn query_error(error: QueryError) -> QueryError {
    match error {
        QueryError::NotFound
        | QueryError::Forbidden
        | QueryError::TooOld
        | QueryError::Busy
        | QueryError::Unavailable => error,
        QueryError::EpochEnded => QueryError::TooOld,
        QueryError::TooManySubscriptions => QueryError::Busy,
    }
}

fn update(update: Update) -> Update {
    match update {
        Update::Block { source, block: it } => Update::Block { source, block: block(it) },
        Update::Account(records) => Update::Account(records.into_iter().filter_map(record).collect()),
        Update::Header { .. }
        | Update::BookSnapshot(_)
        | Update::Levels(_)
        | Update::Trades(_)
        | Update::Tickers(_) => update,
    }
}

/// The header stays, so a body from which anything is mapped no longer has the hash that it names.
fn block(block: Block) -> Block {
    let mut body = Vec::with_capacity(block.body.len());
    for decoded in block.records() {
        let Ok(decoded) = decoded else { return block.clone() };
        record(decoded).inspect(|record| codec::append(&mut body, record));
    }
    Block { header: block.header, body: body.into() }
}

fn record(record: Record) -> Option<Record> {
    Some(match record {
        Record::Quoted(Quoted { name, order: it, rejection: None }) => Record::Ran {
            entry: Entry { sender: name.sender, key: name.key, action: Action::Place(order(it)) },
            account: Some(it.account),
            effect: Effect::Placed { market: it.market, filled: Size(0), resting: it.size },
        },
        Record::Labelled { .. } | Record::Detail { .. } => return None,
        Record::Quoted(_) | Record::Reduced { .. } | Record::Sweep(_) => return None,
        // Whoever adds up an account's feed must see the money move.
        Record::Balance(BalanceChange {
            account,
            amount,
            cause: Cause::Reversal | Cause::Transfer { .. },
            ..
        }) => Record::Ran {
            entry: Entry {
                sender: SenderId::OPERATOR,
                key: Key::default(),
                action: match amount.0 {
                    ..0 => Action::Withdraw { account, amount: Money(-amount.0) },
                    _ => Action::Operate(Box::new(Operation::Deposit { account, amount })),
                },
            },
            account: Some(account),
            effect: Effect::Done,
        },
        Record::Ran { entry, account, effect: it } => Record::Ran {
            entry: Entry { action: action(entry.action)?, ..entry },
            account,
            effect: effect(it),
        },
        Record::Removed { order, account, market, size, cause } => {
            Record::Removed { order, account, market, size, cause: removal(cause) }
        }
        Record::Balance(_) | Record::FundingRate { .. } | Record::Capacity { .. } => return None,
        Record::Duplicate { .. }
        | Record::Expired { .. }
        | Record::Fill(_)
        | Record::Level { .. }
        | Record::Funding { .. }
        | Record::Insurance { .. } => record,
    })
}

fn removal(cause: Removal) -> Removal {
    match cause {
        Removal::Delisted | Removal::Frozen | Removal::Cancelled | Removal::Protection => Removal::CancelAll,
        Removal::Replaced { .. }
        | Removal::CancelAll
        | Removal::DeadMan
        | Removal::Revoked
        | Removal::GrantExpired
        | Removal::SelfTrade
        | Removal::ReduceOnly
        | Removal::Margin
        | Removal::Liquidation => cause,
    }
}

/// What a `Ran` record shows. `None` leaves the record out.
fn action(action: Action) -> Option<Action> {
    Some(match action {
        Action::Place(it) => Action::Place(order(it)),
        Action::Replace { old, order: it } => Action::Replace { old, order: order(it) },
        Action::Operate(it) => Action::Operate(Box::new(operation(*it)?)),
        Action::PlaceWith(it) => match it.after {
            None => Action::Place(order(it.order)),
            Some(old) => Action::Replace { old: old.key(), order: order(it.order) },
        },
        Action::PlaceLabelled(it) => self::action(it.placement.into())?,
        Action::SetSigner(_) => return None,
        Action::CancelLabelled(_) | Action::AddAccount | Action::Transfer(_) => return None,
        Action::GrantWithin(it) => {
            Action::Grant { account: it.account, agent: it.agent, markets: it.markets, expires: it.expires }
        }
        Action::RetireKey { .. } | Action::CancelMany { .. } | Action::Quote(_) | Action::Protect(_) => {
            return None;
        }
        Action::Cancel { .. }
        | Action::CancelAll { .. }
        | Action::DeadMan { .. }
        | Action::Grant { .. }
        | Action::Revoke { .. }
        | Action::MintAgent { .. }
        | Action::Withdraw { .. }
        | Action::Prices(_) => action,
    })
}

fn order(order: Order) -> Order {
    let time_in_force = match order.time_in_force {
        TimeInForce::GoodTillCancelled
        | TimeInForce::PostOnly
        | TimeInForce::ImmediateOrCancel
        | TimeInForce::FillOrKill
        | TimeInForce::Market => order.time_in_force,
    };
    let self_trade = match order.self_trade {
        SelfTrade::CancelResting | SelfTrade::CancelIncoming | SelfTrade::CancelBoth => order.self_trade,
    };
    Order { time_in_force, self_trade, ..order }
}

fn operation(operation: Operation) -> Option<Operation> {
    match operation {
        Operation::Admin(Admin::Credit { account, amount, .. }) => {
            Some(Operation::Deposit { account, amount })
        }
        Operation::Control(_) | Operation::Admin(_) => None,
        Operation::Onboard { .. }
        | Operation::OpenAccount { .. }
        | Operation::Deposit { .. }
        | Operation::FundInsurance { .. }
        | Operation::ListMarket(_)
        | Operation::Halt { .. }
        | Operation::Resume { .. }
        | Operation::SetWeight { .. }
        | Operation::SetCapacity { .. }
        | Operation::SetBudgets(_) => Some(operation),
    }
}
