//! Watches a worker's disk, which may be on a machine of its own, for its replica's executor.

use tidewater_archivist::SpaceWatch;
use tidewater_types::disk::Disk;
use tidewater_types::machine::{Drain, Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{Message, ToExecutor};
use tidewater_types::{Micros, NodeId, ReplicaId};

/// A worker that also says whether its disk is nearly full.
pub struct WorkerSpace<M> {
    worker: M,
    executor: NodeId,
    disk: Box<dyn Disk>,
    space: SpaceWatch,
    /// What the executor has heard on its present link.
    told: Option<bool>,
}

impl<M> WorkerSpace<M> {
    pub fn new(worker: M, replica: ReplicaId, disk: Box<dyn Disk>, reserve_mb: Option<u64>) -> Self {
        let space = SpaceWatch::of_logs(reserve_mb);
        Self { worker, executor: NodeId::Executor(replica), disk, space, told: None }
    }
}

impl<M: Machine> Machine for WorkerSpace<M> {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        self.worker.handle_message(now, from, message, out);
    }

    fn handle_link(&mut self, now: Now, peer: NodeId, up: bool, out: &mut Outbox) {
        if peer == self.executor {
            self.told = None;
        }
        self.worker.handle_link(now, peer, up, out);
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let again_us = self.worker.poll(now, out)?;
        self.space.poll(&*self.disk, 0, now.mono_us);
        if self.told.replace(self.space.is_low) != self.told {
            out.send(self.executor, ToExecutor::DiskLow(self.space.is_low));
        }
        Ok(again_us)
    }

    fn status(&self, now: Now) -> Status {
        let mut status = self.worker.status(now);
        self.space.describe(&mut status);
        status
    }
}

impl<M: Drain> Drain for WorkerSpace<M> {
    fn drain(&mut self, now_us: Micros) -> bool {
        self.worker.drain(now_us)
    }
}
