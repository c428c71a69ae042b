//! What sets the funding rate, and what an account may do while it owes funding. Rules 2 keep their mistakes.

use tidewater_engine::limits::{FUNDING_STEPS_PER_BLOCK, SMALL_SWEEP};
use tidewater_types::Side::{Buy, Sell};
use tidewater_types::seal::{Rules, Seal};
use tidewater_types::*;

use super::RICH;
use crate::desk::A;
use crate::venue::{DOLLAR, START, Venue, order, post_only};

const CAP_PPB: i64 = 5_000_000;

fn sample(venue: &mut Venue, times: usize) {
    for _ in 0..times {
        venue.wait(5_000);
        venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(10_000))]));
    }
}

#[test]
fn cancelled_orders_set_no_rate() {
    for (rules, rate_ppb) in [(Rules::V2, CAP_PPB), (Rules::V3, 12_500)] {
        let mut venue = Venue::under(rules);
        let ann = venue.open(RICH);
        venue.seal();
        (0..=SMALL_SWEEP)
            .for_each(|_| _ = venue.send(ann.0, Action::Place(post_only(ann.1, Buy, 1, 10_500))));
        venue.send(ann.0, Action::CancelAll { account: None, market: None, agent: None });
        sample(&mut venue, 1);
        assert_eq!(venue.risk(A).next_funding_rate_ppb, rate_ppb);
    }
}

#[test]
fn an_hour_that_the_clock_was_set_back_in_is_charged_as_one() {
    for (rules, is_capped) in [(Rules::V2, false), (Rules::V3, true)] {
        let mut venue = Venue::under(rules);
        let ann = venue.open(RICH);
        venue.seal();
        venue.send(ann.0, Action::Place(post_only(ann.1, Buy, 100, 10_500)));
        venue.wait(7_200_000);
        sample(&mut venue, 600);
        venue.now = START + 3_600_000;
        venue.engine.advance(venue.now);
        let height = venue.engine.header().height;
        venue.engine.enter_epoch_of(height.in_epoch(height.epoch().next()));
        venue.seal_on(Seal { complete: venue.now, ..Venue::SEAL });
        sample(&mut venue, 717);
        venue.wait(15_000);
        venue.seal();
        let rate_ppb = venue.risk(A).funding_rate_ppb;
        assert!(rate_ppb >= CAP_PPB && (rate_ppb == CAP_PPB) == is_capped, "{rate_ppb}");
    }
}

#[test]
fn equity_that_is_owed_as_funding_cannot_be_given_away() {
    for (rules, is_maker) in [(Rules::V2, false), (Rules::V2, true), (Rules::V3, false), (Rules::V3, true)] {
        let mut venue = Venue::under(rules);
        (0..3 * FUNDING_STEPS_PER_BLOCK).for_each(|_| _ = venue.open(0));
        let [ann, wes, bob] = [1_010 * DOLLAR, RICH, RICH].map(|deposit| venue.open(deposit));
        venue.trade(A, ann, wes, 100);
        let bid = venue.send(bob.0, Action::Place(post_only(bob.1, Buy, 20, 10_500)));
        sample(&mut venue, 719);
        venue.send(bob.0, Action::Cancel { order: bid });
        // She has 1,005 and will owe about 50. The sale costs her 1,000 and a fee.
        let sale = Order { reduce_only: true, ..order(ann.1, Sell, 100, 9_000) };
        let mut orders = [(ann.0, sale), (wes.0, order(wes.1, Buy, 100, 9_000))];
        orders.rotate_left(usize::from(!is_maker));
        venue.run(orders[0].0, Action::Place(orders[0].1));
        sample(&mut venue, 1);
        venue.run(orders[1].0, Action::Place(orders[1].1));
        let is_sound = venue.lots(ann, A) == 100 && venue.account(ann).equity.0 > 0;
        assert_eq!(is_sound, rules >= Rules::V3);
    }
}
