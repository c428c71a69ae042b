//! Settings of a venue: those fixed at its birth, and those that the operator can change.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{HolderId, Micros, Price, PublicKey, REPLICAS, ReplicaId, SenderId, Size};

/// The state before block 1. Markets, holders and funds all arrive by transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Genesis {
    pub operator: PublicKey,
    pub oracle: PublicKey,
}

/// Each class's guaranteed percentage of capacity, in the order of [`crate::Class::ALL`]. They sum to 100.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Budgets(pub [u8; 4]);

/// The replicated settings that admission works from.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Policy {
    /// The ceiling on the cost that the whole venue admits a second.
    pub capacity: u32,
    pub budgets: Budgets,
    /// The holders whose weight is not 1, in order.
    pub weights: Vec<(HolderId, u32)>,
}

impl Default for Policy {
    fn default() -> Self {
        Self { capacity: 2_000_000, budgets: Budgets([5, 45, 25, 25]), weights: Vec::new() }
    }
}

impl Policy {
    #[inline]
    pub fn weight(&self, holder: HolderId) -> u32 {
        weight_of(&self.weights, holder)
    }
}

/// `weights` are as in a [`Policy`].
#[inline]
pub fn weight_of(weights: &[(HolderId, u32)], holder: HolderId) -> u32 {
    weights.binary_search_by_key(&holder, |&(id, _)| id).map_or(1, |found| weights[found].1.max(1))
}

/// Who a public key belongs to. It never changes once registered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    pub sender: SenderId,
    pub holder: HolderId,
}

impl Identity {
    /// The first oracle is the holder of all. Only the engine knows which of its keys the operator has chosen.
    pub fn may_be_oracle(self) -> bool {
        self.holder.0 == SenderId::ORACLE.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MarketSpec {
    pub symbol: String,
    /// One tick, in millionths of the quote currency per unit of the asset. If the top bit is set, the
    /// others give it in units of 10^-12 instead: read it with [`Self::tick_picos`].
    pub tick_micros: u64,
    /// One lot, in millionths of a unit of the asset. A tick times a lot must be whole [`crate::Money`].
    pub lot_micros: u64,
    pub min_size: Size,
    /// How far from the mark an order may trade, in basis points.
    pub band_bps: u16,
    pub max_leverage: u16,
    /// In millionths of a fill's value. Negative is a rebate.
    pub maker_fee_ppm: i32,
    pub taker_fee_ppm: i32,
    /// The mark until the oracle's first price.
    pub price: Price,
}

/// What every state machine knows of the cluster that it runs in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// Workers per replica.
    pub shards: u8,
    /// The region of each replica.
    pub regions: [u8; REPLICAS],
    /// Round trips between regions, as `round_trips_us[a][b]`.
    pub round_trips_us: Vec<Vec<Micros>>,
    /// The least time between two batches of a lane, or two anchors. Small machines need a longer one.
    pub pace_us: Micros,
}

impl Layout {
    pub fn round_trip_us(&self, a: ReplicaId, b: ReplicaId) -> Micros {
        self.round_trips_us[usize::from(self.regions[a.index()])][usize::from(self.regions[b.index()])]
    }

    /// Between two replicas. Nothing waits for a region that holds only followers.
    pub fn longest_round_trip_us(&self) -> Micros {
        let pairs = ReplicaId::all().flat_map(|a| ReplicaId::all().map(move |b| (a, b)));
        pairs.map(|(a, b)| self.round_trip_us(a, b)).max().unwrap_or(0)
    }

    /// Between any two regions, which is as far as a follower can be from its upstream.
    pub fn farthest_round_trip_us(&self) -> Micros {
        self.round_trips_us.iter().flatten().copied().max().unwrap_or(0)
    }

    /// Every replica, `home` first and then by distance from it. Ties go round from `home`, so that
    /// the neighbours of different homes differ.
    pub fn nearest(&self, home: ReplicaId) -> Vec<ReplicaId> {
        let mut replicas: Vec<ReplicaId> = ReplicaId::all().collect();
        replicas.rotate_left(home.index());
        replicas[1..].sort_by_key(|&other| self.round_trip_us(home, other));
        replicas
    }

    /// The same for a gateway. Its number decides which of another region's replicas comes first, so that the
    /// spare links, and a lost region's traffic, are spread over them all.
    pub fn nearest_to_gateway(&self, gateway: crate::GatewayId, home: ReplicaId) -> Vec<ReplicaId> {
        let region = |replica: ReplicaId| self.regions[replica.index()];
        let turned = |replica: ReplicaId| {
            let turns = if region(replica) == region(home) { 0 } else { gateway.0.into() };
            let round =
                ReplicaId::all().filter(|&other| region(other) == region(replica)).collect::<Vec<_>>();
            round[(round.partition_point(|&other| other < replica) + turns) % round.len()]
        };
        self.nearest(home).into_iter().map(turned).collect()
    }
}

impl Identity {
    /// Of all who ask without a login.
    pub const PUBLIC: Self = Self { sender: SenderId::PUBLIC, holder: HolderId(SenderId::PUBLIC.0) };

    /// Its holder, and whether it is that one's own key. Minted keys must not use up what their owner needs to end them.
    pub fn party(self) -> (HolderId, bool) {
        (self.holder, self.sender.0 == self.holder.0)
    }
}
