//! The life of a message: its key is claimed at its commit, and it runs then or at a seal.

use tidewater_types::action::Fingerprint;
use tidewater_types::batch::Routed;
use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::orders::LimitedGrant;
use tidewater_types::peer::Notice;
use tidewater_types::quick::fingerprint_all;
use tidewater_types::{
    AccountId, Action, Class, Effect, Entry, Fate, GatewayId, Outcome, Rejection, SenderId, Size,
};

use crate::Engine;
use crate::engine::Verdict;
use crate::open_block::{Claim, Phase, may_be_mended};
use crate::order::{Resting, order_id};
use crate::placement::name_of;
use crate::prefetch::{Guesses, Notes};

/// The most entries that go through the pipeline together.
const CHUNK: usize = 1024;

#[inline(always)]
fn cancelled(order: &Resting) -> Effect {
    Effect::Cancelled { market: Some(order.market), size: order.remaining }
}

impl Engine {
    /// Takes in committed entries, and gives each a notice. Cancels, exits, operator actions that move no
    /// money and most post-only orders run at once. The rest get a second notice at a seal. How entries are
    /// split over calls changes nothing.
    pub fn apply(&mut self, entries: &[Routed], notify: &mut impl FnMut(GatewayId, Notice)) {
        for entries in entries.chunks(CHUNK) {
            // Hashing reads back what it has just written. Among the messages' own writes, which miss
            // the cache, that would wait for all of them.
            let mut contents = [Fingerprint::default(); CHUNK];
            fingerprint_all(entries, &mut contents);
            self.pipeline(
                entries,
                #[inline(always)]
                |engine, at, routed @ Routed { gateway, entry, .. }, notes| {
                    engine.commit(routed, contents[at], notes, |fate| {
                        notify(*gateway, Notice { sender: entry.sender, key: entry.key, fate })
                    });
                },
            );
        }
        self.block.body.catch_up();
    }

    /// Each path calls `tell` itself. Fates that met in one variable would stall on their way through memory.
    #[inline(always)]
    fn commit(&mut self, routed: &Routed, content: Fingerprint, notes: &Notes, mut tell: impl FnMut(Fate)) {
        let Routed { gateway, stamp, ref entry, .. } = *routed;
        if self.totals.times.is_spent(entry.key) {
            return tell(self.skip(routed, content));
        }
        let void = self.why_void(routed);
        if self.any_overdue() {
            self.fire_overdue_before(entry);
        }
        // The cancel of an order that rests. This is the path that a burst takes, so its key's row is written once.
        if let Action::Cancel { order } = entry.action
            && void.is_none()
            && let Some((found, order)) = self.orders.locate(order_id(entry.sender, order), notes.named)
            && !self.sweeps.is_dead(order)
            && entry.sender != SenderId::OPERATOR
            && let (account, outcome) =
                (order.account, Outcome { height: self.open_height(), effect: cancelled(order) })
            && self.keys.add(entry.sender, entry.key, content, self.now, outcome)
        {
            self.unrest(found);
            self.block.ran(entry, Some(account), outcome.effect);
            return tell(Fate::Ran { content, outcome });
        }
        let Some((ticket, is_cancelled)) =
            self.keys.claim(entry.sender, entry.key, content, self.now, self.open_height())
        else {
            return tell(self.skip(routed, content));
        };
        if entry.sender == SenderId::OPERATOR {
            self.note_activity();
        }
        let mut claim = Claim::new(gateway, content, ticket, is_cancelled);
        claim.committed = self.block.cancel_alls.now();
        if let Some(rejection) = void {
            return tell(self.judge(entry, claim, (None, Err(rejection))));
        }
        if let Some(order) = entry.action.order() {
            claim.guesses = Guesses::of(notes);
            claim.priority = self.totals.ticks.admit(stamp, gateway, self.now);
            let label = self.label_for(entry);
            if let Some(old) = entry.action.predecessor() {
                self.succeed(entry, order, old, notes.named, &mut claim);
            }
            if let Some(label) = label {
                self.attach_label(entry, label, &mut claim);
            }
            let phase = Phase::of_order(order);
            if phase == Phase::Makes && self.senders.check(entry.sender).is_ok() {
                // Nothing trades before the seal, so the order can go on the book now.
                match self.run_order(entry, order, claim, is_cancelled) {
                    Ok(effect) => return tell(self.conclude(entry, claim, Some(order.account), effect)),
                    Err(rejection) if may_be_mended(rejection) => {}
                    Err(rejection) => {
                        return tell(self.judge(entry, claim, (Some(order.account), Err(rejection))));
                    }
                }
            }
            self.charge(entry, gateway);
            self.note_queued(entry, claim);
            self.note_expiry(routed);
            self.block.queue(phase, entry, claim);
        } else if let Some(phase) = Phase::of(&entry.action) {
            self.block.queue(phase, entry, claim);
        } else {
            if let Action::Quote(_) = entry.action {
                claim.priority = self.totals.ticks.admit(stamp, gateway, self.now);
            }
            return tell(self.run(entry, claim));
        }
        tell(Fate::Committed { content });
    }

    /// Passes over a copy that repeats a key or comes too late.
    fn skip(&mut self, &Routed { gateway, stamp, ref entry, .. }: &Routed, content: Fingerprint) -> Fate {
        let name @ OrderRef { sender, key } = name_of(entry);
        let fate = self.fate(sender, key);
        if let Fate::Committed { content: first } = fate {
            self.block.echoes.push((gateway, name));
            if first == content && entry.action.order().is_some_and(|order| order.class() == Class::Take) {
                self.block.retries.push((name, self.totals.ticks.admit(stamp, gateway, self.now)));
            }
        }
        if let Fate::Committed { .. } | Fate::Ran { .. } = fate {
            self.block.duplicates += 1;
            self.block.record(&Record::Duplicate { sender, key });
        } else {
            self.block.record(&Record::Expired { sender, key });
        }
        fate
    }

