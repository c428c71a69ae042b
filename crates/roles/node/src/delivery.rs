//! A host's files, on their way from `tidewater apply` to one of its nodes.
//!
//! The node first gives out a random ticket. The authority signs that with the files, and a ticket works once and briefly. So a
//! delivery cannot be replayed or held back, whatever has become of the host's disk or clock.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tidewater_config::{ClusterFile, HostFiles};
use tidewater_types::NodeId;

use crate::driver::Remote;

/// A ticket is given out for half of this, so that no caller can spoil another's by asking.
const TICKET_LIFE: Duration = Duration::from_secs(60);
/// The largest cluster file has about 3 MB.
const MOST_BYTES: usize = 16 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub struct Delivery {
    pub files: HostFiles,
    pub ticket: String,
    /// By the venue's authority.
    pub signature: String,
}

impl Delivery {
    /// A `GET` gives a ticket, and a `POST` takes a delivery.
    pub const PATH: &str = "/delivery";

    /// What is signed.
    pub fn text(&self, cluster: &ClusterFile, node: NodeId) -> String {
        let (venue, files) = (cluster.venue_id(), self.files.digest());
        format!("venue {venue} gives {node} the files {files} for ticket {}", self.ticket)
    }
}

/// The newest last.
#[derive(Default)]
struct Tickets(Vec<(Instant, String)>);

impl Tickets {
    fn give(&mut self, now: Instant) -> String {
        self.0.retain(|&(made, _)| now < made + TICKET_LIFE);
        if self.0.last().is_none_or(|&(made, _)| now >= made + TICKET_LIFE / 2) {
            self.0.push((now, format!("{:032x}", rand::random::<u128>())));
        }
        self.0.last().expect("just made").1.clone()
    }

    /// Any older delivery that is still on its way ends with it.
    fn redeem(&mut self, now: Instant, ticket: &str) -> bool {
        let is_good = self.0.iter().any(|(made, given)| given == ticket && now < *made + TICKET_LIFE);
        if is_good {
            self.0.clear();
        }
        is_good
    }
}

struct Recipient {
    remote: Remote,
    tickets: Mutex<Tickets>,
}

impl Recipient {
    fn with_tickets<T>(&self, act: impl FnOnce(&mut Tickets) -> T) -> T {
        act(&mut self.tickets.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

pub(crate) fn routes(remote: Remote) -> Router {
    let give = async |State(it): State<Arc<Recipient>>| Json(it.with_tickets(|it| it.give(Instant::now())));
    Router::new()
        .route(Delivery::PATH, get(give).post(take))
        .layer(DefaultBodyLimit::max(MOST_BYTES))
        .with_state(Arc::new(Recipient { remote, tickets: Mutex::default() }))
}

async fn take(
    State(recipient): State<Arc<Recipient>>,
    Json(delivery): Json<Delivery>,
) -> (StatusCode, Json<Result<(), String>>) {
    let Remote { node, cluster, tls, .. } = &recipient.remote;
    let (node, refuse) = (*node, |code, cause: &str| (code, Json(Err(cause.to_owned()))));
    let text = delivery.text(&cluster.borrow(), node);
    if !tls.borrow().accepts_decree(&text, &delivery.signature) {
        return refuse(StatusCode::FORBIDDEN, "no authority that it trusts has signed this");
    }
    if !recipient.with_tickets(|it| it.redeem(Instant::now(), &delivery.ticket)) {
        return refuse(StatusCode::FORBIDDEN, "the ticket has been used, or has expired");
    }
    let current = cluster.borrow().clone();
    let install = move || delivery.files.install(&current, node).map_err(|error| error.to_string());
    match tokio::task::spawn_blocking(install).await.unwrap_or_else(|error| Err(error.to_string())) {
        Ok(()) => {
            tracing::info!("took this host's files from the operator");
            (StatusCode::OK, Json(Ok(())))
        }
        Err(cause) => {
            tracing::warn!(cause, "cannot take this host's files from the operator");
            refuse(StatusCode::CONFLICT, &cause)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_works_once_and_briefly_however_often_others_ask() {
        let (start, mut tickets) = (Instant::now(), Tickets::default());
        let at = |seconds| start + Duration::from_secs(seconds);
        let first = tickets.give(at(0));
        let later = (1..59).map(|second| tickets.give(at(second))).collect::<Vec<_>>();
        assert!(!tickets.redeem(at(59), "made up"));
        assert!(tickets.redeem(at(59), &first));
        assert!(later.iter().all(|it| !tickets.redeem(at(59), it)));

        let held_back = tickets.give(at(60));
        assert!(held_back != first && !tickets.redeem(at(120), &held_back));
    }
}
