use tidewater_ordering::Primary;
use tidewater_store::FakeDisk;
use tidewater_types::dag::{Anchor, AnchorId, Standing, Start, Term};
use tidewater_types::delta::Differ;
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::peer::{Message, Stored, ToPrimary, ToWorker};
use tidewater_types::venue::Layout;
use tidewater_types::vertex::{Echo, Gossip, Vertex};
use tidewater_types::{Height, Incarnation, NodeId, ReplicaId, Shard};

const ME: ReplicaId = ReplicaId(0);
const RUN: Incarnation = Incarnation(1);
const TERM: Term = Term { number: 1, leader: ReplicaId(1), incarnation: RUN };
const LAGGARD: ReplicaId = ReplicaId(6);
const ROUND_TRIP_MS: u64 = 200;

/// A vertex of a replica that has committed the first anchor.
fn vertex(now: Now, author: ReplicaId, standing: Standing, says: Gossip) -> ToPrimary {
    let id = AnchorId { term: TERM, index: 1 };
    let mut anchor = Box::new(Anchor { id, height: Height(1), start: Start::Warm, ..Anchor::genesis(1) });
    anchor.cut.0[1].tips[0].seq = 1;
    let vertex = Vertex {
        round: now.mono_us,
        standing,
        term: TERM,
        vote: id,
        anchor: Some(anchor),
        ..Vertex::empty(author, RUN, 1)
    };
    let echoes = [Echo { incarnation: RUN, round: now.mono_us, held_us: 0 }; 7];
    let gossip = Gossip { echoes, committed: 1, clock: now.wall_ms, ..says };
    let mut difference = Vec::new();
    Differ::default().write(0, &(gossip, vertex), &mut difference);
    ToPrimary::Vertex { difference: difference.into(), history: Default::default() }
}

/// Reports `snapshot` and polls. Returns whether the workers are told to drop the first anchor's batches.
fn drops_the_anchor(primary: &mut Primary, disk: &FakeDisk, now: Now, snapshot: Stored) -> bool {
    let (height, header) = Default::default();
    let mut out = Outbox::default();
    let executed =
        ToPrimary::Executed { index: 1, height, header, snapshot, disk_low: false, done: Default::default() };
    primary.handle_message(now, NodeId::Executor(ME), executed.into(), &mut out);
    primary.poll(now, &mut out).unwrap();
    disk.settle();
    out.0.iter().any(|command| {
            matches!(command, Command::Send(_, Message::Worker(ToWorker::Progress(it))) if it.base == 1)
        })
}

/// When a primary lets its workers drop an anchor that the snapshots of all but the laggard cover.
fn pruned_after_ms(laggard: Option<(Standing, u64)>) -> u64 {
    pruned_with_gaps(laggard, &[]).expect("nobody is waited for for ever")
}

/// Likewise, while the replicas in `gaps` lack that anchor's block in their archives.
fn pruned_with_gaps(laggard: Option<(Standing, u64)>, gaps: &[u8]) -> Option<u64> {
    let round_trips_us = vec![vec![ROUND_TRIP_MS * 1_000]];
    let layout = Layout { shards: 1, regions: [0; 7], round_trips_us, pace_us: 1_000 };
    let disk = FakeDisk::default();
    let mut primary = Primary::open(ME, layout, RUN, disk.handle()).unwrap();
    let prunes = |&ms: &u64| {
        let (now, mut out) = (Now { mono_us: ms * 1_000, wall_ms: ms }, Outbox::default());
        for replica in ReplicaId::all().skip(1) {
            let says = if replica == LAGGARD { laggard } else { Some((Standing::Active, 1)) };
            let Some((standing, snapshot)) = says else { continue };
            let from = NodeId::Primary(replica);
            primary.handle_link(now, from, true, &mut out);
            let says = Gossip { snapshot, has_archive_gap: gaps.contains(&replica.0), ..Gossip::default() };
            let vertex = vertex(now, replica, standing, says);
            primary.handle_message(now, from, vertex.into(), &mut out);
        }
        drops_the_anchor(
            &mut primary,
            &disk,
            now,
            Stored { index: 1, unarchived: gaps.contains(&ME.0).into() },
        )
    };
    (10..10_000).step_by(10).find(prunes)
}

#[test]
fn a_running_replica_gets_time_to_ask_three_failed_workers_and_a_good_one() {
    assert!(pruned_after_ms(Some((Standing::Active, 0))) > 4 * 2 * ROUND_TRIP_MS);
}

#[test]
fn nothing_is_kept_for_a_replica_that_is_away_or_has_a_snapshot() {
    for laggard in [None, Some((Standing::Recovering, 0)), Some((Standing::Active, 1))] {
        assert!(pruned_after_ms(laggard) < 50, "{laggard:?}");
    }
}

#[test]
fn a_snapshot_counts_only_with_the_blocks_that_it_covers() {
    let everybody = Some((Standing::Active, 1));
    for (gaps, is_pruned) in
        [(&[1, 2, 3][..], true), (&[0, 1, 2], true), (&[1, 2, 3, 4], false), (&[0, 1, 2, 3], false)]
    {
        assert_eq!(pruned_with_gaps(everybody, gaps).is_some(), is_pruned, "{gaps:?}");
    }
}

/// Whether the workers are told to drop an anchor whose batch they lack, and that replica 1 says it has dropped. The
/// replicas in `covering` have a snapshot of it.
fn skips(covering: &[u8]) -> bool {
    let layout = Layout { shards: 1, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
    let disk = FakeDisk::default();
    let mut primary = Primary::open(ME, layout, RUN, disk.handle()).unwrap();
    (10..1_000).step_by(10).any(|ms| {
        let (now, mut out) = (Now { mono_us: ms * 1_000, wall_ms: ms }, Outbox::default());
        for replica in ReplicaId::all().skip(1) {
            let says = Gossip {
                snapshot: covering.contains(&replica.0).into(),
                base: (replica.0 == 1).into(),
                ..Gossip::default()
            };
            primary.handle_link(now, NodeId::Primary(replica), true, &mut out);
            let vertex = vertex(now, replica, Standing::Recovering, says);
            primary.handle_message(now, NodeId::Primary(replica), vertex.into(), &mut out);
        }
        let receipts = ToPrimary::Receipts {
            incarnation: RUN,
            opened: false,
            pruned: 0,
            starved: false,
            sync_us: 0,
            watermark: Default::default(),
            lanes: Vec::new(),
        };
        primary.handle_message(now, NodeId::Worker(ME, Shard(0)), receipts.into(), &mut out);
        let snapshot = Stored { index: covering.contains(&ME.0).into(), unarchived: 0 };
        drops_the_anchor(&mut primary, &disk, now, snapshot)
    })
}

#[test]
fn batches_are_skipped_only_as_far_as_snapshots_reach() {
    for (covering, is_skipped) in
        [(&[][..], false), (&[1], false), (&[1, 2], false), (&[1, 2, 3], true), (&[0], true)]
    {
        assert_eq!(skips(covering), is_skipped, "{covering:?}");
    }
}
