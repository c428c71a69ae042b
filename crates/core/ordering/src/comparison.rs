//! A replica that a forced start names as lost, and that has data all the same. It keeps that until it knows that the survivors
//! have all that it has.
//!
//! It runs in the primary's place, and greets as [`Plan::comparing`]. Primaries of the planned epoch link to it, and no survivor
//! forces the start until it has greeted with no data. It sends nothing. The survivors' greetings say which epoch their data is of, and their
//! vertices how far their chains and batches reach.

use std::io;

use tidewater_policy::timers::Timers;
use tidewater_types::batch::{LaneId, Tip};
use tidewater_types::dag::{Anchor, Standing};
use tidewater_types::disk::Disk;
use tidewater_types::epoch::{Lineage, Plan};
use tidewater_types::machine::{Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{Message, ToPrimary};
use tidewater_types::venue::Layout;
use tidewater_types::{Epoch, Height, Incarnation, Micros, NodeId, QUORUM, REPLICAS, ReplicaId};

use crate::chain::Chain;
use crate::peers::{Heard, Peers};

pub struct Comparison {
    me: ReplicaId,
    plan: Plan,
    chain: Chain,
    peers: Peers,
    /// The epoch of each other primary's data, as it last greeted this one from the planned history.
    sources: [Option<Epoch>; REPLICAS],
    dialled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// This survivor has yet to say what it holds.
    Unheard(ReplicaId),
    /// The survivors have every block and message that this replica has, or have left its epoch.
    Covered,
    Ahead(Excess),
    /// The start was forced before this replica was heard, and four have yet to catch up.
    Overtaken,
    /// They have, so the venue goes on without this data.
    Trading,
}

/// What a start from the survivors would undo.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Excess {
    /// Block `first` or its end, and all up to `last`. The log may not reach back to the first that they lack.
    Blocks { first: Height, last: Height },
    /// The whole epoch of block `last`, since their data is of the earlier epoch `theirs`.
    Epoch { last: Height, theirs: Epoch },
}

impl std::fmt::Display for Excess {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match *self {
            Self::Blocks { first, last } if first >= last => write!(f, "the end of block {first}"),
            Self::Blocks { first, last } => write!(f, "blocks {first} to {last}, at least"),
            Self::Epoch { last, theirs } => write!(
                f,
                "all of epoch {}, up to block {last}, since the survivors' data is of epoch {theirs}",
                last.epoch()
            ),
        }
    }
}

impl Comparison {
    pub fn open(me: ReplicaId, layout: &Layout, plan: Plan, disk: Box<dyn Disk>) -> io::Result<Self> {
        Ok(Self {
            me,
            plan,
            chain: Chain::open(disk, layout.shards)?,
            peers: Peers::new(me, Incarnation(0), Timers::of(layout)),
            sources: [None; REPLICAS],
            dialled: false,
        })
    }

    pub fn note_greeting(&mut self, peer: ReplicaId, theirs: Lineage) {
        self.sources[peer.index()] = self.plan.lineage().is_with(theirs).then_some(theirs.since);
    }

    /// The newest block that its log has sealed.
    pub fn height(&self) -> Height {
        self.chain.tip().height
    }

    pub fn verdict(&self, now_us: Micros) -> Verdict {
        if self.peers.heard(now_us).any(|it| it.standing == Standing::Active) {
            return Verdict::Trading;
        }
        let (mut survivors, mut source) = (Vec::new(), Epoch(0));
        for replica in ReplicaId::all().filter(|it| self.plan.survivors.contains(it.index())) {
            let heard = self.peers.heard(now_us).find(|it| it.author == replica);
            match (heard, self.sources[replica.index()]) {
                (Some(heard), _) if !heard.gossip.is_forced => return Verdict::Overtaken,
                (Some(heard), Some(its)) if heard.gossip.has_workers && heard.gossip.has_executor => {
                    survivors.push(heard);
                    // They speak only once they agree on it.
                    source = its;
                }
                _ => return Verdict::Unheard(replica),
            }
        }
        // A vote may have been the fourth of a commit. Any four survivors have one of those votes themselves.
        let last = if survivors.len() >= QUORUM { self.chain.committed() } else { self.chain.tip() };
        let shares_a_term = survivors.iter().any(|it| it.vote.term == last.id.term);
        match last.height.epoch() {
            mine if mine < source => Verdict::Covered,
            mine if mine > source && !shares_a_term => {
                Verdict::Ahead(Excess::Epoch { last: last.height, theirs: source })
            }
            _ => {
                let chain = self.chain.from(self.chain.base().id.index).map(|it| &**it);
                first_lacked(chain.take_while(|it| it.id.index <= last.id.index), &survivors)
                    .map_or(Verdict::Covered, |first| {
                        Verdict::Ahead(Excess::Blocks { first, last: last.height })
                    })
            }
        }
    }
}

