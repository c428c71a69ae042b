//! Pages of fills, orders, ledger lines and withdrawals.

use tidewater_executor::Retention;
use tidewater_store::FakeDisk;
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::Removal;
use tidewater_types::epoch::Epoch;
use tidewater_types::orders::Ladder;
use tidewater_types::query::past::*;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::*;

use crate::snapshots::prune;
use crate::venue::{ALICE, BOB, frequent};
use crate::world::{World, executor};

const NODE: NodeId = executor(0);
const MINE: AccountId = AccountId(0);

fn ask(world: &mut World, asker: SenderId, query: PastQuery) -> Result<PastAnswer, QueryError> {
    match world.query(NODE, asker, Query::Past(query)) {
        Answer::Past(answer) => Ok(answer),
        Answer::Error(error) => Err(error),
        other => panic!("got {other:?}"),
    }
}

/// Follows the cursors to the end.
fn all<T>(mut span: Span, mut page: impl FnMut(Span) -> Page<T>) -> Vec<Row<T>> {
    let mut rows = Vec::new();
    loop {
        let Page { rows: next, more, incomplete } = page(span);
        assert!(!incomplete && next.len() <= span.limit.into());
        rows.extend(next);
        if !more {
            return rows;
        }
        span.after = Some(rows.last().unwrap().cursor);
    }
}

fn fills(world: &mut World, span: Span) -> Vec<Row<PastFill>> {
    all(span, |span| match ask(world, ALICE, PastQuery::Fills { account: MINE, span }) {
        Ok(PastAnswer::Fills(page)) => page,
        other => panic!("got {other:?}"),
    })
}

fn orders(world: &mut World, span: Span) -> Vec<Row<PastOrder>> {
    all(span, |span| match ask(world, ALICE, PastQuery::Orders { account: MINE, span }) {
        Ok(PastAnswer::Orders(page)) => page,
        other => panic!("got {other:?}"),
    })
}

fn lines(world: &mut World, span: Span, query: impl Fn(Span) -> PastQuery) -> Vec<Row<BalanceChange>> {
    all(span, |span| match ask(world, SenderId::OPERATOR, query(span)) {
        Ok(PastAnswer::Ledger(page)) => page,
        other => panic!("got {other:?}"),
    })
}

fn withdraw(world: &mut World, sender: SenderId, amount: i128) {
    world.submit(
        0,
        sender,
        Action::Withdraw { account: AccountId(sender.0 - ALICE.0), amount: Money(amount) },
    );
    world.trade_ms(10, 1);
}

#[test]
fn every_way_of_paging_gives_each_fill_once_whether_it_is_in_memory_or_stored() {
    let mut world = World::with_venue(1, frequent());
    // More blocks than the index keeps in memory.
    world.trade_ms(25_000, 1);
    let whole = fills(&mut world, Span { limit: 1_000, ..Span::default() });
    assert_eq!(whole.len(), 2_500);
    assert!(
        whole.is_sorted_by(|a, b| a.cursor < b.cursor) && whole.iter().all(|row| row.item.side == Side::Buy)
    );
    for (first, end, limit) in
        [(0, 2_499, 333), (77, 78, 1), (1_990, 2_100, 7), (40, 40, 5), (2_200, 2_400, 200)]
    {
        let span =
            Span { since: Some(whole[first].time), until: Some(whole[end].time), limit, ..Span::default() };
        assert_eq!(fills(&mut world, span), whole[first..end]);
        let mut backwards = fills(&mut world, Span { newest_first: true, ..span });
        backwards.reverse();
        assert_eq!(backwards, whole[first..end]);
    }
    let future = Span { since: Some(u64::MAX), ..Span::default() };
    assert_eq!(fills(&mut world, future), []);
}

#[test]
fn two_fills_minutes_apart_are_on_one_page() {
    let mut world = World::with_venue(1, Retention::default());
    world.trade_ms(10, 1);
    world.run_ms(60_000);
    world.trade_ms(10, 1);
    let Answer::Fills { fills, next } =
        world.query(NODE, ALICE, Query::Fills { account: MINE, from: Height(0) })
    else {
        panic!()
    };
    assert_eq!((fills.len(), next.0), (2, world.header(NODE).height.0 + 1));
}

