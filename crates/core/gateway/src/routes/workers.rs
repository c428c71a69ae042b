//! Judges the workers of one shard by whether the copies that they are sent get committed.
//!
//! A worker is *silent* once its oldest copy has waited twice the usual time, and nothing else that it was
//! sent has been committed lately. The whole venue may be slow, so that alone blames nobody. The executors
//! are asked about that oldest copy and a later one. After three quarters of that wait, its cancels already
//! go to a spare too, within a budget: a second copy costs less than a wrong verdict.
//! The worker has failed once either shows that the venue went on without it, or once it says that its
//! replica is cut off, and another's has not been.
//!
//! **That a spare has said nothing counts only while its replica answers probes promptly.** When every link slows down, the
//! spare's word is on its way: that it is cut off too, or that it holds the first copy already. When every executor stalls, first
//! copies are reported as late as second ones.
//!
//! Copies are *queued* while they wait for a link that is slow and delivers: this gateway's to the worker, or the worker's to
//! its peers. That is no silence. The worker may be left for one that proves quicker, but it keeps what it was sent.

use std::collections::VecDeque;

use tidewater_policy::failover::{Change, Executors, LIMP_US, Peers, UsualWait};
use tidewater_policy::timers::Timers;
use tidewater_types::machine::Outbox;
use tidewater_types::{Class, Height, Micros, NodeId, UnixMillis};

use super::trial::Trials;
use crate::pending::{Copy, Pending, Stage, Ticket};

/// The waits of copies that are sent at least this far apart stand for all.
const TIME_EVERY_US: Micros = 5_000;
/// Where cancels are further apart than this, orders are timed and tried too.
const CANCELS_GAP_US: Micros = 200_000;
/// A worker with a long queue may deliver this seldom.
const DELIVERING_US: Micros = 500_000;

#[derive(Default)]
struct Account {
    /// What it was sent, oldest first. Those that have been answered since are dropped from the front.
    owed: VecDeque<Ticket>,
    /// How many of the first have been looked at for a second copy.
    hedged: usize,
    /// When second copies last began, after a delivery.
    hedging_us: Micros,
    delivered_us: Micros,
    /// The newest copy that only it was sent, and that is committed: when word of that came, and when it was sent.
    committed: Option<(Micros, Micros)>,
    /// When the newest cancel that it has delivered was sent.
    newest_cancel_us: Micros,
    /// The last cancel that a spare may have got committed, until the worker delivers a copy that is no older.
    overtaking: Option<Overtaking>,
    /// The timed copies that it was sent after its last delivery, oldest first.
    later: VecDeque<Ticket>,
    passed_over: Option<PassedOver>,
    /// Since when it has said that its replica is cut off.
    cut_off_us: Option<Micros>,
    /// The last that it said on this link was that its replica is not cut off.
    was_in_touch: bool,
    /// When its copies were last known to be queued.
    queued_us: Option<Micros>,
}

#[derive(Clone, Copy)]
struct Overtaking {
    /// The spare's rank.
    spare: usize,
    sent_us: Micros,
    /// The same moment by the venue's clock.
    sent_time: UnixMillis,
    /// When the first such cancel was reported.
    reported_us: Micros,
}

/// An executor has run anchors that should have held a copy, and has not seen it.
#[derive(Clone, Copy)]
struct PassedOver {
    ticket: Ticket,
    /// When the copy was sent, by the venue's clock.
    sent_time: UnixMillis,
    /// The executor's rank.
    witness: usize,
}

