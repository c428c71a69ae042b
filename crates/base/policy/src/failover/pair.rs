//! A client's judgement of its first gateway, against a second that it keeps warm.
//!
//! A late message may mean a failed gateway or a busy venue, and copies would make the latter worse. Pings
//! tell them apart. A late message has the first gateway pinged. If that stays silent or says that it ails, the
//! second is pinged. If the second answers first, does not ail, or shows blocks that the first lacks, traffic is
//! *diverted* to it until the first is well again, and all that is unanswered follows. If it is still being
//! beaten after a second the two swap places, unless the other's pings are late too: busy gateways beat each other by chance.
//!
//! A message is watched wherever it went. One that is late at the second gateway has that gateway pinged, and follows to the first
//! if the second stays silent or ails.
//!
//! The beaten gateway is kept as the second, on trial, and replaced only if it does not get well. A client that leaves a gateway has
//! to log all its senders in again, and has no spare meanwhile. When thousands do so at once, they make the next gateway slow.
//!
//! The Python SDK's `_pair.py` and the TypeScript SDK's `pair.ts` follow this file.
//!
//! A message is late after 1.5 times the usual time. After twice that time a cancel also goes to the second gateway
//! although the first answers pings, for at most 1 in 32 messages. The two swap places if the second answers
//! eight pings in a row much sooner than the first can. A client also opens a second gateway when its first
//! answers pings late.

use super::{CopyBudget, LIMP_US, UsualWait, outdoes};
use tidewater_types::{Height, Micros};

const FIRST_GUESS_US: Micros = 50_000;
const LEAST_PATIENCE_US: Micros = 30_000;
const MOST_SAVED_COPIES: u32 = 4;
const PINGS_PER_SILENCE: Micros = 4;
/// The second gateway is pinged only to see that it is still there.
const SPARE_PING_US: Micros = 10_000_000;
/// The mean time between pings while two gateways are being compared.
const COMPARING_US: Micros = 60_000;
/// Outcomes are promised 250 ms after a region is lost, and the takes of a client that moves later than this miss that.
const LAST_MOVE_US: Micros = 150_000;
/// This many pings in a row clear a gateway that was beaten, or show that the second is nearer.
const CONVINCING_PINGS: u8 = 8;
/// A ping is late once it has taken this much more than it should.
const GRACE_US: Micros = 5_000;
/// With no second gateway, one is wanted after two pings this late, or during one that is ten times as late.
const ALARMING_US: Micros = 25_000;
/// The second gateway's pings wait behind no traffic of this client's, and are few, so their lateness counts this many times.
const IDLE_FACTOR: Micros = 8;
/// How long a gateway that was beaten has to get well as the second.
const TRIAL_US: Micros = 2 * LIMP_US;
/// When both gateways answer alarmingly late, neither is pinged for this many times as long.
const REST_FACTOR: Micros = 16;
/// Sound gateways are never this many blocks apart.
const BEHIND_BLOCKS: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Line {
    First,
    Second,
}

impl Line {
    pub const BOTH: [Self; 2] = [Self::First, Self::Second];

    pub fn other(self) -> Self {
        Self::BOTH[1 - self as usize]
    }
}

/// What [`Pair::poll`] asks its caller to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Ping, and pass the answer to [`Pair::pong`].
    Ping(Line),
    /// Close this connection, for this reason, and call [`Pair::closed`].
    Leave(Line, &'static str),
    /// The second gateway is nearer or keeps beating the first, and from now on it is the first. Both stay open.
    Swap,
}

/// A gateway's answer to a ping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pong {
    pub height: Height,
    /// It says that it is cut off or slow. So may every other.
    pub ails: bool,
}

/// What to do about a message that a gateway has not answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Advice {
    /// Send it to the other too.
    Copy,
    /// Ask again at this time, or as soon as traffic is diverted.
    Wait(Micros),
}

#[derive(Clone, Copy, Debug, Default)]
struct Pings {
    due_us: Micros,
    sent_us: Micros,
    answered_us: Micros,
    unanswered: bool,
    /// This process has stood still since the last ping was sent, so its round trip and its height say nothing of the gateway.
    was_paused: bool,
    /// The shortest round trip of late.
    least_us: Option<Micros>,
    /// A moving average of how much longer they take.
    excess_us: Micros,
    /// The same of the last alone.
    last_excess_us: Micros,
    height: Height,
    ails: bool,
}

