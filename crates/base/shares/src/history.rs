//! How things stood when a copy arrived, for one that the venue has kept waiting.
//!
//! Copies that come together after a stall were not sent so. So they have a *credit*: what their holder would have been
//! paid while they waited. That can be used only once, so a path that is always slow gains nothing.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::Class;

use crate::Amount;
use crate::counts::{SLICE_MS, SLICES};

/// Nothing is known of earlier times.
pub const MEMORY_MS: u64 = (SLICES as u64 - 1) * SLICE_MS;
const STEP_MS: u64 = 10;
/// Clients learn of a lower capacity up to so many slices after the engine.
const NOTICE_SLICES: usize = 2;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct History {
    /// [`Figures::paid`](crate::Figures::paid) of each class at rising times, of which the last is the last payment's.
    paid: VecDeque<(u64, [Amount; 4])>,
    slice: u64,
    /// The greatest capacity since so many slices before that one.
    capacities_per_ms: [Amount; SLICES + NOTICE_SLICES],
    /// By class: the last question to [`Self::paid_since_again`], and its answer, until the next payment.
    #[borsh(skip)]
    asked: [Option<(u64, Amount)>; 4],
}

impl History {
    /// Of a venue that has been idle.
    pub fn new(now_ms: u64, capacity_per_ms: Amount) -> Self {
        let span_ms = MEMORY_MS.min(now_ms);
        Self {
            paid: [(now_ms - span_ms, [-capacity_per_ms * span_ms as i64; 4]), (now_ms, [0; 4])].into(),
            slice: now_ms / SLICE_MS,
            capacities_per_ms: [capacity_per_ms; _],
            asked: [None; 4],
        }
    }

    pub fn note_capacity(&mut self, now_ms: u64, before_per_ms: Amount, per_ms: Amount) {
        let (all, slice) = (&mut self.capacities_per_ms, now_ms / SLICE_MS);
        let gone = (slice - std::mem::replace(&mut self.slice, slice)).min(all.len() as u64) as usize;
        all.rotate_right(gone);
        all[..gone].fill(before_per_ms);
        all.iter_mut().for_each(|most| *most = per_ms.max(*most));
    }

    /// The greatest that a client could have counted on at that time.
    #[inline]
    pub fn capacity_per_ms(&self, at_ms: u64) -> Amount {
        let back = self.slice.saturating_sub(at_ms / SLICE_MS).min(SLICES as u64 - 1);
        self.capacities_per_ms[back as usize + NOTICE_SLICES]
    }

    pub fn note_payment(&mut self, now_ms: u64, paid: [Amount; 4]) {
        if let [.., (before_ms, _), (last_ms, _)] = [self.paid[self.paid.len() - 2], self.last()]
            && last_ms - before_ms < STEP_MS
        {
            self.paid.pop_back();
        }
        self.paid.push_back((now_ms, paid));
        self.asked = [None; 4];
        while now_ms - self.paid[1].0 > MEMORY_MS {
            self.paid.pop_front();
        }
    }

    fn last(&self) -> (u64, [Amount; 4]) {
        self.paid[self.paid.len() - 1]
    }

    pub fn paid_until_ms(&self) -> u64 {
        self.last().0
    }

    /// A backlog's copies come in long runs of one age, and each would search the payments.
    #[inline]
    pub fn paid_since_again(&mut self, class: Class, at_ms: u64) -> Amount {
        let known = self.asked[class as usize].filter(|&(asked_ms, _)| asked_ms == at_ms);
        let paid = known.map_or_else(|| self.paid_since(class, at_ms), |(_, paid)| paid);
        self.asked[class as usize] = Some((at_ms, paid));
        paid
    }

    pub fn paid_since(&self, class: Class, at_ms: u64) -> Amount {
        let point = |place: usize| {
            let (at_ms, paid) = self.paid[place.min(self.paid.len() - 1)];
            (at_ms, self.last().1[class as usize].wrapping_sub(paid[class as usize]))
        };
        let next = self.paid.partition_point(|&(its_ms, _)| its_ms <= at_ms);
        let ((from_ms, more), (to_ms, less)) = (point(next.saturating_sub(1)), point(next));
        // No payment is for longer than the memory.
        let span_ms = (to_ms - from_ms).clamp(1, MEMORY_MS);
        less + (more - less) / span_ms as i64 * to_ms.saturating_sub(at_ms).min(span_ms) as i64
    }
}
