//! Where queries go, and how many a holder may ask.

use tidewater_gateway::ConnectionId;
use tidewater_gateway::limits::*;
use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::query::past::{Page, PastAnswer, PastQuery, Span};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::*;

use crate::rig::*;

const NEWEST: Query = Query::Header { height: None };

fn ask(asker: SenderId, query: Query) -> Request {
    Request::Query { id: 1, asker, query }
}

fn error(error: QueryError) -> Reply {
    Reply::Answer { id: 1, answer: Answer::Error(error) }
}

#[test]
fn each_query_goes_to_the_node_that_knows() {
    let mut rig = Rig::with_follower(Some(FollowerId(4)));
    let fate = Query::Fate { key: rig.cancel().key };
    for query in [NEWEST, fate.clone(), Query::Share] {
        rig.send(CLIENT, ask(ALICE, query));
    }
    let follower = NodeId::Follower(FollowerId(4));
    assert_eq!(rig.queried, [(follower, NEWEST), (executor(0), fate), (worker(0), Query::Share)]);
    assert_eq!(rig.take_replies()[2], Reply::Answer { id: 1, answer: Answer::Share([ALICE.0; 4]) });

    rig.faults.insert(follower, Fault::StuckAt(rig.height()));
    rig.run_ms(150);
    rig.send(CLIENT, ask(ALICE, NEWEST));
    assert_eq!(rig.queried.pop(), Some((executor(0), NEWEST)));
}

const LONG_DONE: Outcome = Outcome { height: Height(7), ..DONE };
const REPEATED: Verdict = Verdict::Outcome { outcome: LONG_DONE, duplicate: true };

fn ran_long_ago(entry: &Entry) -> Fate {
    Fate::Ran { content: entry.action.fingerprint(), outcome: LONG_DONE }
}

#[test]
fn a_key_that_the_executor_has_forgotten_is_looked_up_at_the_follower() {
    let mut rig = Rig::with_follower(Some(FollowerId(4)));
    let created = rig.venue_ms() - 60_000;
    let [kept, lost] = [1, 2].map(|n| Entry { key: Key::new(created, n), ..rig.cancel() });
    rig.archived.insert((ALICE, kept.key), ran_long_ago(&kept));
    for (entry, fate, verdict) in
        [(&kept, ran_long_ago(&kept), REPEATED), (&lost, Fate::TooOld, Verdict::TooOld)]
    {
        rig.fates.insert((ALICE, entry.key), Fate::TooOld);
        rig.send(CLIENT, ask(ALICE, Query::Fate { key: entry.key }));
        assert_eq!(rig.take_replies(), [Reply::Answer { id: 1, answer: Answer::Fate(fate) }]);
        rig.submit(2, entry);
        rig.run_ms(5);
        assert_eq!(rig.verdicts(), [(2, verdict)]);
    }
}

#[test]
fn a_key_is_not_too_old_while_the_follower_that_may_keep_it_is_out_of_reach() {
    let mut rig = Rig::with_follower(Some(FollowerId(4)));
    let key = Key::new(rig.venue_ms() - 60_000, 1);
    rig.fates.insert((ALICE, key), Fate::TooOld);
    rig.faults.insert(NodeId::Follower(FollowerId(4)), Fault::StuckAt(rig.height()));
    rig.run_ms(150);
    rig.send(CLIENT, ask(ALICE, Query::Fate { key }));
    assert_eq!(rig.take_replies(), [Reply::Answer { id: 1, answer: Answer::Error(QueryError::Unavailable) }]);
}

#[test]
fn what_one_node_is_getting_back_is_read_from_any_other_that_has_it() {
    for follower in [None, Some(FollowerId(0))] {
        let mut rig = Rig::with_follower(follower);
        rig.run_ms(100);
        let is_reader = |node: &NodeId| !matches!(node, NodeId::Worker(..));
        let readers: Vec<NodeId> = rig.dialled.iter().copied().filter(is_reader).collect();
        let entry = Entry { key: Key::new(rig.venue_ms() - 60_000, 1), ..rig.cancel() };
        let old_header = Query::Header { height: Some(Height(1)) };
        rig.fates.insert((ALICE, entry.key), ran_long_ago(&entry));
        for whole in &readers {
            rig.repairing = readers.iter().copied().filter(|node| node != whole).collect();
            rig.send(CLIENT, ask(ALICE, Query::Fate { key: entry.key }));
            rig.send(CLIENT, ask(ALICE, old_header.clone()));
            let answers = [Answer::Fate(ran_long_ago(&entry)), Answer::Header(rig.blocks[0].header)];
            assert_eq!(rig.take_replies(), answers.map(|answer| Reply::Answer { id: 1, answer }), "{whole}");
            rig.submit(2, &entry);
            rig.run_ms(5);
            assert_eq!(rig.verdicts(), [(2, REPEATED)], "{whole}");
        }
        rig.repairing = readers.iter().copied().collect();
        rig.queried.clear();
        rig.send(CLIENT, ask(ALICE, old_header));
        assert_eq!(rig.take_replies(), [error(QueryError::Unavailable)]);
        assert_eq!(rig.queried.len(), readers.len());
        rig.submit(2, &entry);
        rig.run_ms(3_000);
        assert_eq!(rig.verdicts(), [(2, Verdict::Refused(Refusal::Unavailable))]);
    }
}

