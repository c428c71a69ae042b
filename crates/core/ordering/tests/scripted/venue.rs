//! Seven primaries with no workers, whose links, pauses and disks a script controls. Time passes in steps of 1 ms.

use std::collections::{BTreeMap, VecDeque};

use tidewater_ordering::Primary;
use tidewater_store::FakeDisk;
use tidewater_types::dag::{Anchor, AnchorId, Standing, Start};
use tidewater_types::delta::Differ;
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::peer::{Message, ToExecutor, ToPrimary};
use tidewater_types::venue::Layout;
use tidewater_types::vertex::{Gossip, Vertex};
use tidewater_types::{Incarnation, NodeId, REPLICAS, ReplicaId};

pub const ALL: &[usize] = &[0, 1, 2, 3, 4, 5, 6];
const PATIENCE_MS: u64 = 5_000;

pub enum Disk {
    Kept,
    Empty,
}

pub struct Replica {
    pub primary: Primary,
    pub disk: FakeDisk,
    differ: Differ,
    /// Its newest vertex, heard or not.
    pub said: Vertex,
    pub is_paused: bool,
    pub disk_hangs: bool,
    /// The anchors that it asks for do not come.
    pub fetches_in_vain: bool,
    /// The link that it has taken up to each other replica.
    sessions: [u64; REPLICAS],
}

#[derive(Default)]
struct Path {
    /// Each with its link. One without a message begins that link.
    packets: VecDeque<(u64, Option<Message>)>,
    is_held: bool,
}

pub struct Venue {
    pub replicas: Vec<Replica>,
    pub now_ms: u64,
    /// What executors say when they start. `None` if they never finish loading.
    pub disk_low: Option<bool>,
    /// The newest anchor that any leader has written.
    pub proposed: Anchor,
    /// What any replica has committed, by index.
    committed: BTreeMap<u64, (AnchorId, Start)>,
    paths: [[Path; REPLICAS]; REPLICAS],
    starts: u64,
}

impl Replica {
    fn open(at: usize, incarnation: Incarnation, disk: FakeDisk, now: Now, disk_low: Option<bool>) -> Self {
        let me = ReplicaId(at as u8);
        let layout =
            Layout { shards: 1, regions: [0; REPLICAS], round_trips_us: vec![vec![2_000]], pace_us: 1_000 };
        let mut primary = Primary::open(me, layout, incarnation, disk.handle()).unwrap();
        let executed = |disk_low| ToPrimary::Executed {
            index: 0,
            height: Default::default(),
            header: Default::default(),
            snapshot: Default::default(),
            disk_low,
            done: Default::default(),
        };
        for message in [ToPrimary::Follow { after: 0 }].into_iter().chain(disk_low.map(executed)) {
            primary.handle_message(now, NodeId::Executor(me), message.into(), &mut Outbox::default());
        }
        let said = Vertex::empty(me, incarnation, 1);
        Self {
            primary,
            disk,
            differ: Differ::default(),
            said,
            is_paused: false,
            disk_hangs: false,
            fetches_in_vain: false,
            sessions: [0; REPLICAS],
        }
    }
}

impl Venue {
    /// A venue that has been running for a while.
    pub fn running() -> Self {
        let mut venue = Self {
            replicas: Vec::new(),
            now_ms: 1_000,
            disk_low: Some(false),
            proposed: Anchor::genesis(1),
            committed: BTreeMap::new(),
            paths: Default::default(),
            starts: 0,
        };
        let first = |at| Replica::open(at, Incarnation(1), FakeDisk::default(), venue.now(), venue.disk_low);
        venue.replicas = (0..REPLICAS).map(first).collect();
        venue.restart(ALL, Disk::Empty);
        venue.run(1_000);
        venue.await_a_commit();
        venue
    }

    pub fn now(&self) -> Now {
        Now { mono_us: 1_000 * self.now_ms, wall_ms: 1_800_000_000_000 + self.now_ms }
    }

    pub fn leader(&self) -> usize {
        self.proposed.id.term.leader.index()
    }

    /// The replicas, with the leader first.
    pub fn cast(&self) -> Vec<usize> {
        let mut cast = ALL.to_vec();
        cast.sort_by_key(|&at| at != self.leader());
        cast
    }

    pub fn are_caught_up(&self, replicas: &[usize]) -> bool {
        replicas.iter().all(|&at| self.replicas[at].said.standing == Standing::Active)
    }

    /// Each gets new links, as soon as their paths let anything through.
    pub fn restart(&mut self, replicas: &[usize], disk: Disk) {
        for &at in replicas {
            self.starts += 1;
            let disk = match disk {
                Disk::Kept => self.replicas[at].disk.copy(),
                Disk::Empty => FakeDisk::default(),
            };
            self.replicas[at] =
                Replica::open(at, Incarnation(self.starts << 32), disk, self.now(), self.disk_low);
            for (from, to) in pairs(&[at], ALL).chain(pairs(ALL, &[at])) {
                self.paths[from][to].packets = VecDeque::from([(self.starts, None)]);
            }
        }
    }

