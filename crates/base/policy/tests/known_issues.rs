//! Open bugs in a client's choice of gateway, which `docs/known-issues.md` describes. Each test is expected to fail.

use tidewater_policy::failover::{Line, Pair, Pong, Step};
use tidewater_types::Height;

const MS: u64 = 1_000;
const FAULT_MS: u64 = 5_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Health {
    Sound,
    /// It shows new blocks, and says that it ails.
    Slow,
}

/// How long after its gateways come to be so a client first turns from one of them, within 20 s. It has nothing to send.
fn turns_after_ms(health: [Health; 2]) -> Option<u64> {
    let mut pair = Pair::new(0, 2_000 * MS);
    pair.second_opened(0);
    let mut pongs: Vec<(u64, Line)> = Vec::new();
    for ms in 0..FAULT_MS + 20_000 {
        let health_of = |line: Line| if ms < FAULT_MS { Health::Sound } else { health[line as usize] };
        for (_, line) in pongs.extract_if(.., |&mut (at_ms, _)| at_ms <= ms) {
            pair.pong(ms * MS, line, Pong { height: Height(ms / 25), ails: health_of(line) == Health::Slow });
        }
        while let Some(step) = pair.poll(ms * MS) {
            let Step::Ping(line) = step else { return Some(ms - FAULT_MS) };
            let round_trip_ms = if line == Line::First { 1 } else { 20 };
            pongs.push((ms + round_trip_ms, line));
        }
        if pair.is_diverted() {
            return Some(ms - FAULT_MS);
        }
    }
    None
}

#[test]
#[should_panic(expected = "it kept both for 20 s")]
fn known_issue_a_client_whose_two_gateways_are_slow_tries_a_third() {
    assert!(turns_after_ms([Health::Slow, Health::Sound]).is_some());
    assert!(turns_after_ms([Health::Slow; 2]).is_some(), "it kept both for 20 s");
}
