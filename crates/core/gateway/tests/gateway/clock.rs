//! The time that a gateway gives to clients, and how it tells the present from the past.

use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::*;

use crate::rig::*;

const UNAVAILABLE: Answer = Answer::Error(QueryError::Unavailable);
const ACCOUNT: Query = Query::Account { account: AccountId(0) };

fn ask(rig: &mut Rig, query: Query) -> Answer {
    rig.send(CLIENT, Request::Query { id: 1, asker: ALICE, query });
    let Some((_, Reply::Answer { answer, .. })) = rig.replies.pop() else { panic!("no answer") };
    answer
}

#[test]
fn clients_are_told_the_venues_time_while_that_is_steered_either_way() {
    for backlog_ms in [0, 1_500] {
        let mut rig = Rig::new();
        rig.backlog_ms = backlog_ms;
        // Corrections of 3 s, back and then forward, at the fastest rate.
        for steering_us in [[-5_000; 600], [0; 600], [5_000; 600]].concat() {
            rig.steered_us += steering_us;
            rig.run_ms(100);
            rig.send(CLIENT, Request::Ping { id: 0 });
            let [Reply::Pong { time, .. }] = rig.take_replies()[..] else { panic!("no pong") };
            assert!(time.abs_diff(rig.venue_ms()) < 50, "{time} at {}", rig.venue_ms());
        }
        let entry = Entry { key: Key::new(rig.venue_ms() + 1_100, 0), ..rig.cancel() };
        rig.submit(1, &entry);
        assert_eq!(rig.verdicts(), [(1, Verdict::Refused(Refusal::KeyInFuture))]);
    }
}

#[test]
fn a_gateway_with_no_blocks_gives_only_answers_that_cannot_change() {
    let mut rig = Rig::new();
    let (done, open) = (rig.cancel(), rig.cancel());
    rig.fates.insert((ALICE, done.key), ran(&done));
    rig.sealing = false;
    rig.run_ms(1_500);
    let missing = Query::Book { market: MarketId(9), depth: 1 };
    for query in
        [ACCOUNT, Query::Status, missing, Query::Header { height: None }, Query::Fate { key: open.key }]
    {
        assert_eq!(ask(&mut rig, query), UNAVAILABLE);
    }
    assert_eq!(ask(&mut rig, Query::Fate { key: done.key }), Answer::Fate(ran(&done)));
    assert_eq!(
        ask(&mut rig, Query::Header { height: Some(Height(1)) }),
        Answer::Header(rig.blocks[0].header)
    );
    rig.sealing = true;
    rig.run_ms(10);
    assert!(matches!(ask(&mut rig, ACCOUNT), Answer::Account(_)));
}

#[test]
fn a_host_that_wakes_from_a_freeze_does_not_take_its_old_blocks_for_the_present() {
    let mut rig = Rig::new();
    rig.now.mono_us += 15_000_000;
    rig.backlog_ms = 15_000;
    for _ in 0..3 {
        assert_eq!(ask(&mut rig, ACCOUNT), UNAVAILABLE);
        rig.run_ms(10);
    }
    rig.backlog_ms = 0;
    rig.run_ms(10);
    assert!(matches!(ask(&mut rig, ACCOUNT), Answer::Account(_)));
}

#[test]
fn a_gateway_that_starts_in_an_outage_takes_neither_the_last_block_nor_its_time_for_the_present() {
    let mut rig = Rig::unstarted(None, 1_000);
    rig.blocks.push(block::Block { header: Default::default(), body: Default::default() });
    (rig.sealing, rig.backlog_ms) = (false, 15_000);
    rig.run_ms(100);
    let challenge = rig.open(CLIENT);
    rig.log_in(CLIENT, ALICE, &challenge);
    // Neither the venue's time, which it cannot know, nor the last block's.
    rig.now.wall_ms = rig.venue_ms() - 7_000;
    rig.send(CLIENT, Request::Ping { id: 0 });
    rig.send(
        CLIENT,
        Request::Query { id: 1, asker: SenderId::PUBLIC, query: Query::Header { height: None } },
    );
    let pong = Reply::Pong { id: 0, time: rig.now.wall_ms, height: Height(1) };
    assert_eq!(rig.take_replies(), [pong, Reply::Answer { id: 1, answer: UNAVAILABLE }]);
    (rig.sealing, rig.backlog_ms) = (true, 0);
    rig.run_ms(250);
    assert!(matches!(rig.take_replies()[..], [Reply::LoggedIn { .. }]));
}

#[test]
fn a_time_from_before_a_restore_is_forgotten_in_the_new_epoch() {
    let mut rig = Rig::new();
    let (old, time) = (rig.height(), rig.venue_ms());
    let new = Height(old.0 + 1).in_epoch(Epoch(1));
    for (replica, height, time) in [(1, old, time + 60_000), (0, new, time), (3, old, time + 60_000)] {
        rig.hear(
            executor(replica),
            peer::ToGateway::Heartbeat { serving: true, height, time, clock: Default::default(), shards: 2 },
        );
    }
    rig.send(CLIENT, Request::Ping { id: 0 });
    assert_eq!(rig.take_replies(), [Reply::Pong { id: 0, time, height: new }]);
}

