//! Sweeps that are too large to finish at once.

use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_engine::limits::{CLEARED_PER_BLOCK, MAX_OPEN_ORDERS, SMALL_SWEEP};
use tidewater_types::block::{Record, Removal};
use tidewater_types::orders::MAX_CANCELS;
use tidewater_types::query::{Answer, Query};
use tidewater_types::seal::Seal;
use tidewater_types::*;

use crate::venue::{DOLLAR, Venue, fills, open_orders, order, post_only, restored};

const ALL: Action = Action::CancelAll { account: None, market: None, agent: None };
const STOPPED: Effect = Effect::Rejected(Rejection::CancelledFirst);

fn grant(account: AccountId, agent: SenderId, expires: Option<u64>) -> Action {
    Action::Grant { account, agent, markets: Vec::new(), expires }
}

fn removals(records: &[Record], why: Removal) -> usize {
    records.iter().filter(|record| matches!(record, Record::Removed { cause, .. } if *cause == why)).count()
}

fn pending(records: &[Record]) -> Vec<u32> {
    records
        .iter()
        .filter_map(|record| if let Record::Sweep(sweep) = record { Some(sweep.pending) } else { None })
        .collect()
}

/// An owner, its account, and an agent that has bid for a lot this many times.
fn bidding(orders: u32) -> (Venue, SenderId, AccountId, SenderId) {
    let mut venue = Venue::new();
    let ((owner, account), agent) = (venue.open(1 << 60), venue.onboard());
    venue.send(owner, grant(account, agent, None));
    venue.seal();
    (0..orders)
        .for_each(|n| _ = venue.send(agent, Action::Place(post_only(account, Side::Buy, 1, 9900 + n % 50))));
    venue.seal();
    (venue, owner, account, agent)
}

#[test]
fn every_kind_of_sweep_kills_at_once_and_clears_in_slices_within_two_seconds() {
    let causes = [Removal::CancelAll, Removal::Revoked, Removal::GrantExpired, Removal::DeadMan];
    for (cause, block_ms) in causes.into_iter().zip([15, 100, 250, 40]) {
        let (mut venue, owner, account, agent) = bidding(MAX_OPEN_ORDERS);
        if cause == Removal::GrantExpired {
            venue.send(owner, grant(account, agent, Some(venue.now)));
            venue.seal();
        }
        venue.wait(1);
        match cause {
            Removal::CancelAll => _ = venue.send(agent, ALL),
            Removal::Revoked => _ = venue.send(owner, Action::Revoke { account, agent }),
            Removal::DeadMan => _ = venue.send(agent, Action::DeadMan { at: Some(0) }),
            _ => {}
        }
        let (began, mut records) = (venue.now, venue.seal());
        assert_eq!(
            (pending(&records), removals(&records, cause)),
            (vec![MAX_OPEN_ORDERS], CLEARED_PER_BLOCK)
        );
        assert_eq!(open_orders(&venue, account), []);
        let mut removed = CLEARED_PER_BLOCK;
        while pending(&records) != [0] {
            venue.wait(block_ms);
            records = venue.seal();
            removed += removals(&records, cause);
            assert!(removals(&records, cause) <= 20_000 && venue.now <= began + 2_000);
        }
        assert_eq!((removed, venue.engine.resting_orders()), (MAX_OPEN_ORDERS as usize, 0));
    }
}

#[test]
fn a_large_sweep_is_spread_evenly_over_all_the_time_that_is_safe() {
    let (mut venue, _, _, agent) = bidding(MAX_OPEN_ORDERS);
    venue.send(agent, ALL);
    let mut slices = Vec::new();
    while venue.engine.resting_orders() > 0 {
        venue.wait(125);
        slices.push(removals(&venue.seal(), Removal::CancelAll));
    }
    assert!(slices.len() == 14 && slices.iter().all(|&slice| slice <= 7_200), "{slices:?}");
}

#[test]
fn commits_clear_the_dead_and_leave_none_of_a_long_blocks_slice_to_its_seal() {
    let (mut venue, _, _, agent) = bidding(MAX_OPEN_ORDERS);
    venue.send(agent, ALL);
    (0..100).for_each(|_| venue.wait(2));
    let before_the_seal = venue.engine.resting_orders();
    let removed = removals(&venue.seal(), Removal::CancelAll);
    assert!((11_400..11_600).contains(&removed), "{removed} were cleared in 200 ms");
    assert_eq!(venue.engine.resting_orders(), before_the_seal);
}

