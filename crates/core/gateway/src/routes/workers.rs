//! Judges the workers of one shard by whether the copies that they are sent get committed.
//!
//! A worker is *silent* once its oldest copy has waited twice the usual time, and nothing else that it was
//! sent has been committed lately. The whole venue may be slow, so that alone blames nobody. Its cancels
//! go to a spare too, within a budget, and the executors are asked about that oldest copy. The worker has
//! failed once either shows that the venue went on without it.

use std::collections::VecDeque;
use std::mem;

use tidewater_types::failover::UsualWait;
use tidewater_types::machine::Outbox;
use tidewater_types::timers::Timers;
use tidewater_types::{Class, Micros, NodeId, UnixMillis};

use super::executors::Executors;
use super::peers::{Change, Peers};
use super::trial::Trials;
use crate::pending::{Copy, Pending, Stage, Ticket};

/// The waits of copies that are sent at least this far apart stand for all.
const TIME_EVERY_US: Micros = 5_000;

#[derive(Default)]
struct Account {
    /// What it was sent, oldest first. Those that have been answered since are dropped from the front.
    owed: VecDeque<Ticket>,
    /// How many of the first have been looked at for a second copy.
    hedged: usize,
    delivered_us: Micros,
    /// A spare got a cancel committed that this worker has not passed on.
    overtaken: bool,
    /// The newest anchor time at which an executor had not seen the oldest copy, and that executor's rank.
    unseen: Option<(UnixMillis, usize)>,
}

pub struct Workers {
    pub peers: Peers,
    /// By rank.
    accounts: Vec<Account>,
    pub wait: UsualWait,
    pub trials: Trials,
    time_at_us: Micros,
    probe_at_us: Micros,
    /// The rank of a silent worker.
    silent: Option<usize>,
    /// When the next review could find one.
    pub due_us: Micros,
}

impl Workers {
    pub fn new(peers: Peers, timers: &Timers) -> Self {
        Self {
            accounts: (0..peers.len()).map(|_| Account::default()).collect(),
            peers,
            wait: UsualWait::new(timers.round_trip_us + 10 * timers.pace_us, timers.silent_worker_us),
            trials: Trials::default(),
            time_at_us: 0,
            probe_at_us: 0,
            silent: None,
            due_us: Micros::MAX,
        }
    }

    pub fn current(&self) -> Option<NodeId> {
        self.peers.current()
    }

    /// Watches for the delivery of a copy that goes to the worker of this rank. Returns a worker on trial, if
    /// that is to get it too.
    #[inline]
    pub fn send(&mut self, now_us: Micros, rank: usize, ticket: Ticket, copy: &mut Copy) -> Option<NodeId> {
        self.accounts[rank].owed.push_back(ticket);
        copy.timed &= now_us >= self.time_at_us || copy.in_doubt;
        if !copy.timed || copy.in_doubt {
            return None;
        }
        self.time_at_us = now_us + TIME_EVERY_US;
        let is_cancel = copy.entry.action.class() == Some(Class::Cancel);
        let tried = is_cancel.then(|| self.trials.sample(now_us, &copy.entry))??;
        (copy.spare, copy.timed) = (Some(self.peers.node(tried)), false);
        copy.spare
    }

    /// A copy that went to `worker` as a second one is now that worker's to deliver.
    pub fn adopt(&mut self, now_us: Micros, worker: NodeId, ticket: Ticket) {
        if let Some(rank) = self.peers.rank(worker) {
            self.accounts[rank].owed.push_back(ticket);
            self.peers.engage(now_us, rank);
        }
    }

    /// The first word has come that a copy's key is committed.
    #[inline]
    pub fn delivered(&mut self, now_us: Micros, copy: &Copy) {
        let wait_us = now_us.saturating_sub(copy.arrived_us);
        if copy.timed && (copy.in_doubt || !copy.duplicate) {
            self.wait.observe(wait_us);
        }
        let Stage::Sent(worker) = copy.stage else { return };
        let Some(rank) = self.peers.rank(worker) else { return };
        let account = &mut self.accounts[rank];
        // A spare that held the worker's batch would have declined the second copy.
        account.overtaken = copy.hedged && copy.spare.is_some();
        if copy.spare.is_none() {
            account.delivered_us = now_us;
        }
        if copy.timed && !copy.in_doubt {
            self.trials.observe(rank, wait_us);
        }
    }

