//! The table of copies that wait for a verdict, found by ticket or by sender and key.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use tidewater_types::detail::Detail;
use tidewater_types::login::Signatory;
use tidewater_types::peer::Throttle;
use tidewater_types::{Class, Entry, Height, HolderId, Key, Micros, NodeId, SenderId, UnixMillis, cache};

use crate::ConnectionId;
use crate::hedges::Hedges;
use crate::limits::MAX_PENDING;
use crate::retries::Retry;

const SLOT_BITS: u32 = MAX_PENDING.ilog2();
/// Room for a burst, taken at the start so that little is moved in the middle of one.
const RESERVED: usize = 1 << 17;
const LEAST_CHAINS: usize = 1 << 15;
/// After so many copies the chains are counted again, so that a calm gateway's stay in the cache.
const RECHAIN_EVERY: u64 = 1 << 20;
const NO_SLOT: u32 = u32::MAX;
const FREE: Ticket = Ticket(u64::MAX);

/// Names a copy: a serial number above its slot. Later copies have higher tickets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(pub u64);

impl Ticket {
    fn slot(self) -> usize {
        (self.0 % (1 << SLOT_BITS)) as usize
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It waits for a healthy worker.
    Held,
    Sent(NodeId),
    /// A batch may hold its key already. It is sent again if that is not committed in time.
    Parked,
    /// A worker that may not know its key has throttled it. It is refused unless a look-up finds that key.
    Throttled(Class, Throttle),
    /// Its key is committed, and the client has the ack.
    Acked,
    /// It came after its key's deadline, so only a look-up can answer it.
    Overdue,
}

/// Whether one of a copy's attempts has claimed its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// A notice will show.
    Open,
    /// Only a trace will, since a notice may be that of an earlier copy which is gone.
    Rivalled,
    Won,
    /// The executor that was asked has not run all the blocks since it came.
    Untraceable,
}

pub struct Copy {
    pub connection: ConnectionId,
    pub id: u32,
    pub arrived: Height,
    pub arrived_us: Micros,
    /// The longest that a pause can have kept it unread before that. Shares are judged by it.
    pub unread_us: u32,
    /// The best guess of that wait, whatever its cause. It is shown, and decides nothing.
    pub likely_unread_us: u32,
    /// The venue's clock at that moment.
    pub arrived_time: UnixMillis,
    /// How many checks have found it uncommitted although later commits had run.
    pub passed_over: u8,
    /// The last check found that it had waited too long.
    pub out_of_time: bool,
    /// Its client has been told that it is in doubt. A slow venue may yet commit it, and it shows how slow.
    pub answered: bool,
    pub holder: HolderId,
    pub entry: Entry,
    pub signatory: Option<Box<Signatory>>,
    pub stage: Stage,
    /// When it entered its stage. Its ack does not move this.
    pub since_us: Micros,
    /// [`Micros::MAX`] until it is [`Stage::Acked`].
    pub acked_us: Micros,
    /// Of the attempt that is [`Stage::Sent`].
    pub serial: u32,
    pub hedges: Hedges,
    /// Its wait is one of those by which its worker is judged. Until it is sent: it may become one.
    pub timed: bool,
    /// Its wait may set the usual one. Others may be among many that a busy sender has waiting.
    pub is_typical: bool,
    /// It has a place among the copies that use no share.
    pub retry: Option<Retry>,
    /// Its fate rides on another copy, which may have gone through another gateway.
    pub duplicate: bool,
    /// No block up to this one can have run it.
    pub after: Height,
    pub claim: Claim,
    /// It skips the worker's duplicate filter, which may know its key from a batch that is stuck.
    pub insist: bool,
    /// Those that its client has been given.
    pub details: Vec<Detail>,
    /// It is in a queue to be looked up.
    pub listed: bool,
}

impl Copy {
    /// Whether it is a take that the engine ended early, since its holder's share was spent.
    #[inline]
    pub fn is_cut(&self) -> bool {
        self.details.contains(&Detail::CUT)
    }

