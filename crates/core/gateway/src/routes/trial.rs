//! Finds a worker that limps, and one that is well again. Only traffic shows how long a worker takes, so in a trial a
//! few messages also go through a second worker, as attempts that the engine always refuses. No client waits for those.
//!
//! Their waits are compared with those of the worker in use. Every wait ends with the quickest executor's report, so one
//! that limps hides nothing. All spares are tried at once, since the nearest may be slow for the same reason.

use std::mem;

use tidewater_policy::failover::{LIMP_US, Peers, Probation, outdoes};
use tidewater_types::{Entry, Key, Micros, SenderId};

/// Two windows and a trial fit in twice [`LIMP_US`].
const WINDOW_US: Micros = LIMP_US * 2 / 5;
const TRIAL_US: Micros = LIMP_US * 3 / 5;
const SAMPLE_EVERY_US: Micros = 20_000;
/// A mean of fewer waits than this decides nothing.
const FEW_WAITS: u64 = 3;
/// A spare that has shown no gain in this many samples gets no more.
const ENOUGH_SAMPLES: u64 = 5;
/// Once all have proved late, and while nothing changes, spares are tried only this often.
const REST_US: Micros = 10_000_000;
/// A message is promised a block at most this far above the one that it arrived at.
const PROMISED_BLOCKS: u64 = 3;
const OUTDONE: &str = "another was quicker in a trial";

#[derive(Clone, Copy, Default)]
struct Mean {
    sum: u64,
    count: u64,
}

impl Mean {
    fn add(&mut self, value: u64) {
        (self.sum, self.count) = (self.sum + value, self.count + 1);
    }

    fn get(self) -> Option<u64> {
        self.so_far().filter(|_| self.count >= FEW_WAITS)
    }

    fn so_far(self) -> Option<u64> {
        self.sum.checked_div(self.count)
    }
}

struct Sample {
    name: (SenderId, Key),
    sent_us: Micros,
}

struct Trial {
    rank: usize,
    /// The worker was left, and may be gone back to. Otherwise it is a spare.
    is_return: bool,
    began_us: Micros,
    sample: Option<Sample>,
    sample_at_us: Micros,
    /// The samples' waits, and those of the worker in use meanwhile.
    waits: Mean,
    own: Mean,
}

impl Trial {
    fn new(now_us: Micros, rank: usize, is_return: bool) -> Self {
        let (waits, own) = Default::default();
        Self { rank, is_return, began_us: now_us, sample: None, sample_at_us: now_us, waits, own }
    }

    /// The mean waits of the worker in use, and of this one.
    fn means_us(&self) -> Option<[Micros; 2]> {
        // Waits as long as a whole trial are no noise, and more of them would take seconds.
        let longer_us = self.own.so_far()?.max(self.waits.so_far()?);
        let is_stark = !self.is_return && longer_us * self.waits.count >= TRIAL_US;
        let mean = if is_stark { Mean::so_far } else { Mean::get };
        Some([mean(self.own)?, mean(self.waits)?])
    }

    fn wants_sample(&self, now_us: Micros) -> bool {
        // Half of what it takes to win.
        let is_promising = |[own_us, its_us]: [Micros; 2]| outdoes(its_us, 2 * own_us.max(its_us) - its_us);
        self.sample.is_none()
            && now_us >= self.sample_at_us
            && self.waits.count <= self.own.count
            && (self.is_return
                || self.waits.count < ENOUGH_SAMPLES
                || self.means_us().is_none_or(is_promising))
    }

    /// Whether a spare beats the worker in use, once that is known.
    fn is_won(&self, now_us: Micros) -> Option<bool> {
        let [own_us, its_us] = self.means_us().filter(|_| now_us >= self.began_us + TRIAL_US)?;
        Some(outdoes(its_us, own_us))
    }

    /// Whether a worker that was left is as good as the one in use, once that is known.
    fn is_passed(&self, now_us: Micros) -> Option<bool> {
        let [own_us, its_us] = self.means_us()?;
        // A sample follows the last one's report, so it tends to find a limping worker awake. Going back
        // therefore takes a closer match than staying does.
        let is_as_good = its_us <= own_us + own_us / 4 || !outdoes(0, its_us - own_us);
        match outdoes(own_us, its_us) {
            true => Some(false),
            false => (now_us >= self.began_us + TRIAL_US).then_some(is_as_good),
        }
    }
}

/// How long the worker in use took when no spare was quicker.
struct Baseline {
    at_us: Micros,
    wait_us: Micros,
    blocks: u64,
}

impl Baseline {
    /// Whether nothing suggests that the spares have changed. A venue that recovers does so in time or in blocks.
    fn holds(&self, now_us: Micros, wait_us: Micros, blocks: u64) -> bool {
        now_us < self.at_us + REST_US
            && !outdoes(wait_us.min(self.wait_us), wait_us.max(self.wait_us))
            && blocks.abs_diff(self.blocks) <= self.blocks / 4
    }
}

/// Trials by one kind of message, whose waits can be compared.
#[derive(Default)]
pub struct Trials {
    /// Spares are tried when the worker has become slower, and not only once its messages are late.
    minds_pace: bool,
    /// The worker in use, and its waits since `window_us`, in time and in blocks.
    current: Option<usize>,
    waits: Mean,
    blocks: Mean,
    window_us: Micros,
    /// The lowest mean wait since trials last showed that all are slow.
    best_us: Option<Micros>,
    /// One round of trials has shown that, since a window last gave no cause for one.
    all_seemed_slow: bool,
    /// How long lateness alone is no cause for another round.
    late_rounds: Probation,
    /// From the last two rounds, while copies have been late ever since.
    all_late: Option<Baseline>,
    /// The spares among them are in order of rank.
    trials: Vec<Trial>,
}

