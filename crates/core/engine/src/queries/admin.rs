//! The operator's questions about its customers.

use tidewater_types::admin::{AdminAnswer, AdminQuery, OracleView, SenderView};
use tidewater_types::venue::Identity;
use tidewater_types::{AccountId, HolderId};

use crate::Engine;
use crate::limits::PAGE;

impl Engine {
    /// The holders that `Admin::Restrict` limits, in order. [`Self::policy_version`] covers them.
    pub fn restrictions(&self) -> Vec<(HolderId, u32)> {
        self.access
            .registry()
            .restrictions
            .iter()
            .map(|(&holder, &per_second)| (holder, per_second))
            .collect()
    }

    pub fn oracles(&self) -> Vec<OracleView> {
        let views = self.markets.oracles().iter().map(|oracle| {
            let (silent_markets, far_markets) = self.markets.faults_of(oracle.sender, self.clock.now());
            let public_key = self.access.public_key(oracle.sender).expect("an oracle is a sender");
            OracleView {
                sender: oracle.sender,
                public_key,
                counts: oracle.counts,
                silent_markets,
                far_markets,
            }
        });
        views.collect()
    }

    /// `None` if nothing is found. A fate is only as the engine knows it, without the archive.
    pub(super) fn admin_answer(&self, query: &AdminQuery) -> Option<AdminAnswer> {
        Some(match *query {
            AdminQuery::KeyOwner { public_key } => {
                AdminAnswer::Sender(self.sender_view(self.access.key_owner(&public_key)?)?)
            }
            AdminQuery::Sender { sender } => AdminAnswer::Sender(self.sender_view(self.identity(sender)?)?),
            AdminQuery::Fate { sender, key } => AdminAnswer::Fate(self.fate(sender, key)),
            AdminQuery::Payment { ref reference } => {
                AdminAnswer::Payment(self.access.registry().payment(self.reference(reference).hash)?)
            }
            AdminQuery::Oracles => AdminAnswer::Oracles(self.oracles()),
            AdminQuery::OperatorKeys => {
                AdminAnswer::OperatorKeys(self.access.operator_keys(self.clock.now()))
            }
            AdminQuery::Proposals => {
                AdminAnswer::Proposals(self.access.proposals(self.clock.now()).cloned().collect())
            }
            AdminQuery::OldKeysUntil => AdminAnswer::OldKeysUntil(self.access.old_keys_until()?),
            AdminQuery::Activity { since } => {
                // A page ends between two milliseconds, so that the next can start from a time.
                let until = self.access.registry().activity(since).nth(PAGE).map_or(u64::MAX, |it| it.time);
                AdminAnswer::Activity(
                    self.access.registry().activity(since).take_while(|it| it.time <= until).collect(),
                )
            }
        })
    }

    fn sender_view(&self, identity: Identity) -> Option<SenderView> {
        let Identity { sender, holder } = identity;
        let accounts: Vec<AccountId> = self.accounts.owned_by(sender).take(PAGE).collect();
        Some(SenderView {
            identity,
            public_key: self.access.public_key(sender)?,
            retired: self.access.registry().is_retired(sender),
            restricted_per_s: self.access.registry().restrictions.get(&holder).copied(),
            frozen: accounts
                .iter()
                .copied()
                .filter(|&account| self.access.registry().is_frozen(account))
                .collect(),
            accounts,
        })
    }
}
