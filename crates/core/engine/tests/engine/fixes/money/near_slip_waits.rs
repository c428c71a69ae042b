use tidewater_types::*;

use crate::desk::{A, Trader};
use crate::venue::{DOLLAR, Venue, post_only};

fn price(venue: &mut Venue, after_ms: u64, cents: u32) {
    venue.wait(after_ms);
    venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents))]));
}

/// Ann is sound at this mark, with little to spare. The book would take her position at `quote`.
fn on_the_edge(side: Side, mark: u32, quote: u32) -> (Venue, Trader) {
    let mut venue = Venue::new();
    let [ann, bob] = [1_010, 1_000_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    let (buyer, seller) = if side == Side::Buy { (ann, bob) } else { (bob, ann) };
    venue.trade(A, buyer, seller, 100);
    venue.move_marks(&[(A, mark)]);
    venue.run(bob.0, Action::Place(post_only(bob.1, side, 100, quote)));
    (venue, ann)
}

#[test]
fn a_near_price_liquidates_only_once_it_has_stood_for_a_second() {
    for (side, mark, wrong) in [(Side::Buy, 9_500, 9_300), (Side::Sell, 10_450, 10_700)] {
        let (mut venue, ann) = on_the_edge(side, mark, wrong);
        for (after_ms, cents) in [(0, wrong), (990, wrong), (0, mark), (500, wrong), (900, wrong)] {
            price(&mut venue, after_ms, cents);
            assert_eq!((venue.lots(ann, A).abs(), venue.risk(A).pending_price), (100, None));
        }
        price(&mut venue, 100, wrong);
        assert_eq!(venue.lots(ann, A), 0);
    }
}

#[test]
fn a_price_that_none_follows_liquidates_after_2_s() {
    let (mut venue, ann) = on_the_edge(Side::Buy, 9_500, 9_300);
    price(&mut venue, 0, 9_300);
    for (after_ms, lots) in [(1_999, 100), (1, 0)] {
        venue.wait(after_ms);
        venue.seal();
        assert_eq!(venue.lots(ann, A), lots);
    }
}
