//! The *direct path*: the short way through a commit, for plain cancels and post-only orders.
//!
//! It holds no rule of its own. It first shows that most steps of [`Engine::commit`] would do nothing, and then takes the others,
//! from the entry's own bytes. The key's row is so written once, with its outcome. Any other entry goes to `commit` in its place.

use tidewater_policy::planted::Bug;
use tidewater_types::batch::PlainKind;
use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::peer::Notice;
use tidewater_types::{Class, Effect, Fate, GatewayId, Outcome, Rejection};

use super::admit::Applicant;
use super::cancels::cancelled;
use super::claim::Claim;
use super::cost::arrival;
use super::piece::{Item, Piece};
use crate::Engine;
use crate::books::Guesses;
use crate::incoming::Incoming;
use crate::keys::Ticket;

impl Engine {
    #[inline(never)]
    pub(super) fn run_piece(&mut self, piece: &Piece, notify: &mut impl FnMut(GatewayId, Notice)) {
        // Only a seal makes anything overdue. That bug is planted in `commit`.
        let is_open = self.books.shortcuts.are_on()
            && !self.books.any_overdue(&self.access)
            && !Bug::RunWhatWasRefused.is_planted();
        let (mut decoded, mut direct) = (piece.decoded.iter(), piece.items().len());
        for item @ Item { plain, is_decoded, notes } in piece.items() {
            let done = match plain.kind {
                _ if *is_decoded || !is_open => None,
                PlainKind::Cancel => self.run_directly(item, PlainKind::Cancel, notify),
                _ if !item.is_post_only() => None,
                PlainKind::Place => self.run_directly(item, PlainKind::Place, notify),
                PlainKind::Replace => self.run_directly(item, PlainKind::Replace, notify),
            };
            if done.is_none() {
                direct -= 1;
                match is_decoded {
                    true => self.run_in_full(decoded.next().expect("it was decoded"), notes, notify),
                    false => self.run_in_full(&plain.decode(plain.kind), notes, notify),
                }
            }
        }
        self.intake.direct_total += direct as u64;
    }

    /// `None`, with nothing done, if it needs more steps. `kind` is its own, and is known when this is compiled.
    #[inline(always)]
    fn run_directly(
        &mut self,
        item @ Item { plain, notes, .. }: &Item,
        kind: PlainKind,
        notify: &mut impl FnMut(GatewayId, Notice),
    ) -> Option<()> {
        let (name @ OrderRef { sender, key }, now) = (plain.name(), self.clock.now());
        let (gateway, stamp, attempt) = (plain.gateway(), plain.stamp(), plain.attempt());
        let (is_naming, is_placing) = (kind != PlainKind::Place, kind != PlainKind::Cancel);
        let is_ordinary = !sender.operates()
            && self.access.senders().check(sender).is_ok()
            && !self.clock.is_spent(key)
            && self.access.why_void(name, None, now, || false).is_none()
            && !self.books.stops().awaits(name);
        is_ordinary.then_some(())?;
        if is_naming {
            let old = self.books.alive_at(item.named(), notes.named.slot)?;
            (!is_placing || self.books.leaves_nothing(old)).then_some(())?;
        }
        let opening = self.keys.opening(key, notes.hash, now)?;

        let class = if is_placing { Class::Make } else { Class::Cancel };
        if let Some(attempt) = attempt
            && let Err(refused) =
                self.admit_new(Applicant { gateway, stamp, name, attempt, class, cost: 1, is_pull: false })
        {
            self.refusals.push(refused);
            if !Bug::RunWhatTheDirectPathRefused.is_planted() {
                return Some(());
            }
        }
        self.queues.claimants.note_claim(gateway, attempt);
        let content = plain.fingerprint(kind);
        let (account, effect) = if is_placing {
            let terms = plain.order();
            let mut claim = Claim::new(gateway, content, Ticket::default(), false);
            (claim.committed, claim.guesses) = (self.fences.moment(), Guesses::of(notes));
            claim.priority = self.priority(stamp, gateway);
            if is_naming {
                let old = self.trading().unrest(notes.named);
                old.record_removal(&mut self.block, Removal::Replaced { by: key });
                if old.has_all_of(&terms, terms.size) {
                    claim.priority = old.priority;
                }
            }
            match self.run_order(&Incoming::plain(name, &terms), claim, None) {
                Ok(effect) if self.block.meter.steps == 0 => (terms.account, effect),
                result => {
                    let fate = self.rejoin_commit(item, claim, result);
                    notify(gateway, Notice { sender, key, fate });
                    return Some(());
                }
            }
        } else {
            let old = self.trading().unrest(notes.named);
            (old.account, cancelled(&old))
        };
        let outcome = Outcome { height: self.block.height(), effect };
        self.keys.fill(opening, name, content, outcome);
        self.block.ran_plain((plain, kind), Some(account), effect);
        notify(gateway, Notice { sender, key, fate: Fate::Ran { content, outcome } });
        Some(())
    }

    /// For an order that has failed, or must pay for extra work.
    #[inline(never)]
    fn rejoin_commit(&mut self, item: &Item, claim: Claim, result: Result<Effect, Rejection>) -> Fate {
        let (routed, height) = (item.plain.decode(item.plain.kind), self.block.height());
        let claimed =
            self.keys.claim(routed.entry.sender, routed.entry.key, claim.content, self.clock.now(), height);
        let (ticket, _) = claimed.expect("the key is new");
        self.end_make(&routed, Claim { ticket, arrived: arrival(&routed), ..claim }, result)
    }
}
