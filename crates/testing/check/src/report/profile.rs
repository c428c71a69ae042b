//! Where the CPU's time and a message's time went, by the nodes' own metrics, beside what clients saw.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use serde::Serialize;
use tidewater_types::Class;

use super::Report;
use super::verdict::write_table;
use crate::history::{Host, Profile, StageTime};
use crate::tally::{Count, Scope, Tally};

const GENERATOR: &str = "generator";

#[derive(Clone, Debug, Serialize)]
pub struct ProfileReport {
    pub seconds: f64,
    /// Those of the keys that were due in that time.
    pub copies: u64,
    /// By role.
    pub cpu: BTreeMap<String, Cpu>,
    pub cancel: Option<Breakdown>,
    pub quote: Option<Breakdown>,
    pub take: Option<Breakdown>,
}

/// Of all nodes of a role together.
#[derive(Clone, Debug, Serialize)]
pub struct Cpu {
    pub cores: f64,
    pub ns_per_copy: f64,
    /// That by the name of the thread.
    pub threads: BTreeMap<String, f64>,
}

/// Means, in milliseconds.
#[derive(Clone, Debug, Serialize)]
pub struct Breakdown {
    /// From a key's due time to its first outcome. It is the sum of the next three.
    pub client_ms: f64,
    /// Until it was sent.
    pub generator_ms: f64,
    pub stages: Vec<StageTime>,
    /// What no stage covers. It is negative where stages overlap.
    pub other_ms: f64,
    /// The gateways' own measure of all the stages but the last. It tells whether the rest was inside the venue.
    pub at_gateway_ms: f64,
}

impl ProfileReport {
    pub(super) fn new((profile, scope): (&Profile, Scope), hosts: &[Host], tally: &Tally) -> Self {
        let spans = || profile.spans_us.iter();
        let seconds = spans().map(|span| span.end.saturating_sub(span.start) as f64 / 1e6).sum();
        let copies = tally.total(scope, Count::Offered);
        let used_s = |host: &Host| spans().map(|it| host.cpu_s_at(it.end) - host.cpu_s_at(it.start)).sum();
        let generators = hosts.iter().filter(|it| it.name != "conductor");
        let generator = (GENERATOR.to_owned(), generators.map(|it| (it.name.clone(), used_s(it))).collect());
        let cpu = |threads: BTreeMap<String, f64>| {
            let (cpu_s, ns) = (threads.values().sum::<f64>(), |cpu_s| 1e9 * cpu_s / copies.max(1) as f64);
            let threads = threads.into_iter().map(|(name, cpu_s)| (name, ns(cpu_s))).collect();
            Cpu { cores: cpu_s / seconds, ns_per_copy: ns(cpu_s), threads }
        };
        let roles = profile.cpu_s.clone().into_iter().chain([generator]);
        let [cancel, quote, take] = [Class::Cancel, Class::Make, Class::Take].map(|class| {
            let (path, keys) = (profile.paths.get(&class)?, tally.total(scope, Count::Answered(class)));
            let [client_ms, generator_ms] = [Count::AnsweredUs(class), Count::UnsentUs(class)]
                .map(|sum| tally.total(scope, sum) as f64 / 1e3 / keys as f64);
            let other_ms = client_ms - generator_ms - path.stages.iter().map(|it| it.mean_ms).sum::<f64>();
            let (stages, at_gateway_ms) = (path.stages.clone(), path.at_gateway_ms);
            (keys > 0).then_some(Breakdown { client_ms, generator_ms, stages, other_ms, at_gateway_ms })
        });
        Self { seconds, copies, cpu: roles.map(|(role, it)| (role, cpu(it))).collect(), cancel, quote, take }
    }
}

impl Report {
    pub(super) fn write_profiles(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Some(whole) = &self.profile else { return Ok(()) };
        let profiles = [Some(whole), self.burst_profile.as_ref()];
        let cpu_row = |role: &String| {
            let [all, bursts] = profiles.map(|profile| match profile.and_then(|it| it.cpu.get(role)) {
                Some(cpu) => [format!("{:.0}", cpu.ns_per_copy), format!("{:.2}", cpu.cores)],
                None => ["-".into(), "-".into()],
            });
            let ([ns, cores], [burst_ns, burst_cores]) = (all, bursts);
            [role.clone(), ns, cores, burst_ns, burst_cores]
        };
        write_table(
            f,
            ["CPU, all nodes", "ns a copy", "cores", "in bursts", "cores"],
            whole.cpu.keys().map(cpu_row),
            "",
        )?;

        let columns = profiles
            .map(|it| it.map_or([None; 3], |it| [&it.cancel, &it.quote, &it.take].map(Option::as_ref)));
        let columns = columns.as_flattened();
        let row = |name: &str, ms: &dyn Fn(&Breakdown) -> Option<f64>| -> [String; 7] {
            std::array::from_fn(|column| match column.checked_sub(1) {
                None => name.to_owned(),
                Some(place) => columns[place].and_then(ms).map_or("-".into(), |ms| format!("{ms:.2}")),
            })
        };
        let Some(fullest) = columns.iter().flatten().max_by_key(|it| it.stages.len()) else { return Ok(()) };
        let stages = fullest.stages.iter().map(|StageTime { stage, .. }| {
            row(stage, &|it| it.stages.iter().find(|it| it.stage == *stage).map(|it| it.mean_ms))
        });
        let last = [row("other", &|it| Some(it.other_ms)), row("at the client", &|it| Some(it.client_ms))];
        let rows = [row(GENERATOR, &|it| Some(it.generator_ms))].into_iter().chain(stages).chain(last);
        write_table(f, ["mean ms", "cancel", "quote", "take", "in bursts: cancel", "quote", "take"], rows, "")
    }
}
