//! A relay: it takes every block and the tickers from one upstream, whoever reads it. So a spare is as warm as the one
//! in use, and its readers' moves cost no executor anything. It runs no engine, and keeps nothing on disk.

mod reader;

use std::collections::BTreeMap;

use tidewater_policy::timers::Timers;
use tidewater_types::client::Topic;
use tidewater_types::machine::{Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{Message, ToExecutor};
use tidewater_types::seal::Rules;
use tidewater_types::venue::Layout;
use tidewater_types::{Height, Micros, NodeId};

use self::reader::Reader;
use crate::{Body, Supply};

/// The longest time between two polls.
const TICK_US: Micros = 10_000;
/// Several seconds of a burst, so that a reader which comes from a failed relay finds what it lacks.
const CACHE_BYTES: usize = 128 << 20;

pub struct Relay {
    supply: Supply,
    readers: BTreeMap<NodeId, Reader>,
    /// The newest block that an upstream in use has reported.
    published: Height,
    /// The newest block that the stream has brought, and when.
    reached: (Height, Micros),
    /// As upstreams have said. Releases that cannot run these are shut out.
    required: Rules,
    /// They wait a turn, so that other relays are sent the whole block first.
    jobs: Vec<Body>,
    polled_us: Option<Micros>,
    outage_us: Micros,
}

impl Relay {
    /// `upstreams` are executors or else relays, best first.
    pub fn new(upstreams: &[NodeId], layout: &Layout) -> Self {
        let timers = Timers::of(layout);
        let mut supply = Supply::new(upstreams, &timers);
        supply.blocks.room_bytes = CACHE_BYTES;
        [Topic::Blocks, Topic::Tickers(None)].into_iter().for_each(|topic| supply.follow(topic));
        Self {
            supply,
            readers: BTreeMap::new(),
            published: Height(0),
            reached: (Height(0), 0),
            required: Rules::UNPROVEN,
            jobs: Vec::new(),
            polled_us: None,
            outage_us: timers.unavailable_us,
        }
    }

    /// Whether blocks are coming.
    pub fn is_live(&self, now_us: Micros) -> bool {
        self.reached.0 > Height(0) && now_us < self.reached.1 + self.outage_us
    }
}

impl Machine for Relay {
    fn handle_message(&mut self, now: Now, from: NodeId, message: Message, out: &mut Outbox) {
        if self.supply.is_upstream(from) {
            if let Message::Executor(ToExecutor::Reached(_, required)) = message
                && required > self.required
            {
                self.required = required;
                out.require(required);
            }
            self.supply.handle_message(now.mono_us, from, message, out);
        } else if let (Some(reader), Message::Executor(message)) = (self.readers.get_mut(&from), message) {
            reader.handle_message(now.mono_us, message, out);
        }
    }

    fn handle_link(&mut self, _now: Now, peer: NodeId, up: bool, _out: &mut Outbox) {
        if !up {
            self.readers.remove(&peer);
            self.supply.link_down(peer);
        } else if !self.supply.is_upstream(peer) {
            self.readers.insert(peer, Reader::new(peer));
        }
    }

    fn poll(&mut self, now: Now, out: &mut Outbox) -> Result<Micros, Halt> {
        let Self { supply, readers, jobs, .. } = self;
        let now_us = now.mono_us;
        let gap_us = now_us - self.polled_us.replace(now_us).unwrap_or(now_us);
        if gap_us > 3 * TICK_US {
            supply.excuse(gap_us);
        }
        for index in jobs.drain(..).map(Body::index) {
            if !index.is_complete() {
                let height = index.of.height;
                return Err(Halt::Unsafe(format!(
                    "block {height} has a record of a later release. Start that release"
                )));
            }
            supply.indexed(index);
        }

        self.published = self.published.max(supply.reached());
        if let Some(newest) = supply.blocks.newest_streamed().filter(|&newest| newest > self.reached.0) {
            (self.reached, self.published) = ((newest, now_us), self.published.max(newest));
            out.multicast(readers.keys().copied(), ToExecutor::Reached(newest, self.required));
        }
        let mut more = supply.poll(now_us, self.published, None, out);
        let news = supply.take_news();
        for reader in readers.values_mut() {
            more |= reader.stream(now_us, supply, out);
            reader.answer(now_us, &news, supply, out);
        }
        supply.ask(now_us, |_, _| true, out);
        jobs.extend(supply.jobs());
        Ok(if more || !jobs.is_empty() { now_us } else { now_us + TICK_US })
    }

    fn status(&self, now: Now) -> Status {
        let waiting_for = (!self.is_live(now.mono_us)).then(|| "a new block from an upstream".to_owned());
        let mut status = Status { waiting_for, ..Status::default() };
        status.add("height", &[], self.reached.0.0 as f64);
        status.add("relay_streams", &[], self.readers.values().filter(|it| it.is_streaming()).count() as f64);
        self.supply.report(&mut status);
        status
    }
}
