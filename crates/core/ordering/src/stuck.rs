//! Finds the workers whose batches have stopped committing while the others' go on, as when one is cut off.
//!
//! Every primary watches, so a new leader knows at once. Heavy lanes do not count, since the leader holds those back.

use tidewater_types::Micros;
use tidewater_types::batch::LaneKind;
use tidewater_types::dag::WorkerTips;
use tidewater_types::vertex::Watermark;

#[derive(Default)]
pub struct StuckWorkers {
    /// By place in the cut, for each worker that runs: a watermark that it gave, and when. That is replaced once
    /// its batches have committed.
    awaited: Vec<Option<(Watermark, Micros)>>,
}

impl StuckWorkers {
    /// Takes the newest watermark of each worker that runs, and how far its lanes have committed.
    pub fn watch(&mut self, now_us: Micros, workers: &[Option<(Watermark, WorkerTips)>]) {
        self.awaited.resize(workers.len(), None);
        for (awaited, worker) in self.awaited.iter_mut().zip(workers) {
            *awaited = worker.map(|(newest, committed)| {
                let lanes = [LaneKind::Cancels, LaneKind::Orders].map(|kind| kind as usize);
                let waits =
                    |it: &Watermark| lanes.iter().any(|&lane| it.seqs[lane] > committed.tips[lane].seq);
                awaited.filter(|(it, _)| waits(it) && waits(&newest)).unwrap_or((newest, now_us))
            });
        }
    }

    /// The places of those that have waited over `patience_us` longer than the median.
    pub fn places(&self, patience_us: Micros) -> impl Iterator<Item = u16> {
        let mut all_us = Vec::from_iter(self.awaited.iter().flatten().map(|&(_, since_us)| since_us));
        all_us.sort_unstable();
        let median_us = all_us.get(all_us.len() / 2).copied().unwrap_or(0);
        let places = (0..).zip(&self.awaited);
        places.filter_map(move |(place, &awaited)| (awaited?.1 + patience_us < median_us).then_some(place))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For 100 ms, none of the batches of `kind` commit at the first `count` workers.
    fn stuck(kind: LaneKind, count: usize) -> Vec<u16> {
        let mut stuck = StuckWorkers::default();
        for ms in 1..=100 {
            let worker = |place| {
                let mut committed = WorkerTips::default();
                committed.tips.iter_mut().for_each(|tip| tip.seq = ms);
                committed.tips[kind as usize].seq = if place < count { 0 } else { ms };
                Some((Watermark { seqs: [ms + 10; 3], ..Watermark::default() }, committed))
            };
            stuck.watch(1_000 * ms, &Vec::from_iter((0..7).map(worker)));
        }
        stuck.places(80_000).collect()
    }

    #[test]
    fn a_delay_that_most_workers_share_or_that_the_leader_causes_is_nobodys_failure() {
        assert_eq!(stuck(LaneKind::Cancels, 3), [0, 1, 2]);
        assert_eq!(stuck(LaneKind::Orders, 1), [0]);
        assert!(stuck(LaneKind::Cancels, 4).is_empty() && stuck(LaneKind::Heavy, 1).is_empty());
    }
}
