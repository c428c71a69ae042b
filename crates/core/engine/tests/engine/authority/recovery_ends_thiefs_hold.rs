use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::orders::Protection;
use tidewater_types::*;

use crate::venue::*;

fn admin(venue: &mut Venue, admin: Admin) {
    venue.operate(Operation::Admin(admin));
    venue.seal();
}

fn works(venue: &Venue, agent: SenderId) -> bool {
    venue.engine.identify(&public_key(agent.0)).is_some()
}

#[test]
fn a_key_that_is_replaced_in_a_freeze_leaves_only_the_agents_that_its_accounts_show() {
    for is_stolen in [false, true] {
        let mut venue = Venue::new();
        let [(owner, account), (friend, friends)] = [(); 2].map(|()| venue.open(1_000 * DOLLAR));
        let [granted, hidden, lapsing, elsewhere] = [(); 4].map(|()| venue.mint(owner));
        let strangers = venue.mint(friend);
        for (by, account, agent, expires) in [
            (owner, account, granted, None),
            (owner, account, lapsing, Some(venue.now + 500)),
            (friend, friends, elsewhere, None),
        ] {
            assert_eq!(
                venue.run(by, Action::Grant { account, agent, markets: Default::default(), expires }),
                Effect::Done
            );
        }
        admin(&mut venue, Admin::Freeze { account, frozen: is_stolen });
        admin(&mut venue, Admin::ReplaceKey { sender: owner, public_key: public_key(100) });
        assert_eq!([hidden, elsewhere].map(|it| works(&venue, it)), [!is_stolen; 2]);
        let later = venue.mint(owner);
        venue.wait(1_000);
        admin(&mut venue, Admin::Freeze { account, frozen: false });
        assert_eq!(works(&venue, lapsing), !is_stolen);

        venue.run(owner, Action::Revoke { account, agent: granted });
        [true, false].into_iter().for_each(|frozen| admin(&mut venue, Admin::Freeze { account, frozen }));
        assert_eq!([granted, later, strangers].map(|it| works(&venue, it)), [true; 3]);
    }
}

#[test]
fn its_switch_and_protection_do_not_reach_the_new_keys_orders() {
    let mut venue = Venue::new();
    let [(owner, account), (taker, takers)] = [(); 2].map(|()| venue.open(1_000 * DOLLAR));
    venue.seal();
    venue.run(owner, Action::DeadMan { at: Some(venue.now + 500) });
    venue.run(owner, Action::Protect(Some(Protection { limit: Money(1), window_ms: 1_000 }.into())));
    admin(&mut venue, Admin::Freeze { account, frozen: true });
    admin(&mut venue, Admin::ReplaceKey { sender: owner, public_key: public_key(100) });
    admin(&mut venue, Admin::Freeze { account, frozen: false });
    venue.run(owner, Action::Place(order(account, Side::Buy, 2, 10_000)));
    venue.run(taker, Action::Place(order(takers, Side::Sell, 1, 10_000)));
    venue.wait(1_000);
    venue.seal();
    assert_eq!(open_orders(&venue, account).len(), 1);
}
