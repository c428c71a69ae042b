//! Reads and validates a workload's venue and groups.

use std::path::Path;

use tidewater_types::venue::Policy;
use tidewater_types::{Micros, REPLICAS, ReplicaId, Shard};

use crate::reader::{Error, Result, Source, Table};
use crate::*;

const MOST_SECONDS: f64 = 86_400.0;
const MOST_MARKETS: u16 = 1_000;
const MOST_ACCOUNTS: u32 = 5_000_000;
/// Of connections, of minted keys and of their grants, in one group.
const MOST_PER_GROUP: u64 = 5_000_000;
const MOST_RESTING: u64 = 50_000_000;
const MOST_SKEW: f64 = 20.0;

impl Workload {
    pub fn load(path: &Path) -> Result<Self> {
        let file = path.display().to_string();
        match tidewater_config::read_text(path) {
            Ok(text) => Self::parse(&file, &text),
            Err(cause) => Err(Error::Unreadable { file, cause }),
        }
    }

    /// `file` only names the text in errors.
    pub fn parse(file: &str, text: &str) -> Result<Self> {
        let source = Source { file, text };
        let document = source.parse()?;
        let root = Table::root(source, document.get_ref());
        root.allow_only(&["name", "seed", "seconds", "venue", "conditions", "group", "event"])?;
        let venue_table = root.present("venue", root.table("venue")?)?;
        let mut workload = Self {
            name: root.need("name")?,
            seed: root.need_in("seed", 0..=u64::MAX)?,
            duration_us: from_seconds(root.need_in("seconds", 0.001..=MOST_SECONDS)?),
            venue: venue(venue_table)?,
            has_conditions: root.table("conditions")?.map(check_conditions).transpose()?.is_some(),
            groups: Vec::new(),
            events: Vec::new(),
            text: text.into(),
        };
        let mut accounts_taken = 0;
        for table in root.tables("group")? {
            let group = group(table, &workload.venue)?;
            let fresh = workload.groups.iter().all(|other| other.name != group.name);
            table.ensure(fresh, "name", format!("another group is already named {:?}", group.name))?;
            accounts_taken += u64::from(group.senders) * u64::from(group.accounts_each);
            let accounts = workload.venue.accounts;
            let problem =
                format!("the groups so far need {accounts_taken} accounts; the venue has {accounts}");
            table.ensure(accounts_taken <= u64::from(accounts), "senders", problem)?;
            workload.groups.push(group);
        }
        root.ensure((1..=1_000).contains(&workload.groups.len()), "group", "there must be 1 to 1000 groups")?;
        workload.events = events::read(&root.tables("event")?, &workload)?;
        // On one machine a second worker only adds packets and syncs, unless one of the two is to fail.
        let strikes_a_worker = workload.faults().any(|(_, fault)| matches!(fault.target, Target::Worker(..)));
        if venue_table.get::<u8>("workers")?.is_none() && !strikes_a_worker {
            workload.venue.workers = 1;
        }
        Ok(workload)
    }
}

pub(crate) fn from_seconds(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}

/// A key in milliseconds, from `least_ms` up to the longest run.
pub(crate) fn span_us(table: Table, key: &str, least_ms: f64) -> Result<Option<Micros>> {
    Ok(table.get_in(key, least_ms..=MOST_SECONDS * 1e3)?.map(|ms| from_seconds(ms / 1e3)))
}

fn venue(table: Table) -> Result<Venue> {
    let keys = [
        "markets",
        "accounts",
        "market_skew",
        "topology",
        "capacity",
        "capacity_floor",
        "workers",
        "certify_first",
        "relays",
        "gateways_each",
        "span_blocks",
    ];
    table.allow_only(&keys)?;
    let capacity = table.get_in("capacity", 1..=u32::MAX)?;
    Ok(Venue {
        markets: table.need_in("markets", 1..=MOST_MARKETS)?,
        accounts: table.need_in("accounts", 1..=MOST_ACCOUNTS)?,
        market_skew: table.get_in("market_skew", 0.0..=MOST_SKEW)?.unwrap_or(0.0),
        topology: table.need("topology")?,
        capacity,
        capacity_floor: table.get_in("capacity_floor", 1..=capacity.unwrap_or(Policy::default().capacity))?,
        workers: table.get_in("workers", 1..=16)?.unwrap_or(2),
        gateways_each: table.get_in("gateways_each", 1..=16)?.unwrap_or(1),
        span_blocks: table.get_in("span_blocks", 16..=1 << 20)?,
        relays: table.get("relays")?.unwrap_or(0),
        certify_first: table.get("certify_first")?.unwrap_or(false),
    })
}

fn check_conditions(table: Table) -> Result<()> {
    let keys = ["loss_percent", "loss_between", "tcp", "link_mbit", "disk_mb", "disk_writes", "sync_ms"];
    table.allow_only(&keys)?;
    let is_lossy = table.get_in("loss_percent", 0.0..=50.0)?.is_some();
    if let Some(regions) = table.get::<Vec<usize>>("loss_between")? {
        let are_regions = regions.len() == 2 && regions.iter().all(|&region| region < REGIONS);
        table.ensure(are_regions, "loss_between", "must be two of the regions 0, 1 and 2")?;
        table.ensure(is_lossy, "loss_between", "needs a `loss_percent`")?;
    }
    table.get::<String>("tcp")?;
    table.get_in("link_mbit", 1.0..=1e6)?;
    table.get_in("disk_mb", 1.0..=1e6)?;
    table.get_in("disk_writes", 1..=u32::MAX)?;
    table.get_in("sync_ms", 0.0..=1e4).map(drop)
}

