//! Seven replicas of two workers, and the engine behind them, stepped a millisecond at a time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_distr::Poisson;
use rand_distr::weighted::WeightedAliasIndex;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_admission::{Admission, Admitted, Duplicate, Offer, Offers, Shedder};
use tidewater_types::peer::{Ration, Refused, Throttle};
use tidewater_types::venue::{Layout, Policy};
use tidewater_types::{Class, HolderId, Key, ReplicaId, SenderId, Shard};

use crate::comparison::FirstCome;
use crate::engine::Engine;
use crate::load::Load;
use crate::record::{Copy, Record};

const SHARDS: u8 = 2;
/// Round trips in milliseconds between regions 0 and 1, 0 and 2, and 1 and 2.
pub type Topology = [u64; 3];
pub const METRO: Topology = [2, 2, 2];
pub const CONTINENTAL: Topology = [16, 20, 24];
pub const GLOBAL: Topology = [70, 150, 220];
pub const TOPOLOGIES: [Topology; 3] = [METRO, CONTINENTAL, GLOBAL];

pub type Worker = (ReplicaId, Shard);

enum Note {
    Usage(ReplicaId, Bytes),
    Duplicate(ReplicaId, Duplicate),
    Demand(Shard, Bytes),
    /// With whether the worker passed that copy itself.
    Refused(Refused, bool),
}

enum Answer {
    Throttle(Offer, Key, Throttle),
    Ration(Ration),
}

struct Stream {
    load: Load,
    count: Poisson<f64>,
    holder: WeightedAliasIndex<f64>,
    class: WeightedAliasIndex<f64>,
}

pub struct Cluster {
    layout: Layout,
    pub workers: BTreeMap<Worker, Admission>,
    pub engine: Engine,
    /// By the millisecond of their commit: the streams' copies that have passed, each with its place in the record.
    lanes: BTreeMap<u64, Vec<(Worker, tidewater_shares::Offer, usize)>>,
    /// Of the gateway in front of each worker.
    shedders: BTreeMap<Worker, Shedder>,
    streams: Vec<Stream>,
    /// By the millisecond at which they arrive.
    notes: BTreeMap<u64, Vec<(Worker, Note)>>,
    /// This worker does nothing for this time. Its copies go to the next replica, and its notes wait.
    pub pause: Option<(Worker, Range<u64>)>,
    /// What is sent during this time arrives all together at its end.
    pub stall_ms: Range<u64>,
    /// Whether workers can tell how long that was. They cannot if it was before the gateway.
    pub is_stall_seen: bool,
    /// How long a throttle takes to reach its gateway, and those on their way.
    pub throttle_age_us: u64,
    throttles: VecDeque<(u64, Worker, Answer)>,
    /// If set, it judges every copy in place of the workers.
    pub first_come: Option<FirstCome>,
    random: Xoshiro256PlusPlus,
    pub now_ms: u64,
    /// Copies that have reached a worker.
    pub judged: u64,
    /// Copies that have reached the engine, and those of the streams that have run.
    pub ordered: u64,
    pub ran: u64,
    pub record: Record,
    /// By shard, as the first replica's primary is told.
    pub offers: [Offers; SHARDS as usize],
}

/// Runs `loads` on every topology, checks the promises and hands each record to `inspect`.
pub fn check_everywhere(capacity: u32, loads: &[Load], for_ms: u64, inspect: impl Fn(&Record)) {
    for topology in TOPOLOGIES {
        println!("round trips of {topology:?} ms");
        let mut cluster = Cluster::new(topology, capacity, loads);
        cluster.run_until(for_ms);
        cluster.record.assert_promises();
        inspect(&cluster.record);
    }
}

impl Cluster {
    pub fn new(topology: Topology, capacity: u32, loads: &[Load]) -> Self {
        let [a, b, c] = topology.map(|round_trip_ms| round_trip_ms * 1_000);
        let layout = Layout {
            shards: SHARDS,
            regions: [0, 0, 0, 1, 1, 2, 2],
            round_trips_us: vec![vec![0, a, b], vec![a, 0, c], vec![b, c, 0]],
            pace_us: 1_000,
        };
        let workers = ReplicaId::all()
            .flat_map(|replica| (0..SHARDS).map(move |shard| (replica, Shard(shard))))
            .map(|(replica, shard)| ((replica, shard), Admission::new(&layout, shard)))
            .collect();
        let stream = |load: &Load| Stream {
            load: load.clone(),
            count: Poisson::new(load.per_s / 1e3).unwrap(),
            holder: WeightedAliasIndex::new(
                (1..=load.holders.len()).map(|rank| (rank as f64).powf(-load.skew)).collect(),
            )
            .unwrap(),
            class: WeightedAliasIndex::new(load.mix.to_vec()).unwrap(),
        };
        let mut cluster = Self {
            layout,
            workers,
            engine: Engine::new(topology[2]),
            lanes: BTreeMap::new(),
            shedders: BTreeMap::new(),
            streams: loads.iter().map(stream).collect(),
            notes: BTreeMap::new(),
            pause: None,
            stall_ms: 0..0,
            is_stall_seen: false,
            throttle_age_us: 0,
            throttles: VecDeque::new(),
            random: Xoshiro256PlusPlus::seed_from_u64(a + u64::from(capacity)),
            first_come: None,
            now_ms: 0,
            judged: 0,
            ordered: 0,
            ran: 0,
            record: Record::default(),
            offers: Default::default(),
        };
        cluster.set_policy(Policy { capacity, ..Policy::default() });
        cluster
    }

