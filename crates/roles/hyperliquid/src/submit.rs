//! Sends the messages of one signed request, and gets their outcomes.
//!
//! Another copy of the request may be on its way through another gateway. So an item is called expired, or its order
//! gone, only once a [`Void`] has taken the item's key: no copy can run after that. The engine holds each copy to
//! `expiresAfter`.

use std::time::Duration;

use axum::http::StatusCode;
use tidewater_types::block::OrderRef;
use tidewater_types::client::Verdict;
use tidewater_types::detail::Detail;
use tidewater_types::key::{KEY_FUTURE_MS, KEY_LIFETIME_MS};
use tidewater_types::login::LinkTerms;
use tidewater_types::{Action, Effect, Fate, Height, Key, Outcome, Refusal, Rejection, UnixMillis};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::Address;
use crate::authority::unknown_signer;
use crate::channel::Channel;
use crate::failure::{Failure, Result, phrase};
use crate::names::{Keys, Void, oid};

/// The pause between copies of an order that is in doubt.
const RESEND_AFTER: Duration = Duration::from_millis(250);

/// A request whose signature holds.
pub struct Signed<'a> {
    pub channel: &'a Channel,
    pub keys: Keys,
    /// Who signed it, unless the wallet did.
    pub agent: Option<Address>,
    pub expires_after: Option<UnixMillis>,
    /// Set once the gateway is about to exit.
    pub stopping: CancellationToken,
    /// Each of its messages may end an order, whose status must be final once the request is called in doubt.
    pub is_modify: bool,
    /// Set to the link's wallet if the signer may not trade for it now. Its messages are then only looked up.
    pub unknown_to: Option<Address>,
}

/// What a message did.
pub struct Ran {
    pub key: Key,
    pub height: Height,
    pub effect: Effect,
    /// They come only to the copy that ran.
    pub details: Vec<Detail>,
    pub is_retry: bool,
    /// Which of the forms that [`Signed::claim_as`] was given.
    pub form: usize,
}

pub fn nonce_is_taken() -> Failure {
    Failure::declined("other requests have the same nonce. Sign this one again, with a new one")
}

pub fn expired() -> Failure {
    Failure::declined("the action has expired: expiresAfter has passed")
}

pub fn cannot_slip() -> Failure {
    Failure::declined(format!(
        "{} (a market trigger order's price must be at least a basis point beyond its trigger, or it might never \
         fill. Give the trigger itself to allow 10%)",
        phrase::BAD_TRIGGER
    ))
}

