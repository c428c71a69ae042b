//! Follows each key from its first copy until nothing more can be learned of it: replies, retries and
//! look-ups.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use tidewater_check::history::{ConnectionId, CopyId};
use tidewater_types::client::Verdict;
use tidewater_types::{Action, Effect, Fate, GatewayId, Key, Micros, TimeInForce};
use tidewater_workload::{Retry, RetryUntil};

use super::shelf::Shelf;
use super::trader::Message;

/// A key's place in the ledger. It is used again once the key is closed.
pub(super) type Slot = u32;

const LOOK_UP_AGAIN_US: Micros = 500_000;

struct Flight {
    message: Message,
    /// Copies that are queued or unanswered, and timers. The key is closed when the last goes.
    holds: u16,
    policy: u16,
    /// Its sender's gateway, until the first copy leaves.
    meant_for: Option<GatewayId>,
    /// When its newest copy left.
    sent_us: Micros,
    retries_left: u8,
    look_ups: u8,
    /// A copy was acknowledged or refused.
    heard: bool,
    /// A copy may have run without its outcome coming back.
    in_doubt: bool,
    refused: bool,
    end: Option<End>,
}

#[derive(Clone, Copy)]
pub(super) enum End {
    Ran(Effect),
    NeverRan,
    Unknowable,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Connection {
    Open,
    /// Its unanswered keys are looked up.
    Lost,
    /// Its senders chose another gateway, and take their unanswered keys along.
    Left,
}

/// A timer starts when a copy leaves, so copies never pile up behind a connection that is down. The
/// timers are in order of time, because a policy's delay is fixed.
struct RetryQueue {
    policy: Retry,
    timers: VecDeque<(Micros, Slot)>,
}

pub(super) struct Ledger {
    flights: Shelf<Flight>,
    /// The key and the connection of each unanswered copy, from `first_copy` on.
    copies: VecDeque<Option<(Slot, ConnectionId)>>,
    first_copy: u32,
    retries: Vec<Option<RetryQueue>>,
    look_ups: BinaryHeap<Reverse<(Micros, Slot)>>,
    /// Keys whose end has just become known, for the driver to take.
    pub ended: Vec<(Message, End)>,
}

impl Ledger {
    /// Room for `capacity` keys is reserved at once, since growing would pause the thread.
    pub fn new(policies: impl IntoIterator<Item = Option<Retry>>, capacity: usize) -> Self {
        let queue = |policy: Retry| RetryQueue { policy, timers: touched_ring(capacity / 2) };
        Self {
            flights: Shelf::with_capacity(capacity),
            copies: touched_ring(capacity),
            first_copy: 0,
            retries: policies
                .into_iter()
                .map(|policy| policy.filter(|it| it.copies > 0).map(queue))
                .collect(),
            look_ups: BinaryHeap::new(),
            ended: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.flights.is_empty()
    }

    #[inline]
    pub fn message(&self, slot: Slot) -> &Message {
        &self.flights[slot as usize].message
    }

    /// The caller must queue the first copy.
    #[inline]
    pub fn open(&mut self, message: Message, policy: usize, meant_for: GatewayId) -> Slot {
        self.flights.insert(Flight {
            message,
            holds: 1,
            policy: policy as u16,
            meant_for: Some(meant_for),
            retries_left: self.retries[policy].as_ref().map_or(0, |queue| queue.policy.copies),
            sent_us: 0,
            look_ups: 0,
            heard: false,
            in_doubt: false,
            refused: false,
            end: None,
        }) as Slot
    }

    /// For a key's first copy only, the gateway that its sender was using.
    #[inline]
    pub fn take_meant_for(&mut self, slot: Slot) -> Option<GatewayId> {
        self.flights[slot as usize].meant_for.take()
    }

    /// A queued copy got the next [`CopyId`]. Without a connection, nobody will read its reply.
    #[inline]
    pub fn sent(&mut self, slot: Slot, connection: Option<ConnectionId>, now_us: Micros) {
        let flight = &mut self.flights[slot as usize];
        flight.sent_us = now_us;
        if flight.retries_left > 0
            && let Some(queue) = &mut self.retries[usize::from(flight.policy)]
        {
            flight.retries_left -= 1;
            flight.holds += 1;
            queue.timers.push_back((now_us + queue.policy.after_us, slot));
        }
        self.copies.push_back(connection.map(|connection| (slot, connection)));
        if connection.is_none() {
            self.release(slot);
            self.trim();
        }
    }

    /// The key of a copy that is unanswered, unless another copy has ended it.
    #[inline]
    pub fn awaited(&self, copy: CopyId) -> Option<Slot> {
        let (slot, _) = (*self.copies.get(copy.0.wrapping_sub(self.first_copy) as usize)?)?;
        self.flights[slot as usize].end.is_none().then_some(slot)
    }

    /// Starts loading what a reply to this copy needs.
    #[inline]
    pub fn prefetch(&self, copy: CopyId) {
        if let Some(Some((slot, _))) = self.copies.get(copy.0.wrapping_sub(self.first_copy) as usize) {
            self.flights.prefetch(*slot as usize);
        }
    }

    /// Keeps a key open for one more copy, which the caller must queue.
    pub fn hold(&mut self, slot: Slot) {
        self.flights[slot as usize].holds += 1;
    }

    /// A reply to a copy that already had its last one changes nothing here. The checker judges it.
    /// For the first outcome of a message that waits for no seal, it returns when that was sent.
    #[inline]
    pub fn replied(&mut self, copy: CopyId, verdict: &Verdict) -> Option<Micros> {
        let place = copy.0.wrapping_sub(self.first_copy) as usize;
        let (slot, _) = (*self.copies.get(place)?)?;
        let flight = &mut self.flights[slot as usize];
        let is_news = matches!(verdict, Verdict::Outcome { .. }) && flight.end.is_none();
        let sent_us = (is_news && waits_for_no_seal(&flight.message.entry.action)).then_some(flight.sent_us);
        match verdict {
            Verdict::Ack => {
                flight.heard = true;
                return None;
            }
            Verdict::Refused(_) => (flight.heard, flight.refused) = (true, true),
            Verdict::InDoubt => flight.in_doubt = true,
            Verdict::Outcome { outcome, .. } => self.end(slot, End::Ran(outcome.effect)),
            Verdict::Expired => self.end(slot, End::NeverRan),
            Verdict::KeyReused | Verdict::TooOld => self.end(slot, End::Unknowable),
        }
        self.copies[place] = None;
        self.release(slot);
        self.trim();
        sent_us
    }

    /// Puts in doubt every unanswered copy on a connection that is closed. Returns the keys to send again,
    /// which the caller must queue.
    pub fn lose_copies(&mut self, state: impl Fn(ConnectionId) -> Connection) -> Vec<Slot> {
        let mut again = Vec::new();
        for place in 0..self.copies.len() {
            let lost = self.copies[place].take_if(|(_, connection)| state(*connection) != Connection::Open);
            let Some((slot, connection)) = lost else { continue };
            let flight = &mut self.flights[slot as usize];
            flight.in_doubt = true;
            if state(connection) == Connection::Left && flight.holds == 1 && flight.end.is_none() {
                again.push(slot);
            } else {
                self.release(slot);
            }
        }
        self.trim();
        again
    }

    pub fn next_timer_us(&self) -> Micros {
        let retries = self.retries.iter().flatten().filter_map(|queue| queue.timers.front());
        let timers = retries.chain(self.look_ups.peek().map(|Reverse(timer)| timer));
        timers.map(|&(due_us, _)| due_us).min().unwrap_or(Micros::MAX)
    }

    /// A key that is due another copy, and when it was due. The caller must queue the copy.
    #[inline]
    pub fn next_retry(&mut self, now_us: Micros) -> Option<(Slot, Micros)> {
        for index in 0..self.retries.len() {
            while let Some(RetryQueue { policy, timers }) = &mut self.retries[index]
                && let Some((due_us, slot)) = timers.pop_front_if(|timer| timer.0 <= now_us)
            {
                let flight = &mut self.flights[slot as usize];
                let satisfied = match policy.until {
                    RetryUntil::Ack => flight.heard || flight.end.is_some(),
                    RetryUntil::Outcome => flight.end.is_some(),
                    RetryUntil::Always => false,
                };
                if !satisfied {
                    return Some((slot, due_us));
                }
                self.release(slot);
            }
        }
        None
    }

    /// A key to look up now. It comes up again until an answer ends it, so a lost question does no harm.
    pub fn next_look_up(&mut self, now_us: Micros) -> Option<Slot> {
        while let Some(&Reverse((due_us, slot))) = self.look_ups.peek()
            && due_us <= now_us
        {
            self.look_ups.pop();
            let flight = &mut self.flights[slot as usize];
            if flight.end.is_some() {
                self.release(slot);
                continue;
            }
            flight.look_ups = flight.look_ups.saturating_add(1);
            // A key that is still unseen after a few tries will stay so until its deadline decides it.
            let deadline_us =
                if flight.look_ups > 3 { flight.message.entry.key.deadline() * 1000 } else { 0 };
            self.look_ups.push(Reverse((deadline_us.max(now_us) + LOOK_UP_AGAIN_US, slot)));
            return Some(slot);
        }
        None
    }

    pub fn looked_up(&mut self, slot: Slot, key: Key, fate: Fate) {
        if self.flights.get(slot as usize).is_some_and(|flight| flight.message.entry.key == key) {
            match fate {
                Fate::Ran { outcome, .. } => self.end(slot, End::Ran(outcome.effect)),
                Fate::NeverRan => self.end(slot, End::NeverRan),
                Fate::TooOld => self.end(slot, End::Unknowable),
                Fate::Committed { .. } | Fate::Unseen => {}
            }
        }
    }

    #[inline]
    fn end(&mut self, slot: Slot, end: End) {
        let flight = &mut self.flights[slot as usize];
        if flight.end.is_none() {
            flight.end = Some(end);
            self.ended.push((flight.message.clone(), end));
        }
    }

    #[inline]
    fn release(&mut self, slot: Slot) {
        let flight = &mut self.flights[slot as usize];
        if flight.holds > 1 {
            flight.holds -= 1;
        } else if flight.end.is_none() && flight.in_doubt {
            self.look_ups.push(Reverse((0, slot)));
        } else {
            let Flight { message, end, refused, .. } = self.flights.remove(slot as usize);
            if end.is_none() {
                self.ended.push((message, if refused { End::NeverRan } else { End::Unknowable }));
            }
        }
    }

    #[inline]
    fn trim(&mut self) {
        while self.copies.pop_front_if(|copy| copy.is_none()).is_some() {
            self.first_copy += 1;
        }
    }
}

#[inline]
fn waits_for_no_seal(action: &Action) -> bool {
    match action {
        Action::Place(order) | Action::Replace { order, .. } => order.time_in_force == TimeInForce::PostOnly,
        action => matches!(action, Action::Cancel { .. }),
    }
}

/// A ring works its way through all of its memory, so the page faults are taken now.
fn touched_ring<T: Clone + Default>(capacity: usize) -> VecDeque<T> {
    let mut ring = VecDeque::with_capacity(capacity);
    ring.resize(capacity, T::default());
    std::hint::black_box(&mut ring).clear();
    ring
}
