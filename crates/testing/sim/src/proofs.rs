//! Holds each committed anchor to its history: it must follow from it, and its batches must be certified there
//! and have been on four disks.

use tidewater_dag::{Certificates, HistoryReader, Verifier, moved};
use tidewater_types::batch::LaneKind;
use tidewater_types::dag::Anchor;
use tidewater_types::seal::Rules;
use tidewater_types::{Height, QUORUM};

use crate::disks::Disks;
use crate::outcome::Coverage;
use crate::world::Failure;

pub struct Proofs {
    pub disks: Disks,
    /// Earlier blocks were made before the run, so their batches may have left the disks unseen.
    pub watched_from: Height,
    verifier: Verifier,
    reader: HistoryReader,
    certificates: Certificates,
}

impl Proofs {
    pub fn new(genesis: Anchor) -> Self {
        Self {
            disks: Disks::default(),
            watched_from: Height(0),
            verifier: Verifier::new(genesis),
            reader: Default::default(),
            certificates: Default::default(),
        }
    }

    pub fn next_index(&self) -> u64 {
        self.verifier.newest().id.index + 1
    }

    pub fn check(&mut self, anchor: &Anchor, coverage: &mut Coverage) -> Result<(), Failure> {
        let (parent, index) = (self.verifier.newest().clone(), anchor.id.index);
        self.verifier.check(&anchor.proof.history)?;
        if self.verifier.newest() != anchor {
            return Err(format!("anchor {index} is not the one in its history"));
        }
        let history = self.reader.read(&anchor.proof.history).map_err(|error| error.to_string())?;
        for (lane, tip) in moved(&parent, anchor) {
            let held = history.linked.iter().flatten().filter_map(|vertex| vertex.receipts.tip(lane));
            let is_certified = held.filter(|held| held.seq >= tip.seq).count() >= QUORUM;
            let is_order = lane.kind == LaneKind::Orders;
            if !is_certified && (is_order && anchor.rules < Rules::V7 || !anchor.constants.overlap) {
                return Err(format!("uncertified: anchor {index} takes {lane:?} beyond its fourth receipt"));
            }
            coverage.count(if is_certified { "tips certified first" } else { "tips overlapped" });
            coverage.add("orders overlapped", u64::from(is_order && !is_certified));
        }
        if anchor.height >= self.watched_from {
            coverage.add("batches found on four disks", self.disks.check(&parent, anchor)?);
        }
        coverage.add("replicas struck", (anchor.struck - parent.struck).count() as u64);
        self.certificates.push(&parent, &history);
        while self.certificates.pop().is_some() {}
        Ok(())
    }

    /// After a drain, every batch has its certificate in the stored history.
    pub fn is_drained(&self) -> bool {
        self.certificates.waiting().is_none()
    }
}
