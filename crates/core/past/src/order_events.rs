//! Which blocks concern an account's orders, and a copy of what they say of the accounts that links trade.
//!
//! A link's clients ask for the newest orders with no span, and have no way to be told that some are missing. So those
//! must outlast the blocks that `discard_beyond_mb` removes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use tidewater_types::block::{Block, OrderRef};
use tidewater_types::query::past::{PastFill, Row};
use tidewater_types::stops::{Fired, Trigger};
use tidewater_types::{AccountId, UnixMillis};

use crate::activity::{Activity, Doing};
use crate::lists::{List, Lists, spot};
use crate::{Event, Placed, events};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum OrderEvent {
    Placed(Placed),
    /// It rested or waited, and has filled, fired, been cut or ended.
    Changed(OrderRef),
    Stop(Placed, Trigger),
    Expiring(Placed, Option<Trigger>, UnixMillis),
}

impl OrderEvent {
    pub fn placed(self) -> Option<Placed> {
        match self {
            Self::Placed(placed) => Some(placed),
            Self::Stop(placed, trigger) => Some(Placed { trigger: Some(trigger), ..placed }),
            Self::Expiring(placed, trigger, at) => Some(Placed { trigger, expires: Some(at), ..placed }),
            Self::Changed(_) => None,
        }
    }

    #[inline]
    pub fn of(event: Event) -> Option<Self> {
        match event {
            Event::Placed(placed) if let Some(at) = placed.expires => {
                Some(Self::Expiring(placed, placed.trigger, at))
            }
            Event::Placed(placed) if let Some(trigger) = placed.trigger => Some(Self::Stop(placed, trigger)),
            Event::Placed(placed) => Some(Self::Placed(placed)),
            Event::Fill(PastFill { order: Some(name), is_maker: true, .. })
            | Event::Ended(name, ..)
            | Event::Fired(Fired { name, .. })
            | Event::Reduced(name, ..) => Some(Self::Changed(name)),
            _ => None,
        }
    }
}

/// Gives `visit` those of a block, in order.
pub fn order_events(block: &Block, mut visit: impl FnMut(AccountId, Row<OrderEvent>)) -> io::Result<()> {
    events(block, |account, Row { cursor, time, item }| {
        if let Some(item) = OrderEvent::of(item) {
            visit(account, Row { cursor, time, item });
        }
    })
}

/// What has been seen of the newest blocks.
#[derive(Default)]
pub struct Concerned {
    activity: Activity,
    linked: HashSet<AccountId>,
}

impl Concerned {
    #[inline]
    pub fn note(&mut self, account: AccountId, name: OrderRef, doing: Doing) {
        self.activity.note(account, doing);
        if name.key.is_of_link_order() {
            self.linked.insert(account);
        }
    }

    /// Call it once all of the block's events have been noted.
    pub fn finish(&mut self, lists: &mut Lists, block: &Block) {
        self.activity.finish(lists, block.header.height.number());
        if !self.linked.is_empty() {
            // Filing has already said so if the block cannot all be read.
            _ = order_events(block, |account, row| {
                if self.linked.contains(&account) {
                    lists.push(List::Copied(account), spot(row.cursor), &row);
                }
            });
        }
        self.linked.clear();
    }
}
