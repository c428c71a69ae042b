//! Grants' budgets: what they stop, and how far a loss can pass its limit. `docs/budgets.md` states each bound.

mod closings;

use tidewater_engine::limits::{LOSS_CHECK_STEPS, STOP_PAUSE_MS};
use tidewater_types::TimeInForce::{FillOrKill, ImmediateOrCancel, Market};
use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::balance::Transfer;
use tidewater_types::block::{Record, Removal};
use tidewater_types::grants::*;
use tidewater_types::margin::LeverageChoice;
use tidewater_types::orders::{Ladder, Supervisor};
use tidewater_types::query::{Answer, Query};
use tidewater_types::seal::Rules;
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue, fills, open_orders, order, post_only, restored};

const DEPOSIT: i128 = 100_000 * DOLLAR;
const LIMIT: i128 = 100 * DOLLAR;
const HOUR_MS: u64 = 3_600_000;
/// In millionths.
const TAKER_FEE: i128 = 500;
const SLIPPAGE: i128 = 10_000;

/// An owner, its agent, and somebody to trade with. Both marks are 100.
struct Desk {
    venue: Venue,
    owner: Trader,
    agent: SenderId,
    maker: Trader,
}

fn loss_limit() -> Budget {
    Budget { max_total_value: Some(Money(10 * DEPOSIT)), loss: Some(LossLimit::new(Money(LIMIT))) }
}

fn breaches(records: &[Record]) -> Vec<Breach> {
    records.iter().filter_map(|it| if let Record::Breach(it) = it { Some(*it.0) } else { None }).collect()
}

impl Desk {
    fn new(budget: Budget) -> Self {
        let mut venue = Venue::new();
        venue.list("B");
        let (owner, maker, agent) = (venue.open(DEPOSIT), venue.open(1000 * DEPOSIT), venue.onboard());
        venue.seal();
        let mut desk = Self { venue, owner, agent, maker };
        desk.grant(Delegation { budget, ..desk.plain() });
        desk
    }

    fn plain(&self) -> Delegation {
        Delegation::new(self.owner.1, self.agent)
    }

    fn grant(&mut self, terms: Delegation) {
        assert_eq!(self.venue.run(self.owner.0, terms.into()), Effect::Done);
    }

    fn order(&self, side: Side, lots: u32, cents: u32) -> Order {
        order(self.owner.1, side, lots, cents)
    }

    fn place(&mut self, order: Order) -> Effect {
        self.venue.run(self.agent, Action::Place(order))
    }

    fn offer(&mut self, market: MarketId, side: Side, lots: u32, cents: u32) {
        let order = Order { market, ..post_only(self.maker.1, side, lots, cents) };
        self.venue.send(self.maker.0, Action::Place(order));
    }

    fn buy(&mut self, market: MarketId, lots: u32) {
        self.venue.trade(market, (self.agent, self.owner.1), self.maker, lots);
    }

    /// The maker bids a cent under the new mark, if it `bids`.
    fn mark(&mut self, cents: u32, bids: bool) -> Vec<Record> {
        self.venue.send(self.maker.0, Action::CancelAll { account: None, market: None, agent: None });
        if bids {
            self.offer(A, Side::Buy, 1_000, cents - 1);
        }
        self.venue.move_marks(&[(B, 10_000)]);
        let prices = Action::Prices(vec![(A, Price(cents))]);
        self.venue.send(SenderId::ORACLE, prices.clone());
        let mut records = self.venue.seal();
        records.extend(self.venue.move_marks(&[(A, cents)]));
        records
    }

    fn lost(&self) -> i128 {
        DEPOSIT - self.venue.account(self.owner).equity.0
    }

    fn held(&self) -> i64 {
        self.venue.lots(self.owner, A)
    }

    fn shown(&self) -> FullGrant {
        let query = Query::Grants { account: self.owner.1, after: None };
        let Some(Answer::Grants { grants, .. }) = self.venue.engine.query(self.owner.0, &query) else {
            panic!()
        };
        grants.into_iter().find(|it| it.agent == self.agent).unwrap()
    }
}