pub struct Workers {
    pub peers: Peers,
    /// By rank.
    accounts: Vec<Account>,
    pub wait: UsualWait,
    /// By cancels, and by orders. An order waits for its certificate, so it takes longer.
    pub trials: [Trials; 2],
    /// Until then, cancels have been coming often enough to judge by.
    has_cancels_until_us: Micros,
    round_trip_us: Micros,
    /// The least time for which a worker is waited on.
    silence_us: Micros,
    time_at_us: Micros,
    probe_at_us: Micros,
    /// The rank of a worker that is silent, or nearly so.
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
            trials: [Trials::new(true), Trials::new(false)],
            has_cancels_until_us: 0,
            round_trip_us: timers.round_trip_us,
            silence_us: timers.silent_worker_us,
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
    /// that is to be timed by a trial of it.
    #[inline]
    pub fn send(&mut self, now_us: Micros, rank: usize, ticket: Ticket, copy: &mut Copy) -> Option<NodeId> {
        self.accounts[rank].owed.push_back(ticket);
        copy.timed &= now_us >= self.time_at_us || copy.hedges.is_in_doubt();
        if !copy.timed || copy.hedges.is_in_doubt() {
            return None;
        }
        self.time_at_us = now_us + TIME_EVERY_US;
        self.accounts[rank].later.push_back(ticket);
        if copy.is_cancel() {
            self.has_cancels_until_us = now_us + CANCELS_GAP_US;
        }
        let tried = self.trials_by(copy)?.sample(now_us, &copy.entry)?;
        Some(self.peers.node(tried))
    }

    pub fn lacks_cancels(&self, now_us: Micros) -> bool {
        now_us >= self.has_cancels_until_us
    }