#[test]
fn each_order_has_its_status_of_now() {
    let mut world = World::with_venue(1, frequent());
    let order = |price, size, time_in_force| Order {
        account: MINE,
        market: MarketId(0),
        side: Side::Buy,
        time_in_force,
        reduce_only: false,
        self_trade: Default::default(),
        price: Price(price),
        size: Size(size),
    };
    let (rests, lapses) = (TimeInForce::GoodTillCancelled, TimeInForce::ImmediateOrCancel);
    let mut keys = Vec::new();
    for (price, size, how) in [
        (1_000, 1, rests),
        (1_000, 3, rests),
        (990, 1, rests),
        (990, 1, rests),
        (990, 1, lapses),
        (990, 0, rests),
    ] {
        keys.push(world.submit(0, ALICE, Action::Place(order(price, size, how))));
        world.run_ms(10);
    }
    // Long enough that the orders are in the store, and their changes are not.
    world.run_ms(25_000);
    world.submit(0, SenderId::ORACLE, Action::Prices(vec![(MarketId(0), Price(1_000))]));
    world.run_ms(3_000);
    world.submit(0, SenderId::ORACLE, Action::Prices(vec![(MarketId(0), Price(1_000))]));
    world.place(0, BOB, Side::Sell);
    world.place(0, BOB, Side::Sell);
    world.submit(0, ALICE, Action::Cancel { order: keys[2] });
    let by = world.submit(0, ALICE, Action::Replace { old: keys[3], order: order(980, 1, rests) });
    world.run_ms(20);

    let expected = [
        (OrderStatus::Filled, 1),
        (OrderStatus::Open, 1),
        (OrderStatus::Cancelled, 0),
        (OrderStatus::Removed(Removal::Replaced { by }), 0),
        (OrderStatus::Lapsed, 0),
        (OrderStatus::Rejected(Rejection::TooSmall), 0),
        (OrderStatus::Open, 0),
    ];
    for (limit, newest_first) in [(100, false), (2, false), (3, true)] {
        let mut rows = orders(&mut world, Span { limit, newest_first, ..Span::default() });
        rows.sort_by_key(|row| row.cursor);
        assert_eq!(rows.iter().map(|row| (row.item.status, row.item.filled.0)).collect::<Vec<_>>(), expected);
    }
}

#[test]
fn each_order_of_a_mass_quote_has_a_status_of_its_own() {
    let mut world = World::with_venue(1, frequent());
    for prices in [[990, 980], [1_000, 970]] {
        let bids = prices.map(|price| (Price(price), Size(1))).into();
        let ladder =
            Ladder { account: MINE, market: MarketId(0), bids, asks: Vec::new(), cancels_only: false };
        world.submit(0, ALICE, Action::Quote(Box::new(ladder)));
        world.run_ms(20);
    }
    world.place(0, BOB, Side::Sell);
    world.run_ms(20);
    let rows = orders(&mut world, Span::default());
    let found: Vec<_> = rows.iter().map(|row| (row.item.order.price.0, row.item.status)).collect();
    let replaced_by = |row: usize| OrderStatus::Removed(Removal::Replaced { by: rows[row].item.name.key });
    let expected = [
        (990, replaced_by(2)),
        (980, replaced_by(3)),
        (1_000, OrderStatus::Filled),
        (970, OrderStatus::Open),
    ];
    assert_eq!(found, expected);
}

#[test]
fn a_page_of_orders_reads_few_blocks_and_loses_none() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(1_000, 1);
    (0..5).for_each(|_| _ = world.place(0, ALICE, Side::Buy));
    world.run_ms(10);
    for (limit, newest_first) in [(1_000, false), (1_000, true), (3, true), (17, false), (16, true)] {
        assert_eq!(orders(&mut world, Span { limit, newest_first, ..Span::default() }).len(), 105);
    }
}