#[test]
fn a_total_value_bounds_positions_and_orders_over_all_markets() {
    let mut desk = Desk::new(Budget { max_total_value: Some(Money(1_000 * DOLLAR)), loss: None });
    desk.buy(A, 4);
    let in_b = |order| Order { market: B, ..order };
    assert!(matches!(desk.place(in_b(desk.order(Side::Buy, 6, 9_000))), Effect::Placed { .. }));
    assert_eq!(desk.shown().total_value, Money(1_000 * DOLLAR));
    for order in [desk.order(Side::Buy, 1, 9_000), in_b(post_only(desk.owner.1, Side::Buy, 1, 9_000))] {
        assert_eq!(desk.place(order), Effect::Rejected(Rejection::TotalValue));
    }
    let bids = vec![(Price(9_000), Size(1))];
    let ladder = Ladder { account: desk.owner.1, market: A, bids, asks: vec![], cancels_only: false };
    assert_eq!(desk.venue.run(desk.agent, Action::Quote(ladder.into())), Effect::Quoted { bids: 0, asks: 0 });
    // Both sides of a market can't fill at once.
    assert!(matches!(desk.place(in_b(desk.order(Side::Sell, 6, 11_000))), Effect::Placed { .. }));

    desk.mark(10_500, true);
    assert_eq!(desk.shown().total_value, Money(1_020 * DOLLAR));
    let closing = desk.place(desk.order(Side::Sell, 4, 10_000));
    assert_eq!(closing, Effect::Placed { market: A, filled: Size(4), resting: Size(0) });
}

#[test]
fn the_owners_orders_count_towards_its_agents_total_and_are_not_bound_by_it() {
    let mut desk = Desk::new(Budget { max_total_value: Some(Money(10_000 * DOLLAR)), loss: None });
    let small = post_only(desk.owner.1, Side::Buy, 1, 9_000);
    assert!(matches!(desk.place(small), Effect::Placed { .. }));
    let large = Action::Place(Order { market: B, size: Size(200), ..small });
    assert!(matches!(desk.venue.run(desk.owner.0, large), Effect::Placed { .. }));
    assert_eq!(desk.place(small), Effect::Rejected(Rejection::TotalValue));
    desk.grant(Delegation { markets: vec![A], budget: desk.shown().budget, ..desk.plain() });
    assert!(matches!(desk.place(small), Effect::Placed { .. }));
}

#[test]
fn a_loop_of_buying_and_selling_in_one_block_stops_at_the_limit() {
    let mut desk = Desk::new(loss_limit());
    desk.offer(A, Side::Sell, 100_000, 10_005);
    desk.offer(A, Side::Buy, 100_000, 9_995);
    for side in [Side::Buy, Side::Sell].repeat(500) {
        let order = Order { time_in_force: Market, ..desk.order(side, 30, 500) };
        desk.venue.send(desk.agent, Action::Place(order));
    }
    let [breach] = breaches(&desk.venue.seal())[..] else { panic!() };
    assert_eq!((breach.agent, desk.shown().breach, desk.held()), (desk.agent, Some(breach), 0));
    // Each lot costs 0.10 to open and as much to close.
    assert!((LIMIT..LIMIT + 31 * DOLLAR / 10).contains(&desk.lost()), "{}", desk.lost());
    assert_eq!(desk.place(desk.order(Side::Buy, 1, 9_000)), Effect::Rejected(Rejection::LossLimit));
}

#[test]
fn one_order_far_from_the_mark_gives_away_no_more_than_the_limit_and_a_lot() {
    for is_maker in [false, true] {
        let mut desk = Desk::new(loss_limit());
        let mut orders = [
            (desk.maker.0, order(desk.maker.1, Side::Sell, 900, 10_900)),
            (desk.agent, desk.order(Side::Buy, 900, 10_900)),
        ];
        orders.rotate_left(is_maker.into());
        desk.venue.run(orders[0].0, Action::Place(orders[0].1));
        desk.venue.run(orders[1].0, Action::Place(orders[1].1));
        assert_eq!((desk.held(), open_orders(&desk.venue, desk.owner.1)), (12, vec![]));
        assert!((LIMIT..LIMIT + 10 * DOLLAR).contains(&desk.lost()) && desk.shown().breach.is_some());
    }
}