    pub fn pause(&mut self, replicas: &[usize], is_paused: bool) {
        replicas.iter().for_each(|&at| self.replicas[at].is_paused = is_paused);
    }

    /// Keeps back what is sent one way.
    pub fn hold(&mut self, from: &[usize], to: &[usize]) {
        pairs(from, to).for_each(|(from, to)| self.paths[from][to].is_held = true);
    }

    pub fn release(&mut self, from: &[usize], to: &[usize]) {
        pairs(from, to).for_each(|(from, to)| self.paths[from][to].is_held = false);
    }

    pub fn cut(&mut self, one: &[usize], other: &[usize]) {
        self.hold(one, other);
        self.hold(other, one);
    }

    pub fn join(&mut self, one: &[usize], other: &[usize]) {
        self.release(one, other);
        self.release(other, one);
    }

    pub fn run(&mut self, span_ms: u64) {
        (0..span_ms).for_each(|_| self.step());
    }

    /// Returns how many milliseconds that took.
    #[track_caller]
    pub fn run_until(&mut self, done: impl Fn(&Self) -> bool) -> u64 {
        let began_ms = self.now_ms;
        while !done(self) {
            assert!(self.now_ms < began_ms + PATIENCE_MS, "waited {PATIENCE_MS} ms in vain");
            self.step();
        }
        self.now_ms - began_ms
    }

    /// Runs until an anchor that could order trades has been written and has committed.
    #[track_caller]
    pub fn await_a_commit(&mut self) -> u64 {
        let before = self.proposed.id;
        self.run_until(|venue| venue.has_committed_since(before))
    }

    pub fn has_committed_since(&self, before: AnchorId) -> bool {
        self.committed.values().next_back().is_some_and(|&(id, start)| id > before && start == Start::Warm)
    }

    fn step(&mut self) {
        self.now_ms += 1;
        let (now, mut outboxes) = (self.now(), Vec::new());
        for (at, replica) in self.replicas.iter_mut().enumerate().filter(|(_, it)| !it.is_paused) {
            let mut out = Outbox::default();
            for from in (0..REPLICAS).filter(|&from| from != at) {
                let (path, peer) = (&mut self.paths[from][at], NodeId::Primary(ReplicaId(from as u8)));
                while let Some((session, message)) = path.packets.pop_front_if(|_| !path.is_held) {
                    match message {
                        None => {
                            replica.sessions[from] = session;
                            replica.primary.handle_link(now, peer, true, &mut out);
                        }
                        Some(_) if session != replica.sessions[from] => {}
                        Some(Message::Primary(ToPrimary::Anchors { .. })) if replica.fetches_in_vain => {}
                        Some(message) => replica.primary.handle_message(now, peer, message, &mut out),
                    }
                }
            }
            replica.primary.poll(now, &mut out).unwrap_or_else(|halt| panic!("replica {at} halts: {halt}"));
            if !replica.disk_hangs {
                replica.disk.settle();
            }
            outboxes.push((at, out));
        }
        for (at, out) in outboxes {
            out.0.into_iter().for_each(|command| self.carry_out(at, command));
        }
    }

    fn carry_out(&mut self, at: usize, command: Command) {
        let (peers, message) = match command {
            Command::Send(peer, message) => (vec![peer], message),
            Command::Multicast(peers, message) => (peers, message),
            Command::Dial(_) | Command::HangUp(_) | Command::Require(_) => return,
        };
        let replica = &mut self.replicas[at];
        match &message {
            Message::Primary(ToPrimary::Vertex { difference, .. }) => {
                (_, replica.said) = replica.differ.read::<(Gossip, Vertex)>(&mut &difference[..]).unwrap();
                if let Some(anchor) = replica.said.anchor.as_deref().filter(|it| it.id > self.proposed.id) {
                    self.proposed = anchor.clone();
                }
            }
            Message::Executor(ToExecutor::Committed { anchors, .. }) => {
                for anchor in anchors {
                    let (first, _) =
                        *self.committed.entry(anchor.id.index).or_insert((anchor.id, anchor.start));
                    assert_eq!(anchor.id, first, "forked: replica {at} has undone a commit");
                }
            }
            _ => {}
        }
        for peer in peers {
            if let NodeId::Primary(to) = peer {
                let packet = (replica.sessions[to.index()], Some(message.clone()));
                self.paths[at][to.index()].packets.push_back(packet);
            }
        }
    }
}

fn pairs<'a>(from: &'a [usize], to: &'a [usize]) -> impl Iterator<Item = (usize, usize)> + 'a {
    from.iter().flat_map(move |&from| to.iter().map(move |&to| (from, to))).filter(|(from, to)| from != to)
}
