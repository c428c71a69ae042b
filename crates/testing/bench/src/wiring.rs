//! Which connections a workload opens, to which gateways, and from which process.

#[cfg(test)]
mod tests;

use std::iter::Cycle;
use std::str::FromStr;
use std::{fmt, vec};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use tidewater_types::GatewayId;
use tidewater_workload::{Group, Member, Placement, REGIONS, RetryTo, Workload};

use crate::Site;

/// One generator process's part of the senders, written `2/8`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    pub index: usize,
    pub count: usize,
}

impl FromStr for Slice {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let slice = text.split_once('/').and_then(parse).filter(|slice| slice.index < slice.count);
        slice.ok_or_else(|| "expected I/N, with I from 0 to N-1".into())
    }
}

impl fmt::Display for Slice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.count)
    }
}

/// Senders that share their connections. One thread drives all of a bundle.
pub(crate) struct Bundle {
    pub members: Vec<Member>,
    /// Each connection's gateway, and the one that its retries go to if that is another.
    pub connections: Vec<(GatewayId, Option<GatewayId>)>,
    /// The gateway that each connection keeps warm, if they do.
    pub standbys: Vec<GatewayId>,
}

pub(crate) fn connection_count(group: &Group) -> usize {
    let bundles = group.senders.div_ceil(group.senders_per_connection) as usize;
    bundles
        * group.connections_each as usize
        * (1 + usize::from(retries_elsewhere(group)) + usize::from(group.failover))
}

fn retries_elsewhere(group: &Group) -> bool {
    group.retry.is_some_and(|retry| retry.to == RetryTo::Other && retry.copies > 0)
}

/// Every process deals out all of the workload's connections in the same way, and keeps its slice.
pub(crate) fn bundles(workload: &Workload, site: &Site, slice: Slice) -> Result<Vec<Bundle>> {
    let (mut bundles, mut standbys) = (Vec::new(), Standbys { site, pools: HashMap::default() });
    for (index, group) in workload.groups.iter().enumerate() {
        let (mut homes, mut others) = (Dealer::new(site, index), Dealer::new(site, index + 1));
        let members: Vec<Member> = (0..group.senders).map(|rank| Member { group: index, rank }).collect();
        for (number, members) in members.chunks(group.senders_per_connection as usize).enumerate() {
            let each = group.connections_each as usize;
            let gateways = match group.placement {
                Placement::Spread => vec![homes.deal(Pool::region(number))?; each],
                Placement::Region(region) => vec![homes.deal(Pool::Region(region))?; each],
                Placement::Gateway(replica) => vec![homes.deal(Pool::Beside(replica.0))?; each],
                Placement::Everywhere => (number..number + each)
                    .map(|turn| homes.deal(Pool::region(turn)))
                    .collect::<Result<_>>()?,
            };
            let mut connections = Vec::new();
            for home in gateways {
                // In the next region, so that the loss of a region never takes both.
                let elsewhere = Pool::region(usize::from(site.region(home)) + 1);
                connections
                    .push((home, retries_elsewhere(group).then(|| others.deal(elsewhere)).transpose()?));
            }
            let warm = connections.iter().filter(|_| group.failover);
            let standbys = warm.filter_map(|&(home, _)| standbys.deal(home)).collect();
            bundles.push(Bundle { members: members.to_vec(), connections, standbys });
        }
    }
    Ok(part(bundles, slice, |gateway| site.region(gateway)))
}

/// Cuts the connections into equal runs, in order of region and gateway. A process follows the blocks of
/// each gateway that it uses, so slices that each used them all would cost the square of the machine count.
fn part(bundles: Vec<Bundle>, slice: Slice, region: impl Fn(GatewayId) -> u8) -> Vec<Bundle> {
    let total: usize = bundles.iter().map(|bundle| bundle.connections.len()).sum();
    let mut bundles: Vec<(usize, Bundle)> = bundles.into_iter().enumerate().collect();
    bundles.sort_by_key(|(number, bundle)| {
        let home = bundle.connections[0].0;
        // Scrambling gives the slices that share a gateway a like mix of groups.
        (region(home), home, number.reverse_bits())
    });
    let mut dealt = 0;
    bundles.retain(|(_, bundle)| {
        let index = dealt * slice.count / total;
        dealt += bundle.connections.len();
        index == slice.index
    });
    bundles.sort_by_key(|&(number, _)| number);
    bundles.into_iter().map(|(_, bundle)| bundle).collect()
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Pool {
    Region(u8),
    Beside(u8),
}

impl Pool {
    fn region(turn: usize) -> Self {
        Self::Region((turn % REGIONS) as u8)
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Region(region) => write!(f, "in region {region}"),
            Self::Beside(replica) => write!(f, "beside replica {replica}"),
        }
    }
}

/// Hands out second gateways, in another region where there is one. Each first gateway has only a few, for
/// the reason that [`part`] gives.
struct Standbys<'a> {
    site: &'a Site,
    pools: HashMap<GatewayId, Cycle<vec::IntoIter<GatewayId>>>,
}

impl Standbys<'_> {
    const SPREAD: usize = 4;

    fn deal(&mut self, home: GatewayId) -> Option<GatewayId> {
        let site = self.site;
        let fill = || {
            let others = site.gateways().filter(|&it| it != home);
            let (far, near): (Vec<_>, Vec<_>) = others.partition(|&it| site.region(it) != site.region(home));
            let pool = if far.is_empty() { near } else { far };
            let own = pool.into_iter().cycle().skip(usize::from(home.0) * Self::SPREAD).take(Self::SPREAD);
            own.collect::<Vec<_>>().into_iter().cycle()
        };
        self.pools.entry(home).or_insert_with(fill).next()
    }
}

/// Hands out the gateways of each pool in turn.
struct Dealer<'a> {
    site: &'a Site,
    first_turn: usize,
    pools: HashMap<Pool, (Vec<GatewayId>, usize)>,
}

impl<'a> Dealer<'a> {
    fn new(site: &'a Site, first_turn: usize) -> Self {
        Self { site, first_turn, pools: HashMap::default() }
    }

    fn deal(&mut self, pool: Pool) -> Result<GatewayId> {
        let belongs = |&gateway: &GatewayId| match pool {
            Pool::Region(region) => self.site.region(gateway) == region,
            Pool::Beside(replica) => self.site.file.gateway(gateway).home.0 == replica,
        };
        let fill = || (self.site.gateways().filter(belongs).collect(), self.first_turn);
        let (gateways, turn) = self.pools.entry(pool).or_insert_with(fill);
        ensure!(!gateways.is_empty(), "the workload needs a gateway {pool}, and the cluster has none");
        *turn += 1;
        Ok(gateways[(*turn - 1) % gateways.len()])
    }
}
