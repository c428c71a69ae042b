//! Connections that behave as the SDKs' do: each keeps a second gateway warm, sends late cancels there too,
//! and moves there with all that is unanswered when the first is beaten. The SDKs' own [`Pair`] makes every decision.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewater_check::history::CopyId;
use tidewater_policy::failover::{Line as Role, Pair, Pong, Step, Unanswered};
use tidewater_types::Micros;
use tidewater_types::client::Request;

use super::Connections;
use crate::generator::ledger::Connection;
use crate::generator::line::{GONE_US, Line};

/// Tells a pair's pings from those that only keep a line alive.
pub(super) const PING_ID: u32 = 1;
/// Pairs start at different times within this, or all would ping at the same moments for ever.
const STAGGER_US: Micros = 800_000;

#[derive(Default)]
pub(super) struct Failovers {
    all: Vec<Failover>,
    /// An entry is out of date unless it matches its [`Failover::wake_us`].
    timers: BinaryHeap<Reverse<(Micros, u32)>>,
}

struct Failover {
    pair: Pair,
    /// The workload's own line and its standby, as the pair's first and second.
    lines: [u32; 2],
    /// At the first and the second.
    unanswered: [Unanswered<CopyId>; 2],
    /// For the first and the second: a pong that is crossing the distance between regions.
    pongs: [Option<(Micros, Pong)>; 2],
    wake_us: Micros,
}

impl Failovers {
    pub fn next_timer_us(&self) -> Micros {
        self.timers.peek().map_or(Micros::MAX, |&Reverse((due_us, _))| due_us)
    }

    /// The failover that this line is the first of.
    #[inline]
    pub fn led_by(&mut self, index: u32, line: &Line) -> Option<u32> {
        line.failover.filter(|&number| self.all[number as usize].lines[0] == index)
    }

    #[inline]
    pub fn prefetch(&self, number: u32) {
        tidewater_types::cache::prefetch_all(&self.all[number as usize]);
    }

    #[inline]
    pub fn pair(&mut self, number: u32) -> &mut Pair {
        &mut self.all[number as usize].pair
    }

    #[inline]
    pub fn sent(&mut self, (number, line): (u32, u32), copy: CopyId, is_cancel: bool, sent_us: Micros) {
        let failover = &mut self.all[number as usize];
        failover.pair.sent();
        if failover.unanswered[usize::from(failover.lines[1] == line)].push(sent_us, is_cancel, copy) {
            let review_us = failover.pair.review_at_us(sent_us);
            self.wake(number, review_us);
        }
    }

    pub fn pong(&mut self, index: u32, line: &Line, arrives_us: Micros, pong: Pong) {
        let Some(number) = line.failover else { return };
        let failover = &mut self.all[number as usize];
        failover.pongs[usize::from(failover.lines[1] == index)] = Some((arrives_us, pong));
        self.wake(number, arrives_us);
    }

    #[inline]
    fn wake(&mut self, number: u32, due_us: Micros) {
        let failover = &mut self.all[number as usize];
        if due_us < failover.wake_us {
            failover.wake_us = due_us;
            self.timers.push(Reverse((due_us, number)));
        }
    }
}

impl Failover {
    fn swap(&mut self) {
        self.lines.reverse();
        self.pongs.reverse();
        self.unanswered.reverse();
    }
}

impl Connections {
    /// Comes after set-up, whose flood is no reason to leave a gateway.
    pub fn start_failovers(&mut self, now_us: Micros) {
        for index in 0..self.lines.len() as u32 {
            let Some(standby) = self.line(index).standby else { continue };
            let (own, number) = ([index, standby], self.failovers.all.len() as u32);
            let offset_us = STAGGER_US * Micros::from(index) / self.lines.len() as Micros;
            let mut pair = Pair::new(now_us + offset_us, GONE_US);
            if self.is_up(standby) {
                pair.second_opened(now_us + 10 * offset_us);
            }
            self.failovers.all.push(Failover {
                pair,
                lines: own,
                unanswered: Default::default(),
                pongs: [None; 2],
                wake_us: Micros::MAX,
            });
            self.failovers.wake(number, now_us + offset_us);
            own.into_iter().for_each(|line| self.lines[line as usize].failover = Some(number));
        }
    }

    /// The line that carries this one's messages now.
    #[inline]
    pub(super) fn carrier(&self, line: u32) -> u32 {
        self.line(line).failover.map_or(line, |number| {
            let failover = &self.failovers.all[number as usize];
            failover.lines[usize::from(failover.pair.is_diverted())]
        })
    }

    pub fn tend_failovers(&mut self, now_us: Micros) {
        while let Some(&Reverse((due_us, number))) = self.failovers.timers.peek()
            && due_us <= now_us
        {
            self.failovers.timers.pop();
            let failover = &mut self.failovers.all[number as usize];
            if failover.wake_us == due_us {
                failover.wake_us = Micros::MAX;
                let next_us = self.tend_failover(number as usize, now_us);
                self.failovers.wake(number, next_us.max(now_us + 1));
            }
        }
    }