#[test]
fn a_position_cannot_be_given_away_by_closing_it() {
    for is_maker in [false, true] {
        let mut desk = Desk::new(loss_limit());
        desk.buy(A, 1_000);
        let gift = Order { reduce_only: true, ..desk.order(Side::Sell, 1_000, 9_100) };
        for _ in 0..3 {
            let mut orders =
                [(desk.maker.0, order(desk.maker.1, Side::Buy, 1_000, 9_100)), (desk.agent, gift)];
            orders.rotate_left(is_maker.into());
            desk.venue.send(desk.maker.0, Action::CancelAll { account: None, market: None, agent: None });
            orders.into_iter().for_each(|(sender, order)| _ = desk.venue.run(sender, Action::Place(order)));
        }
        assert!((LIMIT..LIMIT + 10 * DOLLAR).contains(&desk.lost()), "{}", desk.lost());
    }
}

#[test]
fn a_loss_limit_alone_bounds_what_closing_at_its_slippage_can_give_away() {
    for max_slippage_bps in [0, 100, 500] {
        let limit = LossLimit { max_slippage_bps, ..LossLimit::new(Money(LIMIT)) };
        let mut desk = Desk::new(Budget { max_total_value: None, loss: Some(limit) });
        for bit in (0..13).rev() {
            desk.venue.send(desk.maker.0, Action::CancelAll { account: None, market: None, agent: None });
            desk.place(post_only(desk.owner.1, Side::Buy, 1 << bit, 10_000));
            let sale = order(desk.maker.1, Side::Sell, 1 << bit, 10_000);
            desk.venue.run(desk.maker.0, Action::Place(Order { time_in_force: ImmediateOrCancel, ..sale }));
        }
        let (held, cents) = (desk.held() as u32, 10_000 - u32::from(max_slippage_bps));
        desk.offer(A, Side::Buy, held, cents);
        desk.place(Order { reduce_only: true, ..desk.order(Side::Sell, held, cents) });
        assert!(held > 0 && desk.held() == 0 && desk.lost() < 2 * LIMIT, "{held} lots lose {}", desk.lost());
    }
}

#[test]
fn a_liquidation_before_the_limit_overshoots_by_no_more_than_the_maintenance_margin() {
    let (limit, deposit) = (LossLimit::new(Money(600 * DOLLAR)), 1_020 * DOLLAR);
    let mut desk = Desk::new(Budget { loss: Some(limit), ..loss_limit() });
    desk.venue
        .run(desk.owner.0, Action::Withdraw { account: desk.owner.1, amount: Money(DEPOSIT - deposit) });
    desk.buy(A, 100);
    desk.offer(A, Side::Buy, 100, 9_000);
    desk.venue.move_marks(&[(A, 9_450)]);
    let (lost, maintenance) = (desk.shown().loss.unwrap().0, 9_450 * DOLLAR / 20);
    assert!(desk.held() == 0 && (900 * DOLLAR..limit.max_loss.0 + maintenance).contains(&lost), "{lost}");
}

#[test]
fn a_fill_or_kill_order_that_would_pass_the_limit_changes_nothing() {
    let mut desk = Desk::new(loss_limit());
    desk.offer(A, Side::Sell, 900, 10_900);
    let order = Order { time_in_force: FillOrKill, ..desk.order(Side::Buy, 900, 10_900) };
    assert_eq!((desk.place(order), desk.lost()), (Effect::Rejected(Rejection::LossLimit), 0));
}