#[test]
fn a_page_is_incomplete_only_if_no_node_has_it_whole() {
    let mut rig = Rig::new();
    rig.run_ms(100);
    let readers: Vec<_> =
        rig.dialled.iter().copied().filter(|it| matches!(it, NodeId::Executor(_))).collect();
    let query = Query::Past(PastQuery::Fills { account: AccountId(0), span: Span::default() });
    for &other in &readers {
        for incomplete in [false, true] {
            rig.forgetful = readers.iter().copied().filter(|&node| node != other).collect();
            rig.repairing = incomplete.then_some(other).into_iter().collect();
            rig.send(CLIENT, ask(ALICE, query.clone()));
            let answer = Answer::Past(PastAnswer::Fills(Page { rows: Vec::new(), more: false, incomplete }));
            assert_eq!(rig.take_replies(), [Reply::Answer { id: 1, answer }], "{other}");
        }
    }
}

#[test]
fn the_past_is_too_old_only_if_it_is_at_every_node() {
    let mut rig = Rig::new();
    rig.run_ms(100);
    let readers: Vec<_> =
        rig.dialled.iter().copied().filter(|it| matches!(it, NodeId::Executor(_))).collect();
    let query = Query::Past(PastQuery::Withdrawals { from_number: 1, span: Span::default() });
    let answer = Answer::Past(PastAnswer::Fills(Page { rows: Vec::new(), more: false, incomplete: false }));
    for &other in &readers {
        rig.forgetful = readers.iter().copied().filter(|&node| node != other).collect();
        rig.send(CLIENT, ask(ALICE, query.clone()));
        assert_eq!(rig.take_replies(), [Reply::Answer { id: 1, answer: answer.clone() }], "{other}");
    }
    rig.forgetful = readers.into_iter().collect();
    rig.send(CLIENT, ask(ALICE, query));
    assert_eq!(rig.take_replies(), [error(QueryError::TooOld)]);
}

#[test]
fn only_a_sender_that_is_logged_in_may_ask() {
    let mut rig = Rig::new();
    rig.send(CLIENT, ask(SenderId::OPERATOR, Query::Audit));
    assert_eq!(rig.take_replies(), [error(QueryError::Forbidden)]);
    assert_eq!(rig.queried, []);
}

#[test]
fn queries_in_flight_are_bounded_by_holder_and_survive_a_change_of_executor() {
    let mut rig = Rig::new();
    let other = ConnectionId(2);
    rig.connect(other, &[ALICE, BOB]);
    rig.faults.insert(executor(0), Fault::Silent);
    for _ in 0..MAX_QUERIES_PER_HOLDER {
        rig.send(CLIENT, ask(ALICE, NEWEST));
    }
    rig.send(other, ask(BOB, NEWEST));
    rig.send(other, ask(ALICE, NEWEST));
    assert_eq!(rig.take_replies(), [error(QueryError::Busy)]);
    rig.run_ms(100);
    let answered = |reply: &Reply| matches!(reply, Reply::Answer { answer: Answer::Header(_), .. });
    let replies = rig.take_replies();
    assert!(replies.len() == MAX_QUERIES_PER_HOLDER as usize + 1 && replies.iter().all(answered));
}

#[test]
fn a_holder_has_a_rate_of_queries() {
    let mut rig = Rig::new();
    let mut served = |pause_ms| {
        rig.run_ms(pause_ms);
        (0..2 * QUERIES_PER_S).for_each(|_| rig.send(CLIENT, ask(ALICE, NEWEST)));
        rig.take_replies().into_iter().filter(|reply| *reply != error(QueryError::Busy)).count() as u64
    };
    assert_eq!([served(0), served(100)], [QUERIES_PER_S, QUERIES_PER_S / 10]);
}

