//! The Grafana dashboard's queries, against a real Prometheus that scrapes a real venue.

use std::fs;
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidewater_types::{Side, TimeInForce};
use tokio::time::sleep;

use super::requote;
use crate::support::{BOB, MARK, Venue, order};

struct Prometheus(Child);

impl Drop for Prometheus {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// `None` while Prometheus does not answer. A query that it rejects fails the test.
fn has_numbers(address: &str, query: &str) -> Option<bool> {
    let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
    let mut response =
        agent.get(format!("http://{address}/api/v1/query")).query("query", query).call().ok()?;
    let answer: Value = serde_json::from_str(&response.body_mut().read_to_string().ok()?).ok()?;
    assert_eq!(answer["status"], "success", "{query}: {answer}");
    let is_number = |series: &Value| series["value"][1].as_str().unwrap().parse().is_ok_and(f64::is_finite);
    Some(answer["data"]["result"].as_array().unwrap().iter().any(is_number))
}

#[tokio::test(flavor = "multi_thread")]
async fn every_query_of_the_dashboard_returns_numbers() {
    let venue = Venue::start().await;
    let (_maker, bob) = (requote(&venue, 0, Duration::from_millis(10)).await, venue.login("bob", 1).await);
    let (file, dir) = (venue.cluster.file(), tempfile::tempdir().unwrap());
    let targets = Vec::from_iter(file.processes().map(|node| file.admin_address(node).to_string()));
    let job = json!({ "job_name": "tidewater", "static_configs": [{ "targets": targets }] });
    let settings = json!({ "global": { "scrape_interval": "2s" }, "scrape_configs": [job] });
    fs::write(dir.path().join("prometheus.yml"), settings.to_string()).unwrap();
    let own = crate::weed::subnet::own_address(1);
    let address = TcpListener::bind((own, 0)).unwrap().local_addr().unwrap().to_string();
    let mut command = Command::new("prometheus");
    command.args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        "--web.listen-address",
        &address,
    ]);
    let _prometheus = Prometheus(command.current_dir(&dir).stderr(Stdio::null()).spawn().unwrap());

    let dashboard: Value = serde_json::from_str(include_str!("../../../deploy/grafana.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    let targets = panels.iter().filter_map(|panel| panel["targets"].as_array()).flatten();
    let fill_in = |it: &Value| {
        it["expr"].as_str().unwrap().replace("$__rate_interval", "20s").replace("$class", "cancel")
    };
    let (mut queries, start) = (Vec::from_iter(targets.map(fill_in)), Instant::now());
    assert!(queries.len() >= 20);
    while !queries.is_empty() {
        assert!(start.elapsed() < Duration::from_secs(180), "these return nothing: {queries:#?}");
        drop(bob.submit(order(BOB, Side::Buy, MARK - 500, TimeInForce::ImmediateOrCancel)).await);
        drop(bob.submit(tidewater_types::Action::Cancel { order: bob.client().fresh_key() }).await);
        sleep(Duration::from_millis(1_500)).await;
        queries.retain(|query| has_numbers(&address, query) != Some(true));
    }
}