#[test]
fn a_position_that_is_only_held_through_a_slow_slide_is_closed_within_the_bound() {
    let (mut desk, lots, step) = (Desk::new(loss_limit()), 50, 7);
    desk.buy(A, lots);
    let mut marks = (1..100).map(|steps| 10_000 - steps * step);
    let (cents, records) = marks
        .find_map(|cents| Some((cents, desk.mark(cents, true))).filter(|it| !breaches(&it.1).is_empty()))
        .unwrap();
    let worth = |cents: u32| i128::from(lots * cents) * DOLLAR / 100;
    let bound = LIMIT + worth(step) + worth(cents) * (SLIPPAGE + TAKER_FEE) / 1_000_000;
    assert!((LIMIT..=bound).contains(&desk.lost()), "{} of {bound}", desk.lost());
    let [fill] = fills(&records)[..] else { panic!() };
    assert_eq!((fill.taker.order, fill.taker.fee.0), (None, worth(cents - 1) * TAKER_FEE / 1_000_000));
    let closed = Closed { account: desk.owner.1, market: A, agent: Some(desk.agent), filled: 50, left: 0 };
    assert!(records.contains(&Record::Closed(later::Delimited(closed))) && desk.held() == 0);
}

#[test]
fn a_jump_overshoots_by_its_size_times_what_is_held() {
    let mut desk = Desk::new(loss_limit());
    desk.buy(A, 100);
    let [breach] = breaches(&desk.mark(9_200, true))[..] else { panic!() };
    assert_eq!((breach.loss, desk.held()), (Money(805 * DOLLAR), 0));
}

#[test]
fn a_loss_counts_from_the_highest_equity_of_the_last_day() {
    for (hours, is_breached) in [(24, true), (25, false)] {
        let mut desk = Desk::new(loss_limit());
        desk.buy(A, 100);
        desk.mark(10_500, false);
        desk.mark(10_440, false);
        desk.venue.send(desk.maker.0, Action::Place(order(desk.maker.1, Side::Buy, 100, 10_440)));
        desk.place(desk.order(Side::Sell, 100, 10_440));
        desk.venue.wait(hours * HOUR_MS);
        desk.mark(10_000, false);
        desk.buy(A, 100);
        desk.mark(9_960, false);
        assert!(desk.lost() < 0);
        assert_eq!(desk.shown().breach.is_some(), is_breached, "after {hours} hours");
    }
}

#[test]
fn money_that_comes_or_goes_is_neither_a_gain_nor_a_loss() {
    let mut desk = Desk::new(loss_limit());
    let ((owner, account), amount) = (desk.owner, Money(5_000 * DOLLAR));
    desk.buy(A, 100);
    let Effect::Opened { account: other } = desk.venue.run(owner, Action::AddAccount) else { panic!() };
    let admin = |it| (SenderId::OPERATOR, Action::Operate(Operation::Admin(it).into()));
    for (sender, action) in [
        (SenderId::OPERATOR, Action::Operate(Operation::Deposit { account, amount }.into())),
        (owner, Action::Withdraw { account, amount }),
        admin(Admin::Credit { account, amount, reference: "wire".into() }),
        admin(Admin::Reverse { reference: "wire".into() }),
        (owner, Action::Transfer(Transfer { from: account, to: other, amount }.into())),
        (owner, Action::Transfer(Transfer { from: other, to: account, amount }.into())),
    ] {
        assert_eq!(desk.venue.run(sender, action.clone()), Effect::Done);
        assert_eq!((desk.shown().loss, desk.shown().breach), (Some(Money(5 * DOLLAR)), None), "{action:?}");
    }
}

