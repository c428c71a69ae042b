//! The JSON API's connections, which reach the gateway through the bridge.

use std::collections::VecDeque;

use foldhash::{HashMap, HashSet};
use tidewater_bridge::{Event, MAX_UNREAD_REPLIES, Port, VirtualId};
use tidewater_gateway::{ConnectionId, Gateway};
use tidewater_types::Micros;
use tidewater_types::client::Reply;
use tidewater_types::machine::Now;
use tokio::sync::mpsc::Sender;

use super::pressure::{Behind, Pressure};
use super::sockets::{CONGESTED_BYTES, MAX_BACKLOG_BYTES, MAX_TOTAL_BACKLOG_BYTES};

const EVENTS_PER_TURN: usize = 1024;
/// A connection is congested while it has this many replies unread, or as many bytes as congest a socket.
const CONGESTED_REPLIES: usize = 1024;
const REVIEW_EVERY_US: Micros = 1_000;
/// Sets these connections' ids apart from those of sockets.
const VIRTUAL: u64 = 1 << 63;

pub fn virtual_id(connection: ConnectionId) -> Option<VirtualId> {
    connection.0.checked_sub(VIRTUAL).map(VirtualId)
}

fn connection_id(id: VirtualId) -> ConnectionId {
    ConnectionId(VIRTUAL + id.0)
}

pub struct Bridged {
    port: Port,
    open: HashMap<VirtualId, Backlog>,
    congested: HashSet<VirtualId>,
    review_at_us: Micros,
    pressure: Pressure,
    /// How many of the events that were waiting at some time still are, and that time.
    ahead: (usize, Micros),
    /// How long it took to get through the events that were watched before those.
    queued_us: Micros,
}

/// A connection's replies that its task has yet to take.
struct Backlog {
    replies: Sender<Reply>,
    /// Of each in the binary protocol, oldest first.
    sizes: VecDeque<usize>,
    bytes: usize,
    largest_bytes: usize,
    /// See [`Event::KeepsUp`].
    keeps_up: bool,
}

impl Backlog {
    fn forget_taken(&mut self) {
        let taken = self.sizes.len().saturating_sub(MAX_UNREAD_REPLIES - self.replies.capacity());
        self.bytes -= self.sizes.drain(..taken).sum::<usize>();
        self.largest_bytes = self.largest_bytes.min(self.bytes);
    }

    fn is_congested(&self) -> bool {
        self.sizes.len() >= CONGESTED_REPLIES || self.bytes >= CONGESTED_BYTES
    }
}

impl Bridged {
    pub fn new(port: Port) -> Self {
        let (open, congested, pressure) = Default::default();
        Self { port, open, congested, review_at_us: 0, pressure, ahead: (0, 0), queued_us: 0 }
    }

    pub fn behind(&self) -> Behind {
        self.pressure.behind.clone()
    }

    /// Sends some of these connections away if their requests wait too long: in the bridge, and for `lag_us` before
    /// it. Call it once a turn, after `read`.
    pub fn relieve(&mut self, now_us: Micros, lag_us: Micros, gateway: &mut Gateway) {
        let ((left, since_us), waiting) = (&mut self.ahead, self.port.waiting());
        *left = left.saturating_sub(EVENTS_PER_TURN).min(waiting);
        if *left == 0 {
            self.queued_us = if waiting == 0 { 0 } else { now_us - *since_us };
            (*left, *since_us) = (waiting, now_us);
        }
        if self.pressure.note(now_us, lag_us + self.queued_us.max(now_us - *since_us)) {
            gateway.shed_connections(|connection| virtual_id(connection).is_some());
        }
    }

    /// Says whether input is left.
    pub fn read(&mut self, now: Now, gateway: &mut Gateway) -> bool {
        self.port.set_rules(gateway.rules());
        self.port.set_outage_us(gateway.outage_us());
        self.port.take(EVENTS_PER_TURN, |id, event| match event {
            Event::Opened(replies) => {
                self.open.insert(
                    id,
                    Backlog { replies, sizes: VecDeque::new(), bytes: 0, largest_bytes: 0, keeps_up: false },
                );
                gateway.open(now, connection_id(id));
            }
            Event::Request(request) => gateway.handle_request(now, connection_id(id), request),
            Event::Vouched(public_key) => gateway.vouch(now, connection_id(id), public_key),
            Event::Internal => gateway.make_internal(connection_id(id)),
            Event::Joined => gateway.join(now, connection_id(id)),
            Event::ConfirmsItself => gateway.leave_confirming_to(connection_id(id)),
            Event::Confirm { id: query, asker } => gateway.confirm(now, connection_id(id), query, asker),
            Event::CatchUp(height) => gateway.catch_up(connection_id(id), height),
            Event::KeepsUp => self.open.get_mut(&id).into_iter().for_each(|it| it.keeps_up = true),
            Event::SubmittedForLink { id: copy, entry, link } => {
                gateway.submit_for_link(now, connection_id(id), copy, entry, link)
            }
            Event::Closed => {
                self.open.remove(&id);
                gateway.close(connection_id(id));
            }
        })
    }

    pub fn send(&mut self, id: VirtualId, mut reply: Reply) {
        let Some(backlog) = self.open.get_mut(&id) else { return };
        backlog.forget_taken();
        let bytes = borsh::object_length(&reply).expect("a reply has a length");
        backlog.sizes.push_back(bytes);
        (backlog.bytes, backlog.largest_bytes) = (backlog.bytes + bytes, backlog.largest_bytes.max(bytes));
        // The last place is kept for saying why.
        if backlog.replies.capacity() == 1 {
            reply = Reply::Goodbye { reason: format!("slow: {MAX_UNREAD_REPLIES} replies were left unread") };
        } else if backlog.bytes > MAX_BACKLOG_BYTES + backlog.largest_bytes {
            reply = Reply::Goodbye {
                reason: format!("slow: {} MiB of replies were left unread", MAX_BACKLOG_BYTES >> 20),
            };
        }
        let is_last = matches!(reply, Reply::Goodbye { .. });
        let ended = backlog.replies.try_send(reply).is_err() || is_last;
        if ended || backlog.is_congested() {
            self.congested.insert(id);
        }
        if ended {
            self.open.remove(&id);
        }
    }

    /// Tells the gateway which connections have filled up, emptied or ended.
    pub fn review(&mut self, now: Now, gateway: &mut Gateway) {
        if now.mono_us < self.review_at_us {
            return;
        }
        self.review_at_us = now.mono_us + REVIEW_EVERY_US;
        let mut total_bytes = 0;
        self.congested.retain(|&id| {
            let Some(backlog) = self.open.get_mut(&id) else {
                gateway.close(connection_id(id));
                return false;
            };
            backlog.forget_taken();
            let congested = backlog.is_congested();
            total_bytes += backlog.bytes;
            if congested && total_bytes > MAX_TOTAL_BACKLOG_BYTES {
                gateway.dismiss(connection_id(id), "slow: too many replies were left unread");
            }
            gateway.set_congested(connection_id(id), congested && !backlog.keeps_up);
            congested
        });
    }
}
