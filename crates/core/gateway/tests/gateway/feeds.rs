//! Topics, cursors and privacy.

mod old_blocks;

use tidewater_gateway::ConnectionId;
use tidewater_gateway::limits::*;
use tidewater_types::block::{Fill, OrderRef, Party, Record};
use tidewater_types::client::{Reply, Request, Topic, Update};
use tidewater_types::query::{GrantView, Query, QueryError};
use tidewater_types::*;

use crate::rig::*;

const MARKET: MarketId = MarketId(0);
const ACCOUNT: AccountId = AccountId(5);
const AGENT: ConnectionId = ConnectionId(2);

fn subscribe(rig: &mut Rig, topic: Topic, from: Option<Height>) {
    rig.send(CLIENT, Request::Subscribe { id: 1, asker: ALICE, topic, from });
}

fn party(account: u32) -> Party {
    let order = OrderRef { sender: SenderId(account), key: Key::new(1, 1) };
    Party { account: AccountId(account), order: Some(order), fee: Money(3) }
}

fn fill(size: u32) -> Fill {
    let (price, size) = (Price(9), Size(size));
    Fill { market: MARKET, price, size, taker_side: Side::Buy, maker: party(ACCOUNT.0), taker: party(6) }
}

/// Seals one block for each size, with a fill of that size.
fn trade(rig: &mut Rig, sizes: impl IntoIterator<Item = u32>) {
    for size in sizes {
        rig.records.push(Record::Fill(fill(size)));
        rig.run_ms(10);
    }
}

/// The sizes of the fills received, and how the feed ended, if it did.
fn received(rig: &mut Rig) -> (Vec<u32>, Option<(Height, QueryError)>) {
    let (mut sizes, mut end) = (Vec::new(), None);
    for reply in rig.take_replies() {
        assert_eq!(end, None, "{reply:?} came after the end");
        match reply {
            Reply::Feed { update: Update::Trades(trades), .. } => sizes.extend(trades.iter().map(|t| t.2.0)),
            Reply::Feed { update: Update::Account(records), .. } => {
                let size = |record| if let Record::Fill(fill) = record { Some(fill.size.0) } else { None };
                sizes.extend(records.into_iter().filter_map(size));
            }
            Reply::FeedEnded { next, reason, .. } => end = Some((next, reason)),
            other => panic!("unexpected {other:?}"),
        }
    }
    (sizes, end)
}

fn heights(rig: &mut Rig) -> Vec<u64> {
    let height = |reply| match reply {
        Reply::Feed { height, .. } => height.0,
        other => panic!("unexpected {other:?}"),
    };
    rig.take_replies().into_iter().map(height).collect()
}

fn read_blocks(rig: &mut Rig, from: Height) {
    rig.connect(AGENT, &[SenderId::OPERATOR]);
    let (asker, from) = (SenderId::OPERATOR, Some(from));
    rig.send(AGENT, Request::Subscribe { id: 1, asker, topic: Topic::Blocks, from });
}

#[test]
fn headers_have_no_gap_from_an_old_cursor_or_across_a_change_of_executor() {
    let mut rig = Rig::new();
    subscribe(&mut rig, Topic::Headers, Some(Height(0)));
    rig.faults.insert(executor(0), Fault::Silent);
    rig.run_ms(300);
    assert_eq!(heights(&mut rig), Vec::from_iter(1..=rig.height().0));
    assert!(rig.streams.is_empty(), "headers need no bodies");
}

#[test]
fn whole_blocks_are_for_the_operator_and_are_pulled_only_while_wanted() {
    let mut rig = Rig::new();
    subscribe(&mut rig, Topic::Blocks, None);
    assert_eq!(received(&mut rig).1, Some((Height(0), QueryError::Forbidden)));
    assert!(rig.streams.is_empty());

    read_blocks(&mut rig, Height(3));
    trade(&mut rig, 1..5);
    let block = |reply| {
        if let Reply::Feed { update: Update::Block { block, .. }, .. } = reply { Some(block) } else { None }
    };
    assert_eq!(Vec::from_iter(rig.take_replies().into_iter().filter_map(block)), rig.blocks[2..]);
    rig.gateway.close(AGENT);
    rig.settle();
    assert!(rig.streams.is_empty());
}

