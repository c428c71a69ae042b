//! Debtors that back each other are repaid no sooner than their other backers.

use tidewater_types::action::Operation;
use tidewater_types::*;

use super::deficits::{fund_pays, set_up};
use super::doubt::{dollars, set_cover};
use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue};

const C: MarketId = MarketId(2);

fn fall(venue: &mut Venue, markets: u16) {
    venue.move_marks(&Vec::from_iter((0..markets).map(|it| (MarketId(it), 7_000))));
}

/// The first account lacks 19,870, and the second holds a third of its other side.
#[test]
fn a_halt_moves_no_deficit_from_an_owner_to_an_outsider_or_the_cover() {
    let others_bear = |is_halted: bool, cover| {
        let (mut venue, [ann, outsider, first]) = set_up(3, [500_000, 500_000, 10_100]);
        venue.operate(Operation::OpenAccount { owner: first.0, deposit: Money(8_100 * DOLLAR) });
        let second = (first.0, AccountId(3));
        set_cover(&mut venue, B, cover);
        venue.trade(A, ann, second, 1_000);
        venue.trade(A, ann, first, 1);
        venue.trade(B, first, outsider, 2_000);
        for (market, long, short, lots) in [(B, first, second, 1_000), (C, second, first, 2_000)] {
            venue.trade(market, long, ann, lots);
            venue.trade(market, ann, short, lots);
        }
        if is_halted {
            venue.operate(Operation::Halt { market: A });
        }
        fall(&mut venue, 3);
        venue.operate(Operation::Resume { market: A });
        let paid = fund_pays(&mut venue) / DOLLAR;
        assert_eq!(venue.engine.pledges().count(), 0);
        paid + 560_000 - dollars(&venue, [outsider])[0]
    };
    for cover in [0, 200_000] {
        let borne = [false, true].map(|is_halted| others_bear(is_halted, cover));
        assert!(borne[1] <= borne[0], "{borne:?}");
    }
}