    pub fn set_policy(&mut self, policy: Policy) {
        self.workers.values_mut().for_each(|worker| worker.set_policy(&policy));
        self.engine.policy = policy.clone();
        self.record.policy = policy;
    }

    pub fn run_until(&mut self, end_ms: u64) {
        while self.now_ms < end_ms {
            self.commit();
            self.deliver();
            self.first_come.iter_mut().for_each(|queue| queue.next_ms(self.record.policy.capacity));
            if self.now_ms == self.stall_ms.end {
                self.stall_ms.clone().for_each(|sent_ms| self.offer(sent_ms));
            }
            if !self.stall_ms.contains(&self.now_ms) {
                self.offer(self.now_ms);
            }
            self.poll();
            self.now_ms += 1;
        }
    }

    fn paused_until_ms(&self, worker: Worker) -> Option<u64> {
        let (paused, during_ms) = self.pause.as_ref()?;
        (*paused == worker && during_ms.contains(&self.now_ms)).then_some(during_ms.end)
    }

    /// Workers' clocks have nothing in common.
    pub fn clock_us(&self, (replica, shard): Worker) -> u64 {
        self.now_ms * 1_000 + u64::from(replica.0) * 1_357_000 + u64::from(shard.0) * 173_300
    }

    fn commit(&mut self) {
        self.engine.advance(self.now_ms);
        for (from, entry, place) in self.lanes.remove(&self.now_ms).unwrap_or_default() {
            if self.judge(from, entry) {
                self.ran += 1;
            } else {
                self.record.refuse(entry.holder.0, entry.class, place);
            }
        }
    }

    fn judge(&mut self, (author, shard): Worker, entry: tidewater_shares::Offer) -> bool {
        self.ordered += 1;
        let Err(refused) = self.engine.judge(entry) else { return true };
        let Refused { holder, sender, class, cost, key, rate_per_s, retry_after_ms, .. } = refused;
        let throttle = Throttle { rate_per_s, retry_after_ms, ration_per_s: 0 };
        let answer = Answer::Throttle(Offer::new(holder, sender, class, cost), key, throttle);
        self.throttles.push_back((self.now_ms + self.throttle_age_us / 1_000, (author, shard), answer));
        let notes =
            ReplicaId::all().map(|replica| ((replica, shard), Note::Refused(refused, replica == author)));
        self.notes.entry(self.now_ms + 1).or_default().extend(notes);
        false
    }

    fn deliver(&mut self) {
        while let Some((_, to, answer)) = self.throttles.pop_front_if(|it| it.0 <= self.now_ms) {
            let now_us = self.clock_us(to);
            let shedder = self.shedders.entry(to).or_default();
            match answer {
                Answer::Throttle(offer, key, throttle) => {
                    shedder.throttled(now_us, offer, (key, key.created()), throttle)
                }
                Answer::Ration(ration) => shedder.renew(now_us, ration),
            }
        }
        for (to, note) in self.notes.remove(&self.now_ms).unwrap_or_default() {
            if let Some(resumes_ms) = self.paused_until_ms(to) {
                self.notes.entry(resumes_ms).or_default().push((to, note));
                continue;
            }
            let now_us = self.clock_us(to);
            let worker = self.workers.get_mut(&to).unwrap();
            match note {
                Note::Usage(from, bytes) => worker.apply_usage(now_us, from, &bytes),
                Note::Duplicate(from, duplicate) => worker.note_duplicate(from, duplicate),
                Note::Refused(refused, is_own) => worker.note_refused(now_us, &refused, is_own),
                Note::Demand(from, bytes) => worker.apply_demand(now_us, from, &bytes),
            }
        }
    }

    fn offer(&mut self, sent_ms: u64) {
        let streams = std::mem::take(&mut self.streams);
        for stream in streams.iter().filter(|stream| stream.load.is_on(sent_ms)) {
            let load = &stream.load;
            for _ in 0..self.random.sample(stream.count) as u64 {
                let holder = load.holders[self.random.sample(&stream.holder)];
                let class = Class::ALL[self.random.sample(&stream.class)];
                let sender =
                    if load.keys.is_empty() { holder } else { self.random.random_range(load.keys.clone()) };
                let replica = load.route.replica(holder, sent_ms, self.random.random());
                let mut to = (replica, HolderId(holder).shard(SHARDS));
                if self.paused_until_ms(to).is_some() {
                    to.0 = self.layout.nearest(replica)[1];
                }
                let waited_us = 1_000 * (self.now_ms - sent_ms) as u32 * u32::from(self.is_stall_seen);
                let offer =
                    Offer { waited_us, ..Offer::new(HolderId(holder), SenderId(sender), class, load.cost) };
                let lane = self.pass(to, offer);
                let copy = Copy {
                    sent_ms: sent_ms as u32,
                    sender,
                    cost: load.cost,
                    admitted: lane.is_some(),
                    served: load.served,
                };
                let place = self.record.add(holder, class, copy);
                if let Some(lane) = lane.filter(|_| self.first_come.is_none()) {
                    let way_ms = 2 + self.layout.round_trip_us(to.0, ReplicaId(0)) / 2_000;
                    let entry = self.engine.entry(self.now_ms, offer, lane);
                    self.lanes.entry(self.now_ms + way_ms).or_default().push((to, entry, place));
                }
            }
        }
        self.streams = streams;
    }