#[test]
fn a_ledger_adds_up_to_the_balance() {
    let mut world = World::with_venue(1, frequent());
    for amount in 1..=9 {
        world.trade_ms(50, 1);
        withdraw(&mut world, BOB, amount);
    }
    let (account, span) = (AccountId(1), Span { limit: 4, ..Span::default() });
    let ledger = lines(&mut world, span, |span| PastQuery::Ledger { account, lines: Lines::All, span });
    let Answer::Account(view) = world.query(NODE, BOB, Query::Account { account }) else { panic!() };
    assert_eq!((ledger.len(), ledger.iter().map(|row| row.item.amount.0).sum()), (1 + 9 * 7, view.balance.0));
    let transfers =
        lines(&mut world, span, |span| PastQuery::Ledger { account, lines: Lines::Transfers, span });
    assert_eq!((transfers.len(), transfers[0].item.cause), (10, Cause::Deposit));
}

#[test]
fn a_payout_reader_gets_each_withdrawal_once_even_from_a_replica_that_lost_its_disk() {
    let mut world = World::with_venue(2, frequent());
    let mut paid: Vec<Row<BalanceChange>> = Vec::new();
    for round in 0..3 {
        (0..5).for_each(|turn| withdraw(&mut world, [ALICE, BOB][turn % 2], 1));
        if round == 1 {
            world.kill(NODE);
            world.run_ms(2_000);
            prune(&mut world);
            world.start_replica(0, frequent(), FakeDisk::default());
            world.run_ms(3_000);
        }
        for _ in 0..2 {
            // As release 0.3.0's programs ask.
            let span = Span { limit: 2, after: paid.last().map(|row| row.cursor), ..Span::default() };
            paid.extend(lines(&mut world, span, |span| PastQuery::Withdrawals { from_number: 1, span }));
        }
    }
    let paid: Vec<_> = paid.into_iter().map(|row| row.item.cause).collect();
    assert_eq!(paid, (1..=15).map(|number| Cause::Withdrawal { number }).collect::<Vec<_>>());
    let by_number = PastQuery::Withdrawals { from_number: 2, span: Span::default() };
    assert_eq!(ask(&mut world, SenderId::OPERATOR, by_number), Err(QueryError::Forbidden));
}

fn withdrawals_after(
    world: &mut World,
    after: Option<TaggedCursor>,
) -> Result<Vec<TaggedCursor>, QueryError> {
    let span = Span { after: after.map(|it| it.cursor), ..Span::default() };
    let query = PastQuery::TaggedWithdrawals { tag: after.and_then(|it| it.tag), span };
    match ask(world, SenderId::OPERATOR, query)? {
        PastAnswer::TaggedWithdrawals(page) => Ok(page.rows.iter().map(Row::tagged_cursor).collect()),
        other => panic!("got {other:?}"),
    }
}

#[test]
fn a_withdrawals_cursor_of_another_history_of_the_same_epoch_is_refused() {
    // After one withdrawal that all have, each history makes two, `delay_ms` later.
    let history = |amount, delay_ms| {
        let mut world = World::with_venue(1, frequent());
        withdraw(&mut world, ALICE, 1);
        world.trade_ms(delay_ms, 1);
        (0..2).for_each(|_| withdraw(&mut world, BOB, amount));
        let cursors = withdrawals_after(&mut world, None).unwrap();
        (world, cursors)
    };
    let (_, paid) = history(2, 100);
    let (mut same_places, theirs) = history(3, 100);
    assert_eq!(theirs[1].cursor, paid[1].cursor);
    assert_eq!(withdrawals_after(&mut same_places, Some(paid[1])), Err(QueryError::EpochEnded));
    assert_eq!(withdrawals_after(&mut same_places, Some(paid[0])).unwrap(), theirs[1..]);

    // Even with no tag, a cursor must be that of a withdrawal. One that may yet come gets no empty page.
    let (mut shorter, _) = history(2, 20);
    let untagged = Some(paid[1].cursor.into());
    assert_eq!(withdrawals_after(&mut shorter, untagged), Err(QueryError::Unavailable));
    shorter.trade_ms(200, 1);
    assert_eq!(withdrawals_after(&mut shorter, untagged), Err(QueryError::EpochEnded));
}

