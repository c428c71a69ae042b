//! Which copy of a key is told that it ran. Every other's outcome is marked `duplicate`.
//!
//! It is the copy with the attempt that claimed the key, and every executor knows which that was. As a rule nobody asks: a notice
//! is of this gateway's claim, unless the executor has just named a duplicate of its key. A look-up may find anyone's claim, so
//! the copy's attempts are traced along with it. So they are if a notice leaves a choice of copies.
//!
//! An executor that has only just loaded a snapshot cannot tell. The copy is then in doubt, and a retry gets the outcome, marked.

use tidewater_types::block::OrderRef;
use tidewater_types::client::Verdict;
use tidewater_types::peer::{Trace, Traced};
use tidewater_types::{Height, Key, NodeId, Outcome, SenderId, UnixMillis};

use super::answered::Answered;
use super::{Copies, Word};
use crate::Map;
use crate::pending::{Claim, Copy, Pending, Ticket};

pub struct Marks {
    pub answered: Answered,
    /// The keys of which each executor's next notices may be a duplicate's.
    contested: Map<(NodeId, SenderId, Key), ()>,
    /// The time of the newest key of a copy that was dropped in doubt. Its attempts are forgotten, and may yet get notices.
    dropped: UnixMillis,
}

/// What the earlier copies of one key were told of one outcome.
pub struct Round {
    height: Height,
    is_uncontested: bool,
    /// No later copy can be the one that ran.
    is_taken: bool,
    is_waiting: bool,
    /// A copy that may have run was left in doubt, and may yet get a notice.
    has_dropped_one: bool,
}

impl Marks {
    pub fn new(pending: &Pending) -> Self {
        let contested = Map::with_hasher(pending.hasher.clone());
        Self { answered: Answered::new(&pending.hasher), contested, dropped: 0 }
    }

    pub fn note_dropped(&mut self, copy: &Copy) {
        self.dropped = self.dropped.max(copy.entry.key.created().min(copy.arrived_time));
    }

    /// For a copy that comes now: the newest block that cannot run it, and what is known of its claim.
    #[inline]
    pub fn of_new_copy(&mut self, sender: SenderId, key: Key, published: Height) -> (Height, Claim) {
        let after = self.answered.block_of(sender, key).map_or(published, |block| block.max(published));
        (after, if key.created() <= self.dropped { Claim::Rivalled } else { Claim::Open })
    }

    /// This executor's notices have come.
    pub fn forget_contested(&mut self, executor: NodeId) {
        if !self.contested.is_empty() {
            self.contested.retain(|&(node, ..), ()| node != executor);
        }
    }
}

#[inline]
fn may_have_run(copy: &Copy, height: Height) -> bool {
    height > copy.after && copy.may_run() && !copy.has_lost()
}

impl Round {
    /// What the next copy is told. `None` if that takes a trace.
    #[inline]
    pub fn verdict(&mut self, copy: &mut Copy, outcome: Outcome) -> Option<Verdict> {
        let duplicate = match copy.claim {
            _ if !may_have_run(copy, self.height) => true,
            Claim::Won => false,
            _ if self.is_taken => true,
            Claim::Open if self.is_uncontested => false,
            Claim::Untraceable if !self.is_waiting => {
                self.has_dropped_one = true;
                return Some(Verdict::InDoubt);
            }
            Claim::Open | Claim::Rivalled | Claim::Untraceable => {
                if self.has_dropped_one && copy.claim == Claim::Open {
                    copy.claim = Claim::Rivalled;
                }
                self.is_waiting = true;
                return None;
            }
        };
        self.is_taken |= !duplicate;
        Some(Verdict::Outcome { outcome, duplicate })
    }
}

impl Copies {
    /// For the copies of one key, which ran in this block.
    #[inline]
    pub(super) fn round(
        &mut self,
        from: Word,
        (sender, key): (SenderId, Key),
        height: Height,
        tickets: &[Ticket],
    ) -> Round {
        let contested = &self.marks.contested;
        let is_contested = !contested.is_empty() && contested.contains_key(&(from.node, sender, key));
        let (mut candidates, mut is_taken) = (0, false);
        for &ticket in tickets.iter().filter(|_| tickets.len() > 1) {
            let copy = self.pending.get(ticket).expect("the caller found it");
            candidates += usize::from(may_have_run(copy, height));
            is_taken |= copy.claim == Claim::Won;
        }
        Round {
            height,
            is_uncontested: from.of_own_copy && !is_contested && candidates < 2,
            is_taken,
            is_waiting: false,
            has_dropped_one: false,
        }
    }

    /// The engine passed over these attempts, since others had their keys. Their notices come next.
    pub fn found_taken(&mut self, executor: NodeId, attempts: &[Trace]) {
        self.marks.forget_contested(executor);
        self.marks.contested.extend(attempts.iter().map(|(name, _)| ((executor, name.sender, name.key), ())));
        self.each_copy(attempts, |copy, serial| copy.hedges.note_lost(serial));
    }

    pub fn traced(&mut self, Traced { claimed, others, since }: Traced) {
        self.each_copy(&claimed, |copy, _| copy.claim = Claim::Won);
        self.each_copy(&others, |copy, serial| match copy.claim {
            _ if since.is_some_and(|since| since <= copy.after) => copy.hedges.note_lost(serial),
            Claim::Won => {}
            _ => copy.claim = Claim::Untraceable,
        });
    }

    fn each_copy(&mut self, attempts: &[Trace], mut note: impl FnMut(&mut Copy, u32)) {
        for &(OrderRef { sender, key }, serial) in attempts {
            for ticket in self.pending.of_key(sender, key).collect::<Vec<_>>() {
                let copy = self.pending.get(ticket).expect("just found");
                if copy.may_run() && copy.serials().any(|it| it == serial) {
                    note(copy, serial);
                }
            }
        }
    }
}
