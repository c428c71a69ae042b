//! The verdict on one copy while its class is limited.

use rand::Rng;
use tidewater_types::peer::Throttle;
use tidewater_types::{Micros, REPLICAS};

use super::deficit::{Refill, Share};
use super::{Holder, Sender};
use crate::gossip::Used;
use crate::window::{Pair, Windows};

/// How much more than its part of a holder's share one replica may admit.
const LOCAL_LEEWAY: f64 = 1.25;
/// How many times its share of a spread holder's copies are even considered.
const DRAWN_SHARES: f64 = 2.5;
/// How many shares a gateway passes on, so that the deficit still decides.
const RATION_SHARES: f64 = 1.25;
/// A smaller share, in messages, gets no ration.
const LEAST_RATIONED_PER_S: f64 = 300.0;
/// The part of a holder's share that its owner's key can always have, and the part that its starved
/// minted keys can have between them. Together they are no more than the share, so neither adds to it.
const RESERVED_PART: f64 = 0.5;

/// On what grounds a copy was admitted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Grant {
    Plain,
    /// A minted key that has had less than its part drew on the holder's relief.
    Relief,
}

/// A sender and its holder, in one class.
pub struct Account<'a> {
    pub holder: &'a mut Holder,
    pub sender: &'a mut Sender,
    /// The sender is the key that the operator onboarded, not one that it minted.
    pub is_owner: bool,
    /// The holder's floor, and how far ahead of it the holder is.
    pub floor_per_s: f64,
    pub lead_s: f64,
    /// How long the venue kept the copies waiting.
    pub waited_s: f64,
    pub refill: &'a Refill,
    pub fast: &'a Windows,
    pub slow: &'a Windows,
}

impl Holder {
    /// How many of its copies a gateway should pass on to this worker, given its share in copies. 0 is all.
    #[inline]
    pub(super) fn ration_per_s(&self, share_per_s: f64, floor_per_s: f64) -> u32 {
        let lately_here = f64::from(self.fast_here.old) / f64::from(self.fast.old.max(1));
        let part = (RATION_SHARES * self.part_here().max(lately_here)).min(1.0);
        // A quiet key may be the only one that comes here.
        let part = if self.senders.old > 1 { 1.0 } else { part };
        let ration_per_s = (RATION_SHARES * part * share_per_s).max(floor_per_s).ceil();
        if share_per_s > LEAST_RATIONED_PER_S { ration_per_s as u32 } else { 0 }
    }
}

