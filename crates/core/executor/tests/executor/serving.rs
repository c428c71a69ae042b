//! Heartbeats, look-ups, queries and streams.

use tidewater_executor::Retention;
use tidewater_types::action::Operation;
use tidewater_types::admin::{Admin, LoggedOut, Logout};
use tidewater_types::block::Party;
use tidewater_types::detail::Detail;
use tidewater_types::login::Generation;
use tidewater_types::peer::{ANSWER_TIMEOUT_US, ToExecutor, ToGateway};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::*;

use crate::venue::{ALICE, ALICE_KEY, BOB, holder};
use crate::world::{World, executor};

const NODE: NodeId = executor(0);

fn last_heartbeat(world: &World) -> (bool, UnixMillis) {
    let heartbeat = world.inbox.iter().rev().find_map(|(_, message)| match *message {
        ToGateway::Heartbeat { serving, time, .. } => Some((serving, time)),
        _ => None,
    });
    heartbeat.unwrap()
}

#[test]
fn heartbeats_come_with_blocks_and_not_in_a_stall() {
    let mut world = World::with_venue(1, Retention::default());
    world.ask(NODE, ToExecutor::Attach(false));
    world.commit(true);
    let time = world.time();
    world.wait_ms(500);
    assert_eq!((last_heartbeat(&world), world.inbox.len()), ((true, time), 1));
}

#[test]
fn an_audit_is_gathered_off_the_executors_thread() {
    let mut world = World::with_venue(1, Retention::default());
    world.trade_ms(50, 5);
    let asker = Identity { sender: SenderId::OPERATOR, holder: HolderId(0) };
    world.node(NODE).disk_stalled = true;
    assert_eq!(
        world.ask(
            NODE,
            ToExecutor::Query {
                id: 1,
                asker,
                generation: Default::default(),
                connection: 0,
                query: Query::Audit
            }
        ),
        []
    );
    let height = world.header(NODE).height;
    let Answer::Account(alice) = world.query(NODE, ALICE, Query::Account { account: AccountId(0) }) else {
        panic!("no account")
    };
    world.trade_ms(20, 5);
    world.node(NODE).disk_stalled = false;
    world.wait_ms(20);
    let audit = world.take_inbox().into_iter().find_map(|message| match message {
        ToGateway::Answer { answer: Answer::Audit(audit), .. } => Some(audit),
        _ => None,
    });
    let audit = audit.expect("no audit");
    assert!(!alice.positions.is_empty());
    assert_eq!((audit.height, &audit.accounts[0]), (height, &(alice.balance, alice.positions)));
}

#[test]
fn nothing_is_answered_until_the_primary_is_active() {
    let mut world = World::with_venue(1, Retention::default());
    world.active = false;
    world.wait_ms(2);
    assert!(!last_heartbeat(&world).0);
    assert_eq!(world.status(NODE).waiting_for.as_deref(), Some("its primary to catch up"));
    assert_eq!(world.query(NODE, ALICE, Query::Markets), Answer::Error(QueryError::Unavailable));
    assert_eq!(world.ask(NODE, ToExecutor::Identify(vec![ALICE_KEY])), []);

    world.active = true;
    world.wait_ms(2);
    let [ToGateway::Identified { keys: identities, .. }] = &world.take_inbox()[..] else {
        panic!("no identity")
    };
    assert_eq!(identities[0].1.unwrap().identity.sender, ALICE);
}

#[test]
fn a_replaced_key_reads_nothing_and_a_disconnection_is_told_again() {
    let mut world = World::with_venue(1, Retention::default());
    let (public_key, alices) = (PublicKey([0xee; 32]), holder(ALICE).holder);
    for admin in [
        Admin::Disconnect { holder: alices },
        Admin::ReplaceKey { sender: ALICE, public_key },
        Admin::ReplaceKey { sender: SenderId::OPERATOR, public_key: PublicKey([0xef; 32]) },
    ] {
        world.submit(0, SenderId::OPERATOR, Action::Operate(Box::new(Operation::Admin(admin))));
        world.run_ms(20);
    }
    let account = Query::Account { account: AccountId(0) };
    for (asker, query) in [(ALICE, account.clone()), (SenderId::OPERATOR, Query::Audit)] {
        assert_eq!(world.query(NODE, asker, query), Answer::Error(QueryError::Forbidden));
    }
    let query = ToExecutor::Query {
        id: 1,
        asker: holder(ALICE),
        generation: Generation(1),
        connection: 0,
        query: account,
    };
    assert!(matches!(world.ask(NODE, query)[..], [ToGateway::Answer { answer: Answer::Account(_), .. }]));
    let [ToGateway::LogOut(all)] = &world.ask(NODE, ToExecutor::Recheck(0))[..] else { panic!("no logouts") };
    let logout = |number, whose| Logout { number, whose };
    assert_eq!(all[..2], [logout(0, LoggedOut::Holder(alices)), logout(1, LoggedOut::Key(ALICE_KEY))]);
    assert_eq!(world.ask(NODE, ToExecutor::Recheck(2)), [ToGateway::LogOut(vec![all[2]])]);
    assert_eq!(world.ask(NODE, ToExecutor::Recheck(u32::MAX)), []);
}