    /// The executor of rank `witness` had not seen the key of `ticket`, sent to `worker`, by the anchor of `time`.
    pub fn unseen(&mut self, worker: NodeId, ticket: Ticket, time: UnixMillis, witness: usize) {
        let Some(account) = self.peers.rank(worker).map(|rank| &mut self.accounts[rank]) else { return };
        if account.owed.front() == Some(&ticket) && account.unseen.is_none_or(|(seen, _)| seen < time) {
            account.unseen = Some((time, witness));
        }
    }

    /// While a worker is silent: the next copy that it holds and that was not offered before, and a spare.
    pub fn next_to_hedge(&mut self) -> Option<(Ticket, NodeId, NodeId)> {
        let (rank, spare) = (self.silent?, self.peers.best_but(self.silent)?);
        let account = &mut self.accounts[rank];
        let ticket = *account.owed.get(account.hedged)?;
        account.hedged += 1;
        Some((ticket, self.peers.node(rank), self.peers.node(spare)))
    }

    /// This process did not run for a while, so the silence was its own.
    pub fn excuse(&mut self, now_us: Micros) {
        self.accounts.iter_mut().for_each(|account| account.delivered_us = now_us);
    }

    pub fn review(
        &mut self,
        now_us: Micros,
        starved: bool,
        pending: &mut Pending,
        executors: &mut Executors,
        out: &mut Outbox,
    ) -> Change {
        (self.silent, self.due_us) = (None, Micros::MAX);
        for rank in 0..self.accounts.len() {
            self.watch(now_us, rank, pending, executors, out);
            match self.peers.current_rank() {
                _ if !self.peers.has_served_probation(now_us, rank) => {}
                Some(current) if rank < current => self.trials.begin(now_us, rank),
                // It gets no traffic unless another fails.
                _ => self.peers.pardon(now_us, rank),
            }
        }
        self.trials.review(now_us, self.wait.patience_us(), &mut self.peers);
        // A replica whose executor has fallen behind is most likely cut off.
        let current = self.peers.current_rank();
        self.peers.review(now_us, starved, |rank| Some(rank) != current && executors.is_behind(rank), out)
    }

    fn watch(
        &mut self,
        now_us: Micros,
        rank: usize,
        pending: &mut Pending,
        executors: &mut Executors,
        out: &mut Outbox,
    ) {
        let (account, stage) = (&mut self.accounts[rank], Stage::Sent(self.peers.node(rank)));
        while account
            .owed
            .pop_front_if(|it| pending.get(*it).is_none_or(|copy| copy.stage != stage))
            .is_some()
        {
            (account.hedged, account.unseen) = (account.hedged.saturating_sub(1), None);
        }
        let patience_us = self.wait.patience_us();
        if mem::take(&mut account.overtaken) && now_us >= account.delivered_us + patience_us * 2 / 3 {
            return self.fail(now_us, rank);
        }
        let Some(oldest) = account.owed.front().and_then(|&ticket| pending.get(ticket)) else { return };
        let silent_at_us = (oldest.since_us + patience_us).max(account.delivered_us + patience_us * 2 / 3);
        let sent_time = oldest.arrived_time + (oldest.since_us - oldest.arrived_us) / 1000;
        let patience_ms = patience_us / 1000;
        if now_us >= silent_at_us
            && let Some((_, witness)) = account.unseen.filter(|it| it.0 >= sent_time + patience_ms * 3 / 4)
        {
            // Nearer replicas would have answered first. Those that stand still are cut off with this one.
            for nearer in 0..witness {
                if self.peers.is_fit(nearer) && executors.time(nearer) < sent_time + patience_ms / 4 {
                    executors.peers.bar(now_us, nearer);
                    self.peers.bar(now_us, nearer);
                }
            }
            // No other worker has shown that it would be quicker.
            self.wait.back_off();
            return self.fail(now_us, rank);
        }
        if now_us >= silent_at_us && executors.is_behind(rank) {
            return self.fail(now_us, rank);
        }
        // The answers should be here by the time that the worker counts as silent.
        let probe_at_us = self.probe_at_us.max(silent_at_us - patience_us / 4);
        if now_us >= probe_at_us {
            self.probe_at_us = now_us + patience_us / 8;
            executors.probe(now_us, oldest.entry.sender, oldest.entry.key, out);
        }
        if now_us >= silent_at_us {
            self.silent.get_or_insert(rank);
        } else {
            self.due_us = self.due_us.min(silent_at_us);
        }
    }

    fn fail(&mut self, now_us: Micros, rank: usize) {
        self.peers.fail(now_us, rank);
        (self.accounts[rank].delivered_us, self.accounts[rank].unseen) = (now_us, None);
    }
}
