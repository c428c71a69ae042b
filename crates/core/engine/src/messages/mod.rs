//! The life of a message: its key is claimed at its commit, and it runs then or at a seal.
//!
//! [`Engine::execute`] leads to the file for each kind of message. Those files only put the owners' steps in order.

mod admin;
mod admit;
mod budgets;
mod burst;
mod cancels;
mod chains;
mod claim;
mod claimants;
mod cost;
mod direct;
mod early;
mod grants;
mod intake;
mod leverage;
mod markets;
mod money;
mod operator;
mod orders;
mod outcome;
mod piece;
mod prefetch;
mod queues;
mod recovery;
mod roles;

use tidewater_types::action::Fingerprint;
use tidewater_types::batch::Routed;
use tidewater_types::block::{OrderRef, Record};
use tidewater_types::orders::{Limits, Predecessor};
use tidewater_types::peer::Notice;
use tidewater_types::{Action, Class, Effect, Entry, Fate, Rejection};

pub use self::claim::{Claim, Phase};
use self::intake::Notices;
pub use self::intake::{Applied, Intake};
use self::outcome::Verdict;
pub use self::queues::SealQueues;
use crate::Engine;
use crate::block::name_of;
use crate::books::{Guesses, Notes};
use crate::incoming::Incoming;

impl Engine {
    /// Takes an entry through every step. It gets no notice if it is refused.
    #[inline(never)]
    fn run_in_full(&mut self, routed: &Routed, notes: &Notes, notices: &mut Notices) {
        let Entry { sender, key, ref action } = routed.entry;
        let tell = |fate| notices.push((routed.gateway, Notice { sender, key, fate }));
        self.commit(routed, action.fingerprint(), notes, tell);
    }

    /// Each path calls `tell` itself. Fates that met in one variable would stall on their way through memory.
    #[inline(always)]
    fn commit(&mut self, routed: &Routed, content: Fingerprint, notes: &Notes, mut tell: impl FnMut(Fate)) {
        let Routed { gateway, stamp, ref entry, .. } = *routed;
        if self.clock.is_spent(entry.key) {
            return tell(self.skip(routed));
        }
        if let Err(refused) = self.admit(routed) {
            return self.refuse(routed, refused, content, &mut tell);
        }
        let void =
            self.access.why_void(name_of(entry), routed.signatory.as_deref(), self.clock.now(), || {
                self.may_be_early(entry)
            });
        self.fire_overdue_before(entry);
        let Some((ticket, is_cancelled)) =
            self.keys.claim(entry.sender, entry.key, content, self.clock.now(), self.block.height())
        else {
            return tell(self.skip(routed));
        };
        self.queues.claimants.note_claim(gateway, routed.attempt);
        if entry.sender.operates() {
            self.access.note_activity(self.block.height(), self.clock.now());
        }
        let mut claim = Claim::new(gateway, content, ticket, is_cancelled);
        (claim.committed, claim.arrived) = (self.fences.moment(), cost::arrival(routed));
        if let Some(rejection) = void {
            return tell(self.judge(entry, claim, (None, Err(rejection))));
        }
        if let Some(order) = Incoming::of(entry) {
            claim.guesses = Guesses::of(notes);
            claim.priority = self.priority(stamp, gateway);
            self.receive_order(&order, notes.named, &mut claim);
            let phase = Phase::of_order(order.terms);
            if phase == Phase::Makes && self.access.senders().check(entry.sender).is_ok() {
                // Nothing trades before the seal, so the order can go on the book now.
                let result = self.run_order(&order, claim, is_cancelled.then_some(ticket));
                return tell(self.end_make(routed, claim, result));
            }
            self.queue_order(routed, phase, claim);
        } else if let Some(phase) = Phase::of(&entry.action) {
            self.queues.push(phase, entry, claim);
        } else {
            if let Action::Quote(_) = entry.action {
                claim.priority = self.priority(stamp, gateway);
            }
            return tell(self.run(entry, claim));
        }
        tell(Fate::Committed { content });
    }

    /// Passes over a copy that repeats a key or comes too late. If the key is queued, the copy's gateway will hear of it again.
    fn skip(&mut self, routed @ &Routed { gateway, stamp, ref entry, .. }: &Routed) -> Fate {
        let name @ OrderRef { sender, key } = name_of(entry);
        let fate = self.fate(sender, key);
        if let Fate::Committed { content } = fate {
            self.queues.echoes.push((gateway, name));
            let is_take = entry.action.order().is_some_and(|order| order.class() == Class::Take);
            if is_take && content == entry.action.fingerprint() {
                let priority = self.priority(stamp, gateway);
                self.queues.retries.push((name, priority));
            }
        }
        self.queues.claimants.note_duplicate(routed, fate);
        if let Fate::Committed { .. } | Fate::Ran { .. } = fate {
            self.block.duplicate(name);
        } else {
            self.block.record(&Record::Expired { sender, key });
        }
        fate
    }

    /// Comes before a message runs. It fires the sender's switch and the timers of an order that it names, if they are
    /// overdue.
    #[inline(always)]
    pub(crate) fn fire_overdue_before(&mut self, &Entry { sender, ref action, .. }: &Entry) {
        if self.books.any_overdue(&self.access) {
            let cancelled = if let Action::Cancel { order } = *action { Some(order) } else { None };
            let named = cancelled.or(action.predecessor().map(Predecessor::key));
            if self.access.any_overdue() {
                self.trading().fire_overdue_for(sender, named);
            }
            self.trading().remove_expired_of(Vec::from_iter(named.map(|key| OrderRef { sender, key })));
        }
    }

