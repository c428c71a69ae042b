use tidewater_types::action::Operation;
use tidewater_types::admin::{Admin, AdminQuery};
use tidewater_types::query::{Answer, Query};
use tidewater_types::*;

use crate::venue::*;

const SPELLINGS: [&str; 6] = [
    "Zoë 42\r",
    "Zoë 42",
    " Zoë \t42 ",
    "\u{feff}Zoë\u{a0}4\u{200b}2",
    "Zoe\u{308} 42",
    "Zoe\u{200d}\u{308} \u{200e} 42",
];

fn run(venue: &mut Venue, admin: Admin) -> Effect {
    venue.run(SenderId::OPERATOR, Action::Operate(Operation::Admin(admin).into()))
}

#[test]
fn references_that_look_the_same_name_one_payment() {
    let mut venue = Venue::new();
    let (_, account) = venue.open(0);
    venue.seal();
    let credit = |reference: &str| Admin::Credit { account, amount: Money(100), reference: reference.into() };
    for (place, spelling) in SPELLINGS.into_iter().enumerate() {
        let expected = if place == 0 { Effect::Done } else { Effect::Rejected(Rejection::ReferenceUsed) };
        let fund = Admin::FundInsurance { amount: Money(1), reference: format!("fund {spelling}") };
        assert_eq!([credit(spelling), fund].map(|it| run(&mut venue, it)), [expected; 2], "{spelling:?}");
        let query = Query::Admin(AdminQuery::Payment { reference: spelling.into() });
        assert!(matches!(venue.engine.query(SenderId::OPERATOR, &query), Some(Answer::Admin(_))));
    }
    assert_eq!(run(&mut venue, credit("\r")), Effect::Rejected(Rejection::OutOfRange));
    for other in ["Zoe 42", "Zoë42", "zoë 42"] {
        assert_eq!(run(&mut venue, credit(other)), Effect::Done);
    }
    assert_eq!(run(&mut venue, Admin::Reverse { reference: SPELLINGS[3].into() }), Effect::Done);
    assert_conserved(&venue.engine, 301);
}