#[test]
fn strangers_and_cursors_of_another_epoch_are_refused() {
    let mut world = World::with_venue(1, frequent());
    world.trade_ms(50, 1);
    let span = Span::default();
    for query in [
        PastQuery::Fills { account: MINE, span },
        PastQuery::Orders { account: MINE, span },
        PastQuery::Ledger { account: MINE, lines: Lines::All, span },
        PastQuery::Withdrawals { from_number: 1, span },
        PastQuery::TaggedWithdrawals { tag: None, span },
    ] {
        assert_eq!(ask(&mut world, BOB, query), Err(QueryError::Forbidden));
    }
    let span = Span { after: Some(Cursor { height: Height(7).in_epoch(Epoch(10)), place: 0 }), ..span };
    assert_eq!(ask(&mut world, ALICE, PastQuery::Fills { account: MINE, span }), Err(QueryError::EpochEnded));
    let newest = Span { newest_first: true, ..Span::default() };
    let [from_the_end, from_far_ahead] =
        [None, Some(Cursor { height: Height(99_999_999), place: 0 })].map(|after| {
            ask(
                &mut world,
                ALICE,
                PastQuery::Ledger { account: MINE, lines: Lines::All, span: Span { after, ..newest } },
            )
        });
    assert!(from_the_end.is_ok() && from_far_ahead == from_the_end, "{from_far_ahead:?}");
    for after in [Cursor::default(), Cursor { height: Height(u64::MAX), place: u32::MAX }] {
        for newest_first in [false, true] {
            let span = Span { after: Some(after), newest_first, limit: 0, since: Some(9), until: Some(1) };
            let answer = ask(&mut world, ALICE, PastQuery::Fills { account: MINE, span });
            assert!(matches!(answer, Ok(PastAnswer::Fills(page)) if page.rows.is_empty()));
        }
    }
}

#[test]
fn a_page_says_when_blocks_of_its_span_were_discarded() {
    let retention = Retention { discard_beyond_mb: Some(1), ..frequent() };
    let mut world = World::with_venue(1, retention);
    world.trade_ms(30_000, 20);
    let disk = world.kill(NODE);
    world.start_replica(0, retention, disk);
    world.run_ms(2_000);
    for (since, is_incomplete) in [(None, true), (Some(world.time() - 3_000), false)] {
        let answer = ask(
            &mut world,
            ALICE,
            PastQuery::Fills { account: MINE, span: Span { since, ..Span::default() } },
        );
        assert!(
            matches!(answer, Ok(PastAnswer::Fills(page)) if page.incomplete == is_incomplete && !page.rows.is_empty())
        );
    }
}

#[test]
fn the_orders_of_a_large_sweep_are_removed_at_once() {
    let mut world = World::with_venue(1, frequent());
    let bid = Order {
        account: MINE,
        market: MarketId(0),
        side: Side::Buy,
        time_in_force: TimeInForce::PostOnly,
        reduce_only: false,
        self_trade: Default::default(),
        price: Price(990),
        size: Size(1),
    };
    let bids = (0..5_000).map(|_| Entry { sender: ALICE, key: world.key(), action: Action::Place(bid) });
    world.batch(0, batch::LaneKind::Orders, bids.collect());
    world.run_ms(10);
    world.submit(0, ALICE, Action::CancelAll { account: None, market: None, agent: None });
    world.submit(0, ALICE, Action::Place(bid));
    world.run_ms(10);
    let mut rows = orders(&mut world, Span { limit: 1_000, ..Span::default() });
    assert_eq!((rows.pop().unwrap().item.status, rows.len()), (OrderStatus::Open, 5_000));
    let is_removed = |row: &Row<PastOrder>| row.item.status == OrderStatus::Removed(Removal::CancelAll);
    assert!(rows.iter().all(is_removed));
}
