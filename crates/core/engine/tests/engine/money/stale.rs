//! The two bounds of the guard on a stale market, which `journal/stale-positions.md` explains.

use tidewater_types::Side::{Buy, Sell};
use tidewater_types::*;

use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue, order, post_only};

/// Ann has 100,000, and Bob is the other side of her lots of `B`, whose oracle then falls silent. The third is her friend.
fn stale(lots_of_a: u32, (side, lots_of_b): (Side, u32)) -> (Venue, [Trader; 3]) {
    let mut venue = Venue::new();
    venue.list("B");
    let [ann, bob, friend] = [100_000, 10_000_000, 10_000_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    let (buyer, seller) = if side == Buy { (ann, bob) } else { (bob, ann) };
    venue.trade(B, buyer, seller, lots_of_b);
    venue.trade(A, ann, friend, lots_of_a);
    (0..31).for_each(|_| drop(venue.move_marks(&[(A, 10_000)])));
    (venue, [ann, bob, friend])
}

/// What Bob gains once `B` opens at this price.
fn gain_at(venue: &mut Venue, bob: Trader, cents: u32) -> i128 {
    let before = venue.account(bob).equity.0;
    (0..5).for_each(|_| drop(venue.move_marks(&[(A, 10_000), (B, cents)])));
    venue.account(bob).equity.0 - before
}

/// It is at most a quarter of the initial margin of what she closes.
#[test]
#[should_panic(expected = "known issue: the winner misses 750")]
fn known_issue_a_stale_loser_hands_its_friend_nothing_by_closing() {
    let [fair, cheap, cheaper] = [10_000, 9_750, 9_749].map(|cents| {
        let (mut venue, [ann, bob, friend]) = stale(300, (Buy, 3_000));
        venue.run(friend.0, Action::Place(post_only(friend.1, Buy, 300, cents)));
        venue.run(ann.0, Action::Place(order(ann.1, Sell, 300, cents)));
        gain_at(&mut venue, bob, 5_000)
    });
    assert!(cheaper >= fair);
    assert!(cheap >= fair, "known issue: the winner misses {}", (fair - cheap + DOLLAR / 2) / DOLLAR);
}

/// Her deposit would have paid for a rise to twenty times the mark. What she must keep pays for ten.
#[test]
#[should_panic(expected = "known issue: the winner misses a part")]
fn known_issue_a_stale_short_keeps_all_that_it_may_have_lost() {
    let [tenfold, twentyfold] = [100_000, 200_000].map(|cents| {
        let (mut venue, [ann, bob, friend]) = stale(0, (Sell, 50));
        venue.run(ann.0, Action::Place(post_only(ann.1, Buy, 2_500, 10_900)));
        venue.run(friend.0, Action::Place(order(friend.1, Sell, 2_500, 10_900)));
        gain_at(&mut venue, bob, cents)
    });
    assert_eq!(tenfold, 45_000 * DOLLAR);
    assert_eq!(twentyfold, 95_000 * DOLLAR, "known issue: the winner misses a part");
}
