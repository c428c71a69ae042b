//! A venue's files on loopback, and a few of its nodes' links, turned by one thread.

use std::net::TcpListener;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tidewater_config::tls::Authority;
use tidewater_config::{Address, ClusterFile, Folder, HostList};
use tidewater_net::{Event, Net, mono_us};
use tidewater_types::machine::{Command, Outbox};
use tidewater_types::{NodeId, ReplicaId};

/// In regions 0, 1 and 2.
pub const A: NodeId = NodeId::Primary(ReplicaId(0));
pub const B: NodeId = NodeId::Primary(ReplicaId(3));
pub const C: NodeId = NodeId::Primary(ReplicaId(5));

pub struct Venue {
    pub file: ClusterFile,
    _dir: TempDir,
}

impl Venue {
    pub fn new(emulate: bool) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let folder = Folder::new(dir.path());
        let hosts =
            HostList::load(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/hosts.toml").as_ref())
                .unwrap();
        let mut ports = 7000..;
        let mut file = ClusterFile { emulate, ..hosts.plan(&folder, |_| Ok(ports.next().unwrap())).unwrap() };
        let authority = Authority::open(&folder).unwrap();
        for node in [A, B, C] {
            file.replicas[node.replica().unwrap().index()].primary = free_address();
            authority.issue(&file, node, &folder).unwrap();
        }
        file.save(&folder).unwrap();
        Self { file, _dir: dir }
    }

    pub fn start(&self, node: NodeId) -> End {
        End::new(&self.file, node)
    }
}

/// Each is on a loopback address of its own, where no other test can take the port meanwhile.
pub fn free_address() -> Address {
    let [b, c, d] = [(); 3].map(|()| rand::random_range(1..255u8));
    let listener = TcpListener::bind(format!("127.{b}.{c}.{d}:0")).unwrap();
    listener.local_addr().unwrap().to_string().parse().unwrap()
}

pub struct End {
    pub net: Net,
    pub seen: Vec<Event>,
}

impl End {
    pub fn new(file: &ClusterFile, node: NodeId) -> Self {
        Self { net: Net::open(file, node).unwrap(), seen: Vec::new() }
    }

    pub fn command(&mut self, command: Command) {
        let mut out = Outbox::default();
        out.0.push(command);
        self.net.execute(&mut out);
    }

    pub fn turn(&mut self) {
        self.seen.extend(self.net.wait(mono_us() + 200).unwrap());
        self.net.execute(&mut Outbox::default());
    }
}

/// Turns all of `ends` until the first has seen `count` events, and takes those.
pub fn next_events(count: usize, ends: &mut [&mut End]) -> Vec<Event> {
    let start = Instant::now();
    while ends[0].seen.len() < count {
        assert!(start.elapsed() < Duration::from_secs(60), "stuck after {} events", ends[0].seen.len());
        ends.iter_mut().for_each(|end| end.turn());
    }
    ends[0].seen.drain(..count).collect()
}

pub fn turn_for_a_while(ends: &mut [&mut End]) {
    let start = Instant::now();
    while start.elapsed() < Duration::from_millis(400) {
        ends.iter_mut().for_each(|end| end.turn());
    }
}

pub fn expect_silence(ends: &mut [&mut End]) {
    turn_for_a_while(ends);
    ends.iter().for_each(|end| assert_eq!(end.seen, []));
}

pub fn link(dialler: (&mut End, NodeId), other: (&mut End, NodeId)) {
    dialler.0.command(Command::Dial(other.1));
    assert_eq!(next_events(1, &mut [dialler.0, other.0]), [up(other.1)]);
    assert_eq!(next_events(1, &mut [other.0, dialler.0]), [up(dialler.1)]);
}

pub fn up(peer: NodeId) -> Event {
    Event::Link { peer, up: true }
}

pub fn down(peer: NodeId) -> Event {
    Event::Link { peer, up: false }
}
