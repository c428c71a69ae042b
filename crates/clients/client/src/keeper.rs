//! Keeps a first gateway connected, and a second while the client trades, its orders rest or the first is in doubt.
//! [`Pair`](tidewater_policy::failover::Pair) decides when to ping them and when to leave one.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tidewater_policy::failover::{self, Line, Step};
use tidewater_types::{Height, Micros, UnixMillis};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::backoff::Backoff;
use crate::connection::Connection;
use crate::link::{Judgement, Link, Route, lock};
use crate::watch::Watch;
use crate::{Endpoint, session};

/// A second gateway is kept for this long after it was last wanted: a maker's orders come and go.
const LINGER: Duration = Duration::from_secs(60);
/// For this long after it failed, a gateway is tried only after all others.
const SHUNNED: Duration = Duration::from_secs(30);
/// For this long after the first gateway gave cause for doubt, a second in its own region is better than none.
const TROUBLED: Duration = Duration::from_secs(2);
/// A timer that fires this late shows that this process was not running.
const PAUSED: Duration = Duration::from_millis(5);
/// A gateway that is in the middle of a long reply gets this much longer at a time.
const DELIVERY: Duration = Duration::from_millis(100);

struct Slot {
    /// An index into the keeper's `gateways`.
    gateway: usize,
    task: tokio::task::AbortHandle,
    began: Instant,
    /// Set once it has taken the first logins.
    connection: Option<Arc<Connection>>,
    /// The newest block that it has shown, and when it first did.
    newest: (Height, Instant),
}

struct Pong {
    connection: Arc<Connection>,
    asked: Instant,
    reading: Option<(failover::Pong, UnixMillis)>,
}

pub struct Keeper {
    link: Arc<Link>,
    /// In the order to try them, each with the time when it last failed.
    gateways: Vec<(Endpoint, Option<Instant>)>,
    /// By [`Line`].
    slots: [Option<Slot>; 2],
    sessions: JoinSet<String>,
    ready: mpsc::UnboundedSender<(tokio::task::Id, Arc<Connection>)>,
    pongs: FuturesUnordered<BoxFuture<'static, Pong>>,
    backoff: Backoff,
    /// Failures since the last wait, and when the next gateway may be dialled.
    round: usize,
    dial_at: Instant,
    second_until: Option<Instant>,
    /// Until then the first gateway counts as in trouble.
    troubled_until: Instant,
    trouble: Option<String>,
}

impl Keeper {
    pub async fn run(link: Arc<Link>) {
        let mut gateways: Vec<_> = link.options.gateways.iter().map(|it| (it.clone(), None)).collect();
        gateways.get_mut(link.options.preferred..).unwrap_or_default().shuffle(&mut rand::rng());
        let (ready, mut readied) = mpsc::unbounded_channel();
        let mut keeper = Self {
            link: link.clone(),
            gateways,
            slots: [None, None],
            sessions: JoinSet::new(),
            ready,
            pongs: FuturesUnordered::new(),
            backoff: Backoff::new(),
            round: 0,
            dial_at: Instant::now(),
            second_until: None,
            troubled_until: Instant::now(),
            trouble: None,
        };
        loop {
            let due = keeper.review().max(Instant::now());
            let mut answer = None;
            tokio::select! {
                biased;
                Some(pong) = keeper.pongs.next() => answer = Some(pong),
                Some((task, connection)) = readied.recv() => keeper.opened(task, connection),
                Some(ended) = keeper.sessions.join_next_with_id() => {
                    let (task, why) = ended.unwrap_or_else(|error| (error.id(), error.to_string()));
                    if let Some(line) = keeper.find(|slot| slot.task.id() == task) {
                        keeper.leave(line, &why);
                    }
                }
                () = link.review.notified() => {}
                () = sleep_until(due) => {}
            }
            if due.elapsed() > PAUSED {
                keeper.excuse(due.elapsed());
            }
            if let Some(pong) = answer {
                keeper.pong(pong);
            }
        }
    }

    fn excuse(&self, gap: Duration) {
        lock(&self.link.judgement).pair.excuse(self.link.micros(Instant::now()), gap.as_micros() as Micros);
    }

    fn find(&self, is_it: impl Fn(&Slot) -> bool) -> Option<Line> {
        [Line::First, Line::Second]
            .into_iter()
            .find(|&line| self.slots[line as usize].as_ref().is_some_and(&is_it))
    }

    fn connection(&self, line: Line) -> Option<Arc<Connection>> {
        self.slots[line as usize].as_ref()?.connection.clone()
    }

