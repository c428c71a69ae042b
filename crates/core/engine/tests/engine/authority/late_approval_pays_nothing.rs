use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::operators::{OperatorKey, Proposal, Role};
use tidewater_types::*;

use crate::venue::*;

#[test]
fn an_approval_on_its_way_pays_nothing_once_its_proposal_has_ended() {
    let deposit = Operation::Deposit { account: AccountId(0), amount: Money(5_000) };
    let (id, pay) = (Proposal::id_of(&deposit), Action::Operate(deposit.clone().into()));
    let [clerk, ann, bob] = [0, 1, 2].map(|number| SenderId(operators::NUMBERS.start + number));
    for (end, paid) in [
        (Some((ann, deposit)), 5_000),
        (Some((ann, Operation::Admin(Admin::DropProposal(later::Delimited(id))))), 0),
        (Some((SenderId::OPERATOR, Operation::Admin(Admin::RemoveOperatorKey(later::Delimited(clerk))))), 0),
        (None, 0),
    ] {
        for approver in [bob, SenderId::OPERATOR] {
            let mut venue = Venue::new();
            venue.open(0);
            for (number, limit) in [(0, 0), (1, 10_000), (2, 10_000)] {
                let (name, public_key) = (format!("key {number}").parse().unwrap(), public_key(100 + number));
                venue.operate(
                    OperatorKey { name, public_key, roles: vec![Role::Money], daily_limit: Money(limit) }
                        .into(),
                );
            }
            venue.seal();
            assert_eq!(venue.run(clerk, pay.clone()), Effect::Rejected(Rejection::AwaitsApproval));
            venue.wait(if end.is_some() { 1_000 } else { 86_399_000 });
            let approval = venue.entry(approver, pay.clone());
            venue.wait(2_000);
            if let Some((sender, operation)) = end.clone() {
                assert_eq!(venue.run(sender, Action::Operate(operation.into())), Effect::Done);
            }
            venue.wait(7_000);
            venue.seal();
            venue.engine = restored(&venue.engine.snapshot());
            let key = venue.commit(approval);
            venue.seal();
            assert_eq!(venue.effect(approver, key), Effect::Rejected(Rejection::UnknownProposal));
            assert_conserved(&venue.engine, paid);
            assert_eq!(
                venue.run(approver, pay.clone()),
                Effect::Done,
                "a later key makes a payment of its own"
            );
        }
    }
}
