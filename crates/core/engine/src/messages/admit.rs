//! The engine's verdict on a committed entry: it runs, or is refused for its holder's share.

use tidewater_policy::planted::{Bug, refuses_at_random};
use tidewater_shares::{Offer, Throttle};
use tidewater_types::action::Fingerprint;
use tidewater_types::attempt::Attempt;
use tidewater_types::batch::Routed;
use tidewater_types::block::OrderRef;
use tidewater_types::peer::Refused;
use tidewater_types::{Class, Entry, Fate, HolderId, Key};

use super::cost::offer;
use super::desk::Desk;
use crate::Engine;
use crate::books::Notes;

#[inline(always)]
fn is_doomed((key, attempt, class): (Key, Attempt, Class)) -> bool {
    attempt.is_trial || refuses_at_random(key, attempt.serial, class)
}

impl Engine {
    /// The attempts that were refused since the last call. Those that are not taken before the next
    /// [`advance`](Self::advance) are dropped.
    pub fn take_refusals(&mut self) -> impl Iterator<Item = Refused> {
        self.refusals.drain(..)
    }

    /// A mass quote runs as its pull.
    #[inline(never)]
    pub(super) fn refuse(
        &mut self,
        routed: &Routed,
        refused: Refused,
        content: Fingerprint,
        tell: &mut dyn FnMut(Fate),
    ) {
        if routed.entry.action.has_pull() && !refused.is_trial() {
            let mut pull = routed.clone();
            pull.entry.action.keep_only_cancels();
            return self.commit(&pull, content, &Notes::default(), tell);
        }
        self.refusals.push(refused);
        if Bug::RunWhatWasRefused.is_planted() {
            let again = [Routed { attempt: None, ..routed.clone() }];
            self.apply(&again, &mut |_, _| {});
        }
    }
}

impl Desk<'_> {
    /// Only an entry that would claim its key is judged, so a duplicate, a reused key and an expired one get their
    /// own answers and use no share. A trial is always refused.
    #[inline(always)]
    pub(super) fn admit(&mut self, routed: &Routed) -> Result<(), Refused> {
        let Routed { attempt, entry: Entry { sender, key, ref action }, .. } = *routed;
        let (Some(attempt), Some(class)) = (attempt, action.class()) else { return Ok(()) };
        if self.admit_unjudged((key, attempt, class), action.cost()) {
            return Ok(());
        }
        if !attempt.is_trial && self.fate(OrderRef { sender, key }) != Fate::Unseen {
            return Ok(());
        }
        self.judge_share(routed, attempt, class)
    }

    /// Admits an entry if it makes no difference whose it is. False, with nothing done, if it does.
    #[inline(always)]
    pub(super) fn admit_unjudged(&mut self, entry: (Key, Attempt, Class), cost: u32) -> bool {
        !is_doomed(entry) && self.shares.ledger.charge_anyone(cost)
    }

    /// For a trial, or an entry that would claim its key.
    #[inline(never)]
    pub(super) fn judge_share(
        &mut self,
        routed: &Routed,
        attempt: Attempt,
        class: Class,
    ) -> Result<(), Refused> {
        let Routed { gateway, stamp, entry: ref entry @ Entry { sender, key, .. }, .. } = *routed;
        let Attempt { serial, waited_ms, is_repeat, is_heavy, is_trial } = attempt;
        let offer = offer((self.access, self.policy, self.clock), entry, stamp);
        let verdict = match offer {
            _ if is_doomed((key, attempt, class)) => Err(Throttle { rate_per_s: 0, retry_after_ms: 1 }),
            Some(offer) => {
                self.shares.ledger.judge(Offer { waited_ms: waited_ms.into(), is_repeat, is_heavy, ..offer })
            }
            None => Ok(()),
        };
        verdict.map_err(|Throttle { rate_per_s, retry_after_ms }| {
            let holder = offer.map_or(HolderId(sender.0), |offer| offer.holder);
            let cost = if is_trial { 0 } else { entry.action.cost() };
            Refused { gateway, serial, sender, key, holder, class, cost, rate_per_s, retry_after_ms }
        })
    }
}
