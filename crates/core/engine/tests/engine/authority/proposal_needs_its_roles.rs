use tidewater_types::action::Operation;
use tidewater_types::operators::{OperatorKey, Role};
use tidewater_types::*;

use crate::venue::*;

#[test]
fn a_key_that_loses_a_role_loses_just_the_proposals_that_need_it() {
    let mut venue = Venue::new();
    let (owner, account) = venue.open(0);
    let set = |venue: &mut Venue, number: u32, roles: &[Role]| {
        let (name, public_key) = (format!("key {number}").parse().unwrap(), public_key(100 + number));
        venue.operate(OperatorKey { name, public_key, roles: roles.into(), daily_limit: Money(0) }.into());
        venue.seal();
        SenderId(operators::NUMBERS.start + number)
    };
    let [ann, bob] = [0, 1].map(|number| set(&mut venue, number, &[Role::Customers, Role::Money]));
    let payments = [
        Operation::OpenAccount { owner, deposit: Money(5) },
        Operation::Deposit { account, amount: Money(5) },
    ];
    let send = |venue: &mut Venue, by| payments.clone().map(|it| venue.run(by, Action::Operate(it.into())));
    let waits = Effect::Rejected(Rejection::AwaitsApproval);
    assert_eq!(send(&mut venue, ann), [waits; 2]);
    set(&mut venue, 0, &[Role::Money]);
    assert_eq!(send(&mut venue, bob), [waits, Effect::Done]);
}
