//! A sender's orders with one label, across accounts.

use tidewater_executor::Retention;
use tidewater_types::action::Operation;
use tidewater_types::label::{Fence, Label};
use tidewater_types::orders::Placement;
use tidewater_types::query::past::*;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::*;

use crate::venue::{ALICE, BOB, frequent};
use crate::world::{World, executor};

const ALICES: AccountId = AccountId(0);
const BOBS: AccountId = AccountId(1);

fn label() -> Label {
    "mine".parse().unwrap()
}

fn run(world: &mut World, sender: SenderId, action: Action) -> Key {
    let key = world.submit(0, sender, action);
    world.run_ms(20);
    key
}

fn bid(account: AccountId) -> Action {
    let order = Order {
        account,
        market: MarketId(0),
        side: Side::Buy,
        time_in_force: TimeInForce::ImmediateOrCancel,
        reduce_only: false,
        self_trade: Default::default(),
        price: Price(990),
        size: Size(1),
    };
    Placement { order, after: None, deadline: None }.labelled(Some(label()))
}

fn grant(world: &mut World, owner: SenderId, account: AccountId, agent: SenderId) {
    run(world, owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
}

fn ask(world: &mut World, asker: SenderId, (sender, account): (SenderId, AccountId), span: Span) -> Answer {
    let which = Which::Fenced { sender, label: label() };
    world.query(executor(0), asker, Query::Past(PastQuery::FullOrders { account, which, span }))
}

fn page(world: &mut World, sender: SenderId, account: AccountId, span: Span) -> Page<FullOrder> {
    match ask(world, sender, (sender, account), span) {
        Answer::Past(PastAnswer::FullOrders(page)) => page,
        other => panic!("got {other:?}"),
    }
}

#[test]
fn a_label_is_found_where_its_sender_can_no_longer_read_or_could_not_trade() {
    let world = &mut World::with_venue(1, frequent());
    grant(world, ALICE, ALICES, BOB);
    run(world, BOB, Fence { account: ALICES, label: label() }.into());
    // More blocks than one account's page reads.
    let mut keys =
        Vec::from_iter((0..24).map(|at| run(world, BOB, bid(if at % 4 == 0 { BOBS } else { ALICES }))));
    run(world, ALICE, bid(ALICES));
    run(world, ALICE, Action::Revoke { account: ALICES, agent: BOB });
    keys.push(run(world, BOB, bid(ALICES)));

    for (newest_first, limit) in [(false, 100), (false, 3), (true, 100), (true, 1)] {
        let (mut span, mut found) = (Span { newest_first, limit, ..Span::default() }, Vec::new());
        loop {
            let Page { rows, more, incomplete } = page(world, BOB, BOBS, span);
            assert!(!incomplete && rows.len() <= limit.into());
            span.after = rows.last().map(|row| row.cursor);
            found.extend(rows.iter().map(|row| row.item.order));
            if !more {
                break;
            }
        }
        if newest_first {
            found.reverse();
        }
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.name.key)), keys);
        assert_eq!(found[24].status, OrderStatus::Rejected(Rejection::NotAuthorised));
    }
    let anothers = ask(world, ALICE, (BOB, ALICES), Span::default());
    assert_eq!(anothers, Answer::Error(QueryError::Forbidden));
}

#[test]
fn blocks_that_were_lost_before_a_sender_was_registered_hide_none_of_its_orders() {
    let retention = Retention { discard_beyond_mb: Some(1), ..frequent() };
    let world = &mut World::with_venue(1, retention);
    world.trade_ms(30_000, 20);
    let disk = world.kill(executor(0));
    world.start_replica(0, retention, disk);
    world.run_ms(2_000);
    world.operate(Operation::Onboard { public_key: PublicKey([5; 32]), weight: 1 });
    let newcomer = SenderId(BOB.0 + 1);
    for (sender, is_incomplete) in [(BOB, true), (newcomer, false)] {
        grant(world, ALICE, ALICES, sender);
        assert_eq!(page(world, sender, ALICES, Span::default()).incomplete, is_incomplete);
    }
}
