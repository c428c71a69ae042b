//! From several oracles' prices to the one that is offered to the mark.
//!
//! It is as far from the mark as most of all oracles have gone, and as old as the newest price that completes a majority. So
//! fewer than half of them can neither take it outside the others' prices, nor keep a market open, nor close one. Oracles that
//! lie far apart on both sides of the mark do not bear it out.
//!
//! A stale mark may be far from the truth, and so may any price on the way there. So a stale market heeds only the prices that
//! have come since it went stale, and only once they lie near each other.

use std::cmp::Reverse;
use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::fixes::Fix;
use tidewater_types::seal::Rules;
use tidewater_types::{Key, MarketId, Price, Rejection, SenderId, UnixMillis};

use super::Markets;
use super::lags::Lags;
use super::market::Market;
use super::price_guard::{Moment, Reading};
use crate::clock::Clock;
use crate::limits::{MAX_ORACLES, ORACLE_SILENT_MS, ORACLE_STALE_MS, in_range};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Oracle {
    pub sender: SenderId,
    /// From its first price. Or else adding one would close every market until its feeder ran.
    pub counts: bool,
}

/// An oracle's newest price for a market.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub oracle: SenderId,
    pub price: Price,
    /// A message that this one overtook must not undo it.
    pub key: Key,
    pub ran: UnixMillis,
}

impl Market {
    fn vote_of(&self, oracle: SenderId) -> Option<&Vote> {
        self.prices.votes.iter().find(|it| it.oracle == oracle)
    }

    /// The prices that ran at or after `since` in rising order, and their date. `None` unless they are a majority.
    fn poll(&self, majority: usize, lags: &Lags, since: UnixMillis) -> Option<(Vec<Price>, Moment)> {
        let mut votes: Vec<&Vote> = self.prices.votes.iter().filter(|vote| vote.ran >= since).collect();
        let mut by_majority = |time: &dyn Fn(&Vote) -> UnixMillis| {
            votes.sort_unstable_by_key(|vote| Reverse(time(vote)));
            votes.get(majority - 1).map(|vote| time(vote))
        };
        let as_of = Moment { ran: by_majority(&|it| it.ran)?, made: by_majority(&|it| lags.made(it))? };
        votes.sort_unstable_by_key(|vote| vote.price);
        Some((votes.iter().map(|vote| vote.price).collect(), as_of))
    }

    fn follow_votes(&mut self, majority: usize, lags: &Lags, now: UnixMillis, rules: Rules) {
        let is_opening = rules.has(Fix::MajorityEndsStaleness) && self.is_stale(now);
        let went_stale = if is_opening { self.prices.marked_at + ORACLE_STALE_MS + 1 } else { 0 };
        let since = now.saturating_sub(ORACLE_STALE_MS).max(went_stale);
        let Some((prices, as_of)) = self.poll(majority, lags, since) else { return };
        let (low_middle, high_middle) = (prices[(prices.len() - 1) / 2], prices[prices.len() / 2]);
        let (at_least, at_most) = (prices[prices.len() - majority], prices[majority - 1]);
        let price = self.mark.clamp(at_least, at_most);
        let is_borne_out = self.is_near(at_least, high_middle) && self.is_near(low_middle, at_most);
        // An open market must follow a slide that its oracles read at different moments.
        if is_borne_out || price != self.mark && !is_opening {
            self.offer(Reading { price, as_of }, now);
        } else {
            self.withdraw_pending(as_of, now);
        }
    }
}

impl Markets {
    pub fn oracles(&self) -> &[Oracle] {
        &self.oracles
    }

    pub fn is_oracle(&self, sender: SenderId) -> bool {
        self.oracles.iter().any(|it| it.sender == sender)
    }

    pub fn add_oracle(
        &mut self,
        register: impl FnOnce() -> Result<SenderId, Rejection>,
    ) -> Result<SenderId, Rejection> {
        in_range(self.oracles.len() < MAX_ORACLES)?;
        register().inspect(|&sender| self.oracles.push(Oracle { sender, counts: false }))
    }

    pub fn remove_oracle(&mut self, oracle: SenderId) -> Result<(), Rejection> {
        if !self.is_oracle(oracle) {
            return Err(Rejection::UnknownSender);
        }
        in_range(self.oracles.len() > 1)?;
        self.oracles.retain(|it| it.sender != oracle);
        self.lags.forget(oracle);
        for id in self.ids() {
            self.change(id, |market| market.prices.votes.retain(|it| it.oracle != oracle));
        }
        Ok(())
    }

    pub fn take_price(
        &mut self,
        id: MarketId,
        vote: Vote,
        clock: &Clock,
        rules: Rules,
    ) -> Result<(), Rejection> {
        let market = self.listed(id)?;
        market.check_mark(vote.price)?;
        let newest = market.vote_of(vote.oracle).map_or(Key::default(), |it| it.key);
        // Or else a message that names a market twice would say two things.
        in_range(vote.key != newest)?;
        if clock.is_overtaken(vote.key, newest) {
            return Ok(());
        }
        let mark = market.mark;
        if market.vote_of(vote.oracle).is_some_and(|old| market.is_retraction(old.price, vote.price)) {
            *self.incidents.slips.entry(vote.oracle).or_default() += 1;
        }
        self.oracles.iter_mut().for_each(|it| it.counts |= it.sender == vote.oracle);
        let majority = self.oracles.iter().filter(|it| it.counts).count() / 2 + 1;
        if majority > 1 {
            self.lags.note(&vote);
        }
        let lags = mem::take(&mut self.lags);
        self.change(id, |market| {
            market.prices.votes.retain(|it| it.oracle != vote.oracle);
            market.prices.votes.push(vote);
            market.follow_votes(majority, &lags, clock.now(), rules);
        });
        self.lags = lags;
        if self[id].has_jumped_from(mark) {
            *self.incidents.jumps.entry(id).or_default() += 1;
        }
        Ok(())
    }

    /// Among the markets that need prices: in how many the oracle is silent, and in how many it is far from the others.
    pub fn faults_of(&self, oracle: SenderId, now: UnixMillis) -> (u16, u16) {
        let (mut silent, mut far) = (0, 0);
        for market in self.iter().filter(|it| !it.halted && !it.delisted) {
            match market.vote_of(oracle).filter(|it| now.saturating_sub(it.ran) <= ORACLE_SILENT_MS) {
                None => silent += 1,
                Some(vote) => far += u16::from(!market.is_in_step(vote.price)),
            }
        }
        (silent, far)
    }
}
