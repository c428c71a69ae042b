//! Which nodes are in the venue's history. A machine of a restore or forced start that was given up may boot, and says nothing true
//! of the venue.

use tidewater_cluster::{Report, status};
use tidewater_types::epoch::{Lineage, Plan};
use tidewater_types::{Epoch, Height, NodeId, QUORUM};

use crate::Sample;

/// The metrics that are of a process, whatever history it is in.
const OF_THE_PROCESS: [&str; 15] = [
    "authorities_digest",
    "build",
    "cluster_file_digest",
    "epoch",
    "epoch_id",
    "epoch_planned",
    "epoch_tag",
    "feed_source",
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

/// Fails with the cause if a cluster file with this plan could take nodes out of the venue's history.
pub(crate) fn check_plan(plan: Plan, now: &Sample) -> Result<(), String> {
    let trading = now.trading_history(plan).map(|it| it.epoch);
    let planned = now.metrics("epoch_planned", &[]).map(|(_, it)| Epoch(it.value as u16));
    let later = Vec::from_iter(planned.filter(|&it| it > plan.epoch));
    if let Some(epoch) = trading.filter(|it| later.contains(it)) {
        return Err(format!(
            "the venue trades in epoch {epoch}, and this folder's cluster file names {}. Use the folder in which that epoch \
             was planned, or run `tidewater keep-epoch`",
            plan.epoch
        ));
    }
    if let Some(epoch) = later.first().filter(|_| trading.is_none()) {
        return Err(format!(
            "nodes have a plan for epoch {epoch}, and this folder's cluster file names {}. Use the folder in which that epoch \
             was planned",
            plan.epoch
        ));
    }
    unused_plan(plan, now).map_or(Ok(()), Err)?;
    // Only a commit shows it. The old replicas may be down, and come back.
    let shows_a_commit = |&node: &NodeId| {
        let says = |name| now.gauge(node, name).unwrap_or(0.0);
        let has_a_tag = (says("epoch"), says("epoch_id")) == (plan.epoch.0.into(), plan.id.into())
            && says("epoch_tag") > 0.0;
        has_a_tag || Height(says("height") as u64).epoch() >= plan.epoch
    };
    if now.reports.keys().any(shows_a_commit) {
        return Ok(());
    }
    Err(format!(
        "the cluster file plans epoch {}, and no node has a block of that. Carry the plan out first. If the venue comes back \
         without it, give it up with `tidewater keep-epoch`",
        plan.epoch
    ))
}

/// A gateway that got this plan would leave the replicas that trade.
fn unused_plan(plan: Plan, now: &Sample) -> Option<String> {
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
