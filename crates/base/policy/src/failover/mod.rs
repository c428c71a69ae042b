//! When to leave a peer. There is one rule: judge it by the progress that it delivers, against the other
//! choices, never by what it says of itself or by a fixed time. When all are slow, be slow.
//!
//! | part | answers |
//! |---|---|
//! | [`UsualWait`] | How long is too long, given what has been delivered lately? |
//! | [`outdoes`] | Is the other choice better by enough to be worth a move? |
//! | [`Race`] | Peers all report the same heights. How far behind the first is each? |
//! | [`Probation`] | When may a peer that was left be tried again? |
//! | [`CopyBudget`] | May this message be sent a second way too? |
//! | [`Peers`] | Which of several nodes is in use, and when is a better one gone back to? |
//! | [`Executors`] | All of that for a gateway or a follower, and the nodes that report blocks to it |
//! | [`Pair`] | All of that for a client and its two gateways |
//! | [`Unanswered`] | Which of a client's messages goes to its other gateway now? |

mod executors;
mod pair;
mod peers;
mod unanswered;

use std::collections::VecDeque;

pub use executors::Executors;
pub use pair::{Line, Pair, Pong, Step};
pub use peers::{Change, Failure, Peers};
pub use unanswered::{Unanswered, is_cancel};

use tidewater_types::{Height, Micros};

/// Differences of less than this are noise: a thread wakes that late now and then.
const NOISE_US: Micros = 8_000;
/// A peer limps once it has been outdone for this long. A burst or a stall is over sooner.
pub const LIMP_US: Micros = 1_000_000;
/// No wait grows beyond this, which is half of a key's life.
pub const LONGEST_WAIT_US: Micros = 5_000_000;

/// Whether a peer that delivers after `wait_us` is clearly better than one that takes `other_us`.
pub fn outdoes(wait_us: Micros, other_us: Micros) -> bool {
    wait_us + wait_us / 4 + NOISE_US < other_us
}

/// A moving average of how long a peer takes to deliver, and the patience that follows from it.
#[derive(Clone, Copy, Debug)]
pub struct UsualWait {
    usual_us: Option<Micros>,
    first_guess_us: Micros,
    least_patience_us: Micros,
    /// Patience beyond what the average gives, after giving up has not helped.
    backed_off_us: Micros,
}

impl UsualWait {
    pub fn new(first_guess_us: Micros, least_patience_us: Micros) -> Self {
        Self { usual_us: None, first_guess_us, least_patience_us, backed_off_us: 0 }
    }

    /// One outage must not pass for the usual, so a wait counts as twice the patience at most.
    pub fn observe(&mut self, wait_us: Micros) {
        let wait_us = wait_us.min(2 * self.patience_us());
        self.usual_us = Some((7 * self.usual_us.unwrap_or(self.first_guess_us.min(wait_us)) + wait_us) / 8);
        self.backed_off_us = self.backed_off_us.min(2 * wait_us);
    }

    pub fn usual_us(&self) -> Micros {
        self.usual_us.unwrap_or(self.first_guess_us)
    }

    /// Twice the usual wait.
    pub fn patience_us(&self) -> Micros {
        (2 * self.usual_us()).max(self.backed_off_us).min(LONGEST_WAIT_US).max(self.least_patience_us)
    }

    /// A peer was given up on. The next gets twice as long, until one delivers sooner: all may be slow.
    pub fn back_off(&mut self) {
        self.backed_off_us = 2 * self.patience_us();
    }
}

/// When each recent height was first heard of, from any peer.
#[derive(Debug, Default)]
pub struct Race(VecDeque<(Height, Micros)>);

impl Race {
    const KEPT: usize = 1024;

    pub fn heard(&mut self, now_us: Micros, height: Height) {
        if self.0.back().is_none_or(|&(newest, _)| newest < height) {
            self.0.drain(..usize::from(self.0.len() == Self::KEPT));
            self.0.push_back((height, now_us));
        }
    }

    /// How long some peer has had a block that one at `height` lacks.
    pub fn lag_us(&self, now_us: Micros, height: Height) -> Micros {
        let next = self.0.get(self.0.partition_point(|&(heard, _)| heard <= height));
        next.map_or(0, |&(_, at_us)| now_us.saturating_sub(at_us))
    }

    /// This process did not run for a while, so nobody fell behind in that time.
    pub fn excuse(&mut self, gap_us: Micros) {
        self.0.iter_mut().for_each(|(_, at_us)| *at_us += gap_us);
    }
}

/// How long a peer that failed stays unused. Each relapse doubles it, so that one which fails now and
/// then costs less and less.
#[derive(Clone, Copy, Debug, Default)]
pub struct Probation {
    span_us: Micros,
    until_us: Micros,
}

impl Probation {
    pub const FIRST_US: Micros = 1_000_000;
    const LONGEST_US: Micros = 32_000_000;

    pub fn begin(&mut self, now_us: Micros) {
        if self.is_over(now_us) {
            let relapsed = now_us < self.until_us + 4 * self.span_us;
            self.span_us = if relapsed { Self::LONGEST_US.min(2 * self.span_us) } else { Self::FIRST_US };
        }
        self.until_us = now_us + self.span_us;
    }

    pub fn is_over(&self, now_us: Micros) -> bool {
        now_us >= self.until_us
    }

    pub fn until_us(&self) -> Micros {
        self.until_us
    }
}

/// Holds second copies to a share of the first, so that slowness never becomes a retry storm. It counts messages or bytes.
#[derive(Clone, Copy, Debug)]
pub struct CopyBudget {
    /// In first copies.
    saved: i64,
    most: i64,
    firsts_per_copy: i64,
}

impl CopyBudget {
    /// One message for every 32. It begins with `saved_copies`, and can save up `most_copies`.
    pub fn new(saved_copies: u32, most_copies: u32) -> Self {
        Self::one_in(32, saved_copies, most_copies)
    }

    pub fn one_in(firsts_per_copy: i64, saved_copies: u32, most_copies: u32) -> Self {
        let [saved, most] = [saved_copies, most_copies].map(|copies| i64::from(copies) * firsts_per_copy);
        Self { saved, most, firsts_per_copy }
    }

    #[inline]
    pub fn earn(&mut self, firsts: u32) {
        self.saved = (self.saved + i64::from(firsts)).min(self.most);
    }

    pub fn is_open(&self) -> bool {
        self.saved >= self.firsts_per_copy
    }

    /// For copies whose size is known only once they come. A debt is paid off before the budget opens again.
    pub fn spend(&mut self, copies: u32) {
        self.saved -= i64::from(copies) * self.firsts_per_copy;
    }

    pub fn take(&mut self) -> bool {
        let is_open = self.is_open();
        self.spend(is_open.into());
        is_open
    }
}
