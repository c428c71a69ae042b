//! One generator thread: it places its senders' resting quotes, and then sends each message when it is
//! due, whatever has or has not been answered.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::thread;

use anyhow::{Result, bail, ensure};
use tidewater_check::history::Recorder;
use tidewater_net::TURN_PER_WORK;
use tidewater_types::{Effect, Entry, Micros, cache};
use tidewater_workload::{Intent, Prices, Retry, RetryTo, RetryUntil, Schedule};

use super::connections::Connections;
use super::ledger::{End, Ledger};
use super::thread_load::{Cue, ThreadLoad};
use super::trader::{Message, Traders};
use super::{DRAIN_US, Progress, Shared};
use crate::clock;

/// How resting quotes and revocations are retried, whatever their group does.
const INSIST: Retry = Retry { after_us: 500_000, copies: 18, to: RetryTo::Same, until: RetryUntil::Outcome };
const RESTING_IN_FLIGHT: usize = 8192;
/// Bounds on one turn, so that a thread that is behind still reads its replies.
const DRAWS_PER_TURN: usize = 4096;
/// Draws are made so far ahead of their turn, to load what they need meanwhile: first the sender, and half way what that
/// points to.
const DRAWS_AHEAD: usize = 16;
const LOOK_UPS_PER_TURN: usize = 32;
const HANG_UPS_PER_TURN: usize = 64;
/// A busy thread draws a turn out to this many, so that more messages share a write. The wait counts as latency.
const LONGEST_TURNS: Micros = 6;
const TENDING_US: Micros = 5_000;

pub(super) struct Driver {
    shared: Arc<Shared>,
    published: Arc<Mutex<Progress>>,
    schedule: Schedule,
    drawn: VecDeque<Intent>,
    prices: Prices,
    senders: usize,
    traders: Traders,
    connections: Connections,
    cues: VecDeque<(Micros, Cue)>,
    to_hang_up: Vec<u32>,
    turn_us: Micros,
    next_tending_us: Micros,
}

impl Driver {
    pub fn new(
        shared: Arc<Shared>,
        thread_load: ThreadLoad,
        thread: u32,
        recorder: Recorder,
        published: Arc<Mutex<Progress>>,
    ) -> Result<Self> {
        recorder
            .reserve(thread_load.members.iter().map(|&it| shared.population.expected_messages(it)).sum())?;
        let groups = &shared.population.workload.groups;
        let policies = groups.iter().map(|group| group.retry).chain([Some(INSIST)]);
        let ledger = Ledger::new(policies, (thread_load.peak_per_s as usize).clamp(1 << 16, 1 << 22));
        Ok(Self {
            schedule: Schedule::new(shared.population.clone(), &thread_load.members),
            drawn: VecDeque::new(),
            prices: Prices::new(&shared.population.workload),
            senders: thread_load.members.len(),
            traders: Traders::new(shared.roster.clone(), thread_load.traders, thread),
            connections: Connections::new(thread_load.lines, ledger, shared.gateways.clone(), recorder)?,
            cues: thread_load.cues.into(),
            to_hang_up: Vec::new(),
            turn_us: thread_load.turn_us,
            next_tending_us: 0,
            published,
            shared,
        })
    }

    pub fn run(mut self) -> Result<()> {
        while !self.connections.all_up() {
            self.turn(clock::now_us(), Micros::MAX)?;
        }
        self.place_resting_quotes()?;
        self.connections.start_failovers(clock::now_us());
        self.connections.progress = Progress { ready: true, ..Progress::default() };
        let start_us = loop {
            let (now_us, start_us) = (clock::now_us(), self.shared.start_us.get().copied());
            match start_us {
                Some(start_us) if start_us <= now_us => break start_us,
                _ => self.turn(now_us, start_us.unwrap_or(Micros::MAX))?,
            }
        };
        self.connections.measuring = true;
        self.play(start_us)?;
        self.publish();
        self.connections.finish()
    }

    fn place_resting_quotes(&mut self) -> Result<()> {
        let quotes: Vec<_> = (0..self.senders).map(|sender| self.schedule.resting(sender)).collect();
        let mut quotes = quotes.into_iter().flatten().peekable();
        let mut in_flight = 0;
        while in_flight > 0 || quotes.peek().is_some() {
            let now_us = clock::now_us();
            for quote in quotes.by_ref().take(RESTING_IN_FLIGHT - in_flight) {
                self.act(quote, now_us);
                in_flight += 1;
            }
            self.turn(now_us, Micros::MAX)?;
            for (_, end) in self.connections.ledger.ended.drain(..) {
                match end {
                    End::Ran(Effect::Rejected(cause)) => bail!("a resting quote was rejected: {cause}"),
                    End::Ran(_) => in_flight -= 1,
                    End::NeverRan | End::Unknowable => bail!("a resting quote was refused until it expired"),
                }
            }
        }
        Ok(())
    }

