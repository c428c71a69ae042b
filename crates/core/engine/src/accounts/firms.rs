//! Which of an owner's accounts hold one side of a market.
//!
//! Its first accounts are simply read. The operator can open any number more, so the positions of those are indexed.

use std::collections::BTreeSet;

use tidewater_types::{AccountId, MarketId, SenderId, Side};

use super::Accounts;
use super::account::Position;
use crate::limits::MAX_OWN_ACCOUNTS;
use crate::store::Bits;

/// The accounts after their owners' first [`MAX_OWN_ACCOUNTS`], and their open positions.
#[derive(Default)]
pub(super) struct LaterAccounts {
    ids: Bits,
    positions: BTreeSet<(SenderId, MarketId, Side, AccountId)>,
}

impl Accounts {
    /// Call in order of id.
    pub(super) fn note_owner(&mut self, owner: SenderId, account: AccountId) {
        if self.owns_any(owner) && self.owned_by(owner).nth(MAX_OWN_ACCOUNTS - 1).is_some() {
            self.later.ids.insert(account.0);
        }
        self.owned.insert((owner, account));
        self.owners.insert(owner.0);
    }

    #[inline]
    pub(super) fn note_side(&mut self, before: &Position, after: &Position) {
        if before.side() != after.side() && self.later.ids.contains(after.account.0) {
            let owner = self[after.account].owner;
            let entry = |it: &Position| Some((owner, it.market, it.side()?, it.account));
            entry(before).inspect(|it| _ = self.later.positions.remove(it));
            self.later.positions.extend(entry(after));
        }
    }

    /// In order of id.
    pub fn holders_of(
        &self,
        owner: SenderId,
        market: MarketId,
        side: Side,
    ) -> impl Iterator<Item = AccountId> {
        let holds = move |&it: &AccountId| self.position_in(it, market).side() == Some(side);
        let entry = |account| (owner, market, side, AccountId(account));
        let later = self.later.positions.range(entry(0)..=entry(u32::MAX));
        self.owned_by(owner).take(MAX_OWN_ACCOUNTS).filter(holds).chain(later.map(|it| it.3))
    }
}
