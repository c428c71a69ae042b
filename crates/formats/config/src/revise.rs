//! What stays fixed when a host list is edited: the ports and keys of the nodes that did not move.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;

use tidewater_types::{NodeId, QUORUM, REPLICAS, ReplicaId, Shard};

use crate::numbering::next_follower;
use crate::{Address, ClusterFile, Follower, NodeName};

/// Fails if so many replicas' machines are shut out at once that a running venue would lose its quorum. A node that an
/// earlier edit gave a new key counts too, unless it `runs` with that.
pub(crate) fn check_quorum_stays(
    before: &ClusterFile,
    now: &ClusterFile,
    runs: impl Fn(NodeId) -> bool,
) -> Result<(), String> {
    let is_shut_out = |node| before.generation(node) != now.generation(node);
    for shard in (0..now.shards.min(before.shards)).map(Shard) {
        let replicas = |is_so: &dyn Fn(NodeId) -> bool| {
            let has_one = |&it: &ReplicaId| is_so(NodeId::Primary(it)) || is_so(NodeId::Worker(it, shard));
            Vec::from_iter(ReplicaId::all().filter(has_one).map(|it| it.0))
        };
        let (hit, earlier) =
            (replicas(&is_shut_out), replicas(&|node| before.generation(node) > 0 && !runs(node)));
        if REPLICAS - hit.len() < QUORUM {
            return Err(format!(
                "this edit shuts out machines of replicas {hit:?}, which would stop the venue. Replace at most three \
                 at a time. If the venue is stopped, and the new machines will get the old ones' data or a backup, \
                 add --stopped. If it has never run, give `init` a new folder"
            ));
        }
        let more = hit.iter().filter(|it| !earlier.contains(it)).count();
        if more > 0 && REPLICAS - earlier.len() - more < QUORUM {
            return Err(format!(
                "this edit shuts out machines of replicas {hit:?}, which could stop the venue: replicas {earlier:?} got \
                 new keys earlier, and are not seen to run with the last cluster file. Hand that out, and start them \
                 first. If the venue is stopped, add --stopped"
            ));
        }
    }
    Ok(())
}

/// Fails if a plain follower could get an archive's data folder, which goes by its number. It would delete the old blocks
/// there, which may be the only copy. The cluster file does not say whether a removed follower was an archive.
pub(crate) fn check_archives_stay(before: &ClusterFile, now: &ClusterFile) -> Result<(), String> {
    for id in now.follower_ids().filter(|&id| !now.follower(id).archive) {
        let node = NodeId::Follower(id);
        let history = match before.contains(node) {
            true if before.follower(id).archive => "is an archive",
            false if before.generation(node) > 0 => "was removed, and may have been an archive",
            _ => continue,
        };
        return Err(format!(
            "{node} {history}. Its data folder may have the only copy of old blocks, which a plain follower would \
             delete. Give that line `archive = true`, or `number = {}` to run a plain follower with a folder of its own",
            next_follower(before).max(next_follower(now))
        ));
    }
    Ok(())
}

/// Gives each node that stayed on its host the ports that it had, and the others the lowest that are free.
pub(crate) fn keep_ports(before: &ClusterFile, now: &mut ClusterFile, first_port: u16) -> Result<(), String> {
    let listeners = |node| before.listeners(node).into_iter().map(Address::port);
    // Unless `first_port` is new. A port that was edited by hand may lie below it.
    let mut lowest = BTreeMap::new();
    for node in before.processes() {
        let port = lowest.entry(before.host(node)).or_insert(u16::MAX);
        *port = listeners(node).fold(*port, u16::min);
    }
    let hosts_from_there = lowest.values().filter(|&&port| port == first_port).count();
    if lowest.values().min() != Some(&first_port) && 2 * hosts_from_there <= lowest.len() {
        return Ok(());
    }
    let (stayed, others): (Vec<_>, Vec<_>) =
        now.processes().partition(|&node| before.contains(node) && before.host(node) == now.host(node));
    // The ports of nodes that are gone are passed over too, since those may still be running.
    let mut taken: HashSet<(String, u16)> = (before.processes())
        .flat_map(|node| listeners(node).map(move |port| (before.host(node).to_owned(), port)))
        .collect();
    for node in stayed {
        now.listeners_mut(node).into_iter().zip(listeners(node)).for_each(|(it, port)| it.set_port(port));
    }
    for node in others {
        let host = now.host(node).to_owned();
        for address in now.listeners_mut(node) {
            let port = (first_port..=u16::MAX).find(|&port| taken.insert((host.clone(), port)));
            address.set_port(port.ok_or(format!("{host} has run out of ports"))?);
        }
    }
    Ok(())
}

/// Gives a new generation to each node that is new, gone, on another host or on a `replaced` one.
pub(crate) fn raise_generations(before: &ClusterFile, now: &mut ClusterFile, replaced: &[String]) {
    let nodes: BTreeSet<NodeId> = before.nodes().chain(now.nodes()).collect();
    now.generations = before.generations.clone();
    for node in nodes {
        let stayed = before.contains(node) && now.contains(node) && before.host(node) == now.host(node);
        if !stayed || replaced.iter().any(|host| host == now.host(node)) {
            now.generations.insert(NodeName(node), before.revision() + 1);
        }
    }
}

