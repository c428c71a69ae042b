//! What `userEvents` says of the venue's own doings on an account: its cancels, and its liquidations.

use std::collections::HashSet;

use axum::extract::ws::Utf8Bytes;
use serde_json::json;
use tidewater_types::balance::FillKind;
use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::query::past::OrderStatus;
use tidewater_types::{MarketId, Money, Size};

use crate::Address;
use crate::accounts::Account;
use crate::failure::Result;
use crate::fills::FillRow;
use crate::names::{oid, tid};
use crate::shapes::UNKNOWN;
use crate::socket::message;

/// The open order that this record ends unfilled, unless somebody cancelled or replaced it, or revoked its sender. `filled` has
/// the resting orders that have traded so far. If one of them was once reduced, a removal of nothing follows its last fill.
fn ended_by_the_venue(record: &Record, filled: &mut HashSet<OrderRef>) -> Option<(OrderRef, MarketId)> {
    match *record {
        Record::Fill(fill) => {
            filled.extend(fill.maker.order);
            None
        }
        Record::Removed { order, size: Size(0), .. } if filled.contains(&order) => None,
        Record::Removed {
            cause: Removal::Replaced { .. } | Removal::Cancelled | Removal::CancelAll | Removal::Revoked,
            ..
        } => None,
        Record::Removed { order, market, .. } => Some((order, market)),
        Record::Fired(ref fired) => {
            matches!(fired.0.result().2, OrderStatus::Rejected(_) | OrderStatus::Lapsed)
                .then_some((fired.0.name, fired.0.order.market))
        }
        _ => None,
    }
}

impl Account {
    pub async fn venues_cancels(&self, records: impl Iterator<Item = &Record>) -> Result<Option<Utf8Bytes>> {
        let mut filled = HashSet::new();
        let ended = Vec::from_iter(records.filter_map(|record| ended_by_the_venue(record, &mut filled)));
        if ended.is_empty() {
            return Ok(None);
        }
        let coins = self.coins(ended.iter().map(|&(_, market)| market)).await?;
        let show =
            |(order, market)| Ok(json!({ "coin": coins.of(market)?.name, "oid": oid(order, self.sender()) }));
        let cancels = ended.into_iter().map(show).collect::<Result<Vec<_>>>()?;
        Ok(Some(message("user", &json!({ "nonUserCancel": cancels }))))
    }

    /// One for each block in which these fills liquidate the account.
    pub async fn liquidations(&self, fills: &[FillRow]) -> Result<Vec<Utf8Bytes>> {
        let forced = Vec::from_iter(fills.iter().filter(|row| row.item.0.kind == FillKind::Liquidation));
        if forced.is_empty() {
            return Ok(Vec::new());
        }
        let coins = self.coins(forced.iter().map(|row| row.item.0.market)).await?;
        let show = |block: &[&FillRow]| {
            let mut value = Money(0);
            for (fill, _) in block.iter().map(|row| &row.item) {
                value.0 += coins
                    .of(fill.market)?
                    .spec
                    .value_of(u128::from(fill.price.0) * u128::from(fill.size.0))
                    .0;
            }
            // No block holds the account's equity.
            let liquidation = json!({
                "lid": tid(block[0].cursor), "liquidator": Address::default(), "liquidated_user": self.link.token.wallet,
                "liquidated_ntl_pos": value.to_decimal(), "liquidated_account_value": UNKNOWN,
            });
            Ok(message("user", &json!({ "liquidation": liquidation })))
        };
        forced.chunk_by(|row, next| row.cursor.height == next.cursor.height).map(show).collect()
    }
}
