//! How far an upgrade has got.

use serde::Serialize;
use tidewater_config::ClusterFile;
use tidewater_types::NodeId;
use tidewater_types::seal::Rules;

use crate::Sample;
use crate::sample::label;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Upgrade {
    /// Blocks run under these.
    pub rules: u16,
    /// Every node must be able to run these.
    pub required_rules: u16,
    /// Some node can run these.
    pub newest_rules: u16,
}

impl Upgrade {
    /// `None` unless a replica answers that has come to rules under which it trades.
    pub(crate) fn of(now: &Sample) -> Option<Self> {
        let highest = |name| {
            let of_replicas = now.metrics(name, &[]).filter(|(node, _)| node.replica().is_some());
            of_replicas.map(|(_, it)| it.value as u16).max()
        };
        let newest_rules = newest_rules(now).map(|it| it.1).max()?;
        // Nodes of earlier releases trade under older ones.
        let rules =
            highest("rules").filter(|&it| it >= Rules::CURRENT.0.min(newest_rules.saturating_sub(1)))?;
        let required_rules = highest("rules_required")?.max(rules);
        Some(Self { rules, required_rules, newest_rules })
    }

    /// `None` unless one is under way.
    pub fn describe(self, cluster: &ClusterFile) -> Option<String> {
        let Self { rules, required_rules, newest_rules } = self;
        if required_rules > rules && required_rules >= newest_rules {
            return Some(format!(
                "The upgrade to rules {required_rules} is final. They take effect once the executors are ready."
            ));
        }
        // Rules N came with release 0.N.0, and those before 0.6.0 refuse a cluster file that names an epoch.
        let way_back = match cluster.epoch.is_some() && required_rules < Rules::V6.0 {
            true => {
                "No node can go back to a release before 0.6.0, since the cluster file names an epoch.".into()
            }
            false => format!("Until then, any node can go back to release 0.{required_rules}.0 or later."),
        };
        (newest_rules > rules).then(|| {
            format!(
                "Blocks run under rules {rules}, so the venue keeps the bugs that rules {newest_rules} fix. Run `tidewater \
                 finalize` as soon as every node has the new release. {way_back}"
            )
        })
    }
}

pub(crate) fn newest_rules(now: &Sample) -> impl Iterator<Item = (NodeId, u16)> {
    now.metrics("build", &[]).filter_map(|(node, it)| Some((node, label(it, "rules")?.parse().ok()?)))
}
