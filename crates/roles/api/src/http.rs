//! The HTTP routes.

use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tidewater_json::{Action, Answer, Hex, Key, OrderName, Problem, ProblemCode, Query, Request, Verdict};
use tidewater_types::PublicKey;
use tidewater_types::client::{self, Reply};
use tower_http::cors::CorsLayer;
use utoipa::{IntoParams, OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::extract::{Body, Caller, Params, RawBody};
use crate::failure::{Failure, head_of};
use crate::openapi::{Answers, Description};
use crate::session::{Session, unavailable};
use crate::{Api, limits, websocket};

pub fn router(api: Arc<Api>, guest: Router) -> Router {
    let (router, description) = OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(challenge))
        .routes(routes!(login))
        .routes(routes!(submit))
        .routes(routes!(fate))
        .routes(routes!(account))
        .routes(routes!(accounts))
        .routes(routes!(margin))
        .routes(routes!(fees))
        .routes(routes!(grants))
        .routes(routes!(own_grants))
        .routes(routes!(details))
        .routes(routes!(open_orders))
        .routes(routes!(stops))
        .routes(routes!(fills))
        .routes(routes!(share))
        .routes(routes!(usage))
        .routes(routes!(policy))
        .routes(routes!(block))
        .routes(routes!(audit))
        .routes(routes!(key_owner))
        .routes(routes!(websocket::upgrade))
        .merge(crate::past::routes())
        .merge(crate::public::routes())
        .split_for_parts();
    let mut description = serde_json::to_value(description).expect("a description is plain data");
    crate::unions::name_variants(&mut description);
    let description = axum::body::Bytes::from(description.to_string());
    router
        .route("/v1/openapi.json", axum::routing::get(([("content-type", "application/json")], description)))
        .fallback(async || Failure::new(ProblemCode::NotFound, "no such path; see /v1/openapi.json"))
        .method_not_allowed_fallback(async || {
            Failure::invalid(StatusCode::METHOD_NOT_ALLOWED, "this path does not take that method")
        })
        .layer(DefaultBodyLimit::max(limits::MESSAGE_BYTES))
        .with_state(api)
        .merge(guest)
        // A token travels in a header or a URL that a page must set itself, and never in a cookie. So any page may call.
        .layer(
            CorsLayer::permissive()
                .allow_headers([AUTHORIZATION, CONTENT_TYPE])
                .max_age(limits::HTTP_LIFETIME),
        )
}

#[derive(Serialize, ToSchema)]
struct Challenge {
    challenge: Hex,
    /// The venue's clock, by which keys are judged.
    time_ms: u64,
    /// The newest block that this gateway has published.
    height: u64,
}