impl Pings {
    fn send(&mut self, now_us: Micros, every_us: Micros) {
        (self.sent_us, self.unanswered, self.due_us) = (now_us, true, now_us + every_us);
        self.was_paused = false;
    }

    fn late_after_us(&self) -> Micros {
        self.least_us.unwrap_or(FIRST_GUESS_US) * 5 / 4 + GRACE_US
    }

    /// Returns the round trip.
    fn answered(&mut self, now_us: Micros, pong: Pong) -> Micros {
        (self.unanswered, self.answered_us, self.height, self.ails) = (false, now_us, pong.height, pong.ails);
        if self.was_paused {
            return self.least_us.unwrap_or(FIRST_GUESS_US);
        }
        let took_us = now_us.saturating_sub(self.sent_us);
        let least_us = self.least_us.map_or(took_us, |us| took_us.min(us + us / 8 + 100));
        (self.least_us, self.excess_us) = (Some(least_us), (7 * self.excess_us + took_us - least_us) / 8);
        self.last_excess_us = took_us - least_us;
        took_us
    }

    /// How late the newest ping was, or is by now.
    fn late_us(&self, now_us: Micros) -> Micros {
        let waited_us = now_us.saturating_sub(self.sent_us + self.late_after_us());
        if self.unanswered { waited_us } else { self.last_excess_us }
    }

    /// Whether it says that it ails, or its last word that it does not is out of date.
    fn is_unwell(&self, now_us: Micros) -> bool {
        self.ails || self.unanswered && self.late_us(now_us) >= ALARMING_US
    }
}

#[derive(Clone, Debug)]
pub struct Pair {
    silence_us: Micros,
    wait: UsualWait,
    copies: CopyBudget,
    first: Pings,
    second: Option<Pings>,
    /// When the first gateway last answered a request. A feed does not show that it reads.
    heard_us: Micros,
    /// When a late message last had it pinged.
    asked_us: Option<Micros>,
    /// Until then no message has either gateway pinged, since both are swamped.
    rest_until_us: Micros,
    /// Its last ping was answered late.
    was_late: bool,
    diverted: bool,
    /// When the first gateway began to be beaten, and the pings that it has passed since it last was.
    trouble: Option<(Micros, u8)>,
    /// Rises with each ping that is alarmingly late, and falls with each other.
    alarm: u8,
    /// Pings in a row that the second gateway answered much sooner than the first can.
    nearer: u8,
    /// For a second gateway that was beaten as the first: when it is left, and the pings in a row that it has passed.
    trial: Option<(Micros, u8)>,
    jitter: u16,
}

impl Pair {
    /// For a first gateway that has just been connected to. One that answers nothing for `silence_us` is
    /// left even if there is no second.
    pub fn new(now_us: Micros, silence_us: Micros) -> Self {
        Self {
            silence_us,
            wait: UsualWait::new(FIRST_GUESS_US, LEAST_PATIENCE_US),
            copies: CopyBudget::new(0, MOST_SAVED_COPIES),
            first: Pings { due_us: now_us, ..Pings::default() },
            second: None,
            heard_us: now_us,
            asked_us: None,
            rest_until_us: 0,
            was_late: false,
            diverted: false,
            trouble: None,
            alarm: 0,
            nearer: 0,
            trial: None,
            jitter: 0,
        }
    }

    /// A second gateway is ready, with every sender logged in.
    pub fn second_opened(&mut self, now_us: Micros) {
        (self.second, self.nearer) = (Some(Pings { due_us: now_us, ..Pings::default() }), 0);
    }

    /// A connection has ended. If it was the first, the second takes its place, or else the next to open.
    pub fn closed(&mut self, now_us: Micros, line: Line) {
        let second = self.second.take();
        if line == Line::First {
            self.first = Pings { due_us: now_us, ..second.unwrap_or_default() };
            (self.heard_us, self.alarm) = (now_us, 0);
        }
        (self.diverted, self.trouble, self.trial) = (false, None, None);
    }

