//! A *piece* is a run of committed entries whose memory is loaded together, so that their cache misses overlap.
//!
//! Each pass over it loads what the next one reads, and is a short loop over the entries of one kind. The entries then run in
//! order, which may move what was found. So a slot is only ever a guess, and nothing here changes any result.

use std::hint::select_unpredictable;

use borsh::BorshDeserialize;
use tidewater_types::batch::{Plain, PlainKind, Routed};
use tidewater_types::block::OrderRef;
use tidewater_types::seal::Rules;
use tidewater_types::{Class, TimeInForce};

use super::cost::prefetch_share;
use super::intake::Applied;
use crate::Engine;
use crate::books::{Notes, Placing, order_id};
use crate::incoming::Incoming;
use crate::keys::Probe;
use crate::shortcuts::MOST_IN_PIECE;
use crate::store::{hash_of, prefetch};

const BYTES_AHEAD: usize = 2048;

/// A place among the entries of some batches' bodies.
pub struct Reader<'a> {
    /// What is left of the one that is being read.
    pub body: &'a [u8],
    later: &'a [&'a [u8]],
}

impl<'a> Reader<'a> {
    pub fn new(bodies: &'a [&'a [u8]]) -> Self {
        bodies.first().copied().inspect(|body| prefetch_start(body));
        Self { body: &[], later: bodies }
    }

    /// Goes on to the next body that has any, once this one has none.
    #[inline(always)]
    pub fn has_more(&mut self) -> bool {
        while self.body.is_empty()
            && let Some(next) = self.later.split_off_first()
        {
            self.body = next;
            self.later.first().inspect(|body| prefetch_start(body));
        }
        !self.body.is_empty()
    }

    /// Call it for each entry that is read.
    #[inline(always)]
    pub fn prefetch_beyond(body: &[u8]) {
        prefetch(body.as_ptr().wrapping_add(BYTES_AHEAD));
    }
}

fn prefetch_start(body: &[u8]) {
    body[..body.len().min(BYTES_AHEAD)].chunks(64).for_each(|line| prefetch(line.as_ptr()));
}

#[derive(Clone, Copy, Default)]
pub struct Item {
    /// The entry, or if it [`is_decoded`](Self::is_decoded) its [outline](Plain::outline).
    pub plain: Plain,
    /// It is the next of the piece's `decoded`.
    pub is_decoded: bool,
    pub notes: Notes,
}

impl Item {
    #[inline(always)]
    pub fn is_post_only(&self) -> bool {
        (self.plain.kind != PlainKind::Cancel) & (self.plain.order().time_in_force == TimeInForce::PostOnly)
    }

    /// The order that it cancels or replaces.
    #[inline(always)]
    pub fn named(&self) -> OrderRef {
        OrderRef { sender: self.plain.sender(), key: self.plain.named() }
    }

    #[inline(always)]
    fn probe(&self) -> Probe {
        Probe::new(self.plain.key(), self.notes.hash)
    }

    #[inline(always)]
    fn load_named(&mut self, engine: &Engine, stage: usize) -> bool {
        engine.loader().prefetch_cancel(&engine.keys, &self.named(), stage, &mut self.notes.named)
    }

    #[inline(always)]
    fn placing(&self, ahead: usize) -> Placing {
        Placing::new(self.plain.sender(), &self.plain.order(), self.notes.hash, ahead)
    }

    #[inline(always)]
    fn load_order(&mut self, engine: &Engine, stage: usize, ahead: usize) -> bool {
        engine.loader().prefetch_order(&self.placing(ahead), stage, &mut self.notes)
    }

    #[inline(always)]
    fn load_unusual(&mut self, engine: &Engine, stage: usize) {
        engine.loader().prefetch_unusual(&self.placing(0), stage, &mut self.notes);
    }
}

pub struct Piece {
    items: [Item; MOST_IN_PIECE],
    len: usize,
    /// The entries that are not plain.
    pub decoded: Vec<Routed>,
}

impl Default for Piece {
    fn default() -> Self {
        Self { items: [Item::default(); _], len: 0, decoded: Vec::new() }
    }
}

/// The places of some of a piece's items. Kinds come in no order that a processor could predict, so it is filled with no branch.
pub struct Listed {
    places: [u8; MOST_IN_PIECE],
    len: usize,
}

impl Listed {
    pub const EMPTY: Self = Self { places: [0; _], len: 0 };

    #[inline(always)]
    pub fn push_if(&mut self, is_in: bool, at: usize) {
        const { assert!(MOST_IN_PIECE <= 1 << u8::BITS) };
        self.places[self.len % MOST_IN_PIECE] = at as u8;
        self.len = self.len.wrapping_add(is_in.into());
    }

    /// Unlike an iterator's, this loop is always inlined.
    #[inline(always)]
    pub fn each<R>(&self, mut load: impl FnMut(usize) -> R) {
        for &at in &self.places[..self.len] {
            load(usize::from(at) % MOST_IN_PIECE);
        }
    }

    /// Those for which `load` says that it has more to do.
    #[inline(always)]
    fn filter(&self, mut load: impl FnMut(usize) -> bool) -> Self {
        let mut rest = Self::EMPTY;
        self.each(
            #[inline(always)]
            |at| rest.push_if(load(at), at),
        );
        rest
    }
}

impl Piece {
    pub fn items(&self) -> &[Item] {
        &self.items[..self.len]
    }

    pub fn clear(&mut self) {
        self.decoded.clear();
        self.len = 0;
    }

