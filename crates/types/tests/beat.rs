use tidewater_types::beat::Beat;
use tidewater_types::machine::Now;

#[test]
fn machines_that_started_at_different_times_tick_together() {
    let wall_us = 1_800_000_000_000_700;
    for mono_us in [0, 123, 1_999, 77_000_001] {
        let now = Now { mono_us, wall_us };
        let wait_us = |beat: Beat| beat.next_us(now, mono_us) - mono_us;
        assert_eq!(wait_us(Beat::every(2_000)), 1_300);
        assert_eq!(wait_us(Beat::every(2_000).later(10_800)), 100);
        assert_eq!(wait_us(Beat::every(2_000).earlier(10_500)), 800);
    }
}

#[test]
fn the_tick_after_a_tick_is_a_whole_period_later() {
    let (beat, now) = (Beat::every(1_000).later(250), Now { mono_us: 9_000, wall_us: 40 });
    let first_us = beat.next_us(now, 0);
    assert_eq!((first_us, beat.next_us(now, first_us)), (210, 1_210));
}
