//! Chosen leverage, isolated margin, tiers and reduce-only markets, in round figures: no fees, and a leverage of up to 50.

use tidewater_types::Rejection::*;
use tidewater_types::Side::{Buy, Sell};
use tidewater_types::action::Operation;
use tidewater_types::later::Delimited;
use tidewater_types::margin::{LeverageChoice, MarginMove, MarketTiers, PositionMargin, Tier};
use tidewater_types::*;

use super::deficits::{LOTS, set_up};
use super::doubt::dollars;
use crate::desk::{A, B, Trader};
use crate::venue::{DOLLAR, Venue, order, post_only};

const RICH: i128 = 1_000_000;

impl Venue {
    pub fn choose(&mut self, (sender, account): Trader, leverage: u16, isolated: bool) -> Effect {
        self.run(sender, LeverageChoice { account, market: A, leverage: Some(leverage), isolated }.into())
    }

    fn move_margin(&mut self, (sender, account): Trader, dollars: i128) -> Effect {
        self.run(sender, MarginMove { account, market: A, amount: Money(dollars * DOLLAR) }.into())
    }

    fn set_tiers(&mut self, tiers: &[(u64, u16)]) -> Effect {
        let tiers = tiers.iter().map(|&(above, max_leverage)| Tier { above, max_leverage }).collect();
        self.run(SenderId::OPERATOR, Action::Operate(Box::new(MarketTiers { market: A, tiers }.into())))
    }

    fn position(&self, trader: Trader) -> PositionMargin {
        self.engine.margin_view(trader.1).positions[0]
    }

    /// Its isolated margin, and what it may withdraw.
    fn pools(&self, trader: Trader) -> [i128; 2] {
        [self.position(trader).isolated_margin.unwrap(), self.engine.margin_view(trader.1).withdrawable]
            .map(|it| it.0 / DOLLAR)
    }

    fn rests(&mut self, trader: Trader, side: Side, lots: u32, cents: u32) -> Result<(), Rejection> {
        match self.run(trader.0, Action::Place(post_only(trader.1, side, lots, cents))) {
            Effect::Rejected(rejection) => Err(rejection),
            _ => Ok(()),
        }
    }
}

/// Ann has 5,000, and 1,000 of it behind a long of 100 lots at 100.
fn isolated_long() -> (Venue, Trader, Trader) {
    let (mut venue, [ann, bob]) = set_up(2, [5_000, RICH]);
    assert_eq!(venue.choose(ann, 10, true), Effect::Done);
    venue.trade(A, ann, bob, 100);
    assert_eq!(venue.pools(ann), [1_000, 4_000]);
    (venue, ann, bob)
}

#[test]
fn a_chosen_leverage_binds_orders_and_withdrawals_but_moves_no_liquidation_price() {
    let (mut venue, [ann, bob]) = set_up(1, [1_000, RICH]);
    assert_eq!(venue.choose(ann, 5, false), Effect::Done);
    assert_eq!(venue.rests(ann, Buy, 51, 10_000), Err(Margin));
    venue.trade(A, ann, bob, 50);
    let price = venue.position(ann).liquidation_price;
    assert_eq!(venue.engine.margin_view(ann.1).withdrawable, Money(0));
    assert_eq!(venue.choose(ann, 4, false), Effect::Rejected(Margin));
    assert_eq!(venue.choose(ann, 10, false), Effect::Done);
    assert_eq!(venue.engine.margin_view(ann.1).withdrawable, Money(500 * DOLLAR));
    assert_eq!(venue.position(ann).liquidation_price, price);
}

