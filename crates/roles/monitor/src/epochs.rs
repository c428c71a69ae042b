//! Which nodes are in the venue's history. A machine of a restore or forced start that was given up may boot, and says nothing true
//! of the venue.

use tidewater_cluster::{Report, status};
use tidewater_types::epoch::{Lineage, Plan};
use tidewater_types::{Epoch, NodeId, QUORUM};

use crate::Sample;

/// The metrics that are of a process, whatever history it is in.
const OF_THE_PROCESS: [&str; 14] = [
    "authorities_digest",
    "build",
    "cluster_file_digest",
    "epoch",
    "epoch_id",
    "epoch_planned",
    "epoch_tag",
    "issuer_digest",
    "links_to_review",
    "members_digest",
    "members_revision",
    "needs_restart",
    "shards_wanted",
    "wall_clock_seconds",
];
/// What a stray's `caught_up` is renamed to, so that no other figure counts it.
const CAUGHT_UP_ELSEWHERE: &str = "caught_up_elsewhere";

impl Sample {
    /// The history in which four primaries are caught up. Its `plan` is known only if they run this release.
    pub fn trading_history(&self, plan: Plan) -> Option<Lineage> {
        let primaries = self.reports.values().filter(|it| matches!(it.node.0, NodeId::Primary(_)));
        let says = |report, name| status::metric(report, name) == Some(1.0);
        let caught_up = primaries.filter(|it| says(it, "caught_up") || says(it, CAUGHT_UP_ELSEWHERE));
        let histories = Vec::from_iter(caught_up.filter_map(|it| self.history_of(it, plan)));
        let has_a_quorum = |&one: &Lineage| histories.iter().filter(|it| it.is_with(one)).count() >= QUORUM;
        // One that shows its tag tells rivals apart.
        histories.iter().copied().filter(has_a_quorum).max_by_key(|it| it.tag)
    }

    /// Whether every node that says its epoch also says its [`Plan::id`].
    pub fn show_their_plans(&self) -> bool {
        self.metrics("epoch", &[]).count() == self.metrics("epoch_id", &[]).count()
    }

    /// Keeps only what the nodes of the cluster file's history say. Releases up to 0.5.0 did not keep that file true, so unless it
    /// is exact, a history that trades counts instead.
    pub fn disregard_strays(&mut self, plan: Plan) {
        let trading = self.trading_history(plan).filter(|&it| !plan.is_exact || plan.admits(it));
        let epoch = trading.map_or(plan.epoch, |it| it.epoch);
        let is_stray = |&its: &Lineage| trading.map_or(!plan.admits(its), |it| !it.is_with(its));
        let histories = Vec::from_iter(self.reports.values().map(|it| self.history_of(it, plan)));
        for (report, history) in self.reports.values_mut().zip(histories) {
            let Some(its) = history.filter(is_stray) else { continue };
            let caught_up = status::metric(report, "caught_up").unwrap_or(0.0);
            let status = &mut report.status;
            status.metrics.retain(|it| OF_THE_PROCESS.contains(&&*it.name));
            status.add(CAUGHT_UP_ELSEWHERE, &[], caught_up);
            status.hashes.clear();
            status.holders.clear();
            let other = if its.epoch == epoch { " of another restore or forced start" } else { "" };
            let own = status.waiting_for.take().map(|it| format!(". There it waits for: {it}"));
            status.waiting_for = Some(format!(
                "the venue's history, of epoch {epoch}. It is in epoch {}{other}{}",
                its.epoch,
                own.unwrap_or_default()
            ));
        }
    }

    /// A node of 0.5.0 does not show its plan. It is taken for that of another in its epoch, or else for the cluster file's if
    /// its epoch could be.
    fn history_of(&self, report: &Report, plan: Plan) -> Option<Lineage> {
        let metric = |report, name| status::metric(report, name).map(|it| it as u32);
        let number = metric(report, "epoch")?;
        let epoch = Epoch(number as u16);
        let alike = self.reports.values().filter(|it| metric(it, "epoch") == Some(number));
        let shown = [report].into_iter().chain(alike).find_map(|it| metric(it, "epoch_id"));
        let could_be_planned = (plan.epoch..plan.epoch.after_restore()).contains(&epoch);
        let id = shown.unwrap_or(if could_be_planned { plan.id } else { !plan.id });
        Some(Lineage { epoch, plan: id, tag: metric(report, "epoch_tag").unwrap_or(0), ..Lineage::default() })
    }
}

/// A gateway that got this plan would leave the replicas that trade.
pub(crate) fn unused_plan(plan: Plan, now: &Sample) -> Option<String> {
    let history = now.trading_history(plan).filter(|it| it.epoch < plan.epoch)?;
    Some(format!(
        "The cluster file plans epoch {}, and four replicas are caught up in epoch {}. Carry the plan out, or give it up \
         with `tidewater keep-epoch`.",
        plan.epoch, history.epoch
    ))
}

/// A machine that starts empty, or has missed an epoch, goes by its own cluster file.
pub(crate) fn warning(plan: Plan, now: &Sample) -> Option<String> {
    if let Some(warning) = unused_plan(plan, now) {
        return Some(warning);
    }
    if let Some(history) = now.trading_history(plan).filter(|&it| it.epoch > plan.epoch && plan.admits(it)) {
        return Some(format!(
            "Four replicas are caught up in epoch {}, which the cluster file does not name, so no new machine can join them. If \
             that is the venue's history, run `tidewater keep-epoch` as soon as no node runs 0.5.0.",
            history.epoch
        ));
    }
    let mut others = now.metrics("epoch_planned", &[]).filter(|(_, it)| it.value != f64::from(plan.epoch.0));
    let (node, planned) = others.next()?;
    Some(format!(
        "The cluster file of {node} names epoch {}, and this one {}. Copy the present file to every host.",
        planned.value, plan.epoch
    ))
}
