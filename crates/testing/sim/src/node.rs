//! One machine with its disk and its clocks.

use std::fmt::Write;
use std::io;

use rand::Rng;
use tidewater_archive::spans::InMemory;
use tidewater_executor::{Executor, OnOneThread, Role, WorkerSpace};
use tidewater_feeds::Relay;
use tidewater_gateway::Gateway;
use tidewater_ordering::Primary;
use tidewater_store::FakeDisk;
use tidewater_types::epoch::{Lineage, Plan};
use tidewater_types::machine::{Machine, Now, Status, WRONG_CLOCKS};
use tidewater_types::release::Release;
use tidewater_types::seal::Rules;
use tidewater_types::venue::{Genesis, Layout};
use tidewater_types::{
    FollowerId, GatewayId, Incarnation, Micros, NodeId, REPLICAS, RelayId, ReplicaId, SenderId, Shard,
    release,
};
use tidewater_worker::Worker;

use crate::clients::public_key;
use crate::disks::Disks;
use crate::scenario::{Scenario, Upgrade};
use crate::{MS, Random};

/// The wall time at which every run starts.
pub const EPOCH_MS: u64 = 1_800_000_000_000;

/// A node's place in [`crate::world::World::nodes`].
pub type Index = usize;

pub enum Program {
    Primary(Box<Primary>),
    Worker(Box<Worker>),
    WatchingWorker(Box<WorkerSpace<Worker>>),
    Executor(Box<OnOneThread>),
    Gateway(Box<Gateway>),
    Relay(Box<Relay>),
}

impl Program {
    pub fn machine(&mut self) -> &mut dyn Machine {
        match self {
            Self::Primary(machine) => &mut **machine,
            Self::Worker(machine) => &mut **machine,
            Self::WatchingWorker(machine) => &mut **machine,
            Self::Executor(machine) => &mut **machine,
            Self::Relay(machine) => &mut **machine,
            Self::Gateway(machine) => &mut **machine,
        }
    }
}

/// All that outlasts a node's process.
#[cfg(test)]
#[derive(Default)]
pub struct Volumes(FakeDisk, Lineage, Plan);

pub struct Node {
    pub id: NodeId,
    /// The replica that it is part of, or stands beside.
    pub site: ReplicaId,
    pub program: Option<Program>,
    /// Counts its starts and its deaths, so that an event meant for an earlier run can be told.
    pub boot: u32,
    pub disk: FakeDisk,
    pub disk_busy: bool,
    /// How long each request to the disk takes, and until when.
    pub slow_disk: (Micros, Micros),
    pub paused_until_us: Micros,
    pub poll_due_us: Micros,
    /// When it was last polled, by its own clock.
    pub polled_us: Micros,
    pub clock_error_ms: i64,
    /// Its monotonic clock less the world's.
    pub mono_offset_us: i64,
    pub lineage: Lineage,
    /// As its cluster file says.
    pub plan: Plan,
    /// How many shards its cluster file asks for.
    pub shards: u8,
    /// It is a worker that its primary no longer needs.
    pub is_retired: bool,
    /// It is a worker that the venue does not have just now, and nothing starts it.
    pub is_unlisted: bool,
    /// This release is installed in place of the old one.
    pub has_next: bool,
    /// The one that it last started on.
    pub release: Release,
    /// It links only to releases that can run these.
    pub required: Rules,
}

/// The nodes of a scenario, in the order that [`index`] gives.
pub fn all(scenario: &Scenario) -> Vec<Node> {
    let replicas = ReplicaId::all();
    let workers = (0..scenario.layout.shards).flat_map(|shard| {
        ReplicaId::all().map(move |replica| (NodeId::Worker(replica, Shard(shard)), replica))
    });
    let gateways = scenario.homes.iter().zip(0..).map(|(&home, id)| (NodeId::Gateway(GatewayId(id)), home));
    let followers = (0..scenario.followers).map(|id| (NodeId::Follower(FollowerId(id)), scenario.homes[0]));
    let relays = (0..scenario.relays).map(|id| (NodeId::Relay(RelayId(id)), ReplicaId((3 * id % 7) as u8)));
    let primaries = replicas.clone().map(|replica| (NodeId::Primary(replica), replica));
    let executors = replicas.map(|replica| (NodeId::Executor(replica), replica));
    let shards = scenario.first_shards.unwrap_or(scenario.layout.shards);
    primaries
        .chain(executors)
        .chain(workers)
        .chain(gateways)
        .chain(followers)
        .chain(relays)
        .map(|it| Node { has_next: scenario.upgrade != Some(Upgrade::Planned), ..Node::new(it, shards) })
        .collect()
}

