//! Turns each decided round into an anchor, the same on every replica, for the executor to run.

use std::sync::Arc;

use tidewater_dag::{Choices, HistoryWriter, Linked, Sequencer};
use tidewater_types::dag::{Anchor, Constants, Cut, Link, Proof};
use tidewater_types::timers::Timers;
use tidewater_types::vertex::Vertex;
use tidewater_types::{Micros, REPLICAS};

use super::slot::Proposal;

/// The stamp clock is this far behind the venue's.
const STAMP_LAG_US: Micros = 3_000;

pub struct Rounds {
    timers: Timers,
    sequencer: Sequencer,
    writer: HistoryWriter,
    /// Each replica's last vertex to be kept, and when.
    kept: [Option<(Micros, Arc<Proposal>)>; REPLICAS],
    cut: Cut,
}

impl Rounds {
    pub fn new(at_us: Micros, last: &Anchor, timers: Timers) -> Self {
        Self {
            timers,
            sequencer: Sequencer::new(last.start, last.height.epoch(), at_us, last),
            writer: HistoryWriter::default(),
            kept: Default::default(),
            cut: last.cut.clone(),
        }
    }

    pub fn keep(&mut self, at_us: Micros, proposal: Arc<Proposal>) {
        proposal.tips.iter().for_each(|&(lane, tip)| self.cut.raise(lane, tip));
        let author = proposal.vertex.author.index();
        self.kept[author] = Some((at_us, proposal));
    }

    /// The anchor of the round at `at_us`, if that orders or seals anything.
    pub fn close(&mut self, at_us: Micros, parent: &Anchor) -> Option<Arc<Anchor>> {
        let timers = &self.timers;
        // A skipped author is not absent.
        let present = self.kept.iter().flatten().filter(|(kept_us, _)| kept_us + timers.absence_us > at_us);
        let history: Vec<Arc<Vertex>> = present.clone().map(|(_, it)| it.vertex.clone()).collect();
        let (mut links, mut linked): (_, Linked) = ([Link::default(); REPLICAS], [None; REPLICAS]);
        for (_, it) in present {
            (links[it.vertex.author.index()], linked[it.vertex.author.index()]) =
                (it.link, Some(&*it.vertex));
        }
        // A stored history ends with its anchor's vertex, so the first replica lends the round a copy of its own.
        let mut own = Vertex { round: at_us, links, term: parent.id.term, ..Vertex::clone(history.first()?) };
        let constants = Constants {
            lane_patience_us: timers.lane_patience_us,
            shortest_block_us: timers.shortest_block_us,
            idle_block_us: timers.idle_block_us,
            longest_block_us: timers.longest_block_us,
            outage_us: timers.outage_us(),
            ..parent.constants
        };
        let time = parent.time.max((at_us + STAMP_LAG_US) / 1_000);
        let choices = Choices { time, constants, successors: parent.successors, cancels: &self.cut };
        let anchor = self.sequencer.next(parent, &history, &own, &linked, choices);
        if anchor.cut == parent.cut && anchor.height == parent.height {
            return None;
        }
        own.anchor = Some(Box::new(anchor.clone()));
        let proof = Proof { vertex: own.link(), history: self.writer.write(None, &history, &own) };
        if anchor.height != parent.height {
            self.writer = HistoryWriter::default();
        }
        Some(Arc::new(Anchor { proof, ..anchor }))
    }
}
