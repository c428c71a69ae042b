//! Which node each line of a host list is. Its `number` says so, and nothing else does: a machine's data and
//! certificate go by that number, and so does the trust in a private gateway.

use std::collections::HashSet;
use std::path::Path;
use std::{fs, io};

use tidewater_types::{FollowerId, GatewayId, NodeId, RelayId, ReplicaId};
use toml_edit::{Array, DocumentMut, InlineTable, Item, TableLike, Value};

use crate::{
    ClusterFile, Error, FollowerHost, GatewayHost, HostList, RelayHost, ReplicaHosts, durable, read_text,
};

/// The lines of a host list's tables.
#[derive(PartialEq)]
struct Lines {
    replicas: Vec<ReplicaHosts>,
    gateways: Vec<GatewayHost>,
    followers: Vec<FollowerHost>,
    relays: Vec<RelayHost>,
}

impl HostList {
    /// Either every line has a number, or none has.
    pub fn has_numbers(&self) -> bool {
        self.replicas.iter().any(|it| it.number.is_some())
    }

    /// This list with a number on every line, and with a private gateway. `before` is the venue that it edits.
    ///
    /// A list with no numbers is numbered in the order written. For a venue that exists, it must have that venue's nodes in
    /// the order of their numbers.
    pub fn numbered(&self, before: Option<&ClusterFile>) -> Result<Self, String> {
        let mut list = self.clone();
        if !self.has_numbers() {
            list.number_in_order(before);
        }
        let had_private = before.is_some_and(|file| file.gateways.iter().any(|it| it.private));
        let may_add = !had_private || !self.has_numbers();
        if may_add && list.gateways.iter().all(|it| !it.private) {
            list.add_private_gateways(before);
        }
        let Some(before) = before else { return Ok(list) };
        if !self.has_numbers() {
            let mut lines = Lines::of_list(&list);
            if !had_private {
                lines.gateways.truncate(self.gateways.len());
            }
            if lines.nodes() != Lines::of_venue(before).nodes() {
                return Err(format!(
                    "its lines have no `number`, and differ from the venue's, so nothing says which node is which. \
                     Put these in their place, and make your edit in them. A new gateway takes number {}, and a \
                     new follower {}\n\n{}",
                    next_gateway(before),
                    next_follower(before),
                    Lines::of_venue(before).text()
                ));
            }
        }
        list.check_trust(before)?;
        Ok(list)
    }

    fn number_in_order(&mut self, before: Option<&ClusterFile>) {
        let gateways = before.iter().flat_map(|file| file.gateway_ids().map(|id| id.0));
        let gateways = gateways.chain(before.map_or(0, next_gateway)..=u16::MAX);
        let followers = before.iter().flat_map(|file| file.follower_ids().map(|id| id.0));
        let followers = followers.chain(before.map_or(0, next_follower)..=u16::MAX);
        let relays = before.iter().flat_map(|file| &file.relays).map(|it| it.number.0);
        let relays = relays.chain(before.map_or(0, next_relay)..=u16::MAX);
        self.relays.iter_mut().zip(relays).for_each(|(it, id)| it.number = Some(RelayId(id)));
        self.replicas.iter_mut().zip(ReplicaId::all()).for_each(|(it, id)| it.number = Some(id));
        self.followers.iter_mut().zip(followers).for_each(|(it, id)| it.number = Some(FollowerId(id)));
        for (it, id) in self.gateways.iter_mut().zip(gateways) {
            it.number = Some(GatewayId(id));
            it.follower = it.follower.and_then(|place| self.followers[usize::from(place.0)].number);
        }
    }

    /// The operator and the oracle need one. Each region gets one on the host of its first replica, which faces no
    /// internet either.
    fn add_private_gateways(&mut self, before: Option<&ClusterFile>) {
        let listed = self.gateways.iter().filter_map(|it| it.number).map(|id| id.0.saturating_add(1));
        let unused = listed.chain(before.map(next_gateway)).max().unwrap_or(0);
        let added_before = before.iter().flat_map(|file| &file.gateways).filter(|it| it.private);
        let numbers = added_before.filter_map(|it| it.number).chain((unused..=u16::MAX).map(GatewayId));
        let mut regions = HashSet::new();
        let firsts = ReplicaId::all().filter(|&id| regions.insert(self.replica(id).region));
        let added = firsts.zip(numbers).map(|(home, number)| GatewayHost {
            number: Some(number),
            home,
            host: self.replica(home).host.clone(),
            follower: None,
            private: true,
            names: Vec::new(),
        });
        self.gateways.extend(added.collect::<Vec<_>>());
    }

    /// A replica whose cluster file is old still trusts a private gateway's number, and a proxy may still lead to a public
    /// one's address. So a gateway's number keeps its kind, and is never used again.
    fn check_trust(&self, before: &ClusterFile) -> Result<(), String> {
        let listed = self.gateways.iter().filter_map(|it| Some((it.number?, it.private)));
        let next = listed.clone().map(|(id, _)| id.0.saturating_add(1)).fold(next_gateway(before), u16::max);
        for (id, private) in listed {
            let node = NodeId::Gateway(id);
            if !before.contains(node) && before.generation(node) > 0 {
                return Err(format!("{node} was removed for good: give that line `number = {next}`"));
            }
            if before.contains(node) && before.is_private(id) != private {
                let (is, setting) = if private { ("public", "take out") } else { ("private", "add") };
                return Err(format!(
                    "{node} is {is}: {setting} `private = true` to keep it so, or give that line `number = {next}` \
                     to make it another gateway, on new ports"
                ));
            }
        }
        if !self.gateways.iter().any(|it| it.private) {
            let private = Lines::of_venue(before).gateways.into_iter().filter(|it| it.private);
            let lines: String = private.map(|it| format!("\n  {},", line(&it))).collect();
            return Err(format!(
                "the operator and the oracle need a private gateway. Add these, or another:\n{lines}"
            ));
        }
        Ok(())
    }