    fn opened(&mut self, task: tokio::task::Id, connection: Arc<Connection>) {
        let Some(mut line) = self.find(|slot| slot.task.id() == task) else { return };
        if self.connection(Line::First).is_none() && line == Line::Second {
            self.slots.swap(0, 1);
            line = Line::First;
        }
        self.slots[line as usize].as_mut().expect("just found").connection = Some(connection);
        let (mut judgement, now_us) = (lock(&self.link.judgement), self.link.micros(Instant::now()));
        match line {
            Line::First => judgement.pair.closed(now_us, Line::First),
            Line::Second => judgement.pair.second_opened(now_us),
        }
        judgement.second = self.connection(Line::Second);
    }

    fn pong(&mut self, Pong { connection, asked, reading }: Pong) {
        let line = self.find(|slot| slot.connection.as_ref().is_some_and(|it| Arc::ptr_eq(it, &connection)));
        let (Some(line), Some((pong, time)), now) = (line, reading, Instant::now()) else { return };
        let height = pong.height;
        lock(&self.link.clock).observe(height, time, now - asked);
        lock(&self.link.judgement).pair.pong(self.link.micros(now), line, pong);
        let newest = &mut self.slots[line as usize].as_mut().expect("just found").newest;
        if height > newest.0 {
            *newest = (height, now);
        } else if asked - newest.1 > self.link.options.silence && self.link.may_leave(&connection) {
            self.leave(line, "it shows no new blocks");
        }
    }

    /// Pongs wait behind a long reply, and the next gateway would have to send it again from its start.
    fn is_delivering(&self, line: Line) -> bool {
        let arriving = self.connection(line).and_then(|connection| connection.arriving());
        arriving.is_some_and(|at| at.elapsed() < self.link.options.silence / 2)
    }

    fn leave(&mut self, line: Line, why: &str) {
        let Some(slot) = self.close(line) else { return };
        let (gateway, failed) = &mut self.gateways[slot.gateway];
        tracing::debug!(gateway = gateway.address, why, "left a gateway");
        (*failed, self.trouble) = (Some(Instant::now()), Some(format!("{}: {why}", gateway.address)));
        if slot.connection.is_some() && slot.began.elapsed() > self.link.options.silence {
            (self.backoff, self.round) = (Backoff::new(), 0);
        }
        self.round += 1;
        if self.round >= self.gateways.len() {
            (self.round, self.dial_at) = (0, Instant::now() + self.backoff.next_wait());
        }
        if self.link.has_one_address && line == Line::Second {
            (self.second_until, self.dial_at) = (None, Instant::now() + self.link.options.silence / 2);
        }
    }

    fn close(&mut self, line: Line) -> Option<Slot> {
        let slot = self.slots[line as usize].take()?;
        slot.task.abort();
        if let Some(connection) = &slot.connection {
            connection.close();
            let (Judgement { pair, unanswered, second, .. }, now) =
                (&mut *lock(&self.link.judgement), Instant::now());
            pair.closed(self.link.micros(now), line);
            *second = None;
            let heir = self.connection(line.other());
            for watch in unanswered[line as usize].drain().filter(|watch| watch.awaits(connection, now)) {
                heir.as_ref().inspect(|heir| watch.copy_to(heir));
            }
            if line == Line::First {
                unanswered.reverse();
            }
        }
        if line == Line::First {
            self.slots.swap(0, 1);
        }
        Some(slot)
    }

    /// Dials the gateway that comes first among those that have not failed lately. A second is sought in
    /// another region, unless the first is in trouble and any will do.
    fn dial(&mut self, line: Line) {
        let first = self.slots[0].as_ref().map(|slot| slot.gateway);
        let is_beside = |gateway| first.is_some_and(|first| self.share_a_region(first, gateway));
        let any_will_do = Instant::now() < self.troubled_until;
        let choices = (0..self.gateways.len()).filter(|&gateway| Some(gateway) != first);
        let failure = |gateway: usize| self.gateways[gateway].1.filter(|at| at.elapsed() < SHUNNED);
        let rank = |&gateway: &usize| {
            // A silent region would otherwise cost a timeout for each of its gateways.
            let is_suspect = gateway >= self.link.options.preferred
                && (0..self.gateways.len())
                    .any(|it| failure(it).is_some() && self.share_a_region(it, gateway));
            (any_will_do && failure(gateway).is_some(), is_beside(gateway), failure(gateway), is_suspect)
        };
        let gateway = choices.min_by_key(rank).or(first).expect("a client has a gateway");
        let (link, endpoint, ready) =
            (self.link.clone(), self.gateways[gateway].0.clone(), self.ready.clone());
        let task = self.sessions.spawn(async move {
            let Err(error) =
                session::run(&link, &endpoint, |it| _ = ready.send((tokio::task::id(), it))).await;
            error.to_string()
        });
        let began = Instant::now();
        self.slots[line as usize] =
            Some(Slot { gateway, task, began, connection: None, newest: (Height(0), began) });
    }