#[test]
fn an_executor_far_behind_says_how_far() {
    let mut world = World::with_venue(1, Retention::default());
    world.silent.insert(crate::world::worker(0));
    world.junk(1, 1);
    world.batches.clear();
    (0..2_000).for_each(|_| world.commit(false));
    assert!(!last_heartbeat(&world).0);
    assert_eq!(world.status(NODE).waiting_for.as_deref(), Some("batches, with 2000 anchors to run"));
}

#[test]
fn private_history_is_for_its_owner() {
    let mut world = World::with_venue(1, Retention::default());
    world.trade_ms(1_000, 1);
    let (account, forbidden) = (AccountId(0), Answer::Error(QueryError::Forbidden));
    assert_eq!(world.query(NODE, BOB, Query::Fills { account, from: Height(1) }), forbidden);
    assert_eq!(world.query(NODE, BOB, Query::Block { height: Height(1) }), forbidden);

    let (mut from, mut heights) = (Height(0), Vec::new());
    while from <= world.header(NODE).height {
        let Answer::Fills { fills, next } = world.query(NODE, ALICE, Query::Fills { account, from }) else {
            panic!("no page of fills")
        };
        assert!(fills.iter().all(|(_, fill)| (fill.maker == Party::HIDDEN) != (fill.taker == Party::HIDDEN)));
        heights.extend(fills.iter().map(|(height, _)| height.0));
        from = next;
    }
    assert_eq!(heights, (from.0 - 100..from.0).collect::<Vec<_>>());
    let future = Query::Header { height: Some(from) };
    assert_eq!(world.query(NODE, BOB, future), Answer::Error(QueryError::NotFound));
}

#[test]
fn a_flood_of_queries_waits_or_is_refused_while_trading_goes_on() {
    let mut world = World::with_venue(1, Retention::default());
    world.inbox.clear();
    (0..20_000).for_each(|id| {
        world.send(
            NODE,
            ToExecutor::Query {
                id,
                asker: holder(ALICE),
                generation: Default::default(),
                connection: 0,
                query: Query::Markets,
            },
        )
    });
    world.junk(1, 1);
    world.commit(true);
    world.assert_agreed();
    assert!(world.metric(NODE, "queries_total") < 1_000.0);

    world.wait_ms(1_000);
    let answers = world.take_inbox();
    let is_busy = |message: &&ToGateway| {
        matches!(message, ToGateway::Answer { answer: Answer::Error(QueryError::Busy), .. })
    };
    assert_eq!((answers.len(), answers.iter().filter(is_busy).count()), (20_000, 20_000 - 16_384));
}

#[test]
fn a_stream_waits_for_its_reader_and_has_no_gap() {
    // The blocks are more than memory keeps for nobody.
    let mut world = World::with_venue(1, Retention::default());
    world.inbox.clear();
    world.send(NODE, ToExecutor::StreamBlocks(Some(Height(1))));
    world.trade_ms(1_200, 5_000);
    let (mut next, mut messages) = (1, world.take_inbox());
    while !messages.is_empty() {
        let mut bytes = 0;
        for message in messages {
            let ToGateway::Block(block) = message else { panic!("got {message:?}") };
            assert_eq!(block.header.height, Height(next));
            (next, bytes) = (next + 1, bytes + block.body.len());
        }
        assert!(bytes < 9 << 20);
        messages = world.ask(NODE, ToExecutor::BlocksTaken(Height(next - 1)));
    }
    assert_eq!(next, world.header(NODE).height.0 + 1);

    world.send(NODE, ToExecutor::StreamBlocks(None));
    world.run_ms(500);
    world.send(NODE, ToExecutor::StreamBlocks(Some(Height(1))));
    let (mut next, newest) = (1, world.header(NODE).height.0);
    for _ in 0..1_000 {
        world.wait_ms(2);
        for message in world.take_inbox() {
            assert!(matches!(message, ToGateway::Block(block) if block.header.height == Height(next)));
            world.send(NODE, ToExecutor::BlocksTaken(Height(next)));
            next += 1;
        }
    }
    assert_eq!(next, newest + 1, "the archive serves a stream from the first block");
}