/// The first block in `chain` of which the `survivors` lack the seal or a message, either in their chains or on their workers'
/// disks. A block with no message counts too, since its seal can pay funding, or fill a take, a stop or a liquidation.
fn first_lacked<'a>(mut chain: impl Iterator<Item = &'a Anchor>, survivors: &[&Heard]) -> Option<Height> {
    let best = survivors.iter().map(|it| it.vote).max()?;
    let has_run = |anchor: &Anchor, Heard { gossip, .. }: &Heard| {
        anchor.id.index <= gossip.snapshot.max(gossip.base) || anchor.height < gossip.checkpoint.0
    };
    let lacks = |anchor: &Anchor, (lane, tip): (LaneId, Tip)| {
        let holds = |it: &Heard| it.receipts.tip(lane).is_some_and(|held| held.seq >= tip.seq);
        anchor.id > best || !survivors.iter().any(|it| holds(it) || has_run(anchor, it))
    };
    // The first stands for all that the log has dropped.
    let mut before = chain.next()?;
    if before.id > best || before.cut.lanes().any(|lane| lane.1.seq > 0 && lacks(before, lane)) {
        return Some(before.height);
    }
    chain.find_map(|anchor| {
        let parent = std::mem::replace(&mut before, anchor);
        let lacks_seal = anchor.height != parent.height && anchor.id > best;
        let is_lacked = lacks_seal || tidewater_dag::moved(parent, anchor).any(|lane| lacks(anchor, lane));
        is_lacked.then(|| Height(parent.height.0 + 1).in_epoch(anchor.height.epoch()))
    })
}

impl Machine for Comparison {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, _: &mut Outbox) {
        if let (NodeId::Primary(replica), Message::Primary(ToPrimary::Vertex { difference, .. })) =
            (from, message)
            && let Some(heard) = self.peers.decode(replica, &difference)
        {
            self.peers.record(now.mono_us, heard);
        }
    }

    fn handle_link(&mut self, _: Now, peer: NodeId, up: bool, _: &mut Outbox) {
        if let NodeId::Primary(replica) = peer {
            self.peers.set_link(replica, up);
        }
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        if !std::mem::replace(&mut self.dialled, true) {
            (0..self.me.0).for_each(|replica| out.dial(NodeId::Primary(ReplicaId(replica))));
        }
        Ok(now.mono_us + self.peers.timers.silence_us)
    }

    fn status(&self, now: Now) -> Status {
        let (me, height) = (self.me, self.height());
        let keeps =
            format!("Replica {me} is named as lost, and keeps its data, up to block {height}, until then");
        let waiting_for = match self.verdict(now.mono_us) {
            Verdict::Unheard(other) => {
                format!("word from every node of replica {other}, which is named as a survivor. {keeps}")
            }
            Verdict::Ahead(excess) => format!(
                "your decision: replica {me} is named as lost, but is ahead of the survivors. The start would undo {excess}. \
                 To keep that, plan another forced start with replica {me} as a survivor. To give it up, stop this node, and \
                 run `tidewater force-start --discard` on its host"
            ),
            Verdict::Overtaken | Verdict::Covered | Verdict::Trading => {
                format!("epoch {} to begin. {keeps}", self.plan.epoch)
            }
        };
        Status { waiting_for: Some(waiting_for), ..Status::default() }
    }
}

#[cfg(test)]
mod tests;