    /// When it entered its stage, by the venue's clock.
    pub fn stage_time(&self) -> UnixMillis {
        self.arrived_time + (self.since_us - self.arrived_us) / 1000
    }

    pub fn is_cancel(&self) -> bool {
        self.entry.action.class() == Some(Class::Cancel)
    }

    /// Whether a batch may hold this very copy, or the client has been told that one holds its key.
    pub fn may_run(&self) -> bool {
        self.hedges.is_in_doubt() || matches!(self.stage, Stage::Sent(_) | Stage::Acked)
    }

    /// Of its attempts that a batch may hold, if it [may run](Self::may_run).
    pub fn serials(&self) -> impl Iterator<Item = u32> {
        std::iter::once(self.serial).chain(self.hedges.serials())
    }

    /// Whether each of its attempts is known to have found its key taken.
    #[inline]
    pub fn has_lost(&self) -> bool {
        self.duplicate && !self.hedges.is_in_doubt() || self.serials().all(|it| self.hedges.is_lost(it))
    }
}

/// In a burst it outgrows the processor's cache. Copies are answered in about the order that they came,
/// so slots are taken round a ring, and the index can be searched and grown without reading them.
pub struct Pending {
    slots: Vec<Option<Copy>>,
    /// One for each slot.
    tags: Vec<Tag>,
    /// Where the search for a free slot goes on.
    next: usize,
    len: usize,
    /// By the hash of a key: the first slot of a chain. Their number is a power of two.
    chains: Vec<u32>,
    pub hasher: FixedState,
    serial: u64,
}

#[derive(Clone, Copy)]
struct Tag {
    ticket: Ticket,
    hash: u32,
    next_in_chain: u32,
}

