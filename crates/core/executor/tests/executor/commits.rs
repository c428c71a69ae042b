//! Joining anchors with batches, whatever the workers do.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidewater_executor::Retention;
use tidewater_store::FakeDisk;
use tidewater_types::action::Operation;
use tidewater_types::batch::{Batch, LaneKind};
use tidewater_types::peer::{Message, ToExecutor, ToGateway};
use tidewater_types::*;

use crate::venue::{ALICE, BOB};
use crate::world::{World, executor, worker};

/// The keys in each `Executed` message, and whether it sealed a block.
fn executed(world: &mut World) -> Vec<(Vec<Key>, bool)> {
    let summary = |message| match message {
        ToGateway::Executed { notices, sealed, .. } => {
            (notices.iter().map(|notice| notice.key).collect(), sealed.is_some())
        }
        other => panic!("got {other:?}"),
    };
    world.take_inbox().into_iter().map(summary).collect()
}

#[test]
fn cancels_run_first_and_are_answered_before_the_seal() {
    let mut world = World::with_venue(1, Retention::default());
    world.ask(executor(0), ToExecutor::Attach(true));
    let order = world.place(0, ALICE, Side::Buy);
    let cancel = world.submit(6, ALICE, Action::Cancel { order });
    world.commit(true);
    let messages = executed(&mut world);
    assert_eq!((messages[0].0[0], messages[0].1), (cancel, false));
    assert!(messages.last().unwrap().1);
    let Fate::Ran { outcome, .. } = world.fate(executor(0), order) else { panic!("the order did not run") };
    assert_eq!(outcome.effect, Effect::Rejected(Rejection::CancelledFirst));
}

#[test]
fn every_lane_has_its_turn_at_being_first() {
    let mut world = World::with_venue(1, Retention::default());
    world.ask(executor(0), ToExecutor::Attach(true));
    let mut firsts = BTreeSet::new();
    for _ in 0..14 {
        let keys: Vec<Key> = (0..7).map(|author| world.junk(author, 1)).collect();
        world.commit(false);
        let first = executed(&mut world)[0].0[0];
        firsts.insert(keys.iter().position(|&key| key == first));
    }
    assert_eq!(firsts.len(), 7);
}

#[test]
fn a_gateway_that_is_not_attached_gets_no_notices() {
    let mut world = World::with_venue(1, Retention::default());
    world.ask(executor(0), ToExecutor::Attach(true));
    world.ask(executor(0), ToExecutor::Attach(false));
    world.trade_ms(20, 1);
    assert_eq!(world.take_inbox(), []);
}

#[test]
fn a_late_starter_fetches_everything() {
    let mut world = World::with_venue(1, Retention::default());
    world.trade_ms(500, 20);
    world.start_replica(1, Retention::default(), FakeDisk::default());
    world.assert_agreed();
}

#[test]
fn a_lane_that_has_ended_is_still_read_ahead() {
    static ANSWERS: AtomicUsize = AtomicUsize::new(0);
    let mut world = World::with_venue(1, Retention::default());
    for _ in 0..300 {
        world.junk(2, 1);
        world.commit(false);
    }
    world.restart_worker(2);
    world.commit(true);
    world.tamper = |_, message| {
        let is_answer = matches!(message, Message::Executor(ToExecutor::Fetched { .. }));
        ANSWERS.fetch_add(usize::from(is_answer), Relaxed);
    };
    world.start_replica(1, Retention::default(), FakeDisk::default());
    world.assert_agreed();
    // These workers give three batches an answer.
    assert!(ANSWERS.load(Relaxed) < 150, "{ANSWERS:?} round trips for 300 anchors");
}

#[test]
fn a_needless_call_for_a_snapshot_does_not_end_the_feed() {
    let mut world = World::with_venue(2, Retention::default());
    world.run_ms(50);
    world.stop_feeding(1, 2);
    world.trade_ms(50, 1);
    world.assert_agreed();
}

#[test]
fn a_silent_worker_is_left_and_later_returned_to() {
    let mut world = World::with_venue(2, Retention::default());
    world.silent.insert(worker(0));
    world.trade_ms(50, 1);
    world.assert_agreed();
    assert!(world.streams.contains(&(worker(1), executor(0))));

    world.silent.clear();
    world.trade_ms(300, 1);
    world.assert_agreed();
    assert!(!world.streams.contains(&(worker(1), executor(0))));
}

#[test]
fn a_worker_that_passes_on_other_lanes_in_time_is_waited_for_but_not_for_ever() {
    let mut world = World::with_venue(1, Retention::default());
    // One author's batches are queued on their way to it.
    world.tamper = |from, message| {
        if let Message::Executor(ToExecutor::Batches(batches) | ToExecutor::Fetched { batches, .. }) = message
        {
            batches.retain(|batch| from != worker(0) || batch.lane.replica != ReplicaId(6));
        }
    };
    world.junk(6, 1);
    let changes = [200, 150].map(|span_ms| {
        for _ in 0..span_ms / 10 {
            world.junk(4, 1);
            world.run_ms(10);
        }
        world.metric(executor(0), "source_changes_total")
    });
    assert_eq!(changes, [0.0, 1.0]);
    world.assert_agreed();
}

#[test]
fn a_worker_that_passes_batches_on_only_after_their_commit_is_not_returned_to() {
    let mut world = World::with_venue(1, Retention::default());
    world.silent.insert(worker(0));
    world.trade_ms(400, 1);
    let late = world.batch(4, LaneKind::Cancels, Vec::new());
    world.commit(true);
    world.silent.clear();
    world.send_from(worker(0), executor(0), ToExecutor::Batches(vec![late]).into());
    world.wait_ms(10);
    assert!(world.streams.contains(&(worker(1), executor(0))));
}