#[test]
fn a_reader_of_whole_blocks_may_wait_at_the_greatest_cursor() {
    let mut rig = Rig::new();
    read_blocks(&mut rig, Height(u64::MAX));
    subscribe(&mut rig, Topic::Trades(MARKET), None);
    trade(&mut rig, 1..4);
    assert_eq!(received(&mut rig), (vec![1, 2, 3], None));
}

#[test]
fn whole_blocks_wait_for_a_reader_that_lags_while_history_cannot_keep_up() {
    let mut rig = Rig::new();
    let first = rig.height().0 + 1;
    read_blocks(&mut rig, Height(first));
    rig.gateway.set_congested(AGENT, true);
    // Over 100 MB in all.
    for _ in 0..100 {
        rig.records = vec![Record::Fill(fill(1)); 15_000];
        rig.run_ms(10);
    }
    rig.gap = Height(1)..rig.height();
    rig.gateway.set_congested(AGENT, false);
    rig.settle();
    assert_eq!(heights(&mut rig), Vec::from_iter(first..=rig.height().0));
}

#[test]
fn whole_blocks_are_streamed_from_a_recent_cursor_and_across_a_change_of_executor() {
    let mut rig = Rig::new();
    read_blocks(&mut rig, Height(3));
    rig.run_ms(50);
    rig.faults.insert(executor(0), Fault::Silent);
    rig.run_ms(300);
    assert_eq!(heights(&mut rig), Vec::from_iter(3..=rig.height().0));
    // An executor answers these more slowly than a busy venue makes blocks.
    assert!(!rig.queried.iter().any(|(_, query)| matches!(query, Query::Block { .. })));
}

#[test]
fn a_reader_waits_for_blocks_that_its_replica_is_getting_back_and_holds_up_no_other_feed() {
    let mut rig = Rig::new();
    (rig.gap, rig.gap_error) = (Height(5)..Height(18), QueryError::Unavailable);
    read_blocks(&mut rig, Height(3));
    rig.gateway.set_congested(AGENT, true);
    rig.take_replies();
    subscribe(&mut rig, Topic::Trades(MARKET), None);
    trade(&mut rig, 1..6);
    assert_eq!(received(&mut rig), (Vec::from_iter(1..6), None));
    rig.gateway.set_congested(AGENT, false);
    rig.run_ms(100);
    rig.gap = Height(0)..Height(0);
    rig.run_ms(200);
    assert!(heights(&mut rig).ends_with(&Vec::from_iter(5..=rig.height().0)));
}

#[test]
fn a_reader_of_whole_blocks_ends_at_a_gap_and_holds_up_no_other_feed() {
    let mut rig = Rig::new();
    rig.gap = Height(5)..Height(18);
    read_blocks(&mut rig, Height(3));
    rig.gateway.set_congested(AGENT, true);
    rig.take_replies();
    subscribe(&mut rig, Topic::Trades(MARKET), None);
    trade(&mut rig, 1..6);
    assert_eq!(received(&mut rig), (Vec::from_iter(1..6), None));
    rig.gateway.set_congested(AGENT, false);
    rig.settle();
    let ended = Reply::FeedEnded { id: 1, next: Height(5), reason: QueryError::TooOld };
    assert_eq!(rig.take_replies().last(), Some(&ended));
}

#[test]
fn a_gap_hides_no_block_before_it() {
    let mut rig = Rig::new();
    rig.gap = Height(15)..Height(17);
    subscribe(&mut rig, Topic::Trades(MARKET), Some(Height(15)));
    assert_eq!(received(&mut rig).1, Some((Height(15), QueryError::TooOld)));
    subscribe(&mut rig, Topic::Trades(MARKET), Some(Height(2)));
    rig.run_ms(10);
    assert_eq!(received(&mut rig).1, Some((Height(15), QueryError::TooOld)));
}