    #[inline(always)]
    pub(crate) fn run(&mut self, entry: &Entry, claim: Claim) -> Fate {
        let verdict =
            match self.access.senders().check(entry.sender).or_else(|_| self.check_named_operator(entry)) {
                Ok(()) => self.execute(entry, claim),
                Err(rejection) => (None, Err(rejection)),
            };
        self.judge(entry, claim, verdict)
    }

    #[inline]
    fn execute(&mut self, entry: &Entry, claim: Claim) -> Verdict {
        let Entry { sender, key, ref action } = *entry;
        let done = |result: Result<(), Rejection>| result.map(|()| Effect::Done);
        if let Some(order) = Incoming::of(entry) {
            return (Some(order.terms.account), self.run_queued(&order, claim));
        }
        match *action {
            Action::Place(_)
            | Action::Replace { .. }
            | Action::PlaceWith(_)
            | Action::PlaceLabelled(_)
            | Action::PlaceUntil(_) => {
                unreachable!("it is an order")
            }
            Action::PlaceStop(ref it) => {
                (Some(it.0.order.account), self.place_stop(name_of(entry), &it.0, claim))
            }
            _ if let Some(rejection) = claim.veto => (None, Err(rejection)),
            // Its cancel was told that it would never run. A mass quote still pulls the old quotes.
            _ if self.keys.is_cancelled(claim.ticket) && !matches!(action, Action::Quote(_)) => {
                (None, Err(Rejection::CancelledFirst))
            }
            _ if self.controls.are_disks_full()
                && matches!(Phase::of(action), Some(Phase::Deposits | Phase::Last)) =>
            {
                (None, Err(Rejection::DisksFull))
            }
            Action::Cancel { order } => self.cancel(name_of(entry), order),
            Action::CancelMany { ref orders } => (None, self.cancel_many(sender, key, orders)),
            Action::CancelChains(ref it) => (None, self.cancel_chains(name_of(entry), &it.0)),
            Action::CancelLabelled(ref label) => (None, Ok(self.cancel_labelled(sender, key, **label))),
            Action::FenceLabel(ref it) => (None, done(self.fence_label(name_of(entry), it.0))),
            Action::AddAccount => {
                let opened = self.add_account(sender);
                (opened.ok(), opened.map(|account| Effect::Opened { account }))
            }
            Action::SetLeverage(ref it) => (Some(it.0.account), done(self.set_leverage(sender, key, it.0))),
            Action::MoveMargin(ref it) => (Some(it.0.account), done(self.move_margin(sender, it.0))),
            Action::Transfer(ref it) => (Some(it.from), done(self.transfer(sender, **it))),
            Action::Quote(ref ladder) => {
                let account = Some(ladder.account).filter(|&account| self.may_read(sender, account));
                (account, self.quote(entry, claim, ladder))
            }
            Action::Protect(ref terms) => {
                (None, done(self.access.protect(sender, key, terms.as_deref().copied())))
            }
            Action::CancelAll { account, market, agent } => (
                account.filter(|&account| self.may_read(sender, account)),
                self.cancel_all(sender, key, account, market, agent),
            ),
            Action::PreventSelfTrades(it) => {
                (None, done(self.trading().prevent_self_trades(sender, key, it.0)))
            }
            Action::DeadMan { at } => (None, done(self.set_plain_switch(sender, key, at))),
            Action::ClientDeadMan(it) => {
                (None, done(self.access.set_dead_man(sender, key, it.0, self.latest_heeded())))
            }
            Action::Grant { .. } | Action::GrantWithin(_) | Action::Delegate(_) => {
                let terms = action.delegation().expect("it is a grant");
                // Earlier rules keep a `GrantWithin`'s limits even if it sets none.
                let has_limits =
                    matches!(action, Action::GrantWithin(_)) || terms.limits != Limits::default();
                (Some(terms.account), done(self.delegate(sender, key, terms, has_limits)))
            }
            Action::GrantSupervisor(it) => (Some(it.0.account), done(self.appoint(sender, key, it.0))),
            Action::LiftBreach(it) => (Some(it.0.account), done(self.lift_breach(sender, it.0))),
            Action::RevokeAndClose(it) => (Some(it.0.account), self.revoke_and_close(sender, key, it.0)),
            Action::ClosePositions(ref it) => (Some(it.0.account), done(self.close_positions(sender, &it.0))),
            Action::Revoke { account, agent } => (Some(account), self.revoke(sender, key, account, agent)),
            Action::SetSigner(ref signer) => {
                (None, done(self.access.set_signer(sender, key, **signer, self.clock.now())))
            }
            Action::RetireKey { agent } => (None, self.retire_key(sender, agent)),
            Action::MintAgent { public_key, .. } => (None, self.mint(sender, public_key)),
            Action::Withdraw { account, amount } => {
                (Some(account), done(self.withdraw(sender, account, amount)))
            }
            Action::Prices(ref prices) if self.markets.is_oracle(sender) => {
                (None, self.take_prices(entry, claim.gateway, prices))
            }
            Action::Operate(ref operation) => self.operate_as(sender, key, operation),
            Action::Prices(_) => (None, Err(Rejection::NotAuthorised)),
        }
    }
}
