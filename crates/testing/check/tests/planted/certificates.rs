use tidewater_check::Promise::Uncertified;
use tidewater_check::history::Event;
use tidewater_types::batch::{LaneId, LaneKind, Tip};
use tidewater_types::query::certificate::{Certificate, KeyCertificate};
use tidewater_types::*;

use crate::script::*;

/// Blocks 1 and 2 have messages, in batches 1 to 2 and 3 to 4 of one lane. `spoil` gets the answers for block 2.
fn certified(spoil: fn(&mut Vec<Certificate>, &mut Option<Box<KeyCertificate>>)) -> Script {
    let mut script = Script::new();
    burst(&mut script, 10 * MS, QUIET, 1);
    let lane = LaneId {
        shard: Shard(0),
        replica: ReplicaId(0),
        kind: LaneKind::Cancels,
        incarnation: Default::default(),
    };
    for height in [1, 2].map(Height) {
        let (tip, replicas) = (Tip { seq: 2 * height.0, digest: 0 }, [0, 2, 5, 6].map(ReplicaId).into());
        let certificate = Certificate { lane, first: tip.seq - 1, tip, anchor: height.0, height, replicas };
        let mut all = vec![certificate.clone()];
        let mut sample =
            Some(Box::new(KeyCertificate { certificate, batch: tip.seq, gateway: GatewayId(0), stamp: 0 }));
        if height.0 == 2 {
            spoil(&mut all, &mut sample);
        }
        script.events.push(Event::Certified { height, certificates: Some(all), sample });
    }
    script.events.push(Event::Certified { height: Height(3), certificates: None, sample: None });
    script
}

#[test]
fn every_batch_needs_the_receipts_of_four_different_replicas() {
    certified(|_, _| ()).holds();
    certified(|all, _| all[0].replicas.truncate(3)).breaks(Uncertified);
    certified(|all, _| all[0].replicas[1] = ReplicaId(0)).breaks(Uncertified);
    certified(|all, _| all[0].replicas[1] = ReplicaId(7)).breaks(Uncertified);
    certified(|_, sample| sample.as_mut().unwrap().certificate.replicas.truncate(3)).breaks(Uncertified);
}

#[test]
fn no_batch_and_no_message_may_be_left_out() {
    certified(|all, _| all[0].first += 1).breaks(Uncertified);
    certified(|all, _| all[0].tip.seq -= 1).breaks(Uncertified);
    certified(|all, _| all.clear()).breaks(Uncertified);
    certified(|_, sample| *sample = None).breaks(Uncertified);
    certified(|_, sample| sample.as_mut().unwrap().batch = 2).breaks(Uncertified);
}
