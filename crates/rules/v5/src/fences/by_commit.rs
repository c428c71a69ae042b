//! What a cancel-all leaves behind, to stop the orders that were committed before it and still wait for the seal.

use foldhash::HashMap;
use tidewater_types::{AccountId, MarketId, SenderId};

use crate::scope::Scope;

/// A place in the order of commits: how many cancel-alls had run in the open block. The default is before them all.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(u32);

/// The open block's cancel-alls, which stop the orders that were committed before them. It is not state, since an order
/// that is stopped waits for no later seal.
#[derive(Default)]
pub struct CommitFences {
    now: Moment,
    newest: HashMap<Scope, Moment>,
}

impl CommitFences {
    #[inline(always)]
    pub fn now(&self) -> Moment {
        self.now
    }

    pub fn raise(&mut self, scope: Scope) {
        self.now.0 += 1;
        self.newest.insert(scope, self.now);
    }

    #[inline(always)]
    pub fn stops(&self, sender: SenderId, account: AccountId, market: MarketId, committed: Moment) -> bool {
        committed < self.now
            && Scope::around(sender, account, market)
                .any(|scope| self.newest.get(&scope).is_some_and(|&fence| committed < fence))
    }
}
