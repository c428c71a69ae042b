//! Under rules 6 a read of an account waits for an executor to confirm it, and market data does not.

use tidewater_gateway::ConnectionId;
use tidewater_types::client::{Reply, Request, Topic};
use tidewater_types::peer::ToGateway;
use tidewater_types::query::past::{PastQuery, Span};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::seal::Rules;
use tidewater_types::*;

use crate::rig::*;

const ACCOUNT: Query = Query::Account { account: AccountId(0) };
const BOOK: Query = Query::Book { market: MarketId(0), depth: 1 };
const FOLLOWER: NodeId = NodeId::Follower(FollowerId(0));

fn fills() -> Query {
    Query::Past(PastQuery::Fills { account: AccountId(0), span: Span::default() })
}

fn ledger() -> Query {
    Query::Past(PastQuery::Ledger { account: AccountId(0), lines: Default::default(), span: Span::default() })
}

fn orders() -> Query {
    Query::Past(PastQuery::Orders { account: AccountId(0), span: Span::default() })
}

fn ask(rig: &mut Rig, query: Query) {
    rig.send(CLIENT, Request::Query { id: 1, asker: ALICE, query });
}

/// Alice's connection has had its first query.
fn finalized(follower: Option<FollowerId>) -> Rig {
    let mut rig = Rig::with_follower(follower);
    rig.hear(executor(0), ToGateway::Required(Rules::V6));
    ask(&mut rig, BOOK);
    rig.confirm(false);
    assert!(matches!(answers(&mut rig)[..], [Answer::Book(_)]));
    rig.queried.clear();
    rig
}

fn answers(rig: &mut Rig) -> Vec<Answer> {
    let answer = |reply| if let Reply::Answer { answer, .. } = reply { Some(answer) } else { None };
    rig.take_replies().into_iter().filter_map(answer).collect()
}

#[test]
fn release_0_5_0_is_never_asked_to_confirm() {
    let mut rig = Rig::new();
    rig.hear(executor(0), ToGateway::Required(Rules::V5));
    ask(&mut rig, ACCOUNT);
    rig.gateway.confirm(rig.now, CLIENT, 2, ALICE);
    rig.send(
        CLIENT,
        Request::Subscribe { id: 3, asker: ALICE, topic: Topic::Margin(AccountId(0)), from: None },
    );
    assert_eq!((answers(&mut rig).len(), rig.confirming), (2, vec![]));
}

#[test]
fn each_read_of_an_account_is_confirmed_and_market_data_is_not() {
    let mut rig = finalized(None);
    for _ in 0..2 {
        ask(&mut rig, ACCOUNT);
        ask(&mut rig, BOOK);
        assert!(matches!(answers(&mut rig)[..], [Answer::Book(_)]));
        rig.confirm(false);
        assert!(matches!(answers(&mut rig)[..], [Answer::Account(_)]));
    }
    assert_eq!(rig.queried, [(executor(0), BOOK), (executor(0), BOOK)]);
}

#[test]
fn a_new_connections_market_data_is_confirmed_until_one_query_has_been() {
    let (mut rig, connection) = (finalized(None), ConnectionId(77));
    rig.connect(connection, &[BOB]);
    for (waits, confirms) in [(1, false), (2, true), (0, false)] {
        rig.send(connection, Request::Query { id: 1, asker: BOB, query: BOOK });
        assert_eq!(rig.confirming.len(), waits);
        confirms.then(|| rig.confirm(false));
    }
}

/// The open block may have revoked the asker, and a follower does not have that block.
#[test]
fn a_follower_is_asked_for_an_accounts_past_only_once_the_open_block_is_sealed() {
    for query in [orders(), fills(), ledger(), Query::Fills { account: AccountId(0), from: Height(0) }] {
        for (is_in_next_block, confirms_itself) in
            [(true, false), (true, true), (false, false), (false, true)]
        {
            let mut rig = finalized(Some(FollowerId(0)));
            // Her first query may have shown her the block that was open then.
            rig.run_ms(10);
            if confirms_itself {
                rig.gateway.leave_confirming_to(CLIENT);
                rig.gateway.confirm(rig.now, CLIENT, 0, ALICE);
                rig.settle();
                rig.confirm(is_in_next_block);
            }
            ask(&mut rig, query.clone());
            assert!(confirms_itself || rig.queried.is_empty());
            rig.confirm(is_in_next_block);
            assert_eq!(rig.queried.is_empty(), is_in_next_block, "{query:?}, {confirms_itself}");
            rig.run_ms(10);
            assert_eq!(rig.queried, [(FOLLOWER, query.clone())]);
        }
    }
}