    /// Returns when it next needs tending.
    fn tend_failover(&mut self, number: usize, now_us: Micros) -> Micros {
        let Failover { pair, pongs, lines, .. } = &mut self.failovers.all[number];
        let [first, second] = *lines;
        for (pong, role) in pongs.iter_mut().zip([Role::First, Role::Second]) {
            if let Some((_, pong)) = pong.take_if(|(arrives_us, _)| *arrives_us <= now_us) {
                pair.pong(now_us, role, pong);
            }
        }
        let is_diverted = pair.is_diverted();
        let [first_us, second_us] = Role::BOTH.map(|role| self.copy_unanswered(number, role, now_us));
        let review_us = first_us.min(second_us);
        if is_diverted {
            self.move_waiting(first, second);
        }
        while self.is_up(self.failovers.all[number].lines[0]) {
            let failover = &mut self.failovers.all[number];
            match failover.pair.poll(now_us) {
                Some(Step::Ping(role)) => {
                    let line = failover.lines[role as usize];
                    if let Some(session) = &mut self.lines[line as usize].session {
                        session.link.send(&Request::Probe { id: PING_ID });
                        self.must_write(line);
                    }
                }
                Some(Step::Leave(role, _)) => {
                    let line = failover.lines[role as usize];
                    self.lines[line as usize].shuns_gateway = true;
                    self.close(line, Connection::Left);
                }
                Some(Step::Swap) => failover.swap(),
                None => {
                    let pongs_us = failover.pongs.iter().flatten().map(|&(arrives_us, _)| arrives_us);
                    return pongs_us.fold(review_us.min(failover.pair.due_us()), Micros::min);
                }
            }
        }
        Micros::MAX
    }

    /// Returns when the next may be due a copy.
    fn copy_unanswered(&mut self, number: usize, role: Role, now_us: Micros) -> Micros {
        loop {
            let Failover { pair, unanswered, lines, .. } = &mut self.failovers.all[number];
            let other = lines[role.other() as usize];
            match unanswered[role as usize]
                .next_copy(pair, role, now_us, |&copy| self.ledger.awaited(copy).is_some())
            {
                Ok(copy) => self.send_again(other, copy, now_us),
                Err(due_us) => return due_us,
            }
        }
    }

    fn send_again(&mut self, line: u32, copy: CopyId, now_us: Micros) {
        if let Some(slot) = self.ledger.awaited(copy) {
            self.ledger.hold(slot);
            self.queue(line, slot, now_us);
        }
    }

    /// All that was in flight on a lost connection gets one more copy.
    pub(super) fn failover_line_closed(&mut self, index: u32, now_us: Micros) {
        let Some(number) = self.line(index).failover else { return };
        let has_second = self.is_up(self.failovers.all[number as usize].lines[1]);
        let failover = &mut self.failovers.all[number as usize];
        let role = if failover.lines[0] == index { Role::First } else { Role::Second };
        failover.pair.closed(now_us, role);
        failover.pongs[role as usize] = None;
        let mut unanswered = std::mem::take(&mut failover.unanswered[role as usize]);
        if role == Role::First && has_second {
            // The pair expects a pong to any ping that the second had not answered.
            failover.swap();
        }
        let first = failover.lines[0];
        for copy in unanswered.drain() {
            self.send_again(first, copy, now_us);
        }
        self.move_waiting(index, first);
        self.failovers.wake(number, now_us);
    }

    pub(super) fn failover_line_opened(&mut self, index: u32, now_us: Micros) {
        let line = self.line(index);
        let Some(number) = line.failover else { return };
        // A sender that only lost its connection goes straight back to its own gateway.
        let is_back_home = line.standby.is_some() && line.gateway == line.home;
        let lines = self.failovers.all[number as usize].lines;
        let other = lines[usize::from(lines[0] == index)];
        let other_is_up = self.is_up(other);
        let failover = &mut self.failovers.all[number as usize];
        if is_back_home || !other_is_up {
            if lines[0] != index {
                failover.swap();
            }
            (failover.pair, failover.pongs) = (Pair::new(now_us, GONE_US), [None; 2]);
        }
        if other_is_up {
            failover.pair.second_opened(now_us);
        } else {
            self.move_waiting(other, index);
        }
        self.failovers.wake(number, now_us);
    }

    /// Copies that have not reached a socket may go by any way.
    fn move_waiting(&mut self, from: u32, to: u32) {
        for (slot, due_us) in std::mem::take(&mut self.lines[from as usize].waiting) {
            self.queue(to, slot, due_us);
        }
    }
}
