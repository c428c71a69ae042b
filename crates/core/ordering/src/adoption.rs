//! A candidate that lacks the highest vote among its supporters takes that vote's chain, as in Viewstamped
//! Replication.
//!
//! Usually the replica with that vote stands itself, which saves a round trip. It cannot when the quorum meets only
//! at a hub. The exchange is safe because a chain with a higher vote holds every committed anchor that the
//! candidate voted for, and the copied anchors are of older terms, so they count toward no commit.

use std::sync::Arc;

use tidewater_dag::quorum::elects_warm;
use tidewater_types::dag::{Anchor, AnchorId};
use tidewater_types::machine::{Halt, Outbox};
use tidewater_types::peer::ToPrimary;
use tidewater_types::{Micros, NodeId, REPLICAS};

use crate::chain::Chain;
use crate::view::View;

#[derive(Default)]
pub struct Adoption {
    /// The lowest vote that four promises would elect, once it has been asked for.
    wanted: Option<AnchorId>,
    asked_us: Option<Micros>,
}

impl Adoption {
    pub fn ask(&mut self, now_us: Micros, view: &View, out: &mut Outbox) {
        let (own, mut promises) = (view.ballot(), [None; REPLICAS]);
        let supporters = view.peers.live(now_us).filter(|it| it.term == view.chain.term());
        supporters.clone().for_each(|it| promises[it.author.index()] = Some(it.ballot()));
        promises[view.me.index()] = Some(own);
        let winning =
            supporters.filter(|it| elects_warm(&promises, view.roll(), it.vote.max(own.vote), true));
        let Some((vote, holder)) = winning.map(|it| (it.vote, it.author)).min() else { return };
        if vote > view.chain.tip().id
            && self.asked_us.is_none_or(|at_us| now_us >= at_us + view.timers.silence_us)
        {
            (self.wanted, self.asked_us) = (Some(vote), Some(now_us));
            let after = view.chain.committed().id.index;
            out.send(NodeId::Primary(holder), ToPrimary::NeedAnchors { after });
        }
    }

    /// Takes the uncommitted part of an answer, if it leads to the wanted vote.
    pub fn receive(&mut self, chain: &mut Chain, mut anchors: Vec<Arc<Anchor>>) -> Result<(), Halt> {
        let is_wanted = |it: &Arc<Anchor>| Some(it.id) == self.wanted && it.id > chain.accepted().id;
        anchors.truncate(anchors.iter().position(is_wanted).map_or(0, |last| last + 1));
        chain.adopt(anchors)
    }
}
