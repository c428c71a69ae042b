//! The key's session, its grant and the markets.

use std::sync::{Arc, Mutex};

use futures_util::future::OptionFuture;
use tidewater_client::{Error, Sender};
use tidewater_json as json;
use tidewater_types::AccountId;
use tidewater_types::grants::FullGrant;
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::units::Catalog;

use crate::once::Turns;
use crate::trouble::Trouble;

pub struct Agent {
    pub sender: Sender,
    pub turns: Turns,
    /// That of the grant, when it was last read.
    account: Mutex<Option<AccountId>>,
    /// A listing never changes, so this can only be incomplete.
    catalog: Mutex<Arc<Catalog>>,
}

/// The value in the one kind of JSON answer that fits a question.
macro_rules! take {
    ($answer:expr, $pattern:pat => $value:expr) => {
        match $answer {
            $pattern => $value,
            _ => return Err(tidewater_client::Error::WrongAnswer.into()),
        }
    };
}

pub(crate) use take;

impl Agent {
    pub fn new(sender: Sender) -> Self {
        Self { sender, turns: Turns::default(), account: Mutex::default(), catalog: Mutex::default() }
    }

    /// The grant, and what `read` finds on its account. The owner can change the grant at any time, so it is read for each
    /// call. Either read costs a round trip between regions, and the account seldom changes, so they go together.
    pub async fn with_grant<T, F: Future<Output = Result<T, Trouble>>>(
        &self,
        read: impl Fn(AccountId) -> F,
    ) -> Result<(FullGrant, T), Trouble> {
        let guess = *self.account.lock().expect("no holder panics");
        let (grant, early) = tokio::join!(self.grant(), OptionFuture::from(guess.map(&read)));
        let grant = grant?;
        *self.account.lock().expect("no holder panics") = Some(grant.account);
        let found = match early.filter(|_| guess == Some(grant.account)) {
            Some(found) => found,
            None => read(grant.account).await,
        };
        Ok((grant, found?))
    }

    /// There must be only one, since no tool names an account.
    async fn grant(&self) -> Result<FullGrant, Trouble> {
        let grants = match self.sender.own_grants().await {
            Err(Error::Query(QueryError::NotFound)) => return Err(Trouble::not_finalized()),
            grants => grants?,
        };
        match <[FullGrant; 1]>::try_from(grants) {
            Ok([grant]) => Ok(grant),
            Err(grants) if grants.is_empty() => Err(Trouble::no_grant()),
            Err(_) => Err(Trouble::several_grants()),
        }
    }

    /// Runs `translate`, and again with the venue's newest markets if it needs one that is not known.
    pub async fn translate<T>(
        &self,
        translate: impl Fn(&Catalog) -> Result<T, json::Invalid>,
    ) -> Result<T, Trouble> {
        let known = self.catalog.lock().expect("no holder panics").clone();
        match translate(&known) {
            Err(invalid) if invalid.is_unknown_market() => {
                let markets = self.sender.markets().await?;
                let newest: Arc<Catalog> = Arc::new(markets.into_iter().map(|it| it.spec).collect());
                *self.catalog.lock().expect("no holder panics") = newest.clone();
                Ok(translate(&newest)?)
            }
            translated => Ok(translated?),
        }
    }

    pub async fn ask(&self, query: json::Query) -> Result<json::Answer, Trouble> {
        let query = self.translate(|catalog| query.resolve(catalog)).await?;
        self.describe(self.sender.query(query).await?).await
    }

    pub async fn describe(&self, answer: Answer) -> Result<json::Answer, Trouble> {
        self.translate(|catalog| json::Answer::describe(&answer, catalog)).await
    }
}