#[test]
fn a_revocation_after_a_large_cancel_all_clears_in_slices() {
    let (mut venue, owner, account, agent) = bidding(30_000);
    venue.send(agent, ALL);
    venue.send(owner, Action::Revoke { account, agent });
    let removed = removals(&venue.seal(), Removal::CancelAll);
    assert!(removed <= 20_000, "a sweep that overlaps another removes its orders at once");
}

#[test]
fn a_take_after_a_large_cancel_all_leaves_the_dead_to_the_slices() {
    let (mut venue, _, _, agent) = bidding(30_000);
    let (taker, account) = venue.open(1 << 60);
    venue.seal();
    venue.send(agent, ALL);
    venue.send(taker, Action::Place(order(account, Side::Sell, 1, 9900)));
    let removed = removals(&venue.seal(), Removal::CancelAll);
    assert!(removed <= 20_000, "an order clears all the dead that it passes");
}

#[test]
fn the_dead_that_an_order_passed_stay_off_the_public_book_after_a_restore() {
    let (mut venue, _, _, agent) = bidding(30_000);
    let (seller, account) = venue.open(1 << 60);
    venue.seal();
    venue.send(agent, ALL);
    venue.send(seller, Action::Place(post_only(account, Side::Sell, 1, 9910)));
    assert_eq!(removals(&venue.seal(), Removal::CancelAll), CLEARED_PER_BLOCK);
    let query = Query::Book { market: MarketId(0), depth: u16::MAX };
    let Some(Answer::Book(book)) = venue.engine.query(seller, &query) else { panic!("no book") };
    assert_eq!((book.bids.len(), book.bids[0].0, book.asks[0].0), (10, Price(9909), Price(9910)));
    assert_eq!(restored(&venue.engine.snapshot()).query(seller, &query), Some(Answer::Book(book)));
}

#[test]
fn sweeps_that_share_orders_each_count_their_own_and_say_when_their_scope_is_clear() {
    let (mut venue, owner, account, agent) = bidding(30_000);
    let bids = |venue: &mut Venue, count| {
        (0..count).for_each(|_| _ = venue.send(agent, Action::Place(post_only(account, Side::Buy, 1, 9000))));
    };
    let first = venue.send(agent, ALL);
    bids(&mut venue, 1_000);
    let second = venue.send(agent, ALL);
    bids(&mut venue, 500);
    let third = venue.send(owner, Action::Revoke { account, agent });
    let counts = [(agent, first), (agent, second), (owner, third)].map(|(by, key)| venue.effect(by, key));
    assert_eq!(counts, [30_000, 1_000, 500].map(|orders| Effect::Swept { orders }));
    let mut records = Vec::new();
    while venue.engine.resting_orders() > 0 {
        let block = venue.seal();
        assert!(
            removals(&block, Removal::CancelAll) + removals(&block, Removal::Revoked) <= CLEARED_PER_BLOCK
        );
        records.extend(block);
        venue.engine = restored(&venue.engine.snapshot());
    }
    assert_eq!([Removal::CancelAll, Removal::Revoked].map(|why| removals(&records, why)), [31_000, 500]);
    assert_eq!(pending(&records), [30_000, 31_000, 500, 0, 0]);
}

#[test]
fn a_withdrawal_after_a_large_cancel_all_leaves_the_dead_that_are_not_in_its_way() {
    let (mut venue, owner, account, agent) = bidding(30_000);
    venue.send(agent, ALL);
    let key = venue.send(owner, Action::Withdraw { account, amount: Money(DOLLAR) });
    assert_eq!(removals(&venue.seal(), Removal::CancelAll), CLEARED_PER_BLOCK);
    assert_eq!(venue.effect(owner, key), Effect::Done);
}

#[test]
fn an_order_that_lacks_margin_leaves_the_dead_to_the_slices() {
    let mut venue = Venue::new();
    let (owner, account) = venue.open(1_000_000 * DOLLAR);
    venue.seal();
    (0..30_000).for_each(|_| _ = venue.send(owner, Action::Place(post_only(account, Side::Buy, 1, 9900))));
    venue.send(owner, ALL);
    let key = venue.send(owner, Action::Place(post_only(account, Side::Buy, 1_000_000, 9900)));
    let removed = removals(&venue.seal(), Removal::CancelAll);
    assert_eq!(venue.effect(owner, key), Effect::Rejected(Rejection::Margin));
    assert_eq!(removed, CLEARED_PER_BLOCK);
}

