use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidewater_types::REPLICAS;

/// Three regions with standard round trips, for venues that run on one machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Topology {
    #[default]
    Local,
    Metro,
    Continental,
    Global,
    /// Four replicas are near each other, and the three of region 0 are far away.
    Lopsided,
}

impl Topology {
    pub const ALL: [Self; 5] = [Self::Local, Self::Metro, Self::Continental, Self::Global, Self::Lopsided];
    /// The region of each replica. The loss of any one region leaves a quorum.
    pub const REGIONS: [u8; REPLICAS] = [0, 0, 0, 1, 1, 2, 2];

    pub fn name(self) -> &'static str {
        ["local", "metro", "continental", "global", "lopsided"][self as usize]
    }

    /// As `round_trips_ms[a][b]` between regions `a` and `b`.
    pub fn round_trips_ms(self) -> Vec<Vec<f64>> {
        let (ab, ac, bc) = match self {
            Self::Local => (0.0, 0.0, 0.0),
            Self::Metro => (2.0, 2.0, 2.0),
            Self::Continental => (16.0, 20.0, 24.0),
            Self::Global => (70.0, 150.0, 220.0),
            Self::Lopsided => (70.0, 70.0, 2.0),
        };
        vec![vec![0.0, ab, ac], vec![ab, 0.0, bc], vec![ac, bc, 0.0]]
    }
}

impl FromStr for Topology {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let found = Self::ALL.into_iter().find(|topology| topology.name() == text);
        found.ok_or_else(|| format!("expected one of {}", Self::ALL.map(Self::name).join(", ")))
    }
}

impl fmt::Display for Topology {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}
