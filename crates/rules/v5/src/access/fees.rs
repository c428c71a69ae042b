//! The holders that have fees of their own.

use tidewater_types::fees::{FeeRates, HolderFees};
use tidewater_types::{AccountId, HolderId};

use super::Access;
use crate::accounts::Accounts;
use crate::store::{Keyed, Row};

impl Keyed for HolderFees {
    type Id = HolderId;

    fn id(&self) -> HolderId {
        self.holder
    }
}

impl Row for HolderFees {}

impl Access {
    pub fn set_fees(&mut self, fees: HolderFees) {
        self.fees.take(fees.holder);
        if fees.rates.is_some() {
            self.fees.insert(fees);
        }
    }

    /// Those of its owner's holder, whoever trades it.
    #[inline]
    pub fn fees_of(&self, accounts: &Accounts, account: AccountId) -> Option<FeeRates> {
        if self.fees.len() == 0 {
            return None;
        }
        self.fees.by_id(self.senders.holder(accounts[account].owner)?)?.rates
    }
}
