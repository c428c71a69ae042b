//! Remembers that a log lacks records which its node may have vouched for.
//!
//! Only one start finds a log empty or damaged. What that start writes makes it look whole, so it first leaves a mark, which
//! stays until the node has caught up.

use tidewater_types::disk::{Disk, Ticket};

/// An empty file beside the segments.
pub const DISTRUST_MARK: &str = "not-caught-up";
/// A rename is synced, and a removal is not.
const LIFTED_MARK: &str = "not-caught-up.partial";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Distrust {
    None,
    Marked,
    Lifting(Ticket),
}

impl Distrust {
    /// The mark is on `disk` before anything that is requested later.
    pub(crate) fn mark(&mut self, disk: &mut dyn Disk) {
        if std::mem::replace(self, Self::Marked) != Self::Marked {
            disk.put(DISTRUST_MARK, Box::new(|_| Ok(())));
        }
    }

    pub(crate) fn lift(&mut self, disk: &mut dyn Disk) {
        *self = Self::Lifting(disk.rename(DISTRUST_MARK, LIFTED_MARK));
        disk.remove(LIFTED_MARK);
    }

    pub(crate) fn follow(&mut self, completed: Ticket) {
        if matches!(*self, Self::Lifting(ticket) if ticket <= completed) {
            *self = Self::None;
        }
    }
}
