//! Answers to other workers' and executors' fetches. Each is made only once its link has room, and no larger than that.

use std::collections::VecDeque;
use std::io;

use tidewater_policy::reorder::weight;
use tidewater_types::batch::{Batch, LaneId};
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{LaneProgress, ToExecutor, ToWorker};
use tidewater_types::{Micros, NodeId};

use crate::batch_store::BatchStore;

/// Long answers are made this far apart, so that a replica catching up cannot crowd out trading.
const GAP_US: Micros = 400;
const MAX_FETCHES: usize = 1_024;

pub struct Fetch {
    pub asker: NodeId,
    pub lane: LaneId,
    pub from: u64,
    pub to: u64,
}

#[derive(Default)]
pub struct Fetches {
    /// Oldest first, each with its asker's receipt when it came.
    waiting: VecDeque<(Fetch, u64)>,
    due_us: Micros,
}

impl Fetch {
    /// How far the asking worker is known to hold the lane.
    fn receipt(&self, lanes: &[LaneProgress]) -> u64 {
        let NodeId::Worker(replica, _) = self.asker else { return 0 };
        lanes.iter().find(|listed| listed.lane == self.lane).map_or(0, |listed| listed.held[replica.index()])
    }

    fn answer(&self, batches: Vec<Batch>, out: &mut Outbox) {
        match self.asker {
            NodeId::Worker(..) => out.send(self.asker, ToWorker::Fetched { lane: self.lane, batches }),
            _ => out.send(self.asker, ToExecutor::Fetched { lane: self.lane, batches }),
        }
    }
}

impl Fetches {
    /// It takes the place of the asker's earlier request for the lane. Askers count on an answer for as long as the link is up.
    pub fn add(&mut self, fetch: Fetch, lanes: &[LaneProgress], out: &mut Outbox) {
        self.waiting.retain(|(other, _)| (other.asker, other.lane) != (fetch.asker, fetch.lane));
        if self.waiting.len() < MAX_FETCHES {
            let receipt = fetch.receipt(lanes);
            self.waiting.push_back((fetch, receipt));
        } else {
            fetch.answer(Vec::new(), out);
        }
    }

    pub fn forget(&mut self, asker: NodeId) {
        self.waiting.retain(|(fetch, _)| fetch.asker != asker);
    }

    /// Returns when to call again.
    pub fn serve(
        &mut self,
        now_us: Micros,
        lanes: &[LaneProgress],
        batch_store: &BatchStore,
        out: &mut Outbox,
    ) -> io::Result<Micros> {
        while now_us >= self.due_us
            && let Some(place) =
                self.waiting.iter().position(|(it, _)| out.queues().bulk(it.asker).room_bytes() > 0)
            && let Some((fetch, first_receipt)) = self.waiting.remove(place)
        {
            // What has reached the asker meanwhile is left out. A receipt from before it asked may be an earlier run's.
            let receipt = fetch.receipt(lanes);
            let from = if first_receipt < fetch.from { fetch.from.max(receipt + 1) } else { fetch.from };
            let room_bytes = out.queues().bulk(fetch.asker).room_bytes();
            let batches = batch_store.read(fetch.lane, from..=fetch.to, room_bytes)?;
            if batches.len() > 8 {
                self.due_us = now_us + GAP_US;
            }
            let bytes = batches.iter().map(weight).sum::<usize>() as u64;
            out.queues_mut().add_bulk(fetch.asker, bytes);
            fetch.answer(batches, out);
        }
        Ok(match self.waiting.is_empty() {
            true => Micros::MAX,
            false if now_us < self.due_us => self.due_us,
            false => now_us + GAP_US,
        })
    }
}
