//! Peers' heavy batches that the duplicate filter has not read, since it has had no need to.
//!
//! A heavy sender's keys nearly always come through one replica, once each, and indexing them at the other six would be
//! half of a worker's time in a burst. So an author [lists](crate::contents) the groups of keys in each such batch, and its
//! peers keep the batch packed. They index it as soon as a key of one of those groups turns up anywhere else: in a copy,
//! in another replica's batch, or in a refusal. The filter therefore answers as if it had read every batch.

use std::collections::BTreeMap;
use std::mem;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use tidewater_types::batch::LaneId;
use tidewater_types::key::{KEY_FUTURE_MS, KEY_LIFETIME_MS};
use tidewater_types::packed::PackedBatch;
use tidewater_types::peer::KeyGroup;
use tidewater_types::{ReplicaId, SenderId, UnixMillis};

/// What has expired is dropped this often.
const SWEEP_EVERY_MS: u64 = 100;
/// How far the times of tracked groups reach, either side of the last sweep. They cover the filter's.
const PAST_MS: u64 = KEY_LIFETIME_MS + 2 * KeyGroup::SPAN_MS;
const FUTURE_MS: u64 = 2 * KEY_FUTURE_MS;
/// Beyond this, batches are indexed as they come. It lasts for their keys' lives at a million entries a second.
const MOST_BYTES: usize = 256 << 20;
const SPANS: u64 = (PAST_MS + FUTURE_MS) / KeyGroup::SPAN_MS + 1;

/// It begins with the time of the batch's newest group, so that batches expire in order.
type Name = (UnixMillis, LaneId, u64);

struct Group {
    /// The replica that its keys have come through, unless there are several.
    source: Option<ReplicaId>,
    /// Some may have been indexed, for another group's sake.
    batches: Vec<Name>,
}

/// The groups of one span of time, and that time.
type Span = (HashMap<SenderId, Group, FixedState>, UnixMillis);

pub struct Unindexed {
    /// Of batches that have yet to come.
    lists: BTreeMap<(LaneId, u64), Vec<KeyGroup>>,
    /// Each with what it adds to `bytes`, which counts its groups too.
    batches: BTreeMap<Name, (PackedBatch, usize)>,
    bytes: usize,
    /// A ring, with a place for each span that is in reach.
    spans: Vec<Span>,
    /// Those that peers have listed, each with the time of its newest group. Nobody else's groups are tracked.
    senders: HashMap<SenderId, UnixMillis, FixedState>,
    /// The venue's, at the last sweep.
    time: UnixMillis,
}

