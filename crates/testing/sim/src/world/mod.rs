//! The event loop: it feeds each machine its inputs, and carries out what the machine asks for.

mod duplicates;
mod effort;
mod epochs;
mod links;
mod old_releases;
mod relays;
mod releases;
mod store;
mod volume;

use rand::Rng;
use tidewater_gateway::ConnectionId;
use tidewater_gateway::ReadThrough;
use tidewater_types::clock::ClockState;
use tidewater_types::machine::{Command, Halt, Machine, Now, Outbox};
use tidewater_types::peer::Message;
use tidewater_types::peer::ToPrimary;
use tidewater_types::send_queue::SendQueues;
use tidewater_types::{GatewayId, Micros, NodeId, QUORUM, REPLICAS, release};

pub use self::duplicates::Unheard;
use self::effort::Effort;
pub use self::volume::Volume;
use crate::agenda::Agenda;
use crate::clients::{Call, Clients};
use crate::network::{Flow, Network, Packet, Session, Step};
use crate::node::{self, Index, Node, Program};
use crate::outcome::Coverage;
use crate::scenario::Scenario;
use crate::witness::{self, Witness};
use crate::{MS, Random};

/// How long a machine may go on taking inputs before it is polled.
const GATHER_US: Micros = 200;
const CLIENT_DELAY_US: Micros = 100;
const LEAST_SYNC_US: Micros = 100;

enum Event {
    Packet { from: Index, session: Session, packet: Packet },
    Wire(Flow, Step),
    Connect { peer: Index },
    Call(ConnectionId, Call),
    Poll,
    DiskDone { boot: u32, left_bytes: u64 },
    Start { boot: u32 },
}

pub struct World<'a> {
    pub scenario: &'a Scenario,
    pub random: Random,
    pub nodes: Vec<Node>,
    pub network: Network,
    /// By replica.
    pub volumes: [Volume; REPLICAS],
    pub clients: Clients,
    pub witness: Witness,
    pub coverage: Coverage,
    pub diary: Vec<String>,
    /// By node.
    pub efforts: Vec<Effort>,
    /// From then on the operator asks for the upgrade to be final.
    pub finalize_at_us: Micros,
    /// Some leader has taken that order.
    pub is_finalized: bool,
    pub is_store_healed: bool,
    store_period: u64,
    /// The nodes that have had two processes, and the fewest shards that the operator has asked for.
    duplicated: Vec<Index>,
    pub fewest_shards: u8,
    agenda: Agenda<(Index, Event)>,
    outbox: Outbox,
    /// By node, as of its last poll.
    send_queues: Vec<SendQueues>,
}

/// Why a run cannot go on.
pub type Failure = String;

impl<'a> World<'a> {
    pub fn new(scenario: &'a Scenario, mut random: Random) -> Self {
        let nodes = node::all(scenario);
        Self {
            scenario,
            network: Network::new(scenario, nodes.iter().map(|node| node.site).collect()),
            volumes: Default::default(),
            send_queues: vec![SendQueues::default(); nodes.len()],
            efforts: vec![Effort::default(); nodes.len()],
            nodes,
            clients: Clients::new(scenario, &mut random),
            random,
            witness: Witness::new(scenario.layout.shards),
            coverage: Coverage::default(),
            diary: Vec::new(),
            finalize_at_us: Micros::MAX,
            is_finalized: false,
            is_store_healed: false,
            store_period: 0,
            duplicated: Vec::new(),
            fewest_shards: u8::MAX,
            agenda: Agenda::new(),
            outbox: Outbox::default(),
        }
    }

    pub fn now_us(&self) -> Micros {
        self.agenda.now_us()
    }

    pub fn index(&self, id: NodeId) -> Index {
        node::index(self.scenario, id)
    }

    pub fn note(&mut self, line: impl std::fmt::Display) {
        let line = format!("{:7.3} s  {line}", self.now_us() as f64 / 1e6);
        tracing::info!("{line}");
        self.diary.push(line);
    }

