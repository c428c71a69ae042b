//! Times the [stages](tidewater_policy::stages) of this worker's own messages, from their gateway to its disk.

use std::collections::VecDeque;

use tidewater_policy::stages::{Mix, Stage, Stages};
use tidewater_types::batch::LaneKind;
use tidewater_types::machine::Status;
use tidewater_types::{Class, Micros};

/// Later batches go untimed while a disk hangs.
const MOST_UNSYNCED: usize = 4096;

/// Messages that came together.
struct Arrival {
    at_us: Micros,
    held_us: u32,
    mix: Mix,
}

#[derive(Default)]
struct Lane {
    /// Those of the batch that is being filled.
    arrivals: Vec<Arrival>,
    /// Each batch's place, and when it was cut.
    unsynced: VecDeque<(u64, Micros, Mix)>,
}

#[derive(Default)]
pub struct Timing {
    /// How long the copies that are now being taken were held up on their way here.
    pub held_us: u32,
    lanes: [Lane; LaneKind::ALL.len()],
    stages: Stages,
}

impl Timing {
    #[inline]
    pub fn took(&mut self, now_us: Micros, kind: LaneKind, class: Class) {
        let (arrivals, held_us) = (&mut self.lanes[kind as usize].arrivals, self.held_us);
        if arrivals.last().is_none_or(|last| (last.at_us, last.held_us) != (now_us, held_us)) {
            arrivals.push(Arrival { at_us: now_us, held_us, mix: Mix::default() });
        }
        arrivals.last_mut().expect("there is one").mix.add(class, 1);
    }

    pub fn cut(&mut self, now_us: Micros, kind: LaneKind, seq: u64) {
        let (lane, mut all) = (&mut self.lanes[kind as usize], Mix::default());
        for Arrival { at_us, held_us, mix } in lane.arrivals.drain(..) {
            self.stages.add_mix(Stage::ToWorker, mix, held_us.into());
            self.stages.add_mix(Stage::Batching, mix, now_us.saturating_sub(at_us));
            all.join(mix);
        }
        if lane.unsynced.len() < MOST_UNSYNCED {
            lane.unsynced.push_back((seq, now_us, all));
        }
    }

    pub fn synced(&mut self, now_us: Micros, kind: LaneKind, seq: u64) {
        let unsynced = &mut self.lanes[kind as usize].unsynced;
        while let Some((_, cut_us, mix)) = unsynced.pop_front_if(|(its, ..)| *its <= seq) {
            self.stages.add_mix(Stage::Sync, mix, now_us.saturating_sub(cut_us));
        }
    }

    pub fn report(&self, status: &mut Status) {
        self.stages.report(status);
    }
}
