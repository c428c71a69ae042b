//! Finds a worker that limps, and one that is well again. Only traffic shows how long a worker takes, so in a
//! trial a few cancels go through a second worker as well. No client waits for that one.
//!
//! An executor then reports such a key twice, and does not say which copy came first. If the first report is
//! sooner than the worker in use delivers, the other is the better. If the second is no later, it is as good.
//! Every wait is that of a cancel, and ends with the quickest executor's report, so one that limps hides nothing.

use std::mem;

use tidewater_types::failover::{LIMP_US, Peers, outdoes};
use tidewater_types::{Entry, Key, Micros, REPLICAS, SenderId};

/// Two windows and a trial fit in twice [`LIMP_US`].
const WINDOW_US: Micros = LIMP_US * 2 / 5;
const TRIAL_US: Micros = LIMP_US * 3 / 5;
const SAMPLE_EVERY_US: Micros = 20_000;
/// A mean of fewer waits than this decides nothing.
const FEW_WAITS: u64 = 3;

#[derive(Clone, Copy, Default)]
struct Mean {
    sum_us: Micros,
    count: u64,
}

impl Mean {
    fn add(&mut self, wait_us: Micros) {
        (self.sum_us, self.count) = (self.sum_us + wait_us, self.count + 1);
    }

    fn get(self) -> Option<Micros> {
        (self.count >= FEW_WAITS).then(|| self.sum_us / self.count)
    }
}

/// The cancel that is with both workers.
struct Sample {
    name: (SenderId, Key),
    sent_us: Micros,
    /// How often each executor has reported it, by rank.
    reports_from: [usize; REPLICAS],
    /// The most that any has.
    reports: usize,
}

struct Trial {
    rank: usize,
    began_us: Micros,
    sample: Option<Sample>,
    sample_at_us: Micros,
    /// The samples' waits for their first report, and for their second.
    waits: [Mean; 2],
}

#[derive(Default)]
pub struct Trials {
    /// The worker in use, and its waits since `window_us`.
    current: Option<usize>,
    waits: Mean,
    window_us: Micros,
    /// The lowest mean wait since trials last showed that all are slow.
    best_us: Option<Micros>,
    /// One trial has shown that, since a window last came near `best_us`.
    all_seemed_slow: bool,
    trial: Option<Trial>,
}

impl Trials {
    /// A cancel that only the worker of this rank had was committed after `wait_us`.
    pub fn observe(&mut self, rank: usize, wait_us: Micros) {
        if self.current == Some(rank) {
            self.waits.add(wait_us);
        }
    }

    /// The worker on trial, if this cancel is to go there too. Those in between show the other's waits.
    pub fn sample(&mut self, now_us: Micros, cancel: &Entry) -> Option<usize> {
        let trial = self.trial.as_mut().filter(|it| it.sample.is_none() && now_us >= it.sample_at_us)?;
        (trial.waits[0].count <= self.waits.count).then(|| {
            trial.sample = Some(Sample {
                name: (cancel.sender, cancel.key),
                sent_us: now_us,
                reports_from: [0; _],
                reports: 0,
            });
            trial.sample_at_us = now_us + SAMPLE_EVERY_US;
            trial.rank
        })
    }

    /// A worker has declined this key, so it will not be reported twice.
    pub fn declined(&mut self, name: (SenderId, Key)) {
        if let Some(trial) = &mut self.trial {
            trial.sample.take_if(|sample| sample.name == name);
        }
    }

    /// The executor of rank `executor` has reported on these keys.
    #[inline]
    pub fn reported(
        &mut self,
        now_us: Micros,
        executor: usize,
        names: impl Iterator<Item = (SenderId, Key)>,
    ) {
        let Some(Trial { sample: slot @ Some(_), waits, .. }) = &mut self.trial else { return };
        for name in names {
            let Some(sample) = slot.as_mut().filter(|sample| sample.name == name) else { continue };
            sample.reports_from[executor] += 1;
            if sample.reports_from[executor] > sample.reports {
                waits[sample.reports].add(now_us - sample.sent_us);
                sample.reports += 1;
                slot.take_if(|sample| sample.reports == waits.len());
            }
        }
    }

    /// Does nothing while another trial runs.
    pub fn begin(&mut self, now_us: Micros, rank: usize) {
        if self.trial.is_none() {
            let waits = Default::default();
            self.trial = Some(Trial { rank, began_us: now_us, sample: None, sample_at_us: now_us, waits });
            self.waits = Mean::default();
        }
    }

    pub fn review(&mut self, now_us: Micros, patience_us: Micros, peers: &mut Peers) {
        if mem::replace(&mut self.current, peers.current_rank()) != self.current {
            self.end(now_us);
        }
        let Some(current) = self.current else { return };
        if self.trial.is_some() {
            self.decide(now_us, patience_us, current, peers);
        } else if let Some(mean_us) = self.waits.get().filter(|_| now_us >= self.window_us + WINDOW_US) {
            self.end(now_us);
            let best_us = *self.best_us.insert(self.best_us.map_or(mean_us, |us| us.min(mean_us)));
            let is_slow = outdoes(best_us, mean_us);
            self.all_seemed_slow &= is_slow;
            if let Some(spare) = peers.best_but(self.current).filter(|_| is_slow) {
                self.begin(now_us, spare);
            }
        }
    }

    fn end(&mut self, now_us: Micros) {
        (self.waits, self.window_us, self.trial) = (Mean::default(), now_us, None);
    }

    fn decide(&mut self, now_us: Micros, patience_us: Micros, current: usize, peers: &mut Peers) {
        let Some(Trial { rank, began_us, sample, waits, .. }) = &mut self.trial else { return };
        if let Some(lost) = sample.take_if(|sample| now_us >= sample.sent_us + 2 * patience_us) {
            waits[lost.reports..].iter_mut().for_each(|waits| waits.add(2 * patience_us));
        }
        if !peers.is_fit(*rank) {
            return self.end(now_us);
        }
        let (Some(own_us), [Some(first_us), Some(second_us)]) = (self.waits.get(), waits.map(Mean::get))
        else {
            return;
        };
        // The two reports of one cancel differ by all that a worker adds, and by nothing that the venue does.
        let is_the_slower = outdoes(first_us, second_us) && own_us > first_us.midpoint(second_us);
        // A sample follows the last one's report, so it tends to find a limping worker awake. Going back
        // therefore takes a closer match than staying does.
        let is_as_good = second_us <= own_us + own_us / 4 || !outdoes(0, second_us - own_us);
        match peers.is_barred(*rank) {
            true if outdoes(own_us, second_us) => peers.bar(now_us, *rank),
            _ if now_us < *began_us + TRIAL_US => return,
            true if is_as_good => peers.pardon(now_us, *rank),
            true => peers.bar(now_us, *rank),
            false if is_the_slower || outdoes(first_us, own_us) => peers.bar(now_us, current),
            // A fault that makes a worker limp often slows all for a moment, so it takes two trials to show that.
            false if !mem::replace(&mut self.all_seemed_slow, true) => {}
            false => self.best_us = Some(own_us),
        }
        self.end(now_us);
    }
}
