//! Who sends what, where and when.

use std::ops::Range;

use tidewater_types::{REPLICAS, ReplicaId};

/// Weights of the classes, in the order of `Class::ALL`.
pub type Mix = [f64; 4];
pub const EXITS: Mix = [1.0, 0.0, 0.0, 0.0];
pub const CANCELS: Mix = [0.0, 1.0, 0.0, 0.0];
pub const QUOTES: Mix = [0.0, 0.0, 1.0, 0.0];
pub const TAKES: Mix = [0.0, 0.0, 0.0, 1.0];
pub const MAKING: Mix = [0.0, 44.0, 55.0, 1.0];

pub const MAKERS: Range<u32> = 2..42;
pub const SNIPERS: Range<u32> = 42..52;
pub const QUIET: Range<u32> = 100..40_100;
pub const OWNERS: Range<u32> = 40_100..55_090;
/// The id of the first key that a holder minted.
pub const MINTED: u32 = 100_000;

#[derive(Clone, Copy)]
pub enum Route {
    /// Each holder keeps to one replica.
    Home,
    Only(u8),
    /// Each copy goes to any replica.
    Everywhere,
    /// Each holder moves to a far replica after this many milliseconds.
    Hopping(u64),
}

impl Route {
    pub fn replica(self, holder: u32, now_ms: u64, draw: u64) -> ReplicaId {
        let number = match self {
            Self::Home => u64::from(holder),
            Self::Only(replica) => u64::from(replica),
            Self::Everywhere => draw,
            Self::Hopping(stay_ms) => u64::from(holder) + 3 * (now_ms / stay_ms),
        };
        ReplicaId((number % REPLICAS as u64) as u8)
    }
}

/// A Poisson stream of copies from holders that behave alike.
#[derive(Clone)]
pub struct Load {
    pub holders: Vec<u32>,
    pub per_s: f64,
    pub mix: Mix,
    /// The list price of each copy.
    pub cost: u32,
    pub skew: f64,
    pub route: Route,
    /// The minted keys that sign the copies. With none, each holder signs its own.
    pub keys: Range<u32>,
    pub during_ms: Range<u64>,
    /// It sends for the first of these two times in every second one.
    pub pulse_ms: (u64, u64),
    /// None of its copies may be throttled.
    pub served: bool,
}

impl Load {
    pub fn new(holders: impl IntoIterator<Item = u32>, per_s: f64, mix: Mix) -> Self {
        Self {
            holders: holders.into_iter().collect(),
            per_s,
            mix,
            cost: 1,
            skew: 0.0,
            route: Route::Home,
            keys: 0..0,
            during_ms: 0..u64::MAX,
            pulse_ms: (1, 1),
            served: false,
        }
    }

    pub fn cost(self, cost: u32) -> Self {
        Self { cost, ..self }
    }

    pub fn skew(self, skew: f64) -> Self {
        Self { skew, ..self }
    }

    pub fn route(self, route: Route) -> Self {
        Self { route, ..self }
    }

    pub fn keys(self, keys: Range<u32>) -> Self {
        Self { keys, ..self }
    }

    pub fn during(self, during_ms: Range<u64>) -> Self {
        Self { during_ms, ..self }
    }

    pub fn pulsing(self, on_ms: u64, every_ms: u64) -> Self {
        Self { pulse_ms: (on_ms, every_ms), ..self }
    }

    pub fn served(self) -> Self {
        Self { served: true, ..self }
    }

    pub fn is_on(&self, now_ms: u64) -> bool {
        self.during_ms.contains(&now_ms)
            && (now_ms - self.during_ms.start) % self.pulse_ms.1 < self.pulse_ms.0
    }
}

/// The quiet agents, owners and snipers of the standard workloads, and `others`.
pub fn with_bystanders(others: impl IntoIterator<Item = Load>) -> Vec<Load> {
    let bystanders = [
        Load::new(QUIET, 18_000.0, [0.0, 44.0, 50.0, 6.0]).skew(0.5),
        Load::new(OWNERS, 5_000.0, [0.0, 35.0, 10.0, 55.0]).skew(0.5),
        Load::new(SNIPERS, 1_000.0, TAKES).skew(0.7),
    ];
    bystanders.into_iter().map(Load::served).chain(others).collect()
}

pub fn calm() -> Vec<Load> {
    with_bystanders([Load::new(MAKERS, 56_000.0, MAKING).skew(0.8).served()])
}

/// A normal day with one signal at one second.
pub fn signal(makers_served: bool) -> Vec<Load> {
    let makers = [
        Load::new(MAKERS, 56_000.0, MAKING).skew(0.8),
        Load::new(MAKERS, 1_500_000.0, CANCELS).during(1_000..1_200),
        Load::new(MAKERS, 100_000.0, QUOTES).during(2_000..5_000),
    ];
    let others = [Load::new(QUIET, 20_000.0, CANCELS), Load::new(SNIPERS, 20_000.0, TAKES)];
    let makers = makers.map(|load| Load { served: makers_served, ..load });
    with_bystanders(makers.into_iter().chain(others.map(|load| load.during(1_000..1_200).served())))
}
