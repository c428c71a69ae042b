//! Closings that overlap or outlive their cause, and resting orders that a total value did not foresee.

use super::*;

impl Desk {
    /// It is long 100, and breached while nobody bids.
    fn breached() -> Self {
        let mut desk = Self::new(loss_limit());
        desk.buy(A, 100);
        desk.mark(9_800, false);
        assert_eq!((desk.held(), desk.shown().closing), (100, vec![A]));
        desk
    }

    fn by_owner(&mut self, action: impl Into<Action>) {
        let effect = self.venue.run(self.owner.0, action.into());
        assert!(!matches!(effect, Effect::Rejected(_)), "{effect:?}");
    }

    fn closure(&self, max_slippage_bps: u16) -> Closure {
        Closure { account: self.owner.1, markets: Vec::new(), max_slippage_bps }
    }

    fn lift(&mut self) {
        self.by_owner(Lift { account: self.owner.1, agent: self.agent });
    }

    /// What is held once every closing has had a try at a bid of this price.
    fn held_after_bid(&mut self, cents: u32) -> i64 {
        self.venue.engine = restored(&self.venue.engine.snapshot());
        self.offer(A, Side::Buy, 1_000, cents);
        self.venue.wait(16 * STOP_PAUSE_MS);
        self.venue.seal();
        self.held()
    }
}

#[test]
fn lifting_one_agents_breach_leaves_anothers_closing() {
    let mut desk = Desk::new(loss_limit());
    let second = desk.venue.onboard();
    desk.venue.seal();
    desk.grant(Delegation { budget: loss_limit(), ..Delegation::new(desk.owner.1, second) });
    desk.buy(A, 100);
    desk.mark(9_800, false);
    desk.by_owner(Lift { account: desk.owner.1, agent: second });
    assert_eq!((desk.shown().closing, desk.held_after_bid(9_800)), (vec![A], 0));
}

#[test]
fn a_breach_neither_narrows_the_owners_close_nor_takes_it_along_when_lifted() {
    for is_lifted in [false, true] {
        let mut desk = Desk::new(loss_limit());
        desk.buy(A, 100);
        desk.by_owner(desk.closure(500));
        desk.mark(9_800, false);
        if is_lifted {
            desk.lift();
        }
        assert_eq!(desk.held_after_bid(9_500), 0);
    }
}

#[test]
fn only_the_owner_narrows_a_close() {
    for (is_owner, held) in [(false, 0), (true, 100)] {
        let mut desk = Desk::breached();
        let supervisor = desk.venue.onboard();
        desk.venue.seal();
        desk.by_owner(Supervisor { account: desk.owner.1, agent: supervisor });
        desk.by_owner(desk.closure(500));
        let sender = if is_owner { desk.owner.0 } else { supervisor };
        assert_eq!(desk.venue.run(sender, desk.closure(100).into()), Effect::Done);
        assert_eq!(desk.held_after_bid(9_500), held);
    }
}

#[test]
fn two_closings_of_one_position_leave_what_was_added_after_both() {
    let mut desk = Desk::breached();
    desk.by_owner(desk.closure(100));
    desk.offer(A, Side::Sell, 7, 9_800);
    desk.by_owner(Action::Place(desk.order(Side::Buy, 7, 9_800)));
    assert_eq!(desk.held_after_bid(9_800), 7);
}

#[test]
fn a_closing_ends_with_its_position() {
    let mut desk = Desk::breached();
    for (side, cents) in [(Side::Sell, 9_600), (Side::Buy, 9_800)] {
        desk.offer(A, side.opposite(), 100, cents);
        desk.by_owner(Action::Place(desk.order(side, 100, cents)));
    }
    assert_eq!(desk.held_after_bid(9_800), 100);
}

#[test]
fn a_closing_follows_a_new_grant() {
    for (on_breach, cents, held) in [(OnBreach::Close, 9_500, 0), (OnBreach::Freeze, 9_800, 100)] {
        let mut desk = Desk::breached();
        let loss = Some(LossLimit { on_breach, max_slippage_bps: 500, ..LossLimit::new(Money(LIMIT)) });
        desk.grant(Delegation { budget: Budget { loss, ..loss_limit() }, ..desk.plain() });
        assert_eq!(desk.held_after_bid(cents), held);
    }
}

