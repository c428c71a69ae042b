//! Sends the messages of one signed request, and gets their outcomes.

use axum::http::StatusCode;
use tidewater_types::client::Verdict;
use tidewater_types::detail::Traded;
use tidewater_types::query::{Answer, Query};
use tidewater_types::{Action, Effect, Fate, Key, UnixMillis};

use crate::Address;
use crate::channel::{Channel, unpack};
use crate::failure::{Failure, Result};
use crate::names::Keys;

/// A request whose signature holds.
pub struct Signed<'a> {
    pub channel: &'a Channel,
    pub keys: Keys,
    /// Who signed it, unless the wallet did.
    pub agent: Option<Address>,
    pub expires_after: Option<UnixMillis>,
}

/// What a message did.
pub struct Ran {
    pub key: Key,
    pub effect: Effect,
    /// It comes only to the copy that ran.
    pub traded: Option<Traded>,
}

impl Signed<'_> {
    pub async fn fate(&self, key: Key) -> Result<Fate> {
        Ok(unpack!(self.channel.query(Query::Fate { key }).await?, Answer::Fate(it) => it))
    }

    /// Uses the first of `keys` that no other request has. A key that is taken stays taken, so every copy of a request
    /// ends at the same one.
    pub async fn send(&self, keys: impl IntoIterator<Item = Key>, action: Action) -> Result<Ran> {
        for key in keys {
            // Past its own time, a request may only learn what an earlier copy did.
            if self.expires_after.is_some_and(|time| time < self.channel.now())
                && matches!(Box::pin(self.fate(key)).await?, Fate::Unseen | Fate::NeverRan)
            {
                return Err(Failure::declined("the action has expired: expiresAfter has passed"));
            }
            let (verdict, traded) = self.channel.submit(key, action.clone(), self.agent).await;
            return match verdict {
                Verdict::KeyReused => continue,
                Verdict::Outcome { outcome, .. } => Ok(Ran { key, effect: outcome.effect, traded }),
                Verdict::Refused(refusal) => Err(refusal.into()),
                Verdict::Ack | Verdict::InDoubt => Err(Failure::in_doubt()),
                Verdict::Expired => Err(Failure::declined(
                    "the nonce is over 10 s behind the venue's clock. This never ran, and never will",
                )),
                Verdict::TooOld => {
                    Err(Failure::new(StatusCode::GONE, "the nonce is older than the history that is kept"))
                }
            };
        }
        Err(Failure::declined("other requests have the same nonce. Sign this one again, with a new one"))
    }

    /// Sends a message that places nothing. A rejection is a failure.
    pub async fn other(&self, item: usize, action: Action) -> Result<Effect> {
        match self.send([self.keys.of_other(item)], action).await?.effect {
            Effect::Rejected(rejection) => Err(rejection.into()),
            effect => Ok(effect),
        }
    }
}
