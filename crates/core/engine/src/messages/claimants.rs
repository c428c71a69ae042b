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
use crate::store::pair;

/// A claim is kept until its gateway has given up on the copy.
const KEPT_MS: u64 = ANSWER_TIMEOUT_US / 1_000 + 1_000;

/// With so many serials to a page, the map of pages stays in the cache.
const WORDS_PER_PAGE: usize = 32;

/// A gateway, and the number of a page of its serials.
type PageId = u64;

#[derive(Default)]
struct Generation {
    places: HashMap<PageId, usize>,
    pages: Vec<[u64; WORDS_PER_PAGE]>,
    /// It began at the seal of this block.
    began: Option<(Height, UnixMillis)>,
}

#[derive(Default)]
pub struct Claimants {
    /// The page of the last claim, and its place in `young`.
    last: Option<(PageId, usize)>,
    young: Generation,
    old: Generation,
    /// See [`Engine::take_duplicates`].
    duplicates: Vec<(GatewayId, OrderRef, u32)>,
    /// The duplicates whose keys wait for a seal.
    waiting: Vec<(GatewayId, OrderRef, u32)>,
}

/// A page, a word in it, and a bit in that.
#[inline(always)]
fn place(gateway: GatewayId, serial: u32) -> (PageId, usize, u64) {
    let word = (serial / u64::BITS) as usize;
    (pair(gateway.0.into(), (word / WORDS_PER_PAGE) as u32), word % WORDS_PER_PAGE, 1 << (serial % u64::BITS))
}

impl Claimants {
    #[inline(always)]
    pub fn note_claim(&mut self, gateway: GatewayId, attempt: Option<Attempt>) {
        let Some((page, word, bit)) = attempt.map(|it| place(gateway, it.serial)) else { return };
        let at = match self.last {
            Some((last, at)) if last == page => at,
            _ => self.turn_to(page),
        };
        self.young.pages[at][word] |= bit;
    }

    #[inline(never)]
    fn turn_to(&mut self, page: PageId) -> usize {
        let Generation { places, pages, .. } = &mut self.young;
        let at = *places.entry(page).or_insert_with(|| {
            pages.push([0; _]);
            pages.len() - 1
        });
        self.last = Some((page, at));
        at
    }

    fn has_claimed(&self, gateway: GatewayId, serial: u32) -> bool {
        let (page, word, bit) = place(gateway, serial);
        let has_it = |it: &Generation| it.places.get(&page).is_some_and(|&at| it.pages[at][word] & bit != 0);
        has_it(&self.young) || has_it(&self.old)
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
            mem::swap(&mut self.young, &mut self.old);
            self.young.places.clear();
            self.young.pages.clear();
            (self.young.began, self.last) = (Some((height, now)), None);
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
