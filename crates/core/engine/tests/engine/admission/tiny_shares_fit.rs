use tidewater_types::action::Operation;
use tidewater_types::attempt::Attempt;
use tidewater_types::batch::Routed;
use tidewater_types::stamp::Stamp;
use tidewater_types::*;

use crate::venue::Venue;

#[test]
fn shares_of_under_one_a_second_keep_to_the_capacity() {
    let mut venue = Venue::new();
    let holders = Vec::from_iter((0..80).map(|_| venue.onboard()));
    venue.operate(Operation::SetCapacity { per_second: 60 });
    let ran = Vec::from_iter((0..100).map(|_| {
        venue.seal();
        venue.wait(100);
        let runs = |&&sender: &&SenderId| {
            let entry = venue.entry(sender, Action::Cancel { order: Key::default() });
            let routed = Routed::new(GatewayId(0), Stamp::at(venue.now), entry);
            venue.engine.apply(&[Routed { attempt: Some(Attempt::default()), ..routed }], &mut |_, _| {});
            venue.engine.take_refusals().count() == 0
        };
        holders.iter().filter(runs).count()
    }));
    venue.seal();
    let windows = Vec::from_iter(ran[30..].windows(20).map(|it| it.iter().sum::<usize>()));
    assert!(windows.iter().all(|ran| (108..=132).contains(ran)), "{windows:?} ran, of a capacity of 120");
}
