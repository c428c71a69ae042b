use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::*;

use crate::venue::*;

#[test]
fn a_removed_oracle_can_neither_log_in_nor_act() {
    let mut venue = Venue::new();
    let (second, third) = (venue.add_oracle(), venue.add_oracle());
    for oracle in [SenderId::ORACLE, second] {
        venue.operate(Operation::Admin(Admin::RemoveOracle(later::Delimited(oracle))));
    }
    let mint = Action::MintAgent { public_key: public_key(50), proof: Box::new([0; 64]) };
    assert_eq!(venue.run(SenderId::ORACLE, mint), Effect::Rejected(Rejection::NotAuthorised));
    let fourth = venue.add_oracle();
    let logins = [SenderId::ORACLE, second, third, fourth]
        .map(|it| venue.engine.identify(&public_key(it.0)).is_some());
    assert_eq!(logins, [false, false, true, true]);
    for oracle in [third, fourth] {
        assert_eq!(venue.run(oracle, Action::Prices(vec![(MarketId(0), Price(10_000))])), Effect::Done);
    }
}

#[test]
fn the_orders_that_it_placed_as_an_agent_end_with_it() {
    let mut venue = Venue::new();
    let ((owner, account), agent) = (venue.open(1_000 * DOLLAR), venue.add_oracle());
    venue.seal();
    venue.run(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    venue.run(agent, Action::Place(post_only(account, Side::Buy, 1, 9_900)));
    assert_eq!(venue.engine.resting_orders(), 1);
    venue.operate(Operation::Admin(Admin::RemoveOracle(later::Delimited(agent))));
    venue.seal();
    assert_eq!(venue.engine.resting_orders(), 0);
}
