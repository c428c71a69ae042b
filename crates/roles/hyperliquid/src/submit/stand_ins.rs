//! Cancels while the venue's clock is unconfirmed.
//!
//! That clock is then behind by a whole outage. A nonce is its client's wall clock, so its key is from the future and
//! cannot run. A cancel runs under a *stand-in*: its key, moved back by whole steps to the venue's time. One client's
//! requests are moved alike, and so keep their order.
//!
//! Each copy first looks for the stand-ins of earlier ones, until their nonce is too old to run after the leap. Copies
//! that are sent at once may take two, but no order can be placed in between.

use std::time::Duration;

use futures_util::future::try_join_all;
use tidewater_bridge::Unconfirmed;
use tidewater_types::key::{KEY_FUTURE_MS, KEY_LIFETIME_MS};
use tidewater_types::{Action, Class, Key, UnixMillis};

use super::{Ran, Signed};
use crate::failure::Result;

const STEP_MS: u64 = 2_000;
/// For how long one nonce is good.
const RESENT_WITHIN_MS: u64 = KEY_LIFETIME_MS + 2 * KEY_FUTURE_MS;

impl Signed<'_> {
    /// `None` if the message is to go under its own key.
    pub(super) async fn by_stand_in(&self, item: usize, action: &Action) -> Result<Option<Ran>> {
        let Unconfirmed { now, ended } = self.channel.unconfirmed();
        let ended = ended.filter(|(_, at)| at.elapsed() < Duration::from_millis(RESENT_WITHIN_MS));
        let times = [now, ended.map(|(time, _)| time)];
        if times == [None; 2] || !matches!(action.class(), Some(Class::Cancel | Class::Exit)) {
            return Ok(None);
        }
        Box::pin(async {
            let earlier = times.into_iter().flatten().flat_map(|time| self.stand_ins(item, time));
            let taken = Vec::from_iter(earlier.map(|key| self.if_taken(key)));
            if let Some(key) = try_join_all(taken).await?.into_iter().flatten().min() {
                return self.send_under(key, action).await;
            }
            let is_early = |now: &UnixMillis| self.keys.nonce > now + KEY_FUTURE_MS;
            let Some(now) = now.filter(is_early) else { return Ok(None) };
            match self.send_under(self.stand_ins(item, now)[0], action).await {
                // The clock has leapt past the stand-in.
                Err(why) if why.is_final() && self.channel.unconfirmed().now.filter(is_early).is_none() => {
                    Ok(None)
                }
                said => said,
            }
        })
        .await
    }

    /// The stand-in at this time of the venue's, and then those before it.
    fn stand_ins(&self, item: usize, time: UnixMillis) -> Vec<Key> {
        let latest = time + KEY_FUTURE_MS / 2;
        let newest = latest - (latest - self.keys.nonce % STEP_MS) % STEP_MS;
        let steps = 0..=RESENT_WITHIN_MS / STEP_MS;
        steps.map(|steps| self.keys.at(newest - steps * STEP_MS).of_other(item)).collect()
    }

    async fn if_taken(&self, key: Key) -> Result<Option<Key>> {
        Ok(self.channel.is_taken(key).await?.then_some(key))
    }

    async fn send_under(&self, key: Key, action: &Action) -> Result<Option<Ran>> {
        Ok(Some(self.send([key], std::slice::from_ref(action)).await?))
    }
}