#[test]
fn with_no_replica_a_query_is_unavailable() {
    let mut rig = Rig::new();
    rig.faults.extend((0..7).map(|replica| (executor(replica), Fault::Down)));
    rig.run_ms(1);
    rig.send(CLIENT, ask(ALICE, NEWEST));
    rig.run_ms(1_100);
    assert_eq!(rig.take_replies(), [error(QueryError::Unavailable)]);
}

/// Cancels an order in the open block, and returns the cancel and its fate.
fn in_the_open_block(rig: &mut Rig) -> (Entry, Fate) {
    rig.sealing = false;
    let (entry, outcome) = (rig.cancel(), Outcome { height: Height(rig.height().0 + 1), ..DONE });
    let fate = Fate::Ran { content: entry.action.fingerprint(), outcome };
    rig.fates.insert((ALICE, entry.key), fate);
    (entry, fate)
}

fn assert_a_query_waits_for_the_seal(rig: &mut Rig, connection: ConnectionId) {
    rig.replies.clear();
    rig.send(connection, ask(ALICE, NEWEST));
    rig.run_ms(50);
    assert_eq!(rig.take_replies(), []);
    rig.sealing = true;
    rig.run_ms(10);
    assert!(matches!(rig.take_replies()[..], [Reply::Answer { answer: Answer::Header(_), .. }]));
}

#[test]
fn a_query_reflects_an_outcome_that_a_look_up_gave() {
    let mut rig = Rig::with_follower(Some(FollowerId(0)));
    let (entry, _) = in_the_open_block(&mut rig);
    rig.send(CLIENT, ask(ALICE, Query::Fate { key: entry.key }));
    assert_a_query_waits_for_the_seal(&mut rig, CLIENT);
}

#[test]
fn a_query_reflects_the_outcomes_of_a_connection_that_closed_before_its_login() {
    let mut rig = Rig::with_follower(Some(FollowerId(0)));
    let (entry, fate) = in_the_open_block(&mut rig);
    rig.submit(1, &entry);
    rig.notify(&entry, fate);
    rig.gateway.close(CLIENT);
    let next = ConnectionId(CLIENT.0 + 1);
    rig.connect(next, &[ALICE]);
    assert_a_query_waits_for_the_seal(&mut rig, next);
}

#[test]
fn a_query_reflects_every_block_that_the_gateway_has_published() {
    let mut rig = Rig::with_follower(Some(FollowerId(0)));
    rig.faults.insert(NodeId::Follower(FollowerId(0)), Fault::BehindBy(1));
    rig.run_ms(100);
    let published = rig.gateway.published();
    rig.send(CLIENT, ask(ALICE, NEWEST));
    assert_eq!(rig.queried, []);
    while rig.gateway.published() == published {
        rig.run_ms(1);
    }
    assert_eq!(rig.queried, [(NodeId::Follower(FollowerId(0)), NEWEST)]);
}

#[test]
fn a_query_does_not_go_to_a_node_that_is_behind_an_earlier_answer() {
    let mut rig = Rig::with_follower(Some(FollowerId(0)));
    rig.faults.extend((0..7).map(|replica| (executor(replica), Fault::BehindBy(1))));
    rig.run_ms(100);
    rig.sealing = false;
    rig.send(CLIENT, ask(ALICE, NEWEST));
    rig.faults.insert(NodeId::Follower(FollowerId(0)), Fault::Down);
    rig.run_ms(10);
    assert_a_query_waits_for_the_seal(&mut rig, CLIENT);
}

#[test]
fn a_view_may_have_shown_the_open_block_which_the_next_node_must_have() {
    let mut rig = Rig::with_follower(Some(FollowerId(0)));
    rig.sealing = false;
    rig.send(CLIENT, ask(ALICE, Query::Book { market: MarketId(0), depth: 1 }));
    rig.faults.insert(NodeId::Follower(FollowerId(0)), Fault::Down);
    rig.run_ms(10);
    assert_a_query_waits_for_the_seal(&mut rig, CLIENT);
}

#[test]
fn what_can_no_longer_change_is_read_though_a_block_that_was_shown_is_never_sealed() {
    let mut rig = Rig::with_follower(Some(FollowerId(0)));
    let [old, unseen] = [(); 2].map(|()| rig.cancel());
    rig.fates.insert((ALICE, old.key), ran(&old));
    rig.sealing = false;
    rig.send(CLIENT, ask(ALICE, Query::Book { market: MarketId(0), depth: 1 }));
    rig.replies.clear();
    [&old, &unseen].iter().for_each(|it| rig.send(CLIENT, ask(ALICE, Query::Fate { key: it.key })));
    rig.run_ms(50);
    let answer = |fate| [Reply::Answer { id: 1, answer: Answer::Fate(fate) }];
    assert_eq!(rig.take_replies(), answer(ran(&old)));
    rig.sealing = true;
    rig.run_ms(10);
    assert_eq!(rig.take_replies(), answer(Fate::Unseen));
}

