//! What workers tell each other about admission. None of it is stored, and any of it may be lost.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Class, HolderId, Micros, SenderId, codec};

use crate::Offer;
use crate::curve::Curve;
use crate::duplicates::Duplicates;

/// The most of a peer's past that may arrive all at once and still count.
const BUNCH_US: Micros = 50_000;

/// From a worker to the same shard on the other replicas.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    /// The time since the author's last report.
    pub span_us: Micros,
    /// By class: what holders with no row offered in that time.
    pub quiet: [u64; 4],
    pub used: Vec<PackedUsed>,
    /// What holders that the operator has restricted were passed. An item of no cost names the sender of the one before it.
    restricted: Vec<(u32, u32)>,
}

impl Usage {
    pub fn is_empty(&self) -> bool {
        self.quiet == [0; 4] && self.restricted.is_empty()
    }

    pub fn add_restricted(&mut self, offer: &Offer) {
        self.restricted.extend([(offer.holder.0, offer.cost), (offer.sender.0, 0)]);
    }

    pub fn restricted(&self) -> impl Iterator<Item = (HolderId, Option<SenderId>, u32)> {
        let copies = self.restricted.chunk_by(|_, next| next.1 == 0);
        copies.map(|items| (HolderId(items[0].0), items.get(1).map(|it| SenderId(it.0)), items[0].1))
    }
}

/// One sender's like copies in one class, by their list price.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Used {
    pub holder: HolderId,
    pub sender: SenderId,
    pub class: Class,
    pub cost: u32,
    /// The longest that one [waited](Offer::waited_us).
    pub waited_ms: u16,
    pub is_backlog: bool,
    /// Its holder's messages are so large that the engine seldom sees one.
    pub is_unseen: bool,
}

type PackedUsed = (HolderId, SenderId, u32, u16, u8);

impl Used {
    #[inline]
    pub fn new(
        &Offer { holder, sender, class, cost, waited_us, .. }: &Offer,
        is_backlog: bool,
        is_unseen: bool,
    ) -> Self {
        let waited_ms = (waited_us / 1_000).try_into().unwrap_or(u16::MAX);
        Self { holder, sender, class, cost, waited_ms, is_backlog, is_unseen }
    }

    #[inline]
    pub fn demand(&self) -> u32 {
        if self.is_backlog { 0 } else { self.cost }
    }

    pub fn pack(self) -> PackedUsed {
        let flags = self.class as u8 | u8::from(self.is_backlog) << 3 | u8::from(self.is_unseen) << 4;
        (self.holder, self.sender, self.cost, self.waited_ms, flags)
    }

    pub fn unpack((holder, sender, cost, waited_ms, flags): PackedUsed) -> Self {
        let class = Class::ALL[usize::from(flags & 3)];
        Self {
            holder,
            sender,
            class,
            cost,
            waited_ms,
            is_backlog: flags & 8 != 0,
            is_unseen: flags & 16 != 0,
        }
    }
}

/// From a worker to its replica's other shards, by class. Its size is fixed, however many holders there are.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Demand {
    pub offered_per_s: [f64; 4],
    pub curves: [Curve; 4],
    /// The summed weight of those that sent lately.
    pub crowds: [u64; 4],
    /// The part of that which is [unseen](Used::is_unseen).
    #[borsh(skip)]
    pub unseen: [u64; 4],
}

impl Demand {
    /// `unseen` is left out if it is all zeros.
    pub fn encode(&self) -> Vec<u8> {
        if self.unseen == [0; 4] { codec::encode(self) } else { codec::encode(&(self, self.unseen)) }
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let demand = Self::deserialize(&mut bytes).ok()?;
        Some(Self {
            unseen: if bytes.is_empty() { [0; 4] } else { borsh::from_slice(bytes).ok()? },
            ..demand
        })
    }

    pub fn add(&mut self, other: &Self) {
        for class in 0..4 {
            self.offered_per_s[class] += other.offered_per_s[class];
            self.curves[class].add(&other.curves[class]);
            self.crowds[class] += other.crowds[class];
            self.unseen[class] += other.unseen[class];
        }
    }
}

/// What a primary needs of its workers' [`Demand`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Offers {
    /// At list prices, with what was refused.
    pub per_s: u32,
    /// The summed weight of those that sent in about the last 0.6 s, once for each class that they sent in.
    pub crowd: u32,
}

impl Offers {
    /// One shard's, from what its worker's [`tick`](crate::Admission::tick) returned.
    pub fn of_shard(demand: &[u8]) -> Option<Self> {
        let Demand { offered_per_s, crowds, .. } = Demand::decode(demand)?;
        let crowd = crowds.into_iter().fold(0, u64::saturating_add).try_into().unwrap_or(u32::MAX);
        Some(Self { per_s: offered_per_s.iter().sum::<f64>() as u32, crowd })
    }

    pub fn and(self, other: Self) -> Self {
        Self { per_s: self.per_s.saturating_add(other.per_s), crowd: self.crowd.saturating_add(other.crowd) }
    }
}

/// The same shard on another replica.
#[derive(Default)]
pub struct Peer {
    /// How far the time that its reports cover has run ahead of ours.
    ahead_us: Micros,
    heard_us: Micros,
    pub duplicates: Duplicates,
}

impl Peer {
    /// Whether a report that covers `span_us` should count. After a pause or a stalled link, seconds of
    /// reports arrive together, and taking them all in would look like a flood. So a peer's time may
    /// run at most twice as fast as ours.
    pub fn is_timely(&mut self, now_us: Micros, span_us: Micros) -> bool {
        let passed_us = now_us.saturating_sub(std::mem::replace(&mut self.heard_us, now_us));
        self.ahead_us = self.ahead_us.saturating_sub(2 * passed_us).min(BUNCH_US + 1);
        let timely = self.ahead_us <= BUNCH_US;
        if timely {
            self.ahead_us += span_us;
        }
        timely
    }
}
