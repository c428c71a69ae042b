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
/// The longest that a gateway refuses a sender by itself. A deficit saves up far more than this.
const LONGEST_BAN_S: f64 = 0.02;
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
    pub refill: &'a Refill,
    pub fast: &'a Windows,
    pub slow: &'a Windows,
}

impl Account<'_> {
    /// The holder will be over its floor for `over_floor_s` yet, if that is above 0.
    #[inline]
    pub fn judge(
        &mut self,
        now_us: Micros,
        cost: u32,
        over_floor_s: f64,
        dice: &mut impl Rng,
    ) -> Result<Grant, Throttle> {
        let holder = &*self.holder;
        let share = self.refill.share(now_us, holder.weight);
        let fitting = share.allows(self.fast.age_s(now_us)) / f64::from(holder.fast.old);
        let hot = fitting < 1.0;
        let held = if hot { share.since_onset() } else { share };

        // Seven replicas that each spent the whole deficit before hearing of the others would admit
        // in surges, so each spends about the part that matches its part of the holder's copies.
        // After a stall it has heard nothing recent of them, so savings go by the long window alone.
        let over = || share.allows(self.slow.age_s(now_us)) < f64::from(holder.slow.old);
        let local = (holder.is_spread() && (hot || over())).then(|| {
            let spread = |all: Pair<u32>, here: Pair<u32>| f64::from(all.old) / f64::from(here.old);
            let spread = spread(holder.fast, holder.fast_here).min(spread(holder.slow, holder.slow_here));
            held.part(LOCAL_LEEWAY / spread).saving((LOCAL_LEEWAY * spread * holder.part_here()).min(1.0))
        });
        let credit = held.credit(holder.deficit);
        let credit = local.map_or(credit, |local| credit.min(local.credit(holder.local)));

        // That is too coarse for a share of a few messages, where all seven would take the next one
        // at the same instant. Considering only a random few of the copies puts them out of step.
        let mut is_drawn = || {
            let drawn = DRAWN_SHARES * share.rate_per_s * self.slow.age_s(now_us) + 1.0;
            !holder.is_spread() || dice.random::<f64>() * f64::from(holder.slow.old) < drawn
        };

        let grant = if over_floor_s <= 0.0 || (credit >= 1.0 && is_drawn()) {
            Some(Grant::Plain)
        } else {
            self.rescue(share)
        };
        let Some(grant) = grant else {
            // A ban ends before any copy could pass the floor test, and is short for a slight excess.
            let ban_s =
                if hot && credit < 1.0 { over_floor_s.min(LONGEST_BAN_S * (1.0 - fitting)) } else { 0.0 };
            let wait_s = ban_s.max((1.0 - credit) / share.rate_per_s);
            return Err(Throttle {
                rate_per_s: (share.rate_per_s as u32).max(1),
                retry_after_ms: ((1e3 * wait_s) as u32).min(999) + 1,
                ban_us: (1e6 * ban_s) as u16,
                rationed: false,
            });
        };
        if let Some(local) = local {
            local.charge(&mut self.holder.local, cost.into());
        }
        held.charge(&mut self.holder.deficit, cost.into());
        self.charge_sender(share, cost, if grant == Grant::Relief { cost } else { 0 });
        Ok(grant)
    }

    /// Charges what another replica admitted.
    pub fn charge(&mut self, now_us: Micros, used: &Used) {
        let share = self.refill.share(now_us, self.holder.weight);
        share.charge(&mut self.holder.deficit, f64::from(used.admitted));
        self.charge_sender(share, used.admitted, used.relieved);
        // Replicas' levels differ widely as an overload begins, and a little ever after. A debt run up
        // from that alone must not be held against the holder, now or if it ever moves here.
        if self.holder.slow_here.old == 0 || share.is_settling() {
            share.forgive(&mut self.holder.deficit);
        }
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
    fn charge_sender(&mut self, share: Share, admitted: u32, relieved: u32) {
        if let Some(own) = self.sender_share(share) {
            own.charge(&mut self.sender.deficit, f64::from(admitted));
            self.relief_share(share).charge(&mut self.holder.relief, f64::from(relieved));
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