#[test]
fn a_page_that_goes_back_from_a_cursor_waits_for_no_seal() {
    let mut rig = Rig::new();
    let (entry, fate) = in_the_open_block(&mut rig);
    rig.submit(1, &entry);
    rig.notify(&entry, fate);
    let after = Some(query::past::Cursor { height: Height(3), place: 0 });
    let span = Span { after, newest_first: true, ..Span::default() };
    rig.send(CLIENT, ask(ALICE, Query::Past(PastQuery::Orders { account: AccountId(0), span })));
    assert_eq!(rig.queried.len(), 1);
}

#[test]
fn a_page_of_the_past_waits_for_the_seal_of_an_outcome() {
    let mut rig = Rig::new();
    let (entry, fate) = in_the_open_block(&mut rig);
    rig.submit(1, &entry);
    rig.notify(&entry, fate);
    let page = Query::Past(PastQuery::Orders { account: AccountId(0), span: Span::default() });
    rig.send(CLIENT, ask(ALICE, page.clone()));
    rig.run_ms(50);
    assert_eq!(rig.queried, []);
    rig.sealing = true;
    rig.run_ms(10);
    assert_eq!(rig.queried, [(executor(0), page)]);
}

#[test]
fn a_query_reflects_the_outcomes_of_its_holders_other_connections() {
    let mut rig = Rig::with_follower(Some(FollowerId(0)));
    rig.connect(ConnectionId(77), &[ALICE]);
    rig.run_ms(20);
    let (entry, fate) = in_the_open_block(&mut rig);
    rig.submit(1, &entry);
    rig.notify(&entry, fate);
    assert_a_query_waits_for_the_seal(&mut rig, ConnectionId(77));
}

/// Its client may have been given an outcome elsewhere just before.
#[test]
fn a_new_connection_is_answered_only_by_a_node_that_has_run_all_from_before_it() {
    let mut rig = Rig::new();
    rig.backlog_ms = 200;
    rig.run_ms(400);
    rig.connect(ConnectionId(77), &[ALICE]);
    rig.send(ConnectionId(77), ask(ALICE, NEWEST));
    rig.run_ms(190);
    assert_eq!(rig.queried, []);
    rig.run_ms(30);
    assert_eq!(rig.queried, [(executor(0), NEWEST)]);
}

#[test]
fn a_connection_of_the_gateways_own_is_answered_at_once() {
    let mut rig = Rig::new();
    rig.connect(ConnectionId(77), &[ALICE]);
    rig.gateway.make_internal(ConnectionId(77));
    rig.send(ConnectionId(77), ask(ALICE, NEWEST));
    assert_eq!(rig.queried, [(executor(0), NEWEST)]);
}

#[test]
fn a_new_connections_page_waits_for_the_seal_of_all_from_before_it() {
    let mut rig = Rig::new();
    rig.sealing = false;
    rig.connect(ConnectionId(77), &[ALICE]);
    let page = Query::Past(PastQuery::Orders { account: AccountId(0), span: Span::default() });
    rig.send(ConnectionId(77), ask(ALICE, page.clone()));
    rig.run_ms(50);
    assert_eq!(rig.queried, []);
    rig.sealing = true;
    rig.run_ms(10);
    assert_eq!(rig.queried, [(executor(0), page)]);
}

#[test]
fn an_executor_that_may_have_restarted_must_show_that_it_has_the_outcomes_that_it_gave() {
    let mut rig = Rig::new();
    let (entry, fate) = in_the_open_block(&mut rig);
    rig.submit(1, &entry);
    rig.notify(&entry, fate);
    rig.faults.extend((0..7).map(|replica| (executor(replica), Fault::Down)));
    rig.run_ms(10);
    rig.faults.remove(&executor(0));
    rig.run_ms(50);
    assert_a_query_waits_for_the_seal(&mut rig, CLIENT);
}

#[test]
fn a_follower_that_falls_behind_by_degrees_is_left() {
    let mut rig = Rig::with_follower(Some(FollowerId(0)));
    for blocks in 1..50 {
        rig.faults.insert(NodeId::Follower(FollowerId(0)), Fault::BehindBy(blocks));
        rig.run_ms(500);
    }
    rig.send(CLIENT, ask(ALICE, NEWEST));
    assert_eq!(rig.queried, [(executor(0), NEWEST)]);
}