    pub fn has_second(&self) -> bool {
        self.second.is_some()
    }

    /// Whether new messages go to the second gateway.
    #[inline]
    pub fn is_diverted(&self) -> bool {
        self.diverted
    }

    /// Whether the first gateway is in doubt, so that a second is needed even with no order resting.
    pub fn wants_second(&self, now_us: Micros) -> bool {
        self.trouble.is_some()
            || self.first.ails
            || self.alarm > 4
            || self.first.unanswered && now_us >= self.late_at_us() + 10 * ALARMING_US
    }

    /// A message has been sent for the first time.
    #[inline]
    pub fn sent(&mut self) {
        self.copies.earn(1);
    }

    /// The first gateway has answered a request.
    #[inline]
    pub fn heard(&mut self, at_us: Micros) {
        self.heard_us = self.heard_us.max(at_us);
    }

    /// A cancel or a post-only order got its outcome after `wait_us`.
    #[inline]
    pub fn waited(&mut self, wait_us: Micros) {
        self.wait.observe(wait_us);
    }

    /// When a message that is sent at `sent_us` is first worth asking about.
    #[inline]
    pub fn review_at_us(&self, sent_us: Micros) -> Micros {
        sent_us + self.wait.patience_us() * 3 / 4
    }

    /// Advises on a message that went by `line`, and has had no extra copy yet. An order is never copied for its wait alone,
    /// which would add to an overload.
    pub(super) fn review(&mut self, now_us: Micros, line: Line, sent_us: Micros, is_cancel: bool) -> Advice {
        let (waited_us, patience_us) = (now_us.saturating_sub(sent_us), self.wait.patience_us());
        if self.diverted && line == Line::First {
            return Advice::Copy;
        } else if now_us < self.review_at_us(sent_us) {
            return Advice::Wait(self.review_at_us(sent_us));
        } else if self.diverted && self.first.unanswered {
            // It has nowhere else to go.
            return Advice::Wait(now_us + waited_us / 4);
        }
        // When the venue is slow every client asks, and a ping costs a gateway as much as a message does. So a message has it
        // pinged again only once its wait has doubled, unless a move could still bring its outcome in time.
        let again_us = |asked_us: Micros| match asked_us.saturating_sub(sent_us) {
            ..LAST_MOVE_US => asked_us + (patience_us * 3 / 4).min(COMPARING_US),
            asked_after_us => asked_us + asked_after_us.max(patience_us * 3 / 4),
        };
        // An order that was acknowledged may be waiting for its seal. One that is cut off may go on answering other
        // requests.
        let silence_us = if is_cancel { patience_us / 8 } else { patience_us / 2 };
        let is_suspect = now_us >= self.heard_us + silence_us || waited_us >= patience_us * 3 / 2;
        if let Some(second) = self.second.as_mut().filter(|_| line == Line::Second) {
            if second.is_unwell(now_us) {
                return Advice::Copy;
            } else if !second.unanswered && now_us >= again_us(second.sent_us).max(self.rest_until_us) {
                second.due_us = now_us;
            }
        } else if is_suspect && now_us >= self.asked_us.map_or(0, again_us).max(self.rest_until_us) {
            (self.first.due_us, self.asked_us) = (now_us, Some(now_us));
            if let Some(second) = self.second.as_mut().filter(|_| waited_us >= patience_us * 3 / 2) {
                second.due_us = now_us;
            }
        }
        if waited_us < patience_us {
            Advice::Wait(sent_us + patience_us)
        } else if is_cancel && self.second.is_some() && self.copies.take() {
            Advice::Copy
        } else {
            Advice::Wait(now_us + waited_us / 4)
        }
    }

