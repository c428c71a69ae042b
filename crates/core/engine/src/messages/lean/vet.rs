//! All that can be found out about an entry before those ahead of it in its wave have run.

use tidewater_types::action::Fingerprint;
use tidewater_types::batch::{Plain, PlainKind, Routed};
use tidewater_types::block::OrderRef;
use tidewater_types::{Order, SenderId, TimeInForce};

use crate::books::{Loader, Part, order_id};
use crate::clock::{Clock, KEY_LEAD_MS};
use crate::controls::Controls;
use crate::crew::MOST_IN_PIECE;
use crate::fences::{Candidate, Fences};
use crate::keys::Keys;
use crate::messages::intake::Reader;
use crate::store::{Slot, hash_of, prefetch_to_write};

#[derive(Default)]
pub struct Vetted {
    pub plain: Plain,
    pub content: Fingerprint,
    /// Of its own name.
    pub hash: u32,
    /// Of the name of the order that it cancels or replaces.
    pub old_hash: u32,
    /// Its sender may send, its key is in time, and nothing is overdue.
    pub is_ordinary: bool,
    pub is_post_only: bool,
    /// Of a cancel or a replace: its sender has accounts.
    pub is_owner: bool,

    // Of a post-only order.
    pub is_authorised: bool,
    pub part: Part,
    /// An order that it would have traded with.
    pub obstacle: Slot,

    /// In the first of a piece: one of the piece has a part that is [unknown](Part::UNKNOWN).
    pub is_any_unknown: bool,
}

const _: () = assert!(size_of::<Vetted>() <= 96);

impl Vetted {
    #[inline(always)]
    pub fn name(&self) -> OrderRef {
        OrderRef { sender: self.plain.sender(), key: self.plain.key() }
    }

    /// The order that it cancels or replaces.
    #[inline(always)]
    pub fn old_name(&self) -> OrderRef {
        OrderRef { sender: self.plain.sender(), key: self.plain.named() }
    }

    #[inline(always)]
    pub fn decode(&self) -> Routed {
        self.plain.decode(self.plain.kind)
    }
}

/// Some of a piece's entries.
pub struct Places {
    places: [u8; MOST_IN_PIECE],
    count: usize,
}

impl Places {
    /// Kinds come in no order that a processor could predict, so this has no branch on them.
    #[inline(always)]
    pub fn of(piece: &[Vetted], is_in: impl Fn(&Vetted) -> bool) -> Self {
        const { assert!(MOST_IN_PIECE <= 1 << u8::BITS) };
        let (mut places, mut count) = ([0; MOST_IN_PIECE], 0);
        for (at, entry) in piece.iter().enumerate() {
            places[count] = at as u8;
            count += usize::from(is_in(entry));
        }
        Self { places, count }
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = usize> + Clone {
        self.places[..self.count].iter().map(|&at| at.into())
    }
}

/// Of what this reads, a plain entry can change only what [`Since`](super::since::Since) follows, and the owners' cancels.
pub struct Vetter<'a> {
    pub loader: Loader<'a>,
    pub clock: &'a Clock,
    pub controls: &'a Controls,
    pub keys: &'a Keys,
    pub fences: &'a Fences,
    /// The most entries that are ahead of one.
    pub ahead: u32,
}

impl Vetter<'_> {
    /// Fills as much of the piece as there are plain entries, and returns how many. Each pass loads what the next one reads.
    #[inline(never)]
    pub(super) fn vet(&self, reader: &mut Reader, piece: &mut [Vetted]) -> usize {
        let read = reader.read_each(piece.iter_mut().map(|entry| &mut entry.plain));
        let piece = &mut piece[..read];
        let naming = &Places::of(piece, |entry| entry.plain.kind != PlainKind::Place);
        let placing = &Places::of(piece, |entry| entry.plain.kind != PlainKind::Cancel);
        let is_quiet = !self.loader.books.any_overdue(self.loader.access);
        for entry in &mut *piece {
            entry.hash = hash_of(order_id(entry.plain.sender(), entry.plain.key()));
            self.loader.accounts.prefetch_owns_any(entry.plain.sender());
            entry.is_ordinary = is_quiet && self.is_ordinary(entry.name());
            (entry.is_post_only, entry.is_authorised, entry.part) = (false, false, Part::TOO_MUCH);
        }
        for at in placing.iter() {
            let Vetted { plain, content, .. } = &mut piece[at];
            self.loader.prefetch_vetting(plain.sender(), &plain.order(), 0);
            *content = plain.fingerprint(PlainKind::Place);
        }
        for at in naming.iter() {
            let Vetted { plain, old_hash, content, is_owner, .. } = &mut piece[at];
            *old_hash = hash_of(order_id(plain.sender(), plain.named()));
            *is_owner = self.loader.accounts.owns_any(plain.sender());
            *content = match plain.kind {
                PlainKind::Cancel => plain.fingerprint(PlainKind::Cancel),
                _ => plain.fingerprint(PlainKind::Replace),
            };
        }
        let mut has_tiers = false;
        for Vetted { plain, .. } in placing.iter().map(|at| &piece[at]) {
            self.loader.prefetch_vetting(plain.sender(), &plain.order(), 1);
            has_tiers |= self.loader.prefetch_tiered(&plain.order(), 0);
        }
        for at in placing.iter().take_while(|_| has_tiers) {
            self.loader.prefetch_tiered(&piece[at].plain.order(), 1);
        }
        let mut is_any_unknown = false;
        for at in placing.iter() {
            self.vet_order(&mut piece[at]);
            is_any_unknown |= piece[at].part == Part::UNKNOWN;
        }
        piece.first_mut().into_iter().for_each(|first| first.is_any_unknown = is_any_unknown);
        read
    }

    /// For a piece whose bytes and storage may be in another thread's cache.
    pub(super) fn vet_shared(&self, mut reader: Reader, piece: &mut [Vetted]) {
        reader.prefetch();
        (0..size_of_val(piece))
            .step_by(64)
            .for_each(|at| prefetch_to_write(piece.as_ptr().wrapping_byte_add(at)));
        assert_eq!(self.vet(&mut reader, piece), piece.len(), "they were read before");
    }

    #[inline(always)]
    fn is_ordinary(&self, OrderRef { sender, key }: OrderRef) -> bool {
        let (access, now) = (self.loader.access, self.clock.now());
        sender != SenderId::OPERATOR
            && access.senders().check(sender).is_ok()
            && !access.registry().is_rekeyed(sender)
            && key.deadline() >= now
            && key.created() <= now + KEY_LEAD_MS
            && !self.clock.is_spent(key)
    }

    #[inline(always)]
    pub fn vet_order(&self, entry: &mut Vetted) {
        let (name, order @ Order { account, market, .. }) = (entry.name(), entry.plain.order());
        let Loader { access, accounts, markets, .. } = self.loader;
        entry.is_post_only = order.time_in_force == TimeInForce::PostOnly;
        if !entry.is_post_only || usize::from(market.0) >= markets.len() {
            return;
        }
        let Ok(limits) = access.authorise(accounts, name.sender, account, market) else { return };
        let committed = self.fences.moment();
        let candidate = Candidate { name, account, market, label: None, ticket: None, committed };
        entry.is_authorised = true;
        if limits.is_none()
            && self.controls.check_open().is_ok()
            && self.fences.barrier(candidate, self.keys, access, accounts).is_none()
            && access.check_unprotected(name.sender).is_ok()
            && let Some(part) = self.loader.part_taken(name.sender, &order, self.clock.now(), self.ahead)
        {
            (entry.part, entry.obstacle) = (part, self.loader.obstacle(&order));
        }
    }
}
