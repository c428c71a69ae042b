//! From the oracle's prices to the mark. A price near the mark is taken at once. One that is far from it is
//! *pending* until a later price bears it out, so that no single price closes a sound position.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Key, MarketId, Price, Rejection, UnixMillis};

use super::Markets;
use super::market::Market;
use crate::clock::{Clock, SetBack};
use crate::limits::FAR_PRICE_WAIT_MS;

/// A run of prices that are all far from the mark, on one side of it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Pending {
    since: UnixMillis,
    latest: Price,
    previous: Option<Price>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Prices {
    /// When a price last became the mark.
    pub marked_at: UnixMillis,
    /// The oracle's newest message. One that it overtook must not undo it.
    pub key: Key,
    pending: Option<Pending>,
}

impl Prices {
    pub fn set_back(&mut self, back: SetBack) {
        (self.marked_at, self.key) = (back.time(self.marked_at), back.key(self.key));
        self.pending.iter_mut().for_each(|pending| pending.since = back.time(pending.since));
    }

    pub fn new(marked_at: UnixMillis) -> Self {
        Self { marked_at, key: Key::default(), pending: None }
    }

    pub fn pending(&self) -> Option<Price> {
        self.pending.map(|pending| pending.latest)
    }

    /// Whether a far price has been followed by another, and has waited long enough.
    pub fn is_borne_out(&self, now: UnixMillis) -> bool {
        self.pending.is_some_and(|run| run.previous.is_some() && now.abs_diff(run.since) >= FAR_PRICE_WAIT_MS)
    }
}

impl Market {
    pub fn set_mark(&mut self, price: Price, now: UnixMillis) {
        self.was_closed |= self.is_stale(now);
        self.mark = price;
        (self.prices.marked_at, self.prices.pending) = (now, None);
    }

    /// A near price is within half the maintenance rate, which an account with its initial margin survives.
    fn offer(&mut self, price: Price, now: UnixMillis) {
        let (mark, leverage) = (self.mark, u64::from(self.maintenance_leverage()));
        if u64::from(price.0.abs_diff(mark.0)) * 4 * leverage <= mark.0.into() {
            return self.set_mark(price, now);
        }
        let run = self.prices.pending.filter(|run| (run.latest < mark) == (price < mark));
        let since = run.map_or(now, |run| run.since);
        self.prices.pending = Some(Pending { since, latest: price, previous: run.map(|run| run.latest) });
    }

    /// Moves the mark as far as the last two prices agree.
    pub fn follow_pending(&mut self, now: UnixMillis) {
        if let Some(Pending { latest, previous: Some(previous), .. }) = self.prices.pending {
            self.set_mark(if latest < self.mark { latest.max(previous) } else { latest.min(previous) }, now);
            self.offer(latest, now);
        }
    }
}

impl Markets {
    /// A market in which no position `is_held` takes any price at once.
    pub fn take_price(
        &mut self,
        id: MarketId,
        price: Price,
        key: Key,
        is_held: bool,
        clock: &Clock,
    ) -> Result<(), Rejection> {
        let market = self.listed(id)?;
        market.check_mark(price)?;
        // Or else a message that names a market twice would bear itself out.
        if key == market.prices.key {
            return Err(Rejection::OutOfRange);
        }
        if !clock.is_overtaken(key, market.prices.key) {
            let now = clock.now();
            self.change(id, |market| {
                if is_held {
                    market.offer(price, now);
                } else {
                    market.set_mark(price, now);
                }
                market.prices.key = key;
            });
        }
        Ok(())
    }
}
