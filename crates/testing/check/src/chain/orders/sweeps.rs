//! What cancel-alls have asked for, and what sweep records have killed, by scope.
//!
//! Neither searches the book. Each order is held to them when it leaves the book, or when the record ends.

use foldhash::HashMap;
use tidewater_types::block::OrderRef;
use tidewater_types::{AccountId, Height, Key, MarketId, SenderId};

use crate::findings::Promise;
use crate::records::Position;

/// `None` means any.
pub(super) type Scope = (Option<SenderId>, Option<AccountId>, Option<MarketId>);

/// One record that stands for the removal of all that rested in its scope.
#[derive(Clone, Copy)]
pub(super) struct Kill {
    pub position: Position,
    /// How long the venue had been making blocks.
    pub working_ms: u64,
    pub promise: Promise,
    /// It leaves the reduce-only stops that have fired.
    pub spares_exits: bool,
}

pub(super) struct CancelAll {
    pub name: OrderRef,
    pub position: Position,
    /// The largest key of the scope's own sender's cancel-alls so far, and its block.
    pub fence: Option<(Key, Height)>,
}

/// Each list is in the order of the chain.
#[derive(Default)]
pub(super) struct Sweeps {
    kills: HashMap<Scope, Vec<Kill>>,
    cancel_alls: HashMap<Scope, Vec<CancelAll>>,
}

impl Sweeps {
    pub fn kill(&mut self, scope: Scope, kill: Kill) {
        self.kills.entry(scope).or_default().push(kill);
    }

    pub fn cancel_all(&mut self, scope: Scope, name: OrderRef, position: Position, height: Height) {
        let earlier = self.cancel_alls.entry(scope).or_default();
        let own = (scope.0 == Some(name.sender)).then_some((name.key, height));
        let fence = earlier.last().and_then(|last| last.fence).max(own);
        earlier.push(CancelAll { name, position, fence });
    }

    /// The first sweep record that covers an order which was placed at this position.
    pub fn killer(
        &self,
        order: (SenderId, AccountId, MarketId),
        placed: Position,
        is_exit: bool,
    ) -> Option<Kill> {
        let later = covering(&self.kills, order)
            .map(|kills| &kills[kills.partition_point(|kill| kill.position < placed)..])
            .filter_map(|kills| kills.iter().find(|kill| !(is_exit && kill.spares_exits)));
        later.copied().min_by_key(|kill| kill.position)
    }

    /// For each scope that covers an order, the cancel-alls that ran before `end`.
    pub fn before(
        &self,
        order: (SenderId, AccountId, MarketId),
        end: Position,
    ) -> impl Iterator<Item = &[CancelAll]> {
        covering(&self.cancel_alls, order).map(move |all| &all[..all.partition_point(|it| it.position < end)])
    }
}

fn covering<T>(
    lists: &HashMap<Scope, Vec<T>>,
    (sender, account, market): (SenderId, AccountId, MarketId),
) -> impl Iterator<Item = &Vec<T>> {
    let scopes = if lists.is_empty() { 0 } else { 8 };
    (0..scopes).filter_map(move |narrowed: u8| {
        let by = |bit: u8| narrowed >> bit & 1 == 1;
        lists.get(&(by(0).then_some(sender), by(1).then_some(account), by(2).then_some(market)))
    })
}
