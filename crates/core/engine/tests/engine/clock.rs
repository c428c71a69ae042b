//! The venue's clock never goes back, whatever an anchor says.

use tidewater_types::action::Operation;
use tidewater_types::block::Record;
use tidewater_types::peer::ClockOrder;
use tidewater_types::risk::Control;
use tidewater_types::*;

use crate::venue::{DOLLAR, Venue, post_only, restored};

/// Whether a withdrawal that expired in an outage runs, after `set-clock` and a new epoch that offers an earlier time.
fn revives_a_key_of_the_outage(outage_ms: u64, error_ms: u64) -> bool {
    let mut venue = Venue::new();
    let (owner, account) = venue.open(10_000 * DOLLAR);
    venue.seal();
    let keys = [4_000, outage_ms - 12_000].map(|ms| Key::new(venue.now + ms, 0));
    venue.wait(outage_ms);
    assert!(keys.into_iter().all(|key| venue.engine.fate(owner, key) == Fate::NeverRan));
    venue.operate(Operation::Control(Control::SetClock));
    venue.engine.advance(venue.now - error_ms);
    venue.engine.enter_epoch_of(Height(0).in_epoch(Epoch(1)));
    venue.seal();
    assert_eq!(venue.engine.header().time, venue.now);
    keys.into_iter().any(|key| {
        venue.engine.advance(key.created());
        venue.commit(Entry {
            sender: owner,
            key,
            action: Action::Withdraw { account, amount: Money(DOLLAR) },
        });
        venue.seal().iter().any(|record| matches!(record, Record::Ran { .. }))
    })
}

#[test]
fn no_key_of_an_outage_is_revived_by_clocks_that_were_wrong_by_less_or_more_than_it() {
    for (outage_ms, error_ms) in [(60_000, 20_000), (26_000, 36_000), (3_600_000, 3_640_000)] {
        assert!(!revives_a_key_of_the_outage(outage_ms, error_ms), "{outage_ms} ms, and back by {error_ms}");
    }
}

#[test]
fn the_operators_command_is_passed_on_once_with_its_block() {
    let mut venue = Venue::new();
    venue.run(SenderId::OPERATOR, Action::Operate(Operation::Control(Control::SetClock).into()));
    let given = ClockOrder::Set(venue.engine.header().height);
    assert_eq!([(); 2].map(|()| venue.engine.take_clock_order()), [Some(given), None]);
}

#[test]
fn a_look_up_names_the_block_that_began_an_epoch_by_its_new_height() {
    let mut venue = Venue::new();
    let (owner, account) = venue.open(10_000 * DOLLAR);
    venue.seal();
    let key = venue.send(owner, Action::Place(post_only(account, Side::Buy, 1, 9_900)));
    venue.engine.enter_epoch_of(Height(0).in_epoch(Epoch(10)));
    venue.seal();
    let Fate::Ran { outcome, .. } = venue.engine.fate(owner, key) else { panic!("it has not run") };
    assert_eq!(outcome.height, venue.engine.header().height);
}

/// A key's row has room for only 1,023 epochs.
#[test]
fn a_look_up_names_the_right_epoch_however_far_each_restore_has_leapt() {
    for epochs in [[1_030, 1_031], [1_024, 2_048], [1_000, 1_100], [10, 9_000]] {
        let mut venue = Venue::new();
        let (owner, account) = venue.open(10_000 * DOLLAR);
        let mut heights = Vec::new();
        for epoch in [0, epochs[0], epochs[0], epochs[1], epochs[1]] {
            let key = venue.send(owner, Action::Place(post_only(account, Side::Buy, 1, 9_900)));
            venue.engine.enter_epoch_of(Height(0).in_epoch(Epoch(epoch)));
            venue.seal();
            heights.push((key, venue.engine.header().height));
        }
        let height = |fate| if let Fate::Ran { outcome, .. } = fate { Some(outcome.height) } else { None };
        let restarted = restored(&venue.engine.snapshot());
        for &(key, ran_in) in &heights {
            let found = [&venue.engine, &restarted].map(|engine| height(engine.fate(owner, key)));
            assert_eq!(found, [Some(ran_in); 2], "{epochs:?}");
        }

        venue.wait(60_000);
        venue.seal();
        let retired = venue.engine.take_retired();
        for (key, ran_in) in heights {
            let listed = retired.iter().flat_map(|it| it.iter()).find(|it| (it.0, it.1) == (owner, key));
            assert_eq!(listed.and_then(|it| height(it.2)), Some(ran_in), "{epochs:?}");
        }
    }
}
