//! Times the [stages](tidewater_policy::stages) of this replica's own batches, from their commit to their notices. It also
//! counts the primary's stages, by what each batch holds.

use std::collections::VecDeque;

use borsh::BorshDeserialize;
use tidewater_policy::stages::{Mix, Stage, Stages};
use tidewater_types::Micros;
use tidewater_types::batch::{LaneId, LaneKind, Plain, Routed};
use tidewater_types::machine::Status;
use tidewater_types::peer::{LaneWait, Step};

/// The first so many entries of a batch stand for all.
const SAMPLED_ENTRIES: usize = 32;
/// An executor that is further behind leaves the rest untimed.
const MOST_WAITING: usize = 16_384;

struct Committed {
    wait: LaneWait,
    at_us: Micros,
    /// [`Timing::lacked_us`] as it was then.
    lacked_us: Micros,
}

/// Batches of the anchor that is running.
struct Running {
    anchor: u64,
    /// They have run once so many of its steps have.
    steps: usize,
    mix: Mix,
    since_us: Micros,
}

#[derive(Default)]
pub struct Timing {
    now_us: Micros,
    /// The least by which this clock has been ahead of a commit's time.
    least_ahead_us: Option<i64>,
    /// For how long in all the next anchor has lacked a batch.
    lacked_us: Micros,
    /// Whether it does, and whether it did at `now_us` too.
    lacks: bool,
    lacked: bool,
    committed: VecDeque<Committed>,
    running: VecDeque<Running>,
    /// The last anchor to start, and how many steps it has.
    started: (u64, usize),
    stages: Stages,
}

impl Timing {
    pub fn commit(&mut self, now_us: Micros, waits: Vec<LaneWait>) {
        self.advance(now_us);
        for wait in waits.into_iter().take(MOST_WAITING - self.committed.len()) {
            // A busy executor hears of a commit late, and the quickest so far shows by how much.
            let ahead_us = now_us.wrapping_sub(wait.committed_us) as i64;
            let least_us =
                self.least_ahead_us.insert(self.least_ahead_us.map_or(ahead_us, |it| it.min(ahead_us)));
            let at_us = now_us.saturating_sub(ahead_us.abs_diff(*least_us));
            self.committed.push_back(Committed { wait, at_us, lacked_us: self.lacked_us });
        }
    }

    /// The primary may have restarted, on another clock.
    pub fn lose_primary(&mut self) {
        self.least_ahead_us = None;
    }

    pub fn lacked_us(&self) -> Micros {
        self.lacked_us
    }

    pub fn lack_batches(&mut self) {
        self.lacks = true;
    }

    /// The anchor that starts now has these batches of `lane`. They are the last of its `steps` so far, from `first` on.
    pub fn start_lane(&mut self, anchor: u64, lane: LaneId, steps: &VecDeque<Step>, first: usize) {
        while self.committed.pop_front_if(|it| it.wait.anchor < anchor).is_some() {}
        let mut its = self.committed.iter().take_while(|it| it.wait.anchor == anchor);
        let Some(&Committed { wait, at_us, lacked_us }) = its.find(|it| it.wait.lane == lane) else { return };
        let mut mix = Mix::default();
        for step in steps.range(first..) {
            if let Step::Apply(body) = step {
                mix.join(mix_of(body));
            }
        }
        let (is_heavy, batches_us) = (lane.kind == LaneKind::Heavy, self.lacked_us - lacked_us);
        for (stage, took_us) in [
            (Stage::Proposal, wait.proposal_us),
            (Stage::Certificate, if is_heavy { 0 } else { wait.held_us }),
            (Stage::Pacer, if is_heavy { wait.held_us } else { 0 }),
            (Stage::Vote, wait.vote_us),
            (Stage::Batches, batches_us),
            (Stage::Queue, self.now_us.saturating_sub(at_us + batches_us)),
        ] {
            self.stages.add_mix(stage, mix, took_us);
        }
        self.running.push_back(Running { anchor, steps: steps.len(), mix, since_us: self.now_us });
    }

    pub fn start(&mut self, anchor: u64, steps: usize) {
        (self.started, self.lacks, self.lacked) = ((anchor, steps), false, false);
    }

    /// See [`Feed::note_time`](crate::feed::Feed::note_time).
    pub fn note_time(&mut self, now_us: Micros, steps_left: usize) {
        self.advance(now_us);
        let (anchor, steps) = self.started;
        let has_run = |it: &mut Running| it.anchor != anchor || it.steps + steps_left <= steps;
        while let Some(Running { mix, since_us, .. }) = self.running.pop_front_if(has_run) {
            self.stages.add_mix(Stage::Engine, mix, self.now_us - since_us);
        }
    }

    fn advance(&mut self, now_us: Micros) {
        let passed_us = now_us.saturating_sub(self.now_us);
        self.lacked_us += if self.lacked { passed_us } else { 0 };
        (self.now_us, self.lacked) = (self.now_us + passed_us, self.lacks);
    }

    pub fn report(&self, status: &mut Status) {
        self.stages.report(status);
    }
}

fn mix_of(body: &[u8]) -> Mix {
    let (mut rest, mut plain, mut mix) = (body, Plain::default(), Mix::default());
    for _ in 0..SAMPLED_ENTRIES {
        let (attempt, class) = if rest.is_empty() {
            break;
        } else if plain.read(&mut rest) {
            (plain.attempt(), plain.decode(plain.kind).entry.action.class())
        } else if let Ok(routed) = Routed::deserialize(&mut rest) {
            (routed.attempt, routed.entry.action.class())
        } else {
            break;
        };
        if let Some(class) = class.filter(|_| attempt.is_none_or(|it| !it.is_trial)) {
            mix.add(class, 1);
        }
    }
    mix.scaled(body.len() - rest.len(), body.len())
}
