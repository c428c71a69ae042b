//! The threads that run a gateway's jobs.

use std::{io, thread};

use crossbeam_channel::{Receiver, Sender};
use tidewater_gateway::{Done, Job};
use tidewater_net::{Wake, give_way};

const MAX_THREADS: usize = 3;

/// The machine has only a few jobs out at a time, which bounds both queues.
pub struct Pool {
    jobs: Sender<Job>,
    done: Receiver<Done>,
}

impl Pool {
    pub fn spawn(wake: &Wake) -> io::Result<Self> {
        let (jobs, waiting) = crossbeam_channel::unbounded::<Job>();
        let (finished, done) = crossbeam_channel::unbounded();
        for _ in 0..(thread::available_parallelism()?.get() - 1).clamp(1, MAX_THREADS) {
            let (waiting, finished, wake) = (waiting.clone(), finished.clone(), wake.clone());
            thread::Builder::new().name("gateway-jobs".to_owned()).spawn(move || {
                give_way();
                while waiting.recv().is_ok_and(|job| finished.send(job.run()).is_ok()) {
                    wake();
                }
            })?;
        }
        Ok(Self { jobs, done })
    }

    pub fn start(&self, job: Job) {
        self.jobs.send(job).expect("the threads outlive the pool");
    }

    pub fn finished(&self) -> impl Iterator<Item = Done> {
        self.done.try_iter()
    }
}
