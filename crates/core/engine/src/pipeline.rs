//! Loads what the coming items will touch, so that their cache misses overlap.
//!
//! An item touches several cache lines, each found through the one before. A group of items passes through one stage
//! for each of those steps, and then runs. That may move what was found, so a slot is only ever a guess. Nothing here
//! changes any result.
//!
//! To *prefetch* a line is to ask for it, and to *fetch* it is to read it. AMD's processors drop a third of the prefetches in a long
//! loop. So a line that is nearly always missing, and that no later stage reads, is also fetched, in a loop so short that those
//! misses overlap too (`journal/dropped-prefetches.md`).

use crate::limits::sized;

pub const STAGES: usize = 4;
/// The items in a group. A miss costs about 24 ns among 8, and 6 among so many.
const GROUP: usize = sized(64, 5);

/// An item whose work touches the state `S`.
pub trait Prefetch<S> {
    /// What one stage leaves for the next.
    type Notes: Copy + Default;

    fn prefetch(&self, state: &S, stage: usize, notes: &mut Self::Notes);
}

/// Calls `run` with each item, its place and its notes, in turn.
#[inline(always)]
pub fn pipeline<S, T: Prefetch<S>>(
    state: &mut S,
    items: &[T],
    mut run: impl FnMut(&mut S, usize, &T, &T::Notes),
) {
    let mut notes = [T::Notes::default(); GROUP];
    for (number, group) in items.chunks(GROUP).enumerate() {
        stage::<0, S, T>(state, group, &mut notes);
        stage::<1, S, T>(state, group, &mut notes);
        stage::<2, S, T>(state, group, &mut notes);
        stage::<3, S, T>(state, group, &mut notes);
        for (at, (item, notes)) in group.iter().zip(&notes).enumerate() {
            run(state, number * GROUP + at, item, notes);
        }
    }
}

#[inline(always)]
fn stage<const N: usize, S, T: Prefetch<S>>(state: &S, group: &[T], notes: &mut [T::Notes; GROUP]) {
    for (item, notes) in group.iter().zip(notes) {
        item.prefetch(state, N, notes);
    }
}
