//! The trading screen in a real browser. Each file in `sdk/screen/tests` starts a venue of its own, by `tidewater up`.

use std::path::Path;

use ed25519_dalek::Signer;
use serde_json::json;
use tidewater_types::client::{CertificateHash, login_message};
use tokio::process::Command;

use crate::python::succeeds;
use crate::support::{OUTLAST_STALLS, Venue, WebSocket, keep_clear_of_the_hour, room_for_a_venue};

async fn playwright(file: &str) {
    let (_turn, results) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    keep_clear_of_the_hour();
    let mut npm = Command::new("npm");
    npm.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("sdk/screen")).kill_on_drop(true);
    npm.args(["test", "--silent", "--", file, "--output"]).arg(results.path());
    succeeds(npm.env("TIDEWATER", env!("CARGO_BIN_EXE_tidewater")).envs([OUTLAST_STALLS])).await;
}

#[tokio::test]
async fn it_trades() {
    playwright("trading.spec").await;
}

#[tokio::test]
async fn it_moves_stops_and_tells_what_they_did() {
    playwright("stops.spec").await;
}

#[tokio::test]
async fn no_slip_of_the_page_trades_or_hides_a_trade() {
    playwright("slips.spec").await;
}

#[tokio::test]
async fn it_foretells_cost_and_liquidation_price() {
    playwright("estimates.spec").await;
}

#[tokio::test]
async fn only_an_owner_authorises_it() {
    playwright("access.spec").await;
}

#[tokio::test]
async fn it_tells_the_truth_through_faults() {
    playwright("faults.spec").await;
}

#[tokio::test]
async fn an_owner_watches_and_limits_its_agents() {
    playwright("agents.spec").await;
}

#[tokio::test]
async fn it_shows_the_crash() {
    playwright("crash.spec").await;
}

#[tokio::test]
async fn its_sums_and_words_are_right() {
    playwright("words.spec").await;
}

#[tokio::test]
async fn its_known_issues_still_show() {
    playwright("known-issues.spec").await;
}

#[tokio::test]
async fn it_does_only_what_was_meant() {
    playwright("intent.spec").await;
}

#[tokio::test]
async fn its_notices_are_true() {
    playwright("notices.spec").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_login_that_a_browser_signed_for_another_site_is_of_no_use() {
    let venue = Venue::start().await;
    for (host, reply) in [("elsewhere.example", "login_failed"), ("127.0.0.1", "logged_in")] {
        let ((mut socket, hello), key) = (WebSocket::connect(&venue).await, venue.key("alice"));
        let challenge = hex::decode(hello["challenge"].as_str().unwrap()).unwrap().try_into().unwrap();
        let signature = key.sign(&login_message(&challenge, CertificateHash::of_host(host))).to_bytes();
        let (public_key, signature) = (hex::encode(key.verifying_key()), hex::encode(signature));
        let login = json!({ "type": "login", "public_key": public_key, "signature": signature });
        assert_eq!(socket.call(login).await["type"], reply);
    }
}
