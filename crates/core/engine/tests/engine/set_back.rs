//! A venue that rules 3 ran a year ahead and then set back. Its keys and orders from then lie in the future.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules_v3 as v3;
use tidewater_types::action::Operation;
use tidewater_types::batch::Routed;
use tidewater_types::block::Record;
use tidewater_types::peer::ClockOrder;
use tidewater_types::seal::Seal;
use tidewater_types::stamp::Stamp;
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, START, Venue, genesis, imported, post_only, public_key, restored, spec};

const YEAR_MS: u64 = 365 * 86_400_000;
const TRUE_MS: u64 = START + 60_000;
const OWNER: SenderId = SenderId(2);
const ACCOUNT: AccountId = AccountId(0);
const WITHDRAW: Action = Action::Withdraw { account: ACCOUNT, amount: Money(DOLLAR) };

/// The value of the other rules that has the same bytes.
fn replica<T: BorshDeserialize>(value: &impl BorshSerialize) -> T {
    T::try_from_slice(&codec::encode(value)).unwrap()
}

struct Old {
    engine: v3::Engine,
    now: UnixMillis,
    keys: u128,
}

impl Old {
    /// With a funded owner, and a fresh price.
    fn ahead() -> Self {
        let mut old = Self { engine: v3::Engine::new(&replica(&genesis())), now: START, keys: 1 << 40 };
        for operation in [
            Operation::ListMarket(spec("TIDE")),
            Operation::Onboard { public_key: public_key(2), weight: 1 },
            Operation::OpenAccount { owner: OWNER, deposit: Money(10_000 * DOLLAR) },
        ] {
            old.run(SenderId::OPERATOR, Action::Operate(operation.into()));
        }
        old.now += YEAR_MS;
        old.run(SenderId::ORACLE, price());
        old
    }

    fn run(&mut self, sender: SenderId, action: Action) -> Entry {
        self.keys += 1;
        let entry = Entry { sender, key: Key::new(self.now, self.keys), action };
        self.commit(&entry);
        entry
    }

    fn commit(&mut self, entry: &Entry) {
        let routed = Routed {
            gateway: GatewayId(0),
            stamp: Stamp::at(self.now),
            entry: entry.clone(),
            attempt: None,
            signatory: None,
        };
        self.engine.advance(self.now);
        self.engine.apply(&[replica(&routed)], &mut |_, _| {});
        self.engine.seal(replica(&Venue::SEAL), &mut |_, _| {});
    }

    fn set_back(&mut self, to: UnixMillis) {
        self.engine.advance(to);
        let height: Height = replica(&self.engine.header().height);
        self.engine.enter_epoch_of(replica(&height.in_epoch(height.epoch().next())));
        self.engine.seal(replica(&Seal { complete: to, ..Venue::SEAL }), &mut |_, _| {});
        assert_eq!(self.engine.header().time, to);
        self.now = to + 1_000;
    }

    /// It carries on from a snapshot, which must hold all that the import brought.
    fn upgrade(mut self) -> Venue {
        let mut venue = Venue::new();
        (venue.engine, venue.now) = (imported(&mut self.engine, self.now + 3_000), self.now);
        venue.wait(3_000);
        venue.seal();
        venue.engine = restored(&venue.engine.snapshot());
        venue
    }
}

fn price() -> Action {
    Action::Prices(vec![(A, Price(10_000))])
}

fn bid() -> Action {
    Action::Place(post_only(ACCOUNT, Side::Buy, 1, 9_900))
}

fn runs(venue: &mut Venue, entry: &Entry) -> bool {
    venue.commit(entry.clone());
    venue.seal().iter().any(|record| matches!(record, Record::Ran { .. }))
}

fn a_fresh_key_runs(venue: &mut Venue) -> bool {
    let fresh = venue.entry(OWNER, WITHDRAW);
    runs(venue, &fresh)
}

#[test]
fn no_key_that_ran_or_expired_runs_again_and_the_clock_skips_their_times() {
    let mut old = Old::ahead();
    let (ran, expired) =
        (old.run(OWNER, WITHDRAW), Entry { sender: OWNER, key: Key::new(TRUE_MS, 1), action: WITHDRAW });
    old.commit(&expired);
    for _ in 0..6 {
        old.now += 5_000;
        old.run(SenderId::ORACLE, price());
    }
    let left = old.now;
    old.set_back(TRUE_MS);
    let venue = &mut old.upgrade();

    assert!(!runs(venue, &ran) && !runs(venue, &expired) && a_fresh_key_runs(venue));
    assert_eq!(venue.engine.take_clock_order(), None);
    venue.wait(ran.key.created() - venue.now);
    assert!(!runs(venue, &ran));
    let Some(ClockOrder::SkipTo(time)) = venue.engine.take_clock_order() else { panic!("no skip") };
    assert!((left..left + 5_000).contains(&time));
    venue.wait(time - venue.now);
    assert!(a_fresh_key_runs(venue));
    assert_eq!(venue.engine.take_clock_order(), None);
}

