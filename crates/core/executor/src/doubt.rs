//! Brings the replicas to one version of a block that its input does not decide.
//!
//! Under rules 2 a grant's cost could depend on tombstones, and release 4d97630 stored a block's header only with its
//! next snapshot. So after an upgrade some replicas hold such a block, and the others must run it again. One of those
//! stops at the block, and asks the rest:
//!
//! - If any has the header, it makes that block. Failing that, it takes a snapshot from one that is past the block.
//! - Otherwise they pool what they know in a [`Guess`], and it goes by that once all six others have offered the same.
//!
//! Any one replica may be the only holder, so none is passed over, however long it is away. No timing can make two
//! guesses win: a replica's guess only grows, and it offers no more of them once it has made the block.

use std::collections::BTreeMap;

use tidewater_types::block::BlockHeader;
use tidewater_types::machine::{Context, Links};
use tidewater_types::peer::{Guess, HeaderOffer, ToExecutor};
use tidewater_types::{Height, Micros, NodeId, ReplicaId};

const ASK_EVERY_US: Micros = 50_000;

pub enum Verdict {
    Known(BlockHeader),
    /// No replica has the block, and all have the same guess.
    Guess,
}

pub struct Doubt {
    me: ReplicaId,
    pub height: Height,
    pub guess: Guess,
    /// Each peer's last answer.
    answers: BTreeMap<NodeId, HeaderOffer>,
    ask_us: Micros,
    /// A replica's header has been tried, and no cost gave it.
    has_missed: bool,
}

impl Doubt {
    /// Starts to ask about a block, to whose doubtful costs this replica's own replay suggests that steps were `added`.
    pub fn new(me: ReplicaId, height: Height, added: Vec<u64>) -> Self {
        tracing::info!(height = height.0, "asking the other replicas what a block billed for a grant");
        let guess = Guess { added, followed: None };
        Self { me, height, guess, answers: BTreeMap::new(), ask_us: 0, has_missed: false }
    }

    pub fn hear(&mut self, from: NodeId, mut offer: HeaderOffer) {
        let followed = match (from, &offer) {
            (NodeId::Executor(_), HeaderOffer::Guess(theirs)) => {
                self.guess.added.iter_mut().zip(&theirs.added).for_each(|(own, &it)| *own = it.max(*own));
                theirs.followed
            }
            (NodeId::Executor(_), _) => None,
            // Other replicas may have guessed already, so a follower's word decides nothing by itself.
            _ => match std::mem::replace(&mut offer, HeaderOffer::Behind) {
                HeaderOffer::Sealed(header) => Some(header),
                _ => None,
            },
        };
        self.guess.followed = self.guess.followed.into_iter().chain(followed).max_by_key(|it| it.body.0);
        self.answers.insert(from, offer);
    }

    /// What to tell a replica that asks. The followers on this one's `links` have their say first.
    pub fn offer(&self, links: &Links) -> HeaderOffer {
        let is_unheard = |peer| matches!(peer, &NodeId::Follower(_)) && !self.answers.contains_key(peer);
        if links.iter().any(is_unheard) {
            HeaderOffer::Behind
        } else {
            HeaderOffer::Guess(self.guess.clone())
        }
    }

    /// Whether a replica is past the block, and no header has been of use.
    pub fn needs_snapshot(&self) -> bool {
        self.has_missed || self.answers.values().any(|it| *it == HeaderOffer::Passed)
    }

    /// The replicas that have not offered this one's guess.
    fn awaited(&self) -> impl Iterator<Item = ReplicaId> {
        ReplicaId::all().filter(|&replica| {
            let answer = self.answers.get(&NodeId::Executor(replica));
            replica != self.me && !matches!(answer, Some(HeaderOffer::Guess(it)) if *it == self.guess)
        })
    }

    pub fn describe(&self) -> String {
        let awaited = Vec::from_iter(self.awaited().map(|replica| format!("replica {replica}"))).join(", ");
        format!(
            "{awaited} to say what block {} billed for a grant, before the upgrade. If one is lost for good, start it \
             with an empty data folder",
            self.height
        )
    }

    /// Asks again if that is due. The caller tries a verdict, and ends the doubt if it fits.
    pub fn poll(&mut self, context: &mut Context) -> Option<Verdict> {
        if context.now_us >= self.ask_us {
            self.ask_us = context.now_us + ASK_EVERY_US;
            let may_hold = |peer: &NodeId| matches!(peer, NodeId::Executor(_) | NodeId::Follower(_));
            let peers = context.links.iter().copied().filter(may_hold);
            context.out.multicast(peers, ToExecutor::NeedHeader(self.height));
        }
        for offer in self.answers.values() {
            if let HeaderOffer::Sealed(header) = *offer
                && !std::mem::replace(&mut self.has_missed, true)
            {
                return Some(Verdict::Known(header));
            }
        }
        let is_agreed = self.awaited().next().is_none() && self.offer(context.links) != HeaderOffer::Behind;
        is_agreed.then_some(Verdict::Guess)
    }
}
