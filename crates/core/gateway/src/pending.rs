//! The table of copies that wait for a verdict, found by ticket or by sender and key.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use tidewater_types::detail::Detail;
use tidewater_types::login::Signatory;
use tidewater_types::{Class, Entry, Height, HolderId, Key, Micros, NodeId, SenderId, UnixMillis, cache};

use crate::ConnectionId;
use crate::limits::MAX_PENDING;
use crate::retries::Retry;

const SLOT_BITS: u32 = MAX_PENDING.ilog2();
/// Room for a burst, taken at the start so that little is moved in the middle of one.
const RESERVED: usize = 28_000;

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
    /// Its key is committed, and the client has the ack.
    Acked,
    /// It came after its key's deadline, so only a look-up can answer it.
    Overdue,
}

/// One that may yet run.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub worker: NodeId,
    pub serial: u32,
}

pub struct Copy {
    pub connection: ConnectionId,
    pub id: u32,
    pub arrived: Height,
    pub arrived_us: Micros,
    pub unread_us: u32,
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
    /// When it entered its stage.
    pub since_us: Micros,
    /// Of the attempt that is [`Stage::Sent`].
    pub serial: u32,
    /// Its hedge: an attempt at a second worker, made while the first was silent.
    pub spare: Option<Attempt>,
    /// The attempt that leaves it in doubt, if only one does.
    pub abandoned: Option<Attempt>,
    /// Its wait is one of those by which its worker is judged. Until it is sent: it may become one.
    pub timed: bool,
    /// Its wait may set the usual one. Others may be among many that a busy sender has waiting.
    pub is_typical: bool,
    /// It has a place among the copies that use no share.
    pub retry: Option<Retry>,
    /// It was sent to a worker that never said what became of it. It must never be refused.
    pub in_doubt: bool,
    /// Its fate rides on another copy, which may have gone through another gateway.
    pub duplicate: bool,
    /// It skips the worker's duplicate filter, which may know its key from a batch that is stuck.
    pub insist: bool,
    /// Those that its client has been given.
    pub details: Vec<Detail>,
    /// It is in a queue to be looked up.
    pub listed: bool,
}

impl Copy {
    /// When it entered its stage, by the venue's clock.
    pub fn stage_time(&self) -> UnixMillis {
        self.arrived_time + (self.since_us - self.arrived_us) / 1000
    }

    pub fn is_cancel(&self) -> bool {
        self.entry.action.class() == Some(Class::Cancel)
    }

    /// Whether a batch may hold this very copy, or the client has been told that one holds its key.
    pub fn may_run(&self) -> bool {
        self.in_doubt || matches!(self.stage, Stage::Sent(_) | Stage::Acked)
    }
}

/// In a burst it outgrows the processor's cache. Copies are answered in about the order that they came,
/// so slots are taken round a ring, and the index can be searched and grown without reading them.
pub struct Pending {
    slots: Vec<Option<(Ticket, Copy)>>,
    /// Where the search for a free slot goes on.
    next: usize,
    /// One entry for each copy, so a key may have several.
    by_key: HashTable<Indexed>,
    hasher: FixedState,
    serial: u64,
}

#[derive(Clone, Copy, Debug)]
struct Indexed {
    hash: u32,
    slot: u32,
}

/// The table uses the lowest and the highest bits of a hash.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Pending {
    /// The first serial number is random, so that a worker's word on a copy that an earlier run of
    /// this gateway sent cannot be taken for one of this run's.
    pub fn new(hash_seed: u64, serial_seed: u64) -> Self {
        Self {
            slots: Vec::with_capacity(4 * RESERVED),
            next: 0,
            by_key: HashTable::with_capacity(RESERVED),
            hasher: FixedState::with_seed(hash_seed),
            serial: serial_seed >> (SLOT_BITS + 1),
        }
    }

    pub fn len(&self) -> usize {
        self.by_key.len()
    }

    fn hash(&self, sender: SenderId, key: Key) -> u32 {
        self.hasher.hash_one((sender, key.as_u128())) as u32
    }

    /// The ring grows while it is over half full, which keeps the search short.
    fn free_slot(&mut self) -> usize {
        loop {
            if self.next == self.slots.len() {
                if self.slots.len() <= 2 * self.len() && self.slots.len() < MAX_PENDING {
                    self.slots.push(None);
                } else {
                    self.next = 0;
                }
            }
            self.next += 1;
            if self.slots[self.next - 1].is_none() {
                return self.next - 1;
            }
        }
    }

    pub fn insert(&mut self, copy: Copy) -> Ticket {
        assert!(self.len() < MAX_PENDING, "the caller checks for room");
        let (slot, hash) = (self.free_slot(), self.hash(copy.entry.sender, copy.entry.key));
        self.serial += 1;
        let ticket = Ticket(self.serial << SLOT_BITS | slot as u64);
        self.slots[slot] = Some((ticket, copy));
        self.by_key.insert_unique(widen(hash), Indexed { hash, slot: slot as u32 }, |held| widen(held.hash));
        ticket
    }

    pub fn get(&mut self, ticket: Ticket) -> Option<&mut Copy> {
        let (held, copy) = self.slots.get_mut(ticket.slot())?.as_mut()?;
        (*held == ticket).then_some(copy)
    }

    pub fn remove(&mut self, ticket: Ticket) -> Option<Copy> {
        let slot = ticket.slot() as u32;
        let (_, copy) = self.slots.get_mut(ticket.slot())?.take_if(|(held, _)| *held == ticket)?;
        let hash = widen(self.hash(copy.entry.sender, copy.entry.key));
        self.by_key.find_entry(hash, |held| held.slot == slot).expect("every copy is indexed").remove();
        Some(copy)
    }

    /// The slots whose keys have the same hash as this one.
    #[inline]
    fn candidates(&self, sender: SenderId, key: Key) -> impl Iterator<Item = &Option<(Ticket, Copy)>> {
        let hash = self.hash(sender, key);
        let indexed = self.by_key.iter_hash(widen(hash)).filter(move |held| held.hash == hash);
        indexed.map(|held| &self.slots[held.slot as usize])
    }

    /// Starts loading a key's copies, so that the waits for many keys overlap.
    #[inline]
    pub fn prefetch(&self, sender: SenderId, key: Key) {
        self.candidates(sender, key).take(1).for_each(cache::prefetch_all);
    }

    /// The copies of one key, in no particular order.
    #[inline]
    pub fn of_key(&self, sender: SenderId, key: Key) -> impl Iterator<Item = Ticket> {
        let copies = self.candidates(sender, key).flatten();
        copies.filter(move |(_, copy)| copy.entry.key == key && copy.entry.sender == sender).map(|it| it.0)
    }

    /// The copies that `wanted` picks, oldest first. It reads the whole table, so it is for faults only.
    pub fn select(&self, wanted: impl Fn(&Copy) -> bool) -> Vec<Ticket> {
        let copies = self.by_key.iter().filter_map(|held| self.slots[held.slot as usize].as_ref());
        let mut tickets: Vec<_> =
            copies.filter(|(_, copy)| wanted(copy)).map(|(ticket, _)| *ticket).collect();
        tickets.sort_unstable();
        tickets
    }
}