impl Unindexed {
    pub fn new() -> Self {
        let (lists, batches, senders) = Default::default();
        Self {
            lists,
            batches,
            bytes: 0,
            spans: (0..SPANS).map(|_| Span::default()).collect(),
            senders,
            time: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.batches.len()
    }

    /// The groups of the same span as this one, unless that is out of reach.
    #[inline]
    fn span_of(&mut self, group: KeyGroup) -> Option<&mut HashMap<SenderId, Group, FixedState>> {
        (self.time.saturating_sub(PAST_MS)..=self.time + FUTURE_MS).contains(&group.time).then(|| {
            let (groups, time) = &mut self.spans[(group.time / KeyGroup::SPAN_MS % SPANS) as usize];
            *time = group.time;
            groups
        })
    }

    pub fn note_contents(&mut self, lane: LaneId, seq: u64, groups: Vec<KeyGroup>) {
        if groups.iter().all(|&group| self.span_of(group).is_some()) {
            self.lists.insert((lane, seq), groups);
        }
    }

    /// Keeps a peer's batch if it was listed, there is room, and no key of its groups has come another way. Otherwise it must be indexed now.
    pub fn keep(&mut self, packed: &PackedBatch) -> bool {
        let (lane, seq) = (packed.0.lane, packed.0.tip.seq);
        let Some(listed) = self.lists.remove(&(lane, seq)) else { return false };
        let bytes = packed.0.body.len() + listed.len() * size_of::<(Group, Name)>();
        if self.bytes + bytes > MOST_BYTES {
            return false;
        }
        let name = (listed.iter().map(|group| group.time).max().unwrap_or(0), lane, seq);
        let (source, mut is_alone) = (Some(lane.replica), true);
        for group in listed {
            let newest = self.senders.entry(group.sender).or_default();
            *newest = group.time.max(*newest);
            if let Some(span) = self.span_of(group) {
                let known = span.entry(group.sender).or_insert(Group { source, batches: Vec::new() });
                is_alone &= known.source == source;
                known.batches.push(name);
            }
        }
        if is_alone {
            self.bytes += bytes;
            self.bytes -= self.batches.insert(name, (packed.clone(), bytes)).map_or(0, |(_, bytes)| bytes);
        }
        is_alone
    }

    /// A key of this group has come through `replica`. Returns the batches to index first, which may hold it too.
    #[inline]
    pub fn meet(&mut self, group: KeyGroup, replica: ReplicaId) -> Vec<PackedBatch> {
        let (source, is_tracked) = (Some(replica), self.senders.contains_key(&group.sender));
        let Some(span) = is_tracked.then(|| self.span_of(group)).flatten() else { return Vec::new() };
        let known = span.entry(group.sender).or_insert(Group { source, batches: Vec::new() });
        if known.source == source {
            return Vec::new();
        }
        known.source = None;
        let names = mem::take(&mut known.batches);
        self.give_up(&names)
    }

    /// Gives up the batches that hold keys of this group.
    pub fn take(&mut self, group: KeyGroup) -> Vec<PackedBatch> {
        let known = self.span_of(group).and_then(|span| span.get_mut(&group.sender));
        let names = known.map(|it| mem::take(&mut it.batches)).unwrap_or_default();
        self.give_up(&names)
    }

    #[inline]
    fn give_up(&mut self, names: &[Name]) -> Vec<PackedBatch> {
        names.iter().filter_map(|name| self.remove(name)).collect()
    }

    fn remove(&mut self, name: &Name) -> Option<PackedBatch> {
        let (packed, bytes) = self.batches.remove(name)?;
        self.bytes -= bytes;
        Some(packed)
    }

    /// Forgets the groups whose keys' deadlines have all passed.
    pub fn advance(&mut self, venue_time: UnixMillis) {
        if venue_time < self.time + SWEEP_EVERY_MS {
            return;
        }
        self.time = venue_time;
        let first = venue_time.saturating_sub(PAST_MS);
        for (groups, _) in self.spans.iter_mut().filter(|(groups, time)| *time < first && !groups.is_empty())
        {
            *groups = HashMap::default();
        }
        while let Some(&name) = self.batches.keys().next().filter(|name| name.0 < first) {
            self.remove(&name);
        }
        self.lists.retain(|_, groups| groups.iter().any(|group| group.time >= first));
        self.senders.retain(|_, newest| *newest >= first);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use tidewater_types::batch::{Batch, LaneKind, Tip};
    use tidewater_types::{Incarnation, Shard};

    use super::*;

    #[test]
    fn batches_are_kept_up_to_a_bound_in_bytes_and_again_once_those_have_expired() {
        let lane = LaneId {
            replica: ReplicaId(1),
            shard: Shard(0),
            incarnation: Incarnation(1),
            kind: LaneKind::Heavy,
        };
        let first = Batch::new(lane, 0, Tip::default(), None, Bytes::from(vec![0; 1 << 20]));
        let (mut unindexed, mut seqs) = (Unindexed::new(), 1..);
        for time in [80_000, 160_000] {
            unindexed.advance(time);
            let is_kept = |&seq: &u64| {
                unindexed.note_contents(lane, seq, vec![KeyGroup { time, sender: SenderId(5) }]);
                unindexed.keep(&PackedBatch(Batch { tip: Tip { seq, ..first.tip }, ..first.clone() }))
            };
            assert_eq!(seqs.by_ref().take(400).filter(is_kept).count(), 255);
        }
    }
}
