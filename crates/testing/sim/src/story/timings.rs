//! Times answers in virtual time, on `continental` with a gateway beside every replica. Machines take no time
//! there, so the figures show what the rules and the wire cost, and nothing else.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use tidewater_config::Topology;
use tidewater_types::retention::Retention;
use tidewater_types::{Entry, GatewayId, Micros, NodeId, ReplicaId};

use super::Story;
use crate::clients::{Kind, Traders};
use crate::nemesis::Blow;
use crate::scenario::{Profile, Scenario, pick};
use crate::world::Failure;
use crate::{MS, Random};

const SYNC_US: Micros = 700;
const STALL_US: Micros = 20 * MS;
/// Each gateway gets a message about this often, so every lane is as busy as the pace lets it be.
const EVERY_US: Micros = 500;
/// By then the best placed replica leads, and the gateways know their usual waits.
const WARM_UP_US: Micros = 1500 * MS;
const MEASURED_US: Micros = 1000 * MS;

#[derive(Debug, Default)]
pub struct Timings {
    /// How long each message of the measured second waited for its outcome, shortest first.
    pub waits_us: BTreeMap<(Kind, GatewayId), Vec<Micros>>,
    /// The longest time with no outcome at any gateway, which is as long as commits stood still.
    pub longest_pause_us: Micros,
    /// The longest time with no new block, from when the blow has been dealt.
    pub longest_gap_us: Micros,
    /// The same, from when four replicas said that they had caught up.
    pub longest_gap_with_quorum_us: Micros,
}

impl Timings {
    pub fn percentile_ms(&self, kind: Kind, percent: usize) -> f64 {
        let of_kind = self.waits_us.iter().filter(|((it, _), _)| *it == kind);
        let mut waits_us: Vec<Micros> = of_kind.flat_map(|(_, waits_us)| waits_us).copied().collect();
        waits_us.sort_unstable();
        waits_us[(waits_us.len() - 1) * percent / 100] as f64 / 1e3
    }
}

pub(super) fn continental(is_crowded: bool, seed: u64, random: &mut Random) -> Scenario {
    let mut scenario = Scenario {
        retention: Retention::default(),
        homes: ReplicaId::all().collect(),
        followers: 0,
        is_strict: false,
        jitter_us: if is_crowded { 2 * MS } else { 300 },
        ..Scenario::draw(seed, Profile::Calm, random)
    };
    scenario.set_topology(Topology::Continental);
    (scenario.layout.shards, scenario.layout.pace_us) = (2, 2 * MS);
    scenario
}

/// One gateway of ten stands still for 45 ms in every 55. Returns the blocks, and the median wait of the others' takes,
/// in a second before that and in one from 2 s into it. The last three gateways share the workers of the first.
pub fn time_beside_a_limper(limper: GatewayId, seed: u64) -> Result<[(u64, Micros); 2], Failure> {
    let mut random = Random::seed_from_u64(seed);
    let mut scenario = continental(false, seed, &mut random);
    scenario.homes.extend([ReplicaId(0); 3]);
    let mut story = Story::new(&scenario, random);
    story.found()?;
    let mut traders = Traders::new(0, &scenario, &mut story.world.random);
    let mut measure = |periods, stop_us| -> Result<_, Failure> {
        let (before, mut sent) = (story.world.witness.newest.height, Vec::new());
        for _ in 0..periods {
            let index = story.world.index(NodeId::Gateway(limper));
            story.world.nodes[index].paused_until_us = story.world.now_us() + stop_us;
            sent.extend(story.send_steadily(&mut traders, false, 55 * MS)?.0);
        }
        let takes = sent.iter().filter(|it| it.0 == Kind::Take && it.1 != limper);
        let wait_us = |&(_, _, ticket, sent_us): &Sent| {
            Some(story.world.clients.intents[ticket].answered_us? - sent_us)
        };
        let mut waits_us = Vec::from_iter(takes.map(|it| wait_us(it).unwrap_or(Micros::MAX)));
        waits_us.sort_unstable();
        Ok((story.world.witness.newest.height.0 - before.0, waits_us[waits_us.len() / 2]))
    };
    let [_, usual, _, beside] =
        [measure(20, 0)?, measure(18, 0)?, measure(36, 45 * MS)?, measure(18, 45 * MS)?];
    Ok([usual, beside])
}

/// Measures the second after `blow`, at the gateways that outlive it. On a host that `is_crowded`, packets and
/// syncs are uneven, and every primary has lately stalled, so that leaders get the longest patience.
pub fn run(blow: Option<Blow>, is_crowded: bool, seed: u64) -> Result<Timings, Failure> {
    let mut random = Random::seed_from_u64(seed);
    measure(&continental(is_crowded, seed, &mut random), random, blow, is_crowded)
}

