use tidewater_types::*;

use crate::desk::{A, B, Trader};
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

/// The slip holds back the mark of her winning leg. The smaller jump then leaves her short of margin, and the larger bankrupt.
#[test]
fn a_slip_during_a_jump_closes_no_sound_hedge() {
    for (cents, wrong) in [(11_200, 10_000), (11_200, 5_000), (15_000, 10_000), (15_000, 10_300)] {
        for (gap_ms, slip) in [(100, 600..700), (100, 1_000..1_900), (100, 0..900), (990, 990..1_000)] {
            let mut venue = Venue::new();
            venue.list("B");
            let [ann, bob] = [2_100, 1_000_000].map(|dollars| venue.open(dollars * DOLLAR));
            venue.seal();
            venue.trade(A, ann, bob, 100);
            venue.trade(B, bob, ann, 100);
            venue.run(bob.0, Action::Place(post_only(bob.1, Side::Buy, 100, 11_000)));
            venue.run(ann.0, Action::Place(post_only(ann.1, Side::Sell, 1, 90_000)));
            for ms in (0..6_000).step_by(gap_ms) {
                let prices = [(A, if slip.contains(&ms) { wrong } else { cents }), (B, cents)];
                venue.run(SenderId::ORACLE, Action::Prices(prices.map(|it| (it.0, Price(it.1))).into()));
                venue.wait(gap_ms as u64);
            }
            let kept = ([A, B].map(|market| venue.lots(ann, market)), venue.account(ann).open_orders);
            assert_eq!(kept, ([100, -100], 1), "{wrong} for {cents} at {slip:?} ms");
        }
    }
}
