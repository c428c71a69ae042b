//! What the values in a cluster file or a host list must satisfy, beyond their types.

use std::collections::HashMap;

use tidewater_types::retention::Retention;
use tidewater_types::{Epoch, FollowerId, Micros, NodeId, REPLICAS, ReplicaId};

use crate::{Address, ClusterFile, HostList, Mistake};

pub const MAX_SHARDS: u8 = 64;
const MAX_HISTORY_MB: u64 = 1_000_000_000;
const MAX_REGIONS: usize = 16;
/// Of gateways, of followers and of relays.
const MAX_EDGE_NODES: usize = 4096;

pub(crate) fn cluster(file: &ClusterFile) -> Result<(), Mistake> {
    settings(file.shards, file.pace_us, file.history)?;
    let keeps_some = (1..=file.shards).contains(&file.wanted_shards());
    Mistake::unless(
        keeps_some,
        "keep_shards",
        format!("must be from 1 to `shards`, which is {}", file.shards),
    )?;
    file.store.iter().try_for_each(crate::Store::check)?;
    round_trips(&file.round_trips_ms)?;
    counts(file.replicas.len(), file.gateways.len(), file.followers.len())?;
    let distinct = file.genesis.operator != file.genesis.oracle;
    Mistake::unless(distinct, "genesis.oracle", "must differ from the operator's key")?;
    for (index, replica) in file.replicas.iter().enumerate() {
        region(replica.region, &file.round_trips_ms, format!("replica[{index}].region"))?;
        workers(replica.workers.len(), file.shards, format!("replica[{index}].worker"))?;
    }
    leader_region(file.leader_region, file.replicas.iter().map(|it| it.region))?;
    let followers: Vec<FollowerId> = file.follower_ids().collect();
    rising("gateway", file.gateway_ids().map(|id| id.0).collect())?;
    rising("follower", followers.iter().map(|id| id.0).collect())?;
    let limit = format!("the limit is {}", Epoch::LAST);
    if let Some(restore) = &file.restore {
        Mistake::unless(restore.epoch <= Epoch::LAST, "restore.epoch", &limit)?;
        Mistake::unless(
            restore.plan().is_some(),
            "restore.backup",
            "must be as `tidewater restore` wrote it",
        )?;
    }
    if let Some(epoch) = &file.epoch {
        Mistake::unless(epoch.number <= Epoch::LAST, "epoch.number", &limit)?;
        let are_replicas = epoch.survivors.iter().all(|it| it.index() < REPLICAS);
        Mistake::unless(are_replicas, "epoch.survivors", format!("must be from 0 to {}", REPLICAS - 1))?;
    }
    for (index, it) in file.gateways.iter().enumerate() {
        gateway(index, it.home, it.follower.is_none_or(|id| followers.contains(&id)), &it.names)?;
    }
    for (index, follower) in file.followers.iter().enumerate() {
        region(follower.region, &file.round_trips_ms, format!("follower[{index}].region"))?;
        let key = format!("follower[{index}].upstreams");
        Mistake::unless(!follower.upstreams.is_empty(), &key, "must name at least one node")?;
        for (place, upstream) in follower.upstreams.iter().enumerate() {
            // Feeding only from lower numbers rules out a ring of followers that no replica feeds.
            let feeds = match upstream.0 {
                NodeId::Executor(replica) => replica.index() < REPLICAS,
                NodeId::Follower(other) => followers[..index].contains(&other),
                _ => false,
            };
            Mistake::unless(feeds, format!("{key}[{place}]"), "must be an executor or an earlier follower")?;
        }
    }
    rising("relay", file.relays.iter().map(|it| it.number.0).collect())?;
    relay_regions(file.relays.iter().map(|it| it.region).collect(), &file.round_trips_ms)?;
    file.check_feed_sources()?;
    addresses(file)
}

