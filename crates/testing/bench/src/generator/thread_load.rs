//! Divides a process's senders over threads, and lays out each thread's senders and connections.

use std::sync::{Arc, OnceLock};

use tidewater_config::ClusterFile;
use tidewater_net::TURNS_PER_PACE;
use tidewater_types::client::Topic;
use tidewater_types::{Action, Micros, SenderId};
use tidewater_workload::{Api, Happening, Member, Population, Role};

use super::gateways::Route;
use super::line::{Feed, Line};
use super::trader::{Trader, Voice};
use crate::roster::{Roster, Signer};
use crate::wiring::Bundle;

/// A bundle is heavy if its peak rate, or its whole group's, is above these. It never shares a thread with
/// a light one, so that a burst cannot move a quiet sender's sends or timestamps.
const HEAVY_PER_S: f64 = 1_000.0;
const HEAVY_GROUP_PER_S: f64 = 100_000.0;
/// What one thread carries with ease. A quiet sender's every message costs system calls of its own.
const HEAVY_PER_THREAD_PER_S: f64 = 400_000.0;
const LIGHT_PER_THREAD_PER_S: f64 = 20_000.0;
/// Each of a heavy thread's rounds writes to nearly all of its connections.
const HEAVY_CONNECTIONS_PER_THREAD: f64 = 60.0;
const WATCHERS_PER_THREAD: f64 = 300.0;
/// The least time between a thread's rounds of writes. Messages due in it share a write.
const HEAVY_TURN_US: Micros = 300;
const LIGHT_TURN_US: Micros = 100;

/// All that one thread drives.
#[derive(Default)]
pub(super) struct ThreadLoad {
    pub members: Vec<Member>,
    pub traders: Vec<Trader>,
    pub lines: Vec<Line>,
    /// In order of time.
    pub cues: Vec<(Micros, Cue)>,
    pub peak_per_s: f64,
    pub turn_us: Micros,
}

pub(super) enum Cue {
    Reconnect { group: usize },
    Send { line: u32, sender: SenderId, action: Action },
}

/// Uses at most about a quarter of `cores`, since the venue may be on the same machine, or else as many as it has to itself.
pub(super) fn thread_loads(
    population: &Population,
    roster: &Roster,
    bundles: Vec<Bundle>,
    (cores, own_cores): (usize, usize),
    cluster: &ClusterFile,
) -> Vec<ThreadLoad> {
    let peak =
        |bundle: &Bundle| bundle.members.iter().map(|&member| population.peak_rate_per_s(member)).sum();
    let bundles = bundles.into_iter().map(|bundle| (peak(&bundle), bundle));
    let mut groups_per_s = vec![0.0; population.workload.groups.len()];
    population.members().for_each(|member| groups_per_s[member.group] += population.peak_rate_per_s(member));
    let (heavy, light): (Vec<(f64, Bundle)>, Vec<_>) = bundles.partition(|(peak, bundle): &(f64, Bundle)| {
        *peak > HEAVY_PER_S || groups_per_s[bundle.members[0].group] > HEAVY_GROUP_PER_S
    });
    // Reading feeds is the larger part of a watcher's work, and comes all at once with each block.
    let (watching, light): (Vec<_>, Vec<_>) =
        light.into_iter().partition(|(_, bundle)| population.group(bundle.members[0]).feed);
    let for_watching = watching.len() as f64 / WATCHERS_PER_THREAD;
    let total = |bundles: &[(f64, Bundle)]| bundles.iter().map(|(peak, _)| peak).sum::<f64>();
    let connections: usize = heavy.iter().map(|(_, bundle)| bundle.connections.len()).sum();
    let for_heavy =
        (total(&heavy) / HEAVY_PER_THREAD_PER_S).max(connections as f64 / HEAVY_CONNECTIONS_PER_THREAD);
    let for_light = total(&light) / LIGHT_PER_THREAD_PER_S;
    // Between machines a write is a packet, and a gateway would not read more frequent ones any sooner.
    let heavy_turn_us = HEAVY_TURN_US.max(if cluster.emulate { 0 } else { cluster.pace_us / TURNS_PER_PACE });
    let threads = |bundles: &[_], wanted: f64, most: usize| {
        (wanted.ceil() as usize).clamp(1, most.max(1)).min(bundles.len())
    };
    let (for_light, for_watching) =
        (threads(&light, for_light, cores / 8), threads(&watching, for_watching, cores / 8));
    let for_heavy =
        threads(&heavy, for_heavy, own_cores.saturating_sub(for_light + for_watching).max(cores / 5));
    let mut all = Vec::new();
    for (mut bundles, threads, turn_us) in [
        (heavy, for_heavy, heavy_turn_us),
        (light, for_light, LIGHT_TURN_US),
        (watching, for_watching, LIGHT_TURN_US),
    ] {
        let mut thread_loads: Vec<ThreadLoad> =
            (0..threads).map(|_| ThreadLoad { turn_us, ..ThreadLoad::default() }).collect();
        bundles.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (peak, bundle) in bundles {
            let idlest = thread_loads.iter_mut().min_by(|a, b| a.peak_per_s.total_cmp(&b.peak_per_s));
            idlest.expect("there is a thread for a bundle").add(population, roster, &bundle, peak);
        }
        all.append(&mut thread_loads);
    }
    for thread_load in &mut all {
        for event in &population.workload.events {
            if let Happening::Reconnect { group } = event.happening {
                thread_load.cues.push((event.at_us, Cue::Reconnect { group }));
            }
        }
        thread_load.cues.sort_by_key(|&(at_us, _)| at_us);
    }
    all
}

