//! Where this worker's heavy batches wait while links or disks carry less than is offered.
//!
//! Once a batch is in a socket or a log, nothing can pass it, and votes and executors wait for it. So a heavy batch leaves its
//! author only while the links have room, its own batches fill no queue at its port, and no more is on its way than gets
//! certified in a *round*, which is [`Timers::certificate_us`]. Light batches never wait here. What does wait is a backlog from
//! which the leader finds the capacity (`journal/one-rule-for-capacity.md`).
//!
//! A batch has its place in the lane, and so cannot be dropped. The queue is bounded in time by taking no heavy copy in while it is
//! [full](Backlog::is_full).

mod near_links;
#[cfg(test)]
mod tests;
mod window;

use std::collections::VecDeque;

use tidewater_policy::timers::Timers;
use tidewater_types::machine::Status;
use tidewater_types::packed::PackedBatch;
use tidewater_types::peer::LaneProgress;
use tidewater_types::send_queue::SendQueue;
use tidewater_types::venue::Layout;
use tidewater_types::{Micros, QUORUM, REPLICAS, ReplicaId};

use self::near_links::NearLinks;
use self::window::Window;

/// An executor needs every lane, and a different quorum may be quickest for each. So every link is waited for, but only while
/// more than three have been full within so many round trips, or the port is. Three slow replicas then cannot set the venue's rate.
const STRAGGLERS_ROUND_TRIPS: u64 = 24;
/// A link with so many of its windows queued has been left behind. A window may be smaller than one batch, so it takes so many
/// bytes too.
const LEFT_BEHIND_WINDOWS: u64 = 8;
const LEFT_BEHIND_BYTES: u64 = 256 << 10;
/// The rate at which the queue drains is averaged over about this time.
const RATE_US: f64 = 200_000.0;
/// A queue counts for no more than this multiple of its age. It would seem long while cold connections open their windows.
const MOST_AGES: u64 = 2;
/// It is full once a batch would wait so many times [`Timers::lagging_us`], which is 770 ms on `continental`. Each further
/// millisecond of a flood adds many to the wait, so it is believed sooner for that.
const LONGEST_LAGS: u64 = 6;
const FULL_AGES: u64 = 4;
const LATELY_US: Micros = 1_000_000;
/// Links' round trips are read about this often.
const LEAST_ROUND_US: Micros = 10_000;

/// By replica: the urgent and the bulk connection to each peer that is up.
pub type Links = [Option<[SendQueue; 2]>; REPLICAS];

struct Held {
    batch: PackedBatch,
    list_price: u32,
    /// By the queue's clock.
    cut_us: Micros,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// How long a batch that is cut now would wait.
    pub wait_us: Micros,
    /// That is too long, so no more should be taken in.
    pub is_full: bool,
}

/// What the oldest batch may wait for.
#[derive(Clone, Copy)]
enum Cause {
    Certificates,
    Sockets,
    Port,
}

const CAUSES: [&str; 3] = ["certificates", "sockets", "port"];

pub struct HeavyQueue {
    round_trip_us: Micros,
    stragglers_us: Micros,
    /// Until when each link counts as having been full.
    full_until_us: [Micros; REPLICAS],
    /// These replicas give no receipts. Answers to their fetches keep their links full, however long the lane waits.
    are_catching_up: [bool; REPLICAS],
    held: VecDeque<Held>,
    held_bytes: u64,
    window: Window,
    near_links: NearLinks,
    /// The bytes that have left since batches began to wait, and the time since. Both fade.
    drained_bytes: f64,
    drained_us: f64,
    faded_us: Micros,
    /// For how long in all the queue's clock has stood still.
    stopped_us: Micros,
    /// As of the last certificate.
    backlog: Backlog,
    /// What held the oldest batch at the last look, and when that was.
    waiting: Option<(Cause, Micros)>,
    waited_us: [Micros; CAUSES.len()],
    /// When a batch last had to wait.
    waited_at_us: Option<Micros>,
}

impl HeavyQueue {
    pub fn new(me: ReplicaId, layout: &Layout) -> Self {
        let quorum_us = layout.round_trip_us(me, layout.nearest(me)[QUORUM - 1]) + layout.pace_us;
        let round_us = (layout.longest_round_trip_us() + layout.pace_us).max(LEAST_ROUND_US);
        Self {
            round_trip_us: layout.longest_round_trip_us(),
            stragglers_us: STRAGGLERS_ROUND_TRIPS * quorum_us,
            full_until_us: [0; REPLICAS],
            are_catching_up: [false; REPLICAS],
            held: VecDeque::new(),
            held_bytes: 0,
            window: Window::new(&Timers::of(layout)),
            near_links: NearLinks::new(me, layout, round_us),
            drained_bytes: 0.0,
            drained_us: 0.0,
            faded_us: 0,
            stopped_us: 0,
            backlog: Backlog::default(),
            waiting: None,
            waited_at_us: None,
            waited_us: [0; CAUSES.len()],
        }
    }

    pub fn held_bytes(&self) -> u64 {
        self.held_bytes
    }

    /// Whether batches wait here because the network is full.
    pub fn waits_for_the_network(&self) -> bool {
        self.waiting.is_some_and(|(cause, _)| !matches!(cause, Cause::Certificates))
    }

    /// A throttled flood leaves the queue empty for much of the time, though the links or disks are still nearly full.
    pub fn has_lately_held(&self, now_us: Micros) -> bool {
        self.waited_at_us.is_some_and(|at_us| now_us < at_us + LATELY_US)
    }