#[test]
fn one_holders_pile_of_costly_queries_delays_no_other_holder() {
    let mut world = World::with_venue(1, Retention::default());
    world.junk(1, 20_000);
    world.commit(true);
    let Answer::Header(header) = world.query(NODE, BOB, Query::Header { height: None }) else { panic!() };
    let (asker, query) = (holder(SenderId::OPERATOR), Query::Block { height: header.height });
    (0..200).for_each(|id| {
        world.send(
            NODE,
            ToExecutor::Query {
                id,
                asker,
                generation: Default::default(),
                connection: 0,
                query: query.clone(),
            },
        )
    });
    for _ in 0..100 {
        world.send(
            NODE,
            ToExecutor::Query {
                id: 777,
                asker: holder(BOB),
                generation: Default::default(),
                connection: 0,
                query: Query::Markets,
            },
        );
        world.wait_ms(2);
        assert!(
            world.take_inbox().iter().any(|message| matches!(message, ToGateway::Answer { id: 777, .. }))
        );
    }
    let costly = world.metric(NODE, "queries_total") - 101.0;
    assert!((2.0..10.0).contains(&costly), "{costly} whole blocks were served in 200 ms");
}

#[test]
fn restarting_a_stream_does_not_open_its_window_again() {
    let mut world = World::with_venue(1, Retention::default());
    world.send(NODE, ToExecutor::StreamBlocks(Some(Height(1))));
    world.trade_ms(1_200, 5_000);
    let heights = |messages: Vec<ToGateway>| -> Vec<Height> {
        let height = |message| if let ToGateway::Block(it) = message { Some(it.header.height) } else { None };
        messages.into_iter().filter_map(height).collect()
    };
    let last = *heights(world.take_inbox()).last().unwrap();
    assert!(last < world.header(NODE).height);

    // A gateway that wavers between executors would pile up blocks until its link was dropped.
    world.send(NODE, ToExecutor::StreamBlocks(None));
    assert_eq!(heights(world.ask(NODE, ToExecutor::StreamBlocks(Some(last)))), []);
    assert_eq!(heights(world.ask(NODE, ToExecutor::BlocksTaken(last)))[0], Height(last.0 + 1));
}

#[test]
fn a_pile_of_queries_delays_no_other_key_or_visitor_and_is_dropped_once_nobody_waits() {
    let minted = Identity { sender: SenderId(99), ..holder(ALICE) };
    for (flooder, other) in [(minted, holder(ALICE)), (Identity::PUBLIC, Identity::PUBLIC)] {
        let mut world = World::with_venue(1, Retention::default());
        let query = |id, asker, connection| ToExecutor::Query {
            id,
            asker,
            generation: Generation(0),
            connection,
            query: Query::Markets,
        };
        (0..20_000).for_each(|id| world.send(NODE, query(id, flooder, 1)));
        world.send(NODE, query(77_777, other, 2));
        world.wait_ms(4);
        let is_served =
            |it: &ToGateway| matches!(it, ToGateway::Answer { id: 77_777, answer: Answer::Markets(_) });
        assert!(world.take_inbox().iter().any(is_served));
        world.now_us += ANSWER_TIMEOUT_US;
        world.wait_ms(10);
        assert_eq!(world.take_inbox(), []);
    }
}

#[test]
fn one_holders_old_keys_do_not_keep_anothers_waiting() {
    let mut world = World::with_venue(1, Retention::default());
    let old = world.junk(1, 1);
    world.run_ms(15_000);
    world.inbox.clear();
    let keys = (0..1_000).map(|number| (ALICE, Key::new(old.created(), number)));
    world.send(NODE, ToExecutor::LookUp(keys.chain([(BOB, old)]).collect()));
    world.wait_ms(500);
    let fates = |message| if let ToGateway::Fates(notices) = message { notices } else { Vec::new() };
    let place = world.take_inbox().into_iter().flat_map(fates).position(|notice| notice.sender == BOB);
    assert!(place.is_some_and(|place| place < 20), "{place:?}");
}

#[test]
fn a_gateway_hears_which_attempts_were_duplicates() {
    use tidewater_types::attempt::Attempt;
    use tidewater_types::batch::{LaneKind, Routed};
    use tidewater_types::seal::Rules;
    for rules in [Rules::CURRENT, Rules::NEWEST] {
        let mut world = World::with_venue_under(rules, 1, Retention::default());
        world.send(NODE, ToExecutor::Attach(true));
        let entry = Entry { sender: ALICE, key: world.key(), action: Action::DeadMan { at: None } };
        let attempts = [7, 8].map(|serial| Routed {
            attempt: Some(Attempt { serial, ..Attempt::default() }),
            ..Routed::new(GatewayId(0), Default::default(), entry.clone())
        });
        world.routed_batch(0, LaneKind::Cancels, attempts.into());
        world.run_ms(10);
        let told = |message| if let ToGateway::Duplicates(them) = message { them } else { Vec::new() };
        assert_eq!(Vec::from_iter(world.take_inbox().into_iter().flat_map(told).map(|it| it.1)), [8]);
    }
}