    fn share_a_region(&self, one: usize, other: usize) -> bool {
        let region = |gateway: usize| self.link.options.regions.get(&self.gateways[gateway].0.address);
        region(one).is_some() && region(one) == region(other)
    }

    /// Whether the loss of one region would take both gateways, and need not.
    fn is_crowded(&self) -> bool {
        let [Some(first), Some(second)] = &self.slots else { return false };
        self.share_a_region(first.gateway, second.gateway)
            && (0..self.gateways.len()).any(|other| !self.share_a_region(first.gateway, other))
    }

    /// Sends to the other gateway what this one has left unanswered for too long, and returns when more may be due.
    fn copy_unanswered(&self, judgement: &mut Judgement, line: Line, now: Instant) -> Micros {
        let Judgement { pair, unanswered, .. } = judgement;
        let [own, other] = [line, line.other()].map(|line| self.connection(line));
        let awaits = |watch: &Watch| own.as_ref().is_some_and(|own| watch.awaits(own, now));
        loop {
            match unanswered[line as usize].next_copy(pair, line, self.link.micros(now), awaits) {
                Ok(watch) => _ = other.as_ref().inspect(|other| watch.copy_to(other)),
                Err(due_us) => return due_us,
            }
        }
    }

    /// Does what is due, and returns when more may be.
    fn review(&mut self) -> Instant {
        let (link, now) = (self.link.clone(), Instant::now());
        let mut due = now + link.options.silence / 8;
        while let Some(first) = self.connection(Line::First) {
            let mut judgement = lock(&link.judgement);
            judgement.pair.heard(link.micros(first.heard()));
            let is_troubled =
                take(&mut judgement.has_doubted) || judgement.pair.wants_second(link.micros(now));
            if is_troubled {
                self.troubled_until = now + TROUBLED;
            }
            // One address often leads to one gateway, so a second is sought there only in trouble.
            let wants_spare =
                (take(&mut judgement.has_traded) || judgement.resting.any()) && !link.has_one_address;
            if is_troubled || wants_spare {
                self.second_until = Some(now + LINGER);
            }
            let copies_us = Line::BOTH.map(|line| self.copy_unanswered(&mut judgement, line, now));
            let step = judgement.pair.poll(link.micros(now));
            let due_us = copies_us.into_iter().fold(judgement.pair.due_us(), Micros::min);
            if step == Some(Step::Swap) {
                judgement.unanswered.reverse();
                judgement.second = Some(first);
            }
            drop(judgement);
            match step {
                None => {
                    due = due.min(link.instant(due_us));
                    break;
                }
                Some(Step::Ping(line)) => self.pongs.extend(self.connection(line).map(|connection| {
                    let ping = connection.probe(self.connection(Line::Second).is_some());
                    Box::pin(async move { Pong { reading: ping.await, asked: now, connection } })
                        as BoxFuture<_>
                })),
                Some(Step::Leave(line, _)) if self.is_delivering(line) => self.excuse(DELIVERY),
                Some(Step::Leave(line, why)) => self.leave(line, why),
                Some(Step::Swap) => self.slots.swap(0, 1),
            }
        }
        if self.second_until.take_if(|until| now >= *until).is_some()
            || now >= self.troubled_until && self.is_crowded()
        {
            self.close(Line::Second);
        }
        for (line, wanted) in [(Line::First, true), (Line::Second, self.second_until.is_some())] {
            match self.slots[line as usize] {
                None if wanted && now >= self.dial_at => self.dial(line),
                None if wanted => due = due.min(self.dial_at),
                _ => {}
            }
        }
        self.publish();
        due
    }

    fn publish(&mut self) {
        let (first, second) = (self.connection(Line::First), self.connection(Line::Second));
        let (diverted, trouble) = (lock(&self.link.judgement).pair.is_diverted(), self.trouble.take());
        // A spare gateway is not watched closely enough to carry feeds.
        if let (Some(_), Some(spare), false) = (&first, &second, diverted)
            && !self.is_delivering(Line::Second)
        {
            spare.end_feeds();
        }
        let names = |route: &Route| {
            ([&route.first, &route.second].map(|it| it.as_ref().map(Arc::as_ptr)), route.diverted)
        };
        self.link.route.send_if_modified(|route| {
            let trouble = trouble.unwrap_or_else(|| std::mem::take(&mut route.trouble));
            let old = std::mem::replace(route, Route { first, second, diverted, trouble });
            names(&old) != names(route)
        });
    }
}
