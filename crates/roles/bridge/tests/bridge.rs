use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures_util::FutureExt;
use tidewater_bridge::{Event, REQUEST_WINDOW};
use tidewater_types::client::Request;

const PING: Request = Request::Ping { id: 1 };

#[test]
fn a_full_window_holds_back_its_own_connection_only() {
    let (bridge, mut port) = tidewater_bridge::new(|| {});
    let (noisy, quiet) = (bridge.connect().0, bridge.connect().0);
    for _ in 0..REQUEST_WINDOW {
        assert!(noisy.send(PING).now_or_never().is_some());
    }
    assert!(noisy.send(PING).now_or_never().is_none());
    assert!(quiet.send(PING).now_or_never().is_some());
    port.take(usize::MAX, |_, _| {});
    assert!(noisy.send(PING).now_or_never().is_some());
}

#[test]
fn a_run_of_events_wakes_the_gateway_once_and_ends_with_the_close() {
    let wakes = Arc::new(AtomicUsize::new(0));
    let counter = wakes.clone();
    let (bridge, mut port) = tidewater_bridge::new(move || _ = counter.fetch_add(1, Ordering::Relaxed));
    let (requests, _replies) = bridge.connect();
    requests.send(PING).now_or_never().unwrap().unwrap();
    drop(requests);
    assert_eq!(wakes.load(Ordering::Relaxed), 1);

    let mut events = Vec::new();
    assert!(!port.take(10, |_, event| events.push(event)));
    assert!(matches!(events[..], [Event::Opened(_), Event::Request(PING), Event::Closed]));
    let _next = bridge.connect();
    assert_eq!(wakes.load(Ordering::Relaxed), 2);
}
