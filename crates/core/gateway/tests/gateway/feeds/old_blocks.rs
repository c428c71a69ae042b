//! Feeds from blocks that cannot be had just now.

use tidewater_types::query::Answer;

use super::*;

const FOLLOWER: NodeId = NodeId::Follower(FollowerId(4));

#[test]
fn nothing_is_too_old_while_the_follower_that_may_keep_it_cannot_say() {
    for is_linked in [false, true] {
        let mut rig = Rig::with_follower(Some(FollowerId(4)));
        rig.gap = Height(1)..Height(10);
        rig.faults.extend((!is_linked).then_some((FOLLOWER, Fault::StuckAt(rig.height()))));
        rig.repairing.extend(is_linked.then_some(FOLLOWER));
        rig.run_ms(150);
        let query = Query::Header { height: Some(Height(4)) };
        rig.send(CLIENT, Request::Query { id: 2, asker: ALICE, query });
        subscribe(&mut rig, Topic::Trades(MARKET), Some(Height(4)));
        rig.run_ms(50);
        let answer = Answer::Error(QueryError::Unavailable);
        assert_eq!(rig.take_replies(), [Reply::Answer { id: 2, answer }]);
        (rig.gap, rig.faults, rig.repairing) = Default::default();
        rig.run_ms(1_000);
        assert!(matches!(rig.take_replies()[..], [Reply::Feed { height: Height(4), .. }, ..]));
    }
}

#[test]
fn a_block_that_was_too_old_is_served_once_it_is_back() {
    let mut rig = Rig::new();
    rig.gap = Height(1)..Height(10);
    subscribe(&mut rig, Topic::Trades(MARKET), Some(Height(4)));
    assert_eq!(received(&mut rig).1, Some((Height(4), QueryError::TooOld)));
    rig.gap = Height(0)..Height(0);
    rig.run_ms(1_100);
    subscribe(&mut rig, Topic::Trades(MARKET), Some(Height(4)));
    assert_eq!(heights(&mut rig)[0], 4);
}

#[test]
fn a_feed_ends_at_a_block_that_fails_to_come() {
    for is_silent in [false, true] {
        let (mut rig, lost) = (Rig::new(), Height(6)..Height(10));
        rig.gap_error = QueryError::Unavailable;
        *if is_silent { &mut rig.unanswered } else { &mut rig.gap } = lost;
        subscribe(&mut rig, Topic::Trades(MARKET), Some(Height(4)));
        rig.run_ms(if is_silent { 5_100 } else { 2_100 });
        assert_eq!(received(&mut rig).1, Some((Height(6), QueryError::Unavailable)));
    }
}

#[test]
fn feeds_whose_blocks_do_not_come_slow_no_other_holders() {
    for is_silent in [false, true] {
        let (mut rig, lost) = (Rig::new(), Height(1)..Height(200));
        rig.run_ms(2_000);
        let from = rig.height();
        trade(&mut rig, 1..300);
        rig.gap_error = QueryError::Unavailable;
        *if is_silent { &mut rig.unanswered } else { &mut rig.gap } = lost;
        let others = [3, 4, 5, 6, 7].map(SenderId);
        rig.connect(AGENT, &others);
        for (id, asker) in (1..180).step_by(2).zip(others.into_iter().chain([SenderId::PUBLIC]).cycle()) {
            let from = Some(Height(id.into()));
            rig.send(AGENT, Request::Subscribe { id, asker, topic: Topic::Trades(MARKET), from });
        }
        subscribe(&mut rig, Topic::Account(ACCOUNT), Some(from));
        rig.run_ms(500);
        assert_eq!(received(&mut rig), (Vec::from_iter(1..300), None));
    }
}

#[test]
fn old_blocks_are_not_fetched_out_of_the_operators_turns() {
    let mut rig = Rig::new();
    rig.run_ms(6_000);
    subscribe(&mut rig, Topic::Trades(MARKET), Some(Height(4)));
    assert_eq!(heights(&mut rig)[0], 4);
    assert!(rig.askers.iter().all(|it| it.holder != HolderId(SenderId::OPERATOR.0)));
}

#[test]
fn a_node_that_is_cut_off_calls_no_cursor_undone() {
    let mut rig = Rig::new();
    (rig.gap, rig.gap_error, rig.sealing) = (Height(9_000)..Height(9_001), QueryError::EpochEnded, false);
    for error in [QueryError::EpochEnded, QueryError::Unavailable] {
        let query = Query::Header { height: Some(Height(9_000)) };
        rig.send(CLIENT, Request::Query { id: 2, asker: ALICE, query });
        assert_eq!(rig.take_replies(), [Reply::Answer { id: 2, answer: Answer::Error(error) }]);
        rig.run_ms(3_000);
    }
}
