use std::io::Write;

use super::*;
use crate::socket::tolerate_loss;

const FRESH: Control = Control::Bbr { restart_us: RESTART_US };
const CALM: Reading = Reading {
    round_trip_us: 18_000,
    shortest_us: 16_000,
    window_packets: 40,
    flying_packets: 10,
    has_unsent: false,
    is_repairing: false,
};
const FULL: Reading = Reading { flying_packets: 40, has_unsent: true, ..CALM };

#[test]
fn a_window_that_an_old_round_trip_holds_back_gets_reno_until_the_kernel_knows_better() {
    let reno = Control::Reno { bbr_packets: 40 };
    assert_eq!(FRESH.next(0, Reading { round_trip_us: 30_000, ..FULL }), None);
    for round_trip_us in [40_000, 116_000, 316_000] {
        assert_eq!(FRESH.next(0, Reading { round_trip_us, ..CALM }), None);
        assert_eq!(FRESH.next(0, Reading { round_trip_us, ..FULL }), Some(reno));
        assert_eq!(reno.next(2 * RESTART_US, Reading { round_trip_us, ..CALM }), None);
        assert_eq!(reno.next(0, Reading { round_trip_us, shortest_us: round_trip_us, ..CALM }), Some(FRESH));
    }
    assert_eq!(reno.next(0, CALM), Some(FRESH));
}

#[test]
fn where_reno_does_no_better_bbr_is_left_to_measure_the_route() {
    let longer = Reading { round_trip_us: 116_000, ..FULL };
    let reno = Control::Reno { bbr_packets: 40 };
    assert_eq!(reno.next(0, longer), None);
    assert_eq!(reno.next(0, Reading { window_packets: 20, ..longer }), Some(Control::BbrLeftAlone));
    for reading in [longer, Reading { has_unsent: false, ..longer }] {
        assert_eq!(Control::BbrLeftAlone.next(4 * RESTART_US, reading), None);
    }
    assert_eq!(Control::BbrLeftAlone.next(0, CALM), Some(FRESH));
}

#[test]
fn bbr_is_restarted_with_its_window_and_only_while_nothing_waits() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    tolerate_loss(&near);
    let (_far, name) = (listener.accept().unwrap(), SockRef::from(&near).tcp_congestion().unwrap());
    // A kernel without BBR restarts what it has.
    let mut congestion = Congestion { bbr: name.clone(), control: FRESH, looked_us: 0, is_in_use: false };
    let state =
        |it: &TcpStream| (SockRef::from(it).tcp_congestion().unwrap(), tcp_info(it).unwrap().tcpi_snd_cwnd);
    let (before, restarted) = (state(&near), Control::Bbr { restart_us: 2 * RESTART_US });
    congestion.tend(&near, RESTART_US).unwrap();
    assert_eq!((congestion.control, state(&near)), (restarted, before));

    congestion.start(&near, Control::Reno { bbr_packets: 10 }).unwrap();
    assert!(state(&near).0.starts_with(b"reno"));
    congestion.start(&near, restarted).unwrap();
    assert_eq!(state(&near).0, name);

    while near.write(&[0; 1 << 16]).is_ok() {}
    congestion.tend(&near, 2 * RESTART_US).unwrap();
    assert_ne!(congestion.control, Control::Bbr { restart_us: 3 * RESTART_US });
}
