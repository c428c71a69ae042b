use tidewater_types::machine::Command;

use super::*;

const ROUTE_US: Micros = 20_000;
const STEP_US: Micros = 8_000;
/// What a leader sends each peer in one pace.
const ANCHOR_BYTES: u64 = 1_500;

/// A leader whose links each carry so much, behind a buffer of 20 ms. What does not fit there waits in its socket.
struct Leader {
    pace: Pace,
    now_us: Micros,
    /// When each step's last byte will be acknowledged.
    flying: Vec<(Micros, u64)>,
    free_us: Micros,
    written_bytes: u64,
    link: SendQueue,
    narrowness: Narrowness,
    rules: Rules,
    told: usize,
}

impl Leader {
    fn new() -> Self {
        let layout = Layout {
            shards: 1,
            regions: [0; REPLICAS],
            round_trips_us: vec![vec![ROUTE_US]],
            pace_us: 2_000,
        };
        let (flying, link, narrowness) = Default::default();
        let pace = Pace::new(ReplicaId(0), &layout);
        Self {
            pace,
            now_us: 0,
            flying,
            free_us: 0,
            written_bytes: 0,
            link,
            narrowness,
            rules: Rules::V7,
            told: 0,
        }
    }

    /// So many of its links are like that, and the rest are idle. Returns the slowest pace, and the longest queue.
    fn run(&mut self, span_ms: u64, links: u8, bytes_per_ms: u64, longer_us: Micros) -> (Micros, Micros) {
        let (mut slowest_us, mut longest_us) = (0, 0);
        for _ in 0..span_ms * 1_000 / STEP_US {
            self.now_us += STEP_US;
            let (now_us, queue_us) = (self.now_us, self.free_us.saturating_sub(self.now_us));
            let bytes = ANCHOR_BYTES * STEP_US / self.narrowness.pace_us.max(2_000);
            self.written_bytes += bytes;
            self.free_us = now_us + queue_us + bytes * 1_000 / bytes_per_ms;
            self.flying.push((self.free_us + ROUTE_US + longer_us, self.written_bytes));
            let acked = self.flying.iter().rfind(|(at_us, _)| *at_us <= now_us).map_or(0, |it| it.1);
            self.link.measure(now_us, self.written_bytes - acked, acked, 1 << 20);
            self.link.time(self.written_bytes);
            if self.link.stalled_us == 0 {
                self.link.delay_us = queue_us.min(20_000) + longer_us;
            }
            self.link.sent_packets += 4;
            let mut out = Outbox::default();
            out.queues_mut().0.extend((1..=links).map(|it| (NodeId::Primary(ReplicaId(it)), [self.link; 2])));
            self.narrowness = self.pace.watch(now_us, ReplicaId(0), self.rules, &mut out);
            self.told += out.0.iter().filter(|it| matches!(it, Command::Multicast(..))).count();
            (slowest_us, longest_us) = (slowest_us.max(self.narrowness.pace_us), longest_us.max(queue_us));
        }
        (slowest_us, longest_us)
    }
}

#[test]
fn it_finds_the_pace_that_narrow_links_carry_and_returns_within_two_seconds_of_their_widening() {
    for bytes_per_ms in [120, 200, 400] {
        let mut leader = Leader::new();
        assert_eq!(leader.run(1_000, 6, 100_000, 0), (0, 0));
        leader.run(4_000, 6, bytes_per_ms, 0);
        let (slowest_us, longest_us) = leader.run(10_000, 6, bytes_per_ms, 0);
        let least_us = ANCHOR_BYTES * 1_000 / bytes_per_ms;
        assert!(
            slowest_us < 2 * least_us && longest_us < 50_000,
            "{bytes_per_ms}: {slowest_us} {longest_us}"
        );
        assert_eq!(leader.narrowness.lumps_us, LUMPS_US);
        leader.run(2_000, 6, 100_000, 0);
        assert_eq!(leader.narrowness, Narrowness::default());
    }
}

#[test]
fn a_longer_route_slows_nothing_and_is_soon_no_cause_for_patience() {
    for longer_us in [5_000, 40_000, 100_000, 300_000] {
        let mut leader = Leader::new();
        leader.run(1_000, 6, 100_000, 0);
        assert_eq!(leader.run(5_000, 6, 100_000, longer_us).0, 0, "{longer_us}");
        assert_eq!(leader.narrowness, Narrowness::default());
    }
}

#[test]
fn a_route_that_grows_as_narrow_links_widen_does_not_keep_the_pace_slow() {
    let mut leader = Leader::new();
    leader.run(3_000, 6, 200, 0);
    leader.run(8_000, 6, 100_000, 40_000);
    assert_eq!(leader.narrowness, Narrowness::default());
}

#[test]
fn three_narrow_links_slow_nothing() {
    assert_eq!(Leader::new().run(2_000, 3, 200, 0).0, 0);
    assert!(Leader::new().run(2_000, 4, 200, 0).0 > 0);
}

#[test]
fn older_releases_are_told_nothing() {
    let mut leader = Leader { rules: Rules::V6, ..Leader::new() };
    leader.run(2_000, 6, 200, 0);
    assert_eq!(leader.told, 0);
}

#[test]
fn a_follower_keeps_to_the_leaders_pace_and_takes_it_over_with_the_lead() {
    let (mut pace, out) = (Leader::new().pace, &mut Outbox::default());
    pace.hear(ReplicaId(1), 12_000);
    pace.hear(ReplicaId(2), 20_000);
    let following = pace.watch(STEP_US, ReplicaId(1), Rules::V7, out);
    let leading = pace.watch(2 * STEP_US, ReplicaId(0), Rules::V7, out);
    assert_eq!([following, leading].map(|it| (it.pace_us, it.is_shared)), [(12_000, false), (12_000, true)]);
}