pub fn index(scenario: &Scenario, id: NodeId) -> Index {
    let gateways = (2 + usize::from(scenario.layout.shards)) * REPLICAS;
    match id {
        NodeId::Primary(replica) => replica.index(),
        NodeId::Executor(replica) => REPLICAS + replica.index(),
        NodeId::Worker(replica, shard) => (2 + usize::from(shard.0)) * REPLICAS + replica.index(),
        NodeId::Gateway(gateway) => gateways + usize::from(gateway.0),
        NodeId::Follower(follower) => gateways + scenario.homes.len() + usize::from(follower.0),
        NodeId::Relay(relay) => gateways + scenario.homes.len() + usize::from(scenario.followers + relay.0),
    }
}

impl Node {
    fn new((id, site): (NodeId, ReplicaId), shards: u8) -> Self {
        Self {
            id,
            site,
            program: None,
            boot: 0,
            disk: FakeDisk::default(),
            disk_busy: false,
            slow_disk: (0, 0),
            paused_until_us: 0,
            poll_due_us: Micros::MAX,
            polled_us: 0,
            clock_error_ms: 0,
            mono_offset_us: 0,
            lineage: Lineage::default(),
            plan: Plan::default(),
            shards,
            is_retired: false,
            has_next: false,
            release: Release::BeforeLast,
            required: Rules::UNPROVEN,
            is_unlisted: matches!(id, NodeId::Worker(_, shard) if shard.0 >= shards),
        }
    }

    #[cfg(test)]
    pub fn swap_volumes(&mut self, Volumes(disk, lineage, plan): Volumes) -> Volumes {
        use std::mem::replace;
        Volumes(
            replace(&mut self.disk, disk),
            replace(&mut self.lineage, lineage),
            replace(&mut self.plan, plan),
        )
    }

    /// Empties its data and its marks. It keeps its cluster file.
    pub fn wipe(&mut self) {
        (self.disk, self.lineage) = Default::default();
    }

    /// A primary and its executor are one process, and live and die together.
    pub fn process(&self) -> NodeId {
        match self.id {
            NodeId::Executor(replica) => NodeId::Primary(replica),
            id => id,
        }
    }

    pub fn runs_next(&self) -> bool {
        self.release == Release::This
    }

    pub fn now(&self, now_us: Micros) -> Now {
        Now {
            mono_us: now_us.strict_add_signed(self.mono_offset_us),
            wall_ms: (EPOCH_MS + now_us / MS).strict_add_signed(self.clock_error_ms),
        }
    }