#[test]
fn a_frozen_agent_keeps_its_stops_and_may_close_until_the_owner_lifts_the_breach() {
    let limit = LossLimit { on_breach: OnBreach::Freeze, ..LossLimit::new(Money(LIMIT)) };
    let mut desk = Desk::new(Budget { loss: Some(limit), ..loss_limit() });
    desk.buy(A, 100);
    let exit = Order { reduce_only: true, time_in_force: Market, ..desk.order(Side::Sell, 60, 100) };
    desk.venue.run(desk.agent, Stop::new(exit, Trigger::stop(Price(9_700))).into());
    desk.venue
        .run(desk.agent, Stop::new(desk.order(Side::Buy, 5, 10_500), Trigger::stop(Price(10_400))).into());
    desk.place(desk.order(Side::Buy, 5, 9_000));

    let records = desk.mark(9_850, true);
    let removed = records.iter().filter(|it| matches!(it, Record::Removed { cause: Removal::BREACH, .. }));
    assert_eq!((removed.count(), desk.held()), (2, 100));
    desk.mark(9_700, true);
    assert_eq!(desk.held(), 40);
    desk.place(Order { size: Size(10), ..exit });
    assert_eq!(desk.held(), 30);

    // Neither a rebound, a restart nor a new grant ends it.
    desk.mark(10_900, false);
    desk.venue.engine = restored(&desk.venue.engine.snapshot());
    desk.grant(Delegation { budget: loss_limit(), ..desk.plain() });
    let (bid, lift) = (desk.order(Side::Buy, 1, 10_000), Lift { account: desk.owner.1, agent: desk.agent });
    assert_eq!(desk.place(bid), Effect::Rejected(Rejection::LossLimit));
    assert_eq!(desk.venue.run(desk.agent, lift.into()), Effect::Rejected(Rejection::NotAuthorised));
    assert_eq!(desk.venue.run(desk.owner.0, lift.into()), Effect::Done);
    assert!(matches!(desk.place(bid), Effect::Placed { .. }));
    assert_eq!((desk.shown().loss, desk.shown().breach), (Some(Money(0)), None));
}

#[test]
fn neither_a_new_grant_nor_a_lift_with_no_breach_forgets_the_days_loss() {
    let mut desk = Desk::new(loss_limit());
    desk.buy(A, 100);
    desk.grant(Delegation { budget: loss_limit(), ..desk.plain() });
    desk.venue.run(desk.owner.0, Lift { account: desk.owner.1, agent: desk.agent }.into());
    assert_eq!(desk.shown().loss, Some(Money(5 * DOLLAR)));
}

#[test]
fn closing_waits_for_a_price_within_its_slippage_and_leaves_what_others_add() {
    let mut desk = Desk::new(loss_limit());
    desk.buy(A, 100);
    desk.mark(9_800, false);
    assert_eq!((desk.held(), desk.shown().closing), (100, vec![A]));
    desk.offer(A, Side::Sell, 7, 9_800);
    desk.venue.run(desk.owner.0, Action::Place(desk.order(Side::Buy, 7, 9_800)));
    desk.venue.engine = restored(&desk.venue.engine.snapshot());
    for (cents, lots, held) in [(9_701, 500, 107), (9_702, 30, 77), (9_790, 500, 7)] {
        desk.offer(A, Side::Buy, lots, cents);
        desk.venue.wait(16 * STOP_PAUSE_MS);
        desk.venue.seal();
        assert_eq!(desk.held(), held);
    }
    assert_eq!(desk.shown().closing, []);
}

#[test]
fn agents_that_share_an_account_share_its_loss_and_only_their_own_markets_are_closed() {
    let mut desk = Desk::new(Budget::default());
    let other = desk.venue.onboard();
    desk.grant(Delegation { markets: vec![A], ..desk.plain() });
    desk.grant(Delegation { agent: other, markets: vec![B], budget: loss_limit(), ..desk.plain() });
    desk.buy(A, 100);
    desk.venue.trade(B, (other, desk.owner.1), desk.maker, 3);
    let [breach] = breaches(&desk.mark(9_800, true))[..] else { panic!() };
    desk.offer(B, Side::Buy, 3, 10_000);
    desk.venue.wait(16 * STOP_PAUSE_MS);
    desk.venue.seal();
    assert_eq!((breach.agent, desk.held(), desk.venue.lots(desk.owner, B)), (other, 100, 0));

    let seen_by = |asker, query| match desk.venue.engine.query(asker, &query) {
        Some(Answer::Grants { grants, .. }) => Vec::from_iter(grants.iter().map(|it| it.agent)),
        answer => panic!("{answer:?}"),
    };
    let all = Query::Grants { account: desk.owner.1, after: None };
    assert_eq!(seen_by(desk.owner.0, all.clone()), [desk.agent, other]);
    assert_eq!([seen_by(other, all), seen_by(other, Query::OwnGrants { after: None })], [[other]; 2]);
}