pub(crate) fn hosts(list: &HostList) -> Result<(), Mistake> {
    let host =
        |host: &str, key: String| Address::new(host, 1).map(drop).map_err(|problem| Mistake { key, problem });
    settings(list.shards, list.pace_us(), list.history)?;
    list.store.iter().try_for_each(crate::Store::check)?;
    round_trips(&list.round_trips_ms)?;
    counts(list.replicas.len(), list.gateways.len(), list.followers.len())?;
    let tables: [(_, Vec<_>); 4] = [
        ("replica", list.replicas.iter().map(|it| it.number.map(|id| id.0.into())).collect()),
        ("gateway", list.gateways.iter().map(|it| it.number.map(|id| id.0)).collect()),
        ("follower", list.followers.iter().map(|it| it.number.map(|id| id.0)).collect()),
        ("relay", list.relays.iter().map(|it| it.number.map(|id| id.0)).collect()),
    ];
    if tables.iter().any(|(_, lines)| lines.iter().any(Option::is_some)) {
        tables.iter().try_for_each(|(table, lines)| numbers(table, lines))?;
    }
    leader_region(list.leader_region, list.replicas.iter().map(|it| it.region))?;
    Mistake::unless(list.first_port > 0, "first_port", "must be from 1 to 65535")?;
    for (index, replica) in list.replicas.iter().enumerate() {
        region(replica.region, &list.round_trips_ms, format!("replica[{index}].region"))?;
        host(&replica.host, format!("replica[{index}].host"))?;
        if !replica.workers.is_empty() {
            workers(replica.workers.len(), list.shards, format!("replica[{index}].workers"))?;
        }
        for (shard, worker) in replica.workers.iter().enumerate() {
            host(worker, format!("replica[{index}].workers[{shard}]"))?;
        }
    }
    for (index, it) in list.gateways.iter().enumerate() {
        // In a list with no numbers, it is a place.
        let is_listed = |id: FollowerId| {
            (0..).zip(&list.followers).any(|(place, it)| it.number.unwrap_or(FollowerId(place)) == id)
        };
        gateway(index, it.home, it.follower.is_none_or(is_listed), &it.names)?;
        host(&it.host, format!("gateway[{index}].host"))?;
    }
    for (index, follower) in list.followers.iter().enumerate() {
        region(follower.region, &list.round_trips_ms, format!("follower[{index}].region"))?;
        host(&follower.host, format!("follower[{index}].host"))?;
    }
    Mistake::unless(list.relays.len() != 1, "relay", "one would have no spare: list none, or at least two")?;
    relay_regions(list.relays.iter().map(|it| it.region).collect(), &list.round_trips_ms)?;
    list.relays.iter().enumerate().try_for_each(|(index, it)| host(&it.host, format!("relay[{index}].host")))
}

pub(crate) fn leader_region(
    wanted: Option<u8>,
    regions: impl IntoIterator<Item = u8>,
) -> Result<(), Mistake> {
    let has_a_replica = wanted.is_none_or(|wanted| regions.into_iter().any(|it| it == wanted));
    Mistake::unless(has_a_replica, "leader_region", "must be a region that has a replica")
}

fn relay_regions(regions: Vec<u8>, round_trips_ms: &[Vec<f64>]) -> Result<(), Mistake> {
    Mistake::unless(regions.len() <= MAX_EDGE_NODES, "relay", format!("the limit is {MAX_EDGE_NODES}"))?;
    (0..)
        .zip(regions)
        .try_for_each(|(index, it)| region(it, round_trips_ms, format!("relay[{index}].region")))
}

fn settings(shards: u8, pace_us: Micros, history: Retention) -> Result<(), Mistake> {
    Mistake::unless((1..=MAX_SHARDS).contains(&shards), "shards", format!("must be from 1 to {MAX_SHARDS}"))?;
    Mistake::unless((100..=50_000).contains(&pace_us), "pace_us", "must be from 100 to 50000")?;
    for (key, mb) in [
        ("blocks_mb", history.blocks_mb),
        ("keys_mb", history.keys_mb),
        ("replays_mb", history.replays_mb),
        ("write_mb_per_s", history.write_mb_per_s),
    ] {
        Mistake::unless(
            mb <= MAX_HISTORY_MB,
            format!("history.{key}"),
            format!("the limit is {MAX_HISTORY_MB}"),
        )?;
    }
    let spans = (16..=1 << 20).contains(&history.span_blocks());
    Mistake::unless(spans, "history.span_blocks", "must be from 16 to 1048576")?;
    Mistake::unless(history.cache_mb.is_none_or(|mb| mb >= 10), "history.cache_mb", "must be at least 10")?;
    let often = (1..=60_000).contains(&history.snapshot_every_ms);
    Mistake::unless(often, "history.snapshot_every_ms", "must be from 1 to 60000")
}

fn round_trips(round_trips_ms: &[Vec<f64>]) -> Result<(), Mistake> {
    let regions = round_trips_ms.len();
    let problem = format!("must have a row for each region, from 1 to {MAX_REGIONS} of them");
    Mistake::unless((1..=MAX_REGIONS).contains(&regions), "round_trips_ms", problem)?;
    for (a, row) in round_trips_ms.iter().enumerate() {
        let problem = format!("must have a number for each of the {regions} regions");
        Mistake::unless(row.len() == regions, format!("round_trips_ms[{a}]"), problem)?;
        for (b, ms) in row.iter().enumerate() {
            let key = format!("round_trips_ms[{a}][{b}]");
            Mistake::unless((0.0..=1000.0).contains(ms), &key, "must be from 0 to 1000")?;
            let problem = format!("must equal round_trips_ms[{b}][{a}]");
            Mistake::unless(b > a || *ms == round_trips_ms[b][a], key, problem)?;
        }
    }
    Ok(())
}

