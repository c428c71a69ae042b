//! The one part of a wave that runs in order. It changes nothing for an entry until it knows that it can decide it.

use std::hint::select_unpredictable;
use std::mem;

use tidewater_policy::planted::Bug;
use tidewater_types::batch::PlainKind;
use tidewater_types::block::OrderRef;
use tidewater_types::{Class, Effect, Fate, Order, Outcome, Rejection, Size};

use super::scribe::{Deed, Ending, Piece};
use super::since::Since;
use super::vet::{Places, Vetted};
use crate::books::{Location, OrderRows, Priority, Resting};
use crate::crew::{MOST_IN_PIECE, PerEntry};
use crate::keys::Probe;
use crate::messages::cancels::cancelled;
use crate::messages::claim::{Claim, Phase};
use crate::messages::cost::{arrival, prefetch_share};
use crate::messages::desk::Desk;
use crate::store::{NONE, Sighting, Slot, prefetch};

/// A key that is older than this at its commit is likely to be a retry, and so to have a row.
const FRESH_MS: u64 = 100;

pub struct Decider<'a> {
    desk: Desk<'a>,
    rows: OrderRows<'a>,
    since: &'a mut Since,
    piece: Piece,
}

impl<'a> Decider<'a> {
    pub fn new(desk: Desk<'a>, rows: OrderRows<'a>, since: &'a mut Since) -> Self {
        Self { desk, rows, since, piece: Piece::default() }
    }

    /// Decides these entries, or those before one that needs the full rules. It uses the memory of `spare`.
    #[inline(never)]
    pub fn decide(&mut self, entries: &[Vetted], spare: Piece) -> Piece {
        // That bug is planted in the full rules.
        if Bug::RunWhatWasRefused.is_planted() {
            return Piece::default();
        }
        let guesses = &mut [NONE; MOST_IN_PIECE];
        self.load(entries, guesses);
        self.piece = spare;
        self.piece.begin(entries.len());
        for (entry, &slot) in entries.iter().zip(&*guesses) {
            let named = Sighting { slot, hash: entry.old_hash };
            let deed = match entry.plain.kind {
                _ if !entry.is_ordinary || self.rows.stops.awaits(entry.name()) => None,
                PlainKind::Cancel => self.decide_usual(entry, named, PlainKind::Cancel),
                _ if !entry.is_post_only => self.decide_other(entry, named, false),
                PlainKind::Place => self.decide_usual(entry, named, PlainKind::Place),
                PlainKind::Replace => self.decide_usual(entry, named, PlainKind::Replace),
            };
            let Some(deed) = deed else { break };
            self.piece.deeds.push(deed);
        }
        mem::take(&mut self.piece)
    }

    /// Starts loading all that the entries will touch. Notes where the order that each names most likely is.
    #[inline(never)]
    fn load(&self, entries: &[Vetted], guesses: &mut [Slot]) {
        let Desk { keys, clock, shares, access, .. } = &self.desk;
        (0..size_of_val(entries)).step_by(64).for_each(|at| prefetch(entries.as_ptr().wrapping_byte_add(at)));
        let judged = &mut PerEntry::new();
        judged.extend(entries.iter().take_while(|_| shares.ledger.is_awake()).map(|it| {
            let of_order = select_unpredictable(it.is_post_only, Class::Make, Class::Take);
            (
                it.plain.sender(),
                select_unpredictable(it.plain.kind == PlainKind::Cancel, Class::Cancel, of_order),
            )
        }));
        let load_shares = |stage| {
            judged.iter().for_each(|&(sender, class)| prefetch_share((shares, access), sender, class, stage));
        };
        load_shares(0);
        let own = |entry: &Vetted| Probe::new(entry.plain.key(), entry.hash);
        let naming = Places::of(entries, |entry| entry.plain.kind != PlainKind::Place);
        let (hashes, found) = (&mut PerEntry::new(), &mut PerEntry::new());
        hashes.extend(naming.iter().map(|at| entries[at].old_hash));
        self.rows.prefetch_look_ups(hashes);
        keys.prefetch_each(entries.iter().map(own));
        load_shares(1);
        self.rows.guess_each(hashes, found);
        let placing = Places::of(entries, |entry| entry.is_post_only);
        self.rows.prefetch_puts(placing.iter().map(|at| entries[at].hash));

        // An order that is not resting is looked for among the keys, as is a key that may be a retry.
        let mut sought = PerEntry::new();
        for (at, &slot) in naming.iter().zip(&*found) {
            guesses[at] = slot;
            if slot == NONE {
                sought.push(Probe::new(entries[at].plain.named(), entries[at].old_hash));
                access.grants().prefetch_agents(entries[at].plain.sender());
            }
        }
        sought.iter().for_each(|&probe| keys.prefetch(probe));
        load_shares(2);
        let stale = entries.iter().map(own).filter(|probe| probe.created + FRESH_MS < clock.now());
        stale.for_each(|probe| keys.prefetch_row(probe));
        sought.iter().for_each(|&probe| keys.prefetch_row(probe));
    }

