use crate::desk::A;
use crate::venue::{DOLLAR, Venue};

#[test]
fn a_deficit_of_1_takes_1() {
    let mut venue = Venue::new();
    let [ann, bob] = [11_049_999, 100_000_000].map(|dollars| venue.open(dollars * DOLLAR));
    venue.seal();
    venue.trade(A, ann, bob, 1_000_000);
    let before = venue.account(bob).equity.0;
    venue.move_marks(&[(A, 8_900)]);
    assert_eq!([ann, bob].map(|it| venue.account(it).equity.0), [0, before + 10_999_999 * DOLLAR]);
}
