//! A real executor on a real disk, with its primary, workers and gateways played by the caller.

use std::hint::black_box;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use tidewater_executor::{Executor, OnOneThread, Retention, Role};
use tidewater_store::RealDisk;
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::peer::{Message, ToExecutor, ToGateway};
use tidewater_types::venue::Layout;
use tidewater_types::*;

use crate::traffic::{BEAT_US, Commit, SHARDS, genesis};

const ME: ReplicaId = ReplicaId(0);

pub struct Replica {
    pub machine: OnOneThread,
    /// Outcomes that went to its gateways, and the rejections among them.
    pub outcomes: usize,
    pub rejections: usize,
    began: Instant,
    out: Outbox,
    wire: Vec<u8>,
}

impl Replica {
    /// As on a venue with seven gateways, it serves one, and stands by for another.
    pub fn open(folder: &Path) -> Self {
        let toucher = std::thread::Builder::new().name("memory".into());
        toucher.spawn(tidewater_flat::touch_ahead).expect("a thread can be started");
        let layout =
            Layout { shards: SHARDS, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: BEAT_US };
        let disk = Box::new(RealDisk::open(folder, Arc::new(|| {})).expect("the folder can be written"));
        let (executor, archivist) =
            Executor::open(Role::Replica(ME), layout, &genesis(), Retention::default(), disk)
                .expect("the folder is this venue's");
        let index = tidewater_index::OnDisk::new(folder.join("index"));
        let machine = (executor, archivist.with_index(Box::new(index), 0)).into();
        let (began, out) = (Instant::now(), Outbox::default());
        let mut replica = Self { machine, outcomes: 0, rejections: 0, began, out, wire: Vec::new() };
        replica.receive(NodeId::Gateway(GatewayId(0)), ToExecutor::Attach(true));
        replica.receive(NodeId::Gateway(GatewayId(1)), ToExecutor::Shadow(true));
        replica
    }

    pub fn now(&self) -> Now {
        Now { mono_us: self.began.elapsed().as_micros() as Micros, wall_ms: 0 }
    }

    /// Returns once the commit's notices are encoded. So many more are `waiting`.
    pub fn run(&mut self, commit: &Commit, waiting: u64) {
        for shard in (0..SHARDS).map(Shard) {
            let batches = commit.batches.iter().filter(|batch| batch.lane.shard == shard).cloned().collect();
            // Through its encoding, as from a socket.
            let bytes = codec::encode(&ToExecutor::Batches(batches));
            self.receive(NodeId::Worker(ME, shard), borsh::from_slice(&bytes).expect("it was just encoded"));
        }
        let (anchors, newest) = (vec![commit.anchor.clone()], commit.anchor.id.index + waiting);
        self.receive(
            NodeId::Primary(ME),
            ToExecutor::Committed { anchors, newest, active: true, waits: Vec::new() },
        );
        while self.poll() {}
    }

    /// Says whether there is more to do at once.
    pub fn poll(&mut self) -> bool {
        let now = self.now();
        let again_us = self.machine.poll(now, &mut self.out).expect("the executor does not halt");
        for command in self.out.0.drain(..) {
            let (Command::Send(_, message) | Command::Multicast(_, message)) = command else { continue };
            self.wire.clear();
            codec::append(&mut self.wire, &message);
            black_box(&self.wire);
            let Message::Gateway(ToGateway::Executed { notices, .. }) = message else { continue };
            for notice in notices {
                let Fate::Ran { outcome, .. } = notice.fate else { continue };
                self.outcomes += 1;
                self.rejections += usize::from(matches!(outcome.effect, Effect::Rejected(_)));
            }
        }
        again_us <= now.mono_us
    }

    fn receive(&mut self, from: NodeId, message: ToExecutor) {
        self.machine.handle_message(self.now(), from, message.into(), &mut self.out);
    }
}
