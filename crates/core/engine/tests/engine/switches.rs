//! The dead-man switches that a sender's clients keep apart.

use tidewater_types::batch::Routed;
use tidewater_types::orders::{ClientSwitch, MAX_CLIENT_SWITCHES};
use tidewater_types::seal::Rules;
use tidewater_types::stamp::Stamp;
use tidewater_types::*;

use crate::venue::{DOLLAR, Venue, open_orders, post_only, restored};

struct Maker {
    venue: Venue,
    sender: SenderId,
    account: AccountId,
}

impl Maker {
    fn under(rules: Rules) -> Self {
        let mut venue = Venue::under(rules);
        let (sender, account) = venue.open(10_000 * DOLLAR);
        venue.seal();
        Self { venue, sender, account }
    }

    fn new() -> Self {
        Self::under(Rules::NEWEST)
    }

    fn setting(&mut self, client: u32, in_ms: Option<u64>) -> Entry {
        let at = in_ms.map(|ms| self.venue.now + ms);
        self.venue.entry(self.sender, ClientSwitch { client, at }.into())
    }

    fn run(&mut self, entry: Entry) -> Effect {
        let key = self.venue.commit(entry);
        self.venue.effect(self.sender, key)
    }

    fn set(&mut self, client: u32, in_ms: Option<u64>) -> Effect {
        let entry = self.setting(client, in_ms);
        self.run(entry)
    }

    fn bid(&mut self) -> Entry {
        self.venue.entry(self.sender, Action::Place(post_only(self.account, Side::Buy, 1, 9_900)))
    }

    fn rest_bid(&mut self) {
        let bid = self.bid();
        assert!(matches!(self.run(bid), Effect::Placed { .. }));
    }

    /// It also passes through a snapshot.
    fn orders_after(&mut self, ms: u64) -> usize {
        self.venue.wait(ms);
        self.venue.seal();
        self.venue.engine = restored(&self.venue.engine.snapshot());
        open_orders(&self.venue, self.account).len()
    }
}

#[test]
fn a_living_client_does_not_keep_a_dead_ones_orders_on_the_book() {
    let mut maker = Maker::new();
    assert_eq!(maker.set(7, Some(400)), Effect::Done);
    maker.rest_bid();
    let late = maker.bid();
    let left = [(); 5].map(|()| {
        maker.set(8, Some(400));
        maker.orders_after(100)
    });
    assert_eq!(left, [1, 1, 1, 1, 0]);
    assert_eq!(maker.run(late), Effect::Rejected(Rejection::CancelledFirst));

    // The dead one's has fired once, and the living one's is still armed.
    maker.rest_bid();
    assert_eq!([300, 1].map(|ms| maker.orders_after(ms)), [1, 0]);
}

#[test]
fn a_client_disarms_only_its_own_switch() {
    for (disarmed, other) in [(7, 8), (0, 8), (7, 0)] {
        let mut maker = Maker::new();
        maker.set(disarmed, Some(100));
        maker.set(other, Some(200));
        maker.rest_bid();
        let late = maker.setting(disarmed, Some(100));
        maker.set(disarmed, None);
        assert_eq!(maker.orders_after(150), 1);
        assert_eq!(maker.run(late), Effect::Rejected(Rejection::Superseded));
        assert_eq!(maker.orders_after(51), 0);
    }
}

#[test]
fn a_plain_message_disarms_all_that_was_set_before_it() {
    for (rules, effect) in
        [(Rules::V6, Effect::Done), (Rules::NEWEST, Effect::Rejected(Rejection::Superseded))]
    {
        let mut maker = Maker::under(rules);
        maker.set(7, Some(100));
        maker.rest_bid();
        let (late, disarm) =
            (maker.setting(8, Some(100)), maker.venue.entry(maker.sender, Action::DeadMan { at: None }));
        maker.set(9, Some(200));
        assert_eq!(maker.run(disarm), effect);
        assert_eq!(maker.run(late), Effect::Rejected(Rejection::Superseded));
        assert_eq!([200, 1].map(|ms| maker.orders_after(ms)), [1, 0]);
    }
}

#[test]
fn a_plain_message_that_is_done_has_left_no_switch_armed() {
    let mut maker = Maker::new();
    maker.set(7, Some(100));
    maker.set(0, Some(100));
    maker.rest_bid();
    let disarm = maker.venue.entry(maker.sender, Action::DeadMan { at: None });
    // Neither a later client that has left, nor another sender's switch, stands in its way.
    maker.set(8, Some(100));
    maker.set(8, None);
    let (other, _) = maker.venue.open(DOLLAR);
    maker.venue.run(other, ClientSwitch { client: 7, at: Some(maker.venue.now + 100) }.into());
    assert_eq!((maker.run(disarm), maker.orders_after(200)), (Effect::Done, 1));
}

#[test]
fn only_armed_switches_count_towards_the_limit() {
    let mut maker = Maker::new();
    for client in 1..=MAX_CLIENT_SWITCHES as u32 {
        assert_eq!(maker.set(client, Some(u64::from(client))), Effect::Done);
    }
    assert_eq!(maker.set(1_000, Some(100)), Effect::Rejected(Rejection::OutOfRange));
    assert_eq!(
        [(5, Some(100)), (0, Some(100)), (6, None)].map(|(it, ms)| maker.set(it, ms)),
        [Effect::Done; 3]
    );
    assert_eq!(maker.set(1_000, Some(100)), Effect::Done);
    maker.orders_after(2);
    assert_eq!(maker.set(1_001, Some(100)), Effect::Done);
    assert_eq!(maker.set(1_002, Some(100)), Effect::Rejected(Rejection::OutOfRange));
}

/// Release 0.5.0 cannot decode it, so it runs nothing after it in the batch.
#[test]
fn under_rules_5_a_clients_switch_is_a_malformed_entry() {
    let mut maker = Maker::under(Rules::V5);
    let mut body = Vec::new();
    for entry in [maker.bid(), maker.setting(7, Some(100)), maker.bid()] {
        let stamp = Stamp::at(maker.venue.now);
        codec::append(
            &mut body,
            &Routed { gateway: GatewayId(0), stamp, attempt: None, entry, signatory: None },
        );
    }
    let applied = maker.venue.engine.apply_bodies(&[&body], &mut |_, _| {});
    assert_eq!((applied.entries, applied.malformed, maker.orders_after(200)), (1, 1, 1));
}