#[test]
fn a_book_starts_with_a_snapshot_and_then_has_only_its_own_levels() {
    let mut rig = Rig::new();
    let start = Height(rig.height().0 + 1);
    subscribe(&mut rig, Topic::Book(MARKET), None);
    rig.run_ms(30);
    let level =
        |market| Record::Level { market: MarketId(market), side: Side::Buy, price: Price(9), size: 0 };
    rig.records = vec![level(0), level(1)];
    rig.run_ms(10);
    let replies = rig.take_replies();
    assert!(
        matches!(replies[0], Reply::Feed { height, update: Update::BookSnapshot(_), .. } if height == start)
    );
    let update = Update::Levels([(Side::Buy, Price(9), 0)].into());
    assert_eq!(replies[1..], [Reply::Feed { id: 1, height: rig.height(), update }]);

    subscribe(&mut rig, Topic::Book(MarketId(77)), None);
    assert_eq!(received(&mut rig).1, Some((Height(0), QueryError::NotFound)));
}

#[test]
fn a_books_snapshot_has_the_block_that_was_open_for_a_ticker() {
    let query = query::Query::Market(query::market::MarketQuery::FullTickers { market: None });
    let feed = Request::Subscribe { id: 2, asker: ALICE, topic: Topic::FullTickers(None), from: None };
    a_books_snapshot_waits_after(Request::Query { id: 2, asker: ALICE, query });
    a_books_snapshot_waits_after(feed);
}

#[test]
fn a_books_snapshot_has_the_block_that_was_open_for_a_margin_feed() {
    a_books_snapshot_waits_after(Request::Subscribe {
        id: 2,
        asker: ALICE,
        topic: Topic::Margin(ACCOUNT),
        from: None,
    });
}

/// No block is sealed once `request`, whose id is 2, has had a reply.
fn a_books_snapshot_waits_after(request: Request) {
    let mut rig = Rig::new();
    rig.send(CLIENT, Request::Subscribe { id: 3, asker: ALICE, topic: Topic::Book(MARKET), from: None });
    rig.run_ms(30);
    rig.send(CLIENT, request);
    assert!((0..100).any(|_| {
        let is_shown = |it: &Reply| matches!(it, Reply::Feed { id: 2, .. } | Reply::Answer { id: 2, .. });
        rig.sealing = !rig.take_replies().iter().any(is_shown);
        rig.run_ms(1);
        !rig.sealing
    }));
    rig.replies.clear();
    subscribe(&mut rig, Topic::Book(MARKET), None);
    rig.run_ms(10);
    assert_eq!(rig.take_replies(), []);
    rig.sealing = true;
    rig.run_ms(30);
    assert!(
        rig.take_replies().iter().any(|it| matches!(it, Reply::Feed { update: Update::BookSnapshot(_), .. }))
    );
}

#[test]
fn trades_resume_from_a_cursor_and_carry_on_across_a_change_of_executor() {
    let mut rig = Rig::new();
    trade(&mut rig, 1..3);
    let cursor = Height(rig.height().0 + 1);
    trade(&mut rig, 3..40);
    subscribe(&mut rig, Topic::Trades(MARKET), Some(cursor));
    trade(&mut rig, 40..45);
    rig.faults.insert(executor(0), Fault::Silent);
    trade(&mut rig, 45..70);
    assert_eq!(received(&mut rig), (Vec::from_iter(3..70), None));
}

#[test]
fn a_quiet_topic_still_moves_its_cursor() {
    let mut rig = Rig::new();
    let first = rig.height().0 + 1;
    subscribe(&mut rig, Topic::Trades(MARKET), None);
    rig.run_ms(30 * CURSOR_EVERY_BLOCKS);
    assert_eq!(heights(&mut rig), [first, 2 * CURSOR_EVERY_BLOCKS, 3 * CURSOR_EVERY_BLOCKS]);
}

#[test]
fn a_cursor_before_the_kept_history_is_too_old() {
    let mut rig = Rig::new();
    rig.gap = Height(1)..Height(10);
    subscribe(&mut rig, Topic::Trades(MARKET), Some(Height(4)));
    assert_eq!(received(&mut rig).1, Some((Height(4), QueryError::TooOld)));
}

