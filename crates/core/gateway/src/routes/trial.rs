//! Finds a worker that limps, and one that is well again. Only traffic shows how long a worker takes, so in a
//! trial a few copies go through a second worker as well. No client waits for that one.
//!
//! An executor then reports such a key twice, and does not say which copy came first. If the first report is
//! sooner than the worker in use delivers, the other is the better. If the second is no later, it is as good.
//! Every wait ends with the quickest executor's report, so one that limps hides nothing. All spares are tried at once,
//! each by other copies, since the nearest may be slow for the same reason as the worker in use.

use std::mem;

use tidewater_policy::failover::{LIMP_US, Peers, Probation, outdoes};
use tidewater_types::peer::Notice;
use tidewater_types::{Entry, Fate, Key, Micros, REPLICAS, SenderId};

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

/// A message that is with both workers.
struct Sample {
    name: (SenderId, Key),
    sent_us: Micros,
    /// How many of its copies each executor has reported, by rank, and whether it has yet to run.
    reports_from: [(usize, bool); REPLICAS],
    /// The most that any has.
    reports: usize,
}

struct Trial {
    rank: usize,
    /// The worker was left, and may be gone back to. Otherwise it is a spare.
    is_return: bool,
    began_us: Micros,
    sample: Option<Sample>,
    sample_at_us: Micros,
    /// The samples' waits for their first report, and for their second.
    waits: [Mean; 2],
    /// Those of the copies in between, which only the worker in use had.
    own: Mean,
}

impl Trial {
    fn new(now_us: Micros, rank: usize, is_return: bool) -> Self {
        let (waits, own) = Default::default();
        Self { rank, is_return, began_us: now_us, sample: None, sample_at_us: now_us, waits, own }
    }

    fn reported(&mut self, now_us: Micros, executor: usize, notice: &Notice) {
        let Some(sample) = self.sample.as_mut().filter(|it| it.name == (notice.sender, notice.key)) else {
            return;
        };
        let (reports, is_queued) = &mut sample.reports_from[executor];
        let was_queued = mem::replace(is_queued, matches!(notice.fate, Fate::Committed { .. }));
        // The outcome of an order that was queued is no word of another copy.
        *reports += usize::from(*is_queued || !was_queued);
        if *reports > sample.reports {
            self.waits[sample.reports].add(now_us - sample.sent_us);
            sample.reports += 1;
            self.sample.take_if(|sample| sample.reports == self.waits.len());
        }
    }

    /// The mean waits: the worker's own, and for a sample's first and second report.
    fn means_us(&self) -> Option<[Micros; 3]> {
        // Waits as long as a whole trial are no noise, and more of them would take seconds.
        let is_stark = !self.is_return && self.waits[1].sum >= TRIAL_US;
        let mean = if is_stark { Mean::so_far } else { Mean::get };
        Some([mean(self.own)?, mean(self.waits[0])?, mean(self.waits[1])?])
    }

    fn wants_sample(&self, now_us: Micros) -> bool {
        // Half of what it takes to win.
        let is_promising = |[own_us, first_us, second_us]: [Micros; 3]| {
            outdoes(first_us, 2 * own_us.max(second_us).max(first_us) - first_us)
        };
        self.sample.is_none()
            && now_us >= self.sample_at_us
            && self.waits[0].count <= self.own.count
            && (self.is_return
                || self.waits[0].count < ENOUGH_SAMPLES
                || self.means_us().is_none_or(is_promising))
    }

    /// Whether its samples' first or second reports come clearly sooner than those of another trial.
    fn outdoes(&self, other: &Self, report: usize) -> Option<bool> {
        Some(outdoes(self.waits[report].so_far()?, other.waits[report].so_far()?))
    }

    /// Whether a spare beats the worker in use, once that is known.
    fn is_won(&self, now_us: Micros) -> Option<bool> {
        let [own_us, first_us, second_us] = self.means_us().filter(|_| now_us >= self.began_us + TRIAL_US)?;
        // The two reports of one message differ by all that a worker adds, and by nothing that the venue does.
        let is_the_slower = outdoes(first_us, second_us) && own_us > first_us.midpoint(second_us);
        Some(is_the_slower || outdoes(first_us, own_us))
    }

    /// Whether a worker that was left is as good as the one in use, once that is known.
    fn is_passed(&self, now_us: Micros) -> Option<bool> {
        let [own_us, _, second_us] = self.means_us()?;
        // A sample follows the last one's report, so it tends to find a limping worker awake. Going back
        // therefore takes a closer match than staying does.
        let is_as_good = second_us <= own_us + own_us / 4 || !outdoes(0, second_us - own_us);
        match outdoes(own_us, second_us) {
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

    /// A copy that only the worker of this rank had was committed after `wait_us`, and so many `blocks`.
    pub fn observe(&mut self, rank: usize, wait_us: Micros, blocks: u64) {
        if self.current == Some(rank) {
            self.waits.add(wait_us);
            self.blocks.add(blocks);
            self.trials.iter_mut().for_each(|trial| trial.own.add(wait_us));
        }
    }

    /// A worker on trial, if this message is to go there too. Those in between show the other's waits.
    pub fn sample(&mut self, now_us: Micros, entry: &Entry) -> Option<usize> {
        let trial =
            self.trials.iter_mut().filter(|it| it.wants_sample(now_us)).min_by_key(|it| it.sample_at_us)?;
        let name = (entry.sender, entry.key);
        trial.sample = Some(Sample { name, sent_us: now_us, reports_from: [(0, false); _], reports: 0 });
        trial.sample_at_us = now_us + SAMPLE_EVERY_US;
        Some(trial.rank)
    }

    /// A worker has declined this key, so it will not be reported twice.
    pub fn declined(&mut self, name: (SenderId, Key)) {
        for trial in &mut self.trials {
            trial.sample.take_if(|sample| sample.name == name);
        }
    }

    /// The executor of rank `executor` has reported on these keys.
    #[inline]
    pub fn reported(&mut self, now_us: Micros, executor: usize, notices: &[Notice]) {
        for trial in self.trials.iter_mut().filter(|trial| trial.sample.is_some()) {
            notices.iter().for_each(|notice| trial.reported(now_us, executor, notice));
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
            if let Some(lost) = trial.sample.take_if(|sample| now_us >= sample.sent_us + 2 * patience_us) {
                trial.waits[lost.reports..].iter_mut().for_each(|waits| waits.add(2 * patience_us));
            }
            if !peers.is_fit(trial.rank) || peers.is_barred(trial.rank) != trial.is_return {
                return false;
            }
            match trial.is_passed(now_us).filter(|_| trial.is_return) {
                Some(true) => peers.pardon(now_us, trial.rank),
                Some(false) => peers.bar(now_us, trial.rank),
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
        // A spare that is slower than the worker in use shows that only in its second reports. Its first are that
        // worker's, and may make it seem to win.
        let is_beaten = |trial: &Trial| spares().any(|other| other.outdoes(trial, 1) == Some(true));
        if let Some(winner) = spares().find(|trial| trial.is_won(now_us) == Some(true) && !is_beaten(trial)) {
            peers.bar(now_us, current);
            for nearer in spares().take_while(|trial| trial.rank < winner.rank) {
                if winner.outdoes(nearer, 0) != Some(false) || is_beaten(nearer) {
                    peers.bar(now_us, nearer.rank);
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
