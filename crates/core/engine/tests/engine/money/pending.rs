//! While a price is pending, nobody can leave its loss in one account and its gain in another.

use tidewater_types::Side::{Buy, Sell};
use tidewater_types::TimeInForce::*;
use tidewater_types::balance::Transfer;
use tidewater_types::*;

use super::deficits::{LOTS, fund_pays, place, set_up};
use super::doubt::dollars;
use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue, order, post_only};

const CALM: MarketId = MarketId(2);

struct Hedge {
    venue: Venue,
    hal: Trader,
    friend: Trader,
    outsider: Trader,
}

impl Hedge {
    /// Hal is long `A` against the outsider and short `B`, at full leverage.
    fn new() -> Self {
        let (mut venue, [hal, friend, outsider, rich]) = set_up(3, [40_000, 500_000, 500_000, 500_000]);
        venue.trade(A, hal, outsider, LOTS);
        venue.trade(B, rich, hal, LOTS);
        Self { venue, hal, friend, outsider }
    }

    /// `A` falls 5%, which bankrupts Hal, half a second before the oracle first gives these prices. The friend has the only ask.
    fn with_a_leg_down_and_pending([a, b]: [u32; 2]) -> Self {
        let mut hedge = Self::new();
        hedge.friend_sells(10_000);
        hedge.venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(9_500))]));
        for _ in 0..2 {
            hedge.venue.wait(500);
            hedge.venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(a)), (B, Price(b))]));
        }
        hedge
    }

    fn announce(&mut self, cents: u32) {
        self.venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents)), (B, Price(cents))]));
        assert_eq!(self.venue.risk(B).pending_price, Some(Price(cents)));
    }

    fn buy_back(&mut self, lots: u32, cents: u32, time_in_force: TimeInForce, reduce_only: bool) -> Effect {
        let order = Order { market: B, time_in_force, reduce_only, ..order(self.hal.1, Buy, lots, cents) };
        self.venue.run(self.hal.0, Action::Place(order))
    }

    fn friend_sells(&mut self, cents: u32) {
        place(&mut self.venue, self.friend, B, Sell, LOTS, cents);
    }

    /// What the outsider and the fund give up when the price acts.
    fn others_bear(mut self, cents: u32) -> i128 {
        self.venue.move_marks(&[(A, cents), (B, cents)]);
        let due = 500_000 + i128::from((10_000 - cents) * LOTS / 100);
        fund_pays(&mut self.venue).max(0) / DOLLAR + due - dollars(&self.venue, [self.outsider])[0]
    }
}

#[test]
fn a_hedger_cannot_hand_its_winning_leg_to_a_friend_by_any_take() {
    for kind in [GoodTillCancelled, ImmediateOrCancel, FillOrKill, Market] {
        for (reduce_only, pieces) in [(false, 1), (true, 1), (true, 100)] {
            let mut hedge = Hedge::new();
            hedge.friend_sells(10_000);
            hedge.announce(7_000);
            let limit = if kind == Market { 0 } else { 10_000 };
            (0..pieces).for_each(|_| _ = hedge.buy_back(LOTS / pieces, limit, kind, reduce_only));
            assert_eq!(hedge.others_bear(7_000), 0, "{kind:?} in {pieces}");
        }
    }
}

#[test]
fn nor_by_orders_that_rested_before_the_price_came() {
    for (reduce_only, pieces) in [(false, 1), (true, 1), (true, 100)] {
        let mut hedge = Hedge::new();
        (0..pieces).for_each(|_| _ = hedge.buy_back(LOTS / pieces, 10_000, PostOnly, reduce_only));
        assert_eq!(hedge.venue.account(hedge.hal).open_orders, pieces);
        hedge.announce(7_000);
        hedge.friend_sells(10_000);
        assert_eq!(hedge.others_bear(7_000), 0, "in {pieces}");
    }
}

#[test]
fn nor_by_its_own_liquidation() {
    let mut hedge = Hedge::new();
    hedge.venue.move_marks(&[(A, 9_750)]);
    let view = hedge.venue.account(hedge.hal);
    assert!(view.equity < view.maintenance_margin);
    hedge.announce(7_000);
    hedge.friend_sells(10_000);
    assert_eq!(hedge.others_bear(7_000), 0);
}

/// Hal is bankrupt only while the marks follow the first step.
#[test]
fn a_hedger_that_is_bankrupt_only_at_the_lagging_marks_hands_over_no_leg() {
    let mut hedge = Hedge::with_a_leg_down_and_pending([7_000, 7_000]);
    hedge.venue.move_marks(&[(A, 7_000), (B, 7_000)]);
    assert_eq!(dollars(&hedge.venue, [hedge.hal, hedge.friend]), [40_000, 500_000]);
    assert_eq!(hedge.others_bear(7_000), 0);
}