    /// The tables, to paste into a host list.
    pub fn lines(&self) -> String {
        Lines::of_list(self).text()
    }

    /// Adds what [`Self::numbered`] added to the file that the list was read from. Its comments stay.
    pub fn write_numbers(&self, path: &Path) -> Result<(), Error> {
        let write = || -> io::Result<()> {
            if !fs::metadata(path)?.is_file() {
                return Err(io::Error::other("it is not a file"));
            }
            let mut document: DocumentMut = read_text(path)?.parse().map_err(io::Error::other)?;
            for (name, lines) in Lines::of_list(self).tables().into_iter().filter(|it| !it.1.is_empty()) {
                complete(document.entry(name).or_insert(toml_edit::value(Array::new())), lines);
            }
            durable::rewrite(path, &document.to_string())
        };
        write().map_err(Error::at(path))
    }
}

/// The lowest number above all that the venue's gateways have had.
fn next_gateway(file: &ClusterFile) -> u16 {
    next(file, |node| if let NodeId::Gateway(id) = node { Some(id.0) } else { None })
}

pub(crate) fn next_follower(file: &ClusterFile) -> u16 {
    next(file, |node| if let NodeId::Follower(id) = node { Some(id.0) } else { None })
}

fn next_relay(file: &ClusterFile) -> u16 {
    next(file, |node| if let NodeId::Relay(id) = node { Some(id.0) } else { None })
}

fn next(file: &ClusterFile, number: fn(NodeId) -> Option<u16>) -> u16 {
    let known = file.nodes().chain(file.generations.keys().map(|name| name.0));
    known.filter_map(number).max().map_or(0, |last| last.saturating_add(1))
}

/// Gives each line of `table` its numbers from `lines`, and appends those that it lacks.
fn complete(table: &mut Item, lines: Vec<InlineTable>) {
    let is_number = |key: &toml_edit::Key| key.get() == "number";
    for (place, line) in lines.into_iter().enumerate() {
        if let Some(written) = table.get_mut(place) {
            let fields: &mut dyn TableLike = written.as_table_like_mut().expect("the list was parsed");
            for (key, value) in line.iter().filter(|(key, _)| ["number", "follower"].contains(key)) {
                fields.insert(key, toml_edit::value(value.clone()));
            }
            if let Some(written) = written.as_inline_table_mut() {
                written.sort_values_by(|a, _, b, _| is_number(b).cmp(&is_number(a)));
                written.fmt();
            }
        } else if let Some(tables) = table.as_array_of_tables_mut() {
            tables.push(line.into_table());
        } else if let Some(array) = table.as_array_mut() {
            array.push_formatted(Value::from(line).decorated("\n  ", ""));
        }
    }
}

impl Lines {
    fn of_list(list: &HostList) -> Self {
        let HostList { replicas, gateways, followers, relays, .. } = list.clone();
        Self { replicas, gateways, followers, relays }
    }

    fn of_venue(file: &ClusterFile) -> Self {
        let replicas = ReplicaId::all().zip(&file.replicas).map(|(id, it)| ReplicaHosts {
            number: Some(id),
            region: it.region,
            host: it.primary.host().into(),
            workers: it.workers.iter().map(|worker| worker.address.host().into()).collect(),
        });
        let gateways = file.gateways.iter().map(|it| GatewayHost {
            number: it.number,
            home: it.home,
            host: it.clients.host().into(),
            follower: it.follower,
            private: it.private,
            names: it.names.clone(),
        });
        let followers = file.followers.iter().map(|it| FollowerHost {
            number: it.number,
            region: it.region,
            host: it.address.host().into(),
            archive: it.archive,
            archive_from: it.archive_from,
        });
        let relays = file.relays.iter().map(|it| RelayHost {
            number: Some(it.number),
            region: it.region,
            host: it.address.host().into(),
        });
        Self {
            replicas: replicas.collect(),
            gateways: gateways.collect(),
            followers: followers.collect(),
            relays: relays.collect(),
        }
    }

    /// Without the workers of a replica that has none elsewhere, which a list may or may not spell out.
    fn nodes(mut self) -> Self {
        for it in self.replicas.iter_mut().filter(|it| it.workers.iter().all(|host| *host == it.host)) {
            it.workers.clear();
        }
        self
    }

    fn tables(self) -> [(&'static str, Vec<InlineTable>); 4] {
        let Self { replicas, gateways, followers, relays } = self.nodes();
        [
            ("replica", replicas.iter().map(line).collect()),
            ("gateway", gateways.iter().map(line).collect()),
            ("follower", followers.iter().map(line).collect()),
            ("relay", relays.iter().map(line).collect()),
        ]
    }

    fn text(self) -> String {
        let table = |(name, lines): (&str, Vec<InlineTable>)| {
            format!("{name} = [\n{}]", lines.iter().map(|it| format!("  {it},\n")).collect::<String>())
        };
        self.tables().map(table).join("\n")
    }
}

fn line(host: &impl serde::Serialize) -> InlineTable {
    let value = host.serialize(toml_edit::ser::ValueSerializer::new());
    value.ok().and_then(|it| it.as_inline_table().cloned()).expect("a line is a table of plain values")
}
