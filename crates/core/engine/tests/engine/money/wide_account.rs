//! One account with a position in every market that a venue can list.

use tidewater_engine::limits::MAX_MARKETS;
use tidewater_types::*;

use crate::desk::Trader;
use crate::venue::{DOLLAR, Venue, assert_conserved, order};

fn markets() -> impl Iterator<Item = MarketId> {
    (0..MAX_MARKETS as u16).map(MarketId)
}

fn move_all(venue: &mut Venue, cents: u32) {
    venue.move_marks(&Vec::from_iter(markets().map(|market| (market, cents))));
}

/// It is long a lot of each, and after a fall its equity is a quarter of its maintenance margin. No book has a bid.
fn unsound() -> (Venue, Trader) {
    let mut venue = Venue::new();
    (1..MAX_MARKETS).for_each(|number| venue.list(&format!("M{number}")));
    let [long, short] = [10_400, 1_000_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    markets().for_each(|market| venue.trade(market, long, short, 1));
    move_all(&mut venue, 9_100);
    (venue, long)
}

fn positions_after_3_s(venue: &mut Venue, trader: Trader, cents: u32) -> usize {
    (0..3).for_each(|_| move_all(venue, cents));
    assert_conserved(&venue.engine, venue.deposits);
    venue.account(trader).positions.len()
}

#[test]
fn it_waits_while_no_book_has_a_bid_and_is_sold_as_soon_as_they_have() {
    let (mut venue, long) = unsound();
    assert_eq!(positions_after_3_s(&mut venue, long, 9_100), MAX_MARKETS);
    let before = venue.account(long);
    assert!(Money(0) < before.equity && before.equity < before.maintenance_margin, "{before:?}");

    let (bidder, bids) = venue.open(1_000_000 * DOLLAR);
    venue.seal();
    for market in markets() {
        venue.send(bidder, Action::Place(Order { market, ..order(bids, Side::Buy, 1, 9_100) }));
    }
    venue.seal();
    venue.seal();
    let after = venue.account(long);
    assert!(after.positions.len() < MAX_MARKETS && after.equity >= after.maintenance_margin, "{after:?}");
}

#[test]
fn it_is_deleveraged_once_it_is_bankrupt() {
    let (mut venue, long) = unsound();
    assert_eq!(positions_after_3_s(&mut venue, long, 8_900), 0);
}