/// Three times as many accounts as have a turn in a block. Their limits differ, and each is long in one market and short in the other.
fn crowd() -> (Desk, Vec<Trader>) {
    let mut desk = Desk::new(Budget::default());
    let owners = Vec::from_iter((0..3 * LOSS_CHECK_STEPS).map(|_| desk.venue.open(DEPOSIT)));
    desk.venue.seal();
    for (place, &trader @ (owner, account)) in (0..).zip(&owners) {
        let loss = Some(LossLimit {
            on_breach: OnBreach::Freeze,
            ..LossLimit::new(Money(DOLLAR * (3_200 - place) / 20))
        });
        desk.venue.run(
            owner,
            Delegation { account, budget: Budget { loss, ..loss_limit() }, ..desk.plain() }.into(),
        );
        desk.venue.cross(A, trader, desk.maker, 10);
        desk.venue.cross(B, desk.maker, trader, 5);
    }
    desk.venue.seal();
    (desk, owners)
}

fn grant_of(venue: &Venue, (owner, account): Trader) -> FullGrant {
    let Some(Answer::Grants { mut grants, .. }) =
        venue.engine.query(owner, &Query::Grants { account, after: None })
    else {
        panic!()
    };
    grants.remove(0)
}

#[test]
fn in_a_crowd_each_limit_is_breached_in_the_block_whose_prices_reach_it() {
    let ((mut desk, owners), mut breached) = (crowd(), 0);
    for step in 1..=100 {
        desk.venue.wait(1_000);
        desk.venue.send(
            SenderId::ORACLE,
            Action::Prices(vec![(A, Price(10_000 - 4 * step)), (B, Price(10_000 + 4 * step))]),
        );
        breached += breaches(&desk.venue.seal()).len();
        for grant in owners.iter().map(|&it| grant_of(&desk.venue, it)) {
            assert_eq!(
                grant.breach.is_some(),
                grant.loss >= grant.budget.loss.map(|it| it.max_loss),
                "{step}: {grant:?}"
            );
        }
        if step % 10 == 0 {
            desk.venue.engine = restored(&desk.venue.engine.snapshot());
        }
    }
    assert!(breached > 1_000, "{breached}");
}

#[test]
fn in_a_crowd_a_breach_that_was_lifted_is_found_again() {
    let (mut desk, owners) = crowd();
    let last @ (owner, account) = owners[owners.len() - 1];
    desk.venue.trade(A, last, desk.maker, 1_000);
    for step in 1..=3 {
        desk.venue.run(owner, Lift { account, agent: desk.agent }.into());
        assert!(grant_of(&desk.venue, last).breach.is_none());
        desk.venue.send(SenderId::ORACLE, Action::Prices(vec![(A, Price(10_000 - 10 * step))]));
        let found = breaches(&desk.venue.seal()).into_iter().map(|it| it.account);
        assert_eq!(Vec::from_iter(found), [account]);
    }
}

#[test]
fn in_a_crowd_highs_are_noted_in_turn_and_a_crash_takes_several_blocks() {
    let (mut desk, owners) = crowd();
    desk.venue.move_marks(&[(A, 10_050)]);
    (0..2).for_each(|_| _ = desk.venue.seal());
    desk.venue.move_marks(&[(A, 10_000)]);
    assert!(owners.iter().all(|&it| grant_of(&desk.venue, it).loss == Some(Money(5 * DOLLAR))));

    let first = breaches(&desk.venue.move_marks(&[(A, 8_000)])).len();
    let later = (0..12).map(|_| breaches(&desk.venue.seal()).len());
    assert!((100..1_000).contains(&first), "{first}");
    assert_eq!(first + later.sum::<usize>(), owners.len());
}

