use tidewater_types::Side::{Buy, Sell};
use tidewater_types::action::Operation;
use tidewater_types::margin::{LeverageChoice, MarginMove, MarketTiers, Tier};
use tidewater_types::risk::{Control, Terms};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, order, post_only};

#[test]
fn after_a_cut_an_isolated_position_enters_a_tier_only_with_its_margin() {
    let mut venue = Venue::new();
    let [ann, bob] = [(); 2].map(|()| venue.open(1_000_000 * DOLLAR));
    venue.operate(MarketTiers { market: A, tiers: vec![Tier { above: 1_000, max_leverage: 2 }] }.into());
    venue.seal();
    venue.run(ann.0, LeverageChoice { account: ann.1, market: A, leverage: None, isolated: true }.into());
    venue.trade(A, ann, bob, 1_000);
    venue.run(bob.0, Action::Place(post_only(bob.1, Buy, 2_000, 9_950)));
    let one_more = Action::Place(order(ann.1, Buy, 1, 10_000));
    venue.run(ann.0, one_more.clone());
    let terms = Terms { max_leverage: Some(2), ..Terms::default() };
    venue.operate(Operation::Control(Control::SetTerms { market: A, terms }));
    venue.seal();

    venue.run(bob.0, Action::Place(order(bob.1, Sell, 1, 10_000)));
    assert_eq!(venue.run(ann.0, one_more.clone()), Effect::Rejected(Rejection::Margin));
    assert_eq!(venue.lots(ann, A), 1_000);
    venue.run(ann.0, MarginMove { account: ann.1, market: A, amount: Money(15_000 * DOLLAR) }.into());
    venue.run(ann.0, one_more);
    venue.seal();
    assert_eq!(venue.lots(ann, A), 1_001);
}