#[test]
fn a_full_connection_pauses_its_feeds_and_a_slow_one_ends_them_with_a_cursor() {
    let mut rig = Rig::new();
    subscribe(&mut rig, Topic::Trades(MARKET), None);
    trade(&mut rig, [1]);
    rig.gateway.set_congested(CLIENT, true);
    trade(&mut rig, 2..9);
    assert_eq!(received(&mut rig), (vec![1], None));
    rig.gateway.set_congested(CLIENT, false);
    rig.settle();
    assert_eq!(received(&mut rig), (Vec::from_iter(2..9), None));

    rig.gateway.set_congested(CLIENT, true);
    trade(&mut rig, [9]);
    let missed = rig.height();
    rig.run_ms(SLOW_READER_US / 1000 + 300);
    assert_eq!(received(&mut rig), (vec![], Some((missed, QueryError::Busy))));
}

#[test]
fn an_outage_ends_a_feed_at_its_cursor() {
    let mut rig = Rig::new();
    subscribe(&mut rig, Topic::Trades(MARKET), None);
    rig.run_ms(50);
    rig.sealing = false;
    rig.run_ms(1_400);
    assert_eq!(received(&mut rig).1, Some((Height(rig.height().0 + 1), QueryError::Unavailable)));
}

#[test]
fn a_gateway_with_no_new_block_gives_no_cursor_for_now() {
    let mut rig = Rig::new();
    rig.sealing = false;
    rig.run_ms(1_400);
    for topic in [Topic::Trades(MARKET), Topic::Account(ACCOUNT), Topic::Book(MARKET)] {
        subscribe(&mut rig, topic, None);
        rig.run_ms(200);
        assert_eq!(received(&mut rig), (vec![], Some((Height(0), QueryError::Unavailable))), "{topic:?}");
    }
}

#[test]
fn an_account_sees_its_fills_without_the_other_side() {
    let mut rig = Rig::new();
    subscribe(&mut rig, Topic::Account(ACCOUNT), None);
    rig.records.push(Record::Fill(Fill { maker: party(7), ..fill(1) }));
    trade(&mut rig, [2]);
    let update = Update::Account(vec![Record::Fill(Fill { taker: Party::HIDDEN, ..fill(2) })]);
    assert_eq!(rig.take_replies(), [Reply::Feed { id: 1, height: rig.height(), update }]);
}

#[test]
fn a_large_sweep_shows_on_its_account_or_else_to_its_sender() {
    let mut rig = Rig::new();
    subscribe(&mut rig, Topic::Account(ACCOUNT), None);
    rig.run_ms(30);
    rig.take_replies();
    let scopes = [
        (BOB, None, false),
        (ALICE, None, true),
        (ALICE, Some(AccountId(6)), false),
        (BOB, Some(ACCOUNT), true),
    ];
    for (sender, account, is_shown) in scopes {
        let cause = block::Removal::CancelAll;
        let sweep =
            Record::Sweep(orders::Sweep { sender: Some(sender), account, market: None, cause, pending: 300 });
        rig.records.push(sweep.clone());
        rig.run_ms(10);
        let shown = Reply::Feed { id: 1, height: rig.height(), update: Update::Account(vec![sweep]) };
        assert_eq!(rig.take_replies(), Vec::from_iter(is_shown.then_some(shown)));
    }
}

#[test]
fn a_stranger_cannot_write_to_an_accounts_feed() {
    let mut rig = Rig::new();
    subscribe(&mut rig, Topic::Account(ACCOUNT), None);
    rig.run_ms(10);
    rig.take_replies();
    let grant = Action::Grant { account: ACCOUNT, agent: BOB, markets: Vec::new(), expires: None };
    for action in [grant, Action::Revoke { account: ACCOUNT, agent: BOB }] {
        let entry = Entry { sender: BOB, action, ..rig.cancel() };
        let effect = Effect::Rejected(Rejection::NotAuthorised);
        rig.records.push(Record::Ran { entry, account: None, effect });
    }
    rig.run_ms(10);
    assert_eq!(rig.take_replies(), []);
}

#[test]
fn a_margin_feed_shows_what_its_first_block_did() {
    for ahead in [None, Some(3)] {
        let mut rig = Rig::new();
        let from = ahead.map(|blocks| Height(rig.height().0 + blocks));
        subscribe(&mut rig, Topic::Margin(ACCOUNT), from);
        trade(&mut rig, 1..6);
        let replies = rig.take_replies();
        let [Reply::Feed { height, update: Update::Margin(view), .. }, ..] = &replies[..] else {
            panic!("{replies:?}");
        };
        assert!(view.height >= *height, "block {height} shows the margin of block {}", view.height);
    }
}

