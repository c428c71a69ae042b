//! What goes to the workers of one shard: in each turn one message, with the copies and then the watermark.

use std::collections::VecDeque;
use std::mem;

use tidewater_policy::failover::{CopyBudget, Peers};
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Shed, Submission, ToWorker};
use tidewater_types::{Class, Height, Micros, NodeId};

use crate::hedges::Attempt;
use crate::pending::{Copy, Pending, Stage, Ticket};
use crate::routes::Workers;
use crate::waiting_room::WaitingRoom;

const COPIES_PER_TURN: usize = 4096;
/// Second copies of cancels that can go out at once: all that a worker holds, outside a burst.
const SAVED_HEDGES: u32 = 1024;
/// No two of the 64 shards share a serial, since a key moves from one to another when their number changes.
const SERIALS_PER_SHARD: u32 = 1 << 26;
const LOOK_FOR_ROOM_US: Micros = 1_000;
const TELL_TIME_EVERY_US: Micros = 1_000_000;

pub struct Dispatch {
    held: VecDeque<Ticket>,
    waiting_room: WaitingRoom,
    shed: Vec<Shed>,
    /// The workers that wait for this gateway's watermarks, and the last that each was sent.
    marked: Vec<(NodeId, Option<Height>)>,
    /// When the worker in use was last sent copies or a repeat, if there is such a worker.
    marked_us: Option<Micros>,
    /// This turn's copies for workers other than the one in use.
    aside: Vec<(NodeId, Submission)>,
    /// Of the last attempt. It begins at random, so that no refusal of an earlier run's attempt is taken for this run's.
    pub serial: u32,
    hedges: CopyBudget,
    pub hedged_total: u64,
    tell_time_at_us: Micros,
}

#[inline(always)]
fn submission(now_us: Micros, ticket: Ticket, serial: u32, copy: &mut Copy) -> Submission {
    Submission {
        ticket: ticket.0,
        serial,
        holder: copy.holder,
        insist: mem::take(&mut copy.insist),
        is_repeat: !copy.hedges.is_empty(),
        is_trial: false,
        age_us: u32::try_from(now_us.saturating_sub(copy.arrived_us)).unwrap_or(u32::MAX),
        unread_us: copy.unread_us,
        entry: copy.entry.clone(),
        signatory: copy.signatory.clone(),
    }
}

fn nothing(now_us: Micros) -> ToWorker {
    ToWorker::Submit { copies: Vec::new(), watermark: None, sent_us: now_us }
}

impl Dispatch {
    pub fn new(shard: u8, serial: u32) -> Self {
        let (held, shed, marked, aside) = Default::default();
        Self {
            held,
            waiting_room: WaitingRoom::default(),
            shed,
            marked,
            marked_us: None,
            aside,
            serial: u32::from(shard) * SERIALS_PER_SHARD + serial % SERIALS_PER_SHARD,
            hedges: CopyBudget::new(SAVED_HEDGES, SAVED_HEDGES),
            hedged_total: 0,
            tell_time_at_us: 0,
        }
    }

    pub fn push(&mut self, ticket: Ticket) {
        self.held.push_back(ticket);
    }

    pub fn clear(&mut self) {
        self.held.clear();
        self.waiting_room.clear();
    }

    #[inline]
    fn next_serial(&mut self) -> u32 {
        self.serial =
            self.serial - self.serial % SERIALS_PER_SHARD + self.serial.wrapping_add(1) % SERIALS_PER_SHARD;
        self.serial
    }

    pub fn report(&mut self, shed: Shed) {
        self.shed.push(shed);
    }

    /// Without `workers`, it sends no copies and withdraws its watermarks. Says whether work is left.
    pub fn dispatch(
        &mut self,
        now_us: Micros,
        workers: Option<&mut Workers>,
        watermark: Height,
        repeat_us: Option<Micros>,
        pending: &mut Pending,
        out: &mut Outbox,
    ) -> bool {
        self.engage(now_us, workers.iter().flat_map(|workers| workers.peers.engaged(now_us)), out);
        if let Some(workers) = &workers {
            self.tell_time(now_us, &workers.peers, out);
        }
        let shed = mem::take(&mut self.shed);
        let Some((rank, workers)) = workers.and_then(|it| Some((it.peers.current_rank()?, it))) else {
            while self.held.pop_front_if(|ticket| pending.get(*ticket).is_none()).is_some() {}
            self.marked_us = None;
            return false;
        };
        let current = workers.peers.node(rank);
        if !shed.is_empty() {
            out.send(current, ToWorker::Shed(shed));
        }
        // The link to its home is taken to be wide, and a worker that is slow to read it is no cause to refuse anything.
        let room_bytes = (rank > 0).then(|| out.queues().urgent(current).room_bytes());
        let mut submissions = self.take(now_us, rank, room_bytes, workers, pending);
        self.hedge(now_us, workers, pending);
        let more = !self.held.is_empty();
        let is_repeat_due = self.repeat_at_us(repeat_us).is_some_and(|at_us| now_us >= at_us);
        if is_repeat_due || !submissions.is_empty() || self.marked_us.is_none() {
            self.marked_us = Some(now_us);
        }
        for (worker, last) in &mut self.marked {
            let mut copies = if *worker == current { mem::take(&mut submissions) } else { Vec::new() };
            copies.extend(self.aside.extract_if(.., |(to, _)| to == worker).map(|(_, copy)| copy));
            let watermark = Some(last.filter(|_| more || !self.waiting_room.is_empty()).unwrap_or(watermark));
            if mem::replace(last, watermark) != watermark || !copies.is_empty() || is_repeat_due {
                out.send(*worker, ToWorker::Submit { copies, watermark, sent_us: now_us });
            }
        }
        while let Some(&(worker, _)) = self.aside.first() {
            let copies = self.aside.extract_if(.., |(to, _)| *to == worker).map(|(_, copy)| copy).collect();
            out.send(worker, ToWorker::Submit { copies, watermark: None, sent_us: now_us });
        }
        more
    }