#[test]
fn a_withdrawal_of_all_the_margin_that_the_dead_held_leaves_them_to_the_slices() {
    let (mut venue, owner, account, agent) = bidding(30_000);
    let withdrawal = Action::Withdraw { account, amount: Money(1 << 60) };
    let early = venue.send(owner, withdrawal.clone());
    venue.seal();
    venue.send(agent, ALL);
    let late = venue.send(owner, withdrawal);
    assert_eq!(removals(&venue.seal(), Removal::CancelAll), CLEARED_PER_BLOCK);
    assert_eq!(
        [early, late].map(|key| venue.effect(owner, key)),
        [Effect::Rejected(Rejection::Margin), Effect::Done]
    );
}

#[test]
fn a_reduce_only_order_takes_the_position_that_the_dead_would_have_closed_and_leaves_them_to_the_slices() {
    let (mut venue, _, account, agent) = bidding(0);
    let (seller, other) = venue.open(1 << 60);
    venue.seal();
    venue.send(seller, Action::Place(post_only(other, Side::Sell, 30_000, 10_000)));
    venue.send(agent, Action::Place(order(account, Side::Buy, 30_000, 10_000)));
    venue.seal();
    let closing = |lots, price| {
        Action::Place(Order { reduce_only: true, ..post_only(account, Side::Sell, lots, price) })
    };
    (0..30_000).for_each(|_| _ = venue.send(agent, closing(1, 10_100)));
    venue.send(agent, ALL);
    let key = venue.send(agent, closing(30_000, 10_200));
    assert_eq!(removals(&venue.seal(), Removal::CancelAll), CLEARED_PER_BLOCK);
    assert!(matches!(venue.effect(agent, key), Effect::Placed { resting: Size(30_000), .. }));
}

#[test]
fn a_sweep_of_a_few_thousand_finishes_in_its_own_block() {
    for (orders, records) in [(SMALL_SWEEP, vec![]), (4000, vec![4000, 0])] {
        let (mut venue, _, _, agent) = bidding(orders);
        let key = venue.send(agent, ALL);
        assert_eq!(venue.effect(agent, key), Effect::Swept { orders });
        let block = venue.seal();
        assert_eq!((removals(&block, Removal::CancelAll), pending(&block)), (orders as usize, records));
    }
}

#[test]
fn the_dead_count_towards_no_limit_and_a_second_sweep_finds_only_the_living() {
    let (mut venue, _, account, agent) = bidding(MAX_OPEN_ORDERS);
    let first = venue.send(agent, ALL);
    let bid = venue.send(agent, Action::Place(post_only(account, Side::Buy, 1, 9000)));
    let second = venue.send(agent, ALL);
    assert_eq!(venue.effect(agent, first), Effect::Swept { orders: MAX_OPEN_ORDERS });
    assert!(matches!(venue.effect(agent, bid), Effect::Placed { resting: Size(1), .. }));
    assert_eq!(venue.effect(agent, second), Effect::Swept { orders: 1 });
    assert!(venue.engine.resting_orders() > 99_000, "neither should have removed much");
}

#[test]
fn of_two_plain_orders_only_the_one_committed_after_a_large_cancel_all_rests() {
    let (mut venue, _, account, agent) = bidding(10_000);
    let sweep = venue.entry(agent, ALL);
    let bid = Action::Place(order(account, Side::Buy, 1, 9900));
    let acknowledged = venue.send(agent, bid.clone());
    venue.commit(sweep);
    let later = venue.send(agent, bid);
    (0..4).for_each(|_| _ = venue.seal());
    assert_eq!(venue.effect(agent, acknowledged), STOPPED);
    assert_eq!((open_orders(&venue, account)[0].order.key, venue.engine.resting_orders()), (later, 1));
}

/// One venue sweeps as it likes. The other cancels each order by name first, so that it never has a dead one.
struct Pair {
    lazy: Venue,
    eager: Venue,
    /// The lazy one, restored from snapshots.
    replica: Venue,
    sent: Vec<(SenderId, Key)>,
}

impl Pair {
    fn send(&mut self, sender: SenderId, action: Action) -> Key {
        let entry = self.lazy.entry(sender, action);
        for venue in [&mut self.lazy, &mut self.replica, &mut self.eager] {
            venue.commit(entry.clone());
        }
        self.sent.push((sender, entry.key));
        entry.key
    }