    /// A cancel or a post-only order. `kind` is the entry's, and is known when this is compiled.
    #[inline(always)]
    fn decide_usual(
        &mut self,
        entry @ Vetted { plain, .. }: &Vetted,
        named: Sighting,
        kind: PlainKind,
    ) -> Option<Deed> {
        let (name, order) = (entry.name(), plain.order());
        let (is_naming, is_placing) = (kind != PlainKind::Place, kind != PlainKind::Cancel);
        let has_room = is_placing && self.since.take_room(entry) && !self.desk.fences.may_bar(name.key);
        let old = if is_naming { self.rows.plain(entry.old_name(), named.slot) } else { None };
        let is_usual = old.is_some() == is_naming && (!is_placing || has_room && self.since.is_clear(entry));
        let opening = if is_usual { self.desk.keys.opening(Probe::new(name.key, entry.hash)) } else { None };
        let Some(opening) = opening else { return self.decide_other(entry, named, has_room) };

        let kept = old.filter(|old| is_placing && old.has_all_of(&order, order.size)).map(|old| old.priority);
        let (class, effect, deed) = match old {
            Some(old) if !is_placing => (Class::Cancel, cancelled(old), Deed::Cancelled),
            Some(_) => (Class::Make, placed(&order), Deed::Replaced),
            None => (Class::Make, placed(&order), Deed::Placed),
        };
        if let Some(attempt) = plain.attempt()
            && !self.desk.admit_unjudged((name.key, attempt, class), 1)
            && let Err(refused) = self.desk.judge_share(&plain.decode(kind), attempt, class)
        {
            self.desk.refusals.push(refused);
            if !Bug::RunWhatTheLeanPathRefused.is_planted() {
                return self.end(Ending::Refused);
            }
        }
        if is_naming {
            self.rows.take(named, &mut self.piece.moves);
        }
        if is_placing {
            let priority = self.desk.priority(plain.stamp(), plain.gateway());
            self.rest(entry, kept.unwrap_or(priority));
        }
        let outcome = Outcome { height: self.desk.height, effect };
        self.desk.keys.fill(opening, (name.sender, name.key), entry.content, outcome);
        self.desk.queues.claimants.note_claim(plain.gateway(), plain.attempt());
        Some(deed)
    }

    #[inline(always)]
    fn rest(&mut self, entry: &Vetted, priority: Priority) {
        let (OrderRef { sender, key }, terms) = (entry.name(), entry.plain.order());
        let Order { account, market, side, price, size: remaining, .. } = terms;
        let (reduce_only, location) = (false, Location::default());
        let order =
            Resting { key, priority, sender, account, price, remaining, market, side, reduce_only, location };
        let slot = self.rows.put(order, entry.hash, &mut self.piece.moves);
        self.since.note_resting(&terms, slot);
    }

    fn end(&mut self, ending: Ending) -> Option<Deed> {
        self.piece.endings.push(ending);
        Some(Deed::Other)
    }

