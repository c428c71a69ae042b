//! Winners share a deficit in proportion to their profit from the move, and it does not go round for long.

use tidewater_engine::limits::{DEALT_PIECES, MAX_CUT_ACCOUNTS, MAX_LIQUIDATION_STEPS, MAX_MARKETS};
use tidewater_types::Side::{Buy, Sell};
use tidewater_types::risk::Terms;
use tidewater_types::*;

use super::deficits::{LOTS, fund_pays, holds_back, place, set_up};
use super::doubt::dollars;
use super::terms;
use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue, assert_conserved, fills, restored};

const RICH: i128 = 10_000_000;

fn trade_at(venue: &mut Venue, buyer: Trader, seller: Trader, lots: u32, cents: u32) {
    place(venue, seller, A, Sell, lots, cents);
    place(venue, buyer, A, Buy, lots, cents);
}

/// The pair's long lacks 280,000 after a fall. Before it, `prepare` may move the pair's short about: it is given
/// that account, and a rich friend.
fn outsider_bears(prepare: impl Fn(&mut Venue, Trader, Trader)) -> i128 {
    let (mut venue, [short, long, outsider, bob, friend]) = set_up(1, [RICH, 20_000, RICH, RICH, RICH]);
    venue.trade(A, long, short, LOTS);
    venue.trade(A, bob, outsider, LOTS);
    prepare(&mut venue, short, friend);
    venue.move_marks(&[(A, 7_000)]);
    assert_eq!(fund_pays(&mut venue), 0);
    RICH + 300_000 - dollars(&venue, [outsider])[0]
}

#[test]
fn no_trade_within_a_pair_moves_an_outsider_s_part() {
    assert_eq!(outsider_bears(|_, _, _| {}), 140_000);
    for cents in [9_500, 10_500] {
        let new_entry = |venue: &mut Venue, short, friend| {
            trade_at(venue, short, friend, LOTS, cents);
            trade_at(venue, friend, short, LOTS, cents);
        };
        assert_eq!(outsider_bears(new_entry), 140_000, "an entry at {cents}");
    }
    assert_eq!(outsider_bears(|venue, short, friend| venue.trade(A, short, friend, LOTS)), 140_000);
}

#[test]
fn nor_does_splitting_a_position_among_many_accounts() {
    for accounts in [8, 200, 2_500, 10_000] {
        let borne = outsider_bears(|venue, short, _| {
            for _ in 0..accounts {
                let other = venue.open(RICH * DOLLAR);
                venue.cross(A, short, other, LOTS / accounts);
            }
            venue.seal();
            assert_eq!(venue.lots(short, A), 0);
        });
        assert!((139_000..=141_000).contains(&borne), "{borne} with {accounts} accounts");
    }
}

#[test]
fn each_winner_s_lots_are_within_one_of_its_share() {
    let (mut venue, [thin, bob]) = set_up(1, [2_000, RICH]);
    let sizes = [1, 2, 30, 417, 1_000, 5_550];
    let winners = sizes.map(|_| venue.open(RICH * DOLLAR));
    winners.iter().zip(sizes).for_each(|(&winner, lots)| venue.trade(A, bob, winner, lots));
    venue.trade(A, thin, bob, 1_000);
    venue.move_marks(&[(A, 7_000)]);
    for (winner, held) in winners.into_iter().zip(sizes.map(i64::from)) {
        let closed = held + venue.lots(winner, A);
        assert!((closed * 7 - held).abs() < 7, "{closed} of {held}");
    }
}

