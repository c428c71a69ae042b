//! The engine of rules 3 takes over at many points of rules 1's recordings, and must have all that the old one had.

use std::collections::BTreeSet;

use tidewater_rules_v1::State;
use tidewater_rules_v3::Engine;
use tidewater_rules_v3_types::balance::Cause;
use tidewater_rules_v3_types::batch::Routed;
use tidewater_rules_v3_types::block::{Block, OrderRef, Record};
use tidewater_rules_v3_types::query::{Answer, GrantView, OpenOrder, PositionView, Query};
use tidewater_rules_v3_types::seal::Seal;
use tidewater_rules_v3_types::stamp::Stamp;
use tidewater_rules_v3_types::{AccountId, Action, Entry, Fate, GatewayId, Key, Money, SenderId};

fn ask(engine: &Engine, query: Query) -> Answer {
    engine.query(SenderId::OPERATOR, &query).unwrap()
}

fn open_orders(engine: &Engine, account: AccountId) -> Vec<OpenOrder> {
    let mut all: Vec<OpenOrder> = Vec::new();
    loop {
        let page = ask(engine, Query::OpenOrders { account, after: all.last().map(|it| it.order) });
        let Answer::OpenOrders { orders, more } = page else { panic!("{page:?}") };
        all.extend(orders);
        if !more {
            return all;
        }
    }
}

/// Orders and grants whose timers are due are as good as gone, so they may have left the views.
fn assert_has_account(engine: &Engine, old: &State, id: AccountId) {
    let Answer::Account(view) = ask(engine, Query::Account { account: id }) else {
        panic!("no account {id}")
    };
    let positions = old.positions.values().filter(|it| it.account == id && it.lots != 0);
    let positions =
        positions.map(|it| PositionView { market: it.market, size: it.lots, cost: Money(it.cost) });
    assert_eq!((view.owner, view.balance.0), (old.accounts[&id].owner, old.balance(id)));
    assert_eq!(view.positions, positions.collect::<Vec<_>>());

    let is_due = |at: Option<u64>| at.is_some_and(|at| at < old.header.time);
    let grants = old.grants.values().filter(|it| it.account == id).filter_map(|it| {
        let terms = it.terms.clone().filter(|terms| !is_due(terms.expires))?;
        Some(GrantView { agent: it.agent, markets: terms.markets, expires: terms.expires })
    });
    assert_eq!(view.grants, grants.collect::<Vec<_>>());

    let stands = |OrderRef { sender, .. }: OrderRef| {
        let expires = old.grants.get(&(id, sender)).and_then(|it| it.terms.as_ref()?.expires);
        !is_due(old.senders[&sender].dead_man) && !is_due(expires)
    };
    let orders =
        old.orders.iter().filter(|&(&order, it)| it.account == id && stands(order)).map(|(&order, it)| {
            let (market, side, price, remaining) = (it.market, it.side, it.price, it.remaining);
            OpenOrder { order, market, side, price, remaining, reduce_only: it.reduce_only }
        });
    assert!(orders.eq(open_orders(engine, id).into_iter().filter(|it| stands(it.order))));
}

fn assert_has_all(engine: &mut Engine, old: &State) {
    old.accounts.keys().take(20).for_each(|&account| assert_has_account(engine, old, account));
    assert!(old.senders.values().all(|it| engine.identify(&it.public_key) == Some(it.identity)));
    assert_eq!(engine.policy(), &old.policy);
    let Answer::Audit(audit) = ask(engine, Query::Audit) else { panic!("no audit") };
    assert_eq!((audit.fees.0, audit.insurance.0), (old.totals.fees, old.totals.insurance));
    let markets = audit.markets.iter().map(|it| (&it.spec, it.mark, it.halted));
    assert!(markets.eq(old.markets.values().map(|it| (&it.spec, it.mark, it.halted))));
    assert_eq!(money(engine), old.totals.deposits);

    let retired = engine.take_retired();
    assert!(retired.first().is_none_or(|first| first.created().start == old.keys.oldest));
    for row in old.keys.iter() {
        let archived = retired.iter().find(|span| span.created().contains(&row.key.created()));
        let fate =
            archived.map_or(Some(engine.fate(row.sender, row.key)), |span| span.get(row.sender, row.key));
        let ran = fate.filter(|fate| !matches!(fate, Fate::Unseen | Fate::NeverRan));
        assert_eq!(ran, row.ran.map(|(content, outcome)| Fate::Ran { content, outcome }));
    }
}

