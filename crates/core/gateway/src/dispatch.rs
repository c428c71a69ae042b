//! What goes to the workers of one shard: in each turn one message, with the copies and then the mark.

use std::collections::VecDeque;
use std::mem;

use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Shed, Submission, ToWorker};
use tidewater_types::{Height, Micros, NodeId};

use crate::peers::Peers;
use crate::pending::{Pending, Stage, Ticket};

const COPIES_PER_TURN: usize = 4096;

#[derive(Default)]
pub struct Dispatch {
    held: VecDeque<Ticket>,
    shed: Vec<Shed>,
    /// The workers that wait for this gateway's marks, and the last that each was sent.
    marked: Vec<(NodeId, Option<Height>)>,
}

impl Dispatch {
    pub fn push(&mut self, ticket: Ticket) {
        self.held.push_back(ticket);
    }

    pub fn report(&mut self, shed: Shed) {
        self.shed.push(shed);
    }

    /// Without `workers`, it sends no copies and withdraws its marks. Says whether work is left.
    pub fn dispatch(
        &mut self,
        now_us: Micros,
        workers: Option<&Peers>,
        mark: Height,
        pending: &mut Pending,
        out: &mut Outbox,
    ) -> bool {
        // The seal waits for a lane only while it shows marks, so they overlap when traffic moves.
        let engaged = workers.into_iter().flat_map(|workers| workers.engaged(now_us));
        for (worker, _) in
            self.marked.extract_if(.., |(worker, _)| engaged.clone().all(|other| other != *worker))
        {
            out.send(worker, ToWorker::Submit { copies: Vec::new(), mark: None });
        }
        for worker in engaged {
            if self.marked.iter().all(|&(other, _)| other != worker) {
                self.marked.push((worker, None));
            }
        }

        let shed = mem::take(&mut self.shed);
        let Some(current) = workers.and_then(Peers::current) else {
            while self.held.pop_front_if(|ticket| pending.get(*ticket).is_none()).is_some() {}
            return false;
        };
        if !shed.is_empty() {
            out.send(current, ToWorker::Shed(shed));
        }
        let mut submissions = self.take(now_us, current, pending);
        let more = !self.held.is_empty();
        for (worker, last) in &mut self.marked {
            let copies = if *worker == current { mem::take(&mut submissions) } else { Vec::new() };
            let mark = Some(last.filter(|_| more).unwrap_or(mark));
            if mem::replace(last, mark) != mark || !copies.is_empty() {
                out.send(*worker, ToWorker::Submit { copies, mark });
            }
        }
        more
    }

    fn take(&mut self, now_us: Micros, worker: NodeId, pending: &mut Pending) -> Vec<Submission> {
        let count = self.held.len().min(COPIES_PER_TURN);
        let mut copies = Vec::with_capacity(count);
        for ticket in self.held.drain(..count) {
            let Some(copy) = pending.get(ticket).filter(|copy| copy.stage == Stage::Held) else { continue };
            let insist = mem::take(&mut copy.insist);
            (copy.stage, copy.since_us) = (Stage::Sent(worker), now_us);
            copies.push(Submission {
                age_us: u32::try_from(now_us.saturating_sub(copy.arrived_us)).unwrap_or(u32::MAX),
                ticket: ticket.0,
                holder: copy.holder,
                insist,
                entry: copy.entry.clone(),
            });
        }
        copies
    }
}