impl Trials {
    pub fn new(minds_pace: bool) -> Self {
        Self { minds_pace, ..Self::default() }
    }

    /// A copy that came at `arrived_us` for the worker of this rank was committed after `wait_us`, and so many `blocks`.
    pub fn observe(&mut self, rank: usize, arrived_us: Micros, wait_us: Micros, blocks: u64) {
        if self.current == Some(rank) {
            self.waits.add(wait_us);
            self.blocks.add(blocks);
            // An earlier one may have met a slowness that has ended for all.
            let trials = self.trials.iter_mut().filter(|trial| trial.began_us <= arrived_us);
            trials.for_each(|trial| trial.own.add(wait_us));
        }
    }

    /// A worker on trial, if it is to be timed by this message.
    pub fn sample(&mut self, now_us: Micros, entry: &Entry) -> Option<usize> {
        let trial =
            self.trials.iter_mut().filter(|it| it.wants_sample(now_us)).min_by_key(|it| it.sample_at_us)?;
        let name = (entry.sender, entry.key);
        trial.sample = Some(Sample { name, sent_us: now_us });
        trial.sample_at_us = now_us + SAMPLE_EVERY_US;
        Some(trial.rank)
    }

    /// A trial of this key has been committed.
    pub fn reported(&mut self, now_us: Micros, name: (SenderId, Key)) {
        for trial in &mut self.trials {
            if let Some(sample) = trial.sample.take_if(|sample| sample.name == name) {
                trial.waits.add(now_us - sample.sent_us);
            }
        }
    }

    /// Tries a worker that was left, unless it is on trial already.
    pub fn try_return(&mut self, now_us: Micros, rank: usize) {
        if self.trials.iter().all(|trial| trial.rank != rank) {
            self.trials.push(Trial::new(now_us, rank, true));
        }
    }

    pub fn review(&mut self, now_us: Micros, patience_us: Micros, peers: &mut Peers) {
        if mem::replace(&mut self.current, peers.current_rank()) != self.current {
            self.trials.clear();
            self.all_late = None;
            self.open_window(now_us);
        }
        let Some(current) = self.current else { return };
        self.trials.retain_mut(|trial| {
            if trial.sample.take_if(|sample| now_us >= sample.sent_us + 2 * patience_us).is_some() {
                trial.waits.add(2 * patience_us);
            }
            if !peers.is_fit(trial.rank) || peers.is_barred(trial.rank) != trial.is_return {
                return false;
            }
            match trial.is_passed(now_us).filter(|_| trial.is_return) {
                Some(true) => peers.pardon(now_us, trial.rank),
                Some(false) => peers.bar(now_us, trial.rank, OUTDONE),
                None => return true,
            }
            false
        });
        if self.trials.iter().any(|trial| !trial.is_return) {
            self.decide(now_us, current, peers);
        } else if let Some(mean_us) = self.waits.get().filter(|_| now_us >= self.window_us + WINDOW_US) {
            let best_us = *self.best_us.insert(self.best_us.map_or(mean_us, |us| us.min(mean_us)));
            let is_slow = self.minds_pace && outdoes(best_us, mean_us);
            // However usual its pace has become, the venue may have got quicker without it.
            let blocks = self.blocks.get().unwrap_or(0);
            let is_late = blocks > PROMISED_BLOCKS;
            self.all_late.take_if(|it| !is_late || !it.holds(now_us, mean_us, blocks));
            let is_suspect = is_late && self.all_late.is_none();
            self.all_seemed_slow &= is_slow || is_suspect;
            let is_due = is_suspect && self.late_rounds.is_over(now_us);
            if is_due {
                self.late_rounds.begin(now_us);
            }
            if is_slow || is_due {
                let spares = (0..peers.len()).filter(|&it| it != current && peers.is_good(peers.node(it)));
                self.trials.extend(spares.map(|rank| Trial::new(now_us, rank, false)));
            }
            self.open_window(now_us);
        }
    }

    fn open_window(&mut self, now_us: Micros) {
        (self.waits, self.blocks, self.window_us) = (Mean::default(), Mean::default(), now_us);
    }

    /// Ends the spares' trials once one has won, or all have lost.
    fn decide(&mut self, now_us: Micros, current: usize, peers: &mut Peers) {
        let spares = || self.trials.iter().filter(|trial| !trial.is_return);
        if let Some(winner) = spares().find(|trial| trial.is_won(now_us) == Some(true)) {
            peers.bar(now_us, current, OUTDONE);
            for nearer in spares().take_while(|trial| trial.rank < winner.rank) {
                let means_us = winner.waits.so_far().zip(nearer.waits.so_far());
                if means_us.is_none_or(|(winners_us, its_us)| outdoes(winners_us, its_us)) {
                    peers.bar(now_us, nearer.rank, OUTDONE);
                }
            }
        } else if spares().any(|trial| trial.is_won(now_us).is_none()) {
            return;
        // A fault that makes a worker limp often slows all for a moment, so it takes two rounds to show that.
        } else if mem::replace(&mut self.all_seemed_slow, true) {
            self.best_us = self.waits.get();
            let means = self.waits.get().zip(self.blocks.get());
            self.all_late = means.map(|(wait_us, blocks)| Baseline { at_us: now_us, wait_us, blocks });
        }
        self.trials.retain(|trial| trial.is_return);
        self.open_window(now_us);
    }
}
