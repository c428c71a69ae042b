//! One batch, its receipts and its certificate. Like ballots, receipts stay in flight for ever.

use tidewater_types::Incarnation;
use tidewater_types::dag::Standing;
use tidewater_types::seal::Rules;

use crate::protocol::{Anchor, Flaw, Venue};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Order,
    Cancel,
}

impl Kind {
    /// Whether its proof overlaps the vote. If not, it is certified before it is proposed.
    pub fn overlaps(self, rules: Rules) -> bool {
        self == Self::Cancel || rules >= Rules::V7
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Worker {
    pub incarnation: Incarnation,
    /// The batch is on its disk.
    pub holds: bool,
    /// It has lost its disk, and has not caught up since.
    pub bad: bool,
    /// The incarnations whose receipts its primary has passed on while caught up.
    receipts: Vec<Incarnation>,
}

impl Worker {
    pub fn first() -> Self {
        Self { incarnation: Incarnation(1), holds: false, bad: false, receipts: Vec::new() }
    }
}

pub fn orders_the_batch<const N: usize>(chain: &[Anchor<N>]) -> bool {
    chain.iter().any(|anchor| anchor.adds.is_some())
}

impl<const N: usize> Venue<N> {
    /// The worker syncs the batch, from its author or from a peer, and gives its receipt.
    pub fn store(&mut self, at: usize) {
        let (is_active, worker) = (self.replicas[at].standing == Standing::Active, &mut self.workers[at]);
        worker.holds = true;
        if is_active && !worker.receipts.contains(&worker.incarnation) {
            worker.receipts.push(worker.incarnation);
        }
    }

    pub fn wipe_worker(&mut self, at: usize) {
        let worker = &mut self.workers[at];
        (worker.incarnation.0, worker.holds, worker.bad) = (worker.incarnation.0 + 1, false, true);
    }

    /// A worker's disk is good again once a committed anchor names it, and it holds what was ordered by then.
    pub fn catch_worker_up(&mut self, at: usize, flaw: Option<Flaw>) {
        let worker = &mut self.workers[at];
        if let Some(since) = self.committed.iter().position(|it| it.workers[at] == worker.incarnation) {
            let owes = orders_the_batch(&self.committed[..=since]) && !worker.holds;
            worker.bad &= owes && flaw != Some(Flaw::OwesNoBatches);
        }
    }

    /// Whether a majority has given receipts, from the incarnations that an anchor names.
    pub fn is_certified(&self, named: &[Incarnation; N], flaw: Option<Flaw>) -> bool {
        let counts = |(worker, named): &(&Worker, &Incarnation)| {
            worker.receipts.iter().any(|it| it == *named || flaw == Some(Flaw::CountsReplacedWorkers))
        };
        self.workers.iter().zip(named).filter(counts).count()
            + usize::from(flaw == Some(Flaw::CertifiesWithFewer))
            > N / 2
    }

    /// Whether this replica has grounds to vote for what `anchor` adds. The votes of a majority are grounds too,
    /// which is left to [`Self::fetch`].
    pub fn may_vouch(&self, at: usize, anchor: &Anchor<N>, flaw: Option<Flaw>) -> bool {
        let earlier = self.replicas[at].chain.last().filter(|_| flaw == Some(Flaw::VotesByEarlierRules));
        anchor.adds.is_none_or(|kind| !kind.overlaps(earlier.unwrap_or(anchor).rules))
            || self.workers[at].holds
            || self.is_certified(&anchor.workers, flaw)
            || flaw == Some(Flaw::VotesWithoutTheBatch)
    }

    /// Whether the batch is committed, and on so few disks that the faults which are still allowed could take them all.
    pub fn may_lose_the_batch(&self) -> bool {
        let counted = (0..N).filter(|&at| self.workers[at].holds || self.is_bad(at));
        orders_the_batch(&self.committed) && counted.count() <= N / 2
    }
}
