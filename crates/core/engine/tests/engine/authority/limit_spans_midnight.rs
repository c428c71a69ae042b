use tidewater_types::action::Operation;
use tidewater_types::operators::{OperatorKey, Role};
use tidewater_types::*;

use crate::venue::*;

const HOUR: u64 = 3_600_000;
const DAY: u64 = 24 * HOUR;

#[test]
fn no_24_hours_hold_more_than_a_keys_limit() {
    let (mut venue, ann) = (Venue::new(), SenderId(operators::NUMBERS.start));
    let (_, account) = venue.open(0);
    let (name, public_key) = ("ann".parse().unwrap(), public_key(100));
    venue.operate(OperatorKey { name, public_key, roles: vec![Role::Money], daily_limit: Money(100) }.into());
    venue.seal();
    venue.wait(DAY - venue.now % DAY - 1_000);
    for (after_ms, amount, runs) in [
        (0, 60, true),
        (2_000, 41, false),
        (2 * HOUR, 40, true),
        (21 * HOUR, 1, false),
        (2 * HOUR, 61, false),
        (0, 60, true),
        (2 * HOUR, 40, true),
    ] {
        venue.wait(after_ms);
        let deposit = Operation::Deposit { account, amount: Money(amount) };
        let expected = if runs { Effect::Done } else { Effect::Rejected(Rejection::AwaitsApproval) };
        assert_eq!(venue.run(ann, Action::Operate(deposit.into())), expected, "{amount} after {after_ms} ms");
    }
}
