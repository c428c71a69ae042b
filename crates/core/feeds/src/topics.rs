//! The topics that a node follows, and what its relay has been told of them.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Bound;

use tidewater_types::NodeId;
use tidewater_types::client::Topic;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Edition, Follow, ToExecutor};

use crate::Need;

struct Followed {
    followers: usize,
    /// It is in every edition from this one on.
    since: Edition,
}

#[derive(Default)]
pub struct Topics {
    /// By [`Topic::basis`].
    followed: BTreeMap<Topic, Followed>,
    by_age: BTreeMap<Edition, Topic>,
    needing_bodies: usize,
    edition: Edition,
    /// The relay that cuts for this node, and the edition that it was last told.
    cutter: Option<(NodeId, Edition)>,
    untold: BTreeSet<Topic>,
}

impl Topics {
    pub fn add(&mut self, topic: Topic) {
        let topic = topic.basis();
        let followed = self.followed.entry(topic).or_insert_with(|| {
            self.edition.0 += 1;
            self.by_age.insert(self.edition, topic);
            self.untold.insert(topic);
            self.needing_bodies += usize::from(Need::of(topic) != Need::Header);
            Followed { followers: 0, since: self.edition }
        });
        followed.followers += 1;
    }

    /// Says whether that was its last follower.
    pub fn remove(&mut self, topic: Topic) -> bool {
        let topic = topic.basis();
        let followed = self.followed.get_mut(&topic).expect("each follower leaves once");
        followed.followers -= 1;
        let was_last = followed.followers == 0;
        if was_last {
            self.by_age.remove(&followed.since);
            self.followed.remove(&topic);
            self.untold.insert(topic);
            self.needing_bodies -= usize::from(Need::of(topic) != Need::Header);
        }
        was_last
    }

    pub fn need_bodies(&self) -> bool {
        self.needing_bodies > 0
    }

    pub fn has_tickers(&self) -> bool {
        matches!(self.followed.range(Topic::Tickers(None)..).next(), Some((Topic::Tickers(_), _)))
    }

    /// Whether what was cut for `edition` holds all of `topic`.
    pub fn covers(&self, edition: Edition, topic: Topic) -> bool {
        edition == Edition::WHOLE || self.followed.get(&topic.basis()).is_some_and(|it| it.since <= edition)
    }

    pub fn added_after(&self, edition: Edition) -> impl Iterator<Item = Topic> {
        self.by_age.range((Bound::Excluded(edition), Bound::Unbounded)).map(|(_, &topic)| topic)
    }

    /// The answer to a question that the source is asked now is cut for this edition, or a later one.
    pub fn told(&self) -> Edition {
        self.cutter.map_or(Edition::WHOLE, |(_, edition)| edition)
    }

    /// Brings `source` up to date, if it is a relay and less than whole blocks will do.
    pub fn tell(&mut self, source: Option<NodeId>, out: &mut Outbox) {
        let (before, untold) = (self.cutter.take(), mem::take(&mut self.untold));
        let Some(relay @ NodeId::Relay(_)) = source.filter(|_| !self.followed.contains_key(&Topic::Blocks))
        else {
            return;
        };
        self.cutter = Some((relay, self.edition));
        let afresh = before.is_none_or(|(told, _)| told != relay);
        if afresh || !untold.is_empty() {
            let (added, dropped) = match afresh {
                true => (self.followed.keys().copied().collect(), Vec::new()),
                false => untold.into_iter().partition(|topic| self.followed.contains_key(topic)),
            };
            out.send(relay, ToExecutor::Follow(Follow { edition: self.edition, afresh, added, dropped }));
        }
    }
}
