//! What programs written for release 0.5.0 send, and what they must still get back. The text files here
//! hold what the release said. Today's build may say more, and never less.

mod binary;
mod wire;

use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use tidewater_types::client::fresh_key;

use crate::eventually;
use crate::support::{Http, OUTLAST_STALLS, Venue, keep_clear_of_the_hour_for};

#[tokio::test(flavor = "multi_thread")]
async fn a_binary_client() {
    let venue = Venue::start().await;
    let session = binary::sends_asks_and_follows_everything(&venue);
    tokio::time::timeout(Duration::from_secs(120), session).await.expect("a reply or an update never came");
}

/// Each request, which follows `> `, with the lines of its reply.
fn exchanges(transcript: &str) -> impl Iterator<Item = (&str, &str)> {
    transcript.split("\n> ").skip(1).map(|exchange| exchange.split_once('\n').unwrap_or((exchange, "")))
}

#[tokio::test(flavor = "multi_thread")]
async fn command_lines() {
    keep_clear_of_the_hour_for(4);
    let (venue, mut key) = (Venue::start().await, String::new());
    for (line, released) in exchanges(include_str!("cli.txt")) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command
            .args(line.replace("KEY", &key).split(' '))
            .env("TIDEWATER_DIR", venue.path())
            .envs([OUTLAST_STALLS]);
        let mut said = String::new();
        // A starved host can cause an election, which `status` rightly reports.
        eventually("a leader", async || {
            let output = command.output().unwrap();
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            said = format!("{text} exit {}", output.status.code().unwrap());
            !(line.starts_with("status") && said.contains("is waiting for: a leader"))
        })
        .await;
        let mut words = said.split_whitespace();
        let has_all = released.split_whitespace().all(|word| words.any(|it| it == word));
        assert!(has_all, "`{line}` said:\n{said}\nand not:\n{released}");
        if line.starts_with("place") || line.starts_with("replace") {
            key = said.split_whitespace().nth(1).unwrap().into();
        }
    }
}

/// Whether `today` has all that `released` has. Any text passes for `"*"`, and any number for -1.
fn covers(today: &Value, released: &Value) -> bool {
    match (today, released) {
        (Value::Object(today), Value::Object(released)) => {
            released.iter().all(|(name, value)| today.get(name).is_some_and(|today| covers(today, value)))
        }
        (Value::Array(today), Value::Array(released)) => {
            released.iter().all(|value| today.iter().any(|today| covers(today, value)))
        }
        _ => {
            today == released || (today.is_string() && released == "*") || (today.is_u64() && released == -1)
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn json_requests() {
    let (venue, mut key, mut height) = (Venue::start().await, String::new(), 0);
    for (request, released) in exchanges(include_str!("json.txt")) {
        let request = request.replace("KEY", &key).replace("HEIGHT", &height.to_string());
        let (sender, request) = request.split_once(' ').unwrap();
        let mut http = Http::login(&venue, sender).await;
        let (status, body) = if request.starts_with('/') {
            http.get(request).await
        } else {
            key = fresh_key().to_string();
            http.post("/v1/actions", format!(r#"{{"key": "{key}", "action": {request}}}"#)).await
        };
        let (released_status, released) = released.split_once(' ').unwrap();
        let is_same = released_status == status.to_string() && covers(&body, &released.parse().unwrap());
        assert!(is_same, "{request} got {status} {body}\nand not {released_status} {released}");
        if let Some(ran_in) = body["outcome"]["height"].as_u64() {
            height = ran_in;
            eventually("the block", async || http.get(&format!("/v1/blocks/{height}")).await.0 == 200).await;
        }
    }
}

/// `openapi.json` is the release's own, less its prose.
#[tokio::test(flavor = "multi_thread")]
async fn json_routes_and_fields() {
    let venue = Venue::start().await;
    let (_, today) = Http::login(&venue, "alice").await.get("/v1/openapi.json").await;
    assert!(!today.to_string().contains(r#""unknown""#), "no gateway sends that word");
    let released: Value = include_str!("openapi.json").parse().unwrap();
    for (section, today) in [("paths", &today["paths"]), ("schemas", &today["components"]["schemas"])] {
        for (name, released) in released[section].as_object().unwrap() {
            assert!(covers(&today[name], released), "{name} is {}\nand was {released}", today[name]);
        }
    }
}