    fn sweep(
        &mut self,
        sender: SenderId,
        account: Option<AccountId>,
        market: Option<MarketId>,
        is_owner: bool,
    ) {
        let accounts = (0..ACCOUNTS).map(AccountId).filter(|&it| account.is_none_or(|account| account == it));
        let mut open: Vec<_> = accounts.flat_map(|account| open_orders(&self.eager, account)).collect();
        open.retain(|open| {
            (is_owner || open.order.sender == sender) && market.is_none_or(|it| it == open.market)
        });
        for some in open.chunks(MAX_CANCELS) {
            self.eager.send(
                SenderId::OPERATOR,
                Action::CancelMany { orders: some.iter().map(|open| open.order).collect() },
            );
        }
        let key = self.send(sender, Action::CancelAll { account, market, agent: None });
        self.sent.pop();
        assert_eq!(self.lazy.effect(sender, key), Effect::Swept { orders: open.len() as u32 });
    }

    /// Says whether any dead order is left.
    fn seal(&mut self, restores: bool) -> bool {
        let (lazy, replica, eager) = (self.lazy.seal(), self.replica.seal(), self.eager.seal());
        assert!(lazy == replica && self.lazy.engine.header() == self.replica.engine.header());
        assert_eq!(fills(&lazy), fills(&eager));
        for (sender, key) in self.sent.drain(..) {
            assert_eq!(self.lazy.effect(sender, key), self.eager.effect(sender, key));
        }
        for account in (0..ACCOUNTS).map(AccountId) {
            let view = |venue: &Venue| -> Answer {
                venue.engine.query(SenderId::OPERATOR, &Query::Account { account }).unwrap()
            };
            assert_eq!(view(&self.lazy), view(&self.eager));
            assert!(open_orders(&self.lazy, account) == open_orders(&self.eager, account));
        }
        if restores {
            self.replica.engine = restored(&self.replica.engine.snapshot());
        }
        self.lazy.engine.resting_orders() > self.eager.engine.resting_orders()
    }
}

const ACCOUNTS: u32 = 3;

#[test]
fn nobody_can_tell_a_dead_order_from_one_that_has_gone() {
    let owner = |account: AccountId| SenderId(2 + account.0);
    let agents = [SenderId(2 + ACCOUNTS), SenderId(3 + ACCOUNTS)];
    let [lazy, eager, replica] = [(); 3].map(|()| {
        let mut venue = Venue::new();
        venue.list("OTHER");
        let accounts: Vec<_> = (0..ACCOUNTS).map(|_| venue.open(25_000 * DOLLAR).1).collect();
        for agent in agents.map(|_| venue.onboard()) {
            accounts.iter().for_each(|&account| _ = venue.send(owner(account), grant(account, agent, None)));
        }
        venue.seal();
        venue
    });
    let (mut pair, mut rng) =
        (Pair { lazy, eager, replica, sent: Vec::new() }, Xoshiro256PlusPlus::seed_from_u64(1));
    let (mut quotes, mut blocks_with_dead) = (Vec::new(), 0);
    for block in 0..60 {
        // Each step has a tick of its own, in which a sweep changes no priority.
        for step in 0..20 {
            [&mut pair.lazy, &mut pair.eager, &mut pair.replica].into_iter().for_each(|venue| venue.wait(2));
            let (account, market) =
                (AccountId(rng.random_range(0..ACCOUNTS)), MarketId(rng.random_range(0..2)));
            let sender = *[agents[0], agents[0], agents[1], owner(account)].choose(&mut rng).unwrap();
            let side = if rng.random() { Side::Buy } else { Side::Sell };
            let price = |ticks: i64| (10_000 + side.sign() * ticks) as u32;
            match rng.random_range(0..12) {
                _ if block % 3 == 0 && step < 18 => {
                    for ticks in (0..900).map(|n| -1 - n % 7) {
                        let quote = Order { market, ..post_only(account, side, 1, price(ticks)) };
                        quotes.push((agents[step / 16], pair.send(agents[step / 16], Action::Place(quote))));
                    }
                }
                _ if block % 3 == 1 && step == 12 => pair.sweep(agents[0], None, None, false),
                0 if block % 3 == 2 || step > 12 => {
                    let (account, market) =
                        (rng.random_bool(0.7).then_some(account), rng.random_bool(0.4).then_some(market));
                    pair.sweep(
                        sender,
                        account,
                        market,
                        account.is_some_and(|account| owner(account) == sender),
                    );
                }
                1 => _ = pair.send(owner(account), Action::Withdraw { account, amount: Money(DOLLAR) }),
                2 | 3 => {
                    let (sender, order) = quotes[quotes.len() - 1 - rng.random_range(0..10_000)];
                    pair.send(sender, Action::Cancel { order });
                }
                _ => {
                    use TimeInForce::*;
                    let time_in_force = *[GoodTillCancelled, PostOnly, FillOrKill].choose(&mut rng).unwrap();
                    let plain = order(account, side, rng.random_range(1..40), price(rng.random_range(-3..3)));
                    pair.send(
                        sender,
                        Action::Place(Order {
                            market,
                            time_in_force,
                            reduce_only: rng.random_bool(0.2),
                            ..plain
                        }),
                    );
                }
            }
        }
        blocks_with_dead += usize::from(pair.seal(block % 2 == 0));
    }
    assert!(blocks_with_dead >= 5, "only {blocks_with_dead} blocks ended with dead orders");
}

