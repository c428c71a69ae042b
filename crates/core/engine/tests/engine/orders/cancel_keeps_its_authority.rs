use tidewater_types::block::OrderRef;
use tidewater_types::orders::Supervisor;
use tidewater_types::*;

use crate::venue::{DOLLAR, Venue, order, restored};

fn delegated() -> (Venue, SenderId, AccountId, SenderId) {
    let mut venue = Venue::new();
    let ((owner, account), agent) = (venue.open(100_000 * DOLLAR), venue.onboard());
    venue.run(owner, Action::Grant { account, agent, markets: Vec::new(), expires: None });
    (venue, owner, account, agent)
}

/// Whether the agent's order is stopped after these steps, which are all at one time.
fn is_stopped_after(steps: &str) -> bool {
    let (mut venue, owner, account, agent) = delegated();
    let desk = venue.onboard();
    let late = venue.entry(agent, Action::Place(order(account, Side::Buy, 5, 9_900)));
    for step in steps.split(' ') {
        let (sender, action) = match step {
            "appoint" => (owner, Supervisor { account, agent: desk }.into()),
            "revoke" => (owner, Action::Revoke { account, agent: desk }),
            "demote" => (owner, Action::Grant { account, agent: desk, markets: Vec::new(), expires: None }),
            _ => (desk, Action::CancelMany { orders: vec![OrderRef { sender: agent, key: late.key }] }),
        };
        assert!(!matches!(venue.run(sender, action), Effect::Rejected(_)), "{step}");
    }
    venue.wait(9_000);
    venue.seal();
    venue.engine = restored(&venue.engine.snapshot());
    let key = venue.commit(late);
    venue.seal();
    venue.effect(agent, key) == Effect::Rejected(Rejection::CancelledFirst)
}

#[test]
fn a_supervisors_cancel_outlasts_its_role() {
    for steps in ["appoint cancel revoke", "appoint cancel demote", "cancel appoint cancel revoke cancel"] {
        assert!(is_stopped_after(steps), "{steps}");
    }
}

#[test]
fn a_cancel_that_was_passed_over_does_not_act_later() {
    for steps in ["appoint revoke cancel", "cancel appoint", "appoint revoke cancel appoint revoke"] {
        assert!(!is_stopped_after(steps), "{steps}");
    }
}
