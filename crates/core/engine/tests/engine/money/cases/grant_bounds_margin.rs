use tidewater_types::margin::{LeverageChoice, MarginMove};
use tidewater_types::orders::{LimitedGrant, Limits};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue};

#[test]
fn an_agent_moves_margin_only_within_its_limits() {
    let mut venue = Venue::new();
    let ([ann, bob], agent) = ([(); 2].map(|()| venue.open(100_000 * DOLLAR)), venue.onboard());
    venue.seal();
    let [max_order_value, max_position_value] = [150, 200].map(|dollars| Some(Money(dollars * DOLLAR)));
    let limits = Limits { max_order_value, max_position_value, max_distance_bps: None };
    let grant = LimitedGrant { account: ann.1, agent, markets: vec![A], expires: None, limits };
    venue.run(ann.0, Action::GrantWithin(grant.into()));
    venue.run(ann.0, LeverageChoice { account: ann.1, market: A, leverage: None, isolated: true }.into());
    venue.trade(A, ann, bob, 1);
    let (done, refused) = (Effect::Done, Effect::Rejected(Rejection::GrantLimit));
    for (sender, dollars, effect) in [
        (agent, 95_000, refused),
        (agent, 151, refused),
        (agent, 150, done),
        (agent, 41, refused),
        (agent, 40, done),
        (agent, -40, done),
        (ann.0, 1_000, done),
        (agent, -40, refused),
    ] {
        let moving = MarginMove { account: ann.1, market: A, amount: Money(dollars * DOLLAR) };
        assert_eq!(venue.run(sender, moving.into()), effect, "{dollars}");
    }
}