#[test]
fn a_gateway_that_comes_from_another_executor_learns_which_of_its_attempts_claimed_their_keys() {
    use tidewater_types::attempt::Attempt;
    use tidewater_types::batch::{LaneKind, Routed};
    use tidewater_types::block::OrderRef;
    let mut world = World::with_venue_under(tidewater_types::seal::Rules::V5, 1, Retention::default());
    world.send(NODE, ToExecutor::Attach(false));
    let (before, [own, foreign, free]) = (world.header(NODE).height, [(); 3].map(|()| world.key()));
    let attempt = |(gateway, key, serial)| Routed {
        attempt: Some(Attempt { serial, ..Attempt::default() }),
        ..Routed::new(
            GatewayId(gateway),
            Default::default(),
            Entry { sender: ALICE, key, action: Action::AddAccount },
        )
    };
    let committed = [(0, own, 7), (0, own, 8), (1, foreign, 9), (0, foreign, 9)];
    world.routed_batch(0, LaneKind::Cancels, committed.map(attempt).into());
    world.trade_ms(30, 1);
    let asked = [(own, 7), (own, 8), (foreign, 9), (foreign, 10), (free, 11)];
    let asked = asked.map(|(key, serial)| (OrderRef { sender: ALICE, key }, serial));
    let [ToGateway::Traced(traced)] = &world.ask(NODE, ToExecutor::Trace(asked.into()))[..] else {
        panic!("no answer")
    };
    assert_eq!((&traced.claimed[..], &traced.others[..]), (&asked[..1], &asked[1..4]));
    assert!(traced.since.is_some_and(|since| since <= before));
}

#[test]
fn a_gateway_that_comes_from_another_executor_gets_the_details_that_it_missed() {
    let questions =
        [|key| ToExecutor::Probe { sender: BOB, key }, |key| ToExecutor::LookUp(vec![(BOB, key)])];
    for question in questions {
        let mut world = World::with_venue(1, Retention::default());
        world.send(NODE, ToExecutor::Attach(false));
        world.trade_ms(10, 1);
        world.place(0, ALICE, Side::Buy);
        world.run_ms(10);
        let key = world.place(0, BOB, Side::Sell);
        world.run_ms(10);
        let is_detail = |message: &ToGateway| matches!(message, ToGateway::Details(_));
        assert!(!world.ask(NODE, ToExecutor::Attach(true)).iter().any(is_detail), "it must ask for them");
        let [ToGateway::Details(details), ..] = &world.ask(NODE, question(key))[..] else {
            panic!("no details")
        };
        assert!(matches!(details.last(), Some((order, Detail::Traded(_))) if order.key == key));
    }
}

#[test]
fn a_gateway_hears_which_rules_are_required() {
    use tidewater_types::seal::Rules;
    for rules in [Rules::CURRENT, Rules::NEWEST] {
        let mut world = World::with_venue_under(rules, 1, Retention::default());
        world.run_ms(10);
        let told = world
            .inbox
            .iter()
            .rev()
            .find_map(|it| if let ToGateway::Required(it) = it.1 { Some(it) } else { None });
        assert_eq!(told, Some(rules));
    }
}

#[test]
fn a_query_is_charged_for_the_orders_that_it_reads_though_it_shows_none() {
    let (mut world, account) = (World::with_venue(1, Retention::default()), AccountId(0));
    for _ in 0..100 {
        (0..200).for_each(|_| _ = world.place(0, ALICE, Side::Buy));
        world.run_ms(10);
    }
    let Answer::Account(view) = world.query(NODE, ALICE, Query::Account { account }) else { panic!() };
    assert_eq!(view.open_orders, 20_000);
    let after = Some(block::OrderRef { sender: ALICE, key: Key([u8::MAX; 16]) });
    for query in [Query::OpenOrders { account, after }, Query::WorkingOrders { account, after }] {
        world.run_ms(2_000);
        let before = world.metric(NODE, "queries_total");
        for id in 0..500 {
            let (asker, generation, query) = (holder(ALICE), Default::default(), query.clone());
            world.send(NODE, ToExecutor::Query { id, asker, generation, connection: 0, query });
        }
        world.run_ms(100);
        // A fifth of that time, at 10 ns a row.
        let rows = (world.metric(NODE, "queries_total") - before) * 20_000.0;
        assert!((200e3..2e6).contains(&rows), "{rows} rows were read in 100 ms");
    }
}
