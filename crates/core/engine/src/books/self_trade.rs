//! Owners whose accounts count as one for self-trade prevention.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Key, Rejection, SenderId};

use super::order::Resting;
use super::{Taker, Trading};
use crate::store::{Keyed, Row};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct OwnersChoice {
    owner: SenderId,
    /// The message that set it. One that it overtook must not undo it.
    set_by: Key,
    across_accounts: bool,
}

impl Keyed for OwnersChoice {
    type Id = SenderId;

    fn id(&self) -> SenderId {
        self.owner
    }
}

impl Row for OwnersChoice {}

impl Trading<'_> {
    pub fn prevent_self_trades(
        &mut self,
        owner: SenderId,
        key: Key,
        across_accounts: bool,
    ) -> Result<(), Rejection> {
        let choices = &mut self.books.self_trades;
        if !self.accounts.owns_any(owner) {
            return Err(Rejection::NotAuthorised);
        }
        if choices.by_id(owner).is_some_and(|it| key < it.set_by) {
            return Err(Rejection::Superseded);
        }
        choices.take(owner);
        choices.insert(OwnersChoice { owner, set_by: key, across_accounts });
        Ok(())
    }

    pub fn forget_self_trade_choice(&mut self, owner: SenderId) {
        self.books.self_trades.take(owner);
    }

    #[inline]
    pub(super) fn is_self_trade(&self, taker: &Taker, barred: Option<SenderId>, order: &Resting) -> bool {
        order.account == taker.account
            || barred.is_some_and(|it| self.accounts.owner(order.account) == Ok(it))
    }

    /// The owner with none of whose accounts the taker may trade. A liquidation is not its choice.
    #[inline]
    pub(super) fn barred_owner(&self, taker: &Taker) -> Option<SenderId> {
        (!taker.is_liquidation && self.books.self_trades.len() > 0).then_some(())?;
        let choice = self.books.self_trades.by_id(self.accounts.owner(taker.account).ok()?)?;
        choice.across_accounts.then_some(choice.owner)
    }
}