fn watch_as_agent(rig: &mut Rig, expires: Option<UnixMillis>, from: Option<Height>) {
    rig.connect(AGENT, &[BOB]);
    rig.grants = vec![GrantView { agent: BOB, markets: Vec::new(), expires }];
    rig.send(AGENT, Request::Subscribe { id: 1, asker: BOB, topic: Topic::Account(ACCOUNT), from });
}

fn revoke(rig: &mut Rig) {
    let entry = Entry { action: Action::Revoke { account: ACCOUNT, agent: BOB }, ..rig.cancel() };
    rig.records.push(Record::Ran { entry, account: Some(ACCOUNT), effect: Effect::Swept { orders: 0 } });
    rig.grants.clear();
}

#[test]
fn an_agent_sees_nothing_from_the_block_that_revokes_it_on() {
    let mut rig = Rig::new();
    watch_as_agent(&mut rig, None, None);
    trade(&mut rig, 1..3);
    revoke(&mut rig);
    let revoked = Height(rig.height().0 + 1);
    trade(&mut rig, 3..6);
    assert_eq!(received(&mut rig), (vec![1, 2], Some((revoked, QueryError::Forbidden))));

    rig.send(AGENT, Request::Subscribe { id: 1, asker: BOB, topic: Topic::Account(ACCOUNT), from: None });
    assert!(matches!(received(&mut rig).1, Some((_, QueryError::Forbidden))));
}

#[test]
fn a_cursor_in_the_future_does_not_outlive_a_revocation() {
    let mut rig = Rig::new();
    let from = Height(rig.height().0 + 5);
    watch_as_agent(&mut rig, None, Some(from));
    trade(&mut rig, [1]);
    revoke(&mut rig);
    trade(&mut rig, 2..10);
    assert_eq!(received(&mut rig), (vec![], Some((from, QueryError::Forbidden))));
}

#[test]
fn a_grant_checked_at_a_node_that_is_behind_repeats_nothing() {
    let mut rig = Rig::new();
    watch_as_agent(&mut rig, None, None);
    trade(&mut rig, 1..4);
    let action = Action::Grant { account: ACCOUNT, agent: BOB, markets: Vec::new(), expires: None };
    let entry = Entry { action, ..rig.cancel() };
    rig.records.push(Record::Ran { entry, account: Some(ACCOUNT), effect: Effect::Done });
    rig.view_lag = 3;
    trade(&mut rig, 4..6);
    assert_eq!(received(&mut rig), (vec![1, 2, 3, 4, 5], None));
}

#[test]
fn an_agent_sees_nothing_once_its_grant_expires() {
    let mut rig = Rig::new();
    let expires = rig.venue_ms() + 25;
    watch_as_agent(&mut rig, Some(expires), None);
    trade(&mut rig, 1..3);
    rig.grants.clear();
    trade(&mut rig, 3..6);
    assert!(matches!(received(&mut rig), (sizes, Some((_, QueryError::Forbidden))) if sizes == [1, 2]));
}

#[test]
fn subscriptions_are_bounded_by_holder_and_freed_when_they_end() {
    let mut rig = Rig::new();
    let request = |id| Request::Subscribe { id, asker: ALICE, topic: Topic::Headers, from: None };
    (0..=MAX_SUBSCRIPTIONS_PER_HOLDER).for_each(|id| rig.send(CLIENT, request(id)));
    assert_eq!(received(&mut rig).1, Some((Height(0), QueryError::TooManySubscriptions)));
    rig.send(CLIENT, Request::Unsubscribe { id: 0 });
    rig.send(CLIENT, request(5_000));
    rig.run_ms(10);
    assert_eq!(heights(&mut rig).len(), MAX_SUBSCRIPTIONS_PER_HOLDER as usize);
}

#[test]
fn a_follower_that_is_a_little_behind_refuses_no_feed_of_what_has_just_opened() {
    let mut rig = Rig::with_follower(Some(FollowerId(0)));
    rig.faults.insert(NodeId::Follower(FollowerId(0)), Fault::BehindBy(2));
    rig.run_ms(10);
    rig.opened = rig.height();
    subscribe(&mut rig, Topic::Book(MARKET), None);
    rig.run_ms(30);
    assert!(matches!(rig.take_replies()[..], [Reply::Feed { update: Update::BookSnapshot(_), .. }, ..]));
}

