//! `operator recall`: tells the engine what rules 4 and older did not note, from the blocks that they made.
//!
//! They kept only the hash of a payment's exact reference, and nothing to tell a stop that had fired from a plain order.

use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_client::Error;
use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::block::{OrderRef, Record};
use tidewater_types::later::Delimited;
use tidewater_types::query::past::{PastAnswer, PastQuery, Span, Which};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{AccountId, Action, Effect, Rejection, UnixMillis};

use super::{log, past};
use crate::commands::table::{print, remark};
use crate::commands::trade::session::Session;

const ACCOUNTS_AT_ONCE: usize = 16;

/// What the blocks say of a resting reduce-only order that the engine takes for a plain one.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Plain,
    Stop,
    /// Its block was not kept, and the state does not say under which rules it came to rest.
    Unknown,
}

/// With `ran_old_rules`, the operator has said that the venue once ran rules 4 or older. An order of unknown origin is then taken
/// for a stop, since to spare a plain order does less harm than to lose a stop. In any other venue it can only be a plain one.
pub async fn run(session: &Session, ran_old_rules: bool) -> Result<()> {
    let orders = unnoted_orders(session).await?;
    let is_stop = |origin| origin == Origin::Stop || origin == Origin::Unknown && ran_old_rules;
    let stops = orders.iter().filter(|it| is_stop(it.1)).map(|it| Admin::RecallStop(Delimited(it.0)));
    let stops = send(session, stops).await?;
    let references = odd_references(session).await?.into_iter().map(|it| Admin::RecallPayment(Delimited(it)));
    let payments = send(session, references).await?;
    print(format_args!(
        "Recalled from rules 4 and older: {stops} resting stops, and {payments} payments with odd references."
    ))?;
    match orders.iter().filter(|it| it.1 == Origin::Unknown).count() {
        0 => {}
        unknown if ran_old_rules => remark(format_args!(
            "The blocks of {unknown} resting reduce-only orders were not kept, so those were taken for stops."
        )),
        unknown => remark(format_args!(
            "The blocks of {unknown} resting reduce-only orders were not kept. If this venue has ever run release 0.4.0 or \
             older, they may be stops: now run `tidewater operator recall`, so that no dead-man switch removes them."
        )),
    }
    Ok(())
}

/// Returns how many the engine took.
async fn send(session: &Session, recalls: impl Iterator<Item = Admin>) -> Result<usize> {
    let actions = recalls.map(|it| Action::Operate(Operation::Admin(it).into()));
    let mut taken = 0;
    for outcome in session.sender.execute_all(actions).await {
        match outcome?.effect {
            // The order has ended meanwhile, or later rules made the payment.
            Effect::Rejected(Rejection::OrderGone | Rejection::UnknownReference) => {}
            Effect::Rejected(why) => bail!(why),
            _ => taken += 1,
        }
    }
    Ok(taken)
}

/// Those of the payments that were made, unless they are plain words with one space between them.
async fn odd_references(session: &Session) -> Result<Vec<String>> {
    let (activities, mut incomplete, _) = log::activities(session, 0, UnixMillis::MAX).await?;
    let epoch = session.sender.header(None).await?.height.epoch();
    let mut blocks = Box::pin(past::noted_blocks(session, activities.iter().map(|it| it.height), epoch));
    let mut references = Vec::new();
    while let Some(block) = blocks.try_next().await? {
        incomplete |= block.is_none();
        for record in block.iter().flat_map(|it| it.known_records()) {
            if let Record::Ran { entry, effect, .. } = record?
                && !matches!(effect, Effect::Rejected(_))
                && let Action::Operate(operation) = entry.action
                && let Operation::Admin(
                    Admin::Enrol { reference, .. }
                    | Admin::Credit { reference, .. }
                    | Admin::PayFees { reference, .. }
                    | Admin::OpenAccount { reference, .. }
                    | Admin::FundInsurance { reference, .. },
                ) = *operation
            {
                references.push(reference);
            }
        }
    }
    if incomplete {
        remark(
            "some blocks in which the operator acted were not kept, so their references could not be read",
        );
    }
    let is_plain = |word: &str| !word.is_empty() && word.bytes().all(|it| it.is_ascii_graphic());
    references.retain(|it| !it.split(' ').all(is_plain));
    Ok(references)
}

async fn unnoted_orders(session: &Session) -> Result<Vec<(OrderRef, Origin)>> {
    let Answer::Audit(audit) = session.sender.query(Query::Audit).await? else { bail!(Error::WrongAnswer) };
    // No reduce-only order rests without a position.
    let holders =
        (0..).map(AccountId).zip(&audit.accounts).filter(|(_, (_, positions))| !positions.is_empty());
    let found = stream::iter(holders).map(|(account, _)| unnoted_orders_of(session, account));
    found.buffer_unordered(ACCOUNTS_AT_ONCE).try_concat().await
}

async fn unnoted_orders_of(session: &Session, account: AccountId) -> Result<Vec<(OrderRef, Origin)>> {
    let (mut found, mut after) = (Vec::new(), None);
    loop {
        let query = Query::FullWorkingOrders { account, after };
        let Answer::FullWorkingOrders { orders, more, fired, .. } = session.sender.query(query).await? else {
            bail!(Error::WrongAnswer)
        };
        for order in orders.iter().filter(|it| it.open.reduce_only).map(|it| it.open.order) {
            if fired.iter().all(|(known, _)| *known != order) {
                found.push((order, origin(session, account, order).await?));
            }
        }
        after = orders.last().map(|it| it.open.order);
        if !more {
            return Ok(found);
        }
    }
}

async fn origin(session: &Session, account: AccountId, order: OrderRef) -> Result<Origin> {
    let query = PastQuery::FullOrders { account, which: Which::Named(order), span: Span::default() };
    match session.sender.query(Query::Past(query)).await {
        Ok(Answer::Past(PastAnswer::FullOrders(page))) => Ok(match page.rows.first() {
            Some(row) if row.item.trigger.is_some() => Origin::Stop,
            None if page.incomplete => Origin::Unknown,
            _ => Origin::Plain,
        }),
        Ok(_) => bail!(Error::WrongAnswer),
        Err(Error::Query(QueryError::NotFound)) => Ok(Origin::Plain),
        Err(Error::Query(QueryError::TooOld)) => Ok(Origin::Unknown),
        Err(error) => Err(error.into()),
    }
}
