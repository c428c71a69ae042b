//! Loads what the coming messages will touch, while earlier ones run.
//!
//! A message touches several cache lines, each found through the one before. It passes through one stage
//! for each of those steps, in a group whose misses overlap with one another and with the work of other
//! groups. The state changes between stages, so a slot is only ever a guess. Nothing here changes any result.

use std::ops::Range;

pub const STAGES: usize = 4;
/// The messages in a group.
pub const GAP: usize = 8;

/// Enough for the groups in all stages and the one that runs, and a power of two.
const NOTES: usize = ((STAGES + 1) * GAP).next_power_of_two();

/// The places of the items that reach `stage` at this step.
#[inline(always)]
fn group<T>(items: &[T], step: usize, stage: usize) -> Range<usize> {
    let end = |steps: usize| items.len().min(steps.saturating_sub(stage) * GAP);
    end(step)..end(step + 1)
}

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
    let mut notes = [T::Notes::default(); NOTES];
    for step in 0..items.len().div_ceil(GAP) + STAGES {
        stage::<0, S, T>(state, items, step, &mut notes);
        stage::<1, S, T>(state, items, step, &mut notes);
        stage::<2, S, T>(state, items, step, &mut notes);
        stage::<3, S, T>(state, items, step, &mut notes);
        for at in group(items, step, STAGES) {
            run(state, at, &items[at], &notes[at % NOTES]);
        }
    }
}

#[inline(always)]
fn stage<const N: usize, S, T: Prefetch<S>>(
    state: &S,
    items: &[T],
    step: usize,
    notes: &mut [T::Notes; NOTES],
) {
    for at in group(items, step, N) {
        items[at].prefetch(state, N, &mut notes[at % NOTES]);
    }
}
