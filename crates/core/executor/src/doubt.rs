//! Brings the replicas to one version of a block that its input does not decide.
//!
//! Under rules 2 a grant's cost could depend on tombstones, and release 4d97630 stored a block's header only with its
//! next snapshot. So after an upgrade some replicas hold such a block, and the others must run it again. One of those
//! stops at the block, and asks the rest:
//!
//! - If any has the header, it makes that block. Failing that, it takes a snapshot from one that is past the block.
//! - Otherwise they guess, and bill each grant for the most tombstones that any of their replays has met. They wait
//!   [`PATIENCE_US`] for replicas that have not come to the block, and guess only if a quorum answers.
//!
//! They take turns to guess, so the first does, and the others get its header. The turns start again whenever another
//! set of replicas answers.

use std::collections::BTreeMap;

use tidewater_types::block::BlockHeader;
use tidewater_types::peer::{HeaderOffer, ToExecutor};
use tidewater_types::{Height, Micros, NodeId, QUORUM, REPLICAS, ReplicaId};

use crate::feed::Context;

const ASK_EVERY_US: Micros = 50_000;
/// Beyond a few round trips. An answer counts for two turns.
const TURN_US: Micros = 300_000;
const PATIENCE_US: Micros = 10_000_000;

pub enum Verdict {
    Known(BlockHeader),
    /// It is this replica's turn to go by [`Doubt::guess`].
    Guess,
}

struct Inquiry {
    height: Height,
    /// The steps to add to each doubtful cost.
    guess: Vec<u64>,
    /// Each peer's last answer, and when it came.
    answers: BTreeMap<NodeId, (HeaderOffer, Micros)>,
    /// Who answers, whether it guesses too, and since when that has been so.
    present: (Vec<(NodeId, bool)>, Micros),
    ask_us: Micros,
    /// A peer's header that no cost gave.
    missed: Option<BlockHeader>,
}

pub struct Doubt {
    me: ReplicaId,
    turn_us: Micros,
    /// Nobody holds a block that follows a guess, so it is spent only once.
    patience_us: Micros,
    inquiry: Option<Inquiry>,
}

impl Doubt {
    pub fn new(me: ReplicaId, round_trip_us: Micros) -> Self {
        Self { me, turn_us: TURN_US + 4 * round_trip_us, patience_us: PATIENCE_US, inquiry: None }
    }

    /// Starts to ask about a block, for which this replica's own replay suggests `guess`.
    pub fn open(&mut self, height: Height, guess: Vec<u64>) {
        tracing::info!(height = height.0, "asking the other replicas what a block billed for a grant");
        let (answers, present) = Default::default();
        self.inquiry = Some(Inquiry { height, guess, answers, present, ask_us: 0, missed: None });
    }

    pub fn close(&mut self) {
        self.inquiry = None;
    }

    /// The block that is being asked about, and the guess so far.
    pub fn guess(&self) -> Option<(Height, &[u64])> {
        self.inquiry.as_ref().map(|inquiry| (inquiry.height, &inquiry.guess[..]))
    }

    pub fn hear(&mut self, from: NodeId, height: Height, offer: HeaderOffer, now_us: Micros) {
        let Some(inquiry) = self.inquiry.as_mut().filter(|it| it.height == height) else { return };
        if let HeaderOffer::Guess(theirs) = &offer {
            inquiry.guess.iter_mut().zip(theirs).for_each(|(own, &theirs)| *own = theirs.max(*own));
        }
        inquiry.answers.insert(from, (offer, now_us));
    }

    /// Whether a peer is past the block, and no header has been of use.
    pub fn needs_snapshot(&self) -> bool {
        self.inquiry.as_ref().is_some_and(|inquiry| {
            inquiry.missed.is_some() || inquiry.answers.values().any(|(it, _)| *it == HeaderOffer::Passed)
        })
    }

    /// Asks again if that is due. The caller tries a verdict, and closes the inquiry if it fits.
    pub fn poll(&mut self, context: &mut Context) -> Option<Verdict> {
        let (inquiry, now_us) = (self.inquiry.as_mut()?, context.now_us);
        if now_us >= inquiry.ask_us {
            inquiry.ask_us = now_us + ASK_EVERY_US;
            let peers = context.links.iter().copied().filter(|peer| matches!(peer, NodeId::Executor(_)));
            context.out.multicast(peers, ToExecutor::NeedHeader(inquiry.height));
        }
        for (offer, _) in inquiry.answers.values() {
            if let HeaderOffer::Sealed(header) = *offer
                && inquiry.missed.is_none()
            {
                inquiry.missed = Some(header);
                return Some(Verdict::Known(header));
            }
        }
        // A peer that has the block is waited for, even if it falls silent.
        let is_held = |offer: &HeaderOffer| matches!(offer, HeaderOffer::Sealed(_) | HeaderOffer::Passed);
        if inquiry.answers.values().any(|(offer, _)| is_held(offer)) {
            return None;
        }
        let present: Vec<_> = (inquiry.answers.iter())
            .filter(|(_, (_, heard_us))| now_us < heard_us + 2 * self.turn_us)
            .map(|(&peer, (offer, _))| (peer, *offer != HeaderOffer::Behind))
            .collect();
        if present != inquiry.present.0 {
            inquiry.present = (present, now_us);
        }
        let (present, since_us) = &inquiry.present;
        let all_guess = present.iter().filter(|(_, guesses)| *guesses).count() + 1 == REPLICAS;
        let wait_us =
            (u64::from(self.me.0) + 1) * self.turn_us + if all_guess { 0 } else { self.patience_us };
        if present.len() + 1 < QUORUM || now_us < since_us + wait_us {
            return None;
        }
        tracing::warn!(height = inquiry.height.0, "no replica stored this block: guessing what a grant cost");
        self.patience_us = 0;
        Some(Verdict::Guess)
    }
}