impl Signed<'_> {
    /// A client that is told that its order is in doubt asks for it by cloid, perhaps at another gateway, which cannot know
    /// of it. So it is told that only once the order can no longer run, and until then the order is sent again.
    /// A gateway that stops cannot wait that long.
    async fn verdict(&self, key: Key, action: &Action) -> (Verdict, Vec<Detail>) {
        let expires = self.expires_after.filter(|&time| time < key.deadline() + KEY_LIFETIME_MS);
        let terms = LinkTerms { agent: self.agent.map(|it| it.0), expires };
        let send = || self.channel.submit(key, action.clone(), terms);
        let label = match action {
            Action::PlaceLabelled(order) => Some(order.label),
            Action::PlaceStop(stop) if stop.0.label.is_some() => stop.0.label,
            // It inherits any cloid that its order has.
            _ if self.is_modify || action.predecessor().is_some() => None,
            _ => return send().await,
        };
        // Gateways' clocks may differ by this much.
        let last = key.deadline().min(expires.unwrap_or(UnixMillis::MAX)) + KEY_FUTURE_MS;
        let left_ms = last.saturating_sub(self.channel.now()).min(KEY_LIFETIME_MS + 2 * KEY_FUTURE_MS);
        let end = Instant::now() + Duration::from_millis(left_ms);
        let entry = self.channel.unsettled.add(label, key, end);
        let mut said = send().await;
        while said.0 == Verdict::InDoubt && Instant::now() < end && !self.stopping.is_cancelled() {
            sleep(RESEND_AFTER).await;
            let again = Box::pin(send()).await;
            // A refusal says nothing of the first copy.
            if !matches!(again.0, Verdict::Refused(_)) {
                said = again;
            }
        }
        if said.0 != Verdict::InDoubt {
            self.channel.unsettled.remove(entry);
        }
        said
    }

    /// `None` if the key has run with other content.
    async fn submit(&self, key: Key, action: &Action) -> Result<Option<Ran>> {
        if let Some(wallet) = self.unknown_to {
            return Box::pin(self.look_up(key, action, wallet)).await;
        }
        let (verdict, details) = self.verdict(key, action).await;
        let is_retry = !matches!(verdict, Verdict::Outcome { duplicate: false, .. });
        let ran = |Outcome { height, effect }| Ran { key, height, effect, details, is_retry, form: 0 };
        match verdict {
            Verdict::KeyReused => Ok(None),
            Verdict::Outcome { outcome, .. } => Ok(Some(ran(outcome))),
            // It may have run by another gateway's clock, or before an earlier release set the venue's back.
            Verdict::Refused(refusal @ Refusal::KeyInFuture) => match Box::pin(self.channel.fate(key)).await?
            {
                Fate::Ran { content, outcome } => Ok((content == action.fingerprint()).then(|| ran(outcome))),
                Fate::Committed { .. } => Err(Failure::in_doubt()),
                _ => Err(refusal.into()),
            },
            Verdict::Refused(refusal) => Err(refusal.into()),
            Verdict::Ack | Verdict::InDoubt => Err(Failure::in_doubt()),
            Verdict::Expired => Err(Failure::overdue("This never ran, and never will")),
            Verdict::TooOld => Err(Failure::new(
                StatusCode::GONE,
                "the nonce is older than the history that is kept, so whether this ran is unknown",
            )),
        }
    }

    /// What an earlier copy did, while its signer could trade.
    async fn look_up(&self, key: Key, action: &Action, wallet: Address) -> Result<Option<Ran>> {
        let first = async {
            if self.channel.is_taken(key).await? { self.channel.outcome_of(key).await } else { Ok(None) }
        };
        let first = first.await.map_err(|why| if why.is_in_doubt() { why } else { Failure::in_doubt() })?;
        let (content, Outcome { height, effect }) = first.ok_or_else(|| unknown_signer(wallet))?;
        let ran = Ran { key, height, effect, details: Vec::new(), is_retry: true, form: 0 };
        Ok((content == action.fingerprint()).then_some(ran))
    }

    async fn has_expired(&self) -> Result<bool> {
        match self.expires_after {
            // The venue's clock may have run slow since it was last read.
            Some(time) if time < self.channel.now() => Ok(time < Box::pin(self.channel.read_clock()).await?),
            _ => Ok(false),
        }
    }

    /// Runs `action` under `key`, or learns what it did. `None` if the key has run with other content.
    pub async fn claim(&self, key: Key, action: &Action) -> Result<Option<Ran>> {
        let expiry = self.expires_after.map(|_| self.keys.void(Void::Expired));
        let (first, last) = if self.has_expired().await? { (&expiry, &None) } else { (&None, &expiry) };
        for action in first.iter().chain([action]).chain(last) {
            match self.submit(key, action).await? {
                Some(_) if Some(action) == expiry.as_ref() => return Err(expired()),
                Some(_) if *action == self.keys.void(Void::CannotSlip) => return Err(cannot_slip()),
                Some(ran) if ran.effect == Effect::Rejected(Rejection::Late) && action.order().is_none() => {
                    return Err(expired());
                }
                Some(ran) => return Ok(Some(ran)),
                None => {}
            }
        }
        Ok(None)
    }

    /// As [`Self::claim`], for a message that another copy may have sent in any of these forms. Only the first can run.
    pub async fn claim_as(&self, key: Key, forms: &[Action]) -> Result<Option<Ran>> {
        for (form, action) in forms.iter().enumerate() {
            if let Some(ran) = self.claim(key, action).await? {
                return Ok(Some(Ran { form, ..ran }));
            }
        }
        Ok(None)
    }

    /// Uses the first of `keys` that no other request has. A key that is taken stays taken, so every copy of a request
    /// ends at the same one, provided that `forms` has all that a copy may have sent.
    pub async fn send(&self, keys: impl IntoIterator<Item = Key>, forms: &[Action]) -> Result<Ran> {
        for key in keys {
            if let Some(ran) = self.claim_as(key, forms).await? {
                return Ok(ran);
            }
        }
        Err(nonce_is_taken())
    }

    /// For the messages that undo a part of the request. They run even once it has expired, or its agent has.
    pub fn to_undo(&self) -> Self {
        Self { agent: None, expires_after: None, stopping: self.stopping.clone(), ..*self }
    }

    /// For orders that are about to be refused as not offered. They may have been offered when an earlier copy came, and a
    /// client that is told of no order places it again. An order that has run has left its first key taken.
    pub async fn check_none_ran(&self, items: Vec<usize>) -> Result<()> {
        let sender = self.channel.identity.sender;
        for key in items.into_iter().map(|item| self.keys.of_order(item, 0)) {
            if self.channel.is_taken(key).await? {
                let oid = oid(OrderRef { sender, key }, sender);
                let why = format!(
                    "this is no longer offered, but an earlier copy may have run: ask orderStatus for {oid}"
                );
                return Err(Failure::new(StatusCode::GONE, why));
            }
        }
        Ok(())
    }

    /// Sends a message that places nothing.
    pub async fn outcome(&self, item: usize, action: Action) -> Result<Ran> {
        self.send([self.keys.of_other(item)], &[action]).await
    }

    pub async fn effect(&self, item: usize, action: Action) -> Result<Effect> {
        Ok(self.outcome(item, action).await?.effect)
    }

    /// As [`Self::effect`], but a rejection is a failure.
    pub async fn other(&self, item: usize, action: Action) -> Result<Effect> {
        match self.effect(item, action).await? {
            Effect::Rejected(rejection) => Err(rejection.into()),
            effect => Ok(effect),
        }
    }
}
