//! How far each oracle's clock is behind the venue's.
//!
//! The price guard counts its second by the oracles' keys too, and it may be one oracle's key that begins that second and
//! another's that ends it. A delay on the way passes and a lag lasts, so the lag is the least age of an oracle's recent keys.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{SenderId, UnixMillis};

use super::oracles::Vote;
use crate::limits::ORACLE_LAG_PERIOD_MS;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Lag {
    period: u64,
    /// In that period, and in the last before it in which the oracle spoke.
    least_ms: [i128; 2],
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Lags(BTreeMap<SenderId, Lag>);

impl Lags {
    pub fn note(&mut self, vote: &Vote) {
        let (period, age_ms) =
            (vote.ran / ORACLE_LAG_PERIOD_MS, i128::from(vote.ran) - i128::from(vote.key.created()));
        let lag = self.0.entry(vote.oracle).or_insert(Lag { period, least_ms: [age_ms; 2] });
        let [newer, older] = lag.least_ms;
        *lag = Lag {
            period,
            least_ms: if period == lag.period { [age_ms.min(newer), older] } else { [age_ms, newer] },
        };
    }

    pub fn forget(&mut self, oracle: SenderId) {
        self.0.remove(&oracle);
    }

    /// When its key was created, by the venue's clock.
    pub fn made(&self, vote: &Vote) -> UnixMillis {
        let lag_ms = self.0.get(&vote.oracle).map_or(0, |it| it.least_ms[0].min(it.least_ms[1]));
        (i128::from(vote.key.created()) + lag_ms).clamp(0, u64::MAX.into()) as u64
    }
}
