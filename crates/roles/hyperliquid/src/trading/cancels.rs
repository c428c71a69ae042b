//! One cancel of a signed request.

use std::collections::HashSet;

use tidewater_types::label::Label;
use tidewater_types::{Action, Effect, Height, Key, Rejection};
use tokio::sync::OnceCell;

use super::Status;
use crate::accounts::Account;
use crate::failure::{Failure, Result, phrase};
use crate::names::{Cloid, key_of};
use crate::submit::{Ran, Signed};

fn gone() -> Failure {
    Failure::declined(phrase::GONE)
}

fn not_own() -> Failure {
    Failure::declined("that order was placed with another key, which must cancel it")
}

pub(super) fn own_key(oid: u64) -> Result<Key> {
    key_of(oid).ok_or_else(not_own)
}

/// The cloids of the orders that other keys have open on the account. A request reads them once, if it misses an order.
pub struct Foreign<'a> {
    account: &'a Account,
    labels: OnceCell<Option<HashSet<Label>>>,
}

impl<'a> Foreign<'a> {
    pub fn of(account: &'a Account) -> Self {
        Self { account, labels: OnceCell::new() }
    }

    /// What to say of a cloid that none of the link's own orders has.
    pub(super) async fn why_absent(&self, label: Label) -> Failure {
        let read = async || {
            let open = self.account.all_open().await.ok()?.into_iter();
            Some(
                open.filter(|it| it.name.sender != self.account.sender()).filter_map(|it| it.label).collect(),
            )
        };
        match self.labels.get_or_init(read).await {
            Some(labels) if labels.contains(&label) => not_own(),
            Some(_) => gone(),
            None => Failure::declined(
                "this link has no open order with that cloid, but another key may. Ask orderStatus",
            ),
        }
    }
}

/// Whether this order was waiting for a seal when a cancel ran in block `height`, as a modified one does. The cancel's
/// outcome counts only orders that rested.
async fn was_stopped(account: &Account, order: Key, height: Height) -> Result<bool> {
    let channel = &account.link.channel;
    let ran = if channel.is_taken(order).await? { channel.outcome_of(order).await? } else { None };
    Ok(ran.is_some_and(|(_, it)| {
        it.effect == Effect::Rejected(Rejection::CancelledFirst) && it.height >= height
    }))
}

pub async fn cancel(signed: &Signed<'_>, account: &Account, item: usize, oid: u64) -> Result<Status> {
    let order = own_key(oid)?;
    let Ran { effect, height, .. } = signed.outcome(item, Action::Cancel { order }).await?;
    match effect {
        Effect::Cancelled { market: Some(_), .. } => Ok(Status::Success),
        Effect::Cancelled { .. } if let Ok(true) = Box::pin(was_stopped(account, order, height)).await => {
            Ok(Status::Success)
        }
        Effect::Rejected(why) => Err(why.into()),
        _ => Err(gone()),
    }
}

pub async fn cancel_by_cloid(
    signed: &Signed<'_>,
    foreign: &Foreign<'_>,
    item: usize,
    Cloid(label): Cloid,
) -> Result<Status> {
    let Ran { effect, height, .. } = signed.outcome(item, Action::CancelLabelled(Box::new(label))).await?;
    let missed = async {
        if let Ok(Some(order)) = foreign.account.last_key_with(label, height).await
            && let Ok(true) = was_stopped(foreign.account, order, height).await
        {
            return Ok(Status::Success);
        }
        Err(foreign.why_absent(label).await)
    };
    match effect {
        Effect::Swept { orders: 1.. } => Ok(Status::Success),
        Effect::Rejected(why) => Err(why.into()),
        _ => Box::pin(missed).await,
    }
}
