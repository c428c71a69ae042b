//! The link between two nodes of one process.

#[allow(dead_code)]
mod support;

use std::sync::Arc;

use support::{A, B, End, Venue, down, link, next_events, up};
use tidewater_net::{Event, News};
use tidewater_types::Epoch;
use tidewater_types::dag::Anchor;
use tidewater_types::epoch::Lineage;
use tidewater_types::machine::Command::{HangUp, Multicast, Send};
use tidewater_types::peer::{Message, ToPrimary};

fn joined(venue: &Venue) -> (End, End) {
    let (mut a, mut b) = (venue.start(A), venue.start(B));
    a.net.join(&mut b.net);
    link((&mut b, B), (&mut a, A));
    (a, b)
}

#[test]
fn messages_cross_in_order_and_without_being_copied() {
    let venue = Venue::new(false);
    let ((mut a, mut b), anchor) = (joined(&venue), Arc::new(Anchor::genesis(1)));
    b.command(Send(A, ToPrimary::Ahead(anchor.clone()).into()));
    b.command(Multicast(vec![A], Message::Ready));
    let events = next_events(2, &mut [&mut a]);
    assert_eq!((Arc::strong_count(&anchor), &events[1]), (2, &Event::Message(B, Message::Ready)));
    b.command(HangUp(A));
    assert_eq!(next_events(1, &mut [&mut a]), [down(B)]);
}

#[test]
fn nothing_crosses_from_one_epoch_to_another() {
    let venue = Venue::new(false);
    let (mut a, mut b) = joined(&venue);
    let later = Lineage { epoch: Epoch(1), begun: true, ..Lineage::default() };
    b.command(Send(A, Message::AskReady));
    a.net.set_lineage(later);
    b.command(Send(A, Message::AskReady));
    b.net.set_lineage(later);
    b.command(Send(A, Message::AskReady));
    assert_eq!(next_events(2, &mut [&mut b]), [down(A), up(A)]);
    assert!(b.net.take_news().contains(&News::Lineage(A, later)));
    b.command(Send(A, Message::Ready));
    assert_eq!(next_events(3, &mut [&mut a]), [down(B), up(B), Event::Message(B, Message::Ready)]);
}
