use tidewater_check::Promise::Diverged;
use tidewater_check::history::{Event, Fed};
use tidewater_types::block::Record;
use tidewater_types::client::{Topic, Update};
use tidewater_types::query::BookView;
use tidewater_types::*;

use crate::script::*;

const MARKET: MarketId = MarketId(0);

/// Blocks 200, 202 and 204 set a bid's size to their height. Each update is a height and a size, the first of a
/// snapshot, and comes 7 ms after its block.
fn subscriber(updates: &[(u64, u64)]) -> Script {
    let (mut script, mut after, side, price) = (Script::new(), None, Side::Buy, Price(9));
    for size in [200, 202, 204] {
        script.record(Height(size), Record::Level { market: MARKET, side, price, size });
    }
    for (height, size) in updates.iter().map(|&(height, size)| (Height(height), size)) {
        let update = match after {
            None => Update::BookSnapshot(BookView {
                market: MARKET,
                height,
                bids: vec![(price, size)],
                asks: Vec::new(),
            }),
            Some(_) => Update::Levels([(side, price, size)].into()),
        };
        let fed = Fed::new(Topic::Book(MARKET), after.replace(height), height, &update).unwrap();
        script.events.push(Event::Fed { at_us: (10 * height.0 + 7) * MS, fed });
    }
    script
}

#[test]
fn a_subscribers_book_must_be_the_chains() {
    let right = subscriber(&[(201, 200), (202, 202), (204, 204)]);
    right.holds();
    assert_eq!(right.report().book_age_ms.unwrap().p99.round(), 7.0);
    subscriber(&[(201, 202)]).breaks(Diverged);
    subscriber(&[(201, 200), (202, 1)]).breaks(Diverged);
    subscriber(&[(201, 200), (204, 204)]).breaks(Diverged);
    subscriber(&[(201, 200), (202, 202), (202, 202)]).breaks(Diverged);
}
