//! Serves `/metrics`. The names begin with `tidewater_feeder_`, since `tidewater_oracle_` is the venue's view of its oracles.

use std::fmt::Write;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use axum::Router;
use axum::http::header;
use axum::routing::get;
use tokio::net::TcpListener;

use crate::board::{Board, MarketView};
use crate::sending::{Progress, lock};

pub async fn serve(
    listener: TcpListener,
    board: Arc<Board>,
    progress: Arc<Mutex<Progress>>,
) -> anyhow::Result<()> {
    let started = Instant::now();
    let page = async move || {
        (
            [(header::CONTENT_TYPE, "text/plain; version=0.0.4")],
            encode(&board.views(), &lock(&progress), started),
        )
    };
    tidewater_node::serve_http(listener, Router::new().route("/metrics", get(page)), |it| async { Ok(it) })
        .await
}

fn label(name: &str, value: &str) -> String {
    format!("{name}=\"{}\"", value.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n"))
}

fn encode(views: &[MarketView], progress: &Progress, started: Instant) -> String {
    let mut page = String::new();
    let mut family = |name: &str, help: &str, samples: &mut dyn Iterator<Item = (String, String)>| {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        _ = writeln!(page, "# HELP tidewater_feeder_{name} {help}\n# TYPE tidewater_feeder_{name} {kind}");
        samples.for_each(|(labels, value)| _ = writeln!(page, "tidewater_feeder_{name}{{{labels}}} {value}"));
    };
    let markets = || views.iter().map(|it| (label("market", &it.symbol), it));
    let sources = || {
        markets().flat_map(|(market, its)| {
            its.sources.iter().map(move |it| (format!("{market},{}", label("source", &it.name)), it))
        })
    };
    family(
        "price",
        "The price that a market's sources agree on",
        &mut markets().filter_map(|(labels, it)| Some((labels, it.price?.to_string()))),
    );
    family(
        "left_out",
        "1 for each market that gets no price, with the reason",
        &mut progress.left_out.iter().map(|(market, why)| {
            (format!("{},{}", label("market", market), label("reason", why)), "1".into())
        }),
    );
    family(
        "source_price",
        "A source's price, while it is fresh",
        &mut sources().filter_map(|(labels, it)| Some((labels, it.price?.to_string()))),
    );
    family(
        "source_age_seconds",
        "The age of a source's last price",
        &mut sources().filter_map(|(labels, it)| Some((labels, it.age?.as_secs_f64().to_string()))),
    );
    family(
        "source_ignored",
        "1 for each source that does not count, with the reason",
        &mut sources().filter_map(|(labels, it)| {
            Some((format!("{labels},{}", label("reason", it.trouble.as_ref()?.0)), "1".into()))
        }),
    );
    family(
        "source_failures_total",
        "Requests that brought no price",
        &mut sources().map(|(labels, it)| (labels, it.failures.to_string())),
    );
    let count = |result| (label("result", result), progress.messages.get(result).unwrap_or(&0).to_string());
    family(
        "messages_total",
        "Messages of prices, by what came of them",
        &mut ["ran", "partly_ran", "rejected", "failed"].map(count).into_iter(),
    );
    let silent_s = progress.last_ran.unwrap_or(started).elapsed().as_secs_f64();
    family(
        "silent_seconds",
        "Time since the venue last took prices from this oracle",
        &mut [(String::new(), silent_s.to_string())].into_iter(),
    );
    page
}
