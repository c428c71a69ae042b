//! The link between two nodes of one process. Messages cross as they are, with no encoding, TLS or socket.
//!
//! It is up while either end wants it and both are of one epoch. Only a primary and its executor have one, and the
//! primary's window of anchors bounds what waits in it.

use std::sync::{Arc, Mutex, MutexGuard};

use tidewater_types::NodeId;
use tidewater_types::epoch::Lineage;
use tidewater_types::peer::Message;

use crate::{Event, News, Wake};

pub(crate) struct End {
    node: NodeId,
    lineage: Lineage,
    wake: Wake,
    wants: bool,
    events: Vec<Event>,
    news: Vec<News>,
    /// It has yet to hear that the link went up or down, so what it sends was meant for an older one.
    is_behind: bool,
}

impl End {
    pub(crate) fn new(node: NodeId, lineage: Lineage, wake: Wake) -> Self {
        Self { node, lineage, wake, wants: false, events: Vec::new(), news: Vec::new(), is_behind: false }
    }
}

struct Shared {
    ends: [End; 2],
    is_up: bool,
}

pub(crate) struct Sibling {
    pub peer: NodeId,
    side: usize,
    shared: Arc<Mutex<Shared>>,
    wake_peer: Wake,
    must_wake: bool,
}

impl Sibling {
    pub(crate) fn pair(ends: [End; 2]) -> [Self; 2] {
        let peers = [0, 1].map(|side| (side, ends[1 - side].node, ends[1 - side].wake.clone()));
        let shared = Arc::new(Mutex::new(Shared { ends, is_up: false }));
        peers.map(|(side, peer, wake_peer)| Self {
            peer,
            side,
            shared: shared.clone(),
            wake_peer,
            must_wake: false,
        })
    }

    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().expect("no holder panics")
    }

    pub(crate) fn is_up(&self) -> bool {
        self.lock().is_up
    }

    pub(crate) fn set_wanted(&self, wants: bool) {
        self.change(|end| end.wants = wants);
    }

    pub(crate) fn set_lineage(&self, lineage: Lineage) {
        self.change(|end| end.lineage = lineage);
    }

    /// The ends then greet each other, as they would over a socket.
    fn change(&self, change: impl FnOnce(&mut End)) {
        let Shared { ends, is_up } = &mut *self.lock();
        change(&mut ends[self.side]);
        let is_wanted = ends.iter().any(|end| end.wants);
        let up = is_wanted && ends[0].lineage.is_with(ends[1].lineage);
        let has_changed = std::mem::replace(is_up, up) != up;
        let greetings = [1, 0].map(|side| (ends[side].node, ends[side].lineage));
        for (end, (peer, lineage)) in ends.iter_mut().zip(greetings) {
            end.news.extend(is_wanted.then_some(News::Lineage(peer, lineage)));
            if has_changed {
                end.events.retain(|event| matches!(event, Event::Link { .. }));
                end.events.push(Event::Link { peer, up });
                end.is_behind = true;
            }
            (end.wake)();
        }
    }

    /// The peer is woken by the next [`Self::flush`].
    pub(crate) fn send(&mut self, message: Message) {
        let mut shared = self.shared.lock().expect("no holder panics");
        let End { node, is_behind, .. } = shared.ends[self.side];
        if shared.is_up && !is_behind {
            let events = &mut shared.ends[1 - self.side].events;
            self.must_wake |= events.is_empty();
            events.push(Event::Message(node, message));
        }
    }

    pub(crate) fn flush(&mut self) {
        if std::mem::take(&mut self.must_wake) {
            (self.wake_peer)();
        }
    }

    pub(crate) fn receive(&self, events: &mut Vec<Event>, news: &mut Vec<News>) {
        let end = &mut self.lock().ends[self.side];
        events.append(&mut end.events);
        news.append(&mut end.news);
        end.is_behind = false;
    }
}