#[test]
fn a_bad_choice_move_or_tier_names_its_cause_and_changes_nothing() {
    let (mut venue, ann, bob) = isolated_long();
    let state = |venue: &Venue| (venue.position(ann), venue.engine.query(ann.0, &query::Query::FullMarkets));
    let before = state(&venue);
    let many = Vec::from_iter((1..=17).map(|it| (it, 40 - it as u16)));
    let tiers: [&[_]; 6] = [&[(0, 5)], &[(9, 0)], &[(9, 50)], &[(9, 5), (9, 4)], &[(9, 5), (10, 5)], &many];
    assert_eq!(tiers.map(|it| venue.set_tiers(it)), [Effect::Rejected(BadTiers); 6]);
    let effects = [
        venue.choose(ann, 0, true),
        venue.choose(ann, 51, true),
        venue.choose(ann, 10, false),
        venue.choose(ann, 9, true),
        venue.choose((bob.0, ann.1), 20, true),
        venue.move_margin(ann, 0),
        venue.move_margin(ann, 4_001),
        venue.move_margin(ann, -1),
        venue.move_margin(bob, 1),
    ];
    let causes = [
        BadLeverage,
        BadLeverage,
        MarginModeLocked,
        Margin,
        NotAuthorised,
        OutOfRange,
        Margin,
        Margin,
        NotIsolated,
    ];
    assert_eq!(effects, causes.map(Effect::Rejected));
    assert_eq!(state(&venue), before);
}

#[test]
fn an_isolated_position_loses_only_its_own_margin_however_far_the_price_jumps() {
    let (mut venue, ann, bob) = isolated_long();
    venue.trade(B, ann, bob, 10);
    venue.run(ann.0, Action::Place(Order { market: B, ..post_only(ann.1, Buy, 1, 9_900) }));
    venue.rests(ann, Buy, 100, 9_900).unwrap();
    venue.move_marks(&[(A, 5_000)]);
    assert_eq!(dollars(&venue, [ann, bob]), [4_000, RICH + 1_000]);
    assert_eq!((venue.lots(ann, A), venue.lots(ann, B), venue.account(ann).open_orders), (0, 10, 1));
}

#[test]
fn a_bankrupt_cross_pool_leaves_an_isolated_position_and_its_orders_alone() {
    let (mut venue, ann, bob) = isolated_long();
    venue.trade(B, ann, bob, 1_000);
    venue.rests(ann, Sell, 100, 11_000).unwrap();
    venue.move_marks(&[(B, 5_000)]);
    assert_eq!((venue.lots(ann, A), venue.lots(ann, B), venue.account(ann).open_orders), (100, 0, 1));
    assert_eq!(venue.pools(ann), [1_000, 0]);
}

#[test]
fn a_position_is_liquidated_just_past_the_price_that_its_margin_and_tier_give() {
    let longs = [(0, &[][..], 9_091), (1_000, &[], 8_081), (0, &[(99, 10)], 9_474)];
    let shorts = [(0, &[][..], 10_891), (1_000, &[], 11_881), (0, &[(99, 10)], 10_476)];
    for (added, tiers, cents) in longs.into_iter().chain(shorts) {
        let (mut venue, [ann, bob]) = set_up(1, [5_000, RICH]);
        venue.set_tiers(tiers);
        venue.choose(ann, 10, true);
        let (buyer, seller, side, past) =
            if cents < 10_000 { (ann, bob, Buy, cents - 1) } else { (bob, ann, Sell, cents + 1) };
        venue.trade(A, buyer, seller, 100);
        venue.move_margin(ann, added);
        assert_eq!(venue.position(ann).liquidation_price, Some(Price(cents)));
        venue.rests(bob, side, 100, past).unwrap();
        venue.move_marks(&[(A, cents)]);
        assert_eq!((venue.lots(ann, A).abs(), venue.choose(ann, 10, true)), (100, Effect::Done));
        venue.move_marks(&[(A, past)]);
        assert_eq!((venue.lots(ann, A), venue.pools(ann)[0]), (0, 0));
        assert!(venue.pools(ann)[1] > 4_000 - added);
    }
}

#[test]
fn margin_that_is_added_in_the_block_of_a_fall_comes_before_liquidation() {
    let (mut venue, ann, _) = isolated_long();
    let fall = Action::Prices(vec![(A, Price(8_500))]);
    venue.run(SenderId::ORACLE, fall.clone());
    venue.wait(1_000);
    venue.send(SenderId::ORACLE, fall);
    assert_eq!((venue.move_margin(ann, 1_000), venue.lots(ann, A)), (Effect::Done, 100));
}

