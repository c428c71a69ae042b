//! What the cluster file says of the venue's history. Only `restore`, `force-start`, `keep-epoch` and `finalize` change it.

use serde::{Deserialize, Serialize};
use tidewater_types::dag::Replicas;
use tidewater_types::epoch::{Lineage, Plan};
use tidewater_types::{Epoch, ReplicaId, UnixMillis};

use crate::{ClusterFile, Error};

/// The last restore that the operator began.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    pub epoch: Epoch,
    /// The hash of the one backup that hosts may restore in that epoch, the plan's time and its id, with dashes between. Released
    /// programs would refuse another key, and the earliest wrote only the hash.
    pub backup: String,
}

impl Restore {
    /// `None` if `backup` is malformed.
    pub fn plan(&self) -> Option<Plan> {
        let parts = Vec::from_iter(self.backup.split('-'));
        let id = u32::from_str_radix(parts.last()?.get(..8)?, 16).ok()?;
        let planned_ms = if let [_, time, _] = *parts { time.parse().unwrap_or(0) } else { 0 };
        Some(Plan { epoch: self.epoch, id, planned_ms, ..Plan::default() })
    }
}

/// A forced start that the operator has planned, or an epoch that the venue was found trading in. See [`Plan`] for the fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedEpoch {
    pub number: Epoch,
    pub id: u32,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub tag: u32,
    #[serde(default, skip_serializing_if = "is_zero")]
    pub planned_ms: UnixMillis,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub survivors: Vec<ReplicaId>,
}

fn is_zero<T: Default + PartialEq>(number: &T) -> bool {
    *number == T::default()
}

impl ClusterFile {
    /// The history that it names as the venue's.
    pub fn plan(&self) -> Plan {
        match &self.epoch {
            Some(NamedEpoch { number, id, tag, planned_ms, survivors }) => Plan {
                epoch: *number,
                id: *id,
                tag: *tag,
                planned_ms: *planned_ms,
                survivors: survivors.iter().map(|it| it.index()).collect::<Replicas>(),
                is_exact: true,
            },
            None => self.restore.as_ref().and_then(Restore::plan).unwrap_or_default(),
        }
    }

    /// The file that names this history, and no later plan. `None` if this one does.
    pub fn naming(&self, history: Lineage) -> Option<Self> {
        let names_it = |file: &Self| file.plan().lineage().is_with(history);
        let restore = self.restore.clone().filter(|it| it.epoch <= history.epoch);
        let mut file = Self { restore, epoch: None, ..self.clone() };
        if !names_it(&file) {
            let Lineage { epoch: number, plan: id, tag, .. } = history;
            file.epoch = Some(NamedEpoch { number, id, tag, ..NamedEpoch::default() });
        }
        (!names_it(self)).then_some(file)
    }

    /// Saves it in the operator's folder, and in those there that are to be copied to the hosts.
    pub fn save_for_all_hosts(&self) -> Result<(), Error> {
        self.save(&self.folder)?;
        let hosts = self.nodes_by_host().into_keys().map(|host| self.folder.host(host));
        hosts.filter(|host| host.path().exists()).try_for_each(|host| self.save(&host))
    }
}
