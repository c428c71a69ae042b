//! What a gateway has seen of a clock that its operator has yet to confirm.

use tidewater_types::UnixMillis;
use tidewater_types::key::KEY_LIFETIME_MS;
use tokio::time::Instant;

#[derive(Clone, Copy, Debug, Default)]
pub struct Unconfirmed {
    /// The venue's time, while its clock is unconfirmed.
    pub now: Option<UnixMillis>,
    /// The last such time before the clock leapt or was confirmed, and when that was.
    pub ended: Option<(UnixMillis, Instant)>,
}

impl Unconfirmed {
    /// A gateway may hear of the leap before it hears that the clock is confirmed. The leap is then what counts.
    pub(crate) fn note(&mut self, now: Option<UnixMillis>) {
        if let Some(last) = self.now
            && now.is_none_or(|now| now > last + KEY_LIFETIME_MS)
            && self.ended.is_none_or(|(_, at)| at.elapsed().as_millis() > KEY_LIFETIME_MS.into())
        {
            self.ended = Some((last, Instant::now()));
        }
        self.now = now;
    }
}
