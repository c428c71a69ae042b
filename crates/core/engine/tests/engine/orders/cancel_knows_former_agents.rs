use tidewater_types::*;

use crate::venue::{DOLLAR, Venue, post_only, restored};

#[test]
fn an_order_is_never_said_not_to_have_run_once_its_grant_has_ended() {
    for is_revoked in [false, true] {
        let mut venue = Venue::new();
        let ((owner, account), agent) = (venue.open(100_000 * DOLLAR), venue.onboard());
        let expires = (!is_revoked).then_some(venue.now + 15_000);
        venue.run(owner, Action::Grant { account, agent, markets: Vec::new(), expires });
        venue.wait(5_000);
        let revocation = venue.entry(owner, Action::Revoke { account, agent });
        venue.wait(10_000);
        // The agent's clock is fast.
        let keys = Vec::from_iter((0..14).map(|number| Key::new(venue.now + 1_000, number)));
        for &key in &keys {
            let action = Action::Place(post_only(account, Side::Buy, 5, 9_900));
            venue.commit(Entry { sender: agent, key, action });
            assert!(matches!(venue.effect(agent, key), Effect::Placed { .. }));
        }
        if is_revoked {
            venue.commit(revocation);
        }
        for order in keys {
            venue.wait(990);
            venue.seal();
            venue.engine = restored(&venue.engine.snapshot());
            assert_eq!(venue.run(owner, Action::Cancel { order }), Effect::Rejected(Rejection::OrderGone));
        }
    }
}