/// Get a challenge to sign, and the venue's time
#[utoipa::path(post, path = "/v1/challenge", security(), responses(
    (status = 200, description = "It is good for 30 s, at this gateway", body = Challenge),
    (status = "default", description = "The request did nothing", body = Failure),
))]
async fn challenge(State(api): State<Arc<Api>>, _: RawBody) -> Result<Json<Challenge>, Failure> {
    let (_requests, mut replies) = api.bridge.connect();
    let Some(Reply::Hello { time, height, .. }) = replies.recv().await else {
        return Err(unavailable().into());
    };
    Ok(Json(Challenge { challenge: Hex(api.authenticator.challenge()), time_ms: time, height: height.0 }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Login {
    public_key: Hex,
    challenge: Hex,
    /// Ed25519, over the bytes `tidewater login v1`, the challenge's 32 bytes, and the SHA-256 hash of the
    /// gateway's TLS certificate in DER. A client that cannot see the certificate hashes `host:` and the host's name.
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
    signature: Hex<64>,
}

#[derive(Serialize, ToSchema)]
struct Token {
    token: String,
    expires_in_s: u64,
    sender: u32,
    holder: u32,
}

/// Trade a signed challenge for a bearer token
#[utoipa::path(post, path = "/v1/login", security(), request_body = Login, responses(
    (status = 200, description = "It is good at this gateway only", body = Token),
    (status = "default", description = "The request did nothing", body = Failure),
))]
async fn login(
    State(api): State<Arc<Api>>,
    axum::Extension(address): axum::Extension<std::net::SocketAddr>,
    Body(login): Body<Login>,
) -> Result<Json<Token>, Failure> {
    let public_key = PublicKey(login.public_key.0);
    let note = |result: Result<_, &str>| crate::login_log::note(public_key, result, || Some(address));
    let token = (api.authenticator.token(public_key, &login.challenge.0, &login.signature.0))
        .inspect_err(|why| note(Err(why)))
        .map_err(|why| Failure::new(ProblemCode::NotLoggedIn, why))?;
    let identity = Session::open(&api.bridge, Some(public_key))
        .await
        .inspect_err(|why| note(Err(&why.message)))?
        .identity;
    note(Ok(identity.sender));
    let expires_in_s = limits::TOKEN_LIFETIME.as_secs();
    Ok(Json(Token { token, expires_in_s, sender: identity.sender.0, holder: identity.holder.0 }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Submission {
    key: Key,
    action: Action,
}

#[derive(Serialize, ToSchema)]
struct Submitted {
    #[serde(flatten)]
    verdict: Verdict,
    /// The newest block that the gateway had published when this copy reached it.
    arrived: Option<u64>,
}

/// Send one copy of a key, and wait for its verdict
#[utoipa::path(post, path = "/v1/actions", request_body = Submission, responses(
    (status = 200, description = "The outcome, which may be a rejection by the engine", body = Submitted),
    (status = 409, description = "The key was used for other content", body = Submitted),
    (status = 410, description = "The key has expired, or is older than the kept history", body = Submitted),
    (status = 429, description = "Throttled: this copy entered no batch", body = Submitted,
        headers(("Retry-After" = u32, description = "Seconds, rounded up from `retry_after_ms`"))),
    (status = 504, description = "In doubt: send the same key again, or look it up", body = Submitted),
    (status = "default", description = "This copy entered no batch", body = Failure),
))]
async fn submit(
    Caller { api, mut session, spare }: Caller,
    _: Params<()>,
    Body(Submission { key, action }): Body<Submission>,
) -> Response {
    let symbols = action.priced_symbols();
    let request = Request::Submit { id: 0, sender: session.identity.sender.0, key, action };
    let asker = session.public_key;
    let request = api.directory.translate(asker, |catalog| request.resolve(catalog)).await;
    let (verdict, arrived) = match request {
        Ok(request) => match session.call(request).await {
            Some(Reply::Copy { verdict, arrived, .. }) => {
                api.directory.note(&verdict);
                let details = match verdict {
                    client::Verdict::Outcome { outcome, duplicate } => {
                        session.details(key.0, outcome.effect, duplicate).await
                    }
                    _ => Vec::new(),
                };
                let describe = |catalog: &_| {
                    Verdict::describe(&verdict, catalog)?.explained(&details, &symbols, catalog)
                };
                // An outcome whose market cannot be looked up now is for the next copy to get.
                (api.directory.translate(asker, describe).await.unwrap_or(Verdict::InDoubt), Some(arrived.0))
            }
            _ => (Verdict::InDoubt, None),
        },
        Err(error) => (Verdict::Refused { error }, None),
    };
    spare.keep(session);
    let (status, headers) = head_of(&verdict);
    (status, headers, Json(Submitted { verdict, arrived })).into_response()
}

pub type Answered = Result<Json<Answer>, Failure>;

pub async fn ask(Caller { api, mut session, spare }: Caller, query: Query) -> Answered {
    let asker = session.public_key;
    let lacks_market = query.resolve(&Default::default()).is_err_and(|invalid| invalid.is_unknown_market());
    let not_found = |problem: Problem| match problem.code {
        ProblemCode::Invalid if lacks_market => Problem { code: ProblemCode::NotFound, ..problem },
        _ => problem,
    };
    let query = api.directory.translate(asker, |catalog| query.resolve(catalog)).await.map_err(not_found)?;
    let answer = session.query(query).await;
    spare.keep(session);
    let answer = answer?;
    Ok(Json(api.directory.translate(asker, |catalog| Answer::describe(&answer, catalog)).await?))
}

/// The fate of one of the caller's own keys. For an agent's order, read the account's order history
#[utoipa::path(get, path = "/v1/keys/{key}", params(("key" = Key, Path)), responses(Answers))]
async fn fate(caller: Caller, Params(key, _): Params<Key>) -> Answered {
    ask(caller, Query::Fate { key }).await
}

