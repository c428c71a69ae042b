//! Which worker of each shard, which executor and which follower a gateway is using. All are judged by the
//! rule of [`tidewater_policy::failover`].
//!
//! Times here are for `continental`. A gateway keeps links to four replicas, so every quorum includes one of
//! them: its home, a neighbour, and one in each other region. It dials the other three when it has no good
//! spare, or no block for 275 ms. While all is well, a spare executor sends it one message a block, and a
//! spare worker none. It tells a spare worker its time once a second.
//!
//! | what it sees | what it does |
//! |---|---|
//! | A worker's oldest copy has waited twice the usual time (40 ms at least), and none has been committed for two thirds of that | Sends that worker's cancels to a spare too, and asks the executors about the oldest copy and a later one. Second copies are held to 1 in 32, with 1,024 saved up |
//! | The venue has gone on without that copy or without the worker's replica, or the spare's copy is committed first and the spare's replica has gone on | Leaves the worker, and sends its copies again. It leaves the workers and executors of all nearer replicas that stand still in the same move |
//! | A worker says that its replica has been out of touch with every quorum for 40 ms, its copies have waited as long, and a spare whose replica answers probes says no such thing | Leaves it, and every executor that is cut off with it, without waiting for the takeover |
//! | A worker has become a quarter and 8 ms slower than it was | Sends a few cancels through each spare as well, for 0.6 s. It moves to the nearest that is that much quicker, by whichever executor reports first. Cancels that later ones have passed do not count. After two rounds that find no difference, the new pace is the usual one |
//! | A worker's copies take over three blocks | Holds the same trials, by orders if it carries few cancels. While they find no difference, they come 1 s apart, doubling to 32 s |
//! | An executor is 92 ms late with a block that another has, or 8 ms late on average for half a second | Leaves it. Until then a second executor, which always reports cancels too, answers those |
//! | Its follower is as late, or twice that if it has always been slow | Reads from its executor instead |
//! | A node that it left has served its probation: 1 s, doubling with each relapse to 32 s | Goes back to an executor that keeps up, and to a worker that passes the same trial |
//! | Every worker is slow | Doubles its patience with each move that does not help. That delays no verdict while blocks keep their pace |
//! | Blocks, commits or all links are slow | Takes copies for up to 5 s without a block, in place of 1 s. One that is not committed within 2 s gets `InDoubt`, and is still seen through |

mod dealing;
mod trial;
mod workers;

use tidewater_policy::failover::{Executors, Peers};
use tidewater_policy::timers::Timers;
use tidewater_types::venue::Layout;
use tidewater_types::{
    FollowerId, GatewayId, Height, HolderId, Micros, NodeId, QUORUM, REPLICAS, ReplicaId, Shard,
};
pub use workers::Workers;

use self::dealing::Dealing;
use crate::pending::{Copy, Ticket};
use crate::seen::Seen;

/// Every quorum has one of any this many replicas, so no partition among them hides the venue's progress.
const WARM: usize = REPLICAS - QUORUM + 1;

pub struct Routes {
    /// By shard. A replica's workers and its executor have the same rank.
    pub workers: Vec<Workers>,
    pub executors: Executors,
    pub follower: Executors,
    dealing: Dealing,
}

/// Home, one neighbour and one replica of each other region, and then the nearest.
fn warm(nearest: &[ReplicaId], layout: &Layout) -> Vec<ReplicaId> {
    let region = |replica: &ReplicaId| layout.regions[replica.index()];
    let mut spares = nearest[1..].to_vec();
    spares.sort_by_key(|spare| nearest[1..].iter().find(|it| region(it) == region(spare)) != Some(spare));
    [&nearest[..1], &spares[..WARM - 1]].concat()
}

impl Routes {
    pub fn new(id: GatewayId, home: ReplicaId, follower: Option<FollowerId>, layout: &Layout) -> Self {
        let (timers, nearest) = (&Timers::of(layout), layout.nearest_to_gateway(id, home));
        let warm = warm(&nearest, layout);
        let replicas = nearest.iter().map(|replica| (*replica, warm.contains(replica))).collect();
        let dealing = Dealing::new(layout.shards, replicas, *timers);
        Self {
            workers: (0..layout.shards).map(|shard| dealing.workers(shard)).collect(),
            executors: Executors::new(dealing.peers(NodeId::Executor), timers.executor_lag_us),
            follower: Executors::new(
                Peers::new(follower.map(|id| (NodeId::Follower(id), true)), timers),
                timers.executor_lag_us,
            )
            .never_later_than(2 * timers.executor_lag_us),
            dealing,
        }
    }

    pub fn shard(&self, holder: HolderId) -> Shard {
        holder.shard(self.dealing.shards)
    }

    pub fn worker(&self, shard: Shard) -> Option<NodeId> {
        self.workers[usize::from(shard.0)].current()
    }

    /// The workers that serve `holder`.
    #[inline]
    pub fn workers_of(&mut self, holder: HolderId) -> &mut Workers {
        let shard = self.shard(holder);
        &mut self.workers[usize::from(shard.0)]
    }