    pub fn pong(&mut self, now_us: Micros, line: Line, pong: Pong) {
        let late_at_us = self.late_at_us();
        if line == Line::First {
            self.first.answered(now_us, pong);
            self.heard_us = now_us;
            self.was_late = now_us >= late_at_us;
            let alarming = now_us >= late_at_us + ALARMING_US;
            self.alarm = if alarming { 16.min(self.alarm + 4) } else { self.alarm.saturating_sub(1) };
            let was_diverted = std::mem::take(&mut self.diverted);
            if let Some(second) = self.second.as_mut().filter(|_| pong.ails) {
                second.due_us = now_us;
            }
            if was_diverted && self.ails_alone(now_us)
                || self.is_behind() && (was_diverted || !self.first.was_paused)
            {
                return self.beaten(now_us);
            }
            // Thousands of clients that kept comparing would keep every gateway late.
            let shared_us = self.second.map_or(0, |it| it.late_us(now_us)).min(self.first.last_excess_us);
            if shared_us >= ALARMING_US && !pong.ails {
                self.rest_until_us =
                    now_us + (REST_FACTOR * shared_us).min(self.silence_us / PINGS_PER_SILENCE);
                (self.first.due_us, self.was_late, self.trouble) = (self.rest_until_us, false, None);
            }
            let passed = self.trouble.map(|(since_us, passed)| (since_us, passed + u8::from(!self.was_late)));
            self.trouble = passed.filter(|&(_, passed)| passed <= CONVINCING_PINGS);
        } else if let Some(second) = &mut self.second {
            let prompt_us = second.late_after_us();
            // One that ails and yet shows new blocks is only slow, and so better than one that is silent.
            let goes_on =
                second.answered_us >= late_at_us && pong.height > second.height.max(self.first.height);
            let took_us = second.answered(now_us, pong);
            let is_current = !pong.ails && pong.height.0 + BEHIND_BLOCKS > self.first.height.0;
            let is_nearer = self.first.least_us.is_some_and(|first_us| outdoes(took_us, first_us));
            self.nearer = if is_nearer && is_current { self.nearer + 1 } else { 0 };
            // What the first has not answered follows before the swap, as in any diversion.
            self.diverted |= self.nearer >= CONVINCING_PINGS;
            let has_passed = is_current && took_us < prompt_us;
            let trial =
                self.trial.map(|(until_us, passed)| (until_us, if has_passed { passed + 1 } else { 0 }));
            self.trial = trial.filter(|&(_, passed)| passed < CONVINCING_PINGS);
            let can_be_nearer =
                second.least_us.zip(self.first.least_us).is_some_and(|(us, first_us)| outdoes(us, first_us));
            if self.nearer > 0 || self.first.least_us.is_none() || self.trial.is_some() && has_passed {
                second.due_us = now_us + 2 * COMPARING_US;
            } else if self.trial.is_some() {
                second.due_us = now_us + LIMP_US / 4;
            } else if can_be_nearer {
                second.due_us = now_us + self.silence_us / PINGS_PER_SILENCE;
            }
            let is_silent = self.first.unanswered && second.sent_us >= late_at_us;
            if is_current && self.first.ails || is_silent && (is_current || goes_on) {
                self.beaten(now_us);
            } else if is_silent && pong.ails && !self.diverted {
                second.due_us =
                    now_us + (now_us.saturating_sub(late_at_us) / 2).clamp(COMPARING_US / 4, LIMP_US / 4);
            } else if self.is_behind() && !self.diverted {
                // The first gateway's height is the older reading, so it gets a chance to show a newer one.
                self.first.due_us = now_us;
            } else if self.was_late && took_us < prompt_us || self.first.ails {
                // In a partition both ail, until the side with the quorum has made a block.
                self.first.due_us = self.first.due_us.min(now_us + COMPARING_US / 4);
            }
        }
    }

    fn ails_alone(&self, now_us: Micros) -> bool {
        self.first.ails && self.second.is_some_and(|second| !second.is_unwell(now_us))
    }

    fn is_behind(&self) -> bool {
        self.second.is_some_and(|second| self.first.height.0 + BEHIND_BLOCKS <= second.height.0)
    }

    /// From when a first gateway that is being beaten is clearly the worse. It is, if its own answer has shown that.
    fn worse_from_us(&self) -> Micros {
        let second_us = self.second.map_or(0, |second| IDLE_FACTOR * second.excess_us);
        let may_be_chance = self.first.unanswered && !outdoes(second_us, self.first.excess_us);
        if may_be_chance { self.quiet_since_us() + LIMP_US / 2 } else { 0 }
    }