/// The numbers behind the outcome of one of the caller's keys
#[utoipa::path(get, path = "/v1/keys/{key}/details", params(("key" = Key, Path)), responses(Answers))]
async fn details(caller: Caller, Params(key, _): Params<Key>) -> Answered {
    ask(caller, Query::Details { key }).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct AfterAccount {
    /// The last account of the page before.
    after: Option<u32>,
}

/// The accounts that the caller owns
#[utoipa::path(get, path = "/v1/accounts", params(AfterAccount), responses(Answers))]
async fn accounts(caller: Caller, Params((), AfterAccount { after }): Params<(), AfterAccount>) -> Answered {
    ask(caller, Query::Accounts { after }).await
}

/// An account's money, positions and grants
#[utoipa::path(get, path = "/v1/accounts/{account}", params(("account" = u32, Path)), responses(Answers))]
async fn account(caller: Caller, Params(account, _): Params<u32>) -> Answered {
    ask(caller, Query::Account { account }).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct AfterAgent {
    /// The last agent of the page before.
    after: Option<u32>,
}

/// An account's grants, with their limits and how much of them is used
#[utoipa::path(get, path = "/v1/accounts/{account}/grants", params(("account" = u32, Path), AfterAgent), responses(Answers))]
async fn grants(caller: Caller, Params(account, AfterAgent { after }): Params<u32, AfterAgent>) -> Answered {
    ask(caller, Query::Grants { account, after }).await
}

/// The grants that the caller holds, on any account
#[utoipa::path(get, path = "/v1/grants", params(AfterAccount), responses(Answers))]
async fn own_grants(
    caller: Caller,
    Params((), AfterAccount { after }): Params<(), AfterAccount>,
) -> Answered {
    ask(caller, Query::OwnGrants { after }).await
}

/// The fees of an account's owner, if it has its own
#[utoipa::path(get, path = "/v1/accounts/{account}/fees", params(("account" = u32, Path)), responses(Answers))]
async fn fees(caller: Caller, Params(account, _): Params<u32>) -> Answered {
    ask(caller, Query::Fees { account }).await
}

/// An account's margin, and each position's leverage and liquidation price
#[utoipa::path(get, path = "/v1/accounts/{account}/margin", params(("account" = u32, Path)), responses(Answers))]
async fn margin(caller: Caller, Params(account, _): Params<u32>) -> Answered {
    ask(caller, Query::Margin { account }).await
}

/// The last order of the page before.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct After {
    after_sender: Option<u32>,
    after_key: Option<Key>,
}

impl After {
    fn name(self) -> Result<Option<OrderName>, Failure> {
        match (self.after_sender, self.after_key) {
            (Some(sender), Some(key)) => Ok(Some(OrderName { sender, key })),
            (None, None) => Ok(None),
            _ => Err(Failure::new(ProblemCode::Invalid, "after_sender and after_key go together")),
        }
    }
}

/// One page of an account's open orders
#[utoipa::path(get, path = "/v1/accounts/{account}/orders", params(("account" = u32, Path), After), responses(Answers))]
async fn open_orders(caller: Caller, Params(account, after): Params<u32, After>) -> Answered {
    ask(caller, Query::OpenOrders { account, after: after.name()? }).await
}

/// One page of an account's stops that have yet to fire
#[utoipa::path(get, path = "/v1/accounts/{account}/stops", params(("account" = u32, Path), After), responses(Answers))]
async fn stops(caller: Caller, Params(account, after): Params<u32, After>) -> Answered {
    ask(caller, Query::Stops { account, after: after.name()? }).await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct Since {
    /// The first block to look in.
    from: u64,
}

/// One page of an account's fills
#[utoipa::path(get, path = "/v1/accounts/{account}/fills", params(("account" = u32, Path), Since), responses(Answers))]
async fn fills(caller: Caller, Params(account, Since { from }): Params<u32, Since>) -> Answered {
    ask(caller, Query::Fills { account, from }).await
}

/// Why the caller is throttled: its cost and share in each class, and the capacity in force
#[utoipa::path(get, path = "/v1/usage", responses(Answers))]
async fn usage(caller: Caller, _: Params<()>) -> Answered {
    ask(caller, Query::Usage {}).await
}

/// The caller's current share of each class
#[utoipa::path(get, path = "/v1/share", responses(Answers))]
async fn share(caller: Caller, _: Params<()>) -> Answered {
    ask(caller, Query::Share {}).await
}

/// The venue's capacity and budgets, and the caller's weight, or to the operator everyone's
#[utoipa::path(get, path = "/v1/policy", responses(Answers))]
async fn policy(caller: Caller, _: Params<()>) -> Answered {
    ask(caller, Query::Policy {}).await
}

/// The sender that has a public key, with its accounts. Operator only
#[utoipa::path(get, path = "/v1/keys/{public_key}/sender", params(("public_key" = Hex, Path)), responses(Answers))]
async fn key_owner(caller: Caller, Params(public_key, _): Params<Hex>) -> Answered {
    ask(caller, Query::Admin(tidewater_json::AdminQuery::KeyOwner { public_key })).await
}

/// A whole kept block (operator only)
#[utoipa::path(get, path = "/v1/blocks/{height}/records", params(("height" = u64, Path)), responses(Answers))]
async fn block(caller: Caller, Params(height, _): Params<u64>) -> Answered {
    ask(caller, Query::Block { height }).await
}

/// All money at one instant (operator only)
#[utoipa::path(get, path = "/v1/audit", responses(Answers))]
async fn audit(caller: Caller, _: Params<()>) -> Answered {
    ask(caller, Query::Audit {}).await
}