    #[inline(always)]
    pub(crate) fn run(&mut self, entry: &Entry, claim: Claim) -> Fate {
        let verdict = match self.senders.check(entry.sender) {
            Ok(()) => self.execute(entry, claim),
            Err(rejection) => (None, Err(rejection)),
        };
        self.judge(entry, claim, verdict)
    }

    #[inline(always)]
    fn judge(&mut self, entry: &Entry, claim: Claim, (account, result): Verdict) -> Fate {
        // A stranger must not be able to write to an account's feed.
        let is_stranger = matches!(result, Err(Rejection::NotAuthorised | Rejection::UnknownAccount));
        if let Err(rejection) = result {
            self.explain_rejection(entry, claim.gateway, rejection);
        }
        self.conclude(entry, claim, account.filter(|_| !is_stranger), result.unwrap_or_else(Effect::Rejected))
    }

    #[inline(always)]
    fn conclude(&mut self, entry: &Entry, claim: Claim, account: Option<AccountId>, effect: Effect) -> Fate {
        let outcome = Outcome { height: self.open_height(), effect };
        self.keys.settle(claim.ticket, outcome);
        self.charge(entry, claim.gateway);
        if self.labels.any() {
            self.conclude_label(entry, account);
        }
        self.block.ran(entry, account, effect);
        Fate::Ran { content: claim.content, outcome }
    }

    #[inline]
    fn execute(&mut self, entry: &Entry, claim: Claim) -> Verdict {
        let Entry { sender, key, ref action } = *entry;
        let done = |result: Result<(), Rejection>| result.map(|()| Effect::Done);
        match *action {
            Action::Place(ref order) | Action::Replace { ref order, .. } => {
                (Some(order.account), self.run_queued(entry, order, claim))
            }
            Action::PlaceWith(ref it) => (Some(it.order.account), self.run_queued(entry, &it.order, claim)),
            Action::PlaceLabelled(ref it) => {
                (Some(it.placement.order.account), self.run_queued(entry, &it.placement.order, claim))
            }
            _ if let Some(rejection) = claim.veto => (None, Err(rejection)),
            // Its cancel was told that it would never run. A mass quote still pulls the old quotes.
            _ if self.keys.is_cancelled(claim.ticket) && !matches!(action, Action::Quote(_)) => {
                (None, Err(Rejection::CancelledFirst))
            }
            _ if self.totals.controls.disks_full
                && matches!(Phase::of(action), Some(Phase::Deposits | Phase::Last)) =>
            {
                (None, Err(Rejection::DisksFull))
            }
            Action::Cancel { order }
                if let id = order_id(sender, order)
                    && let Some(order) = self.take_alive(id, self.orders.sight(id)) =>
            {
                (Some(order.account), Ok(cancelled(&order)))
            }
            Action::Cancel { order } => match self.cancel_absent(name_of(entry), order, Removal::Cancelled) {
                Ok(Some(order)) => (Some(order.account), Ok(cancelled(&order))),
                early => (None, early.map(|_| Effect::Cancelled { market: None, size: Size(0) })),
            },
            Action::CancelMany { ref orders } => (None, self.cancel_many(sender, key, orders)),
            Action::CancelLabelled(ref label) => (None, Ok(self.cancel_labelled(sender, key, **label))),
            Action::AddAccount => {
                let opened = self.add_account(sender);
                (opened.ok(), opened.map(|account| Effect::Opened { account }))
            }
            Action::Transfer(ref it) => (Some(it.from), done(self.transfer(sender, **it))),
            Action::Quote(ref ladder) => {
                let account = Some(ladder.account).filter(|&account| self.may_read(sender, account));
                (account, self.quote(entry, claim, ladder))
            }
            Action::Protect(ref terms) => {
                (None, done(self.guards.set(sender, key, terms.as_deref().copied())))
            }
            Action::CancelAll { account, market, agent } => (
                account.filter(|&account| self.may_read(sender, account)),
                self.cancel_all(sender, key, account, market, agent),
            ),
            Action::DeadMan { at } => (None, done(self.senders.set_dead_man(sender, key, at))),
            Action::Grant { account, agent, ref markets, expires } => {
                (Some(account), done(self.grant(sender, key, (account, agent), markets, expires, None)))
            }
            Action::GrantWithin(ref grant) => {
                let LimitedGrant { account, agent, ref markets, expires, limits } = **grant;
                (
                    Some(account),
                    done(self.grant(sender, key, (account, agent), markets, expires, Some(limits))),
                )
            }
            Action::Revoke { account, agent } => (Some(account), self.revoke(sender, key, account, agent)),
            Action::SetSigner(ref signer) => (None, done(self.set_signer(sender, key, **signer))),
            Action::RetireKey { agent } => (None, self.retire_key(sender, agent)),
            Action::MintAgent { public_key, .. } => (None, self.mint(sender, public_key)),
            Action::Withdraw { account, amount } => {
                (Some(account), done(self.withdraw(sender, account, amount)))
            }
            Action::Prices(ref prices) if sender == SenderId::ORACLE => {
                (None, self.take_prices(entry, claim.gateway, prices))
            }
            Action::Operate(ref operation) if sender == SenderId::OPERATOR => self.operate(key, operation),
            Action::Prices(_) | Action::Operate(_) => (None, Err(Rejection::NotAuthorised)),
        }
    }
}