#[rustfmt::skip]
const GROUP_KEYS: &[&str] = &[
    "name", "senders", "role", "rate", "mix", "skew", "accounts_each", "minted_agents", "markets_each",
    "resting_each", "leverage", "region", "connections_each", "senders_per_connection", "api", "reads",
    "feed", "expect", "retry", "weight", "gateway", "shard", "failover",
];

fn group(table: Table, venue: &Venue) -> Result<Group> {
    table.allow_only(GROUP_KEYS)?;
    let markets_each = table.get_in("markets_each", 0..=venue.markets)?;
    let mut group = Group {
        name: table.need("name")?,
        senders: table.need_in("senders", 1..=MOST_ACCOUNTS)?,
        role: table.need("role")?,
        rate_per_s: table.need_in("rate", 0.0..=1e8)?,
        mix: table.present("mix", mix(table)?)?,
        skew: table.get_in("skew", 0.0..=MOST_SKEW)?.unwrap_or(0.0),
        accounts_each: table.get_in("accounts_each", 1..=MOST_ACCOUNTS)?.unwrap_or(1),
        minted_agents: table.get_in("minted_agents", 0..=100_000)?.unwrap_or(0),
        markets_each: markets_each.filter(|&markets| markets > 0).unwrap_or(venue.markets),
        resting_each: table.get_in("resting_each", 0..=10_000_000)?.unwrap_or(0),
        leverage: table.get_in("leverage", 1.0..=20.0)?.unwrap_or(1.0),
        placement: placement(table)?,
        connections_each: table.get_in("connections_each", 1..=10_000)?.unwrap_or(1),
        senders_per_connection: table.get_in("senders_per_connection", 1..=MOST_ACCOUNTS)?.unwrap_or(1),
        api: table.get("api")?.unwrap_or(Api::Binary),
        reads: table.get("reads")?.unwrap_or(true),
        feed: table.get("feed")?.unwrap_or(false),
        expect: table.get("expect")?.unwrap_or(Expect::Any),
        retry: table.table("retry")?.map(retry).transpose()?,
        failover: false,
        weight: table.get_in("weight", 1..=1_000)?.unwrap_or(1),
        shard: table.get_in("shard", 0..=venue.workers - 1)?.map(Shard),
    };
    group.failover = table.get("failover")?.unwrap_or(group.reads && group.expect != Expect::Throttled);
    table.ensure(
        group.reads || !group.failover,
        "failover",
        "a sender that reads nothing cannot judge a gateway",
    )?;
    table.ensure(!group.name.is_empty(), "name", "must not be empty")?;
    let may_mint = group.role == Role::Owner || group.minted_agents == 0;
    table.ensure(may_mint, "minted_agents", "only an owner can mint agents")?;
    let grants_each = u64::from(group.minted_agents) * u64::from(group.accounts_each);
    for (key, each, most, what) in [
        ("minted_agents", grants_each, MOST_PER_GROUP, "grants"),
        ("connections_each", group.connections_each.into(), MOST_PER_GROUP, "connections"),
        ("resting_each", group.resting_each.into(), MOST_RESTING, "resting quotes"),
    ] {
        let total = each * u64::from(group.senders);
        table.ensure(
            total <= most,
            key,
            format!("the group would have {total} {what}; the most is {most}"),
        )?;
    }
    Ok(group)
}

fn placement(table: Table) -> Result<Placement> {
    if let Some(replica) = table.get_in("gateway", 0..=REPLICAS as u8 - 1)? {
        table.ensure(!table.has("region"), "gateway", "a group has a `region` or a `gateway`, not both")?;
        return Ok(Placement::Gateway(ReplicaId(replica)));
    }
    let region = table.get("region")?.map(|value: toml::Value| match value {
        toml::Value::String(text) => text,
        other => other.to_string(),
    });
    match region.as_deref() {
        None | Some("spread") => Ok(Placement::Spread),
        Some("all") => Ok(Placement::Everywhere),
        Some(number) if let Ok(region @ 0..=2) = number.parse() => Ok(Placement::Region(region)),
        Some(_) => Err(table.error("region", r#"must be "spread", "all", 0, 1 or 2"#)),
    }
}

fn retry(table: Table) -> Result<Retry> {
    table.allow_only(&["after_ms", "copies", "to", "until"])?;
    Ok(Retry {
        after_us: span_us(table, "after_ms", 0.0)?.unwrap_or(250_000),
        copies: table.get_in("copies", 0..=200)?.unwrap_or(3),
        to: table.get("to")?.unwrap_or(RetryTo::Other),
        until: table.get("until")?.unwrap_or(RetryUntil::Ack),
    })
}

/// The `mix` of a group or of a burst.
pub(crate) fn mix(parent: Table) -> Result<Option<Mix>> {
    let Some(table) = parent.table("mix")? else { return Ok(None) };
    table.allow_only(&Kind::NAMED.map(|(name, _)| name))?;
    let mut weights = Vec::new();
    for (name, kind) in Kind::NAMED {
        let weight: Option<f64> = table.get_in(name, 0.0..=1e12)?;
        weights.extend(weight.filter(|&weight| weight > 0.0).map(|weight| (kind, weight)));
    }
    parent.ensure(!weights.is_empty(), "mix", "at least one weight must be above 0")?;
    let total: f64 = weights.iter().map(|(_, weight)| weight).sum();
    Ok(Some(Mix(weights.into_iter().map(|(kind, weight)| (kind, weight / total)).collect())))
}
