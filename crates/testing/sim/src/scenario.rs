//! What a seed draws before its run begins.

use std::fmt::{self, Display, Formatter};
use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewater_config::Topology;
use tidewater_store::FakeBucket;
use tidewater_types::release::Release;
use tidewater_types::retention::Retention;
use tidewater_types::seal::Rules;
use tidewater_types::venue::{Layout, Policy};
use tidewater_types::{Micros, REPLICAS, ReplicaId};

use crate::{MS, Random};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Profile {
    /// No faults. Every promise must hold.
    Calm,
    /// One fault of a kind that workloads have, and then several workers at once. Every promise must hold.
    Mild,
    /// One part limps or is half cut off, or all are slow. Every promise must hold.
    Sick,
    /// No faults, and several times the capacity. Every promise must hold.
    Overload,
    /// All that the fault model allows, at random. The safety promises must hold.
    Storm,
    /// A chain of faults aimed at one of the protocol's weak points. As for a storm.
    Ambush,
    /// Lasting faults that spare four replicas and the gateways. As for a storm, and each gateway must serve.
    Siege,
}

impl Profile {
    /// Any 50 seeds in a row hold every profile.
    pub fn of(seed: u64) -> Self {
        match seed % 50 {
            0 => Self::Overload,
            1 => Self::Calm,
            2..=4 => Self::Mild,
            5..=20 => Self::Ambush,
            21 | 22 => Self::Sick,
            23..=27 => Self::Siege,
            _ => Self::Storm,
        }
    }

    /// One storm in 50 seeds comes during an overload of costly messages.
    pub fn is_overloaded_storm(self, seed: u64) -> bool {
        self == Self::Storm && seed % 50 == 29
    }

    pub fn judges_service(self) -> bool {
        !matches!(self, Self::Storm | Self::Ambush | Self::Siege)
    }
}

/// How far an upgrade from the stand-in for an earlier release has got, when a run begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Upgrade {
    Planned,
    /// Every node runs this release, and only `finalize` is left.
    Rolled,
}

/// Where an upgrade starts from.
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub release: Release,
    pub rules: Rules,
}

impl Origin {
    /// In the last, release 0.6.0 was never finalized.
    const ALL: [Self; 3] = [
        Self { release: Release::BeforeLast, rules: Rules::V5 },
        Self { release: Release::Last, rules: Rules::V6 },
        Self { release: Release::Last, rules: Rules::V5 },
    ];

    /// The rules that the venue has yet to take up, in turn.
    pub fn steps(self) -> impl Iterator<Item = Rules> {
        (self.rules.0 + 1..=Rules::NEWEST.0).map(Rules)
    }

    /// Each has 16 seeds in a row, since a seed's lower bits choose its profile.
    fn of_seed(seed: u64) -> Self {
        Self::ALL[(seed / 16 % 3) as usize]
    }
}

pub struct Scenario {
    pub seed: u64,
    pub profile: Profile,
    pub topology: Topology,
    pub layout: Layout,
    /// The venue begins with this many shards, and changes that. The layout has the most that it may get.
    pub first_shards: Option<u8>,
    pub upgrade: Option<Upgrade>,
    /// It counts only if there is an upgrade.
    pub origin: Origin,
    pub retention: Retention,
    pub store: Option<Arc<FakeBucket>>,
    /// Only two replicas index the past, as under heavy load.
    pub is_always_heavy: bool,
    /// Workers look at their disks' free space, as in a real process. Each look is a request to the disk, and so a draw.
    pub workers_watch_space: bool,
    /// Gateways are told when they last read their input and wrote their output, as in a real process.
    pub gateways_time_their_input: bool,
    /// For this much of each second a node has the cores for half the pace. Each begins its second at another time.
    pub spare_cores_ms: u64,
    /// The replica that each gateway stands beside.
    pub homes: Vec<ReplicaId>,
    pub followers: u16,
    /// Two roots, and two below them that feed the gateways; or none.
    pub relays: u16,
    pub has_subscribers: bool,
    /// Storms also cap links and disks, and have links lose much.
    pub has_narrows: bool,
    /// From when trading begins, links lose up to 1% of their packets.
    pub has_usual_loss: bool,
    /// Every batch is certified before it is proposed.
    pub is_strict: bool,
    /// Where each replica's cluster file wants the leader.
    pub leader_regions: [Option<u8>; REPLICAS],
    /// Leaders strike lost replicas out this soon, so that short faults lead to strikes.
    pub strike_after_us: Option<Micros>,
    pub capacity: u32,
    /// The most that a message or a sync takes beyond its least.
    pub jitter_us: Micros,
}