    /// When to look for room on the link again.
    pub fn room_at_us(&self, now_us: Micros) -> Option<Micros> {
        (!self.waiting_room.is_empty() && self.marked_us.is_some()).then_some(now_us + LOOK_FOR_ROOM_US)
    }

    pub fn repeat_at_us(&self, repeat_us: Option<Micros>) -> Option<Micros> {
        Some(self.marked_us? + repeat_us?)
    }

    /// The seal waits for a lane only while it shows watermarks, so they overlap when traffic moves.
    fn engage(&mut self, now_us: Micros, engaged: impl Iterator<Item = NodeId> + Clone, out: &mut Outbox) {
        for (worker, _) in
            self.marked.extract_if(.., |(worker, _)| engaged.clone().all(|other| other != *worker))
        {
            out.send(worker, nothing(now_us));
        }
        for worker in engaged {
            if self.marked.iter().all(|&(other, _)| other != worker) {
                self.marked.push((worker, None));
            }
        }
    }

    /// A spare's first copies may come in a bunch. It can tell so only if it knows how quick the link usually is.
    fn tell_time(&mut self, now_us: Micros, peers: &Peers, out: &mut Outbox) {
        if now_us >= self.tell_time_at_us {
            self.tell_time_at_us = now_us + TELL_TIME_EVERY_US;
            let fit = (0..peers.len()).filter(|&rank| peers.is_fit(rank)).map(|rank| peers.node(rank));
            for spare in fit.filter(|&node| self.marked.iter().all(|&(marked, _)| marked != node)) {
                out.send(spare, nothing(now_us));
            }
        }
    }

    fn take(
        &mut self,
        now_us: Micros,
        rank: usize,
        room_bytes: Option<u64>,
        workers: &mut Workers,
        pending: &mut Pending,
    ) -> Vec<Submission> {
        let (mut count, current) = (self.held.len().min(COPIES_PER_TURN), workers.peers.node(rank));
        if room_bytes.is_some() || !self.waiting_room.is_empty() {
            let (room_bytes, new) = (room_bytes.unwrap_or(u64::MAX), self.held.drain(..count));
            let leaving = self.waiting_room.exchange(now_us, room_bytes, new, COPIES_PER_TURN, pending);
            count = leaving.len();
            leaving.into_iter().rev().for_each(|ticket| self.held.push_front(ticket));
        }
        let mut copies = Vec::with_capacity(count);
        for _ in 0..count {
            let ticket = self.held.pop_front().expect("they were counted");
            let Some(copy) = pending.get(ticket).filter(|copy| copy.stage == Stage::Held) else { continue };
            (copy.stage, copy.since_us, copy.serial) = (Stage::Sent(current), now_us, self.next_serial());
            copies.push(submission(now_us, ticket, copy.serial, copy));
            if let Some(tried) = workers.send(now_us, rank, ticket, copy).filter(|&tried| tried != current) {
                let trial =
                    Submission { is_trial: true, ..submission(now_us, ticket, self.next_serial(), copy) };
                self.aside.push((tried, trial));
            }
        }
        self.hedges.earn(count as u32);
        copies
    }

    /// Sends the cancels that a silent worker holds to a spare too. The engine runs a key only once.
    fn hedge(&mut self, now_us: Micros, workers: &mut Workers, pending: &mut Pending) {
        while let Some((ticket, silent, spare)) = workers.next_to_hedge() {
            let Some(copy) = pending.get(ticket).filter(|it| it.stage == Stage::Sent(silent)) else {
                continue;
            };
            let cancels = matches!(copy.entry.action.class(), Some(Class::Cancel | Class::Exit));
            if cancels && copy.hedges.spare().is_none() && self.hedges.take() {
                self.hedged_total += 1;
                let serial = self.next_serial();
                copy.hedges.add_spare(Attempt { worker: spare, serial });
                self.aside.push((spare, submission(now_us, ticket, serial, copy)));
            }
        }
    }
}
