//! What the checker must be told about a run. Times are on the clock of the events.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tidewater_types::{GatewayId, HolderId, Key, Micros, ReplicaId, SenderId, Shard};

use super::{FACTS_FILE, Host, VERSION, in_file, require_version};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Facts {
    pub name: String,
    pub seed: u64,
    /// The measured time. Keys first due outside it are held to the safety promises only.
    pub start_us: Micros,
    pub end_us: Micros,
    /// The operator's ceiling on the cost that the whole venue admits each second.
    pub capacity: u32,
    /// The least committed capacity that the venue is held to. `None` is the ceiling.
    #[serde(default)]
    pub capacity_floor: Option<u32>,
    /// Each class's guaranteed percentage of capacity: exit, cancel, make, take.
    pub budgets: [u8; 4],
    pub topology: String,
    pub longest_round_trip_us: Micros,
    pub groups: Vec<Group>,
    /// Senders that are not listed, such as the operator, are held to the safety promises only.
    pub senders: Vec<Sender>,
    /// The holders whose weight is not 1.
    pub weights: Vec<(HolderId, u32)>,
    pub gateways: Vec<Gateway>,
    pub bursts: Vec<Burst>,
    /// When a group began or ceased to send, within the measured time.
    #[serde(default)]
    pub group_edges_us: Vec<Micros>,
    pub faults: Vec<Fault>,
    /// When each term of the measured time was seen to have begun, if the replicas could be asked.
    #[serde(default)]
    pub takeovers_us: Option<Vec<Micros>>,
    pub resources: Resources,
    /// Of the measured time, and of its bursts of cancels.
    #[serde(default)]
    pub profile: Option<super::Profile>,
    #[serde(default)]
    pub burst_profile: Option<super::Profile>,
    /// Each has a file of its own, since each machine writes one.
    #[serde(skip)]
    pub hosts: Vec<Host>,
    /// The history has version 2, whose venues wrote no ledger and charged funding by the lot.
    #[serde(skip)]
    pub has_no_ledger: bool,
    /// The keys that the simulator had the engine refuse. If one never runs, the venue has not left it to expire.
    #[serde(skip)]
    pub refused_on_purpose: BTreeSet<(SenderId, Key)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Group {
    pub name: String,
    pub expect: Expect,
    /// Whether its senders read their sockets.
    pub reads: bool,
    /// Whether they keep a second gateway, as the SDKs do.
    #[serde(default)]
    pub failover: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Expect {
    #[default]
    Any,
    /// All of the group's copies count as within their share.
    Served,
    /// The run fails if none is throttled.
    Throttled,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sender {
    pub id: SenderId,
    pub holder: HolderId,
    /// Its place in [`Facts::groups`]. `None` for one that uses a share but is in no group, such as
    /// an owner that only revokes.
    pub group: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gateway {
    pub id: GatewayId,
    pub region: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Burst {
    pub start_us: Micros,
    pub end_us: Micros,
    /// Whether its mix holds cancels.
    pub cancels: bool,
}

/// A fault as it really happened, and the nodes that it killed, froze, slowed or cut off.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// For people, such as `kill replica:4`.
    pub label: String,
    pub start_us: Micros,
    /// `None` if it never ended.
    pub end_us: Option<Micros>,
    /// From when it had surely struck until its undoing began, if those took time.
    #[serde(default)]
    pub in_force_us: Option<Range<Micros>>,
    /// Its nodes lost their memory, and must catch up when it ends.
    pub killed: bool,
    /// When the workload wants its nodes to be ready again, and when they said so, if that was in time.
    #[serde(default)]
    pub ready_by_us: Option<Micros>,
    #[serde(default)]
    pub ready_us: Option<Micros>,
    /// It was a restart by SIGTERM, which clients should not notice.
    #[serde(default)]
    pub planned: bool,
    pub primaries: Vec<ReplicaId>,
    pub workers: Vec<(ReplicaId, Shard)>,
    /// The gateways that were not live: down, or unable to reach a quorum.
    pub gateways: Vec<GatewayId>,
    /// The gateways that it struck, or that are beside a replica that it struck. It excuses nothing.
    #[serde(default)]
    pub affected: Vec<GatewayId>,
    /// The replicas that it delayed, by network or disk.
    #[serde(default)]
    pub slowed: Vec<ReplicaId>,
    /// What that adds to a round trip between two of them.
    #[serde(default)]
    pub added_round_trip_us: Micros,
    /// What clients sent to its `gateways` was held up on their own links, and released at its end.
    #[serde(default)]
    pub holds_clients: bool,
    /// The disks were near full.
    #[serde(default)]
    pub disks_full: bool,
}

/// Figures that clients cannot see. They pass into the report unchecked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resources {
    pub consensus_message_p50_bytes: u64,
    pub consensus_message_max_bytes: u64,
    /// Of the busiest replica, its workers included.
    pub replica_peak_rss_mb: f64,
    pub replica_cpu_cores: f64,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    #[serde(flatten)]
    content: T,
}

impl Facts {
    /// When cancels burst, with `tail_us` after each, in order. Those that overlap are one.
    pub fn cancel_bursts(&self, tail_us: Micros) -> Vec<Range<Micros>> {
        let with_cancels = self.bursts.iter().filter(|burst| burst.cancels);
        let mut spans: Vec<_> = with_cancels.map(|burst| burst.start_us..burst.end_us + tail_us).collect();
        spans.sort_by_key(|span| span.start);
        spans.dedup_by(|later, earlier| {
            let overlaps = later.start < earlier.end;
            if overlaps {
                earlier.end = earlier.end.max(later.end);
            }
            overlaps
        });
        spans
    }

    /// Writes the facts into a history's folder.
    pub fn save(&self, folder: &Path) -> io::Result<()> {
        let path = folder.join(FACTS_FILE);
        let json = serde_json::to_vec(&Versioned { version: VERSION, content: self })?;
        fs::write(&path, json).map_err(|error| in_file(&path, error))
    }

    pub(super) fn load(folder: &Path) -> io::Result<Self> {
        let path = folder.join(FACTS_FILE);
        let read = || {
            let json = fs::read(&path)?;
            let version = serde_json::from_slice::<Versioned<()>>(&json)?.version;
            require_version(version)?;
            Ok(Self { has_no_ledger: version == 2, ..serde_json::from_slice(&json)? })
        };
        read().map_err(|error| in_file(&path, error))
    }
}
