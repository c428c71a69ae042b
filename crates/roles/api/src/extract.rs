//! Takes HTTP requests apart, with errors that are JSON like all others.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use tidewater_json::ProblemCode;
use tidewater_types::PublicKey;
use tokio::time::timeout;

use crate::failure::Failure;
use crate::places::Place;
use crate::session::{Session, Spare};
use crate::{Api, limits};

/// A body that is left unread can cost the connection its next request.
pub struct RawBody(Bytes);

impl<S: Sync + Send> FromRequest<S> for RawBody {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &S) -> Result<Self, Failure> {
        let bytes = timeout(limits::READ_TIME, Bytes::from_request(request, state))
            .await
            .map_err(|_| Failure::invalid(StatusCode::REQUEST_TIMEOUT, "the body did not arrive in time"))?
            .map_err(|error| match error.status() {
                status @ StatusCode::PAYLOAD_TOO_LARGE => {
                    Failure::invalid(status, format!("the body is over {} bytes", limits::MESSAGE_BYTES))
                }
                status => Failure::invalid(status, error.body_text()),
            })?;
        Ok(Self(bytes))
    }
}

/// A JSON body, whatever content type it claims.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Sync + Send> FromRequest<S> for Body<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &S) -> Result<Self, Failure> {
        let RawBody(bytes) = RawBody::from_request(request, state).await?;
        serde_json::from_slice(&bytes).map(Self).map_err(|error| Failure::new(ProblemCode::Invalid, error))
    }
}

/// The parameters in a request's path and in its query string.
pub struct Params<P, Q = Nothing>(pub P, pub Q);

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nothing {}

impl<P: DeserializeOwned + Send, Q: DeserializeOwned, S: Sync + Send> FromRequestParts<S> for Params<P, Q> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        let invalid = |message| Failure::new(ProblemCode::Invalid, message);
        let Path(path) =
            Path::from_request_parts(parts, state).await.map_err(|error| invalid(error.body_text()))?;
        let Query(query) = Query::try_from_uri(&parts.uri).map_err(|error| invalid(error.body_text()))?;
        Ok(Self(path, query))
    }
}

/// The holder of a bearer token, logged in at the gateway.
pub struct Caller {
    pub api: Arc<Api>,
    pub session: Session,
    pub spare: Spare,
}

/// For public data. A token is optional, and gives its holder's limits in place of the public's.
pub struct Anybody(pub Caller);

fn bearer(parts: &Parts, api: &Api) -> Result<PublicKey, Failure> {
    let refuse = |why| Failure::new(ProblemCode::NotLoggedIn, why);
    let (_, token) = (parts.headers.get(AUTHORIZATION))
        .and_then(|header| header.to_str().ok()?.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| {
            refuse("send the header `Authorization: Bearer TOKEN`, with a token from /v1/login")
        })?;
    (api.authenticator.bearer(token.trim()))
        .ok_or_else(|| refuse("the token has expired, or is from another gateway; log in again"))
}

impl Caller {
    async fn new(parts: &mut Parts, api: &Arc<Api>, public_key: Option<PublicKey>) -> Result<Self, Failure> {
        let spare: Spare = parts.extensions.remove().unwrap_or_default();
        let session = match spare.take(public_key) {
            Some(session) => session,
            None => {
                let session = Session::open(&api.bridge, public_key).await?;
                if let Some(height) = spare.newest_outcome() {
                    session.catch_up(height).await?;
                }
                if public_key.is_some() {
                    parts
                        .extensions
                        .get::<Arc<Place>>()
                        .expect("the listener adds it")
                        .keep(session.identity.holder);
                }
                session
            }
        };
        Ok(Self { api: api.clone(), session, spare })
    }
}

impl FromRequestParts<Arc<Api>> for Caller {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self, Failure> {
        let public_key = bearer(parts, api)?;
        Self::new(parts, api, Some(public_key)).await
    }
}

impl FromRequestParts<Arc<Api>> for Anybody {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> Result<Self, Failure> {
        let public_key = parts.headers.contains_key(AUTHORIZATION).then(|| bearer(parts, api)).transpose()?;
        Caller::new(parts, api, public_key).await.map(Self)
    }
}
