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

pub async fn run(session: &Session) -> Result<()> {
    let stops = old_stops(session).await?.into_iter().map(|it| Admin::RecallStop(Delimited(it)));
    let stops = send(session, stops).await?;
    let references = odd_references(session).await?.into_iter().map(|it| Admin::RecallPayment(Delimited(it)));
    let payments = send(session, references).await?;
    print(format_args!(
        "Recalled from rules 4 and older: {stops} resting stops, and {payments} payments with odd references."
    ))?;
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

async fn old_stops(session: &Session) -> Result<Vec<OrderRef>> {
    let Answer::Audit(audit) = session.sender.query(Query::Audit).await? else { bail!(Error::WrongAnswer) };
    // No reduce-only order rests without a position.
    let holders =
        (0..).map(AccountId).zip(&audit.accounts).filter(|(_, (_, positions))| !positions.is_empty());
    let found = stream::iter(holders).map(|(account, _)| old_stops_of(session, account));
    found.buffer_unordered(ACCOUNTS_AT_ONCE).try_concat().await
}

async fn old_stops_of(session: &Session, account: AccountId) -> Result<Vec<OrderRef>> {
    let (mut stops, mut after) = (Vec::new(), None);
    loop {
        let query = Query::FullWorkingOrders { account, after };
        let Answer::FullWorkingOrders { orders, more, fired, .. } = session.sender.query(query).await? else {
            bail!(Error::WrongAnswer)
        };
        for order in orders.iter().filter(|it| it.open.reduce_only).map(|it| it.open.order) {
            if fired.iter().all(|(known, _)| *known != order) && may_be_stop(session, account, order).await? {
                stops.push(order);
            }
        }
        after = orders.last().map(|it| it.open.order);
        if !more {
            return Ok(stops);
        }
    }
}

/// An order whose block was not kept may be one. To spare a plain order does less harm than to lose a stop.
async fn may_be_stop(session: &Session, account: AccountId, order: OrderRef) -> Result<bool> {
    let query = PastQuery::FullOrders { account, which: Which::Named(order), span: Span::default() };
    match session.sender.query(Query::Past(query)).await {
        Ok(Answer::Past(PastAnswer::FullOrders(page))) => {
            Ok(page.rows.first().map_or(page.incomplete, |row| row.item.trigger.is_some()))
        }
        Ok(_) => bail!(Error::WrongAnswer),
        Err(Error::Query(QueryError::NotFound)) => Ok(false),
        Err(error) => Err(error.into()),
    }
}
