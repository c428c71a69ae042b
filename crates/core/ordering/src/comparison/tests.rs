use std::sync::Arc;

use tidewater_store::FakeDisk;
use tidewater_types::dag::{AnchorId, Cut, Term};
use tidewater_types::delta::Differ;
use tidewater_types::vertex::{Gossip, Vertex};

use super::*;

const NOW: Now = Now { mono_us: 1, wall_ms: 1 };
const TERM: Term = Term { number: 3, leader: ReplicaId(0), incarnation: Incarnation(1) };

/// One lane has so many batches.
fn cut(batches: u64) -> Cut {
    let mut cut = Cut::empty(1);
    cut.0[0].tips[0].seq = batches;
    cut
}

/// Replica 6, in epoch 1. Each of its anchors seals a block and orders so many `batches` in all. The first `committed` are known to be.
fn lost(survivors: usize, batches: &[u64], committed: u64) -> Comparison {
    lost_with_heights(1.., survivors, batches, committed)
}

fn lost_with_heights(
    heights: impl IntoIterator<Item = u64>,
    survivors: usize,
    batches: &[u64],
    committed: u64,
) -> Comparison {
    let layout = Layout { shards: 1, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
    let plan = Plan { epoch: Epoch(5), id: 7, survivors: (0..survivors).collect(), ..Plan::default() };
    let mut lost = Comparison::open(ReplicaId(6), &layout, plan, FakeDisk::default().handle()).unwrap();
    lost.chain.promise(TERM);
    for ((index, height), &batches) in (1..).zip(heights).zip(batches) {
        let (id, parent) = (AnchorId { term: TERM, index }, if index == 1 { Term::default() } else { TERM });
        let anchor = Anchor { id, parent, height: block(height), cut: cut(batches), ..Anchor::genesis(1) };
        assert!(lost.chain.offer(Arc::new(anchor)).unwrap());
    }
    lost.chain.accept_while(|_, _, _| Some(Vec::new()));
    lost.chain.commit(committed);
    lost
}

fn block(number: u64) -> Height {
    Height(number).in_epoch(Epoch(1))
}

fn lacking(first: u64, last: u64) -> Verdict {
    Verdict::Ahead(Excess::Blocks { first: block(first), last: block(last) })
}

struct Survivor {
    source: Epoch,
    gossip: Gossip,
    vertex: Vertex,
}

/// Its chain ends at `index`, and its workers hold so many `batches`.
fn survivor(replica: u8, index: u64, batches: u64) -> Survivor {
    let vertex = Vertex {
        standing: Standing::Recovering,
        vote: AnchorId { term: TERM, index },
        receipts: cut(batches),
        ..Vertex::empty(ReplicaId(replica), Incarnation(1), 1)
    };
    let gossip = Gossip { is_forced: true, has_workers: true, has_executor: true, ..Gossip::default() };
    Survivor { source: Epoch(1), gossip, vertex }
}

fn hear(lost: &mut Comparison, Survivor { source, gossip, vertex }: Survivor) -> Verdict {
    let (author, mut difference, out) = (vertex.author, Vec::new(), &mut Outbox::default());
    Differ::default().write(0, &(gossip, vertex), &mut difference);
    let vertex = ToPrimary::Vertex { difference: difference.into(), history: Default::default() };
    lost.note_greeting(author, Lineage { since: source, ..lost.plan.lineage() });
    lost.handle_link(NOW, NodeId::Primary(author), true, out);
    lost.handle_message(NOW, NodeId::Primary(author), vertex.into(), out);
    lost.verdict(NOW.mono_us)
}

#[test]
fn it_waits_for_every_node_of_every_survivor_and_goes_by_the_best_of_them() {
    let lost = &mut lost(2, &[1, 2, 3], 3);
    assert_eq!(lost.verdict(NOW.mono_us), Verdict::Unheard(ReplicaId(0)));
    assert_eq!(hear(lost, survivor(0, 3, 1)), Verdict::Unheard(ReplicaId(1)));
    let mut without_workers = survivor(1, 1, 0);
    without_workers.gossip.has_workers = false;
    assert_eq!(hear(lost, without_workers), Verdict::Unheard(ReplicaId(1)));
    assert_eq!(hear(lost, survivor(1, 1, 3)), Verdict::Covered);
}

#[test]
fn it_is_ahead_by_any_message_whose_anchor_or_batch_the_survivors_lack() {
    let lost = &mut lost(1, &[1, 2, 2, 3, 3], 3);
    assert_eq!(hear(lost, survivor(0, 1, 3)), lacking(2, 5));
    assert_eq!(hear(lost, survivor(0, 5, 1)), lacking(2, 5));
    assert_eq!(hear(lost, survivor(0, 3, 3)), lacking(4, 5), "its vote may have committed anchor 4");
    let said = lost.status(NOW).waiting_for.unwrap();
    assert!(said.contains("would undo blocks 1000000000004 to 1000000000005"), "{said}");
    assert_eq!(hear(lost, survivor(0, 5, 3)), Verdict::Covered);

    let mut with_a_snapshot = survivor(0, 5, 0);
    with_a_snapshot.gossip.snapshot = 4;
    assert_eq!(hear(lost, with_a_snapshot), Verdict::Covered);
}

#[test]
fn four_survivors_need_only_what_is_known_to_be_committed() {
    for (committed, verdict) in [(2, Verdict::Covered), (3, lacking(3, 3))] {
        let lost = &mut lost(4, &[1, 2, 3], committed);
        assert_eq!([0, 1, 2, 3].map(|it| hear(lost, survivor(it, 2, 2)))[3], verdict);
    }
}

#[test]
fn it_is_ahead_of_any_data_of_an_earlier_epoch_and_of_none_of_a_later() {
    let lost = &mut lost(1, &[1, 2], 2);
    let of = |epoch, number| {
        let mut survivor = Survivor { source: Epoch(epoch), ..survivor(0, 99, 99) };
        survivor.vertex.vote.term.number = number;
        survivor
    };
    assert_eq!(hear(lost, of(0, 9)), Verdict::Ahead(Excess::Epoch { last: block(2), theirs: Epoch(0) }));
    assert_eq!(hear(lost, of(2, 1)), Verdict::Covered);
}

#[test]
fn a_vote_of_the_new_epoch_is_not_taken_for_the_survivors_data() {
    let (lost, mut forced) = (&mut lost(1, &[1, 2], 2), survivor(0, 9, 9));
    forced.gossip.is_forced = false;
    assert_eq!(hear(lost, forced), Verdict::Overtaken);
    let mut trading = survivor(3, 9, 9);
    trading.vertex.standing = Standing::Active;
    assert_eq!(hear(lost, trading), Verdict::Trading);
}

/// Such a seal may have run a take that waited, paid funding, or filled a stop or a liquidation.
#[test]
fn it_is_ahead_by_any_seal_however_long_after_the_last_message() {
    let lost = &mut lost_with_heights([1, 2, 3, 3, 4, 4], 1, &[1; 6], 6);
    for (index, first) in [(1, 2), (2, 3), (3, 4), (4, 4)] {
        assert_eq!(hear(lost, survivor(0, index, 1)), lacking(first, 4));
    }
    assert_eq!(hear(lost, survivor(0, 5, 1)), Verdict::Covered, "the last anchor orders and seals nothing");
}
