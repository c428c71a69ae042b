//! What stays fixed when a host list is edited: the numbers and ports of the nodes that did not move.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt;

use tidewater_types::{NodeId, QUORUM, REPLICAS, ReplicaId, Shard};

use crate::{Address, ClusterFile, Follower, FollowerHost, NodeName, Replica, ReplicaHosts};

/// What tells one gateway or follower from another in a host list.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Likeness<'a> {
    /// Replicas trust a private gateway's number, so it never passes to a public one, or back.
    private: bool,
    host: &'a str,
    /// A gateway's home, or a follower's region.
    place: u8,
    names: &'a [String],
    is_archive: bool,
}

impl<'a> Likeness<'a> {
    pub(crate) fn gateway(host: &'a str, home: ReplicaId, private: bool, names: &'a [String]) -> Self {
        Self { private, host, place: home.0, names, is_archive: false }
    }

    pub(crate) fn follower(host: &'a str, region: u8, is_archive: bool) -> Self {
        Self { private: false, host, place: region, names: &[], is_archive }
    }
}

/// The number of each entry of `now`. It is that of the most alike in `before` that is left, so a node
/// keeps its own and a new machine inherits that of the one it replaces. Others count up from `unused`.
pub(crate) fn numbers(before: &[(u16, Likeness)], now: &[Likeness], mut unused: u16) -> Vec<u16> {
    let (mut left, mut numbers) = (before.to_vec(), vec![None; now.len()]);
    let tests: [fn(&Likeness, &Likeness) -> bool; 8] = [
        |a, b| a == b,
        |a, b| (a.host, a.names) == (b.host, b.names) && !a.names.is_empty(),
        |a, b| (a.host, a.place, a.is_archive) == (b.host, b.place, b.is_archive),
        |a, b| Likeness { place: b.place, ..*a } == *b,
        |a, b| (a.host, a.place) == (b.host, b.place),
        |a, b| a.host == b.host,
        |a, b| Likeness { host: b.host, ..*a } == *b,
        |a, b| a.place == b.place && (b.is_archive || !a.is_archive),
    ];
    for is_alike in tests {
        for (number, new) in numbers.iter_mut().zip(now).filter(|(number, _)| number.is_none()) {
            let found = left.iter().position(|(_, old)| old.private == new.private && is_alike(old, new));
            *number = found.map(|at| left.remove(at).0);
        }
    }
    let mut next = || {
        unused = unused.saturating_add(1);
        unused - 1
    };
    numbers.into_iter().map(|number| number.unwrap_or_else(&mut next)).collect()
}

/// Where the replica of this number stood in the host list that `file` was made from.
fn old_place(file: &[Replica], number: usize) -> usize {
    file[number].listed.map_or(number, usize::from)
}

fn is_in_place(before: &[Replica], now: &[ReplicaHosts], number: usize) -> bool {
    now[number].listed.map_or(number, usize::from) == old_place(before, number)
}

/// Whether the primary's machine is the same, and how many of the workers' are.
fn machines_kept(old: &Replica, new: &ReplicaHosts) -> (bool, usize) {
    let stayed =
        old.workers.iter().enumerate().filter(|&(shard, it)| it.address.host() == new.worker_host(shard));
    (old.primary.host() == new.host, stayed.count())
}

/// The lines of `listed` in the order of the replicas' numbers. Each has the number of the most alike in `before` that
/// is left, wherever it stands in the list, since a machine's data and certificate go by that number.
pub(crate) fn replicas_by_number(before: &[Replica], listed: &[ReplicaHosts]) -> Vec<ReplicaHosts> {
    let likeness = |number: usize, place: usize| {
        let (old, new) = (&before[number], &listed[place]);
        (machines_kept(old, new), old.region == new.region, old_place(before, number) == place)
    };
    let mut pairs: Vec<_> =
        (0..before.len()).flat_map(|number| (0..listed.len()).map(move |place| (number, place))).collect();
    pairs.sort_by_key(|&(number, place)| Reverse(likeness(number, place)));
    let mut places = vec![None; before.len()];
    for (number, place) in pairs {
        if places[number].is_none() && !places.contains(&Some(place)) {
            places[number] = Some(place);
        }
    }
    let line = |(number, place): (usize, usize)| ReplicaHosts {
        listed: (place != number).then_some(place as u8),
        ..listed[place].clone()
    };
    places.into_iter().flatten().enumerate().map(line).collect()
}

/// Fails if a line, of `now` by number, has another place's address and may be no mere reordering. Machines may have
/// been given one another's addresses if the venue is stopped, or if the line's region is not that address's.
pub(crate) fn check_no_address_passes(
    before: &[Replica],
    now: &[ReplicaHosts],
    is_stopped: bool,
) -> Result<(), String> {
    let is_doubtful = |&it: &usize| {
        machines_kept(&before[it], &now[it]) != (false, 0)
            && !is_in_place(before, now, it)
            && (is_stopped || before[it].region != now[it].region)
    };
    match (0..now.len()).find(is_doubtful) {
        Some(it) => Err(format!(
            "nothing says which replica {} is, since its line has an address of replica {it} and another's place. \
             To reorder the list, run `init` without --stopped, and change no region with it. To pass addresses \
             between machines, run `init --stopped` with unused ones, and then again with the right ones",
            now[it].host
        )),
        None => Ok(()),
    }
}

