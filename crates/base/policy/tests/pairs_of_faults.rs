//! A client loses one of its two gateways at about the time when the other has a fault too, in many seeded ways.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use tidewater_policy::failover::{Line, Pair, Pong, Step, Unanswered};
use tidewater_types::Height;

const MS: u64 = 1_000;
const NEVER: u64 = u64::MAX / 2;
const FAULTS_MS: u64 = 2_000;
const VENUE_MS: u64 = 30;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Frozen,
    /// It answers pings, and soon says that it ails. It has no new blocks, and delivers nothing.
    CutOff,
    /// It says that it ails, and delivers a little late.
    Slow,
}

#[derive(Debug)]
struct Gateway {
    round_trip_ms: u64,
    fault: Fault,
    during_ms: Range<u64>,
}

impl Gateway {
    fn delivers_at(&self, ms: u64) -> u64 {
        let taken_ms = match self.fault {
            _ if !self.during_ms.contains(&ms) => ms,
            Fault::Slow => ms + 20,
            Fault::Frozen | Fault::CutOff => self.during_ms.end,
        };
        taken_ms + self.round_trip_ms + VENUE_MS
    }

    fn pong(&self, ms: u64) -> (u64, Pong) {
        let fault = self.during_ms.contains(&ms).then_some(self.fault);
        let read_ms = if fault == Some(Fault::Frozen) { self.during_ms.end } else { ms };
        let height = Height(if fault == Some(Fault::CutOff) { self.during_ms.start } else { read_ms } / 25);
        let ails = fault.is_some_and(|it| it != Fault::Frozen) && ms >= self.during_ms.start + 40;
        (read_ms + self.round_trip_ms, Pong { height, ails })
    }
}

/// Sends an order or a cancel every `every_ms`. Returns when each was sent and answered.
fn run(gateways: &[Gateway; 2], every_ms: u64) -> Vec<(u64, u64)> {
    let (mut pair, mut messages) = (Pair::new(0, 2_000 * MS), Vec::<(u64, u64)>::new());
    pair.second_opened(0);
    // All by line.
    let mut lines = gateways.each_ref();
    let (mut unanswered, mut pongs) = (<[Unanswered<usize>; 2]>::default(), [None::<(u64, Pong)>; 2]);
    let mut outcomes = Vec::<(u64, &Gateway, usize)>::new();
    for ms in 0..FAULTS_MS + 3_000 {
        let (now_us, mut sends) = (ms * MS, Vec::new());
        for (_, gateway, message) in outcomes.extract_if(.., |&mut (at_ms, ..)| at_ms <= ms) {
            if std::ptr::eq(gateway, lines[0]) {
                pair.heard(now_us);
            }
            if let Some(&(sent_ms, _)) = messages.get(message).filter(|it: &&(u64, u64)| it.1 == ms) {
                pair.waited((ms - sent_ms) * MS);
            }
        }
        if ms % every_ms == 0 && ms < FAULTS_MS + 1_500 {
            let line = usize::from(pair.is_diverted());
            unanswered[line].push(now_us, messages.len() % 2 == 0, messages.len());
            sends.push((lines[line], messages.len()));
            messages.push((ms, NEVER));
            pair.sent();
        }
        for line in Line::BOTH {
            if let Some((_, pong)) = pongs[line as usize].take_if(|it| it.0 <= ms) {
                pair.pong(now_us, line, pong);
            }
        }
        for line in Line::BOTH {
            let queue = &mut unanswered[line as usize];
            while let Ok(message) = queue.next_copy(&mut pair, line, now_us, |&it| messages[it].1 > ms) {
                sends.push((lines[line.other() as usize], message));
            }
        }
        while let Some(step) = pair.poll(now_us) {
            match step {
                Step::Ping(line) => pongs[line as usize] = Some(lines[line as usize].pong(ms)),
                Step::Leave(line, _) => {
                    pair.closed(now_us, line);
                    pongs[line as usize] = None;
                    sends.extend(
                        unanswered[line as usize].drain().map(|it| (lines[line.other() as usize], it)),
                    );
                }
                Step::Swap => {}
            }
            if matches!(step, Step::Swap | Step::Leave(Line::First, _)) {
                lines.reverse();
                pongs.reverse();
                unanswered.reverse();
            }
        }
        for (gateway, message) in sends {
            let at_ms = gateway.delivers_at(ms);
            messages[message].1 = messages[message].1.min(at_ms);
            outcomes.push((at_ms, gateway, message));
        }
    }
    messages
}

#[test]
fn every_message_is_answered_soon_after_either_gateway_can_deliver() {
    for seed in 0..3_000 {
        let draw = |what: &str, below: u64| {
            BuildHasherDefault::<DefaultHasher>::new().hash_one((seed, what)) % below
        };
        let fault = |what, kinds| [Fault::Frozen, Fault::CutOff, Fault::Slow][draw(what, kinds) as usize];
        let mut faults = [
            (fault("passing", 3), FAULTS_MS + 200..FAULTS_MS + 250 + draw("length", 1_200)),
            (fault("lasting", 2), FAULTS_MS + draw("start", 1_400)..NEVER),
        ];
        let delivers_from_ms = if faults[0].0 == Fault::Slow { 0 } else { faults[0].1.end };
        faults.rotate_left(draw("which", 2) as usize);
        let mut round_trips_ms = [1, 20].into_iter();
        let gateways = faults.map(|(fault, during_ms)| Gateway {
            round_trip_ms: round_trips_ms.next().unwrap(),
            fault,
            during_ms,
        });
        for (sent_ms, answered_ms) in run(&gateways, [5, 40, 170][draw("rate", 3) as usize]) {
            let waited_ms = answered_ms.saturating_sub(sent_ms.max(delivers_from_ms));
            assert!(
                waited_ms <= 400,
                "seed {seed}: what was sent at {sent_ms} ms waited {waited_ms} ms. {gateways:?}"
            );
        }
    }
}