    pub fn run_for(&mut self, span_us: Micros) -> Result<(), Failure> {
        let until_us = self.now_us() + span_us;
        while self.now_us() < until_us {
            self.witness.time.tick(self.now_us());
            self.keep_finalizing();
            self.tend_store();
            self.clients.is_easing = self.witness.time.state == ClockState::Easing;
            self.strike_a_relay();
            let due_us = self.clients.act(self.now_us());
            self.place_calls();
            while let Some((order, (index, event))) = self.agenda.next(until_us.min(due_us)) {
                let mut resumes_us = self.nodes[index].paused_until_us;
                if let Event::Packet { from, .. } = event
                    && let severed_us = &self.network.path(from, index).severed_us
                    && severed_us.start <= self.agenda.now_us()
                {
                    resumes_us = resumes_us.max(severed_us.end);
                }
                if self.now_us() < resumes_us
                    && !matches!(event, Event::DiskDone { .. } | Event::Poll | Event::Wire(..))
                {
                    self.agenda.put_off(resumes_us, order, (index, event));
                    continue;
                }
                let _span =
                    tracing::info_span!("at", us = self.now_us(), node = %self.nodes[index].id).entered();
                self.handle(index, event)?;
            }
        }
        Ok(())
    }

    /// Runs until `done`, which must come within `limit_us`.
    pub fn run_until(
        &mut self,
        what: &str,
        limit_us: Micros,
        mut done: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Failure> {
        let deadline_us = self.now_us() + limit_us;
        while !done(self) {
            if self.now_us() >= deadline_us {
                return Err(format!("no progress: waited {} ms for {what}", limit_us / MS));
            }
            self.run_for(10 * MS)?;
        }
        Ok(())
    }

    /// Whether four replicas say that they have caught up.
    pub fn has_a_quorum(&mut self) -> bool {
        let now_us = self.now_us();
        let primaries = self.nodes.iter_mut().filter(|node| matches!(node.id, NodeId::Primary(_)));
        let metrics = primaries.filter_map(|node| node.status(now_us)).flat_map(|status| status.metrics);
        metrics.filter(|metric| metric.name == "caught_up" && metric.value == 1.0).count() >= QUORUM
    }

    /// Starts a node that is down, unless it is started or stopped again first.
    pub fn start_at(&mut self, at_us: Micros, index: Index) {
        self.agenda.add(at_us, (index, Event::Start { boot: self.nodes[index].boot }));
    }

    /// Ends a node's program. If `silently`, as in a power cut, its peers find out only later.
    pub fn stop(&mut self, index: Index, silently: bool) {
        self.drop_links(index, silently);
        self.nodes[index].stop(&mut self.random);
        if let NodeId::Gateway(gateway) = self.nodes[index].id {
            self.clients.disconnected(self.now_us(), gateway);
        }
    }

    fn place_calls(&mut self) {
        for (gateway, connection, call) in std::mem::take(&mut self.clients.calls) {
            let index = self.index(NodeId::Gateway(gateway));
            self.agenda.add(self.now_us() + CLIENT_DELAY_US, (index, Event::Call(connection, call)));
        }
    }

    fn handle(&mut self, index: Index, event: Event) -> Result<(), Failure> {
        let now_us = self.now_us();
        let node = &mut self.nodes[index];
        release::play(node.release);
        match event {
            Event::Packet { from, session, packet } => {
                self.check_is_readable(from, index, session, &packet)?;
                self.receive(from, index, session, packet);
            }
            Event::Wire(flow, step) => self.move_packets(flow, step),
            Event::Connect { peer } => self.connect(index, peer),
            Event::Call(connection, call) => self.call(index, connection, call),
            Event::Poll if node.poll_due_us == now_us => return self.poll(index),
            Event::DiskDone { boot, left_bytes: bytes @ 1.. } if boot == node.boot => {
                let (takes_us, left_bytes) = self.volumes[node.site.index()].write(now_us, bytes);
                self.agenda.add(now_us + takes_us, (index, Event::DiskDone { boot, left_bytes }));
            }
            Event::DiskDone { boot, .. } if boot == node.boot => {
                node.disk.step();
                node.disk_busy = false;
                self.poll_by(now_us, index);
            }
            Event::Start { boot } if boot == node.boot && !node.is_unlisted => return self.start(index),
            Event::Poll | Event::DiskDone { .. } | Event::Start { .. } => {}
        }
        Ok(())
    }

    fn start(&mut self, index: Index) -> Result<(), Failure> {
        let now_us = self.now_us();
        let node = &mut self.nodes[index];
        if let Err(error) = node.start(now_us, self.scenario, &self.witness.proofs.disks, &mut self.random) {
            let failure = format!("{} cannot start: {error}", node.id);
            if node.disk.has_erred() {
                self.restart_for_a_disk_error(index);
                return Ok(());
            }
            return if self.replace_if_too_old(index, &failure) { Ok(()) } else { Err(failure) };
        }
        tracing::info!("started");
        match node.id {
            NodeId::Gateway(gateway) => self.clients.connect(gateway),
            NodeId::Executor(_) => {
                let request = self.witness.subscription();
                self.give(index, |machine, now, out| {
                    machine.handle_link(now, witness::ID, true, out);
                    machine.handle_message(now, witness::ID, request, out);
                });
            }
            _ => {}
        }
        self.poll(index)
    }

    /// Gives a running machine an input, and sees that it is polled soon.
    fn give(&mut self, index: Index, input: impl FnOnce(&mut dyn Machine, Now, &mut Outbox)) {
        let now_us = self.now_us();
        let now = self.nodes[index].now(now_us);
        let Some(program) = &mut self.nodes[index].program else { return };
        std::mem::swap(self.outbox.queues_mut(), &mut self.send_queues[index]);
        input(program.machine(), now, &mut self.outbox);
        std::mem::swap(self.outbox.queues_mut(), &mut self.send_queues[index]);
        self.poll_by(now_us + GATHER_US.max(self.scenario.jitter_us / 8), index);
        self.carry_out(index);
    }

    fn call(&mut self, index: Index, connection: ConnectionId, call: Call) {
        let now_us = self.now_us();
        let now = self.nodes[index].now(now_us);
        let Some(Program::Gateway(gateway)) = &mut self.nodes[index].program else { return };
        match call {
            Call::Open => gateway.open(now, connection),
            Call::LogIn(public_key) => gateway.vouch(now, connection, public_key),
            Call::Request(request) => gateway.handle_request(now, connection, request),
            Call::Close => gateway.close(connection),
        }
        self.poll_by(now_us + GATHER_US, index);
    }

    fn poll_by(&mut self, at_us: Micros, index: Index) {
        let node = &mut self.nodes[index];
        let at_us = at_us.max(node.paused_until_us);
        if at_us < node.poll_due_us {
            node.poll_due_us = at_us;
            self.agenda.add(at_us, (index, Event::Poll));
        }
    }

    fn poll(&mut self, index: Index) -> Result<(), Failure> {
        let now_us = self.now_us();
        let node = &mut self.nodes[index];
        node.poll_due_us = Micros::MAX;
        if now_us < node.paused_until_us {
            self.poll_by(now_us, index);
            return Ok(());
        }
        let (id, now) = (node.id, node.now(now_us));
        let Some(program) = &mut node.program else { return Ok(()) };
        let last_poll_us = std::mem::replace(&mut node.polled_us, now.mono_us);
        if let (Program::Gateway(gateway), true) = (&mut *program, self.scenario.gateways_time_their_input) {
            gateway.set_input_read(last_poll_us, ReadThrough::all(last_poll_us));
        }
        std::mem::swap(self.outbox.queues_mut(), &mut self.send_queues[index]);
        self.outbox.set_turn_us(self.efforts[index].turn_us);
        let is_quick = (now_us / MS + 137 * index as u64) % 1_000 < self.scenario.spare_cores_ms;
        self.outbox.set_quick_pace_us(is_quick.then_some(self.scenario.layout.pace_us / 2));
        let polled = program.machine().poll(now, &mut self.outbox);
        std::mem::swap(self.outbox.queues_mut(), &mut self.send_queues[index]);
        let due_us = match polled {
            Ok(due_us) => due_us,
            Err(halt) => return self.halted(index, halt),
        };
        match (program, id) {
            (Program::Executor(both), _) => self.witness.header(now_us, id, both.executor.header())?,
            (Program::Primary(primary), _) => {
                primary.epoch().into_iter().for_each(|it| self.follow_commits(index, it))
            }
            (Program::Gateway(_), NodeId::Gateway(gateway)) => self.serve_clients(index, gateway),
            _ => {}
        }
        self.poll_by(now_us.saturating_add(due_us.saturating_sub(now.mono_us).max(20)), index);
        self.efforts[index].note_poll(now_us, &self.outbox);
        if let Some(Program::Executor(it)) = &mut self.nodes[index].program {
            it.executor.note_time(now.mono_us + self.efforts[index].done_us - now_us);
        }
        self.carry_out(index);
        self.measure_links(index);
        if let busy_us @ 1.. = self.efforts[index].take_us() {
            self.nodes[index].paused_until_us = now_us + busy_us;
        }
        self.drive_disk(index);
        self.witness.verdict()
    }

    /// Only a disk that was made to fail, a duplicate, or an upgrade may stop a node. Its supervisor then starts it again.
    fn halted(&mut self, index: Index, halt: Halt) -> Result<(), Failure> {
        let id = self.nodes[index].id;
        if self.replace_if_too_old(index, &halt.to_string()) {
            return Ok(());
        }
        if matches!(halt, Halt::Disk(_)) && self.nodes[index].disk.has_erred() {
            self.carry_out(index);
            self.restart_for_a_disk_error(index);
            return Ok(());
        }
        let is_full = matches!(&halt, Halt::Disk(error) if error.kind() == std::io::ErrorKind::StorageFull);
        // A worker whose shard was dropped, and is wanted again, needs new lanes too.
        let may_be_superseded = matches!(id, NodeId::Worker(_, shard)
            if shard.0 >= self.fewest_shards || self.duplicated.contains(&index));
        if !(is_full || may_be_superseded && matches!(halt, Halt::Superseded(_))) {
            return Err(format!("{id} halted: {halt}"));
        }
        self.note(format_args!("{id} stops: {halt}"));
        self.carry_out(index);
        self.restart_process(index, 20 * MS);
        Ok(())
    }

    fn restart_for_a_disk_error(&mut self, index: Index) {
        self.coverage.count("stops for disk errors");
        self.restart_process(index, 100 * MS);
    }

    fn restart_process(&mut self, index: Index, after_us: Micros) {
        let (process, restart_us) = (self.nodes[index].process(), self.now_us() + after_us);
        for index in 0..self.nodes.len() {
            if self.nodes[index].process() == process {
                self.stop(index, false);
                self.start_at(restart_us, index);
            }
        }
    }

    fn serve_clients(&mut self, index: Index, id: GatewayId) {
        let now_us = self.now_us();
        let now = self.nodes[index].now(now_us);
        let Some(Program::Gateway(gateway)) = &mut self.nodes[index].program else { return };
        self.clients.readers.rules.insert(id, gateway.rules());
        for (connection, reply) in gateway.replies() {
            self.clients.receive(now_us, id, connection, reply);
        }
        let jobs: Vec<_> = gateway.jobs().collect();
        let busy = !jobs.is_empty();
        jobs.into_iter().for_each(|job| gateway.handle_done(now, job.run()));
        if self.scenario.gateways_time_their_input
            && let Some(due_us) = gateway.set_output_written(now.mono_us, None)
        {
            self.poll_by(now_us + due_us.saturating_sub(now.mono_us).max(20), index);
        }
        if busy {
            self.poll_by(now_us, index);
        }
        self.place_calls();
    }

    fn drive_disk(&mut self, index: Index) {
        let now_us = self.now_us();
        let node = &mut self.nodes[index];
        if !node.disk_busy && node.disk.is_busy() {
            node.disk_busy = true;
            let slow_us = if now_us < node.slow_disk.1 { node.slow_disk.0 } else { 0 };
            // Its reads are as slow.
            let stuck_until_us = node.now(now_us).mono_us + slow_us;
            if let Some(Program::Executor(both)) = &mut node.program {
                both.archivist_stuck_until_us = stuck_until_us;
            }
            let bytes = node.disk.take_bytes_to_write();
            let volume = node.id.replica().map(|replica| &mut self.volumes[replica.index()]);
            let (queued_us, left_bytes) = volume.map_or((0, 0), |volume| volume.write(now_us, bytes));
            let takes_us = LEAST_SYNC_US
                + queued_us
                + slow_us
                + self.random.random_range(0..=self.scenario.jitter_us / 2);
            self.agenda.add(now_us + takes_us, (index, Event::DiskDone { boot: node.boot, left_bytes }));
        }
    }

    fn carry_out(&mut self, index: Index) {
        let mut commands = std::mem::take(&mut self.outbox.0);
        for command in commands.drain(..) {
            match command {
                Command::Send(to, message) => self.send(index, to, message),
                Command::Multicast(peers, message) => {
                    if let (
                        NodeId::Primary(replica),
                        Message::Primary(ToPrimary::Vertex { difference, .. }),
                    ) = (self.nodes[index].id, &message)
                    {
                        self.witness.vertex(replica, difference);
                    }
                    let copies = std::iter::repeat_n(message, peers.len());
                    peers.into_iter().zip(copies).for_each(|(to, message)| self.send(index, to, message));
                }
                Command::Dial(peer) => self.dial(index, self.index(peer)),
                Command::HangUp(peer) => self.hang_up(index, self.index(peer)),
                Command::Require(rules) => self.require(index, rules),
            }
        }
        self.outbox.0 = commands;
    }
}