impl Pending {
    /// The first serial number is random, so that a worker's word on a copy that an earlier run of
    /// this gateway sent cannot be taken for one of this run's.
    pub fn new(hash_seed: u64, serial_seed: u64) -> Self {
        Self {
            slots: Vec::with_capacity(RESERVED),
            tags: Vec::with_capacity(RESERVED),
            next: 0,
            len: 0,
            chains: vec![NO_SLOT; LEAST_CHAINS],
            hasher: FixedState::with_seed(hash_seed),
            serial: serial_seed >> (SLOT_BITS + 1),
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    fn hash(&self, sender: SenderId, key: Key) -> u32 {
        self.hasher.hash_one((sender, key.as_u128())) as u32
    }

    #[inline]
    fn chain(&self, hash: u32) -> usize {
        hash as usize & (self.chains.len() - 1)
    }

    /// The ring is twice as long as there are copies, which keeps the search short.
    #[inline]
    fn free_slot(&mut self) -> usize {
        loop {
            if self.next > 2 * self.len || self.next == MAX_PENDING {
                self.next = 0;
            }
            if self.next == self.slots.len() {
                self.slots.push(None);
                self.tags.push(Tag { ticket: FREE, hash: 0, next_in_chain: NO_SLOT });
            }
            self.next += 1;
            if self.tags[self.next - 1].ticket == FREE {
                return self.next - 1;
            }
        }
    }

    #[inline]
    fn link(&mut self, ticket: Ticket, hash: u32) {
        let chain = self.chain(hash);
        let next_in_chain = std::mem::replace(&mut self.chains[chain], ticket.slot() as u32);
        self.tags[ticket.slot()] = Tag { ticket, hash, next_in_chain };
    }

    #[cold]
    fn rechain(&mut self) {
        self.chains.clear();
        self.chains.resize((4 * self.len).next_power_of_two().max(LEAST_CHAINS), NO_SLOT);
        for slot in 0..self.tags.len() {
            let Tag { ticket, hash, .. } = self.tags[slot];
            if ticket != FREE {
                self.link(ticket, hash);
            }
        }
    }

    fn issue(&mut self, sender: SenderId, key: Key) -> Ticket {
        assert!(self.len < MAX_PENDING, "the caller checks for room");
        self.serial += 1;
        if 2 * self.len > self.chains.len() || self.serial.is_multiple_of(RECHAIN_EVERY) {
            self.rechain();
        }
        let ticket = Ticket(self.serial << SLOT_BITS | self.free_slot() as u64);
        self.slots.get(ticket.slot() + 4).inspect(|later| cache::prefetch_all(*later));
        self.link(ticket, self.hash(sender, key));
        self.len += 1;
        ticket
    }

    #[inline(always)]
    pub fn insert(&mut self, copy: Copy) -> Ticket {
        let ticket = self.issue(copy.entry.sender, copy.entry.key);
        self.slots[ticket.slot()] = Some(copy);
        ticket
    }

    #[inline]
    pub fn get(&mut self, ticket: Ticket) -> Option<&mut Copy> {
        self.tags.get(ticket.slot()).filter(|tag| tag.ticket == ticket)?;
        self.slots[ticket.slot()].as_mut()
    }

    #[inline]
    pub fn remove(&mut self, ticket: Ticket) {
        let Tag { ticket: held, hash, next_in_chain } = self.tags[ticket.slot()];
        assert!(held == ticket, "the caller found it");
        let chain = self.chain(hash);
        let mut link = &mut self.chains[chain];
        while *link as usize != ticket.slot() {
            let slot = *link as usize;
            link = &mut self.tags[slot].next_in_chain;
        }
        *link = next_in_chain;
        self.tags[ticket.slot()].ticket = FREE;
        self.slots[ticket.slot()] = None;
        self.len -= 1;
    }

    /// The copies whose keys have the same hash as this one.
    #[inline]
    fn candidates(&self, sender: SenderId, key: Key) -> impl Iterator<Item = Ticket> {
        let (hash, tag) = (self.hash(sender, key), |slot: u32| self.tags.get(slot as usize));
        let chain =
            std::iter::successors(tag(self.chains[self.chain(hash)]), move |it| tag(it.next_in_chain));
        chain.filter(move |tag| tag.hash == hash).map(|tag| tag.ticket)
    }

    /// Starts loading what a search for each of these keys reads first, so that the waits overlap.
    #[inline]
    pub fn prefetch_chains(&self, keys: impl Iterator<Item = (SenderId, Key)> + Clone) {
        let chains = keys.map(|(sender, key)| &self.chains[self.chain(self.hash(sender, key))]);
        chains.clone().for_each(|first| cache::prefetch(first));
        // An empty chain loads the last tag, which costs less than a branch that nobody can predict.
        chains.for_each(|&first| {
            cache::prefetch(self.tags.as_ptr().wrapping_add(self.tags.len().min(first as usize)))
        });
    }

    /// Starts loading a key's copies. Says whether it may have any.
    #[inline]
    pub fn prefetch(&self, sender: SenderId, key: Key) -> bool {
        self.candidates(sender, key)
            .next()
            .inspect(|it| cache::prefetch_all(&self.slots[it.slot()]))
            .is_some()
    }

    #[inline]
    pub fn prefetch_copy(&self, ticket: Ticket) {
        if self.tags.get(ticket.slot()).is_some_and(|tag| tag.ticket == ticket) {
            cache::prefetch_all(&self.slots[ticket.slot()]);
        }
    }

    /// The copies of one key, in no particular order.
    #[inline]
    pub fn of_key(&self, sender: SenderId, key: Key) -> impl Iterator<Item = Ticket> {
        let is_its = move |copy: &Copy| copy.entry.key == key && copy.entry.sender == sender;
        self.candidates(sender, key).filter(move |it| self.slots[it.slot()].as_ref().is_some_and(is_its))
    }

    /// The copies that `wanted` picks, oldest first. It reads the whole table, so it is for faults only.
    pub fn select(&self, wanted: impl Fn(&Copy) -> bool) -> Vec<Ticket> {
        let held = self.tags.iter().map(|tag| tag.ticket).filter(|&ticket| ticket != FREE).take(self.len);
        let mut tickets: Vec<_> =
            held.filter(|it| self.slots[it.slot()].as_ref().is_some_and(&wanted)).collect();
        tickets.sort_unstable();
        tickets
    }
}
