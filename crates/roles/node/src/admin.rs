//! The admin endpoints. They only read, and reach a machine by asking its own thread.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tidewater_config::{ClusterFile, NodeName};
use tidewater_types::NodeId;
use tidewater_types::machine::Status;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::driver::Remote;
use crate::{Usage, metrics};

const PATIENCE: Duration = Duration::from_secs(1);

/// One node's entry in the list that `/status` returns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub node: NodeName,
    /// Whether its thread answered. It does not while it reads its disk at the start.
    pub responsive: bool,
    pub status: Status,
    /// Of the whole process, which a primary and its executor share.
    pub usage: Usage,
}

type Remotes = State<Arc<[Remote]>>;

pub(crate) fn listen(cluster: &ClusterFile, node: NodeId) -> Result<TcpListener> {
    let address = cluster.listen_address(cluster.admin_address(node), false)?;
    Ok(TcpListener::from_std(tidewater_net::listen(address)?.into())?)
}

pub(crate) async fn serve(listener: TcpListener, remotes: Vec<Remote>) -> Result<()> {
    for remote in &remotes {
        tokio::spawn(log_readiness(remote.clone()));
    }
    let routes = Router::new()
        .route("/health", get(health))
        .route("/ready", get(ready))
        .route("/metrics", get(prometheus))
        .route("/status", get(async |remotes| Json(reports(remotes).await)));
    axum::serve(listener, routes.with_state(remotes.into())).await.context("the admin endpoint failed")
}

async fn ask(remote: &Remote) -> (bool, Status) {
    match timeout(PATIENCE, remote.status()).await {
        Ok(Some(status)) => (true, status),
        _ => {
            (false, Status { waiting_for: Some("its own thread to answer".to_owned()), ..Status::default() })
        }
    }
}

async fn reports(State(remotes): Remotes) -> Vec<Report> {
    let usage = Usage::of(std::process::id()).unwrap_or_default();
    let mut reports = Vec::new();
    for remote in remotes.iter() {
        let (responsive, status) = ask(remote).await;
        reports.push(Report { node: NodeName(remote.node), responsive, status, usage });
    }
    reports
}

async fn health(remotes: Remotes) -> impl IntoResponse {
    verdict(reports(remotes).await.iter().filter(|report| !report.responsive))
}

async fn ready(remotes: Remotes) -> impl IntoResponse {
    verdict(reports(remotes).await.iter())
}

fn verdict<'a>(reports: impl Iterator<Item = &'a Report>) -> (StatusCode, String) {
    let complaint = |report: &Report| {
        Some(format!("{} is waiting for: {}\n", report.node.0, report.status.waiting_for.as_ref()?))
    };
    match reports.filter_map(complaint).collect::<String>() {
        complaints if complaints.is_empty() => (StatusCode::OK, "ok\n".to_owned()),
        complaints => (StatusCode::SERVICE_UNAVAILABLE, complaints),
    }
}

async fn prometheus(remotes: Remotes) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::encode(&reports(remotes).await))
}

async fn log_readiness(remote: Remote) {
    let (node, mut logged) = (remote.node, Some(String::new()));
    loop {
        let (_, Status { waiting_for, .. }) = ask(&remote).await;
        if waiting_for != logged {
            match &waiting_for {
                Some(waiting_for) => tracing::warn!(%node, waiting_for, "not ready"),
                None => tracing::info!(%node, "ready"),
            }
        }
        sleep(Duration::from_secs(if waiting_for.is_some() { 1 } else { 5 })).await;
        logged = waiting_for;
    }
}
