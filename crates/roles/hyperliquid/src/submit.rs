//! Sends the messages of one signed request, and gets their outcomes.
//!
//! Another copy of the request may be on its way through another gateway. So an item is called expired, or its order
//! gone, only once a [`Void`] has taken the item's key: no copy can run after that.

use axum::http::StatusCode;
use tidewater_types::client::Verdict;
use tidewater_types::detail::Traded;
use tidewater_types::{Action, Effect, Fate, Key, Refusal, UnixMillis};

use crate::Address;
use crate::channel::Channel;
use crate::failure::{Failure, Result};
use crate::names::{Keys, Void};

/// A request whose signature holds.
pub struct Signed<'a> {
    pub channel: &'a Channel,
    pub keys: Keys,
    /// Who signed it, unless the wallet did.
    pub agent: Option<Address>,
    pub expires_after: Option<UnixMillis>,
    /// Its client is known to send prices as it was given them.
    pub is_exact: bool,
}

/// What a message did.
pub struct Ran {
    pub key: Key,
    pub effect: Effect,
    /// It comes only to the copy that ran.
    pub traded: Option<Traded>,
}

pub fn nonce_is_taken() -> Failure {
    Failure::declined("other requests have the same nonce. Sign this one again, with a new one")
}

impl Signed<'_> {
    /// `None` if the key has run with other content.
    async fn submit(&self, key: Key, action: &Action) -> Result<Option<Ran>> {
        let (verdict, traded) = self.channel.submit(key, action.clone(), self.agent).await;
        match verdict {
            Verdict::KeyReused => Ok(None),
            Verdict::Outcome { outcome, .. } => Ok(Some(Ran { key, effect: outcome.effect, traded })),
            // It may have run by another gateway's clock, or before the venue's was set back.
            Verdict::Refused(refusal @ Refusal::KeyInFuture) => match Box::pin(self.channel.fate(key)).await?
            {
                Fate::Ran { content, outcome } => Ok((content == action.fingerprint()).then_some(Ran {
                    key,
                    effect: outcome.effect,
                    traded,
                })),
                Fate::Committed { .. } => Err(Failure::in_doubt()),
                _ => Err(refusal.into()),
            },
            Verdict::Refused(refusal) => Err(refusal.into()),
            Verdict::Ack | Verdict::InDoubt => Err(Failure::in_doubt()),
            Verdict::Expired => Err(Failure::declined(
                "the nonce is over 10 s behind the venue's clock, or from before that was set back. \
                 This never ran, and never will",
            )),
            Verdict::TooOld => Err(Failure::new(
                StatusCode::GONE,
                "the nonce is older than the history that is kept, so whether this ran is unknown",
            )),
        }
    }

    async fn has_expired(&self) -> Result<bool> {
        match self.expires_after {
            // The venue's clock may have been set back since it was last read.
            Some(time) if time < self.channel.now() => Ok(time < Box::pin(self.channel.read_clock()).await?),
            _ => Ok(false),
        }
    }

    /// Runs the first of `forms` under `key`, or learns what any of them did. `None` if the key has run with other content.
    pub async fn claim(&self, key: Key, forms: &[Action]) -> Result<Option<Ran>> {
        let expiry = self.expires_after.map(|_| self.keys.void(Void::Expired));
        let (first, last) = if self.has_expired().await? { (&expiry, &None) } else { (&None, &expiry) };
        for action in first.iter().chain(forms).chain(last) {
            match self.submit(key, action).await? {
                Some(_) if Some(action) == expiry.as_ref() => {
                    return Err(Failure::declined("the action has expired: expiresAfter has passed"));
                }
                Some(ran) => return Ok(Some(ran)),
                None => {}
            }
        }
        Ok(None)
    }

    /// Uses the first of `keys` that no other request has. A key that is taken stays taken, so every copy of a request
    /// ends at the same one.
    pub async fn send(&self, keys: impl IntoIterator<Item = Key>, forms: &[Action]) -> Result<Ran> {
        for key in keys {
            if let Some(ran) = self.claim(key, forms).await? {
                return Ok(ran);
            }
        }
        Err(nonce_is_taken())
    }

    /// Sends a message that places nothing.
    pub async fn effect(&self, item: usize, action: Action) -> Result<Effect> {
        Ok(self.send([self.keys.of_other(item)], &[action]).await?.effect)
    }

    /// As [`Self::effect`], but a rejection is a failure.
    pub async fn other(&self, item: usize, action: Action) -> Result<Effect> {
        match self.effect(item, action).await? {
            Effect::Rejected(rejection) => Err(rejection.into()),
            effect => Ok(effect),
        }
    }
}