    /// The trials that a timed copy can serve in.
    fn trials_by(&mut self, copy: &Copy) -> Option<&mut Trials> {
        match copy.entry.action.class()? {
            Class::Cancel => Some(&mut self.trials[0]),
            Class::Make | Class::Take if self.lacks_cancels(copy.since_us) => Some(&mut self.trials[1]),
            _ => None,
        }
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
    pub fn delivered(&mut self, now_us: Micros, published: Height, copy: &Copy, executors: &Executors) {
        let wait_us = now_us.saturating_sub(copy.arrived_us);
        if copy.timed && copy.is_typical && (copy.hedges.is_in_doubt() || !copy.duplicate) {
            self.wait.observe(wait_us);
        }
        let Stage::Sent(worker) = copy.stage else { return };
        let Some(rank) = self.peers.rank(worker) else { return };
        let account = &mut self.accounts[rank];
        // A spare that held the worker's batch would have declined the second copy.
        if let Some(spare) = copy.hedges.spare().and_then(|it| self.peers.rank(it.worker)) {
            if !executors.is_unheard(spare, copy.since_us.max(account.hedging_us)) {
                let reported_us = account.overtaking.map_or(now_us, |it| it.reported_us);
                account.overtaking = Some(Overtaking {
                    spare,
                    sent_us: copy.since_us,
                    sent_time: copy.stage_time(),
                    reported_us,
                });
            }
        } else if copy.hedges.spare().is_none() {
            account.delivered_us = now_us;
            if copy.hedges.is_empty() && account.committed.is_none_or(|(_, sent_us)| sent_us <= copy.since_us)
            {
                account.committed = Some((now_us, copy.since_us));
            }
            account.overtaking.take_if(|it| it.sent_us <= copy.since_us);
            account.later.clear();
        }
        // A cancel that later ones have passed waited in its holder's own queue. Its trial would not, at a spare that gets nothing
        // else from that holder, so every spare would seem quicker.
        let was_passed = copy.is_cancel() && copy.since_us + TIME_EVERY_US < account.newest_cancel_us;
        if copy.is_cancel() && copy.hedges.is_empty() {
            account.newest_cancel_us = account.newest_cancel_us.max(copy.since_us);
        }
        if copy.timed
            && !was_passed
            && !copy.hedges.is_in_doubt()
            && let Some(trials) = self.trials_by(copy)
        {
            trials.observe(rank, copy.arrived_us, wait_us, published.0.saturating_sub(copy.arrived.0));
        }
    }

    /// An attempt through `worker` was committed, though the engine refused it.
    pub fn note_commit(&mut self, now_us: Micros, worker: NodeId) {
        if let Some(rank) = self.peers.rank(worker) {
            self.accounts[rank].delivered_us = now_us;
        }
    }

    /// The executor of rank `witness` had not seen the key of this copy by the anchor of `time`.
    pub fn unseen(
        &mut self,
        now_us: Micros,
        ticket: Ticket,
        copy: &Copy,
        (witness, time): (usize, UnixMillis),
        executors: &Executors,
    ) {
        let Stage::Sent(worker) = copy.stage else { return };
        let Some(rank) = self.peers.rank(worker) else { return };
        // If the way to every other replica has become longer, so has a batch's way to the leader.
        let slower_us = executors.others_round_trip_us(now_us, rank).saturating_sub(self.round_trip_us);
        let sent_time = copy.stage_time();
        // The usual wait is a cancel's. An order enters an anchor only once it is certified.
        let proof_us = if copy.is_cancel() { 0 } else { self.round_trip_us };
        if time >= sent_time + (self.wait.patience_us() * 3 / 4 + proof_us + slower_us) / 1000 {
            self.accounts[rank].passed_over = Some(PassedOver { ticket, sent_time, witness });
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

    /// Takes a worker's word. It says that it is in touch when a link comes up, on a change, and while copies are queued.
    pub fn hear_cut_off(&mut self, now_us: Micros, worker: NodeId, is_cut_off: bool) {
        if let Some(rank) = self.peers.rank(worker) {
            let account = &mut self.accounts[rank];
            let is_queued = !is_cut_off && account.was_in_touch;
            (account.cut_off_us, account.queued_us) =
                (is_cut_off.then_some(now_us), is_queued.then_some(now_us));
            account.was_in_touch = !is_cut_off;
        }
    }

    pub fn link_down(&mut self, worker: NodeId) {
        if let Some(rank) = self.peers.rank(worker) {
            let account = &mut self.accounts[rank];
            (account.cut_off_us, account.queued_us, account.was_in_touch) = (None, None, false);
        }
        self.peers.link_down(worker);
    }

    /// Whether a copy is only waiting its turn: its worker says that its queue moves, or gets later copies committed. A link keeps
    /// their order, so that worker has this one too.
    pub fn has_in_line(&self, now_us: Micros, copy: &Copy) -> bool {
        let Stage::Sent(worker) = copy.stage else { return false };
        self.peers.rank(worker).map(|rank| &self.accounts[rank]).is_some_and(|it| {
            let passed_us = it.committed.filter(|&(_, sent_us)| sent_us > copy.since_us).map(|it| it.0);
            passed_us.max(it.queued_us).is_some_and(|at_us| now_us < at_us + DELIVERING_US)
        })
    }

    pub fn has_lately_queued(&self, now_us: Micros) -> bool {
        self.accounts.iter().filter_map(|it| it.queued_us).any(|at_us| now_us < at_us + LIMP_US)
    }

    /// Since when no copy has been queued at any of them.
    pub fn unqueued_us(&self) -> Micros {
        self.accounts.iter().filter_map(|account| account.queued_us).max().unwrap_or(0)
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
            if out.queues().is_slow(self.peers.node(rank), self.round_trip_us) {
                self.accounts[rank].queued_us = Some(now_us);
            }
            let is_queued =
                self.accounts[rank].queued_us.is_some_and(|at_us| now_us < at_us + self.silence_us);
            self.peers.set_queued(rank, is_queued);
            self.watch(now_us, rank, pending, executors, out);
            match self.peers.current_rank() {
                _ if !self.peers.has_served_probation(now_us, rank) => {}
                Some(current) if rank < current => {
                    self.trials.iter_mut().for_each(|trials| trials.try_return(now_us, rank))
                }
                // It gets no traffic unless another fails.
                _ => self.peers.pardon(now_us, rank),
            }
        }
        for trials in &mut self.trials {
            trials.review(now_us, self.wait.patience_us(), &mut self.peers);
        }
        // A replica whose executor has fallen behind is most likely cut off.
        let current = self.peers.current_rank();
        let is_behind = |rank| executors.is_behind(rank) || self.accounts[rank].cut_off_us.is_some();
        self.peers.review(now_us, starved, |rank| Some(rank) != current && is_behind(rank), out)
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
        let mut is_gone = |ticket: &mut Ticket| pending.get(*ticket).is_none_or(|copy| copy.stage != stage);
        while account.owed.pop_front_if(&mut is_gone).is_some() {
            account.hedged = account.hedged.saturating_sub(1);
        }
        while account.later.pop_front_if(&mut is_gone).is_some() {}
        account.passed_over.take_if(|it| is_gone(&mut it.ticket));
        let patience_us = self.wait.patience_us();
        if let Some(Overtaking { spare, sent_time, reported_us, .. }) = account.overtaking {
            // A spare that is itself cut off declines nothing either. Each replica's executor shows a cut.
            let spare_went_on = !executors.stands_before(spare, sent_time);
            if spare_went_on && reported_us >= account.delivered_us + patience_us * 2 / 3 {
                return self.fail(now_us, rank, "a second copy was committed first");
            }
            if now_us >= reported_us + patience_us / 8 {
                account.overtaking = None;
                // A worker that is cut off still delivers what it had passed on before.
                if spare_went_on && executors.stands_before(rank, sent_time) {
                    executors.leave_behind(rank);
                    return self.fail(
                        now_us,
                        rank,
                        "a second copy was committed first, and its replica stands still",
                    );
                }
            }
        }
        let Some(&oldest) = account.owed.front() else { return };
        let Copy { since_us, arrived_us, .. } = *pending.get(oldest).expect("the others were dropped");
        // Word from those that were cut off with it may be on its way.
        if let Some(cut_off_us) = account.cut_off_us
            && now_us >= (cut_off_us + self.round_trip_us / 2).max(arrived_us + self.silence_us)
            && now_us >= account.delivered_us + self.silence_us / 2
            && let since_us = cut_off_us.saturating_sub(self.round_trip_us / 2)
            && self.peers.steady_spares(now_us, rank).any(|spare| !executors.is_unheard(spare, since_us))
        {
            let cut_off = self.accounts.iter().enumerate().filter(|(_, it)| it.cut_off_us.is_some());
            cut_off.for_each(|(rank, _)| executors.leave_behind(rank));
            return self.fail(now_us, rank, "its replica is cut off");
        }
        let waited_us = |span_us: Micros| (since_us + span_us).max(account.delivered_us + span_us * 2 / 3);
        let unqueued_us = account.queued_us.map_or(0, |at_us| at_us + patience_us);
        let hedge_at_us =
            waited_us((patience_us * 3 / 4).max(self.silence_us).min(patience_us)).max(unqueued_us);
        let silent_at_us = waited_us(patience_us).max(unqueued_us);
        let is_silent = now_us >= silent_at_us;
        if is_silent && let Some(PassedOver { sent_time, witness, .. }) = account.passed_over {
            // Nearer replicas would have answered first. Those that stand still are cut off with this one.
            for nearer in 0..witness {
                if executors.stands_before(nearer, sent_time + patience_us / 4000) {
                    executors.leave_behind(nearer);
                    self.peers.bar(now_us, nearer, "its replica stands still");
                }
            }
            // No other worker has shown that it would be quicker.
            self.wait.back_off();
            return self.fail(now_us, rank, "the venue has gone on without its copies");
        }
        // The answers should be here by the time that the worker counts as silent.
        let probe_at_us = self.probe_at_us.max(silent_at_us - patience_us / 4);
        if now_us >= probe_at_us {
            self.probe_at_us = now_us + patience_us / 8;
            // The oldest copies may have been committed just as the executors that report them were cut off
            // too. Each of those would cost a round trip, and show nothing.
            let later = account.later.front().filter(|&&later| is_silent && later != oldest);
            for &ticket in [&oldest].into_iter().chain(later) {
                let entry = &pending.get(ticket).expect("the others were dropped").entry;
                executors.probe(now_us, entry.sender, entry.key, out);
            }
        }
        if now_us >= hedge_at_us {
            self.silent.get_or_insert(rank);
            if account.hedging_us <= account.delivered_us {
                account.hedging_us = now_us;
            }
        }
        if let Some(due_us) = [hedge_at_us, silent_at_us].into_iter().find(|&at_us| now_us < at_us) {
            self.due_us = self.due_us.min(due_us);
        }
    }

    fn fail(&mut self, now_us: Micros, rank: usize, fault: &'static str) {
        self.peers.fail(now_us, rank, fault);
        let account = &mut self.accounts[rank];
        (account.delivered_us, account.passed_over, account.overtaking) = (now_us, None, None);
    }
}
