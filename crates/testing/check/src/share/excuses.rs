//! The two things that excuse the throttle of a copy that passes test 1 alone. Neither excuses its lateness.
//!
//! - The workload held copies up on the holder's own link, and this one fails test 1 by the times of their release, with
//!   150 ms for its 100. A venue cannot tell that from a burst.
//! - As much cost that fails test 1, of the same holder and class and sent within 100 ms, was admitted. Copies that were
//!   sent to several gateways may arrive in any order. Each such cost excuses once.

use std::io;
use std::ops::RangeInclusive;

use foldhash::HashMap;
use tidewater_types::{Class, HolderId, Micros};

use super::floor::Spending;
use super::{Mark, Shares, TENTH_US};
use crate::records::{Offer, Offers};
use crate::run::{Run, SECOND_US};

const RELEASED_SLACK_US: Micros = 150_000;

/// A copy that was throttled under its floor.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub offer: Offer,
    /// Its floor.
    pub rate_per_s: f64,
}

/// The claims of one holder in one class, and its copies that bear on them.
struct Case {
    claims: Vec<Claim>,
    span_us: RangeInclusive<Micros>,
    offers: Vec<Offer>,
}

/// Marks each claim that has no excuse.
pub(super) fn settle(run: &Run, shares: &Shares, offers: &Offers, claims: Vec<Claim>) -> io::Result<()> {
    if claims.is_empty() {
        return Ok(());
    }
    let mut grouped = HashMap::<(HolderId, Class), Vec<Claim>>::default();
    claims.into_iter().for_each(|it| grouped.entry((it.offer.holder, it.offer.class)).or_default().push(it));
    let mut cases: HashMap<_, _> =
        grouped.into_iter().map(|(name, claims)| (name, Case::new(claims))).collect();
    for second in 0..run.seconds() {
        offers.read(second, |offer| {
            if let Some(case) = cases.get_mut(&(offer.holder, offer.class))
                && offer.sent_us <= *case.span_us.end()
                && offer.released_us() >= *case.span_us.start()
            {
                case.offers.push(offer);
            }
        })?;
    }
    cases.into_values().for_each(|case| case.settle(shares));
    Ok(())
}

impl Case {
    fn new(mut claims: Vec<Claim>) -> Self {
        claims.sort_unstable_by_key(|claim| (claim.offer.sent_us, claim.offer.copy));
        let last_us = claims.iter().map(|claim| claim.offer.released_us()).fold(0, Micros::max);
        let span_us = claims[0].offer.sent_us.saturating_sub(SECOND_US)..=last_us + TENTH_US;
        Self { claims, span_us, offers: Vec::new() }
    }

    fn settle(mut self, shares: &Shares) {
        let stand_ins = self.offers.iter().filter(|it| it.admitted && !shares.is(Mark::UnderFloor, it.copy));
        let mut stand_ins: Vec<_> = stand_ins.map(|offer| (offer.sent_us, offer.cost)).collect();
        stand_ins.sort_unstable();
        let mut unused = &mut stand_ins[..];

        let by_release = |offer: &Offer| (offer.released_us(), offer.sent_us, offer.copy);
        self.offers.sort_unstable_by_key(by_release);
        let released = Spending::new(self.offers.iter().map(|offer| (offer.released_us(), offer.cost)));
        for Claim { offer, rate_per_s } in self.claims {
            let place = self.offers.partition_point(|other| by_release(other) < by_release(&offer));
            let more = u32::from(offer.cut);
            let is_excused = !released.keeps_to(rate_per_s, RELEASED_SLACK_US, place, more)
                || use_up(&mut unused, offer.sent_us, offer.cost + more);
            shares.mark(Mark::WronglyThrottled, offer.copy, !is_excused);
        }
    }
}

/// Takes `cost` from the earliest that were sent within 100 ms, if they have as much left. Times must not go back.
fn use_up(stand_ins: &mut &mut [(Micros, u32)], sent_us: Micros, mut cost: u32) -> bool {
    while stand_ins.first().is_some_and(|&(at_us, left)| left == 0 || at_us + TENTH_US < sent_us) {
        stand_ins.split_off_first_mut();
    }
    let near = stand_ins.iter().take_while(|&&(at_us, _)| at_us <= sent_us + TENTH_US);
    let mut totals = near.scan(0, |total, &(_, left)| {
        *total += left;
        Some(*total)
    });
    let Some(last) = totals.position(|total| total >= cost) else { return false };
    for (_, left) in &mut stand_ins[..=last] {
        let taken = cost.min(*left);
        (*left, cost) = (*left - taken, cost - taken);
    }
    true
}
