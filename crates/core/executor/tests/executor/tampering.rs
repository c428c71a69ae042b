//! Archives whose checksums are right, and whose ledger or DAG is not.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_archive::{Archive, Kind, NewPiece};
use tidewater_dag::{Choices, HistoryWriter, Sequencer};
use tidewater_runner::Replayer;
use tidewater_store::FakeDisk;
use tidewater_types::block::{Block, Record};
use tidewater_types::dag::{Anchor, Link, Proof, Standing, Start, Term};
use tidewater_types::peer::Replay;
use tidewater_types::vertex::Vertex;
use tidewater_types::*;
use tidewater_verify::{Ledgers, Verified, VerifyError, verify};

use crate::history::remove;
use crate::venue::frequent;
use crate::verify::{archive, rewrite_records};
use crate::world::{World, executor};

const TAMPERED: u64 = 30;

fn check(disk: &FakeDisk) -> Result<Verified, VerifyError> {
    verify(Arc::new(disk.clone()), None, None, |_| {})
}

#[track_caller]
fn assert_mismatch(disk: &FakeDisk, words: &str) {
    let result = check(disk);
    assert!(matches!(&result, Err(VerifyError::Mismatch(cause)) if cause.contains(words)), "{result:?}");
}

/// Rewrites each record, or leaves it out, and gives the header the new body's hash.
fn edit(block: &mut Block, change: fn(Record) -> Option<Record>) {
    let mut body = Vec::new();
    block.records().filter_map(|record| change(record.unwrap())).for_each(|it| codec::append(&mut body, &it));
    (block.header.body, block.body) = (Digest::of(&body), body.into());
}

fn overpay(mut record: Record) -> Option<Record> {
    if let Record::Balance(change) = &mut record {
        change.amount.0 += 1;
    }
    Some(record)
}

fn hide_money(record: Record) -> Option<Record> {
    (!matches!(record, Record::Balance(_))).then_some(record)
}

#[test]
fn a_forged_ledger_is_found() {
    let original = archive(1);
    for change in [overpay, hide_money] {
        let disk = original.copy();
        rewrite_records(&disk, &original, |block| edit(block, change));
        assert_mismatch(&disk, "is not what its input makes");
    }
}

/// An engine that wrote these records would write them again in a replay, so only the sums can tell.
#[test]
fn a_ledger_that_does_not_add_up_to_the_balances_is_found() {
    let (disk, last) = (archive(1), 100);
    let archive = Archive::open(Arc::new(disk.clone())).unwrap();
    let add_up = |at: u64, change: fn(Record) -> Option<Record>| {
        let mut replayer = Replayer::load(&disk, "snapshot-0000000000000000-0000000000000000").unwrap();
        let mut ledgers = Ledgers::open(replayer.engine());
        for number in 1..=last {
            let mut block = replayer.run(archive.replay(Height(number)).unwrap()).unwrap().block;
            edit(&mut block, if number == at { change } else { Some });
            ledgers.add(&block)?;
        }
        ledgers.close(replayer.engine())
    };
    assert_eq!(add_up(0, Some), Ok(2));
    // Alice's deposit is in block 4.
    assert!(add_up(4, overpay).unwrap_err().starts_with("in block 4, account 0's ledger"));
    let unrecorded = add_up(4, hide_money).unwrap_err();
    assert!(unrecorded.contains("account 0's ledger adds up to"), "{unrecorded}");
}

/// The archive of a venue with no traffic, whose anchors come from a DAG. The leader changes one with `lie`.
fn ordered_archive(lie: fn(&mut Anchor)) -> FakeDisk {
    let mut world = World::new(1, frequent());
    let (run, shards) = (Incarnation(1), crate::world::layout().shards);
    let term = Term { number: 1, leader: ReplicaId(0), incarnation: run };
    let mut sequencer = Sequencer::new(Start::Cold, Default::default(), 0, &world.chain[0]);
    let mut links = [Link::default(); REPLICAS];
    // The first anchor admits the members, and a cold start seals nothing until they are active.
    for number in 0..=60 {
        world.wait_ms(100);
        let parent = world.chain.last().unwrap().clone();
        let vertex = |author: ReplicaId, links| Vertex {
            round: world.now_us,
            standing: if number == 0 { Standing::Blank } else { Standing::Active },
            term,
            vote: parent.id,
            links,
            ..Vertex::empty(author, run, shards)
        };
        let others: Vec<_> = ReplicaId::all().skip(1).map(|author| Arc::new(vertex(author, links))).collect();
        others.iter().for_each(|other| links[other.author.index()] = other.link());
        let mut own = vertex(term.leader, links);
        let linked = std::array::from_fn(|at| Some(if at == 0 { &own } else { &*others[at - 1] }));
        let Anchor { constants, successors, ref cut, .. } = *parent;
        let choices = Choices {
            strikes: Default::default(),
            shards: tidewater_dag::Shards::of(&parent),
            stage: tidewater_dag::RulesStage::of(&parent),
            time: world.time(),
            constants,
            successors,
            capacity: None,
            blocked_ms: 0,
            clock: Default::default(),
            wanted: cut,
        };
        let before = sequencer.clone();
        let (mut anchor, _) = sequencer.next(&parent, &others, &own, &linked, choices);
        assert_eq!(anchor.height, Height(number));
        if number == TAMPERED {
            lie(&mut anchor);
        }
        own.anchor = Some(Box::new(anchor.clone()));
        links[0] = own.link();
        let history = HistoryWriter::default().write(Some(&before), &others, &own);
        world.chain.push(Arc::new(Anchor { proof: Proof { vertex: links[0], history }, ..anchor }));
    }
    world.kill(executor(0))
}

#[test]
fn an_anchor_that_does_not_follow_from_its_dag_is_found() {
    assert!(check(&ordered_archive(|_| {})).unwrap().anchors > TAMPERED);
    assert_mismatch(&ordered_archive(|anchor| anchor.seal.draw ^= 1), "do not follow from its history");
}

#[test]
fn a_tampered_dag_is_found() {
    let original = ordered_archive(|_| {});
    let archive = Archive::open(Arc::new(original.clone())).unwrap();
    let dag_of = |number| archive.replay(Height(number)).unwrap().dag;
    let with_dag = |dag: Bytes| {
        let (disk, numbers) = (original.copy(), archive.catalog.held(Kind::Input).first().unwrap().clone());
        let replay = |number| {
            let dag = if number == TAMPERED { dag.clone() } else { dag_of(number) };
            Arc::new(Replay { dag, ..archive.replay(Height(number)).unwrap() })
        };
        let piece = NewPiece::input(numbers.map(replay).collect());
        remove(&disk, "input");
        disk.handle().put(&piece.piece.name(), Box::new(|file| piece.write(file).map(drop)));
        disk.settle();
        disk
    };
    let sound = dag_of(TAMPERED);
    check(&with_dag(sound.clone())).unwrap();
    assert_mismatch(&with_dag(Bytes::new()), "block 30: its DAG is missing");
    assert_mismatch(&with_dag(dag_of(TAMPERED + 1)), "block 30");
    for place in (0..sound.len()).step_by(sound.len() / 24) {
        let mut dag = sound.to_vec();
        dag[place] ^= 1;
        assert_mismatch(&with_dag(dag.into()), "block 30");
    }
}
