//! Which nodes run which release.

use std::collections::BTreeMap;

use serde::Serialize;
use tidewater_config::NodeName;

use crate::Sample;
use crate::sample::label;

#[derive(Clone, Debug, Serialize)]
pub struct Build {
    pub version: String,
    /// The newest that it can run.
    pub rules: String,
    /// The versions that its links speak.
    pub protocol: String,
    pub nodes: Vec<NodeName>,
}

/// The commonest comes first.
pub(crate) fn builds(now: &Sample) -> Vec<Build> {
    let mut nodes = BTreeMap::<_, Vec<_>>::new();
    for (node, metric) in now.metrics("build", &[]) {
        let labels = ["version", "rules", "protocol"].map(|key| label(metric, key).unwrap_or("?").to_owned());
        nodes.entry(labels).or_default().push(NodeName(node));
    }
    let build =
        |([version, rules, protocol], nodes): ([String; 3], _)| Build { version, rules, protocol, nodes };
    let mut builds = Vec::from_iter(nodes.into_iter().map(build));
    builds.sort_by_key(|build| std::cmp::Reverse(build.nodes.len()));
    builds
}