#[test]
fn when_every_worker_is_slow_it_stops_going_round_them_and_later_moves_as_fast_as_ever() {
    let mut world = World::with_venue(1, Retention::default());
    world.silent.extend((0..7).map(worker));
    world.trade_ms(3_000, 1);
    let changes = world.metric(executor(0), "source_changes_total");
    assert!(changes < 20.0, "{changes} changes, each of which asks for everything again");

    world.silent.clear();
    world.trade_ms(7_000, 1);
    world.silent.insert(worker(0));
    world.trade_ms(50, 1);
    world.assert_agreed();
}

#[test]
fn while_catching_up_a_slow_worker_is_waited_for_and_a_lacking_one_is_not() {
    let mut world = World::with_venue(1, Retention::default());
    world.trade_ms(1_000, 1);
    world.silent.insert(worker(1));
    world.tamper = |from, message| match message {
        Message::Executor(ToExecutor::Fetched { batches, .. }) if from == worker(4) => batches.clear(),
        _ => {}
    };
    for replica in [1, 4] {
        world.start_replica(replica, Retention::default(), FakeDisk::default());
    }
    world.wait_ms(100);
    assert_eq!(world.metric(executor(1), "source_changes_total"), 0.0);
    assert_eq!(world.header(executor(4)), world.header(executor(0)));
    world.wait_ms(250);
    world.assert_agreed();
}

#[test]
fn dead_workers_cost_no_time() {
    let mut world = World::with_venue(2, Retention::default());
    world.stop_worker(worker(0));
    world.stop_worker(worker(1));
    world.place(4, BOB, Side::Sell);
    world.commit(true);
    world.assert_agreed();
}

#[test]
fn batches_that_never_commit_do_not_run_and_are_dropped() {
    let mut world = World::with_venue(1, Retention::default());
    let lost = world.junk(2, 100);
    world.restart_worker(2);
    world.commit(true);
    assert!(world.metric(executor(0), "cached_batch_bytes") > 0.0);
    let kept = world.junk(2, 1);
    world.run_ms(3_000);
    assert_eq!(world.fate(executor(0), lost), Fate::Unseen);
    assert!(matches!(world.fate(executor(0), kept), Fate::Ran { .. }));
    assert_eq!(world.metric(executor(0), "cached_batch_bytes"), 0.0);
}

#[test]
fn a_batch_other_than_the_one_named_never_runs() {
    for batches in [1, 3] {
        let mut world = World::with_venue(2, Retention::default());
        // The home worker swaps a lane's first batch for a well-formed other, and damages all that it is asked for.
        world.tamper = |from, message| match message {
            Message::Executor(ToExecutor::Batches(batches))
                if from == worker(0) && batches[0].tip.seq == 1 =>
            {
                batches[0] = Batch::new(batches[0].lane, 0, Default::default(), None, Default::default());
            }
            Message::Executor(ToExecutor::Fetched { batches, .. }) if from == worker(0) => {
                batches.iter_mut().for_each(|batch| batch.body.clear());
            }
            _ => {}
        };
        (0..batches).for_each(|_| _ = world.junk(4, 2));
        world.commit(true);
        assert!(world.header(executor(0)).height < world.header(executor(1)).height);
        world.wait_ms(50);
        world.assert_agreed();
    }
}

#[test]
fn an_empty_batch_moves_its_lane() {
    let mut world = World::with_venue(1, Retention::default());
    world.batch(1, LaneKind::Cancels, Vec::new());
    world.commit(false);
    world.junk(1, 1);
    world.commit(true);
    assert_eq!(world.header(executor(0)).executed, 1);
}

#[test]
fn its_own_workers_hear_of_each_policy() {
    let mut world = World::with_venue(1, Retention::default());
    world.policies.clear();
    world.operate(Operation::SetCapacity { per_second: 123_000 });
    world.run_ms(50);
    assert_eq!(world.policies, [0, 1].map(|shard| (NodeId::Worker(ReplicaId(0), Shard(shard)), 123_000)));
    world.settings_holds = 0;
    world.run_ms(1_000);
    assert!((2 * 8..=2 * 10).contains(&world.settings_holds), "{}", world.settings_holds);
}

#[test]
fn a_primary_that_is_rejoining_hears_of_every_anchor() {
    let mut world = World::with_venue(1, Retention::default());
    world.active = false;
    world.commit(false);
    assert_eq!(world.nodes[&executor(0)].reported_index, world.chain.len() as u64 - 1);
}

#[test]
fn a_shadow_answers_the_cancels_of_the_heavy_lane_too() {
    let mut world = World::with_venue(1, Retention::default());
    let order = world.place(0, ALICE, Side::Buy);
    world.commit(true);
    world.ask(executor(0), ToExecutor::Attach(false));
    world.ask(executor(0), ToExecutor::Shadow(true));
    executed(&mut world);
    let key = world.key();
    world.batch(6, LaneKind::Heavy, vec![Entry { sender: ALICE, key, action: Action::Cancel { order } }]);
    world.commit(false);
    assert_eq!(executed(&mut world), [(vec![key], false)]);
}

#[test]
fn a_shadow_sends_the_notices_of_cancels_and_nothing_else() {
    let mut world = World::with_venue(1, Retention::default());
    world.ask(executor(0), ToExecutor::Shadow(true));
    let order = world.place(0, ALICE, Side::Buy);
    let cancel = world.submit(6, ALICE, Action::Cancel { order });
    world.place(0, ALICE, Side::Buy);
    world.commit(true);
    let messages = executed(&mut world);
    assert_eq!((messages.len(), messages[0].0[0], messages[0].1), (1, cancel, false));
    assert!(messages[0].0.iter().all(|&key| key == cancel || key == order));
}
