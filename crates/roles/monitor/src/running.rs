//! The venue as its nodes have it. The operator's folder cannot say: it may be an old copy, or hold edits that no host has.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_cluster::status;
use tidewater_config::ClusterFile;
use tidewater_types::NodeId;

use crate::{Rollout, Sample};

pub struct Running {
    /// Each cluster file that nodes go by, with one of those nodes. That of the most primaries is first.
    pub files: Vec<(NodeId, ClusterFile)>,
    /// The folder's file, with the gateways, followers and relays that only the folder has moved or removed.
    pub nodes: ClusterFile,
    /// Of those nodes.
    pub now: Sample,
}

impl Running {
    /// `own` is the folder's file. Fails with the cause if a node does not give its own.
    pub fn ask(rollout: &Rollout<'_>, own: &ClusterFile, patience: Duration) -> Result<Self, String> {
        let now = look(own, patience);
        let fetch = |node| {
            match now.gauge(node, "cluster_file_digest") == Some(own.digest().into()) {
            true => Ok((node, own.clone())),
            false => status::cluster_file(own, node, patience).map(|file| (node, file)).map_err(|error| {
                format!(
                    "{node} has another cluster file than this folder, and does not give it: {error:#}. To go on \
                     regardless, add --without {}",
                    own.host(node)
                )
            }),
        }
        };
        let files: Vec<_> = witnesses(rollout, own, &now).into_iter().map(fetch).collect::<Result<_, _>>()?;
        let nodes = files.first().map_or_else(|| own.clone(), |(_, file)| still_listed(own, file, &now));
        let now = if nodes == *own { now } else { look(&nodes, patience) };
        Ok(Self { files, nodes, now })
    }

    /// Fails with the cause if the nodes have members that `own`, the folder's file, has never had.
    pub fn check_folder(&self, own: &ClusterFile) -> Result<(), String> {
        let Some((witness, node)) = self.files.iter().find_map(|(witness, theirs)| {
            let host = |file: &ClusterFile, node| file.contains(node).then(|| file.host(node).to_owned());
            let is_of_another_edit = |&node: &NodeId| {
                let generation = own.generation(node);
                generation > 0
                    && generation == theirs.generation(node)
                    && host(own, node) != host(theirs, node)
            };
            let other = || own.processes().chain(theirs.processes()).find(is_of_another_edit);
            Some((witness, own.older_member_than(theirs).or_else(other)?))
        }) else {
            return Ok(());
        };
        Err(format!(
            "this folder is an old copy: {witness} knows of a later change to {node}, which this would undo. Use the newest \
             folder. If that is lost, copy cluster.toml from {} to this one, and bring the host list up to date",
            own.host(*witness)
        ))
    }
}

/// A node that was busy for a moment has told nothing, which may be a cause to refuse. So all are then asked once more.
fn look(cluster: &ClusterFile, patience: Duration) -> Sample {
    let first = Sample::take(cluster, patience);
    if first.reports.values().all(|it| it.responsive) { first } else { Sample::take(cluster, patience) }
}

/// One node for each cluster file. A machine that is being shut out may be a thief's, so it is asked only if no other answers.
fn witnesses(rollout: &Rollout<'_>, own: &ClusterFile, now: &Sample) -> Vec<NodeId> {
    let digest = |node| Some((node, now.gauge(node, "cluster_file_digest")? as u32));
    let mut asked =
        Vec::from_iter(rollout.processes().filter(|&it| own.shares(it, rollout.cluster)).filter_map(digest));
    if asked.is_empty() {
        asked.extend(own.processes().filter_map(digest));
    }
    let mut by_file = BTreeMap::<_, Vec<NodeId>>::new();
    asked.into_iter().for_each(|(node, digest)| by_file.entry(digest).or_default().push(node));
    let mut groups = Vec::from_iter(by_file.into_values());
    groups.sort_by_key(|nodes| {
        (nodes.iter().filter(|it| matches!(it, NodeId::Primary(_))).count(), nodes.len())
    });
    groups.iter().rev().map(|nodes| nodes[0]).collect()
}

fn still_listed(own: &ClusterFile, theirs: &ClusterFile, now: &Sample) -> ClusterFile {
    let mut file = own.clone();
    for node in theirs.processes().filter(|it| !own.shares(*it, theirs) && !now.reports.contains_key(it)) {
        file.list_as(node, theirs);
    }
    file
}