#[test]
fn if_those_prices_were_wrong_it_ends_as_if_they_had_never_come() {
    let mut hedge = Hedge::with_a_leg_down_and_pending([7_000, 7_000]);
    assert_eq!(hedge.venue.lots(hedge.hal, A), i64::from(LOTS));
    hedge.venue.move_marks(&[(A, 9_500), (B, 10_000)]);
    assert_eq!([A, B].map(|market| hedge.venue.lots(hedge.hal, market)), [0, 0]);
    assert_eq!(hedge.others_bear(9_500), 10_000);
}

#[test]
fn nor_does_it_wait_for_an_oracle_that_has_fallen_silent() {
    let mut hedge = Hedge::with_a_leg_down_and_pending([7_000, 7_000]);
    hedge.venue.wait(2_000);
    hedge.venue.seal();
    assert_eq!(hedge.venue.risk(B).pending_price, Some(Price(7_000)));
    assert_eq!([A, B].map(|market| hedge.venue.lots(hedge.hal, market)), [0, 0]);
}

#[test]
fn one_that_is_bankrupt_at_both_pays_with_its_winning_leg() {
    for (a, b) in [(6_599, 7_000), (5_000, 7_000), (7_000, 9_000)] {
        let mut hedge = Hedge::with_a_leg_down_and_pending([a, b]);
        hedge.venue.move_marks(&[(A, a), (B, b)]);
        let won = i128::from((10_000 - b) * LOTS / 100);
        assert_eq!(dollars(&hedge.venue, [hedge.hal, hedge.friend]), [0, 500_000]);
        assert_eq!(dollars(&hedge.venue, [hedge.outsider]), [540_000 + won]);
    }
}

#[test]
fn what_it_gains_by_closing_at_the_pending_price_cannot_leave_or_be_lost_elsewhere() {
    let mut hedge = Hedge::new();
    let Hedge { hal, friend, .. } = hedge;
    hedge.venue.run(hal.0, Action::AddAccount);
    hedge.announce(9_200);
    hedge.friend_sells(9_200);
    hedge.buy_back(LOTS, 9_200, ImmediateOrCancel, true);
    assert_eq!((hedge.venue.lots(hal, B), dollars(&hedge.venue, [hal])), (0, [120_000]));
    let amount = Money(20_001 * DOLLAR);
    let transfer = Action::Transfer(Transfer { from: hal.1, to: AccountId(4), amount }.into());
    for action in [transfer, Action::Withdraw { account: hal.1, amount }] {
        assert_eq!(hedge.venue.run(hal.0, action), Effect::Rejected(Rejection::Margin));
    }
    place(&mut hedge.venue, friend, CALM, Sell, LOTS, 10_900);
    assert_eq!(place(&mut hedge.venue, hal, CALM, Buy, LOTS, 10_900), Effect::Rejected(Rejection::Margin));
    assert_eq!(hedge.others_bear(9_200), 0);
}

#[test]
fn an_account_that_a_pending_price_dooms_cannot_give_away_what_it_has_left() {
    let (mut venue, [ann, friend, outsider]) = set_up(2, [40_000, 500_000, 500_000]);
    venue.trade(A, ann, outsider, LOTS);
    venue.trade(B, ann, friend, LOTS);
    venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(7_000))]));
    place(&mut venue, friend, B, Buy, LOTS, 9_800);
    assert_eq!(place(&mut venue, ann, B, Sell, LOTS, 9_800), Effect::Rejected(Rejection::Margin));
}

#[test]
fn one_position_can_be_closed_at_the_mark_whichever_way_a_price_is_pending() {
    for cents in [5_000, 9_900, 10_100, 20_000] {
        let (mut venue, [ann, bob]) = set_up(1, [20_000, 5_000_000]);
        venue.trade(A, ann, bob, LOTS);
        venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents))]));
        for left in [6_000, 2_000] {
            place(&mut venue, bob, A, Buy, 4_000, 9_990);
            place(&mut venue, ann, A, Sell, 4_000, 9_990);
            assert_eq!(venue.lots(ann, A), left, "at {cents}");
        }
    }
}

/// Ann is bankrupt below 90 and so at both prices, and a bid stands above that.
#[test]
fn one_wrong_price_after_a_fall_closes_no_winner_past_a_bid() {
    let mut venue = Venue::new();
    let [ann, winner, maker] = [1_010, 100_000, 100_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    venue.trade(A, ann, winner, 100);
    venue.run(maker.0, Action::Place(post_only(maker.1, Buy, 100, 9_100)));
    for prices in [&[8_000][..], &[8_000, 8_600], &[8_000]] {
        venue.wait(if prices.len() == 2 { 1_100 } else { 50 });
        for &cents in prices {
            venue.send(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents))]));
        }
        venue.seal();
    }
    assert_eq!([ann, winner, maker].map(|it| venue.lots(it, A)), [0, -100, 100]);
}