/// The same on a host with the cores for a pace of 1 ms.
pub fn time_with_spare_cores(blow: Option<Blow>, seed: u64) -> Result<Timings, Failure> {
    let mut random = Random::seed_from_u64(seed);
    let scenario = Scenario { spare_cores_ms: 1_000, ..continental(false, seed, &mut random) };
    measure(&scenario, random, blow, false)
}

pub(super) fn measure(
    scenario: &Scenario,
    random: Random,
    blow: Option<Blow>,
    is_crowded: bool,
) -> Result<Timings, Failure> {
    let mut story = Story::new(scenario, random);
    story.world.nodes.iter_mut().for_each(|node| node.slow_disk = (SYNC_US, Micros::MAX));
    story.found()?;
    let mut traders = Traders::new(0, scenario, &mut story.world.random);
    let fails_over = matches!(blow, Some(Blow::LoseARegion(..)));
    for primary in ReplicaId::all().filter(|_| is_crowded).map(NodeId::Primary) {
        story.send_steadily(&mut traders, fails_over, 2 * STALL_US)?;
        let index = story.world.index(primary);
        story.world.nodes[index].paused_until_us = story.world.now_us() + STALL_US;
    }
    let lead_us = WARM_UP_US + story.world.random.random_range(0..100 * MS);
    story.send_steadily(&mut traders, fails_over, lead_us)?;
    let struck_us = story.world.now_us();
    let down =
        blow.map_or(Ok(Vec::new()), |blow| story.nemesis.deal(&mut story.world, blow, 2 * MEASURED_US))?;
    let (sent, mut timings) = story.send_steadily(&mut traders, fails_over, MEASURED_US)?;
    story.send_steadily(&mut traders, fails_over, 300 * MS)?;

    for (kind, gateway, ticket, sent_us) in sent {
        if !down.contains(&scenario.homes[usize::from(gateway.0)]) {
            let answered_us = story.world.clients.intents[ticket].answered_us;
            let wait_us = answered_us.ok_or_else(|| format!("no outcome through {gateway}"))? - sent_us;
            tracing::debug!(sent_us, wait_us, ?kind, %gateway, "timed");
            timings.waits_us.entry((kind, gateway)).or_default().push(wait_us);
        }
    }
    timings.waits_us.values_mut().for_each(|waits_us| waits_us.sort_unstable());
    let answers_us = story.world.clients.intents.iter().filter_map(|intent| intent.answered_us);
    let mut answers_us = Vec::from_iter(answers_us.filter(|&at_us| at_us > struck_us).chain([struck_us]));
    answers_us.sort_unstable();
    timings.longest_pause_us = answers_us.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0);
    Ok(timings)
}

/// A message's kind, gateway, ticket and time.
type Sent = (Kind, GatewayId, usize, Micros);

impl Story<'_> {
    /// Also returns the longest gaps between blocks meanwhile.
    fn send_steadily(
        &mut self,
        traders: &mut Traders,
        fails_over: bool,
        span_us: Micros,
    ) -> Result<(Vec<Sent>, Timings), Failure> {
        let (world, mut sent) = (&mut self.world, Vec::new());
        let (end_us, gateways) = (world.now_us() + span_us, Vec::from_iter(world.clients.gateways()));
        let (mut newest, mut newest_us) = (world.witness.newest.height, world.now_us());
        let (mut timings, mut quorum_us) = (Timings::default(), None);
        while world.now_us() < end_us {
            let kind = pick(&mut world.random, &[Kind::Cancel, Kind::Cancel, Kind::Quote, Kind::Take]);
            let (now_us, gateway) = (world.now_us(), pick(&mut world.random, &gateways));
            let key = world.clients.key(now_us, 0);
            let (sender, action) = traders.harmless(kind, key);
            let entry = Entry { sender, key, action };
            let ticket = if fails_over {
                world.clients.submit_with_failover(now_us, entry, gateway)
            } else {
                world.clients.submit(now_us, entry, Some(gateway), 0)
            };
            sent.push((kind, gateway, ticket, now_us));
            world.run_for(EVERY_US / gateways.len() as u64)?;
            quorum_us = quorum_us.or_else(|| world.has_a_quorum().then_some(now_us));
            let with_quorum_us = quorum_us.map_or(0, |it| world.now_us() - newest_us.max(it));
            timings.longest_gap_us = timings.longest_gap_us.max(world.now_us() - newest_us);
            timings.longest_gap_with_quorum_us = timings.longest_gap_with_quorum_us.max(with_quorum_us);
            if world.witness.newest.height != newest {
                (newest, newest_us) = (world.witness.newest.height, world.now_us());
            }
        }
        Ok((sent, timings))
    }
}