    /// Repeats, orders that wait for the seal, and messages that have overtaken or missed an order. These are one in a
    /// dozen, which is too many to wait for the tables. `has_room` is what [`Since::take_room`] has said.
    #[inline(never)]
    fn decide_other(
        &mut self,
        entry @ Vetted { plain, .. }: &Vetted,
        named: Sighting,
        has_room: bool,
    ) -> Option<Deed> {
        let (routed, name @ OrderRef { sender, key }, order) = (entry.decode(), entry.name(), plain.order());
        let is_repeat = self.desk.fate(name) != Fate::Unseen;
        let old = self.rows.plain(entry.old_name(), named.slot).copied();
        let is_absent = plain.kind != PlainKind::Place && old.is_none();
        let kept = old.filter(|old| old.has_all_of(&order, order.size)).map(|old| old.priority);
        let is_sure = has_room
            && (self.since.is_clear(entry)
                || self.since.is_blocked(entry, old.map_or(NONE, |_| named.slot), &self.rows));
        if !is_repeat && !self.can_decide(entry, is_sure, is_absent, kept.is_some()) {
            return None;
        }
        if let Err(refused) = self.desk.admit(&routed) {
            self.desk.refusals.push(refused);
            if !Bug::RunWhatTheLeanPathRefused.is_planted() {
                return self.end(Ending::Refused);
            }
        }
        if is_repeat {
            let fate = self.desk.note_repeat(&routed);
            self.desk.queues.claimants.note_duplicate(&routed, fate);
            return self.end(Ending::Repeated(fate));
        }

        let claimed =
            self.desk.keys.claim(sender, key, entry.content, self.desk.clock.now(), self.desk.height);
        let (ticket, is_cancelled) = claimed.expect("the key is unseen");
        self.desk.queues.claimants.note_claim(routed.gateway, routed.attempt);
        let early = is_absent.then(|| self.desk.cancel_own(name, plain.named(), entry.is_owner));
        old.inspect(|_| self.rows.take(named, &mut self.piece.moves));
        let has_replaced = old.is_some() && plain.kind == PlainKind::Replace;
        let (account, effect) = match (plain.kind, old, early) {
            (PlainKind::Cancel, Some(old), _) => (Some(old.account), cancelled(&old)),
            (PlainKind::Cancel, _, Some(Err(rejection))) => (None, Effect::Rejected(rejection)),
            (PlainKind::Cancel, ..) => (None, Effect::Cancelled { market: None, size: Size(0) }),
            _ => {
                let priority = kept.unwrap_or(self.desk.priority(routed.stamp, routed.gateway));
                let veto = early.map(|early| early.err().unwrap_or(Rejection::UnknownOrder));
                match veto.or(is_cancelled.then_some(Rejection::CancelledFirst)) {
                    Some(rejection) if entry.is_post_only => {
                        (Some(order.account), Effect::Rejected(rejection))
                    }
                    None if entry.is_post_only && self.since.is_clear(entry) => {
                        self.rest(entry, priority);
                        (Some(order.account), placed(&order))
                    }
                    _ => {
                        let (committed, arrived) = (self.desk.fences.moment(), arrival(&routed));
                        let claim = Claim::new(routed.gateway, entry.content, ticket, is_cancelled);
                        let claim = Claim { committed, arrived, priority, ..claim };
                        self.desk.queues.push(Phase::of_order(&order), &routed.entry, claim);
                        return self.end(Ending::Queued { has_replaced });
                    }
                }
            }
        };
        self.desk.keys.settle(ticket, Outcome { height: self.desk.height, effect });
        match effect {
            Effect::Cancelled { market: Some(_), .. } => Some(Deed::Cancelled),
            _ => self.end(Ending::Ran { has_replaced, account, effect }),
        }
    }

    /// Whether an entry with a new key needs none of the tables that are behind. A post-only order `is_sure` if
    /// it is known either to rest or to wait for the seal.
    fn can_decide(&self, entry: &Vetted, is_sure: bool, is_absent: bool, keeps_place: bool) -> bool {
        let (OrderRef { sender, key }, old) = (entry.name(), entry.old_name());
        let grants = self.desk.access.grants();
        let reaches_others = || grants.agents(sender).next().is_some() || grants.supervises_any(sender);
        if is_absent && (reaches_others() || !self.rows.lack(old, entry.old_hash)) {
            return false;
        }
        let is_cancelled = || self.desk.keys.is_awaited(sender, key);
        match entry.plain.kind {
            PlainKind::Cancel => !is_cancelled(),
            _ if !entry.is_post_only => !is_absent && !keeps_place,
            _ if !entry.is_authorised => false,
            _ if is_absent => !self.desk.is_queued(old),
            _ => is_sure || is_cancelled(),
        }
    }
}

#[inline(always)]
fn placed(order: &Order) -> Effect {
    Effect::Placed { market: order.market, filled: Size(0), resting: order.size }
}
