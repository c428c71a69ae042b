//! How far an upgrade has got, and the step that makes it final.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde::Serialize;
use tidewater_cluster::status;
use tidewater_config::ClusterFile;
use tidewater_types::NodeId;
use tidewater_types::seal::Rules;

use crate::Sample;
use crate::sample::label;

const ANSWER_WITHIN: Duration = Duration::from_millis(2500);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A change of leader is no cause for a refusal, unless it lasts this long.
const TAKEOVER_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Upgrade {
    /// Blocks run under these.
    pub rules: u16,
    /// Every node must be able to run these.
    pub required_rules: u16,
    /// Some node can run these.
    pub newest_rules: u16,
}

/// What became of [`finalize`].
pub enum Finalized {
    /// No node can run later rules than these, which are in effect.
    Already(u16),
    Now(u16),
    /// Nothing has changed, for these causes.
    Refused(Vec<String>),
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
    pub fn describe(self) -> Option<String> {
        let Self { rules, required_rules, newest_rules } = self;
        if required_rules > rules {
            Some(format!(
                "The upgrade to rules {required_rules} is final. They take effect once the executors are ready."
            ))
        } else {
            (newest_rules > rules).then(|| {
                format!(
                    "Blocks run under rules {rules}, and any node can go back, until `tidewater finalize`."
                )
            })
        }
    }
}

fn newest_rules(now: &Sample) -> impl Iterator<Item = (NodeId, u16)> {
    now.metrics("build", &[]).filter_map(|(node, it)| Some((node, label(it, "rules")?.parse().ok()?)))
}

/// The leader judges the replicas again, but knows nothing of the other nodes.
fn obstacles(rules: u16, without: &[NodeId], now: &Sample) -> Vec<String> {
    let old = newest_rules(now).filter(|&(node, its)| its < rules && !matches!(node, NodeId::Executor(_)));
    let old = old.map(|(node, its)| format!("{node} can run only rules up to {its}. Upgrade it first."));
    let starting = now.reports.iter().filter(|(_, it)| !it.responsive).map(|(node, _)| node);
    let unknown = now.silent.keys().chain(starting).filter(|node| !matches!(node, NodeId::Executor(_)));
    let unknown = unknown.filter(|node| !without.contains(node)).map(|node| {
        format!("{node} does not answer, so its release is unknown. Start it, or add `--without {node}`.")
    });
    old.chain(unknown).collect()
}

/// One that is cut off may still think that it leads.
fn leader(now: &Sample) -> Option<NodeId> {
    let leaders = now.metrics("leading", &[]).filter(|(_, it)| it.value > 0.0).map(|(node, _)| node);
    leaders.max_by_key(|&node| now.gauge(node, "term").map(|term| term as u64))
}

/// Makes the upgrade final, and waits until its rules are in effect. The nodes in `without` need not answer.
pub fn finalize(cluster: &ClusterFile, without: &[NodeId], patience: Duration) -> Result<Finalized> {
    let (start, mut now) = (Instant::now(), Sample::take(cluster, ANSWER_WITHIN));
    let Some(Upgrade { rules: before, required_rules, newest_rules }) = Upgrade::of(&now) else {
        return Ok(Finalized::Refused(vec!["No replica answers that has started.".into()]));
    };
    if newest_rules <= before {
        return Ok(Finalized::Already(before));
    }
    let rules = before + 1;
    let replicas = without.iter().filter_map(|node| Some(node.replica()?.index())).collect();
    let order = status::sign_finalize(cluster, rules, replicas)?;
    // From then on a refusal says only that this leader has not taken the order.
    let mut may_be_final = required_rules == rules;
    loop {
        let mut is_changing_leader = false;
        let causes = match (Upgrade::of(&now), obstacles(rules, without, &now), leader(&now)) {
            (Some(it), ..) if it.rules >= rules => return Ok(Finalized::Now(rules)),
            (Some(it), ..) if it.required_rules >= rules => {
                may_be_final = true;
                vec!["It is final, and waits for four executors to catch up.".into()]
            }
            (_, obstacles, _) if !obstacles.is_empty() => obstacles,
            (.., None) => {
                is_changing_leader = true;
                vec!["No replica leads.".into()]
            }
            (.., Some(leader)) => match status::finalize(cluster, leader, &order, ANSWER_WITHIN) {
                Ok(Err(cause)) => {
                    let later = Sample::take(cluster, ANSWER_WITHIN);
                    is_changing_leader = self::leader(&later) != Some(leader)
                        || later.gauge(leader, "term") != now.gauge(leader, "term");
                    vec![format!("{leader} says: {cause}.")]
                }
                _ => {
                    may_be_final = true;
                    vec![format!("{leader} may have taken the order, which has not committed.")]
                }
            },
        };
        if !(may_be_final || is_changing_leader && start.elapsed() < TAKEOVER_WITHIN) {
            return Ok(Finalized::Refused(causes));
        } else if start.elapsed() > patience {
            bail!(
                "rules {rules} are not in effect yet. {} Take no node back, and run this again",
                causes.join(" ")
            );
        }
        thread::sleep(LOOK_EVERY);
        now = Sample::take(cluster, ANSWER_WITHIN);
    }
}
