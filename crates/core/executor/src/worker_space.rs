//! Watches a worker's disk, which may be on a machine of its own, for its replica's executor.

use std::io;
use std::sync::{Arc, Mutex};

use tidewater_archivist::{Pending, SpaceWatch, finished};
use tidewater_types::disk::{Disk, Space};
use tidewater_types::machine::{Drain, Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{Message, ToExecutor, ToWorker};
use tidewater_types::{Micros, NodeId, ReplicaId};

/// A worker that also says whether its disk is nearly full. Only its primary can have its log pruned, so without one it leaves the
/// reserve alone, and fetches its peers' batches later.
pub struct WorkerSpace<M> {
    worker: M,
    executor: NodeId,
    /// A file system may take long to answer, so `disk` is asked on this queue's thread.
    queue: Box<dyn Disk>,
    disk: Arc<Mutex<Box<dyn Disk>>>,
    looking: Option<Pending<io::Result<Space>>>,
    space: SpaceWatch,
    /// What the executor has heard on its present link.
    told: Option<bool>,
    has_primary: bool,
}

impl<M> WorkerSpace<M> {
    pub fn new(worker: M, replica: ReplicaId, disk: Box<dyn Disk>, reserve_mb: Option<u64>) -> Self {
        let space = SpaceWatch::of_logs(reserve_mb);
        let (queue, disk) = (disk.second_queue(), Arc::new(Mutex::new(disk)));
        Self {
            worker,
            executor: NodeId::Executor(replica),
            queue,
            disk,
            looking: None,
            space,
            told: None,
            has_primary: false,
        }
    }
}

impl<M: Machine> Machine for WorkerSpace<M> {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        if !self.space.is_low
            || self.has_primary
            || !matches!(message, Message::Worker(ToWorker::Batch { .. }))
        {
            self.worker.handle_message(now, from, message, out);
        }
    }

    fn handle_link(&mut self, now: Now, peer: NodeId, up: bool, out: &mut Outbox) {
        if peer == self.executor {
            self.told = None;
        } else if matches!(peer, NodeId::Primary(_)) {
            self.has_primary = up;
        }
        self.worker.handle_link(now, peer, up, out);
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let again_us = self.worker.poll(now, out)?;
        if let Some(Ok(space)) = finished(&mut self.looking) {
            self.space.note(space, 0);
        }
        if self.looking.is_none() && self.space.is_due(now.mono_us) {
            let disk = self.disk.clone();
            self.looking = Some(Pending::start(&mut *self.queue, move || {
                disk.lock().expect("no look has panicked").space()
            }));
        }
        if self.space.has_looked() && self.told.replace(self.space.is_low) != self.told {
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
