//! Grants, and how much of their budgets is used.

use tidewater_types::grants::{Budget, FullGrant};
use tidewater_types::query::Answer;
use tidewater_types::{AccountId, Money, SenderId};

use crate::Engine;
use crate::limits::GRANTS_PAGE;

impl Engine {
    /// The asker must be one that may read the account. What an owner allows one agent is no business of another's.
    pub(super) fn grants_on(
        &self,
        asker: SenderId,
        account: AccountId,
        after: Option<SenderId>,
    ) -> impl Iterator<Item = (AccountId, SenderId)> {
        let sees_all = asker.reads_all()
            || self.accounts[account].owner == asker
            || self.access.supervises(asker, account);
        let all = sees_all.then(|| self.access.grants().on(account, after)).into_iter().flatten();
        all.chain((!sees_all && after < Some(asker)).then_some((account, asker)))
    }

    /// A page of these grants, which are in force and in order.
    pub(super) fn full_grants(&self, mut ids: impl Iterator<Item = (AccountId, SenderId)>) -> Answer {
        let (page, mut grants) = (Vec::from_iter(ids.by_ref().take(GRANTS_PAGE)), Vec::new());
        for ids in page.chunk_by(|one, next| one.0 == next.0) {
            let account = ids[0].0;
            let exposure = self.books.exposure((&self.accounts, &self.access), account);
            let equity = self.accounts.worth(&self.markets, account).equity;
            grants.extend(ids.iter().map(|&(_, agent)| {
                let terms = self.access.grants().terms(account, agent).expect("it is in force");
                let watch = self.access.grants().losses().get(account, agent);
                FullGrant {
                    account,
                    agent,
                    markets: terms.markets.clone(),
                    expires: terms.expires,
                    is_supervisor: terms.supervises(),
                    limits: terms.limits.as_deref().copied().unwrap_or_default(),
                    budget: Budget {
                        max_total_value: terms.max_total_value(),
                        loss: watch.map(|it| it.limit),
                    },
                    may_set_leverage: terms.may_set_leverage(),
                    total_value: exposure.total_under(&self.markets, terms),
                    loss: watch.map(|it| Money(it.loss(equity).max(0))),
                    breach: watch.and_then(|it| it.breach.as_deref().copied()),
                    closing: self.books.closing_for(account, agent),
                }
            }));
        }
        Answer::Grants { height: self.block.parent().height, grants, more: ids.next().is_some() }
    }
}
