//! More timers than one block can fire: whose go first, and what holds for those that wait.

use tidewater_engine::limits::{SMALL_SWEEP, TIMER_STEPS_PER_BLOCK};
use tidewater_types::block::{Record, Removal};
use tidewater_types::*;

use crate::venue::{Venue, open_orders, order, post_only, restored};

const CAUSES: [Removal; 2] = [Removal::DeadMan, Removal::GrantExpired];
const RICH: i128 = 1 << 60;

type Owner = (SenderId, AccountId);

/// Mints keys that may trade the account, and whose switches or grants end at `at`.
fn arm(venue: &mut Venue, (owner, account): Owner, cause: Removal, keys: usize, at: u64) -> Vec<SenderId> {
    let agents: Vec<_> = (0..keys).map(|_| venue.mint(owner)).collect();
    venue.seal();
    let [at, expires] = if cause == Removal::DeadMan { [Some(at), None] } else { [None, Some(at)] };
    for &agent in &agents {
        venue.send(owner, Action::Grant { account, agent, markets: Vec::new(), expires });
        venue.send(agent, Action::DeadMan { at });
    }
    venue.seal();
    agents
}

fn bid(venue: &mut Venue, sender: SenderId, account: AccountId, orders: usize) {
    (0..orders).for_each(|_| _ = venue.send(sender, Action::Place(order(account, Side::Buy, 1, 9_900))));
    venue.seal();
}

fn removes(records: &[Record], sender: SenderId, why: Removal) -> bool {
    records
        .iter()
        .any(|record| matches!(*record, Record::Removed { order, cause, .. } if (order.sender, cause) == (sender, why)))
}

#[test]
fn a_holder_with_many_timers_puts_off_no_other() {
    for cause in CAUSES {
        let mut venue = Venue::new();
        let (hog, quiet, at) = (venue.open(RICH), venue.open(RICH), venue.now + 100);
        arm(&mut venue, hog, cause, 3 * TIMER_STEPS_PER_BLOCK, at);
        let agent = arm(&mut venue, quiet, cause, 1, at + 1)[0];
        bid(&mut venue, agent, quiet.1, 1);
        venue.wait(200);
        assert!(removes(&venue.seal(), agent, cause));
    }
}

#[test]
fn holders_whose_timers_fill_a_block_take_one_turn_each() {
    for cause in CAUSES {
        let mut venue = Venue::new();
        let hogs: Vec<_> =
            (0..TIMER_STEPS_PER_BLOCK / SMALL_SWEEP as usize).map(|_| venue.open(RICH)).collect();
        let (quiet, at) = (venue.open(RICH), venue.now + 100);
        for hog in hogs {
            for key in arm(&mut venue, hog, cause, 4, at) {
                bid(&mut venue, key, hog.1, SMALL_SWEEP as usize);
            }
        }
        let agent = arm(&mut venue, quiet, cause, 1, at + 1)[0];
        bid(&mut venue, agent, quiet.1, 1);
        venue.wait(200);
        assert!(!removes(&venue.seal(), agent, cause), "the timer should be waiting");
        let mut replica = restored(&venue.engine.snapshot());
        assert!(removes(&venue.seal(), agent, cause));
        assert_eq!(replica.seal(Venue::SEAL, &mut |_, _| {}).header, venue.engine.header());
    }
}

#[test]
fn nothing_trades_past_a_timer_that_waits() {
    for (cause, rejection) in CAUSES.into_iter().zip([Rejection::CancelledFirst, Rejection::NotAuthorised]) {
        let mut venue = Venue::new();
        let (hog @ (_, account), (taker, sells), at) = (venue.open(RICH), venue.open(RICH), venue.now + 100);
        let agents = arm(&mut venue, hog, cause, 4 * TIMER_STEPS_PER_BLOCK, at);
        let &[sender, agent] = agents.last_chunk().unwrap();
        bid(&mut venue, agent, account, 1);
        let late = [TimeInForce::PostOnly, TimeInForce::GoodTillCancelled].map(|time_in_force| {
            venue.entry(sender, Action::Place(Order { time_in_force, ..order(account, Side::Buy, 1, 9_900) }))
        });
        venue.wait(200);
        let keys = late.map(|entry| venue.commit(entry));
        assert!(!removes(&venue.seal(), agent, cause), "the timer should be waiting");
        assert_eq!(keys.map(|key| venue.effect(sender, key)), [Effect::Rejected(rejection); 2]);

        venue.engine = restored(&venue.engine.snapshot());
        assert_eq!(venue.engine.may_read(agent, account), cause == Removal::DeadMan);
        let take = venue.send(taker, Action::Place(order(sells, Side::Sell, 1, 9_900)));
        assert!(removes(&venue.seal(), agent, cause));
        assert!(matches!(venue.effect(taker, take), Effect::Placed { filled: Size(0), .. }));
    }
}

#[test]
fn a_new_grant_does_not_revive_the_orders_of_an_expired_one() {
    let mut venue = Venue::new();
    let (hog @ (owner, account), at) = (venue.open(RICH), venue.now + 100);
    let agent = *arm(&mut venue, hog, Removal::GrantExpired, 2 * TIMER_STEPS_PER_BLOCK, at).last().unwrap();
    bid(&mut venue, agent, account, 1);
    venue.wait(200);
    venue.send(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    assert!(removes(&venue.seal(), agent, Removal::GrantExpired));
}

#[test]
fn the_orders_of_a_timer_that_waits_do_not_show_or_turn_others_away() {
    for cause in CAUSES {
        let mut venue = Venue::new();
        let (hog @ (_, account), (maker, sells), at) = (venue.open(RICH), venue.open(RICH), venue.now + 100);
        let agent = *arm(&mut venue, hog, cause, 3 * TIMER_STEPS_PER_BLOCK, at).last().unwrap();
        bid(&mut venue, agent, account, 1);
        venue.wait(200);
        assert!(!removes(&venue.seal(), agent, cause), "the timer should be waiting");
        assert_eq!(open_orders(&venue, account), []);
        let ask = venue.run(maker, Action::Place(post_only(sells, Side::Sell, 1, 9_900)));
        assert!(matches!(ask, Effect::Placed { resting: Size(1), .. }));
    }
}