fn money(engine: &Engine) -> i128 {
    let Answer::Audit(audit) = ask(engine, Query::Audit) else { panic!("no audit") };
    let worth = audit
        .accounts
        .iter()
        .map(|(balance, held)| balance.0 - held.iter().map(|it| it.cost.0).sum::<i128>());
    worth.sum::<i128>() + audit.fees.0 + audit.insurance.0
}

fn assert_owners_can_cancel(engine: &mut Engine, old: &State) {
    for (row, rest) in old.accounts.values().take(20).zip(0..) {
        let (now, action) =
            (engine.header().time, Action::CancelAll { account: Some(row.id), market: None, agent: None });
        let entry = Entry { sender: row.owner, key: Key::new(now, rest), action };
        engine.apply(&[Routed::new(GatewayId(0), Stamp::at(now), entry)], &mut |_, _| {});
        assert_eq!(open_orders(engine, row.id), []);
    }
}

/// The first block after an upgrade that took `outage_ms`.
fn reopen(engine: &mut Engine, outage_ms: u64) -> Block {
    engine.advance(engine.header().time + outage_ms);
    engine.seal(Seal::default(), &mut |_, _| {})
}

#[test]
fn the_import_keeps_all_and_is_the_same_from_any_snapshot() {
    let mut seen = BTreeSet::new();
    crate::rules_1::replay(|path, engines, _| {
        let [old, restored] = engines.each_ref().map(|engine| engine.sealed_state().unwrap());
        // The recordings end on a clock at its limit.
        if old.header.height.0 % 9 != 2 || old.header.time == u64::MAX {
            return;
        }
        let (mut engine, mut transcode) = (Engine::import(old), Engine::import(restored));
        assert_has_all(&mut engine, old);

        let outage_ms = [3_000, 60_000, 7_200_000][old.header.height.0 as usize / 9 % 3];
        let block = reopen(&mut engine, outage_ms);
        assert_eq!(block, reopen(&mut transcode, outage_ms), "{}", path.display());
        assert_eq!((block.header.parent, money(&engine)), (old.header.digest(), old.totals.deposits));
        let openings = block.records().filter_map(|record| match record.unwrap() {
            Record::Balance(it) if it.cause == Cause::Opening => Some((it.account, it.amount.0)),
            _ => None,
        });
        assert!(openings.eq(old.accounts.keys().map(|&account| (account, old.balance(account)))));
        assert!(engine.status().reopening_until.is_some(), "makers have had no time to cancel");

        let mut snapshot = Vec::new();
        transcode.snapshot().write_to(&mut snapshot).unwrap();
        assert_eq!(reopen(&mut Engine::restore(&mut &snapshot[..]).unwrap(), 1), reopen(&mut engine, 1));
        assert_owners_can_cancel(&mut engine, old);
        for (kind, is_there) in [
            ("funding", old.markets.values().any(|it| it.funding != 0)),
            ("distress", old.accounts.values().any(|it| it.distressed)),
            ("another snapshot", old.keys.oldest != restored.keys.oldest),
            ("an early cancel", old.keys.iter().any(|it| it.ran.is_none())),
        ] {
            seen.extend(is_there.then_some(kind));
        }
    });
    assert_eq!(seen.len(), 4, "the recordings had only {seen:?}");
}
