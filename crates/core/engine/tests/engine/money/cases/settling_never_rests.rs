use tidewater_types::action::Operation;
use tidewater_types::*;

use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue};

/// With budgets this small, 200 hedgers are a long search.
#[test]
fn a_crash_among_many_hedgers_closes_no_calm_market() {
    let (mut venue, calm) = (Venue::new(), MarketId(2));
    ["B", "CALM"].into_iter().for_each(|symbol| venue.list(symbol));
    let [poor, dealer, ann, bob] = [11, 1_000_000, 1_000, 1_000].map(|it| venue.open(it * DOLLAR));
    venue.trade(B, poor, dealer, 1);
    for _ in 0..200 {
        let hedger = venue.open(21 * DOLLAR);
        venue.trade(A, hedger, dealer, 1);
        venue.trade(B, dealer, hedger, 1);
    }
    venue.engine.halve_budgets(6);
    [A, B].into_iter().for_each(|market| venue.operate(Operation::Halt { market }));
    venue.move_marks(&[(A, 7_000), (B, 7_000)]);
    [A, B].into_iter().for_each(|market| venue.operate(Operation::Resume { market }));
    for tick in 1..=20 {
        venue.send(SenderId::ORACLE, Action::Prices(vec![(calm, Price(10_000 + tick))]));
        venue.trade(calm, ann, bob, 1);
    }
    assert_eq!(venue.lots(ann, calm), 20);
}
