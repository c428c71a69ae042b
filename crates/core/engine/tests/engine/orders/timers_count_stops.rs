use tidewater_engine::limits::{STOPS_PER_WEIGHT, TIMER_STEPS_PER_BLOCK};
use tidewater_types::block::Record;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::venue::{DOLLAR, Venue, order};

#[test]
#[should_panic(expected = "[16000, 0, 0, 0]")]
fn known_issue_switches_that_fall_due_together_remove_a_blocks_worth_of_stops_at_a_time() {
    let (mut venue, each) = (Venue::new(), STOPS_PER_WEIGHT as usize);
    (1..50).for_each(|number| venue.list(&format!("M{number}")));
    let holders = [(); 16].map(|()| venue.open(1_000 * DOLLAR));
    venue.seal();
    for (owner, account) in holders {
        for market in (0..50).cycle().take(each).map(MarketId) {
            let order = Order { market, ..order(account, Side::Buy, 1, 10_500) };
            venue.send(owner, Stop::new(order, Trigger::stop(Price(10_500))).into());
        }
        venue.send(owner, Action::DeadMan { at: Some(venue.now + 6_000) });
    }
    venue.seal();
    venue.wait(6_001);
    let is_removal = |record: &Record| matches!(record, Record::Removed { .. });
    let removed = [(); 4].map(|()| venue.seal().into_iter().filter(is_removal).count());
    assert_eq!(removed.iter().sum::<usize>(), holders.len() * each);
    assert!(removed.iter().all(|&count| count <= TIMER_STEPS_PER_BLOCK + each), "{removed:?}");
}
