//! What the executor needs from the source of its work.

use tidewater_runner::{Job, Runner};
use tidewater_types::machine::{Context, Status};
use tidewater_types::peer::{Done, Stored, ToExecutor};
use tidewater_types::{Micros, NodeId};

pub trait Feed: Send {
    /// The peers to keep links to.
    fn dials(&self) -> Vec<NodeId>;

    fn handle_message(&mut self, from: NodeId, message: ToExecutor, context: &mut Context);

    fn handle_link(&mut self, peer: NodeId, up: bool, context: &mut Context);

    /// The next job, if all of it is here.
    fn next_job(&mut self) -> Option<Job>;

    /// Asks for what is missing and reports progress. Returns when to call again.
    fn poll(&mut self, runner: &mut Runner, snapshot: Stored, context: &mut Context) -> Micros;

    /// Comes before and after each turn of running jobs, with the steps that the last job has left.
    fn note_time(&mut self, _now_us: Micros, _steps_left: usize) {}

    /// Whether this node's disk is nearly full, for the next report.
    fn set_disk_low(&mut self, _is_low: bool) {}

    /// What the executor has done, for that report too.
    fn set_done(&mut self, _done: Done) {}

    /// See [`LowDisks::workers`](tidewater_archivist::LowDisks::workers).
    fn low_workers(&self) -> u64 {
        0
    }

    /// The anchor index that a snapshot must cover, when there is no other way forward.
    fn needs_snapshot(&self) -> Option<u64>;

    /// Carries on from where a snapshot, or a peer's blocks, have taken `runner`.
    fn restart(&mut self, runner: &Runner, context: &mut Context);

    /// Whether the state is fresh enough to answer from.
    fn is_caught_up(&self) -> bool;

    /// Adds metrics, and says what it waits for unless it is caught up.
    fn describe(&self, status: &mut Status);
}
