//! The engine of rules 4 takes over at many points of the recordings, and must have all that the one before had.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules_v3 as v3;
use tidewater_rules_v3::export::Export;
use tidewater_rules_v3_types as old;
use tidewater_rules_v5::Engine;
use tidewater_rules_v5_types::admin::AdminQuery;
use tidewater_rules_v5_types::batch::Routed;
use tidewater_rules_v5_types::block::Block;
use tidewater_rules_v5_types::query::{Answer, Query};
use tidewater_rules_v5_types::seal::Seal;
use tidewater_rules_v5_types::{AccountId, Fate, Key, MarketId, SenderId, codec};

use crate::recordings::{Event, Run, runs};

/// Of each kind of row, so many are asked about.
const ASKED: usize = 24;

fn transcode<T: BorshDeserialize>(value: &impl BorshSerialize) -> T {
    T::try_from_slice(&codec::encode(value)).unwrap()
}

fn restored_old(engine: &mut v3::Engine) -> v3::Engine {
    let mut bytes = Vec::new();
    engine.snapshot().write_to(&mut bytes).unwrap();
    v3::Engine::restore(&mut &bytes[..]).unwrap()
}

fn restored(engine: &mut Engine) -> Engine {
    let mut bytes = Vec::new();
    engine.snapshot().write_to(&mut bytes).unwrap();
    Engine::restore(&mut &bytes[..]).unwrap()
}

fn entries(events: &[Event]) -> Vec<Routed> {
    let bodies = events.iter().filter_map(|it| if let Event::Apply(body) = it { Some(body) } else { None });
    bodies.flat_map(|body| codec::sequence(body).map(Result::unwrap)).collect()
}

fn assert_same_answers(old: &v3::Engine, engine: &Engine, export: &Export) {
    let ask = |asker: SenderId, query: Query| {
        let before: Option<Answer> = transcode(&old.query(transcode(&asker), &transcode(&query)));
        (engine.query(asker, &query), before)
    };
    let same = |asker, query: Query| {
        let (now, before) = ask(asker, query.clone());
        assert_eq!(now, before, "{query:?}");
    };
    let operator = SenderId::OPERATOR;
    for query in [Query::Audit, Query::Policy, Query::Admin(AdminQuery::OldKeysUntil)] {
        same(operator, query);
    }
    for market in (0..export.markets.len().min(ASKED) as u16).map(MarketId) {
        same(operator, Query::Book { market, depth: 100 });
    }
    for sender in (0..export.senders.len().min(ASKED) as u32).map(SenderId) {
        same(operator, Query::Admin(AdminQuery::Sender { sender }));
        same(sender, Query::Signers);
    }
    for account in (0..export.accounts.len().min(ASKED) as u32).map(AccountId) {
        same(operator, Query::LabelledOrders { account, after: None });
        let (Some(Answer::Account(now)), Some(Answer::Account(before))) =
            ask(operator, Query::Account { account })
        else {
            panic!("no account {account}")
        };
        // Margins are for the rules to say.
        assert_eq!(
            (now.owner, now.open_orders, now.grants),
            (before.owner, before.open_orders, before.grants)
        );
    }
    assert_eq!((engine.retired_until(), engine.set_backs()), (old.retired_until(), old.set_backs()));
    assert_eq!(codec::encode(&engine.epoch_ends()), codec::encode(&old.epoch_ends()));
}

/// Runs the next block of `events`, whose batches were written for the old rules.
fn go_on(engine: &mut Engine, events: &[Event]) -> Block {
    for event in events.iter().take_while(|it| !matches!(it, Event::Seal(..))) {
        match event {
            Event::Advance(time) => engine.advance(*time),
            _ => engine.apply(&entries(std::slice::from_ref(event)), &mut |_, _| {}),
        }
    }
    engine.seal(Seal::default(), &mut |_, _| {})
}

