//! Which order a cloid stands for.

use axum::http::StatusCode;
use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::key::KEY_LEAD_MS;
use tidewater_types::label::Label;
use tidewater_types::query::past::{FullOrder, OrderStatus, Row, Span, Which};
use tidewater_types::{Height, Key, Rejection, UnixMillis};

use super::{Shown, found, shown};
use crate::accounts::Account;
use crate::failure::{Failure, Result};
use crate::pages::{back_from, newest_first, pages};

/// A look-up by cloid mostly wants the newest order, and each further one may cost the reading of a block.
const LABELLED_ROWS: u16 = 4;
/// While the store is down, a look-up by cloid tries these last stretches of time, which the disks may hold.
const RECENT_MS: [UnixMillis; 2] = [60_000, 5_000];
/// How often a look-up by cloid begins again, because its order was modified meanwhile.
const MOST_MODIFIES: usize = 8;

fn is_missed_modify(row: &Row<FullOrder>) -> bool {
    super::is_missed_modify(row.item.order.status)
}

/// A stop that was accepted may be rejected as it fires. That is in a later block, or for a cause that placing it lacks.
fn is_rejected_modify(Row { time, item, .. }: &Row<FullOrder>) -> bool {
    use Rejection::{Margin, OpenInterest, PriceBand};
    let OrderStatus::Rejected(why) = item.order.status else { return false };
    let has_fired =
        item.trigger.is_some() && (item.changed != *time || matches!(why, Margin | OpenInterest | PriceBand));
    item.after.is_some() && !has_fired
}

fn is_rejected(state: &FullOrder) -> bool {
    matches!(state.order.status, OrderStatus::Rejected(_))
}

impl Account {
    /// An order that is cancelled while it is queued frees its cloid at once, but is recorded as rejected only at a seal,
    /// perhaps after the next order with that cloid. So a rejected order hides none that has a later key.
    async fn newest_with(
        &self,
        label: Label,
        span: Span,
        is_left_out: fn(&Row<FullOrder>) -> bool,
    ) -> Result<Option<Row<FullOrder>>> {
        let (which, span) =
            (Which::Labelled { sender: self.sender(), label }, Span { limit: LABELLED_ROWS, ..span });
        let key = |row: &Row<FullOrder>| row.item.order.name.key;
        let enough = |rows: &mut Vec<Row<FullOrder>>| {
            let reached = rows.last().map_or(0, |row| row.time);
            rows.retain(|row| !is_left_out(row));
            let accepted = rows.iter().position(|row| !is_rejected(&row.item));
            rows.truncate(accepted.map_or(usize::MAX, |at| at + 1));
            *rows = Vec::from_iter(rows.iter().copied().max_by_key(key));
            // No block has a key from further in the future.
            accepted.is_some() || rows.iter().any(|row| reached + KEY_LEAD_MS < key(row).created())
        };
        let failure = match pages(span, |span| self.orders(which, span), enough).await {
            Err(failure) if failure.status == StatusCode::SERVICE_UNAVAILABLE => failure,
            page => return found(page?),
        };
        for recent_ms in RECENT_MS {
            let span = Span { since: Some(self.link.channel.now().saturating_sub(recent_ms)), ..span };
            // Only a search that has stopped by itself shows that older orders do not matter.
            let mut is_enough = false;
            let judge = |rows: &mut _| {
                is_enough = enough(rows);
                is_enough
            };
            match pages(span, |span| self.orders(which, span), judge).await {
                Ok(page) if is_enough => return found(page),
                Ok(_) => break,
                Err(_) => {}
            }
        }
        Err(failure)
    }

    /// Whether the newest order with this cloid, if there is one, has ended without handing it on. Between the end of an
    /// order and the seal that runs its modify, no open order has the cloid.
    pub async fn has_let_go(&self, label: Label) -> Result<bool> {
        Ok(
            match self
                .newest_with(label, newest_first(), is_missed_modify)
                .await?
                .map(|it| it.item.order.status)
            {
                Some(status) if status.is_live() => false,
                Some(OrderStatus::Removed(Removal::Replaced { by })) => {
                    let next = self.order(OrderRef { sender: self.sender(), key: by }).await?;
                    next.is_some_and(|next| next.label != Some(label))
                }
                _ => true,
            },
        )
    }

    /// The newest order that has this cloid, or is to inherit it, up to this block. `None` for a stop,
    /// which never waits for a seal.
    pub async fn last_key_with(&self, label: Label, height: Height) -> Result<Option<Key>> {
        self.link.channel.sealed().await?;
        Ok(self.newest_with(label, back_from(height), is_missed_modify).await?.and_then(|row| {
            match row.item.order.status {
                OrderStatus::Removed(Removal::Replaced { by }) => Some(by),
                _ => row.item.trigger.is_none().then_some(row.item.order.name.key),
            }
        }))
    }

    /// The newest that is not a rejected modify, since the client must hear of what that had filled. A rejected modify is
    /// shown only if it brought the cloid.
    async fn order_by_cloid(&self, label: Label) -> Result<Option<FullOrder>> {
        let mut newest = self.newest_with(label, newest_first(), is_missed_modify).await?;
        if newest.as_ref().is_some_and(is_rejected_modify) {
            newest = self.newest_with(label, newest_first(), is_rejected_modify).await?.or(newest);
        }
        Ok(newest.map(|row| row.item))
    }

    /// Waits for the orders with this cloid that went through this gateway, and for a block from after the call. That one
    /// follows any order that another gateway has answered, or called in doubt.
    async fn settle(&self, label: Label) -> Result<()> {
        let channel = &self.link.channel;
        let asked = channel.read_clock().await?;
        channel.settled(label).await?;
        channel.catch_up_to_time(asked).await
    }

    /// An order that a modify has ended says nothing of its cloid until the history has that modify too.
    pub(super) async fn status_by_cloid(&self, label: Label) -> Result<Option<Shown>> {
        let (channel, mut awaited) = (&self.link.channel, None);
        self.settle(label).await?;
        for _ in 0..MOST_MODIFIES {
            let open =
                self.open_named(|it| it.label == Some(label) && it.name.sender == self.sender()).await?;
            if open.is_some() {
                return Ok(open);
            }
            channel.sealed().await?;
            let found = self.order_by_cloid(label).await?;
            match found.map(|it| it.order.status) {
                Some(OrderStatus::Removed(Removal::Replaced { by }))
                    if by.is_of_link_order() && awaited.replace(by) != Some(by) =>
                {
                    self.own_order(by).await?;
                }
                _ => return Ok(found.map(shown)),
            }
        }
        Err(Failure::unavailable())
    }
}