/// What an edit of the host list asks of the operator, for one process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    Added {
        node: NodeId,
        host: String,
    },
    Removed {
        node: NodeId,
        host: String,
    },
    Replaced {
        node: NodeId,
        old_host: String,
        host: String,
    },
    /// Its settings, which it reads only when it starts.
    Restart {
        node: NodeId,
        host: String,
    },
    /// Only its certificate, or the authorities that it trusts.
    Certificates {
        node: NodeId,
        host: String,
    },
}

impl ClusterFile {
    /// Whether `node`, which started with the file `before`, would have to restart to go by this one.
    pub fn asks_to_restart(&self, node: NodeId, before: &Self) -> bool {
        let differs = || match node {
            NodeId::Gateway(id) => before.gateway(id) != self.gateway(id),
            NodeId::Relay(id) => before.relay(id) != self.relay(id),
            NodeId::Follower(id) => {
                let of = |file: &Self| Follower { archive_from: None, ..file.follower(id).clone() };
                of(before) != of(self)
            }
            _ => before.listeners(node) != self.listeners(node),
        };
        before.contains(node)
            && self.contains(node)
            && (before.settings_digest() != self.settings_digest() || differs())
    }

    /// The processes that differ in `next`.
    pub fn nodes_changed_in(&self, next: &Self) -> Vec<Change> {
        changes(self, next, &[])
    }

    /// A line for each of the whole venue's settings that has another value in `next`, and for each gateway's `private`.
    pub fn settings_changed_in(&self, next: &Self) -> Vec<String> {
        let settings = |file: &Self| {
            let mut table = toml::Table::try_from(file).unwrap_or_default();
            table.retain(|key, _| {
                !["generations", "replica", "gateway", "follower", "relay", "first_shards"].contains(&key)
            });
            table.insert("regions".into(), file.layout().regions.to_vec().into());
            table.extend(file.leader_region.map(|region| ("leader_region".into(), region.into())));
            let in_both = file
                .gateway_ids()
                .filter(|&id| [self, next].iter().all(|it| it.contains(NodeId::Gateway(id))));
            let private = |id| (format!("{}.private", NodeId::Gateway(id)), file.is_private(id).to_string());
            let mut flat = BTreeMap::from_iter(in_both.map(private));
            for (key, value) in table {
                match value {
                    toml::Value::Table(inner) => flat
                        .extend(inner.iter().map(|(it, value)| (format!("{key}.{it}"), value.to_string()))),
                    _ => drop(flat.insert(key, value.to_string())),
                }
            }
            flat
        };
        let (old, new) = (settings(self), settings(next));
        let keys = BTreeSet::from_iter(old.keys().chain(new.keys()));
        let line = |key: &String| {
            let [from, to] = [&old, &new].map(|it| it.get(key).map_or("not set", String::as_str));
            (from != to).then(|| format!("{key}: {from} becomes {to}"))
        };
        keys.into_iter().filter_map(line).collect()
    }

    /// Fails with the cause if a node that goes by this file must not follow `next`.
    pub fn check_successor(&self, next: &Self) -> Result<(), String> {
        if next.venue_id() != self.venue_id() {
            return Err(
                "it is now another venue's. To change `shards`, edit the host list and run `tidewater init`"
                    .into(),
            );
        }
        if let Some(node) = next.older_member_than(self) {
            return Err(format!(
                "it is now an older one, or an edit of that, which may let in a machine that was shut out as {node}"
            ));
        }
        next.renumbered_since(self).map_or(Ok(()), |node| {
            Err(format!(
                "it now gives {node}'s address to another number. Give each gateway and follower in it the `number` that it \
                 has had, or run `tidewater init`"
            ))
        })
    }
}

/// The processes that differ between the two files, or whose certificates were `issued`.
pub(crate) fn changes(before: &ClusterFile, now: &ClusterFile, issued: &[NodeId]) -> Vec<Change> {
    let nodes: BTreeSet<NodeId> = before.processes().chain(now.processes()).collect();
    let change = |node| {
        let host = |file: &ClusterFile| file.contains(node).then(|| file.host(node).to_owned());
        Some(match (host(before), host(now)) {
            (None, host) => Change::Added { node, host: host? },
            (Some(host), None) => Change::Removed { node, host },
            (Some(old_host), Some(host)) if before.generation(node) != now.generation(node) => {
                Change::Replaced { node, old_host, host }
            }
            (_, Some(host)) if now.asks_to_restart(node, before) => Change::Restart { node, host },
            (_, Some(host)) if issued.contains(&node) => Change::Certificates { node, host },
            _ => return None,
        })
    };
    nodes.into_iter().filter_map(change).collect()
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Added { node, host } => write!(f, "{node} is new: start it on {host}"),
            Self::Removed { node, host } => write!(f, "{node} is removed: stop it on {host}"),
            Self::Replaced { node, old_host, host } if old_host == host => {
                write!(f, "{node} has a new key, and its old one is shut out: restart it on {host}")
            }
            Self::Replaced { node, old_host, host } => {
                write!(f, "{node} has moved, and its key on {old_host} is shut out: start it on {host}")
            }
            Self::Restart { node, host } => write!(f, "{node} has changed: restart it on {host}"),
            Self::Certificates { node, host } => {
                write!(
                    f,
                    "{node} has new certificates: copy them to {host}, where it reads them with no restart"
                )
            }
        }
    }
}
