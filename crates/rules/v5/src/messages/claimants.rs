//! Which attempts have claimed their keys, so that a gateway can tell the copy that ran from its duplicates.
//!
//! A fate names no gateway, so this is kept beside the keys. It is no part of the state, and an engine knows only of the blocks
//! that it has run itself. A gateway numbers its attempts in order, so each takes about a bit.

use std::mem;

use foldhash::HashMap;
use tidewater_types::attempt::Attempt;
use tidewater_types::batch::Routed;
use tidewater_types::block::OrderRef;
use tidewater_types::peer::{ANSWER_TIMEOUT_US, Trace, Traced};
use tidewater_types::{Fate, GatewayId, Height, UnixMillis};

use crate::Engine;
use crate::block::name_of;

/// A claim is kept until its gateway has given up on the copy.
const KEPT_MS: u64 = ANSWER_TIMEOUT_US / 1_000 + 1_000;

/// A gateway, and 64 serials in a row.
type Word = (GatewayId, u32);

#[derive(Default)]
struct Generation {
    bits: HashMap<Word, u64>,
    /// It began at the seal of this block.
    began: Option<(Height, UnixMillis)>,
}

#[derive(Default)]
pub struct Claimants {
    /// The newest claims, which are in no generation yet.
    newest: (Word, u64),
    young: Generation,
    old: Generation,
    /// See [`Engine::take_duplicates`].
    duplicates: Vec<(GatewayId, OrderRef, u32)>,
    /// The duplicates whose keys wait for a seal.
    waiting: Vec<(GatewayId, OrderRef, u32)>,
}

#[inline(always)]
fn place(gateway: GatewayId, serial: u32) -> (Word, u64) {
    ((gateway, serial / u64::BITS), 1 << (serial % u64::BITS))
}

impl Claimants {
    #[inline(always)]
    pub fn note_claim(&mut self, gateway: GatewayId, attempt: Option<Attempt>) {
        let Some((word, bit)) = attempt.map(|it| place(gateway, it.serial)) else { return };
        if word != self.newest.0 {
            self.turn_to(word);
        }
        self.newest.1 |= bit;
    }

    #[inline(never)]
    fn turn_to(&mut self, next: Word) {
        let (word, bits) = mem::replace(&mut self.newest, (next, 0));
        *self.young.bits.entry(word).or_default() |= bits;
    }

    fn has_claimed(&self, gateway: GatewayId, serial: u32) -> bool {
        let (word, bit) = place(gateway, serial);
        let kept = [&self.young, &self.old].into_iter().filter_map(|it| it.bits.get(&word));
        kept.chain((self.newest.0 == word).then_some(&self.newest.1)).any(|bits| bits & bit != 0)
    }

    /// For a copy that could not claim its key, which has this fate.
    pub fn note_duplicate(&mut self, routed: &Routed, fate: Fate) {
        if let (Fate::Committed { .. } | Fate::Ran { .. }, Some(attempt)) = (fate, routed.attempt) {
            let duplicate = (routed.gateway, name_of(&routed.entry), attempt.serial);
            self.duplicates.push(duplicate);
            self.waiting.extend(matches!(fate, Fate::Committed { .. }).then_some(duplicate));
        }
    }

    /// Call it once the block's messages have run. A duplicate whose key has left the queue gets a second notice now.
    pub fn seal(&mut self, height: Height, now: UnixMillis, is_queued: impl Fn(OrderRef) -> bool) {
        self.duplicates.clear();
        self.duplicates.extend(self.waiting.extract_if(.., |&mut (_, name, _)| !is_queued(name)));
        if self.young.began.is_none_or(|(_, time)| now > time + KEPT_MS) {
            self.turn_to(self.newest.0);
            mem::swap(&mut self.young, &mut self.old);
            self.young.bits.clear();
            self.young.began = Some((height, now));
        }
    }
}

impl Engine {
    /// The attempts that found their keys taken, each with its serial, and have been given a notice since the last call. Those
    /// that are not taken before the next seal are dropped.
    pub fn take_duplicates(&mut self) -> impl Iterator<Item = (GatewayId, OrderRef, u32)> {
        self.queues.claimants.duplicates.drain(..)
    }

    /// Sorts a gateway's attempts by whether they have claimed their keys. One whose key is still free is left out.
    pub fn trace(&self, gateway: GatewayId, mut attempts: Vec<Trace>) -> Traced {
        let claimants = &self.queues.claimants;
        let claimed = attempts.extract_if(.., |it| claimants.has_claimed(gateway, it.1)).collect();
        attempts.retain(|(name, _)| self.fate(name.sender, name.key) != Fate::Unseen);
        let since = claimants.old.began.or(claimants.young.began).map(|(height, _)| height);
        Traced { claimed, others: attempts, since }
    }
}
