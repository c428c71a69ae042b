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
    is_cautious: false,
    loses_heavily: false,
};
const FULL: Reading = Reading { flying_packets: 40, has_unsent: true, ..CALM };
const RENO: Control = Control::Reno { free_us: 0 };

impl Control {
    /// What it starts, if anything.
    fn starts(self, now_us: Micros, reading: Reading) -> Option<Self> {
        if let Step::Start(control) = self.next(now_us, reading) { Some(control) } else { None }
    }
}

#[test]
fn a_window_that_an_old_round_trip_holds_back_gets_reno_until_the_kernel_knows_better() {
    assert_eq!(FRESH.starts(0, Reading { round_trip_us: 30_000, ..FULL }), None);
    for round_trip_us in [40_000, 116_000, 316_000] {
        assert_eq!(FRESH.starts(0, Reading { round_trip_us, ..CALM }), None);
        assert_eq!(FRESH.starts(0, Reading { round_trip_us, ..FULL }), Some(RENO));
        assert_eq!(RENO.starts(2 * RESTART_US, Reading { round_trip_us, ..CALM }), None);
        assert_eq!(
            RENO.starts(0, Reading { round_trip_us, shortest_us: round_trip_us, ..CALM }),
            Some(FRESH)
        );
    }
    assert_eq!(RENO.starts(0, CALM), Some(FRESH));
}

#[test]
fn a_loss_does_not_keep_renos_window_small_on_a_longer_route() {
    let halved = Reading { round_trip_us: 116_000, is_cautious: true, ..FULL };
    assert_eq!(RENO.starts(0, Reading { is_repairing: true, ..halved }), None);
    assert_eq!(RENO.starts(0, halved), Some(RENO));
    let had_room = RENO.next(RESTART_US, Reading { has_unsent: false, ..halved });
    assert_eq!(had_room, Step::Keep(Control::Reno { free_us: RESTART_US }));
}

#[test]
fn where_reno_does_no_better_bbr_is_left_to_measure_the_route() {
    let longer = Reading { round_trip_us: 116_000, ..FULL };
    assert_eq!(RENO.starts(LONGEST_HELD_US, longer), None);
    assert_eq!(
        RENO.starts(LONGEST_HELD_US, Reading { is_cautious: true, ..longer }),
        Some(Control::BbrLeftAlone)
    );
    for reading in [longer, Reading { has_unsent: false, ..longer }] {
        assert_eq!(Control::BbrLeftAlone.starts(4 * RESTART_US, reading), None);
    }
    assert_eq!(Control::BbrLeftAlone.starts(0, CALM), Some(FRESH));
}

#[test]
fn a_link_with_a_queue_and_heavy_loss_has_plain_reno_until_the_queue_has_gone() {
    let (queued, yielding) =
        (Reading { round_trip_us: 30_000, ..FULL }, Control::Yielding { since_us: 0, queued_us: 0 });
    assert_eq!(FRESH.starts(0, Reading { loses_heavily: true, ..FULL }), None);
    for control in [FRESH, RENO, Control::BbrLeftAlone] {
        assert_eq!(control.starts(0, Reading { loses_heavily: true, ..queued }), Some(yielding));
    }
    assert_eq!(yielding.starts(CLEAR_US, Reading { is_cautious: true, ..queued }), None);
    assert_eq!(yielding.starts(CLEAR_US - 1, CALM), None);
    for (now_us, reading) in [(CLEAR_US, CALM), (LONGEST_YIELDING_US, queued)] {
        assert_eq!(yielding.starts(now_us, reading), Some(Control::Bbr { restart_us: now_us + RESTART_US }));
    }
}

#[test]
fn bbr_is_restarted_with_its_window_and_only_while_nothing_waits() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    tolerate_loss(&near);
    let (_far, name) = (listener.accept().unwrap(), SockRef::from(&near).tcp_congestion().unwrap());
    // A kernel without BBR restarts what it has.
    let mut congestion =
        Congestion { bbr: name.clone(), control: FRESH, looked_us: 0, is_in_use: false, counted: [0; 2] };
    let state =
        |it: &TcpStream| (SockRef::from(it).tcp_congestion().unwrap(), tcp_info(it).unwrap().tcpi_snd_cwnd);
    let (before, restarted) = (state(&near), Control::Bbr { restart_us: 2 * RESTART_US });
    congestion.tend(&near, RESTART_US).unwrap();
    assert_eq!((congestion.control, state(&near)), (restarted, before));

    congestion.start(&near, RENO).unwrap();
    assert!(state(&near).0.starts_with(b"reno"));
    congestion.start(&near, restarted).unwrap();
    assert_eq!(state(&near).0, name);

    while near.write(&[0; 1 << 16]).is_ok() {}
    congestion.tend(&near, 2 * RESTART_US).unwrap();
    assert_ne!(congestion.control, Control::Bbr { restart_us: 3 * RESTART_US });
}
