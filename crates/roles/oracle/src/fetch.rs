//! Asks each address again and again, with one request at a time, and puts what it says on the board.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use reqwest::header::RETRY_AFTER;
use reqwest::{Client, StatusCode, Url, redirect};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep_until;

use crate::board::{Board, Reading};
use crate::path::Json;

/// Several times a large venue's list of all its tickers.
const MOST_BYTES: usize = 16 << 20;
/// Venues ban those that go on after they were told to slow down. These bound the pause that they ask for.
const LEAST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, PartialEq)]
pub enum Times {
    Once,
    Forever,
}

/// Markets that share an address share its requests.
struct Address {
    url: Url,
    every: Duration,
    /// The places of each market and its feed.
    feeds: Vec<(usize, usize)>,
}

struct Failure {
    why: String,
    pause: Duration,
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        // An address may hold a key.
        let why = match error.is_timeout() {
            true => "it did not answer in time".to_owned(),
            false => format!("{:#}", anyhow::Error::from(error.without_url())),
        };
        Self { why, pause: Duration::ZERO }
    }
}

pub fn start(board: &Arc<Board>, times: Times) -> Result<JoinSet<()>> {
    let mut addresses = BTreeMap::new();
    for (market, its) in board.settings.markets.iter().enumerate() {
        for (place, feed) in its.feeds.iter().enumerate() {
            let new = || Address { url: feed.url.clone(), every: feed.every, feeds: Vec::new() };
            let address = addresses.entry(&feed.url).or_insert_with(new);
            address.every = address.every.min(feed.every);
            address.feeds.push((market, place));
        }
    }
    // A later answer would be stale. A redirect could lead anywhere, and off TLS.
    let builder = || {
        let agent = concat!("tidewater-oracle/", env!("CARGO_PKG_VERSION"));
        Client::builder().timeout(board.settings.max_age).redirect(redirect::Policy::none()).user_agent(agent)
    };
    let (remote, loopback) = (builder().build()?, builder().no_proxy().build()?);
    let follow = |address: Address| {
        let client = if address.url.scheme() == "http" { &loopback } else { &remote };
        follow(client.clone(), Arc::new(address), board.clone(), times)
    };
    Ok(addresses.into_values().map(follow).collect())
}

async fn follow(client: Client, address: Arc<Address>, board: Arc<Board>, times: Times) {
    loop {
        let asked = (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
        let answer = get(&client, &address.url).await;
        let pause = answer.as_ref().err().map_or(Duration::ZERO, |it| it.pause);
        let next = (asked.0 + address.every).max(Instant::now() + pause);
        let (address, board) = (address.clone(), board.clone());
        // A long list takes milliseconds to read, which must not delay the prices that are due.
        let noting = spawn_blocking(move || note(&board, &address, asked, answer.map_err(|it| it.why)));
        if noting.await.is_err() || times == Times::Once {
            return;
        }
        sleep_until(next.into()).await;
    }
}

async fn get(client: &Client, url: &Url) -> Result<Vec<u8>, Failure> {
    let mut response = client.get(url.clone()).send().await?;
    let status = response.status();
    if status != StatusCode::OK {
        let asked_s = response.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok()?.parse().ok());
        let pause = Duration::from_secs(asked_s.unwrap_or(0)).clamp(LEAST_PAUSE, LONGEST_PAUSE);
        let is_told_off =
            [StatusCode::TOO_MANY_REQUESTS, StatusCode::IM_A_TEAPOT, StatusCode::FORBIDDEN].contains(&status);
        return Err(Failure {
            why: format!("it answered {status}"),
            pause: if is_told_off { pause } else { Duration::ZERO },
        });
    }
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if body.len() + chunk.len() > MOST_BYTES {
            return Err(Failure {
                why: format!("its answer is over {} MB", MOST_BYTES >> 20),
                pause: LEAST_PAUSE,
            });
        }
        body.extend_from_slice(&chunk);
    }
    Ok(body)
}

fn note(
    board: &Board,
    address: &Address,
    (asked, asked_unix): (Instant, Duration),
    answer: Result<Vec<u8>, String>,
) {
    let (json, waited) = (answer.as_deref().map_err(String::clone).and_then(Json::parse), asked.elapsed());
    for &(market, feed) in &address.feeds {
        let ticker = &board.settings.markets[market].feeds[feed].ticker;
        let read =
            json.as_ref().map_err(String::clone).and_then(|json| ticker.read(json, asked_unix + waited));
        board.note(
            (market, feed),
            read.map(|(price, age)| Reading { price, asked, age: age.saturating_sub(waited), waited }),
        );
    }
}