#[test]
fn a_lift_stops_a_closing_whose_breach_a_revocation_has_ended() {
    let mut desk = Desk::breached();
    desk.by_owner(Action::Revoke { account: desk.owner.1, agent: desk.agent });
    desk.grant(Delegation { budget: loss_limit(), ..desk.plain() });
    desk.lift();
    assert_eq!(desk.held_after_bid(9_800), 100);
}

#[test]
fn a_retired_keys_loss_limit_closes_nothing() {
    let mut desk = Desk::new(Budget::default());
    desk.agent = desk.venue.mint(desk.owner.0);
    desk.venue.seal();
    desk.grant(Delegation { budget: loss_limit(), ..desk.plain() });
    desk.by_owner(Action::RetireKey { agent: desk.agent });
    desk.venue.trade(A, desk.owner, desk.maker, 100);
    assert_eq!((breaches(&desk.mark(9_800, true)), desk.held()), (vec![], 100));
    // Nor does a renewal of its grant bring the limit back.
    desk.grant(Delegation { budget: loss_limit(), ..desk.plain() });
    assert_eq!((breaches(&desk.mark(9_600, true)), desk.held()), (vec![], 100));
}

#[test]
fn one_owners_repeated_closes_do_not_put_off_anothers() {
    let mut desk = Desk::new(Budget::default());
    (2..1_000).for_each(|number| desk.venue.list(&format!("M{number}")));
    let other = desk.venue.open(DEPOSIT);
    desk.venue.seal();
    (1..1_000).for_each(|market| desk.venue.trade(MarketId(market), desk.owner, desk.maker, 1));
    desk.venue.trade(A, other, desk.maker, 10);
    desk.offer(A, Side::Buy, 10, 10_000);
    desk.venue.send(desk.owner.0, desk.closure(100).into());
    desk.venue.send(other.0, Closure { account: other.1, ..desk.closure(100) }.into());
    desk.venue.seal();
    assert_eq!(desk.venue.lots(other, A), 0);
}

#[test]
fn an_order_that_was_set_against_a_position_opens_no_more_than_the_total_once_that_is_closed() {
    let mut desk = Desk::new(Budget { max_total_value: Some(Money(10_000 * DOLLAR)), loss: None });
    desk.buy(A, 100);
    assert!(matches!(desk.place(desk.order(Side::Sell, 200, 10_100)), Effect::Placed { .. }));
    desk.by_owner(desk.closure(100));
    assert_eq!(desk.held_after_bid(10_000), 0);
    desk.venue.run(desk.maker.0, Action::Place(order(desk.maker.1, Side::Buy, 200, 10_100)));
    assert_eq!((desk.held(), open_orders(&desk.venue, desk.owner.1)), (-100, vec![]));
}

#[test]
fn an_order_from_before_a_total_is_held_to_it_with_the_other_markets_positions() {
    let mut desk = Desk::new(Budget::default());
    desk.buy(B, 20);
    assert!(matches!(desk.place(desk.order(Side::Buy, 4_000, 10_000)), Effect::Placed { .. }));
    let budget = Budget { max_total_value: Some(Money(5_000 * DOLLAR)), loss: None };
    desk.grant(Delegation { budget, ..desk.plain() });
    desk.venue.run(desk.maker.0, Action::Place(order(desk.maker.1, Side::Sell, 4_000, 10_000)));
    assert_eq!((desk.held(), open_orders(&desk.venue, desk.owner.1)), (30, vec![]));
}

#[test]
fn a_grant_that_goes_from_freeze_to_close_begins_the_closing() {
    let mut desk = Desk::breached();
    for on_breach in [OnBreach::Freeze, OnBreach::Close] {
        let loss = Some(LossLimit { on_breach, ..LossLimit::new(Money(LIMIT)) });
        desk.grant(Delegation { budget: Budget { loss, ..loss_limit() }, ..desk.plain() });
    }
    assert_eq!(desk.held_after_bid(9_800), 0);
}

#[test]
fn a_supervisors_close_does_not_get_the_owners_slippage() {
    let mut desk = Desk::new(Budget::default());
    let supervisor = desk.venue.onboard();
    desk.venue.seal();
    desk.by_owner(Supervisor { account: desk.owner.1, agent: supervisor });
    desk.buy(A, 1);
    desk.by_owner(desk.closure(900));
    desk.buy(A, 100);
    assert_eq!(desk.venue.run(supervisor, desk.closure(100).into()), Effect::Done);
    assert_eq!(desk.held_after_bid(9_200), 100);
}