    /// Adds the next entries, until it has the `most`.
    #[inline(never)]
    pub fn extend(&mut self, reader: &mut Reader, most: usize, rules: Rules, applied: &mut Applied) {
        let (mut len, plain_before) = (self.len, self.len - self.decoded.len());
        while len < most && reader.has_more() {
            let mut body = reader.body;
            for item in &mut self.items[len..most] {
                Reader::prefetch_beyond(body);
                if !item.plain.read(&mut body) {
                    break;
                }
                (item.is_decoded, len) = (false, len + 1);
            }
            reader.body = body;
            if len == most || body.is_empty() {
                continue;
            }
            // Every node holds the same bytes, so all stop at the same entry of a malformed body.
            let routed = Routed::deserialize(&mut reader.body).ok();
            let Some(routed) = routed.filter(|it| it.entry.action.is_known_under(rules)) else {
                (reader.body, applied.malformed) = (&[], applied.malformed + 1);
                continue;
            };
            applied.list_price += u64::from(routed.entry.action.cost());
            (self.items[len].plain, self.items[len].is_decoded) = (Plain::outline(&routed.entry), true);
            self.decoded.push(routed);
            len += 1;
        }
        applied.entries += len - self.len;
        applied.list_price += (len - self.decoded.len() - plain_before) as u64;
        self.len = len;
    }

    /// Starts loading all that the entries will touch, and notes where that most likely is. Returns how many are cancels.
    #[inline(never)]
    pub fn load(&mut self, engine: &Engine, expects_duplicates: bool) -> usize {
        let (items, len, keys) = (&mut self.items, self.len, &engine.keys);
        let (mut naming, mut placing, mut cancels) = (Listed::EMPTY, Listed::EMPTY, 0);
        for (at, item) in items[..len].iter_mut().enumerate() {
            item.notes = Notes::default();
            item.notes.hash = hash_of(order_id(item.plain.sender(), item.plain.key()));
            naming.push_if(item.plain.kind != PlainKind::Place, at);
            placing.push_if(item.is_post_only(), at);
            cancels += usize::from(item.plain.kind == PlainKind::Cancel);
        }

        // These two lines are nearly always missing, and the fewer instructions lie between such loads, the more of them overlap.
        let books = &engine.books;
        naming.each(
            #[inline(always)]
            |at| {
                items[at].notes.named =
                    books.sight(order_id(items[at].plain.sender(), items[at].plain.named()))
            },
        );
        naming.each(
            #[inline(always)]
            |at| books.prefetch_name(items[at].notes.named.hash),
        );
        placing.each(
            #[inline(always)]
            |at| items[at].load_order(engine, 0, 0),
        );
        keys.prefetch_each(items[..len].iter().map(Item::probe));
        load_shares(engine, &items[..len], 0);

        naming.each(
            #[inline(always)]
            |at| items[at].notes.named.slot = books.glance(items[at].notes.named.hash),
        );
        naming.each(
            #[inline(always)]
            |at| books.prefetch_row(items[at].notes.named.slot),
        );
        let unusual = placing.filter(
            #[inline(always)]
            |at| items[at].load_order(engine, 1, 0),
        );
        unusual.each(
            #[inline(always)]
            |at| items[at].load_unusual(engine, 1),
        );
        load_shares(engine, &items[..len], 1);

        let naming = naming.filter(
            #[inline(always)]
            |at| items[at].load_named(engine, 2),
        );
        let mut ahead = 0..;
        placing.each(
            #[inline(always)]
            |at| items[at].load_order(engine, 2, ahead.next().unwrap_or(0)),
        );
        unusual.each(
            #[inline(always)]
            |at| items[at].load_unusual(engine, 2),
        );
        keys.fetch_each(items[..len].iter().map(Item::probe));
        if expects_duplicates {
            keys.prefetch_retried(items[..len].iter().map(Item::probe), engine.clock.now());
        }
        load_shares(engine, &items[..len], 2);

        naming.each(
            #[inline(always)]
            |at| items[at].load_named(engine, 3),
        );
        unusual.each(
            #[inline(always)]
            |at| items[at].load_unusual(engine, 3),
        );
        placing.each(
            #[inline(always)]
            |at| books.fetch_name(items[at].notes.hash),
        );
        if engine.books.labels().any() {
            self.load_labels(engine);
        }
        cancels
    }

    #[inline(never)]
    fn load_labels(&self, engine: &Engine) {
        let labels = engine.books.labels();
        let forget = |step| {
            let naming = self.items().iter().filter(|it| it.plain.kind != PlainKind::Place);
            naming.for_each(|it| labels.prefetch_forget(it.notes.named.hash, step));
        };
        forget(0);
        let labelled =
            self.decoded.iter().filter_map(|it| Some((&it.entry, *Incoming::of(&it.entry)?.label?)));
        for (others, (entry, label)) in labelled.enumerate() {
            labels.prefetch_attach(hash_of(order_id(entry.sender, entry.key)), (entry.sender, label), others);
        }
        (1..3).for_each(forget);
    }
}

#[inline(always)]
fn load_shares(engine: &Engine, items: &[Item], stage: usize) {
    if engine.shares.ledger.is_awake() {
        for item in items {
            let of_order = select_unpredictable(item.is_post_only(), Class::Make, Class::Take);
            let class = select_unpredictable(item.plain.kind == PlainKind::Cancel, Class::Cancel, of_order);
            prefetch_share((&engine.shares, &engine.access), item.plain.sender(), class, stage);
        }
    }
}