/// The kinds of rows that it has.
fn kinds(it: &Export) -> impl Iterator<Item = &'static str> + use<> {
    let kinds = [
        ("registry", it.registry.len()),
        ("grants", it.grants.len()),
        ("fences", it.fences.len()),
        ("positions", it.positions.len()),
        ("orders", it.orders.len()),
        ("waiting", it.waiting.len()),
        ("ladders", it.ladders.len()),
        ("early_cancels", it.early_cancels.len()),
        ("guards", it.guards.len()),
        ("notes", it.notes.len()),
        ("labels", it.labels.len()),
        ("label_fences", it.label_fences.len()),
        ("links", it.links.len()),
        ("sweeps", it.sweeps.len()),
        ("epoch_ends", it.epoch_ends.len()),
        ("pledges", usize::from(it.pledges.sum() != v3::pledges::Pledges::default().sum())),
        ("stranded", it.stranded.len()),
        ("kept_places", it.kept_places.len()),
    ];
    kinds.into_iter().filter(|&(_, rows)| rows > 0).map(|(kind, _)| kind)
}

/// `old` has sealed a block of rules 3 after the events `past`.
fn take_over(old: &mut v3::Engine, past: &[Event], coming: &[Event]) {
    let export = old.export();
    let mut engine = Engine::import(&export);
    assert_same_answers(old, &engine, &export);
    let names =
        Vec::from_iter(entries(past).iter().rev().take(2_000).map(|it| (it.entry.sender, it.entry.key)));
    let fate_before =
        |&(sender, key): &(SenderId, Key)| transcode::<Fate>(&old.fate(transcode(&sender), transcode(&key)));
    let fates: Vec<Fate> = names.iter().map(fate_before).collect();
    assert!(names.iter().map(|&(sender, key)| engine.fate(sender, key)).eq(fates.iter().copied()));

    // Another replica ran from another snapshot.
    let mut other = Engine::import(&restored_old(old).export());
    let block = go_on(&mut engine, coming);
    assert_eq!(
        (block.header.parent, &block),
        (transcode(&old.header().digest()), &go_on(&mut other, coming))
    );
    let mut other = restored(&mut other);

    // Each take that waited gets its turn.
    let mut waiting: BTreeSet<_> = export
        .waiting
        .iter()
        .map(|it| transcode::<(SenderId, Key)>(&(it.entry.sender, it.entry.key)))
        .collect();
    let mut block = block;
    for _ in 0..2_000 {
        for record in block.records() {
            if let tidewater_rules_v5_types::block::Record::Ran { entry, .. } = record.unwrap() {
                waiting.remove(&(entry.sender, entry.key));
            }
        }
        let next = [Event::Advance(block.header.time + 10)];
        block = go_on(&mut engine, &next);
        assert_eq!(block, go_on(&mut other, &next));
        if waiting.is_empty() {
            return;
        }
    }
    panic!("{} takes are still waiting", waiting.len());
}

/// At the end of each run, at a few blocks before, and wherever it first has some kind of row.
fn take_over_in(run: &Run, seen: &mut BTreeSet<&'static str>) {
    let seals = run.events.iter().filter(|it| matches!(it, Event::Seal(..))).count();
    let (mut sealed, mut own) = (0, BTreeSet::new());
    run.replay(|engine, block, place| {
        sealed += 1;
        let is_due = (seals - sealed).is_multiple_of(seals.div_ceil(3));
        let (past, coming) = run.events.split_at(place + 1);
        // Some recordings run to the end of time.
        if block.header.time > u64::MAX / 2 {
        } else if engine.rules() == old::seal::Rules::V3 {
            let new = (block.header.executed > 0 && sealed < 64)
                .then(|| kinds(&engine.export()).filter(|&it| own.insert(it)).count());
            if is_due || new > Some(0) {
                seen.extend(kinds(&engine.export()));
                take_over(engine, past, coming);
            }
        } else if is_due {
            // As the ordering does it, with one block between.
            let mut between = restored_old(engine);
            between.adopt(old::seal::Rules::V3);
            between
                .seal(old::seal::Seal { complete: 0, trading: false, ..Default::default() }, &mut |_, _| {});
            seen.extend(kinds(&between.export()));
            take_over(&mut between, past, coming);
        }
    });
}

#[test]
fn the_import_keeps_all_that_rules_3_had_and_is_the_same_from_any_snapshot() {
    let mut seen = BTreeSet::new();
    for run in runs("recordings-3") {
        println!("{}", run.name);
        take_over_in(&run, &mut seen);
    }
    assert_eq!(seen.len(), 18, "the recordings had only {seen:?}");
}

#[test]
fn so_it_does_for_a_venue_of_release_0_2_0() {
    for run in runs("recordings-2") {
        println!("{}", run.name);
        take_over_in(&run, &mut BTreeSet::new());
    }
}
