//! Runs committed entries from their batches' bytes.

use std::collections::VecDeque;

use borsh::BorshDeserialize;
use tidewater_types::batch::{Plain, PlainKind, Routed};
use tidewater_types::block::OrderRef;
use tidewater_types::peer::Notice;
use tidewater_types::{Fate, GatewayId, TimeInForce, codec};

use crate::Engine;
use crate::books::{Notes, Placing, order_id};
use crate::keys::Probe;
use crate::pipeline::STAGES;
use crate::store::{hash_of, prefetch};

/// Entries go through each stage of the [pipeline](crate::pipeline) in windows of so many.
const WINDOW: usize = 16;
const BYTES_AHEAD: usize = 1024;
/// A key that is older than this at its commit is likely to be a retry, and so to have a row.
const FRESH_MS: u64 = 100;

/// What [`Engine::apply_bodies`] took in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    pub entries: usize,
    pub list_price: u64,
    /// The bodies that ran only as far as a malformed entry.
    pub malformed: usize,
}

/// Some of a window's places. Kinds come in no order that a processor could predict, so each stage goes through the
/// entries of one kind and then of the next.
#[derive(Clone, Copy, Default)]
struct Places(u32);

impl Places {
    #[inline(always)]
    fn add_if(&mut self, is_in: bool, at: usize) {
        self.0 |= u32::from(is_in) << (at % WINDOW);
    }

    #[inline(always)]
    fn has(self, at: usize) -> bool {
        self.0 >> (at % WINDOW) & 1 == 1
    }
}

impl Iterator for Places {
    type Item = usize;

    #[inline(always)]
    fn next(&mut self) -> Option<usize> {
        let at = std::num::NonZero::new(self.0)?.trailing_zeros();
        self.0 &= self.0 - 1;
        Some(at as usize % WINDOW)
    }
}

#[derive(Default)]
struct Window {
    /// For an entry that is not plain, the plain one that is [most like it](Plain::like).
    entries: [(Plain, Notes); WINDOW],
    len: usize,
    /// Cancels and replaces.
    naming: Places,
    /// Post-only orders. The others wait for the seal.
    placing: Places,
    decoded: Places,
    /// `None` for an entry that was refused. A notice that was copied as soon as its fields were written would wait for
    /// all the writes before it.
    fates: [Option<Fate>; WINDOW],
}

impl Window {
    #[inline(always)]
    fn tell(&self, notify: &mut impl FnMut(GatewayId, Notice)) {
        for ((plain, _), fate) in self.entries[..self.len].iter().zip(&self.fates) {
            if let Some(fate) = fate {
                notify(plain.gateway(), Notice { sender: plain.sender(), key: plain.key(), fate: *fate });
            }
        }
    }
}

struct Reader<'a> {
    body: &'a [u8],
    later: &'a [&'a [u8]],
    /// The entries that are not plain, until they run.
    decoded: VecDeque<Routed>,
    applied: Applied,
}

impl Reader<'_> {
    #[inline(never)]
    fn fill(&mut self, window: &mut Window) {
        let (mut body, mut len, [mut naming, mut placing, mut decoded]) =
            (self.body, 0, [Places::default(); 3]);
        while let Some((plain, notes)) = window.entries.get_mut(len) {
            prefetch(body.as_ptr().wrapping_add(BYTES_AHEAD));
            let mut is_alike = true;
            if !plain.read(&mut body) {
                if body.is_empty() {
                    let Some(next) = self.later.split_off_first() else { break };
                    body = next;
                    continue;
                }
                self.body = body;
                let like = self.decode();
                body = self.body;
                let Some(like) = like else { continue };
                (*plain, is_alike) = like;
                decoded.add_if(true, len);
            }
            let is_post_only = plain.order().time_in_force == TimeInForce::PostOnly;
            naming.add_if(is_alike & (plain.kind != PlainKind::Place), len);
            placing.add_if(is_alike & (plain.kind != PlainKind::Cancel) & is_post_only, len);
            *notes = Notes::default();
            len += 1;
        }
        (self.body, window.len, window.naming, window.placing, window.decoded) =
            (body, len, naming, placing, decoded);
        self.applied.entries += len;
        self.applied.list_price += len as u64 - u64::from(decoded.0.count_ones());
    }

    /// Every node holds the same bytes, so all stop at the same entry of a malformed body.
    #[cold]
    fn decode(&mut self) -> Option<(Plain, bool)> {
        let Ok(routed) = Routed::deserialize(&mut self.body) else {
            (self.body, self.applied.malformed) = (&[], self.applied.malformed + 1);
            return None;
        };
        self.applied.list_price += u64::from(routed.entry.action.cost());
        let like = Plain::like(&routed);
        self.decoded.push_back(routed);
        Some(like)
    }
}