/// For new machines that will get the old ones' data. Fails if a line, of `now` by number, has lost its machines and
/// its place, so that it could as well be another replica's.
pub(crate) fn check_no_guess(before: &[Replica], now: &[ReplicaHosts]) -> Result<(), String> {
    let moved: Vec<usize> =
        (0..now.len()).filter(|&it| machines_kept(&before[it], &now[it]) == (false, 0)).collect();
    let are_in_place = moved.iter().all(|&it| is_in_place(before, now, it));
    let is_alone = |&it: &usize| {
        let in_its_region = moved.iter().filter(|&&other| before[other].region == now[it].region);
        moved.len() == 1 || in_its_region.eq([&it])
    };
    match moved.iter().find(|&it| !are_in_place && !is_alone(it)) {
        Some(&it) => Err(format!(
            "nothing says which replica {} succeeds, since the order and the addresses have both changed. Change \
             the addresses with every line in its old place, and run `init`. Then reorder the list, and run it again",
            now[it].host
        )),
        None => Ok(()),
    }
}

/// An archive may have the only copy of old blocks, which a plain follower with its number would delete. So this fails
/// if one moves, goes or becomes plain while its line in `listed` could be taken for another's.
pub(crate) fn check_archives_stay(
    before: &ClusterFile,
    now: &ClusterFile,
    listed: &[FollowerHost],
    is_stopped: bool,
) -> Result<(), String> {
    if now.history.discard_beyond_mb.is_none() || now.history.everything {
        return Ok(());
    }
    let lines = |file: &ClusterFile| -> BTreeMap<u16, (String, bool)> {
        let line = |it: &Follower| (it.address.host().to_owned(), it.archive);
        file.follower_ids().map(|id| (id.0, line(file.follower(id)))).collect()
    };
    let (old, new) = (lines(before), lines(now));
    let kept = || old.iter().filter_map(|(&number, was)| Some((number, was, new.get(&number)?)));
    let has_new_role = kept().any(|(_, (_, was_archive), (_, is_archive))| was_archive != is_archive);
    let only_makes_plain = old.keys().eq(new.keys())
        && kept().all(|(_, was, is @ (host, is_archive))| was == is || *host == was.0 && !is_archive);
    // Where addresses have shifted, a line that seems to have stayed stands on the wrong side of one that has moved.
    let place = |number| listed.iter().position(|it| (it.host.clone(), it.archive) == new[&number]);
    let has_shifted = |moved: u16| {
        let is_out_of_order = |it: u16| it.cmp(&moved) == place(moved).cmp(&place(it));
        is_stopped && new.contains_key(&moved) && kept().any(|(it, was, is)| was == is && is_out_of_order(it))
    };
    let mut changed =
        old.iter().filter(|&(number, was @ (_, is_archive))| *is_archive && new.get(number) != Some(was));
    match changed.find(|&(&number, _)| !only_makes_plain && (has_new_role || has_shifted(number))) {
        Some((number, (host, _))) => Err(format!(
            "nothing says what becomes of the archive follower-{number} on {host}, which may be alone in having old \
             blocks. Change one follower at a time, running `init` after each, and give an address to another only \
             once it is free. With --stopped, list the followers in the order of their numbers"
        )),
        None => Ok(()),
    }
}

/// Fails if so many replicas' machines are shut out at once that a running venue would lose its quorum.
pub(crate) fn check_quorum_stays(before: &ClusterFile, now: &ClusterFile) -> Result<(), String> {
    let is_shut_out = |node| before.generation(node) != now.generation(node);
    for shard in (0..now.shards).map(Shard) {
        let is_hit =
            |&it: &ReplicaId| is_shut_out(NodeId::Primary(it)) || is_shut_out(NodeId::Worker(it, shard));
        let hit: Vec<u8> = ReplicaId::all().filter(is_hit).map(|it| it.0).collect();
        if REPLICAS - hit.len() < QUORUM {
            return Err(format!(
                "this edit shuts out machines of replicas {hit:?}, which would stop the venue. Replace at most three \
                 at a time. If the venue is stopped, and the new machines will get the old ones' data or a backup, \
                 add --stopped. If it has never run, give `init` a new folder"
            ));
        }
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
    /// Its settings or its certificate, which it reads only when it starts.
    Restart {
        node: NodeId,
        host: String,
    },
}

/// The processes that differ between the two files, or whose certificates were `issued`.
pub(crate) fn changes(before: &ClusterFile, now: &ClusterFile, issued: &[NodeId]) -> Vec<Change> {
    let everywhere = before.settings_digest() != now.settings_digest();
    let differs = |node| match node {
        NodeId::Gateway(id) => before.gateway(id) != now.gateway(id),
        NodeId::Follower(id) => {
            let of = |file: &ClusterFile| Follower { archive_from: None, ..file.follower(id).clone() };
            of(before) != of(now)
        }
        _ => before.listeners(node) != now.listeners(node),
    };
    let nodes: BTreeSet<NodeId> = before.processes().chain(now.processes()).collect();
    let change = |node| {
        let host = |file: &ClusterFile| file.contains(node).then(|| file.host(node).to_owned());
        Some(match (host(before), host(now)) {
            (None, host) => Change::Added { node, host: host? },
            (Some(host), None) => Change::Removed { node, host },
            (Some(old_host), Some(host)) if before.generation(node) != now.generation(node) => {
                Change::Replaced { node, old_host, host }
            }
            (_, Some(host)) if everywhere || differs(node) || issued.contains(&node) => {
                Change::Restart { node, host }
            }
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
                write!(f, "{node} has moved, and {old_host} is shut out: start it on {host}")
            }
            Self::Restart { node, host } => write!(f, "{node} has changed: restart it on {host}"),
        }
    }
}