#[test]
fn one_message_revokes_an_agent_and_closes_what_it_held() {
    let mut desk = Desk::new(Budget::default());
    let (supervisor, account) = (desk.venue.onboard(), desk.owner.1);
    desk.venue.run(desk.owner.0, Supervisor { account, agent: supervisor }.into());
    desk.grant(Delegation { markets: vec![A], ..desk.plain() });
    desk.buy(A, 10);
    desk.venue.trade(B, desk.owner, desk.maker, 3);
    desk.place(desk.order(Side::Buy, 5, 9_000));
    [A, B].into_iter().for_each(|market| desk.offer(market, Side::Buy, 100, 9_990));

    let dismissal = |max_slippage_bps| Dismissal { account, agent: desk.agent, max_slippage_bps }.into();
    assert_eq!(desk.venue.run(supervisor, dismissal(101)), Effect::Rejected(Rejection::GrantLimit));
    assert_eq!(desk.venue.run(supervisor, dismissal(100)), Effect::Swept { orders: 1 });
    assert_eq!(desk.venue.run(supervisor, dismissal(100)), Effect::Rejected(Rejection::NoGrant));
    assert_eq!((desk.held(), desk.venue.lots(desk.owner, B)), (0, 3));

    let closure = Action::from(Closure { account, markets: vec![], max_slippage_bps: 100 });
    assert_eq!(desk.venue.run(desk.maker.0, closure.clone()), Effect::Rejected(Rejection::NotAuthorised));
    assert_eq!((desk.venue.run(supervisor, closure), desk.venue.lots(desk.owner, B)), (Effect::Done, 0));
}

#[test]
fn only_a_grant_from_before_the_upgrade_or_one_that_says_so_sets_leverage() {
    let mut venue = Venue::under(Rules::V5);
    let ((owner, account), agent) = (venue.open(DEPOSIT), venue.onboard());
    venue.seal();
    let choose = |leverage| {
        Action::from(LeverageChoice { account, market: A, leverage: Some(leverage), isolated: true })
    };
    venue.run(owner, Delegation::new(account, agent).into());
    venue.engine.adopt(Rules::V7);
    assert_eq!(venue.run(agent, choose(2)), Effect::Done);

    venue.run(owner, Delegation::new(account, agent).into());
    assert_eq!(venue.run(agent, choose(9)), Effect::Rejected(Rejection::LeverageNotGranted));
    assert_eq!(venue.run(agent, choose(2)), Effect::Done);
    venue.run(owner, Delegation { may_set_leverage: true, ..Delegation::new(account, agent) }.into());
    assert_eq!(venue.run(agent, choose(9)), Effect::Done);
}

#[test]
fn an_account_has_room_for_so_many_loss_limits() {
    let mut desk = Desk::new(loss_limit());
    for more in 1..=MAX_LOSS_LIMITS {
        let terms = Delegation { agent: desk.venue.onboard(), budget: loss_limit(), ..desk.plain() };
        let expected =
            if more < MAX_LOSS_LIMITS { Effect::Done } else { Effect::Rejected(Rejection::OutOfRange) };
        assert_eq!(desk.venue.run(desk.owner.0, terms.into()), expected);
    }
    desk.grant(Delegation { budget: loss_limit(), ..desk.plain() });
}

#[test]
fn a_stop_that_the_limit_holds_back_tries_again() {
    let mut desk = Desk::new(loss_limit());
    let limit = LossLimit { on_breach: OnBreach::Freeze, ..LossLimit::new(Money(LIMIT)) };
    desk.grant(Delegation { budget: Budget { loss: Some(limit), ..loss_limit() }, ..desk.plain() });
    desk.buy(A, 100);
    let exit =
        Order { reduce_only: true, time_in_force: ImmediateOrCancel, ..desk.order(Side::Sell, 100, 9_000) };
    desk.venue.run(desk.agent, Stop::new(exit, Trigger::stop(Price(9_800))).into());
    desk.offer(A, Side::Buy, 100, 9_100);
    desk.venue.move_marks(&[(A, 9_800)]);
    assert_eq!(desk.held(), 100);
    desk.mark(9_800, true);
    assert_eq!(desk.held(), 0);
}