#[test]
fn closing_gives_back_the_closed_lots_share_of_equity() {
    let (mut venue, ann, bob) = isolated_long();
    venue.move_marks(&[(A, 9_600)]);
    venue.rests(bob, Buy, 100, 9_600).unwrap();
    for (lots, pools) in [(25, [750, 4_150]), (75, [0, 4_600])] {
        venue.run(ann.0, Action::Place(order(ann.1, Sell, lots, 9_600)));
        assert_eq!(venue.pools(ann), pools);
    }
}

#[test]
fn a_market_order_closes_an_isolated_position_as_far_as_its_margin_pays() {
    let (mut venue, ann, bob) = isolated_long();
    venue.move_marks(&[(A, 9_200)]);
    [(60, 9_000), (40, 8_999)]
        .into_iter()
        .for_each(|(lots, cents)| venue.rests(bob, Buy, lots, cents).unwrap());
    venue.run(
        ann.0,
        Action::Place(Order { time_in_force: TimeInForce::Market, ..order(ann.1, Sell, 100, 1_000) }),
    );
    assert_eq!((venue.lots(ann, A), venue.pools(ann)), (40, [400, 4_000]));
}

#[test]
fn new_tiers_bind_orders_at_once_and_maintenance_margin_only_as_a_position_grows() {
    let (mut venue, [ann, bob]) = set_up(1, [2_020, RICH]);
    venue.trade(A, ann, bob, 100);
    assert_eq!(venue.set_tiers(&[(50, 5)]), Effect::Done);
    let margins = |venue: &Venue| {
        [venue.position(ann).initial_margin, venue.position(ann).maintenance_margin].map(|it| it.0 / DOLLAR)
    };
    assert_eq!((margins(&venue), venue.rests(ann, Buy, 2, 9_000)), ([2_000, 100], Err(Margin)));
    venue.trade(A, ann, bob, 1);
    assert_eq!(margins(&venue), [2_020, 1_010]);
    venue.trade(A, bob, ann, 51);
    assert_eq!(margins(&venue), [100, 50]);
}

#[test]
fn a_reduce_only_market_lets_positions_close_and_be_liquidated_but_not_grow() {
    let (mut venue, [ann, bob, eve]) = set_up(1, [1_000, RICH, RICH]);
    venue.trade(A, ann, bob, 100);
    venue.rests(eve, Buy, 10, 10_000).unwrap();
    venue.operate(Operation::ReduceOnly(Delimited(A)));
    for (trader, side, lots) in [(eve, Buy, 1), (ann, Buy, 1), (bob, Buy, 101)] {
        assert_eq!(venue.rests(trader, side, lots, 9_000), Err(WouldNotReduce));
    }
    venue.run(ann.0, Action::Place(order(ann.1, Sell, 10, 10_000)));
    assert_eq!((venue.lots(ann, A), venue.open_interest(A)), (90, 100));
    venue.move_marks(&[(A, 5_000)]);
    assert_eq!(venue.lots(ann, A), 0);
    venue.operate(Operation::Resume { market: A });
    assert_eq!(venue.rests(eve, Buy, 1, 5_000), Ok(()));
}

#[test]
fn an_owner_gains_nothing_by_isolating_its_losing_side() {
    for outside in [0, 1, 3] {
        let (mut venue, [long, outsider, bob]) = set_up(1, [20_000, RICH, RICH]);
        venue.operate(Operation::OpenAccount { owner: long.0, deposit: Money(20_000 * DOLLAR) });
        let short = (long.0, AccountId(3));
        venue.choose(long, 50, true);
        venue.trade(A, long, short, LOTS);
        venue.trade(A, bob, outsider, outside * LOTS);
        venue.move_marks(&[(A, 7_000)]);
        assert_eq!(dollars(&venue, [long, short]), [0, 40_000]);
    }
}

#[test]
fn a_tier_that_was_removed_under_rules_4_stops_binding_with_the_upgrade() {
    let mut venue = Venue::beside_rules_4();
    let [ann, bob] = [(); 2].map(|()| venue.open(RICH * DOLLAR));
    venue.set_tiers(&[(50, 2)]);
    venue.trade(A, ann, bob, 100);
    venue.set_tiers(&[]);
    venue.leave_rules_4();
    venue.seal();
    assert_eq!(venue.position(ann).maintenance_margin, Money(500 * DOLLAR));
}
