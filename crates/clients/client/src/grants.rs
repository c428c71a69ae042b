//! What grants have from rules 7 on: budgets, the right to set leverage, and the queries that show them.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_types::client::{Reply, Request};
use tidewater_types::grants::{Delegation, FullGrant};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{AccountId, Outcome, SenderId};
use tokio::time::timeout;

use crate::backoff::Backoff;
use crate::connection::Connection;
use crate::{Error, Failure, Sender};

impl Sender {
    /// Grants all markets with no limits, and the right to set leverage. Before rules 7 every grant has that right, and none
    /// can say so.
    pub async fn grant_in_full(&self, account: AccountId, agent: SenderId) -> Result<Outcome, Failure> {
        let may_set_leverage = !self.lacks_budgets().await;
        self.execute(Delegation { may_set_leverage, ..Delegation::new(account, agent) }.into()).await
    }

    /// An account's grants, with their limits and how much of them is used. An agent that is no supervisor gets only its own.
    pub async fn grants(&self, account: AccountId) -> Result<Vec<FullGrant>, Error> {
        self.all_grants(|last| Query::Grants { account, after: last.map(|it| it.agent) }).await
    }

    /// The grants that this sender holds, on any account.
    pub async fn own_grants(&self) -> Result<Vec<FullGrant>, Error> {
        self.all_grants(|last| Query::OwnGrants { after: last.map(|it| it.account) }).await
    }

    async fn all_grants(&self, after: impl Fn(Option<&FullGrant>) -> Query) -> Result<Vec<FullGrant>, Error> {
        if self.lacks_budgets().await {
            return Err(QueryError::NotFound.into());
        }
        let mut all = Vec::new();
        loop {
            let Answer::Grants { grants, more, .. } = self.query(after(all.last())).await? else {
                return Err(Error::WrongAnswer);
            };
            all.extend(grants);
            if !more {
                return Ok(all);
            }
        }
    }

    /// Whether a gateway has said that the venue's rules are older than 7. One of an earlier release says so by closing the
    /// connection, so the question has its own. If none answers, the request that follows finds out why.
    async fn lacks_budgets(&self) -> bool {
        let (link, is_known) = (&self.client().link, &self.client().shared.has_budgets);
        let ask = |connection: Arc<Connection>| async move {
            // No account follows that one, so the answer is empty.
            let query = Query::OwnGrants { after: Some(AccountId(u32::MAX)) };
            match connection.call(|id| Request::Query { id, asker: self.id(), query })?.await.ok()?.0 {
                Reply::Answer { answer: Answer::Error(QueryError::NotFound), .. } => Some(Ok(false)),
                Reply::Answer { answer: Answer::Grants { .. }, .. } => Some(Ok(true)),
                _ => None,
            }
        };
        let asking = async {
            let mut backoff = Backoff::new();
            while !is_known.load(Relaxed) {
                match Box::pin(self.ask_apart(ask)).await {
                    Some(Ok(true)) => is_known.store(true, Relaxed),
                    Some(answer) => return answer.is_ok(),
                    None => backoff.wait().await,
                }
            }
            false
        };
        timeout(link.options.patience, asking).await.unwrap_or(false)
    }
}