    /// Whether a copy runs. Unlike those of the streams, it is committed at once.
    pub fn admit(&mut self, to: Worker, offer: Offer) -> bool {
        self.pass(to, offer).is_some_and(|lane| self.judge(to, self.engine.entry(self.now_ms, offer, lane)))
    }

    /// Sends one key to several workers at once. Says how many passed it, and whether it ran.
    pub fn admit_at_each(&mut self, workers: &[Worker], offer: Offer) -> (usize, bool) {
        let passed = Vec::from_iter(workers.iter().filter_map(|&to| Some((to, self.pass(to, offer)?))));
        for reader in ReplicaId::all() {
            let way_ms =
                |from| if from == reader { 0 } else { 1 + self.layout.round_trip_us(from, reader) / 2_000 };
            let mut batches = Vec::from_iter(passed.iter().map(|&(author, _)| (way_ms(author.0), author)));
            batches.sort();
            for &(way_ms, (from, shard)) in batches.iter().skip(1) {
                let duplicate = Duplicate {
                    sender: offer.sender,
                    class: offer.class,
                    cost: offer.cost,
                    is_own: batches[0].0 == 0,
                };
                self.notes
                    .entry(self.now_ms + way_ms)
                    .or_default()
                    .push(((reader, shard), Note::Duplicate(from, duplicate)));
            }
        }
        let first = passed.first().map(|&(to, lane)| (to, self.engine.entry(self.now_ms, offer, lane)));
        (passed.len(), first.is_some_and(|(to, entry)| self.judge(to, entry)))
    }

    /// What a take that needs `extra` steps costs. It runs at once.
    pub fn take(&mut self, to: Worker, offer: Offer, extra: u32) -> u32 {
        if self.admit(to, offer) { offer.cost + self.engine.run_take(self.now_ms, offer, extra) } else { 0 }
    }

    /// Whether it gets past its gateway and its worker, and by which lane.
    pub fn pass(&mut self, to: Worker, offer: Offer) -> Option<Admitted> {
        if let Some(queue) = &mut self.first_come {
            return queue.admit(self.random.random()).then_some(Admitted::Light);
        }
        let now_us = self.clock_us(to);
        let key = Key::new(self.now_ms, u128::from(self.judged) + self.record.shed as u128);
        let (shedder, worker) = (self.shedders.entry(to).or_default(), self.workers.get_mut(&to).unwrap());
        if shedder.judge(now_us, offer, key).is_err() {
            self.record.shed += 1;
            return None;
        }
        self.judged += 1;
        let verdict = worker.admit(now_us, offer);
        let arrives_ms = self.now_ms + self.throttle_age_us / 1_000;
        self.throttles
            .extend(verdict.err().map(|throttle| (arrives_ms, to, Answer::Throttle(offer, key, throttle))));
        verdict.ok()
    }

    fn poll(&mut self) {
        for from @ (replica, shard) in self.workers.keys().copied().collect::<Vec<_>>() {
            if self.paused_until_ms(from).is_some() {
                continue;
            }
            let now_us = self.clock_us(from);
            let worker = self.workers.get_mut(&from).unwrap();
            let arrives_ms = self.now_ms + self.throttle_age_us / 1_000;
            self.shedders.entry(from).or_default().report(now_us, |shed| {
                self.throttles.push_back((arrives_ms, from, Answer::Ration(worker.count_shed(now_us, shed))))
            });
            if let Some(bytes) = worker.tick(now_us) {
                if replica == ReplicaId(0) {
                    self.offers[usize::from(shard.0)] = Offers::of_shard(&bytes).unwrap();
                }
                let sibling = (replica, Shard(1 - shard.0));
                self.notes.entry(self.now_ms + 1).or_default().push((sibling, Note::Demand(shard, bytes)));
            }
            if let Some(bytes) = worker.take_usage(now_us) {
                for peer in ReplicaId::all().filter(|&peer| peer != replica) {
                    let arrives_ms = self.now_ms + 1 + self.layout.round_trip_us(replica, peer) / 2_000;
                    let note = Note::Usage(replica, bytes.clone());
                    self.notes.entry(arrives_ms).or_default().push(((peer, shard), note));
                }
            }
        }
    }
}
