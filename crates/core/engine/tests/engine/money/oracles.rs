//! Fewer than half of the oracles can neither move a mark, nor keep a market open, nor close one.

use tidewater_types::action::Operation;
use tidewater_types::admin::{Admin, AdminAnswer, AdminQuery};
use tidewater_types::query::{Answer, Query};
use tidewater_types::*;

use super::prices::levered;
use crate::desk::{A, Trader};
use crate::venue::{Venue, audit, public_key, restored};

fn three() -> (Venue, Trader, [SenderId; 3]) {
    let (mut venue, ann) = levered();
    let oracles = [SenderId::ORACLE, venue.add_oracle(), venue.add_oracle()];
    assert_eq!(second(&mut venue, &oracles.map(|it| (it, 10_000))), 10_000);
    (venue, ann, oracles)
}

/// A second passes, and each sends its price in a block of its own. Returns the mark.
fn second(venue: &mut Venue, prices: &[(SenderId, u32)]) -> u32 {
    venue.wait(1_000);
    for &(oracle, cents) in prices {
        assert_eq!(venue.run(oracle, Action::Prices(vec![(A, Price(cents))])), Effect::Done);
    }
    venue.engine = restored(&venue.engine.snapshot());
    audit(&venue.engine).markets[0].mark.0
}

fn administer(venue: &mut Venue, admin: Admin) -> Effect {
    venue.run(SenderId::OPERATOR, Action::Operate(Operation::Admin(admin).into()))
}

/// In how many markets each is silent, and in how many far.
fn faults(venue: &Venue) -> Vec<(u16, u16)> {
    let answer = venue.engine.query(SenderId::OPERATOR, &Query::Admin(AdminQuery::Oracles));
    let Some(Answer::Admin(AdminAnswer::Oracles(oracles))) = answer else { panic!("{answer:?}") };
    let unpriced = audit(&venue.engine).markets.len() as u16 - 1;
    oracles.iter().map(|it| (it.silent_markets - unpriced, it.far_markets)).collect()
}

fn is_stale(venue: &Venue) -> bool {
    venue.engine.status().stale.contains(&A)
}

#[test]
fn any_one_of_three_may_be_wrong_for_ever_and_is_named() {
    for (liar, lie) in [(0, 1), (1, 7_000), (2, 1_000_000)] {
        let (mut venue, ann, oracles) = three();
        for truth in 10_000..10_040 {
            let mut prices = oracles.map(|it| (it, truth));
            prices[liar].1 = lie;
            assert_eq!(second(&mut venue, &prices), truth);
        }
        assert_eq!(venue.lots(ann, A), 99);
        assert_eq!(faults(&venue), [0, 1, 2].map(|it| (0, u16::from(it == liar))));
    }
}

#[test]
fn two_of_three_follow_a_jump_as_soon_as_a_single_oracle_does() {
    for silent_s in [6, 40] {
        let (mut venue, _, [_, b, c]) = three();
        (0..silent_s).for_each(|_| _ = second(&mut venue, &[(b, 10_000), (c, 10_000)]));
        assert_eq!([(); 2].map(|()| second(&mut venue, &[(b, 11_000), (c, 11_000)])), [10_000, 11_000]);
        assert_eq!((is_stale(&venue), faults(&venue)), (false, vec![(1, 0), (0, 0), (0, 0)]));
    }
}

#[test]
fn one_of_three_moves_nothing_and_the_market_is_stale_30_s_after_the_others_stopped() {
    let (mut venue, _, [a, b, _]) = three();
    for elapsed_s in 1..40 {
        assert_eq!((second(&mut venue, &[(a, 10_010)]), is_stale(&venue)), (10_000, elapsed_s > 30));
    }
    assert_eq!((second(&mut venue, &[(b, 5_000)]), is_stale(&venue)), (10_000, true));
    assert_eq!((second(&mut venue, &[(b, 10_020)]), is_stale(&venue)), (10_010, false));
}

#[test]
fn one_oracle_does_not_bear_out_a_slip_that_two_made_once() {
    let (mut venue, ann, [a, b, c]) = three();
    second(&mut venue, &[(a, 7_000), (b, 7_000)]);
    (0..3).for_each(|_| assert_eq!(second(&mut venue, &[(c, 10_000)]), 10_000));
    assert_eq!((second(&mut venue, &[(a, 10_000), (b, 10_000)]), venue.lots(ann, A)), (10_000, 99));
}

#[test]
fn an_oracle_counts_from_its_first_price_until_it_is_removed() {
    let (mut venue, _) = levered();
    let (a, b) = (SenderId::ORACLE, venue.add_oracle());
    assert_eq!(second(&mut venue, &[(a, 10_010)]), 10_010);
    assert_eq!(second(&mut venue, &[(b, 1), (a, 10_020)]), 10_010);
    assert_eq!(administer(&mut venue, Admin::RemoveOracle(later::Delimited(b))), Effect::Done);
    assert_eq!(second(&mut venue, &[(a, 10_030)]), 10_030);
    let price = Action::Prices(vec![(A, Price(1))]);
    assert_eq!(venue.run(b, price), Effect::Rejected(Rejection::NotAuthorised));
    for (oracle, cause) in [(b, Rejection::UnknownSender), (a, Rejection::OutOfRange)] {
        assert_eq!(
            administer(&mut venue, Admin::RemoveOracle(later::Delimited(oracle))),
            Effect::Rejected(cause)
        );
    }
}

#[test]
fn only_the_operator_chooses_the_oracles_and_nine_at_most() {
    let (mut venue, _, [a, b, _]) = three();
    let minted = venue.mint(a);
    venue.seal();
    let refused = Effect::Rejected(Rejection::NotAuthorised);
    assert_eq!(venue.run(minted, Action::Prices(vec![(A, Price(1))])), refused);
    assert_eq!(venue.run(a, Action::RetireKey { agent: b }), refused);
    (3..9).for_each(|_| _ = venue.add_oracle());
    let tenth = Admin::AddOracle(later::Delimited(public_key(99)));
    assert_eq!(administer(&mut venue, tenth), Effect::Rejected(Rejection::OutOfRange));
    assert_eq!((venue.engine.oracles().len(), venue.engine.identify(&public_key(99))), (9, None));
}

#[test]
fn a_price_that_is_wrong_for_too_short_a_time_for_any_gauge_is_counted() {
    for (count, wrong, wrong_ms, slips, jumps) in
        [(3, 1, 2_000, 1, 0), (1, 1, 100, 1, 0), (1, 1, 2_000, 0, 2), (3, 3, 9_000, 0, 1)]
    {
        let mut venue = Venue::new();
        let oracles =
            Vec::from_iter([SenderId::ORACLE].into_iter().chain((1..count).map(|_| venue.add_oracle())));
        for ms in (0..6_000).step_by(100) {
            for (at, &oracle) in oracles.iter().enumerate() {
                let cents =
                    if at < wrong && (1_000..1_000 + wrong_ms).contains(&ms) { 9_000 } else { 10_000 };
                venue.run(oracle, Action::Prices(vec![(A, Price(cents))]));
            }
            venue.wait(100);
        }
        let counted = Vec::from_iter(oracles.iter().map(|&it| venue.engine.oracle_slips(it)));
        assert_eq!((counted[0], counted.iter().sum(), venue.engine.mark_jumps(A)), (slips, slips, jumps));
    }
}