    fn beaten(&mut self, now_us: Micros) {
        self.diverted = true;
        let since_us = self.trouble.map_or(now_us, |(since_us, _)| since_us);
        self.trouble = Some((since_us, 0));
        // All of an ailing gateway's clients ask, and would delay those that have yet to find out.
        self.first.due_us = match self.first.ails {
            true => now_us + now_us.saturating_sub(since_us).clamp(COMPARING_US, LIMP_US / 4),
            false => self.first.due_us.min(now_us + COMPARING_US),
        };
    }

    fn quiet_since_us(&self) -> Micros {
        self.first.sent_us.max(self.heard_us)
    }

    fn late_at_us(&self) -> Micros {
        self.quiet_since_us() + self.first.late_after_us()
    }

    /// The next step, and when it is due.
    fn next(&self) -> (Micros, Step) {
        let first = match self.first.unanswered {
            true => (self.quiet_since_us() + self.silence_us, Step::Leave(Line::First, "it went silent")),
            false => (self.first.due_us, Step::Ping(Line::First)),
        };
        let beaten = self.trouble.filter(|_| self.diverted);
        let limping = beaten.map(|(since_us, _)| (self.worse_from_us().max(since_us + LIMP_US), Step::Swap));
        // One that has begun to get well may finish.
        let unwell = self.trial.filter(|&(_, passed)| passed == 0 && !self.diverted);
        let unwell = unwell.map(|(until_us, _)| (until_us, Step::Leave(Line::Second, "it has not got well")));
        let second = self.second.map(|second| {
            if second.unanswered {
                (second.sent_us + self.silence_us, Step::Leave(Line::Second, "it went silent"))
            } else if self.nearer >= CONVINCING_PINGS {
                (0, Step::Swap)
            } else if self.first.unanswered && second.sent_us < self.late_at_us() {
                (second.due_us.min(self.late_at_us()), Step::Ping(Line::Second))
            } else {
                (second.due_us, Step::Ping(Line::Second))
            }
        });
        [limping, unwell, second].into_iter().flatten().fold(first, |a, b| if b.0 < a.0 { b } else { a })
    }

    /// When [`Self::poll`] has a step, unless an answer comes first.
    pub fn due_us(&self) -> Micros {
        self.next().0
    }

    /// Call it until it returns `None`.
    pub fn poll(&mut self, now_us: Micros) -> Option<Step> {
        let step = Some(self.next()).filter(|&(due_us, _)| due_us <= now_us)?.1;
        match (step, &mut self.second) {
            (Step::Ping(Line::First), _) => {
                let comparing = self.trouble.is_some();
                let mean_us = if comparing { COMPARING_US } else { self.silence_us / PINGS_PER_SILENCE };
                // Steps of the golden ratio, so that the pings keep time with no limp.
                self.jitter = self.jitter.wrapping_add(0x9e37);
                self.first.send(now_us, mean_us / 2 + ((mean_us * Micros::from(self.jitter)) >> 16));
            }
            (Step::Ping(Line::Second), Some(second)) => second.send(now_us, SPARE_PING_US),
            (Step::Swap, Some(second)) => {
                std::mem::swap(&mut self.first, second);
                self.first.due_us = now_us;
                self.trial = self.trouble.map(|_| (now_us + TRIAL_US, 0));
                (self.heard_us, self.diverted, self.trouble) = (now_us, false, None);
                (self.alarm, self.nearer) = (0, 0);
            }
            _ => {}
        }
        Some(step)
    }

    /// This process did not run for `gap_us`, so that much of any silence was its own. A ping may not even have left,
    /// so its wait begins again. It does so only once, or a process that keeps pausing would never leave a gateway.
    pub fn excuse(&mut self, now_us: Micros, gap_us: Micros) {
        let both = [Some(&mut self.first), self.second.as_mut()].into_iter().flatten();
        for pings in both.filter(|it| it.unanswered) {
            let has_begun_again = std::mem::replace(&mut pings.was_paused, true);
            pings.sent_us = if has_begun_again { now_us.min(pings.sent_us + gap_us) } else { now_us };
        }
        for (at_us, _) in [&mut self.trouble, &mut self.trial].into_iter().flatten() {
            *at_us += gap_us;
        }
    }
}