    /// The first word has come that a copy's key is committed.
    #[inline]
    pub fn delivered(&mut self, now_us: Micros, published: Height, copy: &Copy) {
        let shard = usize::from(self.shard(copy.holder).0);
        self.workers[shard].delivered(now_us, published, copy, &self.executors);
    }

    /// The executor of rank `witness` had not seen the key of this copy by the anchor of `time`.
    pub fn unseen(
        &mut self,
        now_us: Micros,
        ticket: Ticket,
        copy: &Copy,
        witness: usize,
        time: tidewater_types::UnixMillis,
    ) {
        let shard = usize::from(self.shard(copy.holder).0);
        self.workers[shard].unseen(now_us, ticket, copy, (witness, time), &self.executors);
    }

    pub fn executor(&self) -> Option<NodeId> {
        self.executors.current()
    }

    /// Where queries and whole blocks come from.
    pub fn reader(&self) -> Option<NodeId> {
        self.follower.current().or(self.executor())
    }

    /// A node that can answer a query of a connection that has `seen` these outcomes, if there is one yet.
    /// The follower is there to spare the executors, so it is waited for unless `fresh` is set.
    pub fn reader_for(&self, seen: &Seen, fresh: bool) -> Option<NodeId> {
        if let Some(follower) = self.follower.current().filter(|_| !fresh) {
            return seen.is_known_to(follower, self.follower.height(follower)).then_some(follower);
        }
        let standby = self.executors.standby().filter(|&node| seen.source == Some(node));
        let mut choices = self.executor().into_iter().chain(standby);
        choices.find(|&node| seen.is_known_to(node, self.executors.height(node)))
    }

    /// The newest block of an executor or a follower.
    pub fn height(&self, reader: NodeId) -> Height {
        if matches!(reader, NodeId::Follower(_)) { &self.follower } else { &self.executors }.height(reader)
    }

    /// Of the newest anchor that an executor or a follower has run, or of the newest that it has sealed.
    pub fn time(&self, node: NodeId, is_sealed: bool) -> Option<tidewater_types::UnixMillis> {
        let readers = match node {
            NodeId::Executor(_) => &self.executors,
            NodeId::Follower(_) => &self.follower,
            _ => return None,
        };
        Some(if is_sealed { readers.sealed_time(node) } else { readers.time(node) })
    }

    /// The node for an audit. Its answer may be tens of megabytes, and no outcome should wait behind that.
    pub fn auditor(&self, seen: &Seen) -> Option<NodeId> {
        if self.follower.current().is_some() {
            return self.reader_for(seen, false);
        }
        self.executors.least_needed().filter(|&node| seen.is_known_to(node, self.executors.height(node)))
    }

    /// The follower, which may remember a key that `asked` has forgotten.
    pub fn archive(&self, asked: NodeId) -> Option<NodeId> {
        self.follower.current().filter(|&follower| follower != asked)
    }

    /// Who to try next, with its height, for a read of the past that went to `first` and that `last` could not
    /// answer. The executors come in order of rank and then the follower, so each is asked once.
    pub fn readers_after(&self, first: NodeId, last: NodeId) -> impl Iterator<Item = (NodeId, Height)> {
        let all = [&self.executors, &self.follower]
            .into_iter()
            .flat_map(|group| (0..group.peers.len()).map(move |rank| (group, rank, group.peers.node(rank))));
        all.skip_while(move |&(.., node)| last != first && node != last)
            .filter(move |&(group, rank, node)| node != first && node != last && group.peers.is_fit(rank))
            .map(|(group, _, node)| (node, group.height(node)))
    }

    /// The group that `node` belongs to.
    pub fn peers_of(&mut self, node: NodeId) -> Option<&mut Peers> {
        match node {
            NodeId::Worker(..) => self.shard_of(node).map(|workers| &mut workers.peers),
            _ => self.executors_of(node).map(|executors| &mut executors.peers),
        }
    }

    pub fn link_down(&mut self, node: NodeId) {
        if let Some(executors) = self.executors_of(node) {
            executors.link_down(node);
        } else if let Some(workers) = self.shard_of(node) {
            workers.link_down(node);
        }
    }

    /// This process did not run for `gap_us`, so the silence was its own.
    pub fn excuse(&mut self, now_us: Micros, gap_us: Micros) {
        self.workers.iter_mut().for_each(|workers| workers.excuse(now_us));
        self.executors.excuse(gap_us);
        self.follower.excuse(gap_us);
    }

    /// The shard that a worker belongs to.
    pub fn shard_of(&mut self, node: NodeId) -> Option<&mut Workers> {
        let NodeId::Worker(_, shard) = node else { return None };
        self.workers.get_mut(usize::from(shard.0))
    }

    /// The group that an executor or a follower belongs to.
    pub fn executors_of(&mut self, node: NodeId) -> Option<&mut Executors> {
        match node {
            NodeId::Executor(_) => Some(&mut self.executors),
            NodeId::Follower(_) => Some(&mut self.follower),
            NodeId::Primary(_) | NodeId::Worker(..) | NodeId::Gateway(_) | NodeId::Relay(_) => None,
        }
    }
}