    fn play(&mut self, start_us: Micros) -> Result<()> {
        let give_up_us = start_us + self.shared.population.workload.duration_us + DRAIN_US;
        // Every key has expired by then, and the venue is owed time to answer whatever is sent.
        self.connections.last_send_us = give_up_us - DRAIN_US / 2;
        self.drawn.extend(self.schedule.by_ref().take(DRAWS_AHEAD));
        loop {
            let now_us = clock::now_us();
            self.take_cues(start_us, now_us);
            for _ in 0..DRAWS_PER_TURN {
                let Some(intent) = self.drawn.pop_front_if(|it| start_us + it.due_us <= now_us) else {
                    break;
                };
                self.draw();
                self.prices.advance(intent.due_us);
                self.act(intent, start_us + intent.due_us);
            }
            let next_cue_us = self.cues.front().map(|&(at_us, _)| at_us);
            let next_us = self.drawn.front().map(|it| it.due_us).into_iter().chain(next_cue_us).min();
            if now_us >= give_up_us || next_us.is_none() && self.connections.ledger.is_empty() {
                ensure!(next_us.is_none(), "this machine cannot generate the workload's load");
                return Ok(());
            }
            self.turn(now_us, next_us.map_or(Micros::MAX, |next_us| start_us + next_us))?;
            self.learn();
        }
    }

    #[inline]
    fn draw(&mut self) {
        self.drawn.extend(self.schedule.next().inspect(|intent| self.traders.prefetch_sender(intent)));
        if let Some(line) = self.drawn.get(DRAWS_AHEAD / 2).and_then(|it| self.traders.prefetch_orders(it)) {
            cache::prefetch_all(self.connections.line(line));
        }
    }

    /// Writes what is queued, and then reads until the next turn: at `wanted_us`, or sooner for timers.
    fn turn(&mut self, now_us: Micros, wanted_us: Micros) -> Result<()> {
        self.follow_up(now_us);
        if now_us >= self.next_tending_us {
            self.next_tending_us = now_us + TENDING_US;
            self.connections.tend(now_us);
            self.publish();
        }
        self.connections.write()?;
        // A thread that is behind reads for as long as it wrote, or its replies would wait in its sockets.
        let writing_us = clock::now_us().saturating_sub(now_us);
        let reading_us = writing_us.max(self.turn_us / 2);
        let turn_us = (TURN_PER_WORK * writing_us).clamp(self.turn_us, LONGEST_TURNS * self.turn_us);
        let wanted_us = wanted_us.min(self.connections.next_timer_us()).min(self.next_tending_us);
        loop {
            let urgent = self.connections.has_work() || !self.to_hang_up.is_empty();
            let deadline_us = (now_us + turn_us).max(if urgent { 0 } else { wanted_us });
            // A thread that is woken by every reply costs the gateways a tenth of their time, which a client elsewhere would not.
            if deadline_us == now_us + turn_us && !self.connections.has_unread() {
                thread::sleep(clock::until(deadline_us));
            }
            self.connections.wait(deadline_us)?;
            self.connections.read(deadline_us.max(clock::now_us() + reading_us))?;
            if clock::now_us() >= deadline_us {
                return Ok(());
            }
        }
    }

    #[inline]
    fn act(&mut self, intent: Intent, due_us: Micros) {
        self.traders.act(intent, &self.prices, due_us, |message| {
            send(&self.shared, &mut self.connections, message, due_us)
        });
    }

    fn take_cues(&mut self, start_us: Micros, now_us: Micros) {
        while let Some((at_us, cue)) = self.cues.pop_front_if(|(at_us, _)| start_us + *at_us <= now_us) {
            match cue {
                Cue::Reconnect { group } => self.to_hang_up.extend(self.connections.group_lines(group)),
                Cue::Send { line, sender, action } => {
                    let entry = Entry { sender, key: self.traders.fresh_key(start_us + at_us), action };
                    send(
                        &self.shared,
                        &mut self.connections,
                        Message { entry, line, removes: None },
                        start_us + at_us,
                    );
                }
            }
        }
        // From the end, so that every sender dials its main connection before any dials a spare.
        for line in self.to_hang_up.drain(self.to_hang_up.len().saturating_sub(HANG_UPS_PER_TURN)..) {
            self.connections.hang_up(line);
        }
    }

    fn follow_up(&mut self, now_us: Micros) {
        self.connections.tend_failovers(now_us);
        while let Some((slot, due_us)) = self.connections.ledger.next_retry(now_us) {
            let first = self.connections.ledger.message(slot).line;
            let line = self.connections.usable(self.connections.line(first).partner.unwrap_or(first));
            self.connections.queue(line, slot, due_us);
        }
        for _ in 0..LOOK_UPS_PER_TURN {
            let Some(slot) = self.connections.ledger.next_look_up(now_us) else { break };
            self.connections.look_up(slot);
        }
    }

    /// Tells the senders which of their orders are not live after all.
    fn learn(&mut self) {
        for (message, end) in self.connections.ledger.ended.drain(..) {
            match end {
                End::NeverRan => self.traders.never_ran(&message),
                End::Ran(effect) => self.traders.ran(&message.entry, effect),
                End::Unknowable => {}
            }
        }
    }

    fn publish(&self) {
        *self.published.lock().expect("no holder panics") = self.connections.progress;
    }
}

#[inline]
fn send(shared: &Shared, connections: &mut Connections, message: Message, due_us: Micros) {
    let insist = shared.population.workload.groups.len();
    let policy = connections.line(message.line).group.filter(|_| connections.measuring).unwrap_or(insist);
    let (line, meant_for) =
        (connections.usable(message.line), connections.usual_gateway(message.line, due_us));
    let slot = connections.ledger.open(message, policy, meant_for);
    connections.queue(line, slot, due_us);
}
