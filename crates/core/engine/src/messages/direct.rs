//! The *direct path*: the short way through a commit, for plain cancels and post-only orders.
//!
//! It holds no rule of its own. It first shows that most steps of [`Engine::commit`] would do nothing, and then takes the others,
//! from the entry's own bytes. The key's row is so written once, with its outcome. Any other entry goes to `commit` in its place.

use tidewater_policy::planted::Bug;
use tidewater_types::action::Fingerprint;
use tidewater_types::batch::{Plain, PlainKind};
use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::peer::Notice;
use tidewater_types::{AccountId, Class, Effect, Fate, Outcome, Rejection};

use super::admit::Applicant;
use super::cancels::cancelled;
use super::claim::Claim;
use super::cost::arrival;
use super::intake::Notices;
use super::piece::{Item, Piece};
use crate::Engine;
use crate::books::Guesses;
use crate::incoming::Incoming;
use crate::keys::{Opening, Ticket};
use crate::store::prefetch;

/// By the time that an entry runs, its lines have left the nearest cache. They are asked for again so many entries before.
const NEAR: usize = 3;

impl Engine {
    #[inline(never)]
    pub(super) fn run_piece(&mut self, piece: &Piece, notices: &mut Notices) {
        // Only a seal makes anything overdue. That bug is planted in `commit`.
        let is_open = self.books.shortcuts.are_on()
            && !self.books.any_overdue(&self.access)
            && !Bug::RunWhatWasRefused.is_planted();
        let (mut rest, mut decoded, mut direct) = (piece.items(), piece.decoded.iter(), piece.items().len());
        while let Some(item @ Item { plain, is_decoded, notes, .. }) = rest.split_off_first() {
            self.warm(rest.get(NEAR - 1).unwrap_or(item));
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

    #[inline(always)]
    fn warm(&self, item: &Item) {
        prefetch(std::ptr::without_provenance::<u8>(item.key_cell));
        self.books.prefetch_found(item.notes.named);
    }

    /// Where the key's row goes, if `commit` would do no more with the entry than judge its share and run it.
    #[inline(always)]
    fn opening_for(&self, Item { plain, notes, .. }: &Item) -> Option<Opening> {
        let (name @ OrderRef { sender, key }, now) = (plain.name(), self.clock.now());
        let is_ordinary = !sender.operates()
            && self.access.senders().check(sender).is_ok()
            && !self.clock.is_spent(key)
            && self.access.why_void(name, None, now, || false).is_none()
            && !self.books.stops().awaits(name);
        is_ordinary.then_some(())?;
        self.keys.opening(key, notes.hash, now)
    }

    /// False if it is refused.
    #[inline(always)]
    fn admit_plain(&mut self, plain: &Plain, class: Class) -> bool {
        let (gateway, stamp, name) = (plain.gateway(), plain.stamp(), plain.name());
        if let Some(attempt) = plain.attempt()
            && let Err(refused) =
                self.admit_new(Applicant { gateway, stamp, name, attempt, class, cost: 1, is_pull: false })
        {
            self.refusals.push(refused);
            if !Bug::RunWhatTheDirectPathRefused.is_planted() {
                return false;
            }
        }
        self.queues.claimants.note_claim(gateway, plain.attempt());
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
        match self.run_order(&Incoming::plain(name, &terms), claim, None) {
            Ok(effect) if self.block.meter.steps == 0 => {
                self.conclude_plain((plain, kind), opening, (terms.account, effect), notices);
            }
            result => notices.push((
                plain.gateway(),
                Notice { sender, key, fate: self.rejoin_commit(plain, claim, result) },
            )),
        }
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
    fn rejoin_commit(&mut self, plain: &Plain, claim: Claim, result: Result<Effect, Rejection>) -> Fate {
        let (routed, content) = (plain.decode(plain.kind), plain.fingerprint(plain.kind));
        let claimed =
            self.keys.claim(plain.sender(), plain.key(), content, self.clock.now(), self.block.height());
        let (ticket, _) = claimed.expect("the key is new");
        self.end_make(&routed, Claim { content, ticket, arrived: arrival(&routed), ..claim }, result)
    }
}