impl Scenario {
    pub fn draw(seed: u64, profile: Profile, random: &mut Random) -> Self {
        let topologies =
            [(Topology::Local, 3), (Topology::Metro, 8), (Topology::Continental, 8), (Topology::Global, 1)];
        let topology =
            topologies.choose_weighted(random, |&(_, weight)| weight).expect("the weights are valid").0;
        let paces_ms: &[u64] = if profile.judges_service() { &[2, 5, 10, 10] } else { &[5, 10, 10, 15] };
        let layout = Layout {
            shards: if random.random_bool(0.3) { 2 } else { 1 },
            regions: Topology::REGIONS,
            round_trips_us: round_trips_us(topology),
            pace_us: pick(random, paces_ms) * MS,
        };
        let retention = Retention {
            snapshot_every_ms: pick(random, &[60, 200, 200, 600, 20_000]),
            ..Retention::default()
        };
        Self {
            seed,
            profile,
            topology,
            layout,
            first_shards: None,
            upgrade: None,
            origin: Origin::of_seed(seed),
            retention,
            store: None,
            is_always_heavy: false,
            workers_watch_space: false,
            spare_cores_ms: 0,
            gateways_time_their_input: false,
            homes: homes(seed, random),
            followers: pick(random, &[0, 0, 0, 1]),
            relays: 0,
            has_subscribers: false,
            has_narrows: false,
            has_usual_loss: false,
            is_strict: seed % 7 == 6,
            leader_regions: [None; REPLICAS],
            strike_after_us: (matches!(profile, Profile::Storm | Profile::Siege) && seed % 3 == 2)
                .then_some(seed % 4 * 20 * MS),
            capacity: if profile == Profile::Overload || profile.is_overloaded_storm(seed) {
                2000
            } else {
                Policy::default().capacity
            },
            jitter_us: if profile.judges_service() { 300 } else { pick(random, &[300, 2 * MS, 10 * MS]) },
        }
    }

    /// Of every 11 seeds five have subscribers, and three of those have relays.
    pub fn with_feeds(self) -> Self {
        Self { relays: if self.seed % 11 < 3 { 4 } else { 0 }, has_subscribers: self.seed % 11 < 5, ..self }
    }

    /// Workers retire only at a snapshot.
    pub fn let_shards_change(&mut self) {
        (self.layout.shards, self.first_shards) = (3, Some(1 + (self.seed / 4 % 3) as u8));
        self.retention.snapshot_every_ms = self.retention.snapshot_every_ms.min(600);
    }

    /// Pieces are cut at snapshots, and a span lasts a fraction of a second.
    pub fn add_a_store(&mut self) {
        (self.store, self.retention.span_blocks) = (Some(Arc::default()), Some(8 << (self.seed / 7 % 3)));
        self.retention.snapshot_every_ms = self.retention.snapshot_every_ms.min(200);
        self.is_always_heavy = self.seed / 4 % 2 == 1;
    }

    /// Where only safety and progress are judged, half of the venues have cluster files that disagree.
    pub fn prefer_a_region(&mut self) {
        let (region, differ) =
            (1 + self.seed / 9 % 2, !self.profile.judges_service() && self.seed / 18 % 2 == 1);
        self.leader_regions = std::array::from_fn(|replica| {
            Some(((region + u64::from(differ) * replica as u64) % 4) as u8).filter(|&region| region < 3)
        });
    }

    pub fn set_topology(&mut self, topology: Topology) {
        (self.topology, self.layout.round_trips_us) = (topology, round_trips_us(topology));
    }

    /// About how long the venue takes to notice a fault. Faults and deadlines scale with it.
    pub fn beat_us(&self) -> Micros {
        100 * MS + 2 * self.layout.longest_round_trip_us() + 10 * self.layout.pace_us
    }
}

impl Display for Scenario {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let homes: Vec<u8> = self.homes.iter().map(|home| home.0).collect();
        write!(
            f,
            "{:?} on {}, {} shards, a pace of {} ms, jitter of {} us, a snapshot every {} ms, gateways beside {homes:?}",
            self.profile,
            self.topology,
            self.layout.shards,
            self.layout.pace_us / MS,
            self.jitter_us,
            self.retention.snapshot_every_ms,
        )
    }
}

/// One in each region, and sometimes a fourth that shares its workers with another.
fn homes(seed: u64, random: &mut Random) -> Vec<ReplicaId> {
    let homes = [0..3, 3..5, 5..7].map(|region| ReplicaId(random.random_range(region)));
    homes.into_iter().chain((seed % 4 == 3).then_some(homes[seed as usize % 3])).collect()
}

fn round_trips_us(topology: Topology) -> Vec<Vec<Micros>> {
    let to_us = |row: Vec<f64>| row.into_iter().map(|ms| (ms * 1e3) as Micros).collect();
    topology.round_trips_ms().into_iter().map(to_us).collect()
}

pub fn pick<T: Clone>(random: &mut Random, choices: &[T]) -> T {
    choices.choose(random).expect("there is a choice").clone()
}
