//! The trading screen of a local venue: on loopback, without TLS, and with the demo's owners ready to authorise any
//! browser that has the address which `up` prints. That holds a token, since other users of the machine can reach the port.
//! Only `up` has this code, and it refuses the folder of a deployed venue.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use hyper_util::rt::TokioIo;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewater_client::Client;
use tidewater_config::{ClusterFile, Folder, keys};
use tidewater_screen::Files;
use tidewater_types::{AccountId, Action, Digest, SenderId};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, watch};

use super::{demo, plain};
use crate::commands::trade::authorise::Code;

pub const PORT_FILE: &str = "screen-port";
const TOKEN_FILE: &str = "screen-token";
/// An account may have 16 supervisors, and each browser is one.
const MOST_BROWSERS: usize = 16;

/// An account that any browser with the token may trade.
#[derive(Serialize)]
pub struct DemoAccount {
    pub name: &'static str,
    pub account: AccountId,
    pub owner: SenderId,
}

pub struct Demo {
    pub file: ClusterFile,
    pub token: String,
    pub client: Client,
    pub accounts: Vec<DemoAccount>,
    /// What a scenario has last told.
    pub story: watch::Receiver<String>,
    /// Held while a browser is authorised, so that two do not take one free place.
    pub authorising: Mutex<()>,
}

/// It stays the same from run to run, so that a bookmark works. Only the folder's owner can read it.
pub fn token(folder: &Folder) -> Result<String> {
    let secret = keys::read_or_generate(&folder.path().join(TOKEN_FILE))?;
    Ok(hex::encode(&secret.as_bytes()[..16]))
}

pub async fn serve(listener: TcpListener, demo: Demo) -> Result<()> {
    let gateways = (0..demo.file.gateways.len()).map(|number| format!("/gateways/{number}")).collect();
    let page = tidewater_screen::router(Files::of(&demo.file), gateways, true);
    let routes = Router::new()
        .nest_service(&format!("/{}", demo.token), page.clone())
        .route("/demo", get(describe))
        .route("/demo/authorise", post(authorise))
        .route("/gateways/{number}/v1/ws", get(pass_on))
        .with_state(Arc::new(demo))
        .merge(page)
        .layer(middleware::from_fn_with_state(listener.local_addr()?, guard));
    Ok(axum::serve(listener.tap_io(|socket| _ = socket.set_nodelay(true)), routes).await?)
}

async fn guard(State(own): State<SocketAddr>, request: Request, next: Next) -> Response {
    match is_own_page(own, request.method(), request.headers()) {
        true => next.run(request).await,
        false => {
            (StatusCode::FORBIDDEN, format!("only the page at http://{own} may use this\n")).into_response()
        }
    }
}

/// Another site shows itself by its `Origin`, or by its `Host` if it has pointed its own name at loopback. A browser
/// leaves the first out only when it reads.
fn is_own_page(own: SocketAddr, method: &Method, headers: &HeaderMap) -> bool {
    let hosts = [own.to_string(), format!("localhost:{}", own.port())];
    let Some(host) = hosts.iter().find(|&it| headers.get(header::HOST).is_some_and(|host| host == it)) else {
        return false;
    };
    match headers.get(header::ORIGIN) {
        Some(origin) => *origin == format!("http://{host}"),
        None => method.is_safe() && !headers.contains_key(header::UPGRADE),
    }
}

async fn describe(State(demo): State<Arc<Demo>>) -> Json<Value> {
    let patience_ms = super::request_patience().as_millis();
    Json(json!({ "accounts": demo.accounts, "story": *demo.story.borrow(), "patience_ms": patience_ms }))
}

#[derive(Deserialize)]
struct Wish {
    account: u32,
    code: String,
    token: Option<String>,
}

async fn authorise(
    State(demo): State<Arc<Demo>>,
    Json(wish): Json<Wish>,
) -> Result<(), (StatusCode, String)> {
    // The time that a comparison of hashes takes says nothing of the token.
    let hash = |token: &String| Digest::of(token.as_bytes());
    if wish.token.as_ref().map(hash) != Some(hash(&demo.token)) {
        let advice = "to trade a demo account, open the whole address that `tidewater up` prints after \"trading screen\"";
        return Err((StatusCode::FORBIDDEN, advice.into()));
    }
    demo.authorise(wish).await.map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}")))
}

impl Demo {
    async fn authorise(&self, wish: Wish) -> Result<()> {
        let code: Code = wish.code.parse().map_err(anyhow::Error::msg)?;
        let chosen = self.accounts.iter().find(|it| it.account.0 == wish.account);
        let &DemoAccount { name, account, .. } = chosen.context("that is not one of the demo's accounts")?;
        let _turn = self.authorising.lock().await;
        let owner = demo::log_in(&self.client, &self.file.folder.sender_key(name)).await?;
        let supervisors = owner.full_account(account).await?.supervisors;
        let oldest = supervisors.first().filter(|_| supervisors.len() >= MOST_BROWSERS);
        demo::execute(&owner, oldest.map(|&agent| Action::Revoke { account, agent })).await?;
        code.authorise(&owner, account).await.map(drop)
    }
}

/// Joins a WebSocket to a gateway.
async fn pass_on(State(demo): State<Arc<Demo>>, Path(number): Path<usize>, request: Request) -> Response {
    let joined = join(&demo.file, number, request).await;
    joined.unwrap_or_else(|error| (StatusCode::BAD_GATEWAY, format!("{error:#}\n")).into_response())
}

async fn join(file: &ClusterFile, number: usize, mut request: Request) -> Result<Response> {
    let gateway = file.gateways.get(number).context("no such gateway")?;
    let stream = plain::connect(&plain::connector(file)?, &gateway.http.to_string()).await?;
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection.with_upgrades());

    let browser = hyper::upgrade::on(&mut request);
    let query = request.uri().query().map(|it| format!("?{it}")).unwrap_or_default();
    *request.uri_mut() = Uri::try_from(format!("/v1/ws{query}"))?;
    let mut response = sender.send_request(request).await?;
    let gateway = hyper::upgrade::on(&mut response);
    tokio::spawn(async {
        let (browser, gateway) = tokio::try_join!(browser, gateway)?;
        anyhow::Ok(
            tokio::io::copy_bidirectional(&mut TokioIo::new(browser), &mut TokioIo::new(gateway)).await?,
        )
    });
    Ok(response.map(Body::new))
}
