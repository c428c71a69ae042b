//! `uncertified`: every message in a block is in a batch whose certificate names four different replicas.
//!
//! Blocks do not name their batches. So each lane's certificates must cover its batches without a gap, and one
//! message of each block must be found among them.

use std::collections::BTreeSet;

use foldhash::HashMap;
use tidewater_types::batch::LaneId;
use tidewater_types::query::certificate::{Certificate, KeyCertificate};
use tidewater_types::{Height, QUORUM, REPLICAS};

use crate::chain::Chain;
use crate::findings::{Findings, Promise};

/// Takes the answers of one stream, which come in order of height.
#[derive(Default)]
pub(crate) struct Certificates {
    /// The last batch of each lane that has a certificate.
    tips: HashMap<LaneId, u64>,
    /// The blocks that were asked about, and whether one of their messages was found.
    asked: HashMap<Height, bool>,
}

impl Certificates {
    pub fn add(
        &mut self,
        height: Height,
        all: &[Certificate],
        sample: Option<&KeyCertificate>,
        findings: &mut Findings,
    ) {
        let mut broken = |problem, certificate: &Certificate| {
            findings.add(Promise::Uncertified, || format!("block {height}: {problem}: {certificate:?}"))
        };
        for certificate in all.iter().chain(sample.map(|it| &it.certificate)) {
            let replicas: BTreeSet<_> =
                certificate.replicas.iter().filter(|it| it.index() < REPLICAS).collect();
            if replicas.len() < QUORUM {
                broken("fewer than four replicas", certificate);
            }
        }
        for certificate in all {
            if certificate.first > self.tips.insert(certificate.lane, certificate.tip.seq).unwrap_or(0) + 1 {
                broken("the batch before this has no certificate", certificate);
            }
        }
        if let Some(KeyCertificate { certificate, batch, .. }) = sample {
            let is_listed = self.tips.get(&certificate.lane).is_some_and(|tip| batch <= tip);
            if !is_listed || !(certificate.first..=certificate.tip.seq).contains(batch) {
                broken("a message's batch is not covered", certificate);
            }
        }
        self.asked.insert(height, sample.is_some());
    }

    /// A stream that asked about no block says nothing of this promise.
    pub fn check_every_block(&self, chain: &Chain, findings: &mut Findings) {
        let Some(&last) = self.asked.keys().max() else { return };
        for height in chain.blocks().filter(|block| block.has_run_any).map(|block| block.header.height) {
            if height <= last && self.asked.get(&height) != Some(&true) {
                findings
                    .add(Promise::Uncertified, || format!("a message of block {height} has no certificate"));
            }
        }
    }
}
