use tidewater_types::{Action, Entry, HolderId, Key};

use super::*;

const ALICE: SenderId = SenderId(2);
const BOB: SenderId = SenderId(3);
const START_MS: u64 = 1_000_000;

/// With a one-way delay of 100 ms, its horizon is 114 ms.
fn delayed_retries(round_trip_us: Micros) -> DelayedRetries {
    let round_trips_us = vec![vec![0, round_trip_us], vec![round_trip_us, 0]];
    let layout = Layout { shards: 1, regions: [0, 0, 0, 0, 1, 1, 1], round_trips_us, pace_us: 2_000 };
    DelayedRetries::new(&layout, ReplicaId(0))
}

/// Offers a key of `age_ms`, whose print is the time. Says whether it waits.
fn offer(delayed_retries: &mut DelayedRetries, now_ms: u64, sender: SenderId, age_ms: u64) -> bool {
    let key = Key::new(START_MS + now_ms - age_ms, 0);
    let entry = Entry { sender, key, action: Action::DeadMan { at: None } };
    let copy = Submission {
        ticket: now_ms,
        holder: HolderId(sender.0),
        serial: 0,
        insist: false,
        is_repeat: false,
        is_trial: false,
        age_us: 0,
        unread_us: 0,
        entry,
        signatory: None,
    };
    delayed_retries.keep(
        Now { mono_us: now_ms * 1000, wall_ms: START_MS + now_ms },
        GatewayId(0),
        &copy,
        now_ms,
    )
}

fn ready(delayed_retries: &mut DelayedRetries, now_ms: u64) -> Vec<u64> {
    std::iter::from_fn(|| delayed_retries.next_ready(now_ms * 1000)).map(|(_, copy)| copy.ticket).collect()
}

/// Each of `senders` is a holder, and has sent one duplicate.
fn after_duplicates(round_trip_us: Micros, senders: impl IntoIterator<Item = SenderId>) -> DelayedRetries {
    let mut delayed_retries = delayed_retries(round_trip_us);
    for sender in senders {
        offer(&mut delayed_retries, 0, sender, 12);
        delayed_retries.observe(1_000, 0);
        ready(&mut delayed_retries, 1);
    }
    delayed_retries
}

fn in_a_storm(round_trip_us: Micros) -> DelayedRetries {
    after_duplicates(round_trip_us, (10..18).map(SenderId))
}

#[test]
fn a_few_holders_make_only_their_own_suspects_wait() {
    let mut delayed_retries = after_duplicates(200_000, (10..16).map(SenderId).chain([ALICE; 20]));
    assert_eq!([ALICE, BOB].map(|sender| offer(&mut delayed_retries, 2, sender, 30)), [true, false]);
}

#[test]
fn only_suspects_wait_and_only_in_a_storm_between_distant_replicas() {
    let mut far = in_a_storm(200_000);
    assert_eq!([9, 10, 113, 114].map(|age_ms| offer(&mut far, 2, BOB, age_ms)), [false, true, true, false]);
    assert!(!offer(&mut far, 10_001, BOB, 30));
    assert!(!offer(&mut in_a_storm(24_000), 2, BOB, 12));
}

#[test]
fn a_suspect_holds_the_watermark_until_its_original_comes() {
    let mut delayed_retries = in_a_storm(200_000);
    delayed_retries.hold_back(Some(Height(5)));
    assert!(offer(&mut delayed_retries, 2, ALICE, 30));
    assert_eq!(
        (ready(&mut delayed_retries, 40), delayed_retries.hold_back(Some(Height(6)))),
        (vec![], Some(Height(5)))
    );
    delayed_retries.observe(41_000, 2);
    assert_eq!(
        (ready(&mut delayed_retries, 41), delayed_retries.hold_back(Some(Height(6)))),
        (vec![2], Some(Height(6)))
    );
    assert!(offer(&mut delayed_retries, 42, ALICE, 30));
}

#[test]
fn a_sender_waits_in_vain_only_once_unless_it_then_sends_a_duplicate() {
    let mut delayed_retries = in_a_storm(200_000);
    assert!(offer(&mut delayed_retries, 2, BOB, 30));
    assert_eq!([85, 86].map(|now_ms| ready(&mut delayed_retries, now_ms)), [vec![], vec![2]]);
    assert!(!offer(&mut delayed_retries, 100, BOB, 30));
    delayed_retries.observe(150_000, 100);
    assert!(offer(&mut delayed_retries, 151, BOB, 30));
}