#[test]
fn a_visitor_that_waits_for_many_old_blocks_keeps_no_trader_from_older_ones() {
    let mut rig = Rig::new();
    trade(&mut rig, [7]);
    let from = rig.height();
    rig.run_ms(2_000);
    // These never come, so the visitor goes on waiting.
    (rig.gap, rig.gap_error) = (Height(60)..Height(160), QueryError::Unavailable);
    rig.open(AGENT);
    for id in 0..100 {
        let from = Some(Height(60 + u64::from(id)));
        rig.send(
            AGENT,
            Request::Subscribe { id, asker: SenderId::PUBLIC, topic: Topic::Trades(MARKET), from },
        );
    }
    subscribe(&mut rig, Topic::Account(ACCOUNT), Some(from));
    rig.run_ms(1_000);
    assert_eq!(received(&mut rig), (vec![7], None));
}

#[test]
fn a_subscription_that_has_ended_leaves_no_query_behind() {
    let mut rig = Rig::new();
    rig.faults.insert(executor(0), Fault::Deaf);
    (0..100).for_each(|_| subscribe(&mut rig, Topic::Book(MARKET), None));
    assert_eq!(rig.metric("gateway_pending_queries"), 1.0);
}

#[test]
fn a_gateway_that_has_lost_every_relay_ends_its_feeds_spares_the_executors_and_trades_on() {
    let (mut rig, relays) = (Rig::new(), [0, 1].map(|number| NodeId::Relay(RelayId(number))));
    rig.faults.extend(relays.map(|relay| (relay, Fault::Down)));
    let layout = venue::Layout { shards: 2, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
    rig.gateway.use_relays(&relays, &layout);
    let first = Height(rig.height().0 + 1);
    subscribe(&mut rig, Topic::Trades(MARKET), None);
    rig.run_ms(3_000);
    assert_eq!(received(&mut rig), (vec![], Some((first, QueryError::Unavailable))));
    assert!(!rig.queried.iter().any(|(_, query)| matches!(query, Query::Block { .. })));
    subscribe(&mut rig, Topic::Headers, None);
    rig.run_ms(10);
    assert_eq!(heights(&mut rig), [rig.height().0]);
    assert_eq!(rig.submit_cancel(1), rig.submission().1.entry);
}

#[test]
fn an_account_is_not_shown_until_a_new_executor_has_said_which_keys_have_ended() {
    for has_ended in [false, true] {
        let mut rig = Rig::with_follower(Some(FollowerId(4)));
        subscribe(&mut rig, Topic::Account(ACCOUNT), None);
        trade(&mut rig, [1]);
        assert_eq!(received(&mut rig), (vec![1], None));
        rig.faults.extend((1..7).map(|replica| (executor(replica), Fault::Deaf)));
        rig.faults.insert(executor(0), Fault::Down);
        rig.logouts.extend(has_ended.then(|| admin::LoggedOut::Key(public(ALICE))));
        trade(&mut rig, [2, 3, 4]);
        assert_eq!(received(&mut rig), (vec![], None));
        rig.faults.retain(|_, fault| *fault == Fault::Down);
        rig.run_ms(600);
        if has_ended {
            assert!(matches!(rig.take_replies()[..], [Reply::Goodbye { .. }]));
        } else {
            assert_eq!(received(&mut rig), (vec![2, 3, 4], None));
        }
    }
}

#[test]
fn a_subscription_that_is_refused_ends_the_one_that_had_its_id() {
    let mut rig = Rig::new();
    subscribe(&mut rig, Topic::Trades(MARKET), None);
    let ask = Request::Query { id: 2, asker: ALICE, query: Query::Header { height: None } };
    (0..QUERIES_PER_S).for_each(|_| rig.send(CLIENT, ask.clone()));
    rig.take_replies();
    subscribe(&mut rig, Topic::Trades(MarketId(1)), None);
    trade(&mut rig, [7]);
    assert_eq!(received(&mut rig), (vec![], Some((Height(0), QueryError::Busy))));
}