impl Engine {
    /// As [`apply_bodies`](Self::apply_bodies), for entries that are in no batch.
    pub fn apply(&mut self, entries: &[Routed], mut notify: &mut dyn FnMut(GatewayId, Notice)) {
        let mut body = Vec::new();
        entries.iter().for_each(|routed| codec::append(&mut body, routed));
        self.apply_bodies(&[&body], &mut notify);
    }

    /// Takes in the entries of committed batches, and gives each a notice. Cancels, exits, operator actions that move no
    /// money and most post-only orders run at once. The rest get a second notice at a seal. How entries are
    /// split over calls changes nothing.
    pub fn apply_bodies(&mut self, bodies: &[&[u8]], notify: &mut impl FnMut(GatewayId, Notice)) -> Applied {
        for body in bodies {
            body.iter().step_by(64).take(BYTES_AHEAD / 64).for_each(|byte| prefetch(byte));
        }
        let mut reader =
            Reader { body: &[], later: bodies, decoded: VecDeque::new(), applied: Applied::default() };
        let mut storage = <[Window; STAGES + 1]>::default();
        // The newest first.
        let mut windows = storage.each_mut();
        loop {
            let [first, second, third, fourth, oldest] = windows;
            first.tell(notify);
            reader.fill(first);
            self.load::<0>(first);
            self.load::<1>(second);
            self.load::<2>(third);
            self.load::<3>(fourth);
            self.run_window(oldest, &mut reader.decoded);
            windows = [oldest, first, second, third, fourth];
            if windows[1..].iter().all(|window| window.len == 0) {
                windows[0].tell(notify);
                self.block.catch_up();
                return reader.applied;
            }
        }
    }

    #[inline(never)]
    fn load<const STAGE: usize>(&self, Window { entries, len, naming, placing, .. }: &mut Window) {
        if self.shares.ledger.is_awake() {
            entries[..*len].iter().for_each(|(plain, _)| self.prefetch_share(plain, STAGE));
        }
        if STAGE == 2 {
            for (plain, notes) in &mut entries[..*len] {
                notes.hash = hash_of(order_id(plain.sender(), plain.key()));
                self.keys.prefetch(Probe::new(plain.key(), notes.hash));
            }
        } else if STAGE == 3 {
            for (plain, notes) in
                entries[..*len].iter().filter(|it| it.0.key().created() + FRESH_MS < self.clock.now())
            {
                self.keys.prefetch_row(Probe::new(plain.key(), notes.hash));
            }
        }
        for at in *naming {
            let (plain, notes) = &mut entries[at];
            let name = OrderRef { sender: plain.sender(), key: plain.named() };
            self.loader().prefetch_cancel(&self.keys, &name, STAGE, &mut notes.named);
        }
        for at in *placing {
            let (plain, notes) = &mut entries[at];
            self.loader().prefetch_order(
                &Placing::new(plain.sender(), &plain.order(), notes.hash),
                STAGE,
                notes,
            );
        }
    }

    #[inline(never)]
    fn run_window(&mut self, window: &mut Window, decoded: &mut VecDeque<Routed>) {
        for (at, ((plain, notes), fate)) in
            window.entries[..window.len].iter().zip(&mut window.fates).enumerate()
        {
            *fate = None;
            let has_run = match plain.kind {
                _ if window.decoded.has(at) => false,
                PlainKind::Cancel => self.run_lean::<{ PlainKind::Cancel as usize }>(plain, notes, fate),
                _ if !window.placing.has(at) => false,
                PlainKind::Place => self.run_lean::<{ PlainKind::Place as usize }>(plain, notes, fate),
                PlainKind::Replace => self.run_lean::<{ PlainKind::Replace as usize }>(plain, notes, fate),
            };
            if !has_run {
                let routed = decoded.pop_front_if(|_| window.decoded.has(at));
                *fate = self.run_in_full(&routed.unwrap_or_else(|| plain.decode(plain.kind)), notes);
            }
        }
    }

    /// It is compiled for each kind.
    #[inline(never)]
    fn run_lean<const KIND: usize>(&mut self, plain: &Plain, notes: &Notes, fate: &mut Option<Fate>) -> bool {
        self.commit_lean((plain, PlainKind::ALL[KIND]), notes, |it| *fate = Some(it)).is_some()
    }

    #[inline(never)]
    pub(crate) fn run_in_full(&mut self, routed: &Routed, notes: &Notes) -> Option<Fate> {
        let mut fate = None;
        self.commit(routed, routed.entry.action.fingerprint(), notes, |it| fate = Some(it));
        fate
    }
}
