use tidewater_types::action::Operation;
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, restored};

#[test]
fn an_owner_s_hedge_bears_its_deficit_in_any_of_its_accounts() {
    for is_restored in [false, true] {
        let mut venue = Venue::new();
        let [cat, dan, ann] = [100_000, 100_000, 10_050].map(|dollars| venue.open(dollars * DOLLAR));
        let opening = Operation::OpenAccount { owner: ann.0, deposit: Money(20_000 * DOLLAR) };
        (3..200).for_each(|_| venue.operate(opening.clone()));
        venue.seal();
        let own = |account| (ann.0, AccountId(account));
        venue.trade(A, ann, own(150), 1_000);
        let hedges = [(101, 100), (102, 400), (199, 500)];
        hedges.into_iter().for_each(|(account, lots)| venue.trade(A, own(150), own(account), lots));
        venue.trade(A, cat, dan, 1_000);
        if is_restored {
            venue.engine = restored(&venue.engine.snapshot());
        }
        venue.move_marks(&[(A, 7_000)]);
        assert_eq!([ann, own(199), dan].map(|it| venue.lots(it, A)), [0, 0, -1_000]);
    }
}
