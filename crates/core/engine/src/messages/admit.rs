//! The engine's verdict on a committed entry: it runs, or is refused for its holder's share.

use tidewater_policy::planted::{Bug, refuses_at_random};
use tidewater_shares::{Offer, Throttle};
use tidewater_types::action::Fingerprint;
use tidewater_types::attempt::Attempt;
use tidewater_types::batch::{Plain, PlainBytes, Routed};
use tidewater_types::block::OrderRef;
use tidewater_types::peer::Refused;
use tidewater_types::stamp::Stamp;
use tidewater_types::venue::Policy;
use tidewater_types::{Class, Entry, Fate, GatewayId, HolderId, UnixMillis};

use super::cost::offer_of;
use crate::Engine;
use crate::access::Access;
use crate::block::name_of;
use crate::books::Notes;
use crate::shares::FairShares;

/// All that the verdict on an entry goes by.
#[derive(Clone, Copy)]
pub(super) struct Applicant {
    pub gateway: GatewayId,
    pub stamp: Stamp,
    pub name: OrderRef,
    pub attempt: Attempt,
    pub class: Class,
    pub cost: u32,
    pub is_pull: bool,
}

impl Applicant {
    /// `None` if the entry is never refused.
    #[inline(always)]
    pub fn of(plain: &Plain<impl PlainBytes>, class: Class) -> Option<Self> {
        let (gateway, stamp, name) = (plain.gateway(), plain.stamp(), plain.name());
        Some(Self { gateway, stamp, name, attempt: plain.attempt()?, class, cost: 1, is_pull: false })
    }

    #[inline(always)]
    fn is_doomed(self) -> bool {
        self.attempt.is_trial || refuses_at_random(self.name.key, self.attempt.serial, self.class)
    }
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

    /// Only an entry that would claim its key is judged, so a duplicate, a reused key and an expired one get their
    /// own answers and use no share. A trial is always refused.
    #[inline(always)]
    pub(super) fn admit(&mut self, routed: &Routed) -> Result<(), Refused> {
        let Routed { gateway, stamp, attempt, entry: ref entry @ Entry { sender, key, ref action }, .. } =
            *routed;
        let (Some(attempt), Some(class)) = (attempt, action.class()) else { return Ok(()) };
        let (name, cost, is_pull) = (name_of(entry), action.cost(), action.is_pull());
        let applicant = Applicant { gateway, stamp, name, attempt, class, cost, is_pull };
        if self.admission().admit_unjudged(applicant)
            || !attempt.is_trial && self.fate(sender, key) != Fate::Unseen
        {
            return Ok(());
        }
        self.admission().judge_share(applicant)
    }

    #[inline(always)]
    fn admission(&mut self) -> Admission<'_> {
        let Self { clock, policy, shares, access, .. } = self;
        Admission { shares, access, policy: policy.get(), now: clock.now() }
    }

    /// As [`Admission::admit_new`].
    #[inline(always)]
    pub(super) fn admit_new(&mut self, applicant: Applicant) -> bool {
        let Self { clock, policy, shares, access, refusals, .. } = self;
        Admission { shares, access, policy: policy.get(), now: clock.now() }.admit_new(applicant, refusals)
    }
}

/// The shares, with all that a verdict reads.
pub(super) struct Admission<'a> {
    pub shares: &'a mut FairShares,
    pub access: &'a Access,
    pub policy: &'a Policy,
    pub now: UnixMillis,
}

impl Admission<'_> {
    /// For a plain entry that will claim its key. False if it is refused.
    #[inline(always)]
    pub fn admit_new(&mut self, applicant: Applicant, refusals: &mut Vec<Refused>) -> bool {
        if !self.admit_unjudged(applicant)
            && let Err(refused) = self.judge_share(applicant)
        {
            refusals.push(refused);
            return Bug::RunWhatTheDirectPathRefused.is_planted();
        }
        true
    }

    /// Admits an entry if it makes no difference whose it is. False, with nothing done, if it does.
    #[inline(always)]
    fn admit_unjudged(&mut self, applicant: Applicant) -> bool {
        !applicant.is_doomed() && self.shares.ledger.charge_anyone(applicant.cost)
    }

    #[inline(always)]
    fn judge_share(&mut self, applicant: Applicant) -> Result<(), Refused> {
        let Applicant { gateway, stamp, name: OrderRef { sender, key }, attempt, class, cost, is_pull } =
            applicant;
        let Attempt { serial, waited_ms, is_repeat, is_heavy, is_trial } = attempt;
        let offer = offer_of((self.access, self.policy, self.now), (sender, stamp), class, cost);
        let verdict = match offer {
            _ if applicant.is_doomed() => Err(Throttle { rate_per_s: 0, retry_after_ms: 1 }),
            Some(offer) => {
                let waited_ms = waited_ms.into();
                self.shares.ledger.judge(Offer { waited_ms, is_repeat, is_heavy, is_pull, ..offer })
            }
            None => Ok(()),
        };
        verdict.map_err(|Throttle { rate_per_s, retry_after_ms }| {
            let holder = offer.map_or(HolderId(sender.0), |offer| offer.holder);
            let cost = if is_trial { 0 } else { cost };
            Refused { gateway, serial, sender, key, holder, class, cost, rate_per_s, retry_after_ms }
        })
    }
}