#[test]
fn nor_after_several_set_backs_or_if_it_ran_before_its_time() {
    let mut old = Old::ahead();
    let early = Entry { sender: OWNER, key: Key::new(old.now + 7_200_000, 0), action: WITHDRAW };
    old.commit(&early);
    let mut ran = vec![early];
    for to in [START + YEAR_MS / 2, TRUE_MS, START - 60_000] {
        ran.push(old.run(OWNER, WITHDRAW));
        old.set_back(to);
    }
    let venue = &mut old.upgrade();
    assert!(a_fresh_key_runs(venue));
    for entry in ran.iter().rev() {
        venue.wait(entry.key.created() - venue.now);
        assert!(!runs(venue, entry));
    }
}

#[test]
fn retired_keys_are_filed_on_from_where_the_old_rules_left_off() {
    let mut old = Old::ahead();
    old.set_back(TRUE_MS);
    let until = old.engine.retired_until();
    let venue = &mut old.upgrade();
    assert!(until > key::shift(1) && a_fresh_key_runs(venue));
    let (created, from) = (venue.now, venue.engine.retired_until());
    venue.wait(60_000);
    venue.seal();
    let retired = venue.engine.take_retired();
    assert_eq!((from > until, retired[0].created().start), (true, from));
    assert!(
        retired.iter().any(|keys| keys.created().contains(&(key::shift(1) + created)) && keys.len() == 1)
    );
}

#[test]
fn orders_from_before_can_be_cancelled_by_name() {
    let mut old = Old::ahead();
    let name = |key| block::OrderRef { sender: OWNER, key };
    let [first, second] = [(); 2].map(|()| name(old.run(OWNER, bid()).key));
    old.set_back(TRUE_MS);
    let venue = &mut old.upgrade();
    let fresh = name(venue.send(OWNER, bid()));
    let stranger = block::OrderRef { sender: SenderId(99), ..fresh };
    for (sender, orders, removed) in
        [(OWNER, vec![first, stranger, fresh], 2), (SenderId::OPERATOR, vec![first, second], 1)]
    {
        assert_eq!(venue.run(sender, Action::CancelMany { orders }), Effect::Swept { orders: removed });
    }
    assert_eq!(venue.run(OWNER, Action::Cancel { order: first.key }), Effect::Rejected(Rejection::OrderGone));
}

#[test]
fn nothing_that_was_decided_a_year_ahead_bars_what_comes_after() {
    let mut old = Old::ahead();
    let sweep = || Action::CancelAll { account: None, market: None, agent: None };
    let control = |control| Action::Operate(Operation::Control(control).into());
    for action in [sweep(), Action::DeadMan { at: None }, bid()] {
        old.run(OWNER, action);
    }
    old.run(SenderId::OPERATOR, control(risk::Control::StartTrading));
    old.set_back(TRUE_MS);
    let venue = &mut old.upgrade();

    assert_eq!(venue.run(SenderId::ORACLE, price()), Effect::Done);
    assert_eq!(venue.run(OWNER, sweep()), Effect::Swept { orders: 1 });
    for action in [Action::DeadMan { at: None }, bid()] {
        assert!(!matches!(venue.run(OWNER, action.clone()), Effect::Rejected(_)), "{action:?}");
    }
    assert_eq!(venue.run(SenderId::OPERATOR, control(risk::Control::StopTrading)), Effect::Done);
}

#[test]
fn an_hour_that_the_clock_was_set_back_in_is_charged_as_one() {
    let mut old = Old::ahead();
    old.run(OWNER, Action::Place(post_only(ACCOUNT, Side::Buy, 100, 10_500)));
    for _ in 0..600 {
        old.now += 5_000;
        old.run(SenderId::ORACLE, price());
    }
    old.set_back(START + 3_600_000);
    let venue = &mut old.upgrade();
    let capped_ppb = venue.risk(A).next_funding_rate_ppb;
    while venue.now < START + 7_210_000 {
        venue.wait(5_000);
        venue.run(SenderId::ORACLE, price());
    }
    assert!(capped_ppb > 0 && venue.risk(A).funding_rate_ppb == capped_ppb);
}