impl Account<'_> {
    #[inline]
    pub fn share(&self, now_us: Micros) -> Share {
        self.refill.share(now_us, self.holder.weight, self.waited_s)
    }

    /// Judges a copy of this list price, which is expected to cost `markup` times that. Also returns what it prepaid.
    #[inline]
    pub fn judge(
        &mut self,
        now_us: Micros,
        cost: u32,
        markup: f64,
        dice: &mut impl Rng,
    ) -> Result<(Grant, u32), Throttle> {
        let share = self.share(now_us);
        let holder = &*self.holder;
        let hot = share.allows(self.fast.age_s(now_us)) < f64::from(holder.fast.old);
        let held = if hot { share.since_onset() } else { share };

        // Seven replicas that each spent the whole deficit before hearing of the others would admit
        // in surges, so each spends about the part that matches its part of the holder's copies.
        // After a stall it has heard nothing recent of them, so savings go by the long window alone.
        let over = || self.is_over(now_us);
        // A holder whose bills are on their way would overspend too.
        let local = ((holder.is_spread() || markup > 1.0) && (hot || over())).then(|| {
            let spread = |all: Pair<u32>, here: Pair<u32>| f64::from(all.old) / f64::from(here.old);
            let spread = spread(holder.fast, holder.fast_here).min(spread(holder.slow, holder.slow_here));
            held.part(LOCAL_LEEWAY / spread).saving((LOCAL_LEEWAY * spread * holder.part_here()).min(1.0))
        });
        let credit = held.credit(holder.deficit);
        let credit = local.map_or(credit, |local| credit.min(local.credit(holder.local)));

        // That is too coarse for a share of a few messages, where all seven would take the next one
        // at the same instant. Considering only a random few of the copies puts them out of step.
        // A large share needs none of that, and its copies are thinned at the gateways.
        let is_rationed = share.rate_per_s > LEAST_RATIONED_PER_S * markup;
        let mut is_drawn = || {
            let drawn = DRAWN_SHARES * share.rate_per_s * self.slow.age_s(now_us) + 1.0;
            !holder.is_spread() || is_rationed || dice.random::<f64>() * f64::from(holder.slow.old) < drawn
        };

        // Neither a debt nor a guess at its cost keeps out a copy that is within the floor: it may be a cheap one.
        let grant = if self.lead_s <= 0.0 || (credit >= 1.0 && is_drawn()) {
            Some(Grant::Plain)
        } else {
            self.rescue(share)
        };
        let Some(grant) = grant else {
            let wait_s = (1.0 - credit) / share.rate_per_s;
            return Err(Throttle {
                rate_per_s: (share.rate_per_s as u32).max(1),
                retry_after_ms: ((1e3 * wait_s) as u32).min(999) + 1,
                ration_per_s: if hot {
                    holder.ration_per_s(share.rate_per_s / markup, self.floor_per_s)
                } else {
                    0
                },
            });
        };
        if let Some(local) = local {
            local.spend(&mut self.holder.local, f64::from(cost) * markup);
        }
        let prepaid = self.prepayment(now_us, cost, markup);
        held.spend(&mut self.holder.deficit, f64::from(cost) + f64::from(prepaid));
        self.charge_sender(share, cost, if grant == Grant::Relief { cost } else { 0 }, cost);
        Ok((grant, prepaid))
    }

    /// Whether it has offered more than its share in the long window.
    #[inline]
    fn is_over(&self, now_us: Micros) -> bool {
        self.share(now_us).allows(self.slow.age_s(now_us)) < f64::from(self.holder.slow.old)
    }

    /// What is charged beyond a list price, before any bill. A holder with share to spare loses nothing by a poor guess.
    #[inline]
    fn prepayment(&self, now_us: Micros, listed: u32, markup: f64) -> u32 {
        if markup > 1.0 && self.is_over(now_us) { (f64::from(listed) * (markup - 1.0)) as u32 } else { 0 }
    }

    /// Charges what another replica admitted, and returns what that prepaid.
    pub fn charge(&mut self, now_us: Micros, used: &Used, markup: f64) -> u32 {
        let share = self.share(now_us);
        let [prepaid, most] = [used.admitted, used.largest].map(|it| self.prepayment(now_us, it, markup));
        let cost = f64::from(used.admitted) + f64::from(prepaid);
        let largest = used.largest.saturating_add(most);
        share.charge(&mut self.holder.deficit, cost, largest);
        self.charge_sender(share, used.admitted, used.relieved, used.largest);
        // Replicas' levels differ widely as an overload begins. A debt run up from that alone must not be held
        // against the holder.
        if share.is_settling() {
            share.forgive(&mut self.holder.deficit);
        }
        prepaid
    }

    /// Charges the part of a bill for `extra` that is `unpaid`, and returns how much of that it did.
    pub fn pay(&mut self, now_us: Micros, extra: u32, unpaid: u32) -> u32 {
        let share = self.share(now_us);
        let paid = share.charge_bill(&mut self.holder.deficit, unpaid, extra);
        self.charge_sender(share, extra, 0, extra);
        paid as u32
    }

    /// Admits a sender that has had less than its part of an exhausted share. That overdraws the
    /// holder's deficit, and its busier senders pay it back.
    #[inline]
    fn rescue(&self, share: Share) -> Option<Grant> {
        if self.sender_share(share)?.credit(self.sender.deficit) < 1.0 {
            None
        } else if self.is_owner {
            Some(Grant::Plain)
        } else {
            (self.relief_share(share).credit(self.holder.relief) >= 1.0).then_some(Grant::Relief)
        }
    }

    #[inline]
    fn charge_sender(&mut self, share: Share, admitted: u32, relieved: u32, largest: u32) {
        if let Some(own) = self.sender_share(share) {
            own.charge(&mut self.sender.deficit, f64::from(admitted), largest);
            self.relief_share(share).charge(&mut self.holder.relief, f64::from(relieved), largest);
        }
    }

    /// Every replica may draw on it at once, so each saves up only its own part.
    #[inline]
    fn relief_share(&self, share: Share) -> Share {
        share.part(RESERVED_PART).saving(self.holder.part_here().max(1.0 / REPLICAS as f64))
    }

    /// The sender's part of its holder's share, if it has to split it.
    #[inline]
    fn sender_share(&self, share: Share) -> Option<Share> {
        let senders = self.holder.senders.old;
        (senders > 1)
            .then(|| share.part(if self.is_owner { RESERVED_PART } else { 1.0 / f64::from(senders) }))
    }
}