fn error_ms(rig: &mut Rig) -> u64 {
    rig.send(CLIENT, Request::Ping { id: 0 });
    let [Reply::Pong { time, .. }] = rig.take_replies()[..] else { panic!("no pong") };
    time.abs_diff(rig.venue_ms())
}

fn hear_two_hours_ahead(rig: &mut Rig, epoch: Epoch) {
    let reading = clock::Reading {
        epoch,
        start: 0,
        state: Default::default(),
        time_us: (rig.venue_ms() + 7_200_000) * 1_000,
    };
    rig.hear(NodeId::Worker(ReplicaId(0), Shard(0)), peer::ToGateway::Clock(reading));
}

#[test]
fn a_workers_reading_of_another_epoch_is_not_heard() {
    let mut rig = Rig::new();
    let (height, time) = (Height(rig.height().0 + 1).in_epoch(Epoch(1)), rig.venue_ms());
    rig.hear(
        executor(0),
        peer::ToGateway::Heartbeat { serving: true, height, time, clock: Default::default(), shards: 2 },
    );
    for epoch in [Epoch(0), Epoch(2)] {
        hear_two_hours_ahead(&mut rig, epoch);
        assert_eq!(error_ms(&mut rig), 0);
    }
}

#[test]
fn a_reading_that_no_other_bears_out_is_soon_dropped() {
    let mut rig = Rig::new();
    hear_two_hours_ahead(&mut rig, Epoch(0));
    rig.run_ms(1_100);
    assert!(error_ms(&mut rig) < 50);
    assert!(matches!(ask(&mut rig, ACCOUNT), Answer::Account(_)));
}

#[test]
fn a_gateway_that_starts_before_blocks_flow_tells_no_time_long_past() {
    let mut rig = Rig::unstarted(None, 1_000);
    (rig.sealing, rig.steered_us) = (false, 3_600_000_000);
    let header = block::BlockHeader { time: rig.venue_ms(), ..Default::default() };
    rig.blocks.push(block::Block { header, body: Default::default() });
    rig.run_ms(100);
    rig.open(CLIENT);
    rig.send(CLIENT, Request::Ping { id: 0 });
    // It may hold its answer until blocks flow.
    rig.sealing = true;
    rig.run_ms(250);
    let [Reply::Pong { time, .. }] = rig.take_replies()[..] else { panic!("no pong") };
    assert!(error_ms(&mut rig) < 50);
    assert!(time >= header.time);
}

#[test]
fn only_a_links_cancel_may_be_ahead_of_an_unconfirmed_clock_and_only_so_many() {
    assert_eq!([0, 60_000].map(early_cancels_let_in), [8_192, 256]);
}

fn lets_a_cancel_in(rig: &mut Rig, wall_ms: u64, created: u64, is_link: bool) -> bool {
    let entry = Entry { key: Key::new(created, 0), ..rig.cancel() };
    rig.now.wall_ms = wall_ms;
    match is_link {
        true => rig.gateway.submit_for_link(rig.now, CLIENT, 1, entry, Default::default()),
        false => rig.submit(1, &entry),
    }
    rig.settle();
    !rig.verdicts().contains(&(1, Verdict::Refused(Refusal::KeyInFuture)))
}

/// With the time by the wall clocks.
fn after_an_outage_of_6_minutes() -> (Rig, u64) {
    let mut rig = Rig::new();
    let wall_ms = rig.venue_ms() + 360_000;
    assert!(!lets_a_cancel_in(&mut rig, wall_ms, wall_ms, true));
    let (height, time, clock) = (rig.height(), rig.venue_ms(), clock::ClockState::Unconfirmed);
    rig.hear(executor(0), peer::ToGateway::Heartbeat { serving: true, height, time, clock, shards: 2 });
    (rig, wall_ms)
}

/// Each has a time of its own, at least this far behind the wall clock.
fn early_cancels_let_in(age_ms: u64) -> usize {
    let (mut rig, wall_ms) = after_an_outage_of_6_minutes();
    let is_let_in = |rig: &mut Rig, created, is_link| lets_a_cancel_in(rig, wall_ms, created, is_link);
    assert!(!is_let_in(&mut rig, wall_ms, false) && !is_let_in(&mut rig, wall_ms + 1_001, true));
    (age_ms..age_ms + 10_000).take_while(|ago_ms| is_let_in(&mut rig, wall_ms - ago_ms, true)).count()
}

/// Every reading comes 2 s late, as when commits take that long, and the gateway's clock sinks to them.
#[test]
fn a_key_from_a_right_clock_is_not_in_the_future_while_the_venue_is_slow() {
    let mut rig = Rig::new();
    (rig.backlog_ms, rig.tells_clock, rig.committing) = (2_000, false, false);
    for _ in 0..30 {
        rig.now.wall_ms = rig.venue_ms();
        let entry = rig.submit_cancel(1);
        rig.notify(&entry, ran(&entry));
        assert_eq!(rig.verdicts(), [(1, outcome(false))]);
        rig.run_ms(1_200);
    }
    let now_ms = rig.venue_ms();
    assert!(error_ms(&mut rig) > 1_000 && !lets_a_cancel_in(&mut rig, now_ms, now_ms + 1_100, false));
}