/// A halt is answered before its block is sealed, and an audit shows whether each market is halted.
#[test]
fn a_follower_is_asked_for_an_audit_only_once_the_open_block_is_sealed() {
    for is_in_next_block in [true, false] {
        let (mut rig, operator) = (finalized(Some(FollowerId(0))), ConnectionId(77));
        rig.connect(operator, &[SenderId::OPERATOR]);
        rig.run_ms(10);
        rig.send(operator, Request::Query { id: 1, asker: SenderId::OPERATOR, query: Query::Audit });
        assert_eq!(rig.queried, []);
        rig.confirm(is_in_next_block);
        assert_eq!(rig.queried.is_empty(), is_in_next_block);
        rig.run_ms(10);
        assert_eq!(rig.queried, [(FOLLOWER, Query::Audit)]);
    }
}

#[test]
fn an_executor_gives_a_page_of_fills_while_its_block_is_open_and_one_of_orders_after_the_seal() {
    for (query, waits) in [(fills(), false), (orders(), true)] {
        let mut rig = finalized(None);
        ask(&mut rig, query);
        rig.confirm(true);
        assert_eq!(answers(&mut rig).is_empty(), waits);
        rig.run_ms(10);
        assert_eq!(answers(&mut rig).len(), usize::from(waits));
    }
}

#[test]
fn a_holders_first_few_reads_go_to_the_executor_and_the_rest_to_the_follower() {
    let mut rig = finalized(Some(FollowerId(0)));
    (0..20).for_each(|_| ask(&mut rig, ACCOUNT));
    rig.confirm(true);
    assert_eq!((answers(&mut rig).len(), rig.queried.len()), (16, 0));
    rig.run_ms(10);
    assert_eq!(rig.queried, vec![(FOLLOWER, ACCOUNT); 4]);
}

#[test]
fn a_read_that_one_executor_cannot_confirm_goes_to_each_other_once() {
    let (mut rig, mut asked) = (finalized(None), Vec::new());
    ask(&mut rig, ACCOUNT);
    for _ in 0..=rig.gateway.outage_us() / 1_000 {
        for (node, id, _) in std::mem::take(&mut rig.confirming) {
            asked.push(node);
            rig.hear(node, ToGateway::Unconfirmed { id });
        }
        rig.run_ms(1);
    }
    asked.sort();
    assert_eq!(asked, Vec::from_iter((0..7).map(executor)));
    assert_eq!((answers(&mut rig), rig.queried), (vec![Answer::Error(QueryError::Unavailable)], vec![]));
}

#[test]
fn with_no_blocks_a_read_is_refused_as_soon_as_a_cancel_would_be() {
    let mut rig = finalized(None);
    rig.sealing = false;
    ask(&mut rig, ACCOUNT);
    rig.run_ms(rig.gateway.outage_us() / 1_000 + 10);
    assert_eq!(answers(&mut rig), [Answer::Error(QueryError::Unavailable)]);
    ask(&mut rig, ACCOUNT);
    assert_eq!(answers(&mut rig), [Answer::Error(QueryError::Unavailable)]);
}

#[test]
fn a_look_up_is_confirmed_only_if_it_finds_no_outcome() {
    let mut rig = finalized(None);
    let entry = rig.cancel();
    ask(&mut rig, Query::Fate { key: entry.key });
    assert_eq!(answers(&mut rig), []);
    rig.fates.insert((ALICE, entry.key), ran(&entry));
    rig.confirm(true);
    ask(&mut rig, Query::Fate { key: entry.key });
    assert_eq!((answers(&mut rig), rig.confirming), (vec![Answer::Fate(ran(&entry)); 2], vec![]));
}

#[test]
fn several_queries_share_the_confirmation_that_their_connection_asked_for() {
    let mut rig = finalized(None);
    rig.gateway.leave_confirming_to(CLIENT);
    rig.gateway.confirm(rig.now, CLIENT, 0, ALICE);
    rig.settle();
    rig.confirm(true);
    assert!(matches!(answers(&mut rig)[..], [Answer::Header(_)]));
    [ACCOUNT, fills(), orders()].into_iter().for_each(|query| ask(&mut rig, query));
    assert_eq!(rig.queried, [ACCOUNT, fills()].map(|query| (executor(0), query)));
    rig.run_ms(10);
    assert_eq!((answers(&mut rig).len(), rig.confirming), (3, vec![]));
}
