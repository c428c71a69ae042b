use tidewater_types::action::Operation;

use crate::desk::{A, B};
use crate::venue::{DOLLAR, Venue};

#[test]
fn no_crowd_of_small_bankrupts_puts_a_large_deficit_on_one_winner() {
    for (market, is_halted) in [(B, true), (B, false), (A, false)] {
        let mut venue = Venue::new();
        venue.list("B");
        let [ann, bob, rich] = [(); 3].map(|()| venue.open(100_000_000 * DOLLAR));
        let large = venue.open(10_100 * DOLLAR);
        for _ in 0..130 {
            let small = venue.open(11 * DOLLAR);
            venue.trade(market, small, rich, 1);
        }
        [ann, bob].into_iter().for_each(|short| venue.trade(A, rich, short, 200_000));
        venue.trade(A, large, rich, 1_000);
        if is_halted {
            venue.operate(Operation::Halt { market });
        }
        venue.move_marks(&[(A, 8_000), (B, 8_000)]);
        assert_eq!(venue.lots(large, A), 0);
        assert!(venue.lots(ann, A).abs_diff(venue.lots(bob, A)) < 10);
    }
}