    pub fn push(&mut self, now_us: Micros, batch: PackedBatch, list_price: u32) {
        if self.held.is_empty() {
            (self.drained_bytes, self.drained_us, self.faded_us) = (0.0, 0.0, now_us);
        }
        self.held_bytes += batch.0.body.len() as u64;
        self.held.push_back(Held { batch, list_price, cut_us: now_us - self.stopped_us });
    }

    /// The next batch and its list price, if it may leave.
    pub fn pop(&mut self, now_us: Micros, links: &Links) -> Option<(PackedBatch, u32)> {
        self.near_links.watch(now_us, links);
        if let Some((cause, since_us)) = self.waiting.take() {
            self.waited_us[cause as usize] += now_us - since_us;
        }
        let bytes = self.held.front()?.batch.0.body.len() as u64;
        if let Some(cause) = self.cause_to_wait(now_us, links) {
            (self.waiting, self.waited_at_us) = (Some((cause, now_us)), Some(now_us));
            return None;
        }
        let Held { batch, list_price, .. } = self.held.pop_front()?;
        self.held_bytes -= bytes;
        self.drained_bytes += bytes as f64;
        self.near_links.note_left(bytes);
        self.window.note_left(now_us, batch.0.tip.seq, bytes);
        Some((batch, list_price))
    }

    fn cause_to_wait(&mut self, now_us: Micros, links: &Links) -> Option<Cause> {
        if !self.window.has_room() {
            Some(Cause::Certificates)
        } else if !self.have_room(now_us, links) {
            Some(Cause::Sockets)
        } else {
            (!self.near_links.have_room(now_us, links)).then_some(Cause::Port)
        }
    }

    pub fn report(&self, status: &mut Status) {
        status.add("heavy_queue_bytes", &[], self.held_bytes as f64);
        for (cause, waited_us) in CAUSES.into_iter().zip(self.waited_us) {
            status.add("heavy_queue_wait_seconds_total", &[("cause", cause)], waited_us as f64 / 1e6);
        }
    }

    fn have_room(&mut self, now_us: Micros, links: &Links) -> bool {
        let bulk = links.iter().flatten().map(|[_, bulk]| bulk);
        for (until_us, link) in self.full_until_us.iter_mut().zip(links) {
            if link.is_some_and(|[_, bulk]| bulk.is_backed_up()) {
                *until_us = now_us + self.stragglers_us;
            }
        }
        // With too few links, peers fetch the lane through others, and the window alone paces it.
        let needed = bulk.clone().count().min(QUORUM - 1);
        let always_free = links
            .iter()
            .zip(self.full_until_us)
            .filter(|&(link, until_us)| link.is_some() && now_us >= until_us);
        let streamed = links.iter().zip(self.are_catching_up).filter(|(_, is_catching_up)| !is_catching_up);
        let mut streamed = streamed.filter_map(|(link, _)| link.as_ref()).map(|[_, bulk]| bulk);
        let straggles = |link: &SendQueue| {
            link.is_backed_up()
                && link.is_moving(self.round_trip_us)
                && link.bytes < LEFT_BEHIND_BYTES.max(LEFT_BEHIND_WINDOWS * link.window_bytes)
        };
        always_free.count() >= needed && !self.near_links.is_port_full(now_us)
            || bulk.clone().filter(|link| !link.is_backed_up()).count() >= needed && !streamed.any(straggles)
    }

    /// Takes the primary's word on this worker's heavy lane, and how far this worker's own disk has it.
    pub fn follow(&mut self, now_us: Micros, listed: &LaneProgress, synced: u64, timers: &Timers) {
        let mut held = listed.held;
        self.are_catching_up = held.map(|seq| seq == 0 && listed.committed > Some(0));
        held[listed.lane.replica.index()] = synced;
        held.sort_unstable();
        let certified = held[REPLICAS - QUORUM].max(listed.committed.unwrap_or(0));
        self.window.follow(now_us, certified, synced, timers);
        self.round_trip_us = timers.round_trip_us;
    }

    /// Works out what waits. A queue that has had no certificate for as long as a lane may lag could be very slow, or could lack
    /// a quorum, which admitting less would not bring. So its clock stops, and it stays as it was at the last certificate.
    pub fn backlog(&mut self, now_us: Micros, timers: &Timers) -> Backlog {
        let span_us = now_us - std::mem::replace(&mut self.faded_us, now_us);
        let Some(oldest) = self.held.front() else {
            self.backlog = Backlog::default();
            return self.backlog;
        };
        let stopped_us = now_us.saturating_sub(self.window.certified_us() + timers.lagging_us).min(span_us);
        self.stopped_us += stopped_us;
        if stopped_us > 0 {
            return self.backlog;
        }
        let kept = (-(span_us as f64) / RATE_US).exp();
        (self.drained_bytes, self.drained_us) =
            (kept * self.drained_bytes, kept * (self.drained_us + span_us as f64));
        // A queue that has only just begun says little of its rate, so the last round counts too.
        let (round_bytes, round_us) = self.window.last_round();
        let bytes_per_us = (self.drained_bytes + round_bytes as f64) / (self.drained_us + round_us as f64);
        let (wait_us, age_us) = (
            (self.held_bytes as f64 / bytes_per_us) as Micros,
            (now_us - self.stopped_us).saturating_sub(oldest.cut_us),
        );
        let is_full = wait_us > LONGEST_LAGS * timers.lagging_us
            && FULL_AGES * age_us > LONGEST_LAGS * timers.lagging_us;
        let backlog = Backlog { wait_us: wait_us.min(MOST_AGES * age_us), is_full };
        if self.window.certified_us() + span_us >= now_us {
            self.backlog = backlog;
        }
        backlog
    }
}
