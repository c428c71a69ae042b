use tidewater_types::action::Operation;
use tidewater_types::*;

use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue, order};

#[test]
fn a_debtor_cannot_give_away_the_leg_that_is_about_to_pay_its_pledge() {
    for is_maker in [true, false] {
        let mut venue = Venue::new();
        ["B", "C"].into_iter().for_each(|symbol| venue.list(symbol));
        let [hal, backer, dealer, friend] =
            [2_030, 100_000, 100_000, 100_000].map(|it| venue.open(it * DOLLAR));
        venue.seal();
        venue.trade(A, hal, backer, 100);
        venue.trade(B, dealer, hal, 100);
        // A lot in a market that stays halted keeps the pledge open under any rules.
        venue.trade(MarketId(2), hal, dealer, 1);
        venue.operate(Operation::Halt { market: MarketId(2) });
        let terms = risk::Terms { maker_fee_ppm: Some(0), taker_fee_ppm: Some(0), ..Default::default() };
        venue.operate(Operation::Control(risk::Control::SetTerms { market: B, terms }));
        let before = venue.account(backer).equity.0;
        venue.operate(Operation::Halt { market: B });
        venue.move_marks(&[(A, 7_000)]);
        venue.run(SenderId::ORACLE, Action::Prices(vec![(B, Price(7_000))]));
        venue.operate(Operation::Resume { market: B });
        let mut sides = [(friend, Side::Sell), (hal, Side::Buy)];
        sides.rotate_left(is_maker.into());
        for (trader, side) in sides {
            venue.run(trader.0, Action::Place(Order { market: B, ..order(trader.1, side, 100, 9_900) }));
        }
        (0..3).for_each(|_| drop(venue.move_marks(&[(A, 7_000), (B, 7_000)])));
        assert_eq!(venue.account(backer).equity.0 - before, 3_000 * DOLLAR);
    }
}
