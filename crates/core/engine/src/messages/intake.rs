//! Runs committed entries from their batches' bytes: long runs of plain ones by the [lean path](super::lean), and the rest
//! by the full rules.

use borsh::BorshDeserialize;
use tidewater_types::batch::{Plain, Routed};
use tidewater_types::peer::Notice;
use tidewater_types::{Fate, GatewayId, codec};

use crate::Engine;
use crate::books::Notes;
use crate::pipeline::pipeline;
use crate::store::prefetch;

const BYTES_AHEAD: usize = 2048;
/// So many entries stay in the cache from when they are decoded until they run.
const DECODED_TOGETHER: usize = 256;

/// What [`Engine::apply_bodies`] took in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Applied {
    pub entries: usize,
    pub list_price: u64,
    /// The bodies that ran only as far as a malformed entry.
    pub malformed: usize,
}

/// A place among the bodies' entries.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    body: &'a [u8],
    later: &'a [&'a [u8]],
}

impl Reader<'_> {
    #[inline(always)]
    fn is_at_end(&mut self) -> bool {
        while self.body.is_empty() {
            let Some(next) = self.later.split_off_first() else { return true };
            self.body = next;
            self.later.first().inspect(|body| Reader { body, later: &[] }.prefetch());
        }
        false
    }

    /// Reads the next entry, if it is plain.
    #[inline(always)]
    fn read(&mut self, plain: &mut Plain) -> bool {
        prefetch(self.body.as_ptr().wrapping_add(BYTES_AHEAD));
        !self.is_at_end() && plain.read(&mut self.body)
    }

    /// Reads plain entries into these, for as long as there are both. Returns how many.
    #[inline(always)]
    pub fn read_each<'a>(&mut self, plains: impl Iterator<Item = &'a mut Plain>) -> usize {
        let mut reader = *self;
        let read = plains.map_while(|plain| reader.read(plain).then_some(())).count();
        *self = reader;
        read
    }

    /// Passes over up to `most` plain entries, and returns how many.
    #[inline(never)]
    pub fn skip(&mut self, most: usize) -> usize {
        let mut reader = *self;
        let skipped = (0..most).take_while(|_| reader.read(&mut Plain::default())).count();
        *self = reader;
        skipped
    }

    /// That are left.
    pub fn bytes(&self) -> usize {
        self.body.len() + self.later.iter().map(|body| body.len()).sum::<usize>()
    }

    /// Starts loading the next entries.
    pub fn prefetch(&self) {
        self.body[..self.body.len().min(BYTES_AHEAD)].chunks(64).for_each(|line| prefetch(line.as_ptr()));
    }
}

impl Engine {
    /// As [`apply_bodies`](Self::apply_bodies), for entries that are in no batch.
    pub fn apply(&mut self, entries: &[Routed], notify: &mut dyn FnMut(GatewayId, Notice)) {
        let (mut body, mut told) = (Vec::new(), Vec::new());
        entries.iter().for_each(|routed| codec::append(&mut body, routed));
        self.apply_bodies(&[&body], &mut |gateway, notice| told.push((gateway, notice)));
        told.into_iter().for_each(|(gateway, notice)| notify(gateway, notice));
    }

    /// Takes in the entries of committed batches, and gives each a notice, in their order. Cancels, exits, operator actions
    /// that move no money and most post-only orders run at once. The rest get a second notice at a seal. How entries are
    /// split over calls changes nothing.
    pub fn apply_bodies(
        &mut self,
        bodies: &[&[u8]],
        notify: &mut (impl FnMut(GatewayId, Notice) + Send),
    ) -> Applied {
        bodies.first().inspect(|body| Reader { body, later: &[] }.prefetch());
        let (mut reader, mut applied) = (Reader { body: &[], later: bodies }, Applied::default());
        let (mut decoded, least) = (Vec::new(), self.least_wave());
        while !reader.is_at_end() {
            let plain = { reader }.skip(least);
            if plain == least || decoded.len() >= DECODED_TOGETHER {
                self.run_each_in_full(&decoded, notify);
                decoded.clear();
            }
            if plain == least {
                let entries = self.run_wave(&mut reader, notify);
                applied.entries += entries;
                applied.list_price += entries as u64;
                continue;
            }
            for _ in 0..plain.max(1) {
                reader.is_at_end();
                // Every node holds the same bytes, so all stop at the same entry of a malformed body.
                let routed = Routed::deserialize(&mut reader.body).ok();
                let Some(routed) = routed.filter(|it| it.entry.action.is_known_under(self.rules())) else {
                    (reader.body, applied.malformed) = (&[], applied.malformed + 1);
                    break;
                };
                applied.entries += 1;
                applied.list_price += u64::from(routed.entry.action.cost());
                decoded.push(routed);
            }
        }
        self.run_each_in_full(&decoded, notify);
        self.block.catch_up();
        applied
    }

    pub(super) fn run_each_in_full(&mut self, entries: &[Routed], notify: &mut dyn FnMut(GatewayId, Notice)) {
        pipeline(self, entries, |engine, _, routed @ Routed { entry, .. }, notes| {
            if let Some(fate) = engine.run_in_full(routed, notes) {
                notify(routed.gateway, Notice { sender: entry.sender, key: entry.key, fate });
            }
        });
    }

    /// `None` if it was refused.
    #[inline(never)]
    pub(crate) fn run_in_full(&mut self, routed: &Routed, notes: &Notes) -> Option<Fate> {
        let mut fate = None;
        self.commit(routed, routed.entry.action.fingerprint(), notes, |it| fate = Some(it));
        fate
    }
}