    pub fn start(
        &mut self,
        now_us: Micros,
        scenario: &Scenario,
        disks: &Disks,
        random: &mut Random,
    ) -> io::Result<()> {
        // A monotonic clock may start anywhere.
        self.mono_offset_us =
            if random.random() { 1 } else { random.random_range(1..1 << 40) } - now_us as i64;
        self.release = if self.has_next { Release::This } else { scenario.origin.release };
        self.required = Rules::UNPROVEN;
        release::play(self.release);
        release::begin_under(scenario.upgrade.map_or(Rules::NEWEST, |_| scenario.origin.rules));
        self.boot += 1;
        self.lineage = self.lineage.under(self.plan, self.id, self.disk.used_bytes() > 0);
        let (layout, disk) = (Layout { shards: self.shards, ..scenario.layout.clone() }, self.disk.handle());
        let incarnation = Incarnation(random.random_range(1..u64::MAX));
        let executor = |role, layout, disk| {
            let genesis = Genesis {
                operator: public_key(SenderId::OPERATOR.0),
                oracle: public_key(SenderId::ORACLE.0),
            };
            let (executor, mut archivist) = Executor::open(role, layout, &genesis, scenario.retention, disk)?;
            if let Some(store) = scenario.store.clone() {
                // A run is too short to wait for a turn, so most nodes race.
                archivist = archivist.with_store(store, Box::new(InMemory), u64::from(self.site.0 / 5));
            }
            if let NodeId::Executor(replica) = self.id
                && scenario.is_always_heavy
            {
                archivist = archivist.with_indexers(replica, &scenario.layout, 0);
            }
            let executor = executor.with_shortcuts(crate::shortcuts::at(self.site));
            io::Result::Ok(Program::Executor(Box::new((executor, archivist).into())))
        };
        let relay = |number| NodeId::Relay(RelayId(number));
        self.program = Some(match self.id {
            NodeId::Primary(replica) => {
                let mut primary = Primary::open(replica, layout, incarnation, disks.watch(self.id, disk)?)?;
                if scenario.is_strict {
                    primary.certify_first();
                }
                primary.want_leader_in(scenario.leader_regions[replica.index()]);
                if let Some(patience_us) = scenario.strike_after_us {
                    primary.strike_after(patience_us);
                }
                primary.note_history(self.lineage, self.plan);
                Program::Primary(primary.into())
            }
            NodeId::Worker(replica, shard) => {
                let worker = Worker::open(replica, shard, layout, incarnation, disks.watch(self.id, disk)?)?;
                if scenario.workers_watch_space {
                    Program::WatchingWorker(
                        WorkerSpace::new(worker, replica, self.disk.handle(), None).into(),
                    )
                } else {
                    Program::Worker(worker.into())
                }
            }
            NodeId::Executor(replica) => executor(Role::Replica(replica), layout, disk)?,
            NodeId::Follower(_) => {
                let upstreams = layout.nearest(self.site).into_iter().take(4).map(NodeId::Executor).collect();
                executor(Role::Follower { upstreams }, layout, disk)?
            }
            NodeId::Relay(RelayId(0 | 1)) => {
                let executors = Vec::from_iter(layout.nearest(self.site).into_iter().map(NodeId::Executor));
                Program::Relay(Relay::new(&executors, &layout).into())
            }
            NodeId::Relay(id) => {
                Program::Relay(Relay::new(&[id.0 % 2, 1 - id.0 % 2].map(relay), &layout).into())
            }
            NodeId::Gateway(id) => {
                let follower = (id.0 < scenario.followers).then_some(FollowerId(id.0));
                let mut gateway = Gateway::new(
                    id,
                    self.site,
                    follower,
                    layout.clone(),
                    Default::default(),
                    random.random(),
                );
                gateway.set_neighbours(scenario.homes.iter().filter(|&&it| it == self.site).count(), &layout);
                if scenario.relays > 0 {
                    gateway.use_relays(&[2 + id.0 % 2, 3 - id.0 % 2, id.0 % 2].map(relay), &layout);
                }
                Program::Gateway(gateway.into())
            }
        });
        Ok(())
    }

    /// Ends the program. Writes in flight are done, torn or lost.
    pub fn stop(&mut self, random: &mut Random) {
        self.program = None;
        self.disk.crash(random.random());
        self.boot += 1;
        (self.disk_busy, self.paused_until_us, self.poll_due_us) = (false, 0, Micros::MAX);
    }

    /// `None` while it is down.
    pub fn status(&mut self, now_us: Micros) -> Option<Status> {
        let now = self.now(now_us);
        Some(self.program.as_mut()?.machine().status(now))
    }

    pub fn is_ready(&mut self, now_us: Micros) -> bool {
        // Wrong clocks are reported, and stop nothing.
        self.is_retired
            || self.is_unlisted
            || self
                .status(now_us)
                .is_some_and(|status| status.waiting_for.is_none_or(|it| it.starts_with(WRONG_CLOCKS)))
    }

    pub fn describe(&mut self, now_us: Micros) -> String {
        let Some(status) = self.status(now_us) else { return format!("{}: down", self.id) };
        let mut line = format!(
            "{}: {};",
            self.id,
            status.waiting_for.map_or("ready".into(), |what| format!("WAITS for {what}"))
        );
        let telling =
            |name: &str| !name.contains("_bytes") && !name.ends_with("_per_s") && !name.contains("latency");
        for metric in status.metrics.iter().filter(|metric| metric.value != 0.0 && telling(&metric.name)) {
            let labels: String = metric.labels.iter().map(|(_, value)| format!(":{value}")).collect();
            let _ = write!(line, " {}{labels}={}", metric.name, metric.value);
        }
        line
    }
}