/// Half of the winners' lots are one account's, and the others' are spread over 20,000.
#[test]
fn any_number_of_deficits_is_shared_among_20000_winners_with_bounded_work() {
    for (bankrupt, lots) in [(1, 40_000), (40, 1_000), (20_000, 2)] {
        let (mut venue, [whale, bob]) = set_up(1, [RICH, RICH]);
        venue.cross(A, bob, whale, 100_000);
        for _ in 0..20_000 {
            let short = venue.open(RICH * DOLLAR);
            venue.cross(A, bob, short, 5);
        }
        for _ in 0..bankrupt {
            let long = venue.open(i128::from(lots) * 2 * DOLLAR);
            venue.cross(A, long, bob, lots);
        }
        venue.seal();
        let mut blocks = vec![venue.move_marks(&[(A, 7_000)])];
        let mut twin = restored(&venue.engine.snapshot());
        while holds_back(&venue, A) {
            assert!(blocks.len() < 20, "deleveraging is slow");
            blocks.push(venue.seal());
            assert_eq!(twin.seal(Venue::SEAL, &mut |_, _| {}).header, venue.engine.header());
        }
        let counts = Vec::from_iter(blocks.iter().map(|records| fills(records).len()));
        assert!(
            counts.iter().all(|&fills| fills <= MAX_LIQUIDATION_STEPS + 2 * DEALT_PIECES as usize),
            "{counts:?}"
        );
        let closed = 100_000 + venue.lots(whale, A);
        assert!((19_600..=20_400).contains(&closed), "the whale bears {closed} lots of {bankrupt} accounts");
        assert_conserved(&venue.engine, venue.deposits);
    }
}

/// In ticks. They have no common factor, so whole lots of one make up for the other only after very many rounds.
const JUMPS: [u32; 2] = [1_000_003, 700_001];

/// So many accounts with no equity are each short one market and long the next, by about a million lots. The first is also
/// short `way_out` lots against the outsider, in a market of the ring or in another. All jump. Returns for how many
/// blocks anything is held back, and the outsider's profit in lots.
fn ring(members: u16, (market, way_out): (MarketId, u32)) -> (usize, i128) {
    let (mut venue, [outsider, rich]) = set_up(members + 2, [RICH, 1_000 * RICH]);
    let (jump, drain) = (|at: u16| JUMPS[usize::from(at % 2)], MarketId(members + 1));
    let lots = |at: u16| jump(at + 1) - 1;
    let held = |at: u16| lots(at) + lots((at + members - 1) % members) + if at == 0 { way_out } else { 0 };
    let ring = Vec::from_iter((0..members).map(|at| venue.open(i128::from(held(at)) * 4 * DOLLAR)));
    venue.operate(terms(drain, Terms { max_open_interest: Some(Money(1 << 80)), ..Terms::default() }));
    for (at, &short) in (0..).zip(&ring) {
        venue.trade(MarketId(at), ring[usize::from((at + 1) % members)], short, lots(at));
        venue.trade(drain, short, rich, held(at));
    }
    venue.trade(market, outsider, ring[0], way_out);
    venue.move_marks(&[(drain, 9_600)]);
    assert!(ring.iter().all(|&it| venue.account(it).equity.0 == 0));
    venue.move_marks(&Vec::from_iter((0..=members).map(|at| (MarketId(at), 10_000 + jump(at)))));
    let mut blocks = 0;
    while (0..=members).any(|at| holds_back(&venue, MarketId(at))) && blocks < 1_000 {
        venue.engine = restored(&venue.engine.snapshot());
        venue.seal();
        blocks += 1;
    }
    assert_eq!(fund_pays(&mut venue), 0);
    (blocks, (dollars(&venue, [outsider])[0] - RICH) * 100 / i128::from(jump(market.0)))
}

#[test]
fn a_deficit_that_goes_round_a_ring_ends_within_two_blocks_of_the_jump() {
    for members in [2, 3, 4, 40] {
        let apart = MarketId(members);
        for way_out in [(A, 0), (A, 1), (A, 3_000), (B, 3_000), (apart, 1), (apart, 3_000)] {
            // The ring has nothing, so the outsider can get nothing.
            let (blocks, profit) = ring(members, way_out);
            assert!(blocks <= 2 && profit == 0, "{members} with {way_out:?}: {blocks} blocks, {profit}");
        }
    }
}

#[test]
fn a_ring_that_fills_the_usual_memory_ends_within_five_blocks() {
    let (blocks, profit) = ring(MAX_CUT_ACCOUNTS as u16, (A, 0));
    assert!(blocks <= 5 && profit == 0, "{blocks} blocks, {profit}");
}

#[test]
fn a_ring_through_any_number_of_markets_ends_within_30_blocks() {
    for members in [MAX_CUT_ACCOUNTS as u16 + 2, MAX_MARKETS as u16 - 2] {
        for way_out in [(A, 0), (MarketId(members), 1)] {
            let (blocks, profit) = ring(members, way_out);
            assert!(blocks <= 30 && profit == 0, "{members} with {way_out:?}: {blocks} blocks, {profit}");
        }
    }
}

