//! The short way through a commit, for nearly all cancels and post-only orders.
//!
//! It takes only a message that is sure to succeed with nothing unusual about it, and changes no state before it knows
//! that. All others go through [`Engine::commit`], which has the rules. A test holds the two to the same blocks.

use tidewater_types::attempt::Attempt;
use tidewater_types::batch::{Plain, PlainKind};
use tidewater_types::block::{OrderRef, Removal};
use tidewater_types::{Class, Effect, Fate, Order, Outcome, SenderId, Size};

use crate::Engine;
use crate::books::{Guesses, Location, Notes, Resting, order_id};
use crate::clock::KEY_LEAD_MS;
use crate::fences::Candidate;
use crate::keys::Probe;
use crate::messages::cancels::cancelled;

impl Engine {
    /// `kind` is the entry's, and an order must be post-only. `None` if the entry must go the long way.
    #[inline(always)]
    pub(super) fn commit_lean(
        &mut self,
        (plain, kind): (&Plain, PlainKind),
        notes: &Notes,
        mut tell: impl FnMut(Fate),
    ) -> Option<()> {
        let (sender, key, now) = (plain.sender(), plain.key(), self.clock.now());
        if sender == SenderId::OPERATOR
            || self.access.any_overdue()
            || key.deadline() < now
            || self.clock.is_spent(key)
            || key.created() > now + KEY_LEAD_MS
            || self.access.registry().is_rekeyed(sender)
        {
            return None;
        }
        let old = match kind {
            PlainKind::Place => None,
            _ => Some(self.books.plain_order(order_id(sender, plain.named()), notes.named.slot)?),
        };
        let terms = (kind != PlainKind::Cancel).then_some(plain.order());
        let (mut kept, mut location) = (None, Location::default());
        if let Some(terms) = &terms {
            if let Some(old) = old
                && old.has_all_of(terms, terms.size)
            {
                kept = Some(old.priority);
            }
            location = self.surely_rests(OrderRef { sender, key }, terms, notes)?;
        }
        let opening = self.keys.opening(Probe::new(key, notes.hash))?;

        let content = plain.fingerprint(kind);
        let class = if kind == PlainKind::Cancel { Class::Cancel } else { Class::Make };
        if let Some(attempt) = plain.attempt()
            && !self.admit_unjudged((key, attempt, class), 1)
            && self.is_refused(plain, attempt, class)
        {
            return Some(());
        }
        let old =
            if kind == PlainKind::Place { None } else { Some(self.trading().unrest_plain(notes.named)) };
        let (account, effect) = match terms {
            None => old.map(|old| (old.account, cancelled(&old))).expect("a cancel names an order"),
            Some(Order { account, market, side, price, size, .. }) => {
                if let Some(old) = old {
                    old.record_removal(&mut self.block, Removal::Replaced { by: key });
                }
                let priority = kept.unwrap_or(self.books.ticks().admit(plain.stamp(), plain.gateway(), now));
                let (remaining, reduce_only) = (size, false);
                let order = Resting {
                    key,
                    priority,
                    sender,
                    account,
                    price,
                    remaining,
                    market,
                    side,
                    reduce_only,
                    location,
                };
                self.trading().rest_plain(order, Guesses::of(notes).level, notes.hash);
                (account, Effect::Placed { market, filled: Size(0), resting: size })
            }
        };
        let outcome = Outcome { height: self.block.height(), effect };
        self.keys.fill(opening, (sender, key), content, outcome);
        self.block.ran_plain((plain, kind), account, effect);
        tell(Fate::Ran { content, outcome });
        Some(())
    }

    #[inline(never)]
    fn is_refused(&mut self, plain: &Plain, attempt: Attempt, class: Class) -> bool {
        let routed = plain.decode(plain.kind);
        let Err(refused) = self.judge_share(&routed, attempt, class) else { return false };
        self.refuse(&routed, refused, plain.fingerprint(plain.kind), &mut |_| {});
        true
    }

    #[inline(always)]
    fn surely_rests(&mut self, name: OrderRef, terms: &Order, notes: &Notes) -> Option<Location> {
        let (&Order { account, market, .. }, committed) = (terms, self.fences.moment());
        let stake = self.trading().authorise(name.sender, account, market, Guesses::of(notes).stake).ok()?;
        self.check_uncancelled(Candidate { name, account, market, label: None, ticket: None, committed })
            .ok()?;
        self.access.check_unprotected(name.sender).ok()?;
        if self.books.stops().awaits(name) {
            return None;
        }
        self.trading().surely_rests(terms, stake)
    }
}
