use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, audit, restored};

#[test]
fn a_jump_takes_a_second_whichever_oracle_falls_silent_and_whatever_their_clocks_say() {
    for silent in 0..3 {
        let mut venue = Venue::new();
        let [ann, bob] = [(); 2].map(|()| venue.open(1_000 * DOLLAR));
        let oracles = [(SenderId::ORACLE, 0), (venue.add_oracle(), 900), (venue.add_oracle(), -7_000)];
        venue.seal();
        venue.trade(A, ann, bob, 1);
        venue.wait(10_000);
        for ms in (0..5_000).step_by(100) {
            venue.wait(100);
            for (_, (sender, lead_ms)) in (0..).zip(oracles).filter(|it| it.0 != silent || ms < 2_700) {
                let action = Action::Prices(vec![(A, Price(if ms < 3_000 { 10_000 } else { 9_000 }))]);
                venue.commit(Entry {
                    sender,
                    key: Key::new(venue.now.strict_add_signed(lead_ms), 0),
                    action,
                });
            }
            venue.seal();
            venue.engine = restored(&venue.engine.snapshot());
            assert_eq!(
                audit(&venue.engine).markets[0].mark == Price(9_000),
                ms >= 4_000,
                "{silent}: at {ms} ms"
            );
        }
    }
}