fn counts(replicas: usize, gateways: usize, followers: usize) -> Result<(), Mistake> {
    Mistake::unless(
        replicas == REPLICAS,
        "replica",
        format!("a venue has {REPLICAS} replicas, not {replicas}"),
    )?;
    Mistake::unless(gateways <= MAX_EDGE_NODES, "gateway", format!("the limit is {MAX_EDGE_NODES}"))?;
    Mistake::unless(followers <= MAX_EDGE_NODES, "follower", format!("the limit is {MAX_EDGE_NODES}"))
}

fn numbers(table: &str, lines: &[Option<u16>]) -> Result<(), Mistake> {
    let end = if table == "replica" { REPLICAS as u16 } else { u16::MAX };
    let mut places = HashMap::new();
    for (place, number) in lines.iter().enumerate() {
        let key = format!("{table}[{place}].number");
        let Some(number) = number else {
            let above = lines.iter().flatten().max().map_or(0, |last| last.saturating_add(1));
            let free = (above..end).chain(0..end).find(|it| !lines.contains(&Some(*it))).unwrap_or(0);
            let problem = format!(
                "every line needs one: that of the node which it is or succeeds, or for a new node `number = {free}`"
            );
            return Err(Mistake { key, problem });
        };
        Mistake::unless(*number < end, &key, format!("must be below {end}"))?;
        if let Some(first) = places.insert(number, place) {
            return Err(Mistake { key, problem: format!("{number} is also `{table}[{first}].number`") });
        }
    }
    Ok(())
}

fn rising(table: &str, numbers: Vec<u16>) -> Result<(), Mistake> {
    (1..numbers.len()).try_for_each(|index| {
        let problem = format!("must be above {}, the number of the one before", numbers[index - 1]);
        Mistake::unless(numbers[index] > numbers[index - 1], format!("{table}[{index}].number"), problem)
    })
}

fn region(region: u8, round_trips_ms: &[Vec<f64>], key: String) -> Result<(), Mistake> {
    let regions = round_trips_ms.len();
    let problem = format!("must be below {regions}, the number of rows in round_trips_ms");
    Mistake::unless(usize::from(region) < regions, key, problem)
}

fn workers(found: usize, shards: u8, key: String) -> Result<(), Mistake> {
    Mistake::unless(found == usize::from(shards), key, format!("`shards` is {shards}, and this has {found}"))
}

fn gateway(index: usize, home: ReplicaId, follower_exists: bool, names: &[String]) -> Result<(), Mistake> {
    let problem = format!("must be a replica's number, below {REPLICAS}");
    Mistake::unless(home.index() < REPLICAS, format!("gateway[{index}].home"), problem)?;
    for (place, name) in names.iter().enumerate() {
        let key = format!("gateway[{index}].names[{place}]");
        Address::new(name, 1).map_err(|problem| Mistake { key: key.clone(), problem })?;
        let is_a_nodes = name.trim_end_matches('.').to_ascii_lowercase().ends_with(".tidewater");
        Mistake::unless(!is_a_nodes, key, "names under .tidewater are those of nodes")?;
    }
    Mistake::unless(follower_exists, format!("gateway[{index}].follower"), "there is no such follower")
}

/// No address may be used twice. Admin addresses are left out: each host has its own loopback.
fn addresses(file: &ClusterFile) -> Result<(), Mistake> {
    let mut keyed: Vec<(String, &Address)> = Vec::new();
    for (index, replica) in file.replicas.iter().enumerate() {
        keyed.push((format!("replica[{index}].primary"), &replica.primary));
        keyed.push((format!("replica[{index}].executor"), &replica.executor));
        for (shard, worker) in replica.workers.iter().enumerate() {
            keyed.push((format!("replica[{index}].worker[{shard}].address"), &worker.address));
        }
    }
    for (index, gateway) in file.gateways.iter().enumerate() {
        keyed.push((format!("gateway[{index}].clients"), &gateway.clients));
        keyed.push((format!("gateway[{index}].http"), &gateway.http));
    }
    for (index, follower) in file.followers.iter().enumerate() {
        keyed.push((format!("follower[{index}].address"), &follower.address));
    }
    for (index, relay) in file.relays.iter().enumerate() {
        keyed.push((format!("relay[{index}].address"), &relay.address));
    }

    let mut users = HashMap::new();
    for (key, address) in &keyed {
        if let Some(first) = users.insert(address, key) {
            return Err(Mistake { key: key.clone(), problem: format!("{address} is also `{first}`") });
        }
    }
    Ok(())
}
