use tidewater_store::FakeDisk;
use tidewater_types::ReplicaId;
use tidewater_types::venue::Layout;

use super::*;
use crate::chain::Chain;
use crate::holdings::Holdings;
use crate::peers::Peers;

fn view(round_trip_us: Micros) -> View {
    let (me, incarnation) = (ReplicaId(0), Incarnation(1));
    let round_trips_us = vec![vec![round_trip_us]];
    let layout = Layout { shards: 1, regions: [0; 7], round_trips_us, pace_us: 1_000 };
    let (chain, _) = Chain::open(FakeDisk::default().handle(), 1, drop).unwrap();
    let (timing, standing) = (Timing::new(&layout), Standing::Active);
    let (peers, holdings) = (Peers::new(me, incarnation, timing), Holdings::new(1, Default::default()));
    View {
        me,
        incarnation,
        standing,
        layout,
        timing,
        chain,
        peers,
        holdings,
        backlog_us: 0,
        history: Default::default(),
    }
}

/// Whether a leader that sees no fault waits for four receipts, once its block has been open this long.
fn is_wary_after(open_us: impl Fn(&Timing) -> Micros, round_trip_us: Micros) -> bool {
    let view = view(round_trip_us);
    Leader::new(0, 0, Start::Warm, &view).is_wary(open_us(&view.timing), &view)
}

#[test]
fn between_continents_a_block_with_no_time_left_for_an_election_names_nothing_early() {
    assert!(is_wary_after(|timing| timing.round_trip_us, 220_000));
    assert!(!is_wary_after(|timing| timing.shortest_block_us + 10 * timing.pace_us, 220_000));
}

#[test]
fn on_one_continent_a_long_block_slows_no_cancel() {
    assert!(!is_wary_after(|timing| timing.longest_block_us, 24_000));
}

#[test]
fn a_leader_that_takes_over_an_old_block_names_nothing_early_until_it_is_sealed() {
    let view = view(24_000);
    assert!(!Leader::new(40_000, 0, Start::Warm, &view).is_wary(40_000, &view));
    let mut leader = Leader::new(135_000, 0, Start::Warm, &view);
    assert!(leader.is_wary(135_000, &view));
    let now = Now { mono_us: view.timing.longest_block_us, wall_ms: 1 };
    let anchor = leader.propose(now, &view, &mut Clock::default()).unwrap();
    assert_eq!(anchor.height, Height(1));
    assert!(!leader.is_wary(now.mono_us, &view));
}
