//! Checks that each archived anchor follows from the part of the DAG that is stored with it.

use tidewater_dag::Verifier;
use tidewater_runner::histories;
use tidewater_types::dag::{Anchor, Link};
use tidewater_types::peer::{Replay, Step};

/// Takes consecutive blocks.
pub struct OrderCheck {
    verifier: Verifier,
    /// By the verifiers before this one.
    derived_before: u64,
}

impl OrderCheck {
    /// `parent` sealed the block before the first.
    pub fn new(parent: &Anchor) -> Self {
        Self { verifier: Verifier::new(parent.clone()), derived_before: 0 }
    }

    /// How many anchors have been worked out again.
    pub fn derived(&self) -> u64 {
        self.derived_before + self.verifier.derived
    }

    /// Passes over a block that was ordered without a DAG, as before an upgrade. Within an epoch, none such
    /// follows one that had a DAG.
    pub fn check(&mut self, replay: &Replay) -> Result<(), String> {
        let Some(histories) = histories(replay) else {
            let parent = self.verifier.newest();
            if parent.proof.vertex != Link::default() && parent.height.epoch() == replay.anchor.height.epoch()
            {
                return Err("its DAG is missing".into());
            }
            *self = Self { derived_before: self.derived(), ..Self::new(&replay.anchor) };
            return Ok(());
        };
        let mut times = Vec::new();
        for history in &histories {
            self.verifier.check(history)?;
            times.push(Step::Advance(self.verifier.newest().time));
        }
        if *self.verifier.newest() != *replay.anchor {
            Err("its anchor is not the last in its DAG".into())
        } else if !replay.steps.iter().filter(|step| matches!(step, Step::Advance(_))).eq(&times) {
            Err("its clock does not follow its anchors".into())
        } else {
            Ok(())
        }
    }
}