/// So many pairs of accounts with no equity hedge `A` with `B` in opposite ways, beside a rich pair with `outside` lots in each.
/// Both markets jump. Returns for how many blocks anything is held back, and the most ticks that a member keeps.
fn crowd_keeping(pairs: u32, outside: u32) -> (usize, i128) {
    let (mut venue, [ann, bob, rich]) = set_up(3, [1_000_000 * RICH; 3]);
    let (drain, mut hedgers) = (MarketId(2), Vec::new());
    for market in [A, B, drain] {
        venue.operate(terms(market, Terms { max_open_interest: Some(Money(1 << 80)), ..Terms::default() }));
    }
    for pair in 0..pairs {
        let lots = [JUMPS[1] - 1, JUMPS[0] - 1].map(|lots| lots * (1 + pair % 3));
        let [one, other] = [(); 2].map(|()| venue.open(i128::from(lots[0] + lots[1]) * 4 * DOLLAR));
        venue.trade(A, one, other, lots[0]);
        venue.trade(B, other, one, lots[1]);
        [one, other].into_iter().for_each(|it| venue.trade(drain, it, rich, lots[0] + lots[1]));
        hedgers.extend([one, other]);
    }
    [A, B].into_iter().for_each(|market| venue.trade(market, ann, bob, outside));
    venue.move_marks(&[(drain, 9_600)]);
    (0..100).for_each(|_| drop(venue.seal()));
    venue.move_marks(&[(A, 10_000 + JUMPS[0]), (B, 10_000 + JUMPS[1])]);
    let (mut blocks, mut twin) = (0, restored(&venue.engine.snapshot()));
    while (holds_back(&venue, A) || holds_back(&venue, B)) && blocks < 1_000 {
        venue.seal();
        assert_eq!(twin.seal(Venue::SEAL, &mut |_, _| {}).header, venue.engine.header());
        twin = restored(&twin.snapshot());
        blocks += 1;
    }
    assert_eq!(fund_pays(&mut venue), 0);
    // They began with nothing, and each with a deficit or a surplus of less than one lot's move.
    let kept = Vec::from_iter(hedgers.iter().map(|&it| venue.account(it).equity.0 * 100 / DOLLAR));
    assert!(kept.iter().all(|&ticks| ticks >= 0));
    assert!(kept.iter().sum::<i128>() <= i128::from(pairs) * i128::from(JUMPS[0]), "others bear too much");
    (blocks, kept.into_iter().max().unwrap())
}

fn crowd(pairs: u32, outside: u32) -> usize {
    let (blocks, kept) = crowd_keeping(pairs, outside);
    assert!(kept < JUMPS[0].into(), "one keeps another's money");
    blocks
}

#[test]
fn a_crowd_of_hedgers_with_few_outsiders_or_none_settles() {
    for (pairs, outside, most) in [(200, 0, 30), (200, 1_000, 30), (200, 200_000, 30)] {
        let blocks = crowd(pairs, outside);
        assert!(blocks <= most, "{blocks} blocks for {pairs} pairs and {outside} lots");
    }
}

/// Their deficits return a few times, which must not make every turn read all of them.
#[test]
fn a_crash_of_10000_hedgers_among_others_is_not_slowed_by_the_search_for_rings() {
    assert!(crowd(5_000, 500_000_000) <= 20);
}

#[test]
fn a_ring_of_2000_hedgers_settles_within_30_blocks_and_no_member_takes_more_than_its_deficit() {
    assert!(crowd(1_000, 0) <= 30 && crowd(1_000, 1) <= 30);
}

/// A deficit is rounded up to a lot, so a few of the outsiders' lots are closed before the ring is found.
#[test]
fn what_a_ring_has_had_of_outsiders_leaves_no_member_more_than_a_lot() {
    for (pairs, outside) in [(1_000, 1_000), (1_000, 200_000), (5_000, 10)] {
        let (blocks, kept) = crowd_keeping(pairs, outside);
        assert!(blocks <= 30 && kept <= JUMPS[0].into(), "{pairs} and {outside}: {blocks} blocks, {kept}");
    }
}
