//! One cancel of a signed request.

use std::collections::HashSet;

use tidewater_types::label::Label;
use tidewater_types::{Action, Effect, Key};
use tokio::sync::OnceCell;

use super::Status;
use crate::accounts::Account;
use crate::failure::{Failure, Result, phrase};
use crate::names::{Cloid, key_of};
use crate::submit::Signed;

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

pub async fn cancel(signed: &Signed<'_>, item: usize, oid: u64) -> Result<Status> {
    match signed.other(item, Action::Cancel { order: own_key(oid)? }).await? {
        Effect::Cancelled { market: Some(_), .. } => Ok(Status::Success),
        // The venue took it for an order on its way. If it is a queued modify, that has now ended too.
        _ => Err(gone()),
    }
}

pub async fn cancel_by_cloid(
    signed: &Signed<'_>,
    foreign: &Foreign<'_>,
    item: usize,
    Cloid(label): Cloid,
) -> Result<Status> {
    match signed.other(item, Action::CancelLabelled(Box::new(label))).await? {
        Effect::Swept { orders: 1.. } => Ok(Status::Success),
        _ => Err(Box::pin(foreign.why_absent(label)).await),
    }
}
