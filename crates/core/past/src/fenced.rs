//! All of a sender's orders with one label, on whichever accounts they were.
//!
//! Labels are listed by account. A second list for each labelled order would cost every program that uses labels, so the
//! sender's list has only its [fences](Fence), which name the accounts, and the orders that no account's list has.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::label::{Fence, Label};
use tidewater_types::query::past::{Cursor, FullOrder, Page, Row, Span, Which};
use tidewater_types::{AccountId, SenderId, UnixMillis, codec};
use xxhash_rust::xxh3::xxh3_64;

use crate::changes::Changes;
use crate::lists::{EVERYWHERE, List, Lists, spot};
use crate::order_events::OrderEvent;
use crate::pages::Failure;
use crate::{Blocks, Event, Index, Placed};

/// A page reads no more than these, and is `incomplete` if there are more.
const MOST_USES: usize = 4_096;
const MOST_ACCOUNTS: usize = 16;

#[derive(BorshSerialize, BorshDeserialize)]
enum Use {
    Fence(AccountId),
    Unauthorised(Box<OrderEvent>),
}

/// Others may share its hash, so each row repeats it.
type Whose = (SenderId, Label);

fn list(whose: Whose) -> List {
    List::Fenced(xxh3_64(&codec::encode(&whose)))
}

fn note(lists: &mut Lists, (cursor, time): (Cursor, UnixMillis), item: (Whose, Use)) {
    lists.push(list(item.0), spot(cursor), &Row { cursor, time, item });
}

pub fn note_fence(lists: &mut Lists, at: (Cursor, UnixMillis), sender: SenderId, fence: Fence) {
    note(lists, at, ((sender, fence.label), Use::Fence(fence.account)));
}

pub fn note_unauthorised(lists: &mut Lists, at: (Cursor, UnixMillis), placed: Placed) {
    if let Some((label, event)) = placed.label.zip(OrderEvent::of(Event::Placed(placed))) {
        note(lists, at, ((placed.order.name.sender, label), Use::Unauthorised(event.into())));
    }
}

impl Index {
    pub(crate) fn fenced_orders(
        &self,
        blocks: &dyn Blocks,
        account: AccountId,
        whose @ (sender, label): Whose,
        span: Span,
    ) -> Result<Page<FullOrder>, Failure> {
        let reach = self.reach_by(blocks, sender, span)?;
        // A fence may lie outside the span, and its order inside.
        let uses: Vec<Row<(Whose, Use)>> = self.lists.rows(list(whose), &EVERYWHERE, false, MOST_USES + 1)?;
        let mut all = Page { rows: Vec::new(), more: false, incomplete: uses.len() > MOST_USES };
        let mut others = BTreeSet::new();
        for Row { cursor, time, item: (_, what) } in uses.into_iter().filter(|row| row.item.0 == whose) {
            match what {
                Use::Fence(other) => others.extend((other != account).then_some(other)),
                Use::Unauthorised(event) => {
                    let is_within = reach.spots.iter().any(|spots| spots.contains(&spot(cursor)));
                    let Some(item) = event.placed().filter(|_| is_within) else { continue };
                    let mut changes = Changes::new(&self.lists, item.order.order.account, spot(cursor));
                    let row = changes.state(Row { cursor, time, item })?;
                    let item = FullOrder { state: row.item, trigger: item.trigger, expires: item.expires };
                    all.rows.push(Row { cursor, time, item });
                }
            }
        }
        all.incomplete |= others.len() > MOST_ACCOUNTS;
        // Where each account's page ends, if it has more. Beyond the first of those, rows would be missing.
        let mut ends = Vec::new();
        for account in others.into_iter().take(MOST_ACCOUNTS).chain([account]) {
            let page = self.order_states(blocks, account, Which::Labelled { sender, label }, &reach)?;
            ends.extend(page.rows.last().filter(|_| page.more).map(|row| row.cursor));
            all.incomplete |= page.incomplete;
            all.rows.extend(page.rows);
        }
        all.rows.sort_by_key(|row| row.cursor);
        if reach.newest_first {
            all.rows.reverse();
        }
        let end = all.rows.iter().position(|row| ends.contains(&row.cursor));
        all.more = end.is_some() || all.rows.len() > reach.limit;
        all.rows.truncate(end.map_or(reach.limit, |last| reach.limit.min(last + 1)));
        Ok(all)
    }
}
