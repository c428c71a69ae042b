//! The engine's verdict on a committed entry: it runs, or is refused for its holder's share.

use tidewater_policy::planted::{Bug, refuses_at_random};
use tidewater_types::action::Fingerprint;
use tidewater_types::attempt::Attempt;
use tidewater_types::batch::Routed;
use tidewater_types::peer::Refused;
use tidewater_types::{Entry, Fate, HolderId};

use crate::Engine;
use crate::books::Notes;

impl Engine {
    /// The attempts that were refused since the last call. Those that are not taken before the next
    /// [`advance`](Self::advance) are dropped.
    pub fn take_refusals(&mut self) -> impl Iterator<Item = Refused> {
        self.refusals.drain(..)
    }

    /// Only an entry that would claim its key is judged, so a duplicate, a reused key and an expired one get their
    /// own answers and use no share. A trial is always refused.
    #[inline(always)]
    pub(super) fn admit(&mut self, routed: &Routed) -> Result<(), Refused> {
        let Routed { gateway, attempt, entry: Entry { sender, key, ref action }, .. } = *routed;
        let (Some(Attempt { serial, is_trial, .. }), Some(class)) = (attempt, action.class()) else {
            return Ok(());
        };
        if is_trial || refuses_at_random(key, serial, class) && self.fate(sender, key) == Fate::Unseen {
            let holder = self.access.senders().holder(sender).unwrap_or(HolderId(sender.0));
            let cost = if is_trial { 0 } else { action.cost() };
            return Err(Refused {
                gateway,
                serial,
                sender,
                key,
                holder,
                class,
                cost,
                rate_per_s: 0,
                retry_after_ms: 1,
            });
        }
        Ok(())
    }

    /// A mass quote is judged again as its pull, and then gets an outcome or that refusal.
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
            self.commit(&Routed { attempt: None, ..routed.clone() }, content, &Notes::default(), tell);
        }
    }
}
