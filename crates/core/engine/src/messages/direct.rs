//! The *direct path*: the short way through a commit, for plain cancels and post-only orders.
//!
//! It holds no rule of its own. It first shows that most steps of [`Engine::commit`] would do nothing, and then takes the others,
//! from the entry's own bytes. The key's row is so written once, with its outcome. Any other entry goes to `commit` in its place.

use std::slice::Iter;

use tidewater_policy::planted::Bug;
use tidewater_types::action::Fingerprint;
use tidewater_types::batch::{Plain, PlainKind, Routed};
use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::peer::Notice;
use tidewater_types::{AccountId, Class, Effect, Fate, Outcome, Rejection};

use super::admit::Applicant;
use super::cancels::cancelled;
use super::claim::Claim;
use super::cost::arrival;
use super::intake::Notices;
use super::piece::Item;
use crate::Engine;
use crate::access::Access;
use crate::books::{Books, Guesses, Priority};
use crate::clock::Clock;
use crate::fences::Moment;
use crate::incoming::Incoming;
use crate::keys::{Opening, Ticket};

/// Whether `commit` would do no more with a plain entry of this name than claim its key, judge its share and run it.
#[inline(always)]
pub(super) fn is_ordinary(name: OrderRef, (clock, access, books): (&Clock, &Access, &Books)) -> bool {
    !name.sender.operates()
        && access.senders().check(name.sender).is_ok()
        && !clock.is_spent(name.key)
        && access.why_void(name, None, clock.now(), || false).is_none()
        && !books.stops().awaits(name)
}

impl Engine {
    /// Only a seal makes anything overdue. That bug is planted in `commit`.
    #[inline(always)]
    pub(super) fn is_direct_path_open(&self) -> bool {
        self.books.shortcuts.are_on()
            && !self.books.any_overdue(&self.access)
            && !Bug::RunWhatWasRefused.is_planted()
    }

    /// `decoded` begins with the first of these that is.
    #[inline(never)]
    pub(super) fn run_items(&mut self, items: &[Item], decoded: &mut Iter<Routed>, notices: &mut Notices) {
        let (is_open, mut direct) = (self.is_direct_path_open(), items.len());
        for item @ Item { plain, is_decoded, notes, .. } in items {
            let done = match plain.kind {
                _ if *is_decoded || !is_open => None,
                PlainKind::Cancel => self.cancel_directly(item, notices),
                _ if !item.is_post_only() => None,
                PlainKind::Place => self.place_directly(item, PlainKind::Place, notices),
                PlainKind::Replace => self.place_directly(item, PlainKind::Replace, notices),
            };
            if done.is_none() {
                direct -= 1;
                match is_decoded {
                    true => self.run_in_full(decoded.next().expect("it was decoded"), notes, notices),
                    false => self.run_in_full(&plain.decode(plain.kind), notes, notices),
                }
            }
        }
        self.intake.direct_total += direct as u64;
    }

    /// Where the key's row goes, if the entry [`is_ordinary`] and its key is new.
    #[inline(always)]
    fn opening_for(&self, Item { plain, notes, .. }: &Item) -> Option<Opening> {
        is_ordinary(plain.name(), (&self.clock, &self.access, &self.books)).then_some(())?;
        self.keys.opening(plain.key(), notes.hash, self.clock.now())
    }

    /// False if it is refused.
    #[inline(always)]
    fn admit_plain(&mut self, plain: &Plain, class: Class) -> bool {
        if let Some(applicant) = Applicant::of(plain, class)
            && !self.admit_new(applicant)
        {
            return false;
        }
        self.queues.claimants.note_claim(plain.gateway(), plain.attempt());
        true
    }

    /// `None`, with nothing done, if it needs more steps.
    #[inline(always)]
    fn cancel_directly(
        &mut self,
        item @ Item { plain, notes, .. }: &Item,
        notices: &mut Notices,
    ) -> Option<()> {
        self.books.alive_at(item.named(), notes.named.slot)?;
        let opening = self.opening_for(item)?;
        if self.admit_plain(plain, Class::Cancel) {
            let old = self.trading().unrest(notes.named);
            self.conclude_plain((plain, PlainKind::Cancel), opening, (old.account, cancelled(&old)), notices);
        }
        Some(())
    }

    /// Likewise. `kind` is its own, and is known when this is compiled.
    #[inline(always)]
    fn place_directly(
        &mut self,
        item @ Item { plain, notes, .. }: &Item,
        kind: PlainKind,
        notices: &mut Notices,
    ) -> Option<()> {
        if kind == PlainKind::Replace {
            self.books
                .alive_at(item.named(), notes.named.slot)
                .filter(|old| self.books.leaves_nothing(old))?;
        }
        let opening = self.opening_for(item)?;
        if !self.admit_plain(plain, Class::Make) {
            return Some(());
        }
        let (name @ OrderRef { sender, key }, terms) = (plain.name(), plain.order());
        let mut claim = Claim::new(plain.gateway(), Fingerprint::default(), Ticket::default(), false);
        (claim.committed, claim.guesses) = (self.fences.moment(), Guesses::of(notes));
        claim.priority = self.priority(plain.stamp(), plain.gateway());
        if kind == PlainKind::Replace {
            let old = self.trading().unrest(notes.named);
            old.record_removal(&mut self.block, Removal::Replaced { by: key });
            if old.has_all_of(&terms, terms.size) {
                claim.priority = old.priority;
            }
        }
        // Each is built anew for the call. If that took these by address, the short way would read them from memory too.
        let result = match self.run_order(&Incoming::plain(name, &terms), claim, None) {
            Ok(Effect::Placed { market, filled, resting }) if self.block.meter.steps > 0 => {
                Ok(Effect::Placed { market, filled, resting })
            }
            Ok(effect) => {
                self.conclude_plain((plain, kind), opening, (terms.account, effect), notices);
                return Some(());
            }
            Err(rejection) => Err(rejection),
        };
        let fate = self.rejoin_commit(item, (claim.committed, claim.priority), result);
        notices.push((plain.gateway(), Notice { sender, key, fate }));
        Some(())
    }

    #[inline(always)]
    fn conclude_plain(
        &mut self,
        (plain, kind): (&Plain, PlainKind),
        opening: Opening,
        (account, effect): (AccountId, Effect),
        notices: &mut Notices,
    ) {
        let name @ OrderRef { sender, key } = plain.name();
        let (content, outcome) = (plain.fingerprint(kind), Outcome { height: self.block.height(), effect });
        self.keys.fill(opening, name, content, outcome);
        self.block.ran_plain((plain, kind), Some(account), effect);
        notices.push((plain.gateway(), Notice { sender, key, fate: Fate::Ran { content, outcome } }));
    }

    /// For an order that has failed, or must pay for extra work.
    #[inline(never)]
    fn rejoin_commit(
        &mut self,
        Item { plain, notes, .. }: &Item,
        (committed, priority): (Moment, Priority),
        result: Result<Effect, Rejection>,
    ) -> Fate {
        let (routed, content) = (plain.decode(plain.kind), plain.fingerprint(plain.kind));
        let claimed =
            self.keys.claim(plain.sender(), plain.key(), content, self.clock.now(), self.block.height());
        let (ticket, _) = claimed.expect("the key is new");
        let (guesses, arrived) = (Guesses::of(notes), arrival(&routed));
        let claim = Claim {
            committed,
            priority,
            guesses,
            arrived,
            ..Claim::new(plain.gateway(), content, ticket, false)
        };
        self.end_make(&routed, claim, result)
    }
}
