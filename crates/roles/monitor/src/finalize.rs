//! Makes an upgrade final. A leader raises the rules by one version at a time, so that may take several orders.

#[cfg(test)]
mod tests;

use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use tidewater_cluster::status;
use tidewater_config::ClusterFile;
use tidewater_types::NodeId;

use crate::upgrade::newest_rules;
use crate::{Sample, Upgrade};

const ANSWER_WITHIN: Duration = Duration::from_millis(2500);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A change of leader is no cause for a refusal, unless it lasts this long.
const TAKEOVER_WITHIN: Duration = Duration::from_secs(10);

/// What became of [`finalize`].
#[derive(Debug, PartialEq, Eq)]
pub enum Finalized {
    /// No node can run later rules than these, which are in effect.
    Already(u16),
    Now(u16),
    /// Nothing has changed, for these causes.
    Refused(Vec<String>),
}

enum Reply {
    /// The leader took the order, or did not answer and so may have.
    Taken,
    Refused(String),
}

trait Venue {
    fn look(&mut self) -> Sample;
    /// Fails if the order cannot be signed.
    fn order(&mut self, leader: NodeId, rules: u16) -> Result<Reply>;
    fn wait(&mut self);
}

struct Running<'a> {
    cluster: &'a ClusterFile,
    without: &'a [NodeId],
}

impl Venue for Running<'_> {
    fn look(&mut self) -> Sample {
        Sample::take(self.cluster, ANSWER_WITHIN)
    }

    fn order(&mut self, leader: NodeId, rules: u16) -> Result<Reply> {
        let replicas = self.without.iter().filter_map(|node| Some(node.replica()?.index())).collect();
        let order = status::sign_finalize(self.cluster, rules, replicas)?;
        Ok(match status::finalize(self.cluster, leader, &order, ANSWER_WITHIN) {
            Ok(Err(cause)) => Reply::Refused(cause),
            _ => Reply::Taken,
        })
    }

    fn wait(&mut self) {
        thread::sleep(LOOK_EVERY);
    }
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

/// With its term. One that is cut off may still think that it leads.
fn leader(now: &Sample) -> Option<(Option<u64>, NodeId)> {
    let leaders = now.metrics("leading", &[]).filter(|(_, it)| it.value > 0.0).map(|(node, _)| node);
    leaders.map(|node| (now.gauge(node, "term").map(|term| term as u64), node)).max()
}

/// Takes the venue to the newest rules that any node can run, and waits until they are in effect. It takes no step unless every
/// node can run those. The nodes in `without` need not answer.
pub fn finalize(cluster: &ClusterFile, without: &[NodeId], patience: Duration) -> Result<Finalized> {
    take_every_step(&mut Running { cluster, without }, without, patience)
}

fn take_every_step(venue: &mut impl Venue, without: &[NodeId], patience: Duration) -> Result<Finalized> {
    let mut now = venue.look();
    let Some(Upgrade { mut rules, required_rules, newest_rules: goal }) = Upgrade::of(&now) else {
        return Ok(Finalized::Refused(vec!["No replica answers that has started.".into()]));
    };
    if goal <= rules {
        return Ok(Finalized::Already(rules));
    }
    // From then on a refusal says only that this leader has not taken the order.
    let (start, mut may_have_changed) = (now.taken, required_rules > rules);
    loop {
        let (upgrade, mut is_changing_leader) = (Upgrade::of(&now), false);
        rules = upgrade.map_or(rules, |it| it.rules.max(rules));
        let causes = match (upgrade, obstacles(goal, without, &now), leader(&now)) {
            _ if rules >= goal => return Ok(Finalized::Now(rules)),
            (Some(Upgrade { required_rules, .. }), ..) if required_rules > rules => {
                may_have_changed = true;
                vec![format!("Rules {required_rules} are final, and wait for four executors to catch up.")]
            }
            (_, obstacles, _) if !obstacles.is_empty() => obstacles,
            (.., None) => {
                is_changing_leader = true;
                vec!["No replica leads.".into()]
            }
            (.., Some(asked @ (_, leader))) => match venue.order(leader, rules + 1)? {
                Reply::Refused(cause) => {
                    is_changing_leader = self::leader(&venue.look()) != Some(asked);
                    vec![format!("{leader} says: {cause}.")]
                }
                Reply::Taken => {
                    may_have_changed = true;
                    vec![format!("{leader} may have taken the order, which has not committed.")]
                }
            },
        };
        let elapsed = now.taken - start;
        if !(may_have_changed || is_changing_leader && elapsed < TAKEOVER_WITHIN) {
            return Ok(Finalized::Refused(causes));
        } else if elapsed > patience {
            bail!(
                "rules {goal} are not in effect yet. {} Take no node back, and run this again",
                causes.join(" ")
            );
        }
        venue.wait();
        now = venue.look();
    }
}