impl ThreadLoad {
    fn add(&mut self, population: &Population, roster: &Roster, bundle: &Bundle, peak_per_s: f64) {
        let (index, group) = (bundle.members[0].group, population.group(bundle.members[0]));
        let (first_line, connections) = (self.lines.len(), bundle.connections.len());
        let mut logins = vec![Vec::new(); connections];
        let mut feeds = Vec::new();
        for &member in &bundle.members {
            let signers = &roster.senders[population.number(member) as usize];
            // Minted keys share out the connections, so that logins do not grow with their product.
            let stride = (signers.len() - 1).clamp(1, connections);
            let voices = signers.iter().enumerate().map(|(number, &signer)| {
                let own = (number.saturating_sub(1) % stride..connections).step_by(stride);
                let lines = own.inspect(|&place| logins[place].push(signer));
                Voice {
                    sender: signer.identity.sender,
                    lines: lines.map(|place| (first_line + place) as u32).collect(),
                }
            });
            self.traders.push(Trader::new(voices.collect()));
            self.members.push(member);
            for market in if group.feed { population.markets(member) } else { Vec::new() } {
                let (asker, market) = (signers[0].identity.sender, roster.markets[usize::from(market.0)]);
                let feed = |topic| Feed { asker, topic, next: None, subscribed: false };
                feeds.extend([Topic::Book(market), Topic::Trades(market)].map(feed));
            }
        }
        for (signers, &(home, _)) in logins.into_iter().zip(&bundle.connections) {
            let route = route(group.api, &signers);
            self.lines.push(Line::new(route, home, Some(index), group.reads));
        }
        self.lines[first_line].feeds = feeds;
        for (line, &(_, other)) in (first_line..).zip(&bundle.connections) {
            let Some(other) = other else { continue };
            let spare = Line::new(self.lines[line].route.clone(), other, Some(index), group.reads);
            self.lines[line].partner = Some(self.lines.len() as u32);
            self.lines.push(Line { partner: Some(line as u32), is_spare: true, ..spare });
        }
        for (line, &gateway) in (first_line..).zip(&bundle.standbys) {
            let spare = Line::new(self.lines[line].route.clone(), gateway, Some(index), group.reads);
            self.lines[line].standby = Some(self.lines.len() as u32);
            self.lines.push(Line { near: self.lines[line].home, is_spare: true, ..spare });
        }
        self.add_revocations(population, roster, bundle);
        self.peak_per_s += peak_per_s;
    }

    /// The owners that revoke a bundle's agents share a connection of their own.
    fn add_revocations(&mut self, population: &Population, roster: &Roster, bundle: &Bundle) {
        let line = self.lines.len() as u32;
        let mut owners: Vec<Signer> = Vec::new();
        for event in &population.workload.events {
            let Happening::Revoke { group, agents } = event.happening else { continue };
            for &member in bundle.members.iter().filter(|member| member.group == group) {
                let signers = &roster.senders[population.number(member) as usize];
                let own = if population.group(member).role == Role::Agent { signers } else { &signers[1..] };
                let busier = member.rank * own.len() as u32;
                for agent in own.iter().take(agents.saturating_sub(busier) as usize) {
                    for (account, owner) in population.accounts(member).map(|it| roster.accounts[it as usize])
                    {
                        let action = Action::Revoke { account, agent: agent.identity.sender };
                        self.cues
                            .push((event.at_us, Cue::Send { line, sender: owner.identity.sender, action }));
                        owners.push(owner);
                    }
                }
            }
        }
        owners.sort_unstable_by_key(|owner| owner.number);
        owners.dedup_by_key(|owner| owner.number);
        if !owners.is_empty() {
            let route = route(Api::Binary, &owners);
            self.lines.push(Line::new(route, bundle.connections[0].0, None, true));
        }
    }
}

fn route(api: Api, signers: &[Signer]) -> Arc<Route> {
    let signers = signers.iter().map(|signer| signer.number).collect();
    Arc::new(Route { api, signers, keys: OnceLock::new() })
}
