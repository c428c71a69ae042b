use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use crate::links::add_link;
use crate::venue::*;

#[test]
fn a_cancel_by_label_also_ends_its_companion_but_only_for_a_link() {
    let mut venue = Venue::new();
    let senders = [(venue.open(10_000 * DOLLAR), 1), (add_link(&mut venue), 2)];
    for ((sender, account), orders) in senders {
        for label in ["exit", "exit+", "exit+2", "exits"] {
            let stop = Stop::new(order(account, Side::Sell, 1, 9_500), Trigger::stop(Price(9_900)));
            assert_eq!(venue.run(sender, Stop { label: label.parse().ok(), ..stop }.into()), Effect::Done);
        }
        let cancel = Action::CancelLabelled(Box::new("exit".parse().unwrap()));
        assert_eq!(venue.run(sender, cancel), Effect::Swept { orders });
    }
}

#[test]
fn a_label_is_taken_while_its_companion_is_open_but_passes_to_a_replacement() {
    let mut venue = Venue::new();
    let (link, account) = add_link(&mut venue);
    let stop = |label: &str, replaces| -> Action {
        let stop = Stop::new(order(account, Side::Sell, 1, 9_500), Trigger::stop(Price(9_900)));
        Stop { label: label.parse().ok(), replaces, ..stop }.into()
    };
    let [first, _] = ["exit", "exit+"].map(|label| venue.send(link, stop(label, None)));
    let moved = venue.send(link, stop("exit", Some(first)));
    assert!(matches!(
        venue.run(link, Action::Cancel { order: moved }),
        Effect::Cancelled { market: Some(_), .. }
    ));
    assert_eq!(venue.run(link, stop("exit", None)), Effect::Rejected(Rejection::AlreadyExists));
}
