//! What rules 2 got wrong, and has left in folders that must still open.

use tidewater_engine::Engine;
use tidewater_types::block::{Block, Record};
use tidewater_types::detail::Detail;
use tidewater_types::seal::{Rules, Seal};
use tidewater_types::*;

use crate::venue::{Venue, order, post_only, restored};

const RICH: i128 = 1 << 50;
const LATE: Effect = Effect::Rejected(Rejection::Late);

/// Seals a block that retires the keys of more takes than their holder's turn allows.
fn lose_keys(rules: Rules, sets_back: bool) -> (Venue, Vec<Entry>, Vec<Record>) {
    let mut venue = Venue::under(rules);
    let [(maker, book), (taker, account)] = [(); 2].map(|()| venue.open(RICH));
    venue.seal();
    (0..1_000).for_each(|_| _ = venue.send(maker, Action::Place(post_only(book, Side::Sell, 1, 10_000))));
    venue.seal();
    let probe = Order { time_in_force: TimeInForce::FillOrKill, ..order(account, Side::Buy, 2_000, 10_000) };
    let takes: Vec<Entry> = (0..200).map(|_| venue.entry(taker, Action::Place(probe))).collect();
    takes.iter().for_each(|take| _ = venue.commit(take.clone()));
    if sets_back {
        venue.now -= 60_000;
        venue.wait(0);
        venue.engine.enter_epoch_of(Height(0).in_epoch(Epoch(1)));
    } else {
        venue.wait(12_100);
    }
    let records = venue.seal_on(Seal { capacity: Some(1_000_000), ..Venue::SEAL });
    (venue, takes, records)
}

fn effects(records: &[Record]) -> Vec<(Key, Effect)> {
    let ran = |record: &Record| match record {
        Record::Ran { entry, effect, .. } => Some((entry.key, *effect)),
        _ => None,
    };
    records.iter().filter_map(ran).collect()
}

#[test]
fn a_take_does_not_wait_for_its_turn_once_its_key_is_over() {
    for sets_back in [false, true] {
        let (mut venue, takes, records) = lose_keys(Rules::CURRENT, sets_back);
        let effects = effects(&records);
        assert_eq!(effects.len(), takes.len());
        assert_eq!([effects[0].1, effects[199].1], [Effect::Rejected(Rejection::CannotFill), LATE]);
        venue.engine = restored(&venue.engine.snapshot());
        venue.seal();
    }
}

#[test]
fn takes_that_lost_their_keys_are_rejected_once_and_can_be_looked_up_for_good() {
    for (sets_back, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut venue, takes, records) = lose_keys(Rules::V2, sets_back);
        let stranded = &takes[effects(&records).len()..];
        assert!(stranded.len() > 100);
        let next = |venue: &mut Venue, rules| {
            if restarts {
                venue.engine = restored(&venue.engine.snapshot());
            }
            venue.engine.adopt(rules);
            venue.wait(20);
            venue.commit(stranded[0].clone());
            effects(&venue.seal())
        };
        assert_eq!(next(&mut venue, Rules::V2), []);
        assert_eq!(next(&mut venue, Rules::V3), stranded.iter().map(|it| (it.key, LATE)).collect::<Vec<_>>());
        let outcome = Outcome { height: venue.engine.header().height, effect: LATE };
        venue.wait(3_600_000);
        venue.seal();
        assert_eq!(next(&mut venue, Rules::V3), []);
        for take in stranded {
            let content = take.action.fingerprint();
            assert_eq!(venue.engine.fate(take.sender, take.key), Fate::Ran { content, outcome });
        }
    }
}

