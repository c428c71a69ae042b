//! The marks at which a link's account was liquidated. Only their blocks have them, so those that were read are kept.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use axum::http::StatusCode;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_types::balance::FillKind;
use tidewater_types::query::past::{Cursor, PastAnswer, PastQuery};
use tidewater_types::query::{Answer, Query};
use tidewater_types::{Height, Price};

use crate::accounts::Account;
use crate::channel::{QUERIES_AT_ONCE, unpack};
use crate::failure::Result;
use crate::fills::FillRow;
use crate::lock;
use crate::pages::MOST_SHOWN;

/// By fill. There is none if its block is of rules 4 or earlier, or is not kept.
type ByFill = BTreeMap<Cursor, Option<Price>>;

#[derive(Default)]
pub struct Marks(Mutex<ByFill>);

impl Account {
    /// Of the liquidations among these fills.
    pub async fn marks_of(&self, fills: &[FillRow]) -> Result<ByFill> {
        let (mut marks, mut unread) = (ByFill::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for row in fills.iter().filter(|row| row.item.0.kind == FillKind::Liquidation) {
            match lock(&self.link.marks.0).get(&row.cursor) {
                Some(&mark) => _ = marks.insert(row.cursor, mark),
                None => _ = unread.entry(row.cursor.height).or_default().insert(row.cursor),
            }
        }
        let read = stream::iter(unread).map(|(height, fills)| self.read_marks(height, fills));
        let read: Vec<_> = read.buffered(QUERIES_AT_ONCE).try_collect().await?;
        Ok(read.into_iter().flatten().chain(marks).collect())
    }

    async fn read_marks(&self, height: Height, fills: BTreeSet<Cursor>) -> Result<ByFill> {
        let query = Query::Past(PastQuery::Marks { account: self.id(), height });
        let by_place = match self.link.channel.query_patiently(query).await {
            Err(failure) if failure.status == StatusCode::GONE => BTreeMap::new(),
            answer => unpack!(answer?, Answer::Past(PastAnswer::Marks(it)) => BTreeMap::from_iter(it)),
        };
        let marks = ByFill::from_iter(fills.into_iter().map(|it| (it, by_place.get(&it.place).copied())));
        let mut kept = lock(&self.link.marks.0);
        kept.extend(&marks);
        while kept.len() > MOST_SHOWN {
            kept.pop_first();
        }
        Ok(marks)
    }
}
