use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::*;

use crate::venue::*;

#[test]
fn only_a_payment_that_stands_is_answered_as_a_repeat() {
    let mut venue = Venue::new();
    let [(_, first), (owner, second)] = [(); 2].map(|()| venue.open(0));
    venue.seal();
    let credit = |account, amount, reference: &str| Admin::Credit {
        account,
        amount: Money(amount),
        reference: reference.into(),
    };
    let open = |deposit| Admin::OpenAccount { owner, deposit: Money(deposit), reference: "b".into() };
    let fund = Admin::FundInsurance { amount: Money(9), reference: "c".into() };
    for (admin, expected) in [
        (credit(first, 100, "a"), "Done"),
        (credit(first, 100, "a"), "ReferenceUsed"),
        (credit(second, 100, "a"), "ReferenceTaken"),
        (credit(first, 101, "a"), "ReferenceTaken"),
        (Admin::Reverse { reference: "a".into() }, "Done"),
        (credit(first, 100, "a"), "ReferenceTaken"),
        (open(0), "Opened"),
        (open(0), "ReferenceUsed"),
        (open(7), "ReferenceTaken"),
        (credit(AccountId(2), 7, "b"), "ReferenceTaken"),
        (fund.clone(), "Done"),
        (fund, "ReferenceUsed"),
        (Admin::PayFees { amount: Money(9), to_insurance: true, reference: "c".into() }, "ReferenceTaken"),
    ] {
        let effect = venue.run(SenderId::OPERATOR, Action::Operate(Operation::Admin(admin.clone()).into()));
        assert!(format!("{effect:?}").contains(expected), "{admin:?} got {effect:?}");
    }
}
