//! Can an order run now, and if not, why? The alert `OrdersCannotRun` in `deploy/alerts.yml` has the same
//! rule over the same metrics, and a test holds the two together.

use serde::Serialize;
use tidewater_types::{NodeId, QUORUM};

use crate::Sample;

/// The first that holds is the one that is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    NoQuorum,
    NoGateway,
    DisksFull,
    Stopped,
    StaleOracle,
    /// Every market is halted, or none is listed.
    NoMarket,
    Reopening,
}

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// `None` if too few nodes answer to tell.
    pub can_run: Option<bool>,
    pub cause: Option<Cause>,
    pub text: String,
}

impl Verdict {
    pub fn of(now: &Sample) -> Self {
        let unknown =
            |why| Self { can_run: None, cause: None, text: format!("Unknown whether orders can run: {why}") };
        if now.reports.is_empty() {
            return unknown("no node answers");
        }
        let serving: Vec<NodeId> =
            now.metrics("serving", &[]).filter(|(_, it)| it.value > 0.0).map(|(node, _)| node).collect();
        let most = |name| serving.iter().filter_map(|&node| now.gauge(node, name)).fold(0.0, f64::max);
        let (open, halted, stale) = (most("markets_open"), most("markets_halted"), most("markets_stale"));
        let voting = now
            .reports
            .iter()
            .filter(|(node, it)| matches!(node, NodeId::Primary(_)) && it.status.waiting_for.is_none());
        let replicas =
            serving.iter().filter(|node| matches!(node, NodeId::Executor(_))).count().min(voting.count());

        // A gateway is ready only while it sees new blocks.
        let (cause, why) = if !now.metrics("taking_traders", &[]).any(|(_, it)| it.value > 0.0) {
            match replicas {
                ..QUORUM => (
                    Cause::NoQuorum,
                    format!("there is no quorum. {replicas} replicas serve, and it takes {QUORUM}"),
                ),
                _ => (Cause::NoGateway, "no gateway for traders is ready".into()),
            }
        } else if serving.is_empty() {
            return unknown("a gateway is ready, but no replica answers");
        } else if most("trading_disks_full") > 0.0 {
            (Cause::DisksFull, "the disks are nearly full. Cancels still run".into())
        } else if most("trading_stopped") > 0.0 {
            (Cause::Stopped, "the operator has stopped trading. Cancels still run".into())
        } else if open == 0.0 && stale > 0.0 {
            (Cause::StaleOracle, "the oracle's prices are stale. Cancels still run".into())
        } else if open == 0.0 {
            (
                Cause::NoMarket,
                if halted > 0.0 { "every market is halted" } else { "no market is listed" }.into(),
            )
        } else if most("trading_reopening") > 0.0 {
            (Cause::Reopening, "the venue is reopening. Orders may rest, and none trades yet".into())
        } else {
            let text = match halted + stale {
                0.0 => "Orders can run".into(),
                closed => format!(
                    "Orders can run in {open} of {} markets: {halted} halted, {stale} with a stale price",
                    open + closed
                ),
            };
            return Self { can_run: Some(true), cause: None, text };
        };
        Self { can_run: Some(false), cause: Some(cause), text: format!("Orders cannot run: {why}") }
    }
}