/// An engine that has seen agents cancel their orders in 39 markets, and one restored since. Each seals a block that
/// takes those markets out of the agents' grants.
fn narrow(rules: Rules, agents: usize) -> [(Engine, Block); 2] {
    let mut venue = Venue::under(rules);
    (1..40).for_each(|number| venue.list(&format!("M{number}")));
    let pairs: Vec<_> = (0..agents).map(|_| (venue.open(RICH), venue.onboard())).collect();
    let grant = |account, agent, markets| Action::Grant { account, agent, markets, expires: None };
    pairs.iter().for_each(|&((owner, account), agent)| _ = venue.send(owner, grant(account, agent, vec![])));
    venue.seal();
    for &((_, account), agent) in &pairs {
        let bid = |market| Action::Place(Order { market, ..post_only(account, Side::Buy, 1, 9_900) });
        (0..1_100).for_each(|_| _ = venue.send(agent, bid(MarketId(0))));
        let others: Vec<Key> = (1..40).map(|market| venue.send(agent, bid(MarketId(market)))).collect();
        others.into_iter().for_each(|order| _ = venue.send(agent, Action::Cancel { order }));
    }
    venue.seal();
    let grants: Vec<Entry> = (pairs.iter())
        .map(|&((owner, account), agent)| venue.entry(owner, grant(account, agent, vec![MarketId(0)])))
        .collect();
    let twin = restored(&venue.engine.snapshot());
    [std::mem::replace(&mut venue.engine, Engine::new(&crate::venue::genesis())), twin].map(|engine| {
        venue.engine = engine;
        grants.iter().for_each(|grant| _ = venue.commit(grant.clone()));
        let block = venue.engine.seal(Venue::SEAL, &mut |_, _| {});
        (std::mem::replace(&mut venue.engine, Engine::new(&crate::venue::genesis())), block)
    })
}

#[test]
fn a_narrower_grant_costs_the_same_on_a_replica_that_has_restarted() {
    for rules in [Rules::V2, Rules::CURRENT] {
        let [(_, block), (_, twins)] = narrow(rules, 1);
        assert_eq!(block, twins);
    }
}

/// The block as a replica made it that had tombstones in so many markets of each grant.
fn billed(block: &Block, markets: &[u32]) -> Block {
    let (mut body, mut markets) = (Vec::new(), markets.iter());
    for record in block.records().map(Result::unwrap) {
        if let Record::Ran { entry: Entry { sender, key, .. }, .. } = record
            && let Some(extra @ 1..) = (4 * markets.next().unwrap()).checked_sub(32)
        {
            let message = block::OrderRef { sender, key };
            codec::append(&mut body, &Record::Detail { message, detail: Detail::Cost(1 + extra) });
        }
        codec::append(&mut body, &record);
    }
    Block { header: block::BlockHeader { body: Digest::of(&body), ..block.header }, body: body.into() }
}

#[test]
fn a_block_that_billed_for_tombstones_replays_to_its_hash() {
    let many: Vec<u32> = (10..30).collect();
    for (markets, has_body) in [(&[23][..], false), (&[39, 0, 12], false), (&many, true)] {
        let [_, (mut engine, mut block)] = narrow(Rules::V2, markets.len());
        let known = billed(&block, markets);
        assert_ne!(block, known);
        engine.conform(&mut block, &known.header, has_body.then_some(&known.body));
        assert_eq!(block, known);
        assert_eq!(engine.seal(Venue::SEAL, &mut |_, _| {}).header.parent, known.header.digest());
    }
}

#[test]
fn no_other_difference_is_passed_over() {
    for (rules, markets) in [(Rules::V2, 40), (Rules::CURRENT, 23)] {
        let [_, (mut engine, mut block)] = narrow(rules, 1);
        let (own, known) = (block.clone(), billed(&block, &[markets]));
        engine.conform(&mut block, &known.header, Some(&known.body));
        assert_eq!((engine.header(), block), (own.header, own));
    }
}

fn guess(engine: &Engine, block: &Block) -> Block {
    engine.with_costs(block, &engine.likely_costs().expect("the costs are in doubt"))
}

#[test]
fn a_replay_that_meets_the_cancels_guesses_what_was_billed() {
    let [(engine, block), _] = narrow(Rules::V2, 1);
    // The seal after the cancels has tidied one tombstone away.
    assert_eq!(guess(&engine, &block), billed(&block, &[38]));
    let [(engine, _), _] = narrow(Rules::CURRENT, 1);
    assert_eq!(engine.likely_costs(), None);
}

/// The release archived a block's header only with its next snapshot, and no snapshot holds tombstones. So nothing is
/// left if every replica's last snapshot lies between the cancels and the grant.
#[test]
#[should_panic(expected = "known issue: nothing says what the block billed")]
fn known_issue_a_block_that_billed_for_tombstones_replays_with_no_header_known() {
    let [_, (engine, block)] = narrow(Rules::V2, 1);
    assert!(
        guess(&engine, &block) == billed(&block, &[38]),
        "known issue: nothing says what the block billed"
    );
}
