//! The messages that wait for a seal. Between blocks, those are only takes.

use std::sync::Arc;
use std::{io, mem};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use tidewater_types::block::OrderRef;
use tidewater_types::{Action, Entry, GatewayId, Order};

use super::claim::{Claim, Phase};
use super::claimants::Claimants;
use super::cost::Arrival;
use crate::block::name_of;
use crate::books::Priority;
use crate::keys::Keys;
use crate::store::{FrozenSection, Keyed, Reader, Row, Section, Sum, Table, Visit, prefetch_beyond};

#[derive(Default)]
pub struct SealQueues {
    // State, between blocks.
    /// By phase.
    queues: [Vec<(Entry, Claim)>; 5],
    kept_places: Table<KeptPlace>,

    // Of the open block.
    /// The priorities that later copies of queued takes would have had.
    pub retries: Vec<(OrderRef, Priority)>,
    /// Later copies of queued keys, whose gateways also want the outcome.
    pub echoes: Vec<(GatewayId, OrderRef)>,

    // Scratch.
    pub claimants: Claimants,
    /// The phase and place of the first so many of each queue. Few messages are looked for, so it is filled on demand.
    places: (HashMap<OrderRef, (usize, usize)>, [usize; 5]),
    /// Takes that have been read from a snapshot, and are not yet back in their queue.
    unclaimed: Vec<Waiting>,
}

/// A take between two blocks.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Waiting {
    gateway: GatewayId,
    priority: Priority,
    arrived: Arrival,
    entry: Entry,
}

/// The place in its level that a good-till-cancelled replacement keeps while it waits.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct KeptPlace {
    order: OrderRef,
    /// It rests with this. It also takes its turn by it, if its claim has the same.
    priority: Priority,
}

impl Keyed for KeptPlace {
    type Id = OrderRef;

    fn id(&self) -> OrderRef {
        self.order
    }
}

impl Row for KeptPlace {}

impl Section for SealQueues {
    fn sum(&mut self) -> Sum {
        Sum::of(&self.waiting())
    }

    fn freeze(&mut self) -> Arc<dyn FrozenSection> {
        Arc::new(self.waiting())
    }

    fn read(&mut self, reader: &mut Reader) -> io::Result<()> {
        Vec::deserialize_reader(reader).map(|takes| self.unclaimed = takes)
    }
}

impl SealQueues {
    pub fn sections(&mut self, visit: &mut Visit) {
        visit("waiting", self);
        visit("kept_places", &mut self.kept_places);
    }

    fn waiting(&self) -> Vec<Waiting> {
        let takes = self.queues[Phase::Takes as usize].iter().cloned();
        let takes = takes.map(|(entry, Claim { gateway, priority, arrived, .. })| Waiting {
            gateway,
            priority,
            arrived,
            entry,
        });
        takes.chain(self.unclaimed.iter().cloned()).collect()
    }

    /// Queues the takes that were read. `None` if one of them has no queued key.
    pub fn derive(&mut self, keys: &Keys) -> Option<()> {
        for Waiting { gateway, priority, arrived, entry } in mem::take(&mut self.unclaimed) {
            let content = entry.action.fingerprint();
            let claim = Claim::new(gateway, content, keys.queued(entry.sender, entry.key, content)?, false);
            self.push(Phase::Takes, &entry, Claim { priority, arrived, has_waited: true, ..claim });
        }
        Some(())
    }

    pub fn len(&self) -> usize {
        self.queues.iter().map(Vec::len).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = &(Entry, Claim)> {
        self.queues.iter().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut (Entry, Claim)> {
        self.queues.iter_mut().flatten()
    }

    /// For a seal, which runs it.
    pub fn of(&mut self, phase: Phase) -> &mut Vec<(Entry, Claim)> {
        self.places = Default::default();
        &mut self.queues[phase as usize]
    }

    pub fn keep_place(&mut self, order: OrderRef, priority: Priority) {
        self.kept_places.insert(KeptPlace { order, priority });
    }

    pub fn kept_place(&self, order: OrderRef) -> Option<Priority> {
        self.kept_places.by_id(order).map(|kept| kept.priority)
    }

    pub fn take_kept_place(&mut self, order: OrderRef) -> Option<Priority> {
        self.kept_places.take(order).map(|kept| kept.priority)
    }

    /// Not for use during a seal.
    pub fn queued_order(&mut self, name: OrderRef) -> Option<(Order, Claim)> {
        let (places, counts) = &mut self.places;
        for (phase, (queue, count)) in self.queues.iter().zip(counts).enumerate() {
            places.extend((*count..queue.len()).map(|at| (name_of(&queue[at].0), (phase, at))));
            *count = queue.len();
        }
        let (entry, claim) = places.get(&name).map(|&(phase, at)| &self.queues[phase][at])?;
        Some((*entry.action.order()?, *claim))
    }

    #[inline(always)]
    pub fn push(&mut self, phase: Phase, entry: &Entry, claim: Claim) {
        let queue = &mut self.queues[phase as usize];
        // Orders are copied whole. A clone goes field by field through memory, which stalls the processor.
        let Entry { sender, key, .. } = *entry;
        match entry.action {
            Action::Place(order) => queue.push((Entry { sender, key, action: Action::Place(order) }, claim)),
            _ => queue.push((entry.clone(), claim)),
        }
        prefetch_beyond(queue);
    }
}
