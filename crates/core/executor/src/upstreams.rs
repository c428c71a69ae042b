//! Which upstream a follower streams from. Each reports every block, and they are judged as a gateway judges its
//! executors.
//!
//! Followers are compared with followers, and executors with executors. An executor is always a hop ahead, so the
//! tree would otherwise drift onto the executors.

use tidewater_policy::failover::{Executors, LONGEST_WAIT_US, Peers};
use tidewater_policy::timers::Timers;
use tidewater_types::machine::Context;
use tidewater_types::{Height, Micros, NodeId};

/// A follower that falls silent is most likely busy with a burst, as all the others are. A move has the same blocks
/// sent again, so if everyone below it moved, the tree would never catch up.
pub const FOLLOWER_PATIENCE_US: Micros = LONGEST_WAIT_US;

pub struct Upstreams {
    /// Best first.
    pub nodes: Vec<NodeId>,
    followers: Executors,
    executors: Executors,
    /// Those that no longer keep the next block.
    lacking: Vec<NodeId>,
    /// The highest block that any has reported.
    pub reached: Height,
}

fn is_follower(node: NodeId) -> bool {
    matches!(node, NodeId::Follower(_))
}

impl Upstreams {
    pub fn new(nodes: Vec<NodeId>, timers: &Timers) -> Self {
        let peers = |followers| {
            let nodes = nodes.iter().filter(|&&node| is_follower(node) == followers);
            Peers::new(nodes.map(|&node| (node, true)), timers)
        };
        let followers = Executors::new(peers(true), FOLLOWER_PATIENCE_US);
        let executors = Executors::new(peers(false), timers.executor_lag_us);
        Self { nodes, followers, executors, lacking: Vec::new(), reached: Height(0) }
    }

    fn group(&mut self, node: NodeId) -> &mut Executors {
        if is_follower(node) { &mut self.followers } else { &mut self.executors }
    }

    pub fn heard(&mut self, now_us: Micros, node: NodeId, height: Height) {
        if self.nodes.contains(&node) {
            self.reached = self.reached.max(height);
            self.group(node).heard(now_us, node, Some(height), 0);
        }
    }

    pub fn link_down(&mut self, node: NodeId) {
        self.group(node).link_down(node);
    }

    /// It has sent nothing of what it was asked for, though there is more.
    pub fn give_up(&mut self, now_us: Micros, node: NodeId) {
        let peers = &mut self.group(node).peers;
        peers.rank(node).inspect(|&rank| peers.bar(now_us, rank, "it did not deliver what it was asked for"));
    }

    pub fn note_lack(&mut self, node: NodeId) {
        self.lacking.extend(Some(node).filter(|node| !self.lacking.contains(node)));
    }

    /// The next block is another one now, or it has been long since they were asked.
    pub fn forget_lacks(&mut self) {
        self.lacking.clear();
    }

    pub fn all_lack(&self) -> bool {
        self.lacking.len() == self.nodes.len()
    }

    /// The one to use, if any is linked and may have the next block.
    pub fn review(&mut self, context: &mut Context) -> Option<NodeId> {
        let is_fit = |node: &NodeId| context.links.contains(node) && !self.lacking.contains(node);
        for group in [&mut self.followers, &mut self.executors] {
            self.nodes.iter().for_each(|node| group.peers.set_fit(*node, is_fit(node)));
            group.review(context.now_us, self.reached, false, context.out);
        }
        let chosen = |group: &Executors| group.current().map(|node| (!group.peers.is_good(node), node));
        let chosen = [&self.followers, &self.executors].into_iter().filter_map(chosen);
        let best = chosen
            .min_by_key(|&(is_doubtful, node)| (is_doubtful, self.nodes.iter().position(|&it| it == node)));
        best.map(|(_, node)| node).or_else(|| self.nodes.iter().copied().find(is_fit))
    }
}