#[test]
fn a_cancel_all_stops_what_was_committed_before_it_and_no_greater_key_after_it_whatever_the_stamps() {
    for skew in [-60, 0, 60] {
        let (mut venue, owner, account, agent) = bidding(0);
        let (now, bid) = (venue.now, order(account, Side::Buy, 1, 9900));
        let entry =
            |n, order| Entry { sender: agent, key: Key::new(now + 900, n), action: Action::Place(order) };
        let cancel_all = |venue: &mut Venue, market| {
            let entry = venue.entry(owner, Action::CancelAll { account: Some(account), market, agent: None });
            venue.commit_from(GatewayId(1), now.saturating_add_signed(skew), entry);
        };
        let incomplete = Seal { complete: now - 100, ..Venue::SEAL };
        cancel_all(&mut venue, None);
        let waiting = venue.commit_from(GatewayId(0), now, entry(1, bid));
        venue.seal_on(incomplete);
        assert!(matches!(venue.engine.fate(agent, waiting), Fate::Committed { .. }));
        if skew != 0 {
            venue.engine = restored(&venue.engine.snapshot());
        }
        let queued = venue.commit_from(GatewayId(0), now, entry(2, bid));
        venue.wait(70);
        cancel_all(&mut venue, Some(MarketId(0)));
        let later = [entry(3, bid), entry(4, post_only(account, Side::Buy, 1, 9900))]
            .map(|entry| venue.commit_from(GatewayId(0), now, entry));
        venue.seal_on(incomplete);
        assert_eq!([waiting, queued].map(|key| venue.effect(agent, key)), [STOPPED; 2]);
        venue.seal();
        for key in later {
            assert!(matches!(venue.effect(agent, key), Effect::Placed { resting: Size(1), .. }));
        }
    }
}

#[test]
fn a_key_far_in_the_future_bars_no_orders() {
    let (mut venue, owner, account, _) = bidding(0);
    let action = Action::CancelAll { account: None, market: None, agent: None };
    let [far, near] = [7_200_000, 1_500].map(|lead| Key::new(venue.now + lead, 0));
    let bid = Action::Place(post_only(account, Side::Buy, 1, 9900));
    for (key, is_barred) in [(far, false), (near, true)] {
        venue.commit(Entry { sender: owner, key, action: action.clone() });
        let order = venue.send(owner, bid.clone());
        assert_eq!(venue.effect(owner, order) == STOPPED, is_barred);
    }
    assert_eq!(venue.effect(owner, far), Effect::Rejected(Rejection::KeyInFuture));
}

#[test]
fn a_grant_with_a_key_far_in_the_future_supersedes_no_later_one() {
    let (mut venue, owner, account, agent) = bidding(0);
    let far = Key::new(venue.now + 7_200_000, 0);
    venue.commit(Entry { sender: owner, key: far, action: grant(account, agent, None) });
    venue.seal();
    let later = venue.send(owner, grant(account, agent, Some(venue.now + 60_000)));
    venue.seal();
    assert_eq!(venue.effect(owner, later), Effect::Done);
    assert_eq!(venue.effect(owner, far), Effect::Rejected(Rejection::KeyInFuture));
}
