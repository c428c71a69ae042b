//! Reduce-only orders that traded and ended on arrival.
//!
//! The engine cuts such an order to its position, and no block says by how much. But it can have left no more unfilled
//! than the position that its last fill left.

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_types::block::OrderRef;
use tidewater_types::query::past::{OrderStatus, Span};
use tidewater_types::{Size, UnixMillis};

use super::Shown;
use crate::accounts::Account;
use crate::channel::QUERIES_AT_ONCE;
use crate::failure::Result;
use crate::fills::FillRow;
use crate::pages::{newest_first, pages};
use crate::positions::bought;

fn may_be_cut((order, status, _): &Shown) -> bool {
    *status == OrderStatus::Lapsed
        && order.reduce_only
        && order.trigger.is_none()
        && order.unfilled < order.size
}

impl Account {
    /// Takes what they lost off these orders. One whose position is not known, as for `startPosition`, stays as it was sent.
    pub async fn cut_closes(&self, orders: &mut [Shown]) -> Result<()> {
        let closes = Vec::from_iter(orders.iter().filter(|it| may_be_cut(it)).map(|it| (it.0.name, it.2)));
        let lasts = stream::iter(closes).map(|(name, time)| self.last_fill(name, time));
        let lasts: Vec<_> = lasts.buffered(QUERIES_AT_ONCE).try_collect().await?;
        let known = Vec::from_iter(lasts.iter().flatten().copied());
        let Some(starts) = self.starts_of(&known).await? else { return Ok(()) };
        for ((order, status, _), last) in orders.iter_mut().filter(|it| may_be_cut(it)).zip(lasts) {
            let after = last.and_then(|row| Some(starts.before.get(&row.cursor)? + bought(&row.item.0)));
            let Some(after) = after else { continue };
            let left = Size(after.unsigned_abs().min(order.unfilled.0.into()) as u32);
            (order.size.0, order.unfilled) = (order.size.0 - order.unfilled.0 + left.0, left);
            if left.0 == 0 {
                *status = OrderStatus::Filled;
            }
        }
        Ok(())
    }

    async fn last_fill(&self, name: OrderRef, time: UnixMillis) -> Result<Option<FillRow>> {
        let span = Span { since: Some(time), until: Some(time + 1), ..newest_first() };
        let enough = |rows: &mut Vec<FillRow>| {
            rows.retain(|row| row.item.0.order == Some(name));
            !rows.is_empty()
        };
        Ok(pages(span, |span| self.labelled_fills(span), enough).await?.rows.first().copied())
    }
}
