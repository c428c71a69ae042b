//! Clients that behave as the SDKs do, by the SDKs' own [`Pair`]. Each gateway is home to one, whose second gateway is
//! in another region. They use the shared connections, so to leave a gateway is only to turn from it.

use tidewater_check::history::CopyId;
use tidewater_policy::failover::{Line, Pair, Pong, Step, Unanswered, is_cancel};
use tidewater_types::client::Request;
use tidewater_types::{Entry, GatewayId, Micros};

use super::{Call, Clients, Ticket};
use crate::MS;
use crate::scenario::Scenario;

const SILENCE_US: Micros = 2000 * MS;

pub(super) struct Failover {
    pair: Pair,
    /// By [`Line`], as are the next two.
    gateways: [GatewayId; 2],
    /// The ids of those that are awaited.
    pings: [Option<u32>; 2],
    unanswered: [Unanswered<(Ticket, CopyId)>; 2],
    /// It rests once it has sent nothing for a while.
    active_until_us: Micros,
}

impl Failover {
    pub fn all(scenario: &Scenario) -> Vec<Self> {
        let count = scenario.homes.len();
        let region = |gateway: usize| scenario.layout.regions[scenario.homes[gateway % count].index()];
        let new = |home: usize| {
            let second = (home + 1..home + count).find(|&it| region(it) != region(home)).unwrap_or(home + 1);
            Self {
                pair: Pair::new(0, SILENCE_US),
                gateways: [home, second % count].map(|it| GatewayId(it as u16)),
                pings: [None; 2],
                unanswered: Default::default(),
                active_until_us: 0,
            }
        };
        (0..count).map(new).collect()
    }

    fn swap(&mut self) {
        self.gateways.reverse();
        self.pings.reverse();
        self.unanswered.reverse();
    }
}

impl Clients {
    pub fn submit_with_failover(&mut self, now_us: Micros, entry: Entry, home: GatewayId) -> Ticket {
        // An SDK knows at once that its connection has closed, and drops nothing for that.
        if self.endpoint(self.failovers[usize::from(home.0)].gateways[0]).seen.0 == 0 {
            self.tend_failovers(now_us);
        }
        let Failover { pair, gateways, .. } = &self.failovers[usize::from(home.0)];
        let (is_diverted, is_cancel) = (pair.is_diverted(), is_cancel(&entry.action));
        let gateway = gateways[usize::from(is_diverted)];
        let ticket = self.submit(now_us, entry, Some(gateway), 0);
        let copy = self.endpoint(gateway).open.last_key_value().filter(|it| *it.1 == ticket).map(|it| *it.0);
        let failover = &mut self.failovers[usize::from(home.0)];
        failover.pair.sent();
        failover.active_until_us = now_us + SILENCE_US;
        if let Some(copy) = copy {
            failover.unanswered[usize::from(is_diverted)].push(now_us, is_cancel, (ticket, copy));
            self.intents[ticket].timed = (is_cancel && !is_diverted).then_some((home, now_us));
        }
        ticket
    }

    pub(super) fn time_for_failover(&mut self, at_us: Micros, ticket: Ticket) {
        if let Some((home, sent_us)) = self.intents[ticket].timed.take() {
            self.failovers[usize::from(home.0)].pair.waited(at_us - sent_us);
        }
    }

    pub(super) fn hear_pong(&mut self, at_us: Micros, id: u32, pong: Pong) {
        for Failover { pair, pings, .. } in &mut self.failovers {
            for line in [Line::First, Line::Second] {
                if pings[line as usize].take_if(|awaited| *awaited == id).is_some() {
                    pair.pong(at_us, line, pong);
                }
            }
        }
    }

    pub(super) fn rest_failovers(&mut self) {
        self.failovers.iter_mut().for_each(|failover| failover.active_until_us = 0);
    }

    pub(super) fn tend_failovers(&mut self, now_us: Micros) {
        let mut failovers = std::mem::take(&mut self.failovers);
        for failover in failovers.iter_mut().filter(|it| now_us < it.active_until_us) {
            self.tend(now_us, failover);
        }
        self.failovers = failovers;
    }

    fn tend(&mut self, now_us: Micros, failover: &mut Failover) {
        match (failover.gateways.map(|it| self.endpoint(it).seen.0 > 0), failover.pair.has_second()) {
            ([false, true], _) => self.leave(now_us, failover, Line::First),
            ([_, false], true) => self.leave(now_us, failover, Line::Second),
            ([true, true], false) => failover.pair.second_opened(now_us),
            _ => {}
        }
        for line in Line::BOTH {
            let [own, other] = [line, line.other()].map(|line| failover.gateways[line as usize]);
            let unanswered = &mut failover.unanswered[line as usize];
            while let Ok((ticket, _)) = unanswered.next_copy(&mut failover.pair, line, now_us, |(_, copy)| {
                self.endpoints[usize::from(own.0)].open.contains_key(copy)
            }) {
                self.follow(now_us, ticket, other);
            }
        }
        while let Some(step) = failover.pair.poll(now_us) {
            match step {
                Step::Ping(line) => {
                    self.pings += 1;
                    failover.pings[line as usize] = Some(self.pings);
                    self.call(
                        failover.gateways[line as usize],
                        Call::Request(Request::Probe { id: self.pings }),
                    );
                }
                Step::Leave(line, _) => self.leave(now_us, failover, line),
                Step::Swap => failover.swap(),
            }
        }
    }

    fn leave(&mut self, now_us: Micros, failover: &mut Failover, line: Line) {
        failover.pair.closed(now_us, line);
        failover.pings[line as usize] = None;
        if line == Line::First {
            failover.swap();
        }
        for (ticket, _) in failover.unanswered[Line::Second as usize].drain() {
            self.follow(now_us, ticket, failover.gateways[0]);
        }
    }

    fn follow(&mut self, now_us: Micros, ticket: Ticket, gateway: GatewayId) {
        if self.intents[ticket].effect.is_none() {
            self.intents[ticket].through = Some(gateway);
            self.send(now_us, ticket);
        }
    }
}
