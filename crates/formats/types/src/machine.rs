//! The shape of every role: a state machine that knows no socket, clock or thread. The real runtime
//! and the simulator drive the same machines.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::peer::{Message, ToExecutor, ToGateway, ToPrimary, ToWorker};
use crate::seal::Rules;
use crate::send_queue::SendQueues;
use crate::{Class, Height, HolderId, Micros, NodeId, UnixMillis};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Never goes back within one run of a process.
    pub mono_us: Micros,
    /// May be wrong by any amount.
    pub wall_ms: UnixMillis,
}

pub trait Machine {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox);

    /// A link came up or went down, whichever end dialled. Messages sent while it was down are lost,
    /// and so may be the last ones before. A link that is cut can stay up and silent. Nothing from an
    /// old link arrives once it has gone down.
    fn handle_link(&mut self, now: Now, peer: NodeId, up: bool, out: &mut Outbox);

    /// Called at the start, after each group of inputs and when disk work completes. Returns the
    /// latest monotonic time at which it must be called again.
    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt>;

    fn status(&self, now: Now) -> Status;
}

/// A machine that can pass its duties on before a planned stop.
pub trait Drain: Machine {
    /// Called before each poll once the node is to stop. Says whether others now do all that only it did.
    fn drain(&mut self, now_us: Micros) -> bool;
}

/// The node cannot safely go on. The process says why and exits.
#[derive(Debug, thiserror::Error)]
pub enum Halt {
    #[error("the disk failed: {0}")]
    Disk(#[from] std::io::Error),
    #[error("{0}")]
    Unsafe(String),
    /// A new run of the same node can go on.
    #[error("{0}")]
    Superseded(&'static str),
}

#[derive(Debug)]
pub enum Command {
    Send(NodeId, Message),
    /// Sends one encoding to several peers.
    Multicast(Vec<NodeId>, Message),
    /// Keeps a link to this peer up from now on. Only one end of a pair dials.
    Dial(NodeId),
    HangUp(NodeId),
    /// An upgrade is final: from now on, keep no link to a release that cannot run these.
    Require(Rules),
}

/// What a machine asks for, what its links still hold of all that it sent before, how long its last turn took, and what pace its
/// host affords.
#[derive(Debug, Default)]
pub struct Outbox(pub Vec<Command>, SendQueues, Micros, Option<Micros>);

impl Outbox {
    /// As of the end of the machine's last turn.
    pub fn queues(&self) -> &SendQueues {
        &self.1
    }

    pub fn queues_mut(&mut self) -> &mut SendQueues {
        &mut self.1
    }

    /// From the end of one sleep to the start of the next, but for any stall of the host.
    pub fn turn_us(&self) -> Micros {
        self.2
    }

    pub fn set_turn_us(&mut self, turn_us: Micros) {
        self.2 = turn_us;
    }

    /// The time between two batches, syncs or anchors. It is less than the layout's, `usual_us`, only while there are cores to spare.
    pub fn pace_us(&self, usual_us: Micros) -> Micros {
        self.3.unwrap_or(usual_us).min(usual_us)
    }

    pub fn set_quick_pace_us(&mut self, pace_us: Option<Micros>) {
        self.3 = pace_us;
    }

    pub fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        self.0.push(Command::Send(to, message.into()));
    }

    pub fn multicast(&mut self, to: impl IntoIterator<Item = NodeId>, message: impl Into<Message>) {
        self.0.push(Command::Multicast(to.into_iter().collect(), message.into()));
    }

    pub fn dial(&mut self, peer: NodeId) {
        self.0.push(Command::Dial(peer));
    }

    pub fn hang_up(&mut self, peer: NodeId) {
        self.0.push(Command::HangUp(peer));
    }

    pub fn require(&mut self, rules: Rules) {
        self.0.push(Command::Require(rules));
    }
}

/// The peers whose links are up.
pub type Links = BTreeSet<NodeId>;

/// What a part of a machine may see and do during one call.
pub struct Context<'a> {
    pub now_us: Micros,
    pub links: &'a Links,
    pub out: &'a mut Outbox,
}

impl Context<'_> {
    /// The place of the first linked peer after `peers[at]`, going round. `at` itself comes last.
    pub fn next_linked(&self, peers: &[NodeId], at: usize) -> Option<usize> {
        (1..=peers.len()).map(|step| (at + step) % peers.len()).find(|&at| self.links.contains(&peers[at]))
    }
}

macro_rules! into_message {
    ($($variant:ident($inner:ty)),*) => {$(
        impl From<$inner> for Message {
            fn from(message: $inner) -> Self {
                Self::$variant(message)
            }
        }
    )*};
}

into_message!(Primary(ToPrimary), Worker(ToWorker), Executor(ToExecutor), Gateway(ToGateway));

/// How a primary's [`Status::waiting_for`] begins if nothing but wall clocks is wrong. The venue trades meanwhile.
pub const WRONG_CLOCKS: &str = "clocks that agree";

/// What a node shows its operator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// What keeps the node from being ready, if anything.
    pub waiting_for: Option<String>,
    pub metrics: Vec<Metric>,
    /// A worker's busiest holders. They stay out of the metrics, which have no label per holder.
    pub holders: Vec<HolderLoad>,
    /// An executor's state hashes, in hex, at a few recent heights that every replica picks alike.
    pub hashes: Vec<(Height, String)>,
}

/// A counter if its name ends in `_total`. A histogram is `NAME_sum` and, in rising order, each
/// `NAME_bucket`, whose last label is its bound `le`. Anything else is a gauge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Metric {
    pub name: String,
    pub labels: Vec<(String, String)>,
    pub value: f64,
}

/// The operator is shown rates over about this time, which evens out a sender's bursts.
pub const AVERAGED_US: Micros = 5_000_000;

/// Its rates are over [`AVERAGED_US`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HolderLoad {
    pub holder: HolderId,
    pub class: Class,
    pub offered_per_s: f64,
    /// What this one worker refused.
    #[serde(default)]
    pub throttled_per_s: f64,
    /// What it refused in the last whole second, if anything. Copies that the gateway had given to another worker first
    /// count there, and as 0 here.
    #[serde(default)]
    pub refused_last_second: Option<u32>,
    pub share_per_s: f64,
    /// What its messages have lately cost, as a percentage of their list price.
    #[serde(default)]
    pub cost_percent: u32,
}

impl Status {
    /// Adds that of a part of the same node, whose reason for waiting comes first.
    pub fn join(mut self, part: Self) -> Self {
        self.metrics.extend(part.metrics);
        Self { waiting_for: part.waiting_for.or(self.waiting_for), ..self }
    }

    pub fn add(&mut self, name: &str, labels: &[(&str, &str)], value: f64) {
        let labels = labels.iter().map(|&(name, value)| (name.to_owned(), value.to_owned())).collect();
        self.metrics.push(Metric { name: name.to_owned(), labels, value });
    }
}
