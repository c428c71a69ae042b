//! May the hosts be given a new cluster file and certificates now, and how far have their nodes got with them?
//!
//! Both answers come from what the nodes say. So they hold however an earlier `init` or `apply` ended.

use std::collections::BTreeMap;

use tidewater_config::tls::{Rotation, Trust};
use tidewater_config::{ClusterFile, Error};
use tidewater_types::NodeId;

use crate::sample::label;
use crate::stopping::is_alive;
use crate::{Clearance, Sample};

pub struct Rollout<'a> {
    /// The file that is handed out.
    pub cluster: &'a ClusterFile,
    /// The one from before the edit.
    pub earlier: &'a ClusterFile,
    /// Hosts to leave out.
    pub without: &'a [String],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Progress {
    /// It does not answer, or the process that does is one that the file shuts out.
    NotRunning,
    HasOtherFiles,
    MustRestart,
    Done,
}

impl Rollout<'_> {
    pub fn processes(&self) -> impl Iterator<Item = NodeId> {
        self.cluster
            .processes()
            .filter(|&node| !self.without.iter().any(|host| host == self.cluster.host(node)))
    }

    pub fn progress(&self, processes: &[NodeId], now: &Sample) -> Result<BTreeMap<NodeId, Progress>, Error> {
        let trust = Trust::of_venue(&self.cluster.folder)?;
        let wanted = [
            ("cluster_file_digest", self.cluster.digest()),
            ("authorities_digest", trust.authorities),
            ("issuer_digest", trust.issuer.unwrap_or(0)),
            ("links_to_review", 0),
        ];
        let lacks = |node| wanted.iter().any(|&(name, value)| now.gauge(node, name) != Some(value.into()));
        let progress = |process| {
            let executor =
                if let NodeId::Primary(replica) = process { NodeId::Executor(replica) } else { process };
            if !now.reports.contains_key(&process) || self.is_superseded(process, now) {
                Progress::NotRunning
            } else if lacks(process) || lacks(executor) {
                Progress::HasOtherFiles
            } else if now.gauge(process, "needs_restart") == Some(1.0) {
                Progress::MustRestart
            } else {
                Progress::Done
            }
        };
        Ok(processes.iter().map(|&process| (process, progress(process))).collect())
    }

    /// Whether the process that answers as `node` has a cluster file from before that got its present key.
    fn is_superseded(&self, node: NodeId, now: &Sample) -> bool {
        now.gauge(node, "members_revision").is_some_and(|it| it < self.cluster.generation(node).into())
    }

    /// Fails with the cause if the nodes cannot take files, or these would send some into another history.
    pub fn check_nodes(&self, now: &Sample) -> Result<(), String> {
        if now.metrics("build", &[]).next().is_none() {
            return Err("no node answers. For a venue that is stopped, run `tidewater init` and copy the hosts' folders".into());
        }
        let builds = BTreeMap::from_iter(now.metrics("build", &[]));
        let old = Vec::from_iter(
            self.processes()
                .filter(|it| builds.contains_key(it) && now.gauge(*it, "cluster_file_digest").is_none()),
        );
        if let Some(first) = old.first() {
            return Err(format!(
                "release {} cannot take files from `apply`, and runs on {}. Upgrade those nodes first, or run `tidewater \
                 init` and copy the hosts' folders by hand",
                label(builds[first], "version").unwrap_or("?"),
                names(&old)
            ));
        }
        crate::epochs::check_plan(self.cluster.plan(), now)
    }

    /// Whether trading would go on without the machines that the file shuts out, and that still take part. `running` is the
    /// file that `now` was taken by.
    pub fn clearance(&self, running: &ClusterFile, now: &Sample) -> Clearance {
        let revisions = now.metrics("members_revision", &[]).filter(|(node, _)| node.replica().is_some());
        let oldest = revisions.map(|(_, it)| it.value as u32).min().unwrap_or(u32::MAX);
        let loses_its_key = |&node: &NodeId| match now.reports.contains_key(&node) {
            true => self.is_superseded(node, now),
            false => self.cluster.generation(node) > oldest && is_alive(node, now),
        };
        let (replicas, edge): (Vec<_>, Vec<_>) =
            running.processes().filter(loses_its_key).partition(|node| node.replica().is_some());
        // Workers that are taken off the list are known to have retired.
        let replicas = Vec::from_iter(replicas.into_iter().filter(|&node| self.cluster.contains(node)));
        let [mut all, edge] =
            [Clearance::to_shut_out(&replicas, running, now), Clearance::to_stop(&edge, running, now)];
        all.causes.extend(edge.causes);
        all.notes.extend(edge.notes);
        Clearance { ok: all.ok && edge.ok, ..all }
    }

    /// The step in replacing the authority that the hosts would now take: `asked`, or else one that they have yet to finish.
    pub fn authority_step(&self, asked: Option<Rotation>, now: &Sample) -> Result<Option<Rotation>, Error> {
        let trust = Trust::of_venue(&self.cluster.folder)?;
        let differs = |name, value: u32| {
            self.processes().any(|it| now.gauge(it, name).is_some_and(|it| it != f64::from(value)))
        };
        Ok(match asked {
            Some(Rotation::Switch | Rotation::Drop) => asked,
            _ if trust.has_one_authority() && differs("authorities_digest", trust.authorities) => {
                Some(Rotation::Drop)
            }
            _ if differs("issuer_digest", trust.issuer.unwrap_or(0)) => Some(Rotation::Switch),
            _ => asked,
        })
    }

    /// The processes that are not seen to have the step before `step`, and that it would therefore cut off.
    pub fn behind(&self, step: Rotation, now: &Sample) -> Result<Vec<NodeId>, Error> {
        let trust = Trust::of_venue(&self.cluster.folder)?;
        let (name, wanted) = match step {
            Rotation::Add => return Ok(Vec::new()),
            Rotation::Switch => ("authorities_digest", trust.authorities),
            Rotation::Drop => ("issuer_digest", trust.issuer.unwrap_or(0)),
        };
        Ok(self.processes().filter(|&node| now.gauge(node, name) != Some(wanted.into())).collect())
    }
}

/// The first few, and how many more there are.
pub fn names(nodes: &[NodeId]) -> String {
    const SHOWN: usize = 8;
    let shown = Vec::from_iter(nodes.iter().take(SHOWN).map(NodeId::to_string)).join(", ");
    if nodes.len() > SHOWN { format!("{shown} and {} more", nodes.len() - SHOWN) } else { shown }
}
