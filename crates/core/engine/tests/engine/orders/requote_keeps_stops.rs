use tidewater_types::orders::Ladder;
use tidewater_types::query::{Answer, Query};
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::desk::{A, Trader};
use crate::venue::{DOLLAR, Venue, open_orders, order, post_only, restored};

fn quote(venue: &mut Venue, (ann, account): Trader, lots: u32) -> Option<Key> {
    let bids = vec![(Price(9_990), Size(lots))];
    let ladder = Ladder { account, market: A, bids, asks: Vec::new(), cancels_only: false };
    venue.run(ann, Action::Quote(ladder.into()));
    open_orders(venue, account).first().map(|it| it.order.key)
}

/// Ann's bid of 10 is the entry of a stop.
fn tied() -> (Venue, Trader) {
    let mut venue = Venue::new();
    let ann = venue.open(1_000 * DOLLAR);
    venue.seal();
    let trigger = Trigger { entry: quote(&mut venue, ann, 10), ..Trigger::stop(Price(9_850)) };
    let exit = Order { reduce_only: true, ..order(ann.1, Side::Sell, 10, 9_800) };
    assert_eq!(venue.run(ann.0, Stop::new(exit, trigger).into()), Effect::Done);
    (venue, ann)
}

fn entries(venue: &Venue, (ann, account): Trader) -> Vec<Option<Key>> {
    let Some(Answer::Stops { stops, .. }) = venue.engine.query(ann, &Query::Stops { account, after: None })
    else {
        panic!()
    };
    stops.iter().map(|it| it.trigger.entry).collect()
}

#[test]
fn a_stop_follows_its_entry_to_a_smaller_quote_and_ends_with_one_that_is_rejected() {
    let (mut venue, ann) = tied();
    let smaller = quote(&mut venue, ann, 8);
    assert_eq!(entries(&venue, ann), [Some(smaller.unwrap())]);
    assert_eq!(quote(&mut venue, ann, 1_000), None);
    assert_eq!(entries(&venue, ann), []);
}

/// The new quote must not still count as on its way, which a restored engine would not know.
#[test]
fn a_restored_engine_agrees_when_the_new_quote_fills_and_its_position_closes() {
    let [running, restored] = [false, true].map(|is_restored| {
        let (mut venue, ann) = tied();
        let bob = venue.open(100_000 * DOLLAR);
        quote(&mut venue, ann, 8);
        if is_restored {
            venue.engine = restored(&venue.engine.snapshot());
        }
        venue.send(bob.0, Action::Place(post_only(bob.1, Side::Buy, 8, 9_980)));
        venue.send(bob.0, Action::Place(order(bob.1, Side::Sell, 8, 9_990)));
        venue.wait(20);
        venue.send(ann.0, Action::Place(order(ann.1, Side::Sell, 8, 9_980)));
        venue.seal()
    });
    assert_eq!(running, restored);
}
