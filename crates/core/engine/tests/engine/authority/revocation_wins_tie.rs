use tidewater_types::orders::Supervisor;
use tidewater_types::*;

use crate::venue::*;

#[test]
fn a_grant_with_the_key_of_a_supervisor_s_revocation_is_not_made_after_it() {
    let mut venue = Venue::new();
    let ((owner, account), [supervisor, agent]) = (venue.open(0), [(); 2].map(|()| venue.onboard()));
    venue.seal();
    venue.run(owner, Supervisor { account, agent: supervisor }.into());
    let grant = Action::Grant { account, agent, markets: Vec::new(), expires: None };
    let key = venue.send(owner, grant.clone());
    venue.commit(Entry { sender: supervisor, key, action: Action::Revoke { account, agent } });
    venue.seal();
    assert_eq!(venue.effect(owner, key), Effect::Rejected(Rejection::Superseded));
    // The very next key is later.
    venue.commit(Entry {
        sender: supervisor,
        key: Key::new(venue.now, 99),
        action: Action::Revoke { account, agent },
    });
    let next = venue.commit(Entry { sender: owner, key: Key::new(venue.now, 100), action: grant });
    venue.seal();
    assert_eq!(venue.effect(owner, next), Effect::Done);
}
