//! A verifier refuses an anchor that does not follow from its history, and a history that is not whole.

use std::sync::Arc;

use tidewater_dag::{Certificates, HistoryReader, Sequencer};
use tidewater_types::batch::LaneKind;
use tidewater_types::dag::{Anchor, Link, Standing, Start};
use tidewater_types::seal::Rules;
use tidewater_types::vertex::Vertex;
use tidewater_types::{Epoch, Height, Incarnation, ReplicaId};

use crate::drawing::{B, Stored, check, root, sequence, tip, verify, write};

/// The first anchor begins a term on four promises.
const DAG: &str = "
    ms | 1       | 5      | 20
    a  | c1 wants-c1 | o2     |
    b  | c1 mark8    | o2, o3 | mark9 time19
    c  |         | o2 c1  |
    d  |         | o1     |
    e  | -       | -      | c1
    f  | -       | -      | -
    g  | -       | -      | -
    => | c1      | o1     | seals11 to19
";

/// Changes one anchor, and asserts that the verifier stops there for this cause.
#[track_caller]
fn refuses(column: usize, cause: &str, tamper: impl FnOnce(&mut Stored)) {
    let mut stored = sequence(DAG, 0).0;
    tamper(&mut stored[column]);
    let refusal = verify(&stored[..=column]).unwrap_err();
    assert!(refusal.starts_with(&format!("anchor {}: ", column + 2)) && refusal.contains(cause), "{refusal}");
}

fn anchor(stored: &mut Stored) -> &mut Anchor {
    stored.own.anchor.as_mut().unwrap()
}

/// The newest vertex of `replica`.
fn vertex(stored: &mut Stored, replica: usize) -> &mut Vertex {
    Arc::make_mut(stored.history.iter_mut().rfind(|it| it.author.index() == replica).unwrap())
}

/// Changes a vertex, and mends the link to it.
fn forge(stored: &mut Stored, replica: usize, change: impl FnOnce(&mut Vertex)) {
    change(vertex(stored, replica));
    stored.own.links[replica] = vertex(stored, replica).link();
}

#[test]
fn the_dag_holds_as_it_is_drawn() {
    check(DAG);
}

#[test]
fn a_cut() {
    for seq in [0, 2] {
        refuses(1, "cut", |it| anchor(it).cut.0[B].tips[LaneKind::Orders as usize] = tip(seq));
    }
    refuses(1, "cut", |it| anchor(it).cut.0[B].tips[LaneKind::Orders as usize].digest += 1);
    refuses(1, "cut", |it| anchor(it).cut.0[B].tips[LaneKind::Cancels as usize] = tip(0));
    refuses(1, "cut", |it| anchor(it).cut.0[3].incarnation = Incarnation(2));
    refuses(0, "cut", |it| anchor(it).constants.overlap = false);
}

#[test]
fn a_seal() {
    refuses(1, "seal", |it| anchor(it).height = Height(11));
    refuses(2, "seal", |it| anchor(it).height = Height(10));
    refuses(2, "seal", |it| anchor(it).seal.complete -= 2);
    refuses(2, "seal", |it| anchor(it).seal.draw += 1);
    refuses(2, "seal", |it| anchor(it).seal.disks_full = true);
    refuses(2, "seal", |it| anchor(it).absent.push(1));
    refuses(2, "seal", |it| forge(it, B, |vertex| vertex.watermarks[0].height = Some(Height(8))));
    refuses(2, "members", |it| anchor(it).members[3] = Incarnation(2));
    refuses(2, "members", |it| anchor(it).is_few = true);
    refuses(2, "members", |it| (anchor(it).struck, anchor(it).is_few) = ((4..7).collect(), true));
}

#[test]
fn a_link() {
    refuses(1, "replica 3 is missing", |it| it.own.links[3].digest += 1);
    refuses(1, "replica 3 is missing", |it| it.history.retain(|vertex| vertex.author != ReplicaId(3)));
    refuses(1, "replica 3 is missing", |it| vertex(it, 3).disk_low = true);
    refuses(1, "cut", |it| it.own.links[3] = Link::default());
    refuses(1, "chain is broken", |it| forge(it, B, |vertex| vertex.links[B].digest += 1));
    refuses(1, "vote", |it| forge(it, 3, |vertex| vertex.links[0].digest += 1));
    refuses(1, "does not follow the anchor before", |it| anchor(it).parent = root().id.term);
    refuses(1, "does not follow the anchor before", |it| anchor(it).id.index += 1);
}

#[test]
fn a_promise() {
    refuses(0, "promises", |it| it.own.links[3] = Link::default());
    refuses(0, "promises", |it| forge(it, 3, |vertex| vertex.term.number += 1));
    refuses(0, "promises", |it| forge(it, 3, |vertex| vertex.vote.index += 1));
    let restart =
        |it: &mut Stored, replica| forge(it, replica, |vertex| vertex.standing = Standing::Recovering);
    // One of the four may be a witness, except under rules 4.
    refuses(0, "promises", |it| [2, 3].into_iter().for_each(|replica| restart(it, replica)));
    refuses(0, "promises", |it| {
        anchor(it).rules = Rules::V4;
        restart(it, 3);
    });
    refuses(0, "promises", |it| forge(it, 3, |vertex| vertex.incarnation = Incarnation(2)));
}

#[test]
fn a_cold_start_on_four_promises() {
    refuses(0, "promises", |it| it.sequencer = Some(Sequencer::new(Start::Cold, Epoch(0), 0, &root())));
}

#[test]
fn a_sequencer() {
    refuses(0, "sequencer", |it| it.sequencer = None);
    refuses(1, "sequencer", |it| it.sequencer = Some(Sequencer::new(Start::Warm, Epoch(0), 0, &root())));
    let other = Anchor { time: 1, ..root() };
    refuses(0, "sequencer", |it| it.sequencer = Some(Sequencer::new(Start::Warm, Epoch(0), 0, &other)));
}

#[test]
fn an_anchor_by_a_replica_that_does_not_lead() {
    refuses(1, "leader", |it| it.own.incarnation = Incarnation(2));
}

#[test]
fn a_cancel_gets_its_certificate_from_a_later_history() {
    let (mut reader, mut certificates, mut parent) =
        (HistoryReader::default(), Certificates::default(), root());
    let mut found = Vec::new();
    for history in write(&sequence(DAG, 0).0) {
        let history = reader.read(&history).unwrap();
        certificates.push(&parent, &history);
        for certificate in std::iter::from_fn(|| certificates.pop()) {
            let replicas: Vec<u8> = certificate.replicas.iter().map(|replica| replica.0).collect();
            found.push((history.anchor.id.index, certificate.lane.kind, certificate.anchor.index, replicas));
        }
        parent = history.anchor;
    }
    assert_eq!(
        found,
        [(4, LaneKind::Cancels, 2, vec![0, 1, 2, 4]), (4, LaneKind::Orders, 3, vec![0, 1, 2, 3])]
    );
}
