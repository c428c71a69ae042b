//! What a maker's message costs a gateway, from the client's bytes to those of its reply, with no sockets or TLS.
//!
//!     cargo bench -p tidewater-gateway

#[allow(dead_code)]
#[path = "../tests/gateway/rig.rs"]
mod rig;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rig::{Rig, executor};
use tidewater_gateway::ConnectionId;
use tidewater_types::block::BlockHeader;
use tidewater_types::client::{Request, append_frame};
use tidewater_types::machine::{Command, Machine, Outbox};
use tidewater_types::peer::{Message, Notice, ToGateway, ToWorker};
use tidewater_types::*;

const MAKERS: [SenderId; 3] = [SenderId(2), SenderId(4), SenderId(6)];
const TURN_US: Micros = 500;
const TURNS: u64 = 8_000;
const TURNS_PER_COMMIT: u64 = 4;
const TURNS_PER_BLOCK: u64 = 60;
const COMMITS_ON_THE_WAY: usize = 15;
const STAGES: [&str; 5] = ["requests", "to the worker", "notices", "replies", "the worker's decoding"];

fn main() {
    for (name, per_s, cancels_only) in [("steady", 240_000, false), ("burst", 1_200_000, true)] {
        let costs_ns = play(per_s, cancels_only);
        let stages = STAGES.iter().zip(costs_ns).map(|(stage, ns)| format!("{stage} {ns:.0}"));
        let total_ns: f64 = costs_ns[..4].iter().sum();
        println!("{name}: {total_ns:.0} ns a message; {}", Vec::from_iter(stages).join(", "));
    }
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let (start, result) = (Instant::now(), work());
    *total += start.elapsed();
    result
}

fn entry(sender: SenderId, time: UnixMillis, serial: u32, is_cancel: bool) -> Entry {
    let order = Order {
        account: AccountId(serial % 125),
        market: MarketId(3),
        side: Side::Buy,
        time_in_force: TimeInForce::PostOnly,
        reduce_only: false,
        self_trade: Default::default(),
        price: Price(serial % 999),
        size: Size(1),
    };
    let cancel = Action::Cancel { order: Key::new(time - 900, serial.into()) };
    Entry {
        sender,
        key: Key::new(time, serial.into()),
        action: if is_cancel { cancel } else { Action::Place(order) },
    }
}

fn notice(Entry { sender, key, action }: Entry, height: Height) -> Notice {
    let effect = match action {
        Action::Place(Order { market, size, .. }) => {
            Effect::Placed { market, filled: Size(0), resting: size }
        }
        _ => Effect::Cancelled { market: Some(MarketId(3)), size: Size(1) },
    };
    Notice {
        sender,
        key,
        fate: Fate::Ran { content: action.fingerprint(), outcome: Outcome { height, effect } },
    }
}

fn play(per_s: u64, cancels_only: bool) -> [f64; 5] {
    let mut rig = Rig::with(None, 2_000);
    MAKERS.iter().for_each(|&maker| rig.connect(ConnectionId(maker.0.into()), &[maker]));
    let (mut out, mut height, mut costs) = (Outbox::default(), rig.height(), [Duration::ZERO; 5]);
    let (mut serial, mut answered, mut bytes) = (0u32, 0, Vec::new());
    let mut commits = VecDeque::from(vec![Vec::new(); COMMITS_ON_THE_WAY]);
    for turn in 0..TURNS {
        rig.now.mono_us += TURN_US;
        let (now, time, gateway) = (rig.now, rig.venue_ms(), &mut rig.gateway);
        if turn % TURNS_PER_COMMIT == 0 {
            let notices: Vec<Notice> = commits.pop_front().unwrap();
            commits.push_back(Vec::new());
            height.0 += u64::from(turn % TURNS_PER_BLOCK == 0);
            let sealed =
                (turn % TURNS_PER_BLOCK == 0).then(|| BlockHeader { height, time, ..Default::default() });
            let is_shadowed = |it: &&Notice| {
                matches!(it.fate, Fate::Ran { outcome: Outcome { effect: Effect::Cancelled { .. }, .. }, .. })
            };
            for (replica, notices) in
                [(1, notices.iter().filter(is_shadowed).copied().collect()), (0, notices)]
            {
                let encoded = codec::encode(&Message::from(ToGateway::Executed { time, notices, sealed }));
                timed(&mut costs[2], || {
                    gateway.handle_message(
                        now,
                        executor(replica),
                        borsh::from_slice(&encoded).unwrap(),
                        &mut out,
                    )
                });
            }
        }
        for maker in MAKERS {
            bytes.clear();
            for _ in 0..per_s * TURN_US / 1_000_000 / MAKERS.len() as u64 {
                serial += 1;
                let is_cancel = cancels_only || serial.wrapping_pow(5).count_ones() % 2 == 0;
                let entry = entry(maker, time, serial, is_cancel);
                append_frame(&mut bytes, &Request::Submit { id: serial, entry });
            }
            timed(&mut costs[0], || gateway.handle_bytes(now, ConnectionId(maker.0.into()), &bytes));
        }
        timed(&mut costs[1], || gateway.poll(now, &mut out).unwrap());
        for command in out.0.drain(..) {
            let Command::Send(_, message) = command else { continue };
            bytes.clear();
            timed(&mut costs[1], || codec::append(&mut bytes, &{ message }));
            let decoded = timed(&mut costs[4], || borsh::from_slice(&bytes).unwrap());
            if let Message::Worker(ToWorker::Submit { copies, .. }) = decoded {
                commits.back_mut().unwrap().extend(copies.into_iter().map(|it| notice(it.entry, height)));
            }
        }
        bytes.clear();
        answered += timed(&mut costs[3], || {
            gateway.replies().map(|(_, reply)| reply.append_frame(&mut bytes)).fold(0, |n, ()| n + 1)
        });
    }
    let owed: usize = commits.iter().map(Vec::len).sum();
    assert!(
        owed > 0 && answered + owed == serial as usize,
        "{answered} of {serial} were answered, and {owed} owed"
    );
    costs.map(|cost| cost.as_nanos() as f64 / f64::from(serial))
}
