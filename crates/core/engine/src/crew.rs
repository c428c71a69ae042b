//! How the engine shares work with other threads, which it neither starts nor wakes itself.
//!
//! Each piece of work borrows its own tables and takes its input in order. So it makes no difference which thread does
//! it, or whether any other ever comes.

use std::hint::spin_loop;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};

use arrayvec::ArrayVec;

use crate::limits::sized;

/// The most entries in a piece, which is two grains at most.
pub const MOST_IN_PIECE: usize = 256;
/// A list with at most an item for each of them. It is on the stack, and so stays in the nearest cache.
pub type PerEntry<T> = ArrayVec<T, MOST_IN_PIECE>;

/// To wake a thread costs as much as a piece does, so fewer pieces than this are not shared.
const LEAST_PIECES_SHARED: usize = 3;
/// A follower that is so many pieces behind is taken over by a thread that is idle, though its tables are in another's cache.
const MOST_PIECES_BEHIND: usize = 3;

/// Threads that are lent to an engine.
pub trait Helpers: Send + Sync {
    /// How many are to be had now.
    fn count(&self) -> usize;

    /// Says whether commits are waiting for the engine.
    fn set_behind(&self, _is_behind: bool) {}

    /// Says that work is about to come.
    fn rouse(&self) {}

    /// Runs `lead` on this thread. Until it returns, each helper may call `help` with its number, as often as it likes.
    fn beside(&self, help: &(dyn Fn(usize) + Sync), lead: &mut dyn FnMut());
}

/// Takes the pieces that a lead hands out, in their order.
pub type Follower<'a, Piece> = &'a mut (dyn FnMut(&Piece) + Send);

/// An engine's helpers, and how it cuts work up for them. It is a local choice, and changes no result.
#[derive(Clone)]
pub struct Crew {
    helpers: Option<Arc<dyn Helpers>>,
    grain: usize,
}

impl Default for Crew {
    fn default() -> Self {
        Self { helpers: None, grain: sized(64, 3) }
    }
}

/// On a cache line of its own, since its neighbours are another thread's.
#[repr(align(128))]
struct Apart<T>(T);

impl Crew {
    /// The engine has work for no more helpers than this.
    pub const MOST_HELPERS: usize = 4;

    pub fn of(helpers: Arc<dyn Helpers>) -> Self {
        Self { helpers: Some(helpers), ..Self::default() }
    }

    /// With so many entries to the smallest piece. A test makes pieces tiny, so that small commits are shared too.
    pub fn with_grain(self, entries: usize) -> Self {
        Self { grain: entries.clamp(1, MOST_IN_PIECE / 2), ..self }
    }

    /// Says whether commits are waiting for the engine. Helpers cost more than they save, and may stay away until some are.
    pub fn set_behind(&self, is_behind: bool) {
        self.helpers.iter().for_each(|helpers| helpers.set_behind(is_behind));
    }

    /// That are to be had now, with the engine's own.
    pub fn threads(&self) -> usize {
        1 + self.helpers.as_ref().map_or(0, |helpers| helpers.count())
    }

    pub(crate) fn grain(&self) -> usize {
        self.grain
    }

    fn helpers_for(&self, pieces: usize) -> Option<&dyn Helpers> {
        self.helpers.as_deref().filter(|helpers| pieces >= LEAST_PIECES_SHARED && helpers.count() > 0)
    }

    /// Says that so many pieces are about to come.
    pub(crate) fn expect(&self, pieces: usize) {
        self.helpers_for(pieces).inspect(|helpers| helpers.rouse());
    }

    /// Does the pieces in any order.
    pub(crate) fn each<Piece: Send>(
        &self,
        pieces: impl ExactSizeIterator<Item = Piece>,
        work: impl Fn(Piece) + Sync,
    ) {
        let Some(helpers) = self.helpers_for(pieces.len()) else { return pieces.for_each(work) };
        let pieces = Vec::from_iter(pieces.map(|piece| Apart(Mutex::new(Some(piece)))));
        let next = Apart(AtomicUsize::new(0));
        let help = |_| {
            while next.0.load(Relaxed) < pieces.len()
                && let Some(Apart(piece)) = pieces.get(next.0.fetch_add(1, Relaxed))
            {
                work(piece.lock().ok().and_then(|mut it| it.take()).expect("each number is drawn once"));
            }
        };
        helpers.beside(&help, &mut || help(0));
    }

    /// Runs `lead`, which hands out up to `most` pieces. It gets back any that is done with at once, to use
    /// again. Returns once every follower has taken them all.
    pub(crate) fn relay<Piece: Send + Sync, const N: usize>(
        &self,
        most: usize,
        mut followers: [Follower<Piece>; N],
        mut lead: impl FnMut(&mut dyn FnMut(Piece) -> Option<Piece>),
    ) {
        let Some(helpers) = self.helpers_for(most) else {
            return lead(&mut |piece| {
                followers.iter_mut().for_each(|follow| follow(&piece));
                Some(piece)
            });
        };
        let relay = Relay {
            pieces: (0..most).map(|_| Apart(OnceLock::new())).collect(),
            followers: followers.map(|it| (Apart(AtomicUsize::new(0)), Apart(Mutex::new(it)))),
            is_closed: Apart(AtomicBool::new(false)),
            helpers: helpers.count().max(1),
        };
        helpers.beside(&|helper| relay.help(helper), &mut || {
            let mut places = relay.pieces.iter();
            lead(&mut |piece| places.next().expect("the lead said how many").0.set(piece).err());
            relay.finish();
        });
    }
}

/// How many pieces a follower has taken, and the follower.
type Progress<'a, Piece> = (Apart<AtomicUsize>, Apart<Mutex<Follower<'a, Piece>>>);

struct Relay<'a, Piece, const N: usize> {
    pieces: Vec<Apart<OnceLock<Piece>>>,
    followers: [Progress<'a, Piece>; N],
    /// The lead has handed out its last piece.
    is_closed: Apart<AtomicBool>,
    helpers: usize,
}

impl<Piece, const N: usize> Relay<'_, Piece, N> {
    /// The piece so far beyond the follower's next, if it has been handed out.
    fn waiting(&self, follower: usize, beyond: usize) -> Option<&Piece> {
        let (Apart(taken), _) = &self.followers[follower];
        self.pieces.get(taken.load(Relaxed) + beyond)?.0.get()
    }

    /// Gives the follower a piece, if more than `spared` wait for it and no other thread has it.
    fn step(&self, follower: usize, spared: usize) -> bool {
        let (Apart(taken), Apart(follow)) = &self.followers[follower];
        if self.waiting(follower, spared).is_some()
            && let Ok(mut follow) = follow.try_lock()
            && let Some(piece) = self.waiting(follower, 0)
        {
            follow(piece);
            taken.fetch_add(1, Relaxed);
            return true;
        }
        false
    }

    fn help(&self, helper: usize) {
        let own = (helper..N).step_by(self.helpers).filter(|&follower| self.step(follower, 0)).count();
        let spared = if self.is_closed.0.load(Relaxed) { 0 } else { MOST_PIECES_BEHIND };
        if own == 0 && !(0..N).rev().any(|follower| self.step(follower, spared)) {
            spin_loop();
        }
    }

    fn finish(&self) {
        self.is_closed.0.store(true, Relaxed);
        while (0..N).any(|follower| self.waiting(follower, 0).is_some()) {
            assert!(!self.followers.iter().any(|(_, it)| it.0.is_poisoned()), "a follower has panicked");
            for follower in (0..N).rev() {
                while self.step(follower, 0) {}
            }
            spin_loop();
        }
    }
}
