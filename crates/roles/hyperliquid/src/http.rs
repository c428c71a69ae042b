//! The routes, and who is calling.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};

use axum::Router;
use axum::extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Path, Request};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use tidewater_api::{Closing, Place, limits};
use tidewater_types::seal::Rules;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::accounts::Account;
use crate::channel::Channel;
use crate::coins::Units;
use crate::failure::{Failure, Result};
use crate::links::Link;
use crate::markets::Markets;
use crate::{Address, PATH, Service, Token, lock, socket};

pub fn router(service: Arc<Service>) -> Router {
    let json = |text: String| ([(CONTENT_TYPE, "application/json")], text).into_response();
    let routes = |router: Router<Arc<Service>>, prefix: String| {
        router
            .route(
                &format!("{prefix}/info"),
                post(async move |it: Caller, Body(body)| it.info(&body).await.map(json)),
            )
            .route(
                &format!("{prefix}/exchange"),
                post(async move |it: Caller, Body(body)| it.exchange(body).await.map(json)),
            )
            .route(&format!("{prefix}/ws"), get(socket::upgrade))
    };
    // Clients append to the URL that they are given, which may end in a slash.
    let prefixes =
        [String::new(), format!("{PATH}/{{token}}")].into_iter().flat_map(|it| [format!("{it}/"), it]);
    let lost = async || {
        let why = "the URL's token is missing. If the client was given it, end that URL with a slash";
        Failure::new(StatusCode::UNAUTHORIZED, why)
    };
    let router = prefixes.fold(Router::new(), routes);
    let router =
        ["info", "exchange"].iter().fold(router, |it, end| it.route(&format!("{PATH}/{end}"), post(lost)));
    router.layer(DefaultBodyLimit::max(limits::MESSAGE_BYTES)).with_state(service)
}

struct Body(String);

impl<S: Send + Sync> FromRequest<S> for Body {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        match timeout(limits::READ_TIME, String::from_request(request, state)).await {
            Ok(read) => read.map(Self).map_err(|error| Failure::new(error.status(), error.body_text())),
            Err(_) => Err(Failure::new(StatusCode::REQUEST_TIMEOUT, "the body did not arrive in time")),
        }
    }
}

/// What is kept for each connection.
#[derive(Default)]
pub struct Connection {
    /// Its last signature was good.
    pub is_proven: AtomicBool,
    /// Its own way to the gateway while it has no token, so that it meets the public's limits by itself.
    public: Mutex<Option<Arc<Channel>>>,
    /// That of its last request with a token.
    link: Mutex<Weak<Link>>,
}

impl Connection {
    /// A link may be older than this connection, whose reads must reflect all that ran before it opened.
    pub async fn join(&self, link: &Arc<Link>) -> Result<()> {
        if lock(&self.link).as_ptr() != Arc::as_ptr(link) {
            link.channel.join().await?;
            *lock(&self.link) = Arc::downgrade(link);
        }
        Ok(())
    }

    pub fn is_proven(&self) -> bool {
        self.is_proven.load(Ordering::Relaxed)
    }
}

#[derive(Clone)]
pub struct Caller {
    pub service: Arc<Service>,
    pub place: Arc<Place>,
    pub address: SocketAddr,
    pub stopping: CancellationToken,
    token: Option<Token>,
}

impl FromRequestParts<Arc<Service>> for Caller {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, service: &Arc<Service>) -> Result<Self> {
        let path =
            Option::<Path<String>>::from_request_parts(parts, service).await.map_err(Failure::invalid)?;
        let token = path.map(|Path(text)| text.parse()).transpose();
        let token = token.map_err(|why| Failure::new(StatusCode::UNAUTHORIZED, why))?;
        let address = parts.extensions.remove().expect("the listener adds it");
        let place = parts.extensions.remove().expect("the listener adds it");
        let stopping = parts.extensions.get::<Closing>().expect("the listener adds it").no_requests.clone();
        Ok(Self { service: service.clone(), place, address, stopping, token })
    }
}

impl Caller {
    pub fn connection(&self) -> &Connection {
        self.place.guest_state()
    }

    pub fn markets(&self) -> &Markets {
        self.service.markets(self.token.map_or(Units::Fitted, |token| token.units))
    }

    pub fn has_token(&self) -> bool {
        self.token.is_some()
    }

    pub async fn link(&self) -> Result<Arc<Link>> {
        let token = self.token.ok_or_else(|| {
            let why = "accounts are private at this venue: use the URL that `tidewater link` printed, with its token";
            Failure::new(StatusCode::UNAUTHORIZED, why)
        })?;
        let link = self.service.link(token, self.address).await?;
        self.place.keep(link.channel.identity.holder);
        self.connection().join(&link).await?;
        Ok(link)
    }

    pub async fn account(&self, user: Address) -> Result<Account> {
        let link = self.link().await?;
        if user != link.token.wallet {
            let why =
                format!("accounts are private at this venue: this URL shows only {}", link.token.wallet);
            return Err(Failure::new(StatusCode::FORBIDDEN, why));
        }
        if self.service.bridge.rules() >= Rules::V6 {
            link.channel.confirm().await?;
        }
        Ok(Account { service: self.service.clone(), link })
    }

    /// Where to ask about the markets.
    pub async fn channel(&self) -> Result<Arc<Channel>> {
        if self.has_token() {
            return Ok(self.link().await?.channel.clone());
        }
        let kept = &self.connection().public;
        if let Some(channel) = lock(kept).clone().filter(|channel| channel.is_usable()) {
            return Ok(channel);
        }
        let channel = Arc::new(Channel::open(&self.service.bridge, None, || ()).await?);
        Ok(lock(kept).insert(channel).clone())
    }
}
